package io.tidewater.log.wal;

/**
 * How much longer recent syncs took than their bytes explain, at the best rate that the disk has shown. A disk that is short of
 * bandwidth has little of this, and one that is busy with others' requests has much. One thread records, and any may read.
 */
final class SyncDelay {
    private static final double MEMORY_NANOS = 250_000_000;

    private double leastNanosPerByte = Double.MAX_VALUE;
    private long lastEndNanos;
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
        lastEndNanos = endNanos;
    }

    long nanos() {
        return averageNanos;
    }
}
