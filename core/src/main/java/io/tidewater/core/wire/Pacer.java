package io.tidewater.core.wire;

/**
 * Decides how long a busy event loop rests before it polls again. Waking a thread costs more than reading a small
 * message, so under thousands of them a second it is cheaper to take several at a time. It reads no clock.
 */
final class Pacer {
    /** Also the most that a message waits, unless the loop is crowded. */
    static final long PERIOD_NANOS = 1_000_000;

    /** With fewer, a high rate comes from callers who wait for each answer or from streams, and resting slows both. */
    static final int MIN_CONNECTIONS = 32;

    /** So many are mostly producers of small batches, which then wait longer than two periods for the log's round anyway. */
    static final int CROWD_CONNECTIONS = 768;

    private static final long WINDOW_NANOS = 20 * PERIOD_NANOS;

    /** A caller who waits for each answer cannot keep this up once it is paced, so its pacing ends again. */
    private static final int MIN_EVENTS_PER_PERIOD = 3;

    private long windowNanos;
    private long polledNanos;
    private long events;
    private boolean busy;

    Pacer(long nowNanos) {
        windowNanos = nowNanos;
    }

    /** The time that the loop spent working counts, so one that is saturated never rests. */
    long restNanos(long nowNanos, int connections) {
        if (!busy || connections < MIN_CONNECTIONS) {
            return 0;
        }
        long periodNanos = connections < CROWD_CONNECTIONS ? PERIOD_NANOS : 2 * PERIOD_NANOS;
        return Math.max(0, polledNanos + periodNanos - nowNanos);
    }

    /** A poll that began at this time found so many sockets ready. */
    void polled(long startNanos, int readySockets) {
        polledNanos = startNanos;
        events += readySockets;
        long elapsedNanos = startNanos - windowNanos;
        if (elapsedNanos >= WINDOW_NANOS) {
            busy = events >= MIN_EVENTS_PER_PERIOD * elapsedNanos / PERIOD_NANOS;
            windowNanos = startNanos;
            events = 0;
        }
    }
}
