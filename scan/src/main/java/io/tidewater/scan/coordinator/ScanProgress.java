package io.tidewater.scan.coordinator;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import io.tidewater.scan.task.RangeCoverage;
import io.tidewater.scan.task.RetryBackoff;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides what one scan tries next, until every wanted position has been read once. It does no I/O and reads no clock, and one
 * thread owns it.
 *
 * <p>A scan goes in rounds. Each splits what is unread at a catalog version's boundary. Nothing tells which positions a file
 * holds, so one that cannot be read costs the whole round. The scan then does without the newest files: the hot tier keeps a window
 * of durable rows, and what lies before that comes from the oldest version that has it, whose files a query of recent time prunes
 * away. Failing that, only a newer version can help, since the collector does not wait for a node that it takes for down.
 */
public final class ScanProgress {
    /** Longer than a failover takes. */
    private static final long MAX_STALL_MILLIS = 10_000;

    /** The leader and another replica. */
    private static final int WINDOW_ATTEMPTS = 2;

    public sealed interface Move {}

    /** Ask the hot tier for all that is unread. */
    public record ReadHot(int attempt) implements Move {}

    /** @param current whether to ask the store for the newest version, which has what the hot tier has evicted */
    public record ReadRound(int attempt, boolean current, long pauseMillis) implements Move {}

    /** A round at the oldest version that has these ranges, if one is remembered. */
    public record ReadOlder(PositionRanges durable) implements Move {}

    private record Round(long version, long[] boundary, PositionRanges unread, ReadPlanner.Split split) {}

    private record FailedRound(Round round, TidewaterException failure) {}

    private final long deadlineMillis;
    private RangeCoverage coverage;
    private boolean hotFirst;
    private int rounds;
    private @Nullable Round round;
    private @Nullable FailedRound failedRound;
    /** The moves made since the last failure. */
    private int remedies;

    private @Nullable PositionRanges lastUnread;
    private long stallMillis;

    public ScanProgress(PositionRanges wanted, boolean hotFirst, long deadlineMillis) {
        this.coverage = new RangeCoverage(wanted);
        this.hotFirst = hotFirst;
        this.deadlineMillis = deadlineMillis;
    }

    public PositionRanges unread() {
        return coverage.unread();
    }

    /**
     * Null once all has been read. It throws if the scan has failed.
     *
     * @param refusal the last error of any task
     */
    public @Nullable Move next(@Nullable TidewaterException refusal, long nowMillis) {
        if (unread().isEmpty()) {
            return null;
        }
        if (hotFirst) {
            hotFirst = false;
            return new ReadHot(0);
        }
        Move remedy = failedRound == null ? null : remedy(failedRound, nowMillis);
        if (remedy != null) {
            return remedy;
        }
        if (lastUnread == null || !unread().equals(lastUnread)) {
            lastUnread = unread();
            // Stopping just short of the deadline leaves time to say which partition is missing.
            stallMillis = nowMillis + Math.min(MAX_STALL_MILLIS, (deadlineMillis - nowMillis) * 9 / 10);
        } else if (nowMillis >= stallMillis) {
            if (failedRound != null) {
                throw failedRound.failure();
            }
            if (refusal != null && refusal.code() == ErrorCode.OVERLOADED) {
                throw refusal;
            }
            coverage.checkWhole();
        }
        int attempt = rounds++;
        return new ReadRound(attempt, attempt >= 2 && failedRound == null, RetryBackoff.pauseMillis(attempt - 1));
    }

    /** Starts the round that {@link #next} asked for. It throws if that is to no purpose. */
    ReadPlanner.Split beginRound(long version, long[] boundary) {
        if (failedRound != null && remedies > WINDOW_ATTEMPTS + 1) {
            if (version <= failedRound.round().version()) {
                throw failedRound.failure();
            }
            failedRound = null;
        }
        round = new Round(version, boundary, unread(), ReadPlanner.split(unread(), boundary));
        return round.split();
    }

    /** Takes what each of some tasks read of the hot tier. */
    public void coverHot(List<PositionRanges> answers) {
        coverage.coverAll(answers);
    }

    /** Every file of the round has been read. */
    public void finishRound() {
        if (round != null) {
            coverage.cover(round.split().cold());
            failedRound = null;
        }
    }

    /** The round's rows have all been thrown away. */
    public void abandonRound(TidewaterException failure) {
        if (round != null) {
            coverage = new RangeCoverage(round.unread());
            if (failedRound == null) {
                failedRound = new FailedRound(round, failure);
                remedies = 0;
            }
        }
    }

    private @Nullable Move remedy(FailedRound latest, long nowMillis) {
        if (!latest.failure().code().isTransient() || nowMillis >= deadlineMillis) {
            throw latest.failure();
        }
        int step = remedies++;
        if (step < WINDOW_ATTEMPTS) {
            return new ReadHot(step);
        }
        PositionRanges durable =
                ReadPlanner.split(unread(), latest.round().boundary()).cold();
        if (durable.isEmpty()) {
            failedRound = null;
        }
        return step == WINDOW_ATTEMPTS && !durable.isEmpty() ? new ReadOlder(durable) : null;
    }
}
