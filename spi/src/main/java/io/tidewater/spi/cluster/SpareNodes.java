package io.tidewater.spi.cluster;

import java.util.List;

/** Most nodes of a large cluster only scan, merge and stand by, and need not follow a table closely. See journal/spare-nodes.md. */
public final class SpareNodes {
    private SpareNodes() {}

    /** Whether no write, commit or short read of the table usually waits for this node. It goes through all partitions. */
    public static boolean isSpare(String nodeId, TablePlacement table, ClusterState state) {
        List<String> readers = state.reads().readers();
        return !readers.isEmpty()
                && !readers.contains(nodeId)
                && !table.committer().equals(nodeId)
                && table.assignments().stream()
                        .noneMatch(assignment -> assignment.replicas().contains(nodeId)
                                || assignment.activeReplicas().contains(nodeId));
    }
}
