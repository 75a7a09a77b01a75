package io.tidewater.core;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Limits the open reads of one statement that the nodes are shedding, to those that they answer in a moment. The rest are refused
 * early, by the Java client, since a queue's refusal costs a tenth of a lookup. It reads no clock. See {@code
 * journal/overloaded-reads.md}.
 */
public final class FloodThrottle {
    /** So many keep the nodes' batches full. A flood of slow statements stays below it, and is cheap for the nodes to refuse. */
    private static final int MIN_OPEN = 384;

    private static final long AVERAGING_NANOS = MILLISECONDS.toNanos(1_000);

    /** Less than the wait from which a node's queue counts as standing. */
    private static final long TARGET_NANOS = MILLISECONDS.toNanos(150);

    private static final long CALM_NANOS = MILLISECONDS.toNanos(1_000);

    /** Reads that leave the nodes idle for so much of the time come in bursts, which would otherwise be cut short for ever. */
    private static final long MAX_IDLE_NANOS = AVERAGING_NANOS / 3;

    private int open;
    private double recentAnswers;
    private double recentIdleNanos;
    private long endedNanos;
    private long fadedNanos;
    private long refusedNanos;

    public FloodThrottle(long nowNanos) {
        endedNanos = nowNanos;
        fadedNanos = nowNanos;
        refusedNanos = nowNanos;
    }

    /** Each read that it admits must be {@link #ended}. */
    public boolean admits(long nowNanos) {
        if (open >= Math.max(MIN_OPEN, recentAnswers * keptAt(nowNanos) * TARGET_NANOS / AVERAGING_NANOS)) {
            refusedNanos = nowNanos;
            return false;
        }

        double kept = keptAt(nowNanos);
        recentAnswers *= kept;
        recentIdleNanos = recentIdleNanos * kept + (open == 0 ? nowNanos - endedNanos : 0);
        fadedNanos = nowNanos;
        open++;
        return true;
    }

    public void ended(boolean isAnswered, long nowNanos) {
        open--;
        endedNanos = nowNanos;
        recentAnswers += isAnswered ? 1 : 0;
    }

    /** Whether the flood has ended, so that the next stall or burst must not be taken for it. */
    public boolean isOver(long nowNanos) {
        return nowNanos - refusedNanos >= CALM_NANOS || recentIdleNanos >= MAX_IDLE_NANOS;
    }

    private double keptAt(long nowNanos) {
        return Math.max(0, 1 - (double) (nowNanos - fadedNanos) / AVERAGING_NANOS);
    }
}
