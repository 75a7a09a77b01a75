package io.tidewater.lake.task;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Gatherers;

/** The virtual threads on which the lake waits for the store and for other nodes. */
public final class Tasks implements Executor, AutoCloseable {
    private static final int PARALLEL_REQUESTS = 16;

    private final ExecutorService threads = Executors.newThreadPerTaskExecutor(
            Thread.ofVirtual().name("lake-", 0).factory());

    /** Milliseconds on the monotonic clock. */
    public static long nowMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }

    /** Applies a blocking function to several items at a time, and keeps their order. */
    public static <T, R> List<R> inParallel(Collection<T> items, Function<T, R> function) {
        return items.stream()
                .gather(Gatherers.mapConcurrent(PARALLEL_REQUESTS, function))
                .toList();
    }

    /** Platform threads, for native calls that would hold up a virtual thread's carrier. */
    public static ExecutorService pool(String name, int size) {
        return Executors.newFixedThreadPool(
                size, Thread.ofPlatform().daemon().name(name + "-", 0).factory());
    }

    /** Sleeps for about this long, so that nodes which failed together do not retry together. */
    public static void backOff(long millis) {
        try {
            Thread.sleep(ThreadLocalRandom.current().nextLong(millis / 2, millis * 3 / 2 + 1));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new TidewaterException(ErrorCode.UNAVAILABLE, "The work was cancelled", e);
        }
    }

    /** Interrupts a pool's work and waits a moment for it to end. */
    public static void stop(ExecutorService pool) {
        pool.shutdownNow();
        try {
            pool.awaitTermination(5, TimeUnit.SECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    public <T> CompletableFuture<T> supply(Supplier<T> work) {
        try {
            return CompletableFuture.supplyAsync(work, threads);
        } catch (RejectedExecutionException e) {
            return CompletableFuture.failedFuture(
                    new TidewaterException(ErrorCode.UNAVAILABLE, "The node is stopping", e));
        }
    }

    /** Once the node is stopping, work is dropped. */
    @Override
    public void execute(Runnable work) {
        try {
            threads.execute(work);
        } catch (RejectedExecutionException e) {
            if (!threads.isShutdown()) {
                throw e;
            }
        }
    }

    boolean isClosed() {
        return threads.isShutdown();
    }

    @Override
    public void close() {
        stop(threads);
    }
}
