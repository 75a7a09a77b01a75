package io.tidewater.server.write;

import java.util.function.LongSupplier;

/**
 * How many bytes of writes may be on their way through the log. Whatever is short, be it CPU, disk or network on any replica,
 * shows as a standing queue: even the quickest write of a period is late. The window then shrinks, so that the queue forms
 * in front of the log, where it can be fair.
 *
 * <p>A disk that is slow to answer also makes every write late, but then it takes a larger window to carry the same load. So
 * its delay is tolerated. See journal/burst-tails.md. So is the delay that writes have while few are open, as when the
 * replicas' threads wait for their cores: larger rounds then carry more for the same turns. See journal/client-write-window.md.
 *
 * <p>It reads no clock, and one thread at a time uses it.
 */
final class WriteWindow {
    static final long PERIOD_NANOS = 100_000_000;

    private static final long TOLERATED_NANOS = 10_000_000;

    /** A write waits for the running sync and then for its own, and the followers' may be slower. */
    private static final int SYNCS_PER_WRITE = 4;

    /** However slow the disk or the cores are, a flood is held back beyond this delay. */
    private static final long MAX_EXCUSED_NANOS = 250_000_000;

    /** {@link #spreadNanos} loses this part in each period, so that a lasting flood has it measured again. */
    private static final int FADE_DIVISOR = 64;

    /** However large they are, so that copying one overlaps with syncing another. */
    private static final int MIN_WRITES = 3;

    private final long minBytes;
    private final long maxBytes;
    private final LongSupplier diskDelayNanos;
    private long limitBytes;
    private long openBytes;
    private int openWrites;

    /** What a write takes when it meets no queue. */
    private long unloadedNanos = Long.MAX_VALUE;

    /** How much longer than that the average write has lately taken while few were open. */
    private long spreadNanos;

    private long periodStartNanos;
    private long answers;
    private long answersNanos;
    private long quickestNanos = Long.MAX_VALUE;
    private long mostOpenBytes;

    WriteWindow(long minBytes, long maxBytes, LongSupplier diskDelayNanos, long nowNanos) {
        this.diskDelayNanos = diskDelayNanos;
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
        answers++;
        answersNanos += nanos;
    }

    void advance(long nowNanos) {
        if (nowNanos - periodStartNanos < PERIOD_NANOS) {
            return;
        }
        unloadedNanos = Math.min(unloadedNanos, quickestNanos);
        spreadNanos -= spreadNanos / FADE_DIVISOR;
        boolean fewAreOpen = mostOpenBytes < 3 * minBytes;
        if (fewAreOpen && answers > 0) {
            unloadedNanos += (quickestNanos - unloadedNanos) / 2;
            spreadNanos += (answersNanos / answers - unloadedNanos - spreadNanos) / 2;
        }
        long excusedNanos = Math.max(2 * spreadNanos, SYNCS_PER_WRITE * diskDelayNanos.getAsLong());
        long toleratedNanos = TOLERATED_NANOS + Math.min(MAX_EXCUSED_NANOS, excusedNanos);
        // Without any answer, the window may be full of writes to partitions that are stuck, which must not hold up
        // others.
        if (quickestNanos == Long.MAX_VALUE || quickestNanos - unloadedNanos <= toleratedNanos) {
            limitBytes = Math.min(maxBytes, limitBytes + limitBytes / 4);
        } else if (limitBytes > minBytes) {
            double share = Math.max(0.5, (unloadedNanos + 0.75 * toleratedNanos) / quickestNanos);
            limitBytes = Math.max(minBytes, (long) (Math.min(limitBytes, mostOpenBytes) * share));
        } else if (fewAreOpen || openWrites <= 2 * MIN_WRITES) {
            // What a larger window let in has drained. What is left of the delay is a slower disk or a longer way.
            unloadedNanos = quickestNanos;
        }
        periodStartNanos = nowNanos;
        quickestNanos = Long.MAX_VALUE;
        answers = 0;
        answersNanos = 0;
        mostOpenBytes = openBytes;
    }
}
