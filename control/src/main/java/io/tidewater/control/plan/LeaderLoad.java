package io.tidewater.control.plan;

import io.tidewater.core.PartitionId;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/**
 * The traffic of the partitions that one node leads.
 *
 * @param busiest its busiest partitions, busiest first
 */
public record LeaderLoad(long rowsPerSecond, List<Busy> busiest) {
    /** Few enough that a report's size does not grow with the partitions. */
    private static final int MAX_LISTED = 256;

    public record Busy(long tableId, int partition, long rowsPerSecond) {}

    public static LeaderLoad of(Map<PartitionId, Long> rowsPerSecond) {
        return new LeaderLoad(
                rowsPerSecond.values().stream().mapToLong(Long::longValue).sum(),
                rowsPerSecond.entrySet().stream()
                        .map(entry -> new Busy(
                                entry.getKey().tableId(), entry.getKey().partition(), entry.getValue()))
                        .sorted(Comparator.comparingLong(Busy::rowsPerSecond)
                                .reversed()
                                .thenComparingLong(Busy::tableId)
                                .thenComparingInt(Busy::partition))
                        .limit(MAX_LISTED)
                        .toList());
    }
}
