package io.tidewater.scan.engine.duck;

import io.tidewater.scan.engine.EngineLauncher;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Asks for a garbage collection after many bytes of rows have been dropped. The JVM would rather grow its heap than
 * collect large arrays, and that heap counts toward the limit at which the process is killed. Any thread may call.
 */
final class GcTrigger {
    /** More than the young generation, which empties by itself. */
    private static final long SLACK_BYTES = 16 << 20;

    private static final AtomicLong LIVE_BYTES = new AtomicLong(SLACK_BYTES);

    private GcTrigger() {}

    /** Call it after dropping rows of this size. */
    static void dropped(long bytes) {
        long live = LIVE_BYTES.addAndGet(bytes < EngineLauncher.LARGE_BYTES ? 0 : -bytes);
        if (usedBytes() > live + Math.max(SLACK_BYTES, live / 4)) {
            System.gc();
            LIVE_BYTES.set(usedBytes());
        }
    }

    private static long usedBytes() {
        return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }
}
