package io.tidewater.scan.engine.duck;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.locks.LockSupport;

/**
 * Lends threads to DuckDB while a statement needs them.
 *
 * <p>DuckDB has no workers of its own here. With them, a worker takes even the smallest statement's task, and the calling
 * thread spins until it is done. So each statement starts on its own thread alone, and gets help once it has proved large.
 */
final class ExtraThreads {
    private static final long SOLO_CPU_NANOS = 30_000_000;
    private static final long WAKE_AGAIN_NANOS = 1_000_000;
    private static final ThreadMXBean CLOCK = ManagementFactory.getThreadMXBean();

    private final long database;
    private final int count;
    private final Executor threads;

    /** By DuckDB's task state, how many threads are in it, and one more while it is the current one. */
    private final Map<Long, Integer> holders = new HashMap<>();

    private int users;
    private long state;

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
        state = started;
        holders.put(started, 1 + count);
        for (int thread = 0; thread < count; thread++) {
            try {
                threads.execute(() -> {
                    Duck.EXECUTE_TASKS_STATE.call(started);
                    release(started);
                });
            } catch (RejectedExecutionException e) {
                release(started);
            }
        }
    }

    /** For when no statement is left. A thread sleeps on if one of a later state has taken its signal. */
    void awaitReturned() {
        while (wakeAll()) {
            LockSupport.parkNanos(WAKE_AGAIN_NANOS);
        }
    }

    private synchronized boolean wakeAll() {
        holders.keySet().forEach(Duck.FINISH_EXECUTION::call);
        return !holders.isEmpty();
    }

    private synchronized void leave() {
        if (--users == 0) {
            Duck.FINISH_EXECUTION.call(state);
            release(state);
        }
    }

    private synchronized void release(long held) {
        if (holders.merge(held, -1, Integer::sum) == 0) {
            holders.remove(held);
            Duck.DESTROY_TASK_STATE.call(held);
        }
    }
}
