package io.tidewater.cuts;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * When a leader first saw each partition's replicated position, so that a later stage's lag can be told as a time. It
 * keeps a fixed number of samples, which are sparser the older they are.
 */
final class LagHistory {
    private static final int MAX_SAMPLES = 48;

    private record Sample(long atMillis, long[] positions) {}

    private final List<Sample> samples = new ArrayList<>();

    synchronized void record(long nowMillis, long[] positions) {
        if (!samples.isEmpty() && Arrays.equals(samples.getLast().positions(), positions)) {
            return;
        }
        samples.add(new Sample(nowMillis, positions));
        if (samples.size() > MAX_SAMPLES) {
            int thinnest = 0;
            for (int index = 1; index < samples.size() - 1; index++) {
                if (relativeGap(index, nowMillis) < relativeGap(thinnest, nowMillis)) {
                    thinnest = index;
                }
            }
            samples.remove(thinnest);
        }
    }

    /** How long the oldest row beyond this position has been replicated, at least. It is 0 if there is none. */
    synchronized int lagMillis(int partition, long position, long nowMillis) {
        long oldest = nowMillis;
        for (Sample sample : samples.reversed()) {
            if (sample.positions()[partition] <= position) {
                break;
            }
            oldest = sample.atMillis();
        }
        return (int) Math.min(nowMillis - oldest, Integer.MAX_VALUE);
    }

    /** By what share of its age a lag would be understated without this sample. The oldest sample is never dropped. */
    private double relativeGap(int index, long nowMillis) {
        if (index == 0) {
            return Double.MAX_VALUE;
        }
        long since = samples.get(index - 1).atMillis();
        return (samples.get(index + 1).atMillis() - since) / (1.0 + nowMillis - since);
    }
}
