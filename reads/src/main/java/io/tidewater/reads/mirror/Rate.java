package io.tidewater.reads.mirror;

import java.util.concurrent.TimeUnit;

/** How often something has lately happened. It reads no clock, and one thread owns it. */
final class Rate {
    private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);

    private long beganNanos;
    private long count;
    private long before;

    Rate(long nowNanos) {
        beganNanos = nowNanos;
    }

    void count() {
        count++;
    }

    /** That of the last whole second or more, unless this one has already passed it. */
    long perSecond(long nowNanos) {
        if (nowNanos - beganNanos >= SECOND_NANOS) {
            before = count * SECOND_NANOS / (nowNanos - beganNanos);
            beganNanos = nowNanos;
            count = 0;
        }
        return Math.max(before, count);
    }
}
