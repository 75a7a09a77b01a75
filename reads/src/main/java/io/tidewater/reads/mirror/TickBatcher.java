package io.tidewater.reads.mirror;

import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Collects work and runs it in ticks, so that its messages share packets. Work that comes after a pause runs at once.
 * The event loop's thread owns it.
 */
final class TickBatcher {
    private final EventExecutor loop;
    private List<Runnable> due = new ArrayList<>();
    private long tickedNanos = System.nanoTime();

    TickBatcher(EventExecutor loop) {
        this.loop = loop;
    }

    /** It runs with the next tick, which is at least this long after the last. */
    void add(long gapNanos, Runnable work) {
        due.add(work);
        if (due.size() == 1) {
            // Even without a delay, a scheduled task lets the loop read its sockets first.
            loop.schedule(this::tick, Math.max(0, tickedNanos + gapNanos - System.nanoTime()), TimeUnit.NANOSECONDS);
        }
    }

    private void tick() {
        tickedNanos = System.nanoTime();
        List<Runnable> all = due;
        due = new ArrayList<>();
        all.forEach(Runnable::run);
    }
}
