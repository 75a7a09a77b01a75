package io.tidewater.reads.mirror;

import java.util.concurrent.TimeUnit;

/** How much has lately come in a second. It reads no clock, and one thread owns it. */
final class Rate {
    private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);

    private long beganNanos;
    private long count;
    private long before;

    Rate(long nowNanos) {
        beganNanos = nowNanos;
    }

    void add(long more) {
        count += more;
    }

    /** That of the last whole second or more, unless this one has already passed it. */
    long perSecond(long nowNanos) {
        if (nowNanos - beganNanos >= SECOND_NANOS) {
            before = (long) ((double) count * SECOND_NANOS / (nowNanos - beganNanos));
            beganNanos = nowNanos;
            count = 0;
        }
        return Math.max(before, count);
    }
}
