package io.tidewater.log.protocol;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Measures how fast the backlog fills and drains. It drains in <em>lumps</em>, one for each seal, so that rate is
 * averaged over a longer time. Once a lump is overdue, the earlier ones predict nothing, and the average starts again.
 */
final class FlowMeter {
    private static final long SAMPLE_MILLIS = 500;
    private static final long FILL_WINDOW_MILLIS = 5_000;

    /** Twice the usual time between seals. */
    private static final long DRAIN_WINDOW_MILLIS = 30_000;

    /** A lump is overdue this long after the longest recent wait for one. */
    private static final long GRACE_MILLIS = 1_500;

    /** @param waitedMillis for the lump that came with this sample, or 0 */
    private record Sample(long atMillis, long addedBytes, long drainedBytes, long waitedMillis) {}

    private final Deque<Sample> samples = new ArrayDeque<>();
    private long lumpMillis;
    private long viewFromMillis = Long.MIN_VALUE;
    private double fillPerSecond;
    private double drainPerSecond;

    void sample(long nowMillis, long addedBytes, long drainedBytes) {
        Sample last = samples.peekLast();
        if (last != null && nowMillis - last.atMillis() < SAMPLE_MILLIS) {
            return;
        }
        long waitedMillis = 0;
        if (last == null || drainedBytes != last.drainedBytes()) {
            waitedMillis = last == null ? 0 : nowMillis - lumpMillis;
            lumpMillis = nowMillis;
        } else if (samples.stream().allMatch(then -> nowMillis - lumpMillis > then.waitedMillis() + GRACE_MILLIS)) {
            viewFromMillis = lumpMillis;
        }
        for (Sample then : samples.reversed()) {
            double seconds = (nowMillis - then.atMillis()) / 1000.0;
            if (nowMillis - then.atMillis() <= FILL_WINDOW_MILLIS) {
                fillPerSecond = (addedBytes - then.addedBytes()) / seconds;
            }
            if (then.atMillis() >= viewFromMillis) {
                drainPerSecond = (drainedBytes - then.drainedBytes()) / seconds;
            }
        }
        samples.removeIf(then -> nowMillis - then.atMillis() >= DRAIN_WINDOW_MILLIS);
        samples.addLast(new Sample(nowMillis, addedBytes, drainedBytes, waitedMillis));
    }

    double fillPerSecond() {
        return fillPerSecond;
    }

    double drainPerSecond() {
        return drainPerSecond;
    }
}
