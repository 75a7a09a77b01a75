package io.tidewater.reads.mirror;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;

/**
 * Tells a node that is gone from one that is busy. On a full machine the mirrors' thread can be silent for seconds, and work that is taken
 * from it is only done twice. So its silence proves nothing, and a probe of another thread decides. It reads no clock, and one thread owns it.
 */
final class NodeWatch {
    /** A node that has been silent for less is not probed. */
    private static final long DOUBT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final long PROBE_MILLIS = 700;
    private static final long VERDICT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private record Verdict(boolean isGone, long atNanos) {}

    private final ToLongFunction<String> probeMillis;
    private final Map<String, Verdict> verdicts = new HashMap<>();

    /** @param probeMillis for how long a node has left a probe unanswered. Asking sends one */
    NodeWatch(ToLongFunction<String> probeMillis) {
        this.probeMillis = probeMillis;
    }

    /** For a node that has owed an answer for so long. Ask again and again while waiting for it. */
    boolean isGone(String node, long silentNanos, long nowNanos) {
        if (silentNanos < DOUBT_NANOS) {
            return false;
        }
        Verdict last = verdicts.get(node);
        if (last == null || nowNanos - last.atNanos() >= VERDICT_NANOS) {
            last = new Verdict(probeMillis.applyAsLong(node) >= PROBE_MILLIS, nowNanos);
            verdicts.put(node, last);
        }
        return last.isGone();
    }
}
