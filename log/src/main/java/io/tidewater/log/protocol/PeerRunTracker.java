package io.tidewater.log.protocol;

import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.Member;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides which process to listen to when two send under one node's ID. A sender that this node's state does not show
 * is either an old run that has lost the ID, and must be ignored, or a new one of which the controller has not told it
 * yet.
 */
final class PeerRunTracker {
    /** A run that has had the ID in this version of the state. */
    private record Holder(long runId, long stateVersion) {}

    /** By node, the last run that was heard before the state showed it. */
    private final Map<String, Holder> successors = new HashMap<>();

    /**
     * A run is not heard once another is known to have had the ID in a state no older than the run's own. A new one is, unless
     * the registered one still pings.
     */
    boolean hears(
            String nodeId, Envelope envelope, ClusterState state, @Nullable FollowerSession pinging, long nowMillis) {
        Holder successor = successors.get(nodeId);
        if (successor != null
                && successor.runId() != envelope.runId()
                && envelope.stateVersion() <= successor.stateVersion()) {
            return false;
        }
        Member registered = state.members().get(nodeId);
        if (registered != null && registered.runId() == envelope.runId()) {
            return true;
        }
        boolean registeredPings = registered != null
                && pinging != null
                && pinging.runId() == registered.runId()
                && nowMillis < pinging.grantedUntilMillis();
        if (envelope.stateVersion() <= state.version() || registeredPings) {
            return false;
        }
        successors.put(nodeId, new Holder(envelope.runId(), envelope.stateVersion()));
        return true;
    }
}
