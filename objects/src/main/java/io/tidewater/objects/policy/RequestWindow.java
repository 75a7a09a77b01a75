package io.tidewater.objects.policy;

import io.tidewater.spi.objects.ObjectStore.Priority;
import java.util.concurrent.TimeUnit;

/**
 * How many requests may be in flight: it shrinks by a share when the store pushes back, and grows by steps as requests
 * succeed. Lower priorities may fill only a part of it, so long uploads never hold every slot. Not thread-safe.
 */
final class RequestWindow {
    /** A store that throttles at random, whatever the load, must still see enough requests to drain a backlog. */
    private static final int FLOOR = 8;

    /** The floor is for a store that answers in this time. One that takes longer needs more in flight for the same rate. */
    private static final double PROMPT_MILLIS = 250;

    private static final double WEIGHT_OF_A_REFUSAL = 0.25;
    private static final double SHRINK_TO = 0.7;
    private static final double GROWTH_FOR_A_SUCCESS = 0.125;
    /** Requests that were sent together are refused together, and count as one signal. */
    private static final long SHRINK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final int ceiling;
    private double size;
    private long mayShrinkAtNanos;

    /** A moving average. A refusal waits for no work, so this is the store's latency. */
    private double refusalMillis;

    RequestWindow(int ceiling, long nowNanos) {
        this.ceiling = ceiling;
        this.size = ceiling;
        this.mayShrinkAtNanos = nowNanos;
    }

    int size() {
        return (int) size;
    }

    boolean admits(Priority priority, int inFlight) {
        double share = switch (priority) {
            case URGENT -> 1;
            case BACKLOG -> 0.75;
            case BACKGROUND -> 0.5;
        };
        return inFlight < Math.max(1, (int) (size * share));
    }

    void succeeded() {
        size = Math.min(ceiling, size + GROWTH_FOR_A_SUCCESS);
    }

    void throttledAfter(long millis) {
        refusalMillis += WEIGHT_OF_A_REFUSAL * (millis - refusalMillis);
    }

    /** A prompt answer shows that the store is no longer late, though it may throttle nothing any more. */
    void answeredAfter(long millis) {
        if (millis < PROMPT_MILLIS) {
            throttledAfter(millis);
        }
    }

    long refusalMillis() {
        return (long) refusalMillis;
    }

    void pushedBack(long nowNanos) {
        if (nowNanos - mayShrinkAtNanos >= 0) {
            mayShrinkAtNanos = nowNanos + SHRINK_INTERVAL_NANOS;
            double floor = FLOOR * Math.max(1, refusalMillis / PROMPT_MILLIS);
            size = Math.max(Math.min(floor, ceiling), size * SHRINK_TO);
        }
    }

    /** After an outage every node has a backlog, and each starts small. */
    void collapse() {
        size = Math.min(FLOOR, ceiling);
    }
}
