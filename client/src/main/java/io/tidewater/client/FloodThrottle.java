package io.tidewater.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Limits the open reads of one statement that the nodes are shedding, to those that they answer in a moment. The rest are refused
 * here, since a node's refusal costs it a tenth of a lookup, on the thread that also takes writes. It reads no clock. See {@code
 * journal/overloaded-reads.md}.
 */
final class FloodThrottle {
    /** So many keep the nodes' batches full. A flood of slow statements stays below it, and is cheap for the nodes to refuse. */
    static final int MIN_OPEN = 384;

    private static final long AVERAGING_NANOS = MILLISECONDS.toNanos(1_000);

    /** Less than the wait from which a node's queue counts as standing. */
    private static final long TARGET_NANOS = MILLISECONDS.toNanos(150);

    private static final long CALM_NANOS = MILLISECONDS.toNanos(1_000);

    private int open;
    private double recentAnswers;
    private long fadedNanos;
    private long refusedNanos;

    FloodThrottle(long nowNanos) {
        fadedNanos = nowNanos;
        refusedNanos = nowNanos;
    }

    /** Each read that it admits must be {@link #ended}. */
    boolean admits(long nowNanos) {
        recentAnswers *= Math.max(0, 1 - (double) (nowNanos - fadedNanos) / AVERAGING_NANOS);
        fadedNanos = nowNanos;
        if (open >= Math.max(MIN_OPEN, recentAnswers * TARGET_NANOS / AVERAGING_NANOS)) {
            refusedNanos = nowNanos;
            return false;
        }
        open++;
        return true;
    }

    void ended(boolean isAnswered) {
        open--;
        recentAnswers += isAnswered ? 1 : 0;
    }

    /** Whether the flood has ended, so that the next stall or burst must not be taken for it. */
    boolean isOver(long nowNanos) {
        return nowNanos - refusedNanos >= CALM_NANOS;
    }
}
