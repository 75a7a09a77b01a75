package io.tidewater.log.sim;

import io.tidewater.core.PartitionId;
import io.tidewater.spi.cluster.ClusterState;
import java.util.Map;

/** The controller, as the simulated nodes and clients meet it. It answers by stepping a node's {@code onState}. */
public interface ControlPlane {
    /** A new run of this node has started. */
    void register(SimNode node);

    void suspect(SimNode reporter, String nodeId);

    void activate(SimNode reporter, Map<PartitionId, Integer> epochs);

    void requestEpochs(SimNode reporter, Map<PartitionId, Integer> epochs);

    void reportCaughtUp(SimNode reporter, boolean caughtUp);

    /** What clients route by. */
    ClusterState state();

    // The rest is what faults and operators do to it.

    boolean hasQuorum();

    void setQuorum(boolean present);

    void setReachable(SimNode node, boolean reachable);

    void setMaxNewsMillis(int millis);

    /** A planned change of leader. */
    void moveLeader(int partition);

    /** A planned change of replicas. */
    void moveReplica(int partition);

    /** The leader has been cut off. A controller that does not find that out for itself names this successor. */
    void replaceLeader(int partition, SimNode successor);

    void declareGone(SimNode node);

    /** Whether a node may be taken for gone later than it was declared so. That counts as a lost disk. */
    boolean mayYetWriteOff();
}
