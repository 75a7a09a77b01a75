package io.tidewater.control.plan;

/** What the controller's leader has seen of the nodes, beyond their replicated state. */
public interface Health {
    /** Whether the node's registered run has answered this leader, and has not gone silent since. */
    boolean isAnswering(String nodeId);

    /** Whether it has answered for long enough to be given more work without flapping. */
    boolean isSteady(String nodeId);

    /** Whether it has been down for so long that its replicas should go elsewhere. */
    boolean isLost(String nodeId);

    /** Whether two nodes cannot reach each other, though both may reach the controller. */
    boolean areCut(String nodeId, String otherId);

    /** Whether a node has registered so recently that others, started with it, may be about to. */
    boolean areNodesArriving();
}
