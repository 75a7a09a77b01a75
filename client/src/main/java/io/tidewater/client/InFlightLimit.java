package io.tidewater.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * How many of a producer's batches may be in flight. A late acknowledgment does not tell whose load has caused it, and a batch
 * that waits in its leader's fair queue holds up no other producer. So the allowance halves only where more batches do harm: they
 * take much of the leader's memory, the leader refuses some, or they come near their deadline. See journal/client-write-window.md.
 */
final class InFlightLimit {
    /** A partition remembers this many batches of a producer, so every retry can be compared with its original. */
    static final int MAX_BATCHES = 32;

    private static final long FIRST_BYTES = 64 << 10;

    /** A producer with more than this in flight is a bulk one. */
    private static final long BULK_BYTES = 1 << 20;

    /** An acknowledgment is late if it takes so much longer than it can. */
    private static final long LATE_NANOS = MILLISECONDS.toNanos(100);

    /** Well within the 5 s after which a leader refuses what has waited. */
    private static final long MOST_TOLERATED_NANOS = MILLISECONDS.toNanos(1_000);

    /** A batch that is in flight at its deadline costs a status call, so the leader may hold it for only a part of its time. */
    private static final int DELIVERY_DIVISOR = 50;

    /** For how long a refusal shows that the leader's queue is full. */
    private static final long WARY_NANOS = MILLISECONDS.toNanos(10_000);

    private final long toleratedNanos;
    private int batches = MAX_BATCHES;
    private long bytes = FIRST_BYTES;
    private long quickestNanos = Long.MAX_VALUE;
    private boolean late;
    private boolean cut;
    private long cutNanos;
    private boolean refused;
    private long refusedNanos;

    InFlightLimit(long deliveryNanos) {
        toleratedNanos = Math.clamp(deliveryNanos / DELIVERY_DIVISOR, LATE_NANOS, MOST_TOLERATED_NANOS);
    }

    int batches() {
        return batches;
    }

    /** No further batch is sent while this much is in flight. It starts low, as nothing is known of the leader's load. */
    long bytes() {
        return bytes;
    }

    /**
     * Whether batches should wait for more room. While the leader is late, a backlog leaves half a window at a time, which costs it
     * one read of its socket, and not one for each acknowledgment.
     */
    boolean gathers(int inFlight, int waiting) {
        return late && inFlight + waiting > batches && inFlight > batches / 2;
    }

    /** After a failure a single batch tries the way, which may be another one. */
    void restart() {
        batches = 1;
    }

    void onOverloaded(long nowNanos) {
        refused = true;
        refusedNanos = nowNanos;
    }

    void onReplicated(long sentNanos, long nowNanos, int inFlight, long batchBytes) {
        long tookNanos = nowNanos - sentNanos;
        quickestNanos = Math.min(quickestNanos, tookNanos);
        long excessNanos = tookNanos - quickestNanos - quickestNanos / 2;
        late = excessNanos > LATE_NANOS;
        boolean isWary = refused && nowNanos - refusedNanos < WARY_NANOS;
        boolean isBulk = inFlight * batchBytes > BULK_BYTES;
        if (excessNanos <= (isWary || isBulk ? LATE_NANOS : toleratedNanos)) {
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
