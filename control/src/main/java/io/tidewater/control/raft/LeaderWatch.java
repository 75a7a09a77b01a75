package io.tidewater.control.raft;

import static io.tidewater.core.Deadline.nowMillis;

import io.tidewater.control.protocol.ControlProtocol;
import io.tidewater.control.protocol.Patience;
import io.tidewater.core.wire.Method;
import io.tidewater.spi.node.Peers;
import org.jspecify.annotations.Nullable;

/**
 * A follower's evidence on whether the controller's leader lives. Ratis's own timeout is coarse, passes through several
 * threads at each end, and cannot tell a leader that is short of CPU from one that is paused. So that timeout is long,
 * and elections are called on the evidence of these probes, which the leader's thread for heartbeats answers.
 *
 * <p>Any thread may call.
 */
public final class LeaderWatch {
    /** {@link #look} is called this often, and also when a connection to the leader breaks. */
    static final long PERIOD_MILLIS = 200;

    /** How often it is called while the leader is late. */
    static final long HURRIED_MILLIS = 30;

    /** The answer says whether the voter that is asked has lost the leader that is named. */
    static final Method<Doubt, Boolean> PROBE =
            Method.of(112, "leader's probe", Method.Lane.CONTROLLER, Doubt.class, Boolean.class);

    private static final long TIMEOUT_MILLIS = 600;
    private static final long CALL_MILLIS = 2_000;

    /** A connection is not dialled again for 50 ms, so refusals further apart than that are two separate ones. */
    private static final long REFUSAL_GAP_MILLIS = 55;

    private static final long NEVER = Long.MAX_VALUE;

    record Doubt(String leader) {}

    /** A leader that has not answered since a time. */
    public record Loss(String leader, long silentSinceMillis, boolean refused) {}

    private final Peers peers;
    private final Patience patience = new Patience(TIMEOUT_MILLIS);
    private @Nullable String leader;
    private boolean probing;
    private long lookedAtMillis;
    private long silentSinceMillis = NEVER;
    private long firstRefusedAtMillis = NEVER;
    private boolean refused;

    LeaderWatch(Peers peers) {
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
            // Time in which this voter itself stood still is not held against the leader.
            long ownPauseMillis = now - lookedAtMillis - PERIOD_MILLIS;
            silentSinceMillis = late ? silentSinceMillis + Math.max(0, ownPauseMillis) : now;
            lookedAtMillis = now;
            if (probing) {
                return late;
            }
            probing = true;
        }
        peers.call(current, PROBE, new Doubt(current), CALL_MILLIS)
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
                && (refused || lookedAtMillis - silentSinceMillis >= patience.millis(lookedAtMillis));
    }

    private synchronized void hear(String probed, @Nullable Throwable failure) {
        if (!probed.equals(leader)) {
            return;
        }
        long now = nowMillis();
        probing = false;
        if (failure == null) {
            patience.noteAnswer(now - silentSinceMillis, now);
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
