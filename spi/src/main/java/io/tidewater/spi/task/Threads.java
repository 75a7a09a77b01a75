package io.tidewater.spi.task;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Gatherers;

/** The threads for one kind of work. None exists while there is no work. The part that makes them closes them. */
public final class Threads implements Executor, AutoCloseable {
    private static final int PARALLEL_REQUESTS = 16;
    private static final long IDLE_SECONDS = 30;
    private static final long STOP_SECONDS = 10;

    private record Supplying(Runnable work, CompletableFuture<?> result) implements Runnable {
        @Override
        public void run() {
            work.run();
        }
    }

    private final ExecutorService service;

    private Threads(ExecutorService service) {
        this.service = service;
    }

    /** For work that mostly waits, for the store or for other nodes. */
    public static Threads virtual(String name) {
        return new Threads(Executors.newThreadPerTaskExecutor(
                Thread.ofVirtual().name(name + "-", 0).factory()));
    }

    /**
     * For long computations and native calls, which would hold up a virtual thread's carrier. Work beyond {@code count}
     * waits in line, so callers bound it: a {@link Task} takes one place at most.
     */
    public static Threads platform(String name, int count) {
        ThreadPoolExecutor pool = new ThreadPoolExecutor(
                count,
                count,
                IDLE_SECONDS,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().daemon().name(name + "-", 0).factory());
        pool.allowCoreThreadTimeOut(true);
        return new Threads(pool);
    }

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

    /** Sleeps for about this long, so that nodes which failed together do not retry together. */
    public static void backOff(long millis) {
        try {
            Thread.sleep(jittered(millis));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new TidewaterException(ErrorCode.UNAVAILABLE, "The work was cancelled", e);
        }
    }

    static long jittered(long millis) {
        return ThreadLocalRandom.current().nextLong(millis / 2, millis * 3 / 2 + 1);
    }

    /** The result fails if these are closed before the work has begun. */
    public <T> CompletableFuture<T> supply(Supplier<T> work) {
        CompletableFuture<T> result = new CompletableFuture<>();
        try {
            result.completeAsync(work, run -> service.execute(new Supplying(run, result)));
        } catch (RejectedExecutionException e) {
            result.completeExceptionally(TidewaterException.from(e));
        }
        return result;
    }

    /** Once these are closed, work is dropped. */
    @Override
    public void execute(Runnable work) {
        try {
            service.execute(work);
        } catch (RejectedExecutionException e) {
            if (!service.isShutdown()) {
                throw e;
            }
        }
    }

    /** Interrupts the work and waits a while for it to end, so that what it uses can be closed next. */
    @Override
    public void close() {
        for (Runnable waiting : service.shutdownNow()) {
            if (waiting instanceof Supplying dropped) {
                dropped.result.completeExceptionally(
                        new TidewaterException(ErrorCode.UNAVAILABLE, "The node is stopping"));
            }
        }
        try {
            service.awaitTermination(STOP_SECONDS, TimeUnit.SECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
