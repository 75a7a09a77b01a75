package io.tidewater.reads.mirror;

import io.tidewater.spi.cluster.Assignment;
import io.tidewater.spi.cluster.PartitionsByLeader;
import java.util.BitSet;
import java.util.List;

/** Each leader's partitions of one table as a set, remembered until the assignments change. One thread owns it. */
final class LedSets {
    record Led(String leader, BitSet partitions) {}

    private List<Assignment> assignments = List.of();
    private List<Led> sets = List.of();

    @SuppressWarnings("ReferenceEquality") // Unchanged assignments are shared between states.
    List<Led> of(List<Assignment> current) {
        if (current != assignments) {
            assignments = current;
            sets = new PartitionsByLeader()
                    .of(current).entrySet().stream()
                            .map(led -> new Led(led.getKey(), PullProtocol.setOf(led.getValue())))
                            .toList();
        }
        return sets;
    }
}
