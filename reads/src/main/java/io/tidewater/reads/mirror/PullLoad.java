package io.tidewater.reads.mirror;

import java.util.concurrent.TimeUnit;

/**
 * Lets a replica stand in for a leader only with time to spare. It leads partitions itself, so otherwise it would become late too, and its
 * own followers would be asked in turn. Time that its thread waits for a core counts as used. It reads no clock. One thread
 * notes its time, and any may ask.
 */
final class PullLoad {
    private static final double MAX_USED_SHARE = 0.2;
    private static final long MEMORY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final RecentShare used;

    PullLoad(long nowNanos) {
        used = new RecentShare(MEMORY_NANOS, nowNanos);
    }

    /** It has answered a call between these times. */
    void used(long fromNanos, long toNanos) {
        used.held(fromNanos, toNanos);
    }

    boolean hasSpareTime(long nowNanos) {
        return used.at(nowNanos) <= MAX_USED_SHARE;
    }
}
