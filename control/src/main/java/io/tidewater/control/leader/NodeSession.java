package io.tidewater.control.leader;

import io.tidewater.control.plan.CpuLoad;
import io.tidewater.control.protocol.AdaptiveTimeout;
import io.tidewater.control.protocol.ControlProtocol;
import io.tidewater.control.protocol.SyncReport;
import io.tidewater.control.state.ControlState;
import org.jspecify.annotations.Nullable;

/**
 * The heartbeat state of one run of one node: its latest report, the sync in flight, and whether the leader considers
 * it alive.
 */
final class NodeSession {
    static final long NEVER = Long.MIN_VALUE / 2;

    /** A connection is not dialled again for 50 ms, so refusals further apart than that are two separate ones. */
    private static final long REFUSAL_GAP_MILLIS = 60;

    /** Longer than a seal or a collection keeps a machine busy. */
    private static final long LASTING_MILLIS = 3_000;

    private static final long LATELY_MILLIS = 60_000;

    private static final long PROMPT_MILLIS = 300;
    private static final long RETRY_MILLIS = 20;
    private static final long DOWN_RETRY_MILLIS = 500;
    /** Each time that a node goes down again, the time until it counts as steady doubles, at most this many times. */
    private static final int MAX_RELAPSES = 5;

    private static final long FORGIVE_AFTER_MILLIS = 120_000;

    /** A first answer needs a new connection, which both ends make on busy threads, and many at a time. */
    private static final int FIRST_ANSWER_TIMEOUTS = 5;

    final long runId;
    private final ControllerTimeouts timeouts;
    private final AdaptiveTimeout adaptiveTimeout;

    private @Nullable SyncReport report;
    private boolean down;
    private long changedAtMillis;
    private int relapses;

    private boolean inFlight;
    private boolean wanted = true;
    private boolean failed;
    private boolean suspected;
    private boolean everAnswered;
    private long answeredAtMillis = NEVER;
    private long aliveAtMillis = NEVER;
    private boolean referred;
    private long sentAtMillis = NEVER;
    private long unansweredSinceMillis = NEVER;
    private long refusedAtMillis = NEVER;
    private long unsaturatedAtMillis;
    private long saturatedAtMillis = NEVER;
    private long busyAtMillis;

    /** Its latest report when the change in flight was proposed. */
    private @Nullable SyncReport proving;

    private ControlProtocol.@Nullable Grant grant;

    NodeSession(
            long runId, boolean down, @Nullable NodeSession previousRun, ControllerTimeouts timeouts, long nowMillis) {
        this.timeouts = timeouts;
        this.adaptiveTimeout = new AdaptiveTimeout(timeouts.failureTimeoutMillis());
        this.runId = runId;
        this.down = down;
        this.changedAtMillis = nowMillis;
        this.unsaturatedAtMillis = nowMillis;
        this.busyAtMillis = nowMillis;
        this.relapses = previousRun == null ? 0 : previousRun.relapses;
    }

    /** The latest report, while the node is not down. */
    @Nullable
    SyncReport report() {
        return report;
    }

    boolean isDown() {
        return down;
    }

    /** Whether it has answered a sync that was sent after this time. */
    boolean wasAliveAfter(long millis) {
        return aliveAtMillis > millis;
    }

    /** Whether it is running this very moment, as far as the leader can tell. */
    boolean isPrompt(long nowMillis) {
        return report != null && (unansweredSinceMillis == NEVER || nowMillis - unansweredSinceMillis < PROMPT_MILLIS);
    }

    boolean isDownFor(long millis, long nowMillis) {
        return down && nowMillis - changedAtMillis >= millis;
    }

    boolean isSteady(long nowMillis) {
        return report != null
                && nowMillis - changedAtMillis >= timeouts.steadyAfterMillis() << Math.max(0, relapses - 1);
    }

    CpuLoad cpu() {
        return report == null
                ? CpuLoad.UNKNOWN
                : new CpuLoad(
                        report.cpuPercent(),
                        answeredAtMillis == saturatedAtMillis,
                        answeredAtMillis - saturatedAtMillis < LATELY_MILLIS,
                        answeredAtMillis - busyAtMillis >= LASTING_MILLIS);
    }

    /** How much its timeout is extended, because its recent answers were late. */
    long extraMillis(long nowMillis) {
        return adaptiveTimeout.millis(nowMillis) - timeouts.failureTimeoutMillis();
    }

    /** The same, supposing that its longest delay was not a one-off. */
    long sharedExtraMillis(long nowMillis) {
        return adaptiveTimeout.millisIfNoAccident(nowMillis) - timeouts.failureTimeoutMillis();
    }

    /** Whether it was last told to fetch its changes from another node, and has not got any yet. */
    boolean wasReferredInVain() {
        return referred;
    }

    /** Whether a retry or a verdict may soon be due. */
    boolean isOverdue(long nowMillis) {
        return wanted || (!down && unansweredSinceMillis != NEVER && nowMillis > unansweredSinceMillis);
    }

    boolean isInFlight() {
        return inFlight;
    }

    /** Asks for a sync as soon as none is in flight. */
    void want() {
        wanted = true;
    }

    ControlProtocol.@Nullable Grant grant() {
        return grant;
    }

    void beginProof() {
        proving = report;
    }

    /** The change has committed, so the state was the newest at some moment after the node had asked. */
    void proved(ControlState state) {
        if (proving != null) {
            grant = new ControlProtocol.Grant(proving.askedAtMillis(), state.incarnation(), state.version());
            wanted |= proving.leaseShort();
            proving = null;
        }
    }

    /** A peer has found the node silent for a while already. */
    void suspect() {
        suspected = true;
    }

    boolean isDue(boolean behind, long heartbeatMillis, long nowMillis) {
        long gapMillis;
        if (down) {
            gapMillis = wanted ? RETRY_MILLIS : Math.max(DOWN_RETRY_MILLIS, heartbeatMillis);
        } else if (failed) {
            gapMillis = RETRY_MILLIS;
        } else {
            gapMillis = wanted || behind ? 0 : heartbeatMillis;
        }
        return !inFlight && nowMillis - sentAtMillis >= gapMillis;
    }

    void sent(ControlProtocol.Sync sync, long nowMillis) {
        referred |= sync.source() != null;
        inFlight = true;
        wanted = false;
        sentAtMillis = nowMillis;
        if (unansweredSinceMillis == NEVER) {
            unansweredSinceMillis = nowMillis;
        }
    }

    /** It has left this voter unanswered since before this leadership, on a connection that was open. */
    void silentSince(long millis) {
        everAnswered = true;
        unansweredSinceMillis = millis;
    }

    void downSince(long millis) {
        if (down) {
            changedAtMillis = millis;
        }
    }

    /** Its connections were being refused before this leader took over, so one more refusal settles it. */
    void refusedBefore(long nowMillis) {
        refusedAtMillis = nowMillis - REFUSAL_GAP_MILLIS;
    }

    /** The leader itself was paused for this long, which does not count toward the node's timeout. */
    void excuse(long millis) {
        if (unansweredSinceMillis != NEVER) {
            unansweredSinceMillis += millis;
        }
    }

    void answered(SyncReport answer, long nowMillis) {
        inFlight = false;
        if (answer.runId() != runId) {
            goDown(nowMillis);
            return;
        }
        if (down) {
            down = false;
            changedAtMillis = nowMillis;
        }
        if (everAnswered) {
            adaptiveTimeout.noteAnswer(nowMillis - unansweredSinceMillis, nowMillis);
        }
        referred &= report != null && answer.version() == report.version();
        everAnswered = true;
        report = answer;
        answeredAtMillis = nowMillis;
        aliveAtMillis = sentAtMillis;
        unsaturatedAtMillis = answer.cpuPercent() < CpuLoad.SATURATED_PERCENT ? nowMillis : unsaturatedAtMillis;
        saturatedAtMillis = nowMillis - unsaturatedAtMillis >= LASTING_MILLIS ? nowMillis : saturatedAtMillis;
        busyAtMillis = answer.cpuPercent() > CpuLoad.SPARE_PERCENT ? nowMillis : busyAtMillis;
        failed = false;
        suspected = false;
        unansweredSinceMillis = NEVER;
        refusedAtMillis = NEVER;
    }

    void failed(boolean refused, long nowMillis) {
        inFlight = false;
        failed = true;
        if (!refused) {
            refusedAtMillis = NEVER;
        } else if (refusedAtMillis == NEVER) {
            refusedAtMillis = nowMillis;
        } else if (nowMillis - refusedAtMillis >= REFUSAL_GAP_MILLIS) {
            goDown(nowMillis);
        }
    }

    /** {@code sharedExtraMillis} is the extension that every node gets when many answer late. */
    void checkSilence(long sharedExtraMillis, long nowMillis) {
        if (down || unansweredSinceMillis == NEVER) {
            return;
        }
        long timeoutMillis = timeouts.failureTimeoutMillis();
        long dueMillis = unansweredSinceMillis + timeoutMillis * (everAnswered ? 1 : FIRST_ANSWER_TIMEOUTS);
        if (suspected) {
            // A node that is only slow is suspected too, and it has answered within the timeout.
            dueMillis = Math.max(unansweredSinceMillis + timeoutMillis / 2, answeredAtMillis + timeoutMillis);
        }
        if (nowMillis >= dueMillis + Math.max(sharedExtraMillis, extraMillis(nowMillis))) {
            goDown(nowMillis);
        }
    }

    private void goDown(long nowMillis) {
        if (!down) {
            relapses = nowMillis - changedAtMillis > FORGIVE_AFTER_MILLIS ? 1 : Math.min(relapses + 1, MAX_RELAPSES);
            down = true;
            changedAtMillis = nowMillis;
            report = null;
        }
    }
}
