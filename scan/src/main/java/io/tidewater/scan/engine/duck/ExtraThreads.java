package io.tidewater.scan.engine.duck;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Lends threads to DuckDB while a statement needs them.
 *
 * <p>DuckDB has no workers of its own here. With them, a worker takes even the smallest statement's task, and the calling
 * thread spins until it is done. So each statement starts on its own thread alone, and gets help once it has proved large.
 */
final class ExtraThreads {
    private static final long SOLO_CPU_NANOS = 30_000_000;
    private static final ThreadMXBean CLOCK = ManagementFactory.getThreadMXBean();

    private final long database;
    private final int count;
    private final Executor threads;
    private int users;
    private long state;
    private AtomicInteger stateHolders = new AtomicInteger();

    ExtraThreads(long database, int count, Executor threads) {
        this.database = database;
        this.count = count;
        this.threads = threads;
    }

    /** One statement's claim, used by the thread that runs it. */
    final class Claim implements AutoCloseable {
        private final long startCpuNanos = CLOCK.getCurrentThreadCpuTime();
        private final boolean isKnownLarge = InputFunction.BINDING.isBound()
                && InputFunction.BINDING.get().relations().areLargeAndAtHand();
        private boolean joined;

        /** Call it between steps. Time spent waiting for an input does not count. */
        void consider() {
            if (!joined
                    && count > 0
                    && (isKnownLarge || CLOCK.getCurrentThreadCpuTime() - startCpuNanos > SOLO_CPU_NANOS)) {
                joined = true;
                join();
            }
        }

        @Override
        public void close() {
            if (joined) {
                leave();
            }
        }
    }

    private synchronized void join() {
        if (users++ > 0) {
            return;
        }
        long started = Duck.CREATE_TASK_STATE.call(database);
        AtomicInteger holders = new AtomicInteger(1);
        state = started;
        stateHolders = holders;
        for (int thread = 0; thread < count; thread++) {
            holders.incrementAndGet();
            try {
                threads.execute(() -> {
                    Duck.EXECUTE_TASKS_STATE.call(started);
                    release(started, holders);
                });
            } catch (RejectedExecutionException e) {
                release(started, holders);
            }
        }
    }

    private synchronized void leave() {
        if (--users == 0) {
            Duck.FINISH_EXECUTION.call(state);
            release(state, stateHolders);
        }
    }

    private static void release(long state, AtomicInteger holders) {
        if (holders.decrementAndGet() == 0) {
            Duck.DESTROY_TASK_STATE.call(state);
        }
    }
}
