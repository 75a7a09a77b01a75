package io.tidewater.control.raft;

import static io.tidewater.core.Deadline.nowMillis;

import io.tidewater.control.protocol.AdaptiveTimeout;
import io.tidewater.control.protocol.ControlProtocol;
import io.tidewater.core.wire.Method;
import io.tidewater.spi.node.Peers;
import org.jspecify.annotations.Nullable;

/**
 * Probes the controller's leader from a follower, to detect its failure sooner than Ratis would. Ratis's own timeout is
 * coarse, passes through several threads at each end, and cannot tell a leader that is short of CPU from one that is
 * paused. So that timeout is set long, and elections are called on the evidence of these probes, which the leader's
 * heartbeat thread answers.
 *
 * <p>Any thread may call.
 */
public final class LeaderFailureDetector {
    /** {@link #look} is called this often, and also when a connection to the leader breaks. */
    static final long PERIOD_MILLIS = 200;

    /** How often it is called while the leader is late. */
    static final long HURRIED_MILLIS = 30;

    /** The answer says whether the voter that is asked has lost the leader that is named. */
    static final Method<ProbeRequest, Boolean> PROBE =
            Method.of(112, "leader's probe", Method.Lane.CONTROLLER, ProbeRequest.class, Boolean.class);

    private static final long TIMEOUT_MILLIS = 600;
    private static final long CALL_MILLIS = 2_000;

    /** A connection is not dialled again for 50 ms, so refusals further apart than that are two separate ones. */
    private static final long REFUSAL_GAP_MILLIS = 55;

    private static final long NEVER = Long.MAX_VALUE;

    record ProbeRequest(String leader) {}

    /** A leader that has not answered since a time. */
    public record Loss(String leader, long silentSinceMillis, boolean refused) {}

    private final Peers peers;
    private final AdaptiveTimeout adaptiveTimeout = new AdaptiveTimeout(TIMEOUT_MILLIS);
    private @Nullable String leader;
    private boolean probing;
    private long lookedAtMillis;
    private long silentSinceMillis = NEVER;
    private long firstRefusedAtMillis = NEVER;
    private boolean refused;

    LeaderFailureDetector(Peers peers) {
        this.peers = peers;
    }

    /** Probes the leader, unless a probe is under way. It returns whether an earlier one is still unanswered. */
    boolean look(String current) {
        boolean late;
        synchronized (this) {
            long now = nowMillis();
            if (!current.equals(leader)) {
                leader = current;
                clear();
            }
            late = silentSinceMillis != NEVER;
            // Time in which this voter itself was paused does not count toward the leader's timeout.
            long ownPauseMillis = now - lookedAtMillis - PERIOD_MILLIS;
            silentSinceMillis = late ? silentSinceMillis + Math.max(0, ownPauseMillis) : now;
            lookedAtMillis = now;
            if (probing) {
                return late;
            }
            probing = true;
        }
        peers.call(current, PROBE, new ProbeRequest(current), CALL_MILLIS)
                .whenComplete((_, failure) -> hear(current, failure));
        return late;
    }

    /** What is known of the leader that was watched until a moment ago, if it has left a probe unanswered. */
    synchronized @Nullable Loss silence() {
        return leader == null || silentSinceMillis == NEVER || nowMillis() - lookedAtMillis > CALL_MILLIS
                ? null
                : new Loss(leader, silentSinceMillis, refused);
    }

    /** Whether this leader refuses connections, or had been silent for too long when it was last looked at. */
    synchronized boolean hasLost(String nodeId) {
        return nodeId.equals(leader)
                && silentSinceMillis != NEVER
                && (refused || lookedAtMillis - silentSinceMillis >= adaptiveTimeout.millis(lookedAtMillis));
    }

    private synchronized void hear(String probed, @Nullable Throwable failure) {
        if (!probed.equals(leader)) {
            return;
        }
        long now = nowMillis();
        probing = false;
        if (failure == null) {
            adaptiveTimeout.noteAnswer(now - silentSinceMillis, now);
            clear();
        } else if (ControlProtocol.isRefusal(failure)) {
            firstRefusedAtMillis = Math.min(firstRefusedAtMillis, now);
            refused = now - firstRefusedAtMillis >= REFUSAL_GAP_MILLIS;
        } else {
            firstRefusedAtMillis = NEVER;
        }
    }

    private void clear() {
        probing = false;
        silentSinceMillis = NEVER;
        firstRefusedAtMillis = NEVER;
        refused = false;
    }
}
