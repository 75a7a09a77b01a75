package io.tidewater.log.wal;

import java.util.concurrent.TimeUnit;

/**
 * Says when a busy log wants its disk to itself. A disk that empties a write cache is slow for some seconds, and may then take
 * little more than the log needs. Claims spend time that was saved up while syncs were quick, so on a disk that is always slow
 * other work goes on. One thread records, and any may read. See journal/disk-spells.md.
 */
final class DiskClaim {
    private static final long SLOW_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    /** Rows become durable that much later. */
    private static final long MAX_CREDIT_NANOS = TimeUnit.SECONDS.toNanos(4);

    private static final int QUICK_NANOS_PER_CREDIT = 3;

    /** A claim outlasts a slow sync by this much, and by that sync's own length. */
    private static final long TERM_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** 8 MB a second. A log that takes less loses nothing to a few more megabytes in its disk's queue. */
    private static final double BUSY_BYTES_PER_NANO = 0.008;

    private static final double MEMORY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private double bytesPerNano;
    private long creditNanos;
    private long lastEndNanos;
    private volatile long untilNanos;

    DiskClaim(long nowNanos) {
        lastEndNanos = nowNanos;
        untilNanos = nowNanos;
    }

    /** @param delayNanos the {@link SyncDelay} with this sync */
    void record(long bytes, long startNanos, long endNanos, long delayNanos) {
        long passedNanos = endNanos - lastEndNanos;
        long claimedNanos = Math.clamp(untilNanos - lastEndNanos, 0, passedNanos);
        lastEndNanos = endNanos;
        bytesPerNano = bytesPerNano * Math.max(0, 1 - passedNanos / MEMORY_NANOS)
                + bytes / Math.max(MEMORY_NANOS, (double) passedNanos);
        creditNanos -= claimedNanos;
        if (delayNanos <= SLOW_NANOS) {
            creditNanos =
                    Math.min(MAX_CREDIT_NANOS, creditNanos + (passedNanos - claimedNanos) / QUICK_NANOS_PER_CREDIT);
        } else if (bytesPerNano >= BUSY_BYTES_PER_NANO) {
            untilNanos = endNanos + Math.min(creditNanos, TERM_NANOS + endNanos - startNanos);
        }
    }

    boolean holdsAt(long nowNanos) {
        return untilNanos - nowNanos > 0;
    }
}
