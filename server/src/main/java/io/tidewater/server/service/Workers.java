package io.tidewater.server.service;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Outcome;
import io.tidewater.core.Problem;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Platform threads for clients' work that would hold a virtual thread's carrier: SQL, and decoding large bodies. */
public final class Workers implements AutoCloseable {
    /** The SQL service decides which statements run and which queue. This only bounds the threads that wait there. */
    private static final int MAX_STATEMENTS = 512;

    private static final int MAX_WAITING_BODIES = 4_096;

    private final ThreadPoolExecutor statements;
    private final ThreadPoolExecutor decoders;

    public Workers(int cores) {
        statements = new ThreadPoolExecutor(
                0,
                MAX_STATEMENTS,
                60,
                TimeUnit.SECONDS,
                new SynchronousQueue<>(),
                // DuckDB's parser recurses on the caller's stack.
                Thread.ofPlatform()
                        .name("statement-", 1)
                        .stackSize(8 << 20)
                        .daemon()
                        .factory(),
                (_, _) -> {
                    throw refusal("statements")
                            .withRetryAfterMillis(ThreadLocalRandom.current().nextLong(500, 1_500))
                            .toException();
                });
        decoders = new ThreadPoolExecutor(
                cores,
                cores,
                60,
                TimeUnit.SECONDS,
                new ArrayBlockingQueue<>(MAX_WAITING_BODIES),
                Thread.ofPlatform().name("decoder-", 1).daemon().factory(),
                (_, _) -> {
                    throw refusal("writes").toException();
                });
        decoders.allowCoreThreadTimeOut(true);
    }

    public <T> CompletableFuture<T> query(Supplier<T> work) {
        return CompletableFuture.supplyAsync(work, statements);
    }

    /** The same for a virtual thread, which waits for it. */
    public <T> T await(Supplier<T> work) {
        return Deadline.awaitWithoutLimit(query(work));
    }

    /** It throws OVERLOADED when all of its threads are busy. */
    public Executor statements() {
        return statements;
    }

    public Executor decoders() {
        return decoders;
    }

    @Override
    public void close() {
        statements.shutdownNow();
        decoders.shutdown();
    }

    private static Problem refusal(String what) {
        return Problem.of(ErrorCode.OVERLOADED, "This node has too many %s waiting".formatted(what))
                .withOutcome(Outcome.NOT_WRITTEN);
    }
}
