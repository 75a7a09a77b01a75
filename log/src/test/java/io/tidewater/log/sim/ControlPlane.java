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

    /** What clients route by. */
    ClusterState state();
}
