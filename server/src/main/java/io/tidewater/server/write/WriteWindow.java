package io.tidewater.server.write;

/**
 * How many bytes of writes may be on their way through the log. Whatever is short, be it CPU, disk or network on any replica,
 * shows as a standing queue: even the quickest write of a period is late. The window then shrinks, so that the queue forms
 * in front of the log, where it can be fair. It reads no clock, and one thread at a time uses it.
 */
final class WriteWindow {
    static final long PERIOD_NANOS = 100_000_000;

    private static final long TOLERATED_NANOS = 10_000_000;

    /** However large they are, so that copying one overlaps with syncing another. */
    private static final int MIN_WRITES = 3;

    private final long minBytes;
    private final long maxBytes;
    private long limitBytes;
    private long openBytes;
    private int openWrites;

    /** What a write takes when it meets no queue. */
    private long unloadedNanos = Long.MAX_VALUE;

    private long periodStartNanos;
    private long quickestNanos = Long.MAX_VALUE;
    private long mostOpenBytes;

    WriteWindow(long minBytes, long maxBytes, long nowNanos) {
        this.minBytes = minBytes;
        this.maxBytes = Math.max(minBytes, maxBytes);
        this.limitBytes = this.maxBytes;
        this.periodStartNanos = nowNanos;
    }

    long limitBytes() {
        return limitBytes;
    }

    boolean hasRoom() {
        return openBytes < limitBytes || openWrites < MIN_WRITES;
    }

    /** Quiet senders need not wait for room that a flood has taken. */
    boolean hasRoomForQuiet() {
        return openBytes < 2 * limitBytes || openWrites < 2 * MIN_WRITES;
    }

    void opened(int bytes) {
        openBytes += bytes;
        openWrites++;
        mostOpenBytes = Math.max(mostOpenBytes, openBytes);
    }

    void closed(int bytes) {
        openBytes -= bytes;
        openWrites--;
    }

    void replicatedAfter(long nanos) {
        quickestNanos = Math.min(quickestNanos, nanos);
    }

    void advance(long nowNanos) {
        if (nowNanos - periodStartNanos < PERIOD_NANOS) {
            return;
        }
        unloadedNanos = Math.min(unloadedNanos, quickestNanos);
        // Without any answer, the window may be full of writes to partitions that are stuck, which must not hold up
        // others.
        if (quickestNanos == Long.MAX_VALUE || quickestNanos - unloadedNanos <= TOLERATED_NANOS) {
            limitBytes = Math.min(maxBytes, limitBytes + limitBytes / 4);
        } else if (limitBytes > minBytes) {
            double share = Math.max(0.5, (unloadedNanos + 0.75 * TOLERATED_NANOS) / quickestNanos);
            limitBytes = Math.max(minBytes, (long) (Math.min(limitBytes, mostOpenBytes) * share));
        } else {
            // What is left of the delay is not this node's queue, but a slower disk or a longer way.
            unloadedNanos = quickestNanos;
        }
        periodStartNanos = nowNanos;
        quickestNanos = Long.MAX_VALUE;
        mostOpenBytes = openBytes;
    }
}
