package io.tidewater.derived.build;

import java.util.concurrent.TimeUnit;

/**
 * How long a stage's last steps took for each row, and so how much work some rows are. It is not thread-safe.
 * See journal/stages-slow-writes.md.
 */
final class StepPace {
    /** Heavy writers are refused from this much work on, which is 0.8 of the budget, and all but the lightest long before {@link #FULL_NANOS}. */
    private static final long SHARED_NANOS = TimeUnit.MILLISECONDS.toNanos(1_200);

    private static final long FULL_NANOS = TimeUnit.SECONDS.toNanos(4);
    private static final double SHARED_FILL = 0.8;

    /** Steps of a few rows are dear for each, and say little of large ones. So the stage must also be this late. */
    private static final long LATE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final double MEMORY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private double rows;
    private double nanos;

    void noteStep(long stepRows, long stepNanos) {
        double kept = Math.exp(-stepNanos / MEMORY_NANOS);
        rows = kept * rows + stepRows;
        nanos = kept * nanos + stepNanos;
    }

    /** It is 0 until a step has had rows. */
    long nanosFor(long someRows) {
        return rows < 1 ? 0 : (long) (someRows * nanos / rows);
    }

    /** The share of its budget that the stage's work uses, if the oldest of these rows has waited so long. */
    double fill(long waitingRows, long lateNanos) {
        long workNanos = nanosFor(waitingRows);
        return lateNanos < LATE_NANOS || workNanos < SHARED_NANOS
                ? 0
                : SHARED_FILL + (1 - SHARED_FILL) * (workNanos - SHARED_NANOS) / (FULL_NANOS - SHARED_NANOS);
    }
}
