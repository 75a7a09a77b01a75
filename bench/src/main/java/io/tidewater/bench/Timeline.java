package io.tidewater.bench;

import java.util.concurrent.locks.LockSupport;

/** Due times are on the monotonic clock, and rows get wall-clock times that keep step with it. */
public final class Timeline {
    public static final long SECOND_NANOS = 1_000_000_000;

    private static final long ORIGIN_NANOS = System.nanoTime();
    private static final long ORIGIN_MICROS = System.currentTimeMillis() * 1_000;

    private Timeline() {}

    /** Nanoseconds since this class was loaded, so that times may be compared directly. */
    public static long now() {
        return System.nanoTime() - ORIGIN_NANOS;
    }

    static long toEpochMicros(long nanos) {
        return ORIGIN_MICROS + nanos / 1_000;
    }

    public static void sleepUntil(long nanos) throws InterruptedException {
        for (long left = nanos - now(); left > 0; left = nanos - now()) {
            LockSupport.parkNanos(left);
            if (Thread.interrupted()) {
                throw new InterruptedException();
            }
        }
    }
}
