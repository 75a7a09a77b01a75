package io.tidewater.log.wal;

/**
 * How much longer recent syncs took than their bytes explain, at the best rate that the disk has shown. A disk that is short of
 * bandwidth has little of this, and one that is busy with others' requests has much. One thread records, and any may read.
 */
final class SyncDelay {
    private static final double MEMORY_NANOS = 250_000_000;

    /** 20 MB a second. */
    private static final double BUSY_BYTES_PER_NANO = 0.02;

    private static final long IDLE_NANOS = 1_000_000_000;

    private double leastNanosPerByte = Double.MAX_VALUE;
    private volatile long lastEndNanos;
    private volatile double bytesPerNano;
    private volatile long averageNanos;

    SyncDelay(long nowNanos) {
        lastEndNanos = nowNanos;
    }

    /** Syncs are weighted by time, since that is how writes meet them. */
    void record(long bytes, long startNanos, long endNanos) {
        long tookNanos = endNanos - startNanos;
        long counted = Math.max(1, bytes);
        leastNanosPerByte = Math.min(leastNanosPerByte, (double) tookNanos / counted);
        double weight = Math.min(1, (endNanos - lastEndNanos) / MEMORY_NANOS);
        averageNanos = (long) ((1 - weight) * averageNanos + weight * (tookNanos - counted * leastNanosPerByte));
        bytesPerNano = (1 - weight) * bytesPerNano + weight * bytes / Math.max(1, endNanos - lastEndNanos);
        lastEndNanos = endNanos;
    }

    /** Whether the log writes much. If not, the delay may be that of one sync, long ago. */
    boolean isBusy(long nowNanos) {
        return bytesPerNano > BUSY_BYTES_PER_NANO && nowNanos - lastEndNanos < IDLE_NANOS;
    }

    long nanos() {
        return averageNanos;
    }
}
