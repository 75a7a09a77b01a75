package io.tidewater.reads.mirror;

/** The share of recent time for which something has held. It reads no clock. One thread notes the times, and any may ask. */
final class RecentShare {
    private final double memoryNanos;
    private volatile double share;
    private volatile long notedNanos;

    RecentShare(long memoryNanos, long nowNanos) {
        this.memoryNanos = (double) memoryNanos;
        notedNanos = nowNanos;
    }

    void held(long fromNanos, long toNanos) {
        share = 1 - (1 - at(fromNanos)) * Math.exp((fromNanos - toNanos) / memoryNanos);
        notedNanos = toNanos;
    }

    double at(long nanos) {
        return share * Math.exp(Math.min(0, notedNanos - nanos) / memoryNanos);
    }
}
