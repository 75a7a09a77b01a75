package io.tidewater.scan.trip;

import io.tidewater.spi.cluster.TablePlacement;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A table's partitions by their leader, as one placement has them. */
public record Leaders(TablePlacement placement, Map<String, int[]> partitions) {
    public static Leaders of(TablePlacement table) {
        Map<String, int[]> partitions = new TreeMap<>();
        IntStream.range(0, table.assignments().size())
                .boxed()
                .collect(Collectors.groupingBy(table::leader))
                .forEach((leader, led) -> partitions.put(
                        leader, led.stream().mapToInt(Integer::intValue).toArray()));
        return new Leaders(table, partitions);
    }
}
