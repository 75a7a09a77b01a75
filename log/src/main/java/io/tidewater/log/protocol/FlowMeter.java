package io.tidewater.log.protocol;

import java.util.ArrayDeque;
import java.util.Deque;

/** How fast the backlog fills and drains. It drains in lumps, one for each seal, so that rate takes a longer view. */
final class FlowMeter {
    private static final long SAMPLE_MILLIS = 500;
    private static final long FILL_WINDOW_MILLIS = 5_000;

    /** Twice the usual time between seals. */
    private static final long DRAIN_WINDOW_MILLIS = 30_000;

    private record Sample(long atMillis, long addedBytes, long drainedBytes) {}

    private final Deque<Sample> samples = new ArrayDeque<>();
    private double fillPerSecond;
    private double drainPerSecond;

    void sample(long nowMillis, long addedBytes, long drainedBytes) {
        if (!samples.isEmpty() && nowMillis - samples.getLast().atMillis() < SAMPLE_MILLIS) {
            return;
        }
        for (Sample then : samples.reversed()) {
            double seconds = (nowMillis - then.atMillis()) / 1000.0;
            if (nowMillis - then.atMillis() <= FILL_WINDOW_MILLIS) {
                fillPerSecond = (addedBytes - then.addedBytes()) / seconds;
            }
            drainPerSecond = (drainedBytes - then.drainedBytes()) / seconds;
        }
        samples.removeIf(then -> nowMillis - then.atMillis() >= DRAIN_WINDOW_MILLIS);
        samples.addLast(new Sample(nowMillis, addedBytes, drainedBytes));
    }

    double fillPerSecond() {
        return fillPerSecond;
    }

    double drainPerSecond() {
        return drainPerSecond;
    }
}
