package io.tidewater.control.plan;

import io.tidewater.spi.cluster.Member;
import org.jspecify.annotations.Nullable;

/** What the controller's leader has observed of the nodes. Unlike the cluster's state, it is not replicated. */
public interface ObservedHealth {
    /** Whether the node's registered run has answered this leader, and has not gone silent since. */
    boolean isAnswering(String nodeId);

    /** Whether it has answered for long enough to be given more work without flapping, and is not cut off from its peers. */
    boolean isSteady(String nodeId);

    /** Whether, by its last report, every replica that it holds counts toward a recovery and is not far behind. */
    boolean isCaughtUp(String nodeId);

    /** Whether it, or much of the cluster, has been answering late, so that a move for balance would only add to the load. */
    boolean isStrained(String nodeId);

    CpuLoad cpu(String nodeId);

    PartitionWeights weights();

    /** By its last report. One that does not answer uses nothing. */
    NodeUtilization usage(String nodeId);

    /** The work at which it has fallen far behind the others, unless it has been prompt for long enough since. */
    Member.@Nullable Work slowAt(String nodeId);

    default boolean isSlow(String nodeId) {
        return slowAt(nodeId) != null;
    }

    /** Whether, by its last report, it has the mirrors that it is about to own. */
    boolean isPrepared(String nodeId);

    /** Whether it has been down, or cut off from its peers, for so long that its replicas should go elsewhere. */
    boolean isLost(String nodeId);

    /** Whether two nodes cannot reach each other, though both may reach the controller. */
    boolean areDisconnected(String nodeId, String otherId);

    /** Whether a node has registered so recently that others, started with it, may be about to. */
    boolean areNodesArriving();
}
