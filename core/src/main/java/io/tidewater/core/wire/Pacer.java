package io.tidewater.core.wire;

/**
 * Decides how long a busy event loop rests before it polls again. Waking a thread costs more than reading a small
 * message, so under thousands of them a second it is cheaper to take several at a time.
 *
 * <p>While the log works in long rounds, the loop has to wake only twice in each: to read just before it, and to send its
 * answers. It reads no clock.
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

    /** For a sleeping thread to start running. */
    static final long WAKE_NANOS = 250_000;

    /** Queries wait for the poll too, however long the rounds are. */
    static final long MAX_REST_NANOS = 6 * PERIOD_NANOS;

    private static final long OUT_OF_STEP_NANOS = 250 * PERIOD_NANOS;

    private long windowNanos;
    private long polledNanos;
    private long events;
    private boolean busy;
    private long pollNanos;
    private int restsInStep;
    private long outOfStepUntilNanos;

    Pacer(long nowNanos) {
        windowNanos = nowNanos;
        outOfStepUntilNanos = nowNanos;
    }

    /** The time that the loop spent working counts, so one that is saturated never rests. */
    long restNanos(long nowNanos, int connections) {
        if (!busy || connections < MIN_CONNECTIONS) {
            return 0;
        }
        return Math.max(0, polledNanos + periodNanos(connections) - nowNanos);
    }

    /**
     * A rest until just before the next round, which any task ends, or 0 if the loop should go by {@link #restNanos}. It does so
     * for a while if tasks wake it much more often than that would, as they do when it also serves many reads.
     */
    long restInStepNanos(long nowNanos, int connections, RoundSchedule rounds) {
        if (!busy
                || connections < MIN_CONNECTIONS
                || rounds.periodNanos() < 3 * periodNanos(connections)
                || nowNanos - outOfStepUntilNanos < 0) {
            return 0;
        }
        if (++restsInStep > 3 * WINDOW_NANOS / 2 / periodNanos(connections)) {
            outOfStepUntilNanos = nowNanos + OUT_OF_STEP_NANOS;
        }
        long pollAtNanos = rounds.nextNanos() - Math.min(WAKE_NANOS + pollNanos, rounds.periodNanos() / 2);
        // A poll that came a little early counts as this round's.
        long afterNanos = polledNanos + WAKE_NANOS;
        return Math.clamp(
                afterNanos + Math.floorMod(pollAtNanos - afterNanos, rounds.periodNanos()) - nowNanos,
                0,
                MAX_REST_NANOS);
    }

    /** A poll found so many sockets ready, and has read them. */
    void polled(long startNanos, long endNanos, int readySockets) {
        // It settles near the longer of a round's two polls.
        pollNanos += (Math.min(endNanos - startNanos, WINDOW_NANOS / 4) - pollNanos)
                / (endNanos - startNanos > pollNanos ? 4 : 32);
        polledNanos = startNanos;
        events += readySockets;
        long elapsedNanos = startNanos - windowNanos;
        if (elapsedNanos >= WINDOW_NANOS) {
            busy = events >= MIN_EVENTS_PER_PERIOD * elapsedNanos / PERIOD_NANOS;
            windowNanos = startNanos;
            events = 0;
            restsInStep = 0;
        }
    }

    private static long periodNanos(int connections) {
        return connections < CROWD_CONNECTIONS ? PERIOD_NANOS : 2 * PERIOD_NANOS;
    }
}
