package io.tidewater.spi.node;

import java.util.concurrent.TimeUnit;

/** How long to wait for one kind of call before another node is asked too: twice its usual time. One thread owns it. */
public final class HedgeDelay {
    private static final long MIN_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long DEFAULT_MAX_MILLIS = 150;
    private static final int SMOOTHING = 8;

    private final long maxNanos;
    private long usualNanos;

    public HedgeDelay() {
        this(DEFAULT_MAX_MILLIS);
    }

    public HedgeDelay(long maxMillis) {
        maxNanos = TimeUnit.MILLISECONDS.toNanos(maxMillis);
    }

    public long nanos() {
        return Math.clamp(2 * usualNanos, MIN_NANOS, maxNanos);
    }

    /** Takes a call's time. A very slow one counts only as a little late, so that one pause does not raise the delay. */
    public void record(long callNanos) {
        usualNanos += (Math.min(callNanos, nanos() + MIN_NANOS) - usualNanos) / SMOOTHING;
    }
}
