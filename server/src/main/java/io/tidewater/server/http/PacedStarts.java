package io.tidewater.server.http;

import io.tidewater.core.Deadline;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongConsumer;

/**
 * Starts one event loop's handlers in rounds, each once all of the last have begun. Carriers of virtual threads keep to one queue
 * until it is empty, so a loop that outran them would stop every other virtual thread, and whoever waits for a lock of theirs.
 *
 * <p>It holds at most one request of each connection. Only that loop's thread may call.
 */
final class PacedStarts {
    private static final int ROUND = 64;

    private record Held(LongConsumer work, long sinceMillis) {}

    private final Executor threads;
    private final Queue<Held> held = new ArrayDeque<>();
    private final AtomicInteger unbegun = new AtomicInteger();
    private volatile boolean isHolding;
    private int inRound;

    PacedStarts(Executor threads) {
        this.threads = threads;
    }

    /** @param work is told for how many milliseconds it was held */
    void start(Executor loop, LongConsumer work) {
        held.add(new Held(work, Deadline.nowMillis()));
        release(loop);
    }

    private void release(Executor loop) {
        // Raised before the count is read, so that the last to begin cannot miss it.
        isHolding = true;
        inRound = unbegun.get() == 0 ? 0 : inRound;
        for (; inRound < ROUND && !held.isEmpty(); inRound++) {
            Held next = held.remove();
            long heldMillis = Deadline.nowMillis() - next.sinceMillis();
            isHolding = !held.isEmpty();
            unbegun.incrementAndGet();
            threads.execute(() -> {
                if (unbegun.decrementAndGet() == 0 && isHolding) {
                    loop.execute(() -> release(loop));
                }
                next.work().accept(heldMillis);
            });
        }
        isHolding = !held.isEmpty();
    }
}
