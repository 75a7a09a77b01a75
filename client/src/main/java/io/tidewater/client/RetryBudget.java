package io.tidewater.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tidewater.core.TokenBucket;

/**
 * Keeps the retries of refused reads from adding to an overload, as in gRPC and Finagle. It is charged only while the caller keeps
 * beginning more reads than are answered. A burst, or a caller that waits for its answers, ends by itself, and would only lose reads
 * that the cluster is about to have room for. It reads no clock. See {@code journal/overloaded-reads.md}.
 */
final class RetryBudget {
    /** After this many retries, only a share of the answers earn one. */
    private static final int SPARE_RETRIES = 1_000;

    private static final int ANSWERS_FOR_A_RETRY = 10;

    /** So a caller with few reads never runs out. */
    private static final int FREE_RETRIES_PER_SECOND = 10;

    private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(500);

    /** It is charged after so many intervals of growth, and for at most as many after the last. */
    private static final int GROWING_INTERVALS = 4;

    /** Growth by no more reads is chance. */
    private static final int FEW = 5;

    private final TokenBucket retries;
    private long intervalNanos;

    /** The reads that have begun in this interval, less its answers. */
    private long growth;

    private long growingIntervals;

    RetryBudget(long nowNanos) {
        retries = new TokenBucket(SPARE_RETRIES, FREE_RETRIES_PER_SECOND, nowNanos);
        intervalNanos = nowNanos;
    }

    void noteRead(long nowNanos) {
        review(nowNanos);
        growth++;
    }

    void noteAnswer() {
        growth--;
        retries.add(1.0 / ANSWERS_FOR_A_RETRY);
    }

    boolean mayRetry(long nowNanos) {
        review(nowNanos);
        return growingIntervals < GROWING_INTERVALS || retries.tryTake(nowNanos);
    }

    private void review(long nowNanos) {
        long intervals = (nowNanos - intervalNanos) / INTERVAL_NANOS;
        if (intervals > 0) {
            long grown = growth > FEW ? 1 : 0;
            growingIntervals = Math.clamp(growingIntervals + grown - (intervals - grown), 0, 2 * GROWING_INTERVALS - 1);
            intervalNanos += intervals * INTERVAL_NANOS;
            growth = 0;
        }
    }
}
