package io.tidewater.spi.cluster;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Groups one table's partitions by their leader, and remembers that until the assignments change. One thread owns it. */
public final class PartitionsByLeader {
    private List<Assignment> assignments = List.of();
    private Map<String, int[]> byLeader = Map.of();

    /** Leaders and their partitions are in order. Nobody changes the result. */
    @SuppressWarnings("ReferenceEquality") // Unchanged assignments are shared between states.
    public Map<String, int[]> of(List<Assignment> current) {
        if (current != assignments) {
            assignments = current;
            byLeader = new TreeMap<>();
            IntStream.range(0, current.size())
                    .boxed()
                    .collect(Collectors.groupingBy(
                            partition -> current.get(partition).leader()))
                    .forEach((leader, led) -> byLeader.put(
                            leader, led.stream().mapToInt(Integer::intValue).toArray()));
        }
        return byLeader;
    }
}
