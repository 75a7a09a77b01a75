package io.tidewater.derived.node;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * The threads of all stages on a node. They are platform threads, because DuckDB and Lucene would hold a virtual thread's
 * carrier. None exists for a stage that has nothing to do, and a stage that is stuck holds only its own.
 */
public final class Workers implements AutoCloseable {
    private final ScheduledThreadPoolExecutor timer = new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().daemon().name("stage-timer").factory(), new ThreadPoolExecutor.DiscardPolicy());

    /** Bounded by its callers: a few duties for each stage, and the reads that query admission lets in. */
    private final ExecutorService pool = new ThreadPoolExecutor(
            0,
            Integer.MAX_VALUE,
            30,
            TimeUnit.SECONDS,
            new SynchronousQueue<>(),
            Thread.ofPlatform().daemon().name("stage-", 0).factory());

    public Workers() {
        timer.setRemoveOnCancelPolicy(true);
    }

    public ExecutorService pool() {
        return pool;
    }

    /** For clean-up: after {@link #close} the task runs on the caller's thread. */
    public void runSoon(Runnable task) {
        try {
            pool.execute(task);
        } catch (RejectedExecutionException _) {
            task.run();
        }
    }

    /** After {@link #close} the task never runs. */
    public Future<?> runAfter(long delayNanos, Runnable task) {
        return timer.schedule(() -> pool.execute(task), delayNanos, TimeUnit.NANOSECONDS);
    }

    /** Waits for running tasks, which use the engine and the hot tier, so that those can be closed next. */
    @Override
    public void close() {
        timer.shutdownNow();
        pool.shutdownNow();
        try {
            pool.awaitTermination(10, TimeUnit.SECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
