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

    private static final double SHRINK_TO = 0.7;
    private static final double GROWTH_FOR_A_SUCCESS = 0.125;
    /** Requests that were sent together are refused together, and count as one signal. */
    private static final long SHRINK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final int ceiling;
    private double size;
    private long mayShrinkAtNanos;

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

    void pushedBack(long nowNanos) {
        if (nowNanos - mayShrinkAtNanos >= 0) {
            mayShrinkAtNanos = nowNanos + SHRINK_INTERVAL_NANOS;
            size = Math.max(Math.min(FLOOR, ceiling), size * SHRINK_TO);
        }
    }

    /** After an outage every node has a backlog, and each starts small. */
    void collapse() {
        size = Math.min(FLOOR, ceiling);
    }
}
