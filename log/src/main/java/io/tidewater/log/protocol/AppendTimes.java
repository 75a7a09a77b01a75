package io.tidewater.log.protocol;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * When a leader appended the records that it has not committed yet. Followers {@linkplain FollowerVouching vouch} only
 * for records of some age, so these times tell when they may have.
 */
final class AppendTimes {
    /** The records through this number, since the run before, were appended at this time or later. */
    private static final class Run {
        final long millis;
        long through;

        Run(long millis) {
            this.millis = millis;
        }
    }

    private final Deque<Run> runs = new ArrayDeque<>(2);

    void appended(long number, long nowMillis) {
        if (runs.isEmpty() || runs.getLast().millis != nowMillis) {
            mergeOld(nowMillis);
            runs.addLast(new Run(nowMillis));
        }
        runs.getLast().through = number;
    }

    void committed(long number) {
        while (!runs.isEmpty() && runs.getFirst().through <= number) {
            runs.removeFirst();
        }
    }

    /** Before this time the followers cannot have vouched for any of them. */
    long unvouchedUntilMillis() {
        return runs.isEmpty() ? Long.MAX_VALUE : runs.getFirst().millis + LogTiming.UNVOUCHED_MILLIS;
    }

    /** Runs that may have been vouched for need not be told apart, which bounds their number. */
    private void mergeOld(long nowMillis) {
        Run oldest = runs.pollFirst();
        if (oldest != null) {
            while (!runs.isEmpty() && runs.getFirst().millis + LogTiming.UNVOUCHED_MILLIS <= nowMillis) {
                oldest.through = runs.removeFirst().through;
            }
            runs.addFirst(oldest);
        }
    }
}
