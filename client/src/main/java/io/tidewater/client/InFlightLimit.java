package io.tidewater.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * How many of a producer's batches may be in flight. When a leader is overloaded, more of them only wait there, take its
 * memory and time out. So the allowance halves while acknowledgments take far longer than they can, and rows wait here.
 */
final class InFlightLimit {
    /** A partition remembers this many batches of a producer, so every retry can be compared with its original. */
    static final int MAX_BATCHES = 32;

    private static final long FIRST_BYTES = 64 << 10;
    private static final long TOLERATED_NANOS = MILLISECONDS.toNanos(100);

    private int batches = MAX_BATCHES;
    private long bytes = FIRST_BYTES;
    private long quickestNanos = Long.MAX_VALUE;
    private boolean cut;
    private long cutNanos;

    int batches() {
        return batches;
    }

    /** No further batch is sent while this much is in flight. It starts low, as nothing is known of the leader's load. */
    long bytes() {
        return bytes;
    }

    /** After a failure a single batch tries the way, which may be another one. */
    void restart() {
        batches = 1;
    }

    void onReplicated(long sentNanos, long nowNanos, int inFlight, long batchBytes) {
        long tookNanos = nowNanos - sentNanos;
        quickestNanos = Math.min(quickestNanos, tookNanos);
        if (tookNanos - quickestNanos <= quickestNanos / 2 + TOLERATED_NANOS) {
            batches = Math.min(MAX_BATCHES, batches + 1);
            bytes += batchBytes;
        } else if (batches == 1) {
            // The delay is not of this producer's making, so it is what a batch takes now.
            quickestNanos += (tookNanos - quickestNanos) / 4;
        } else if (!cut || sentNanos - cutNanos >= 0) {
            batches = Math.max(1, Math.min(batches, inFlight) / 2);
            cut = true;
            cutNanos = nowNanos;
        }
    }
}
