package io.tidewater.control.protocol;

import java.util.List;

/**
 * A node's answer to a sync. It holds all that the node has to say, so a lost report or a new leader costs nothing.
 *
 * @param version of the node's copy of the state
 * @param suspects its replica peers that are silent
 * @param started epochs whose start records are on a quorum of their new replica sets
 * @param exhausted epochs that it cannot go on with
 */
public record Report(
        long runId,
        long version,
        boolean caughtUp,
        boolean leaving,
        List<String> suspects,
        List<Epochs> started,
        List<Epochs> exhausted) {
    /** Partitions of one table that are at one epoch. */
    public record Epochs(long tableId, int epoch, List<Integer> partitions) {}
}
