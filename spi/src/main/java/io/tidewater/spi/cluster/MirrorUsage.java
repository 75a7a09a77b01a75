package io.tidewater.spi.cluster;

import java.util.List;

/**
 * What one node knows of the demand for mirrors. The controller divides tables by it.
 *
 * @param budgetBytes the memory for all its mirrors, or 0 if that is not known
 * @param hashedBytes what the undivided mirrors that it owns take of that
 * @param hashedCount how many those are
 * @param loading whether it is making a mirror
 */
public record MirrorUsage(long budgetBytes, long hashedBytes, int hashedCount, boolean loading, List<Table> tables) {
    public static final MirrorUsage NONE = new MirrorUsage(0, 0, 0, false, List.of());

    /** On one node. */
    public static final int MAX_MIRRORS = 32;

    /**
     * @param readsPerSecond the lookups that this node coordinates, and that no mirror of its own with all shards answers
     * @param bytes what all shards of the table's mirrors will take, judged by those that this node has tried. It is 0 if there are none
     */
    public record Table(long tableId, double readsPerSecond, long bytes) {}

    /** How much of its room for mirrors, in bytes or in number, the undivided ones take. */
    public int hashedPercent() {
        return (int) Math.max(100 * hashedBytes / Math.max(1, budgetBytes), 100L * hashedCount / MAX_MIRRORS);
    }
}
