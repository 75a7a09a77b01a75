package io.tidewater.server.service;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Outcome;
import io.tidewater.core.Problem;
import io.tidewater.core.TidewaterException;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Platform threads for clients' work that would hold a virtual thread's carrier: SQL, and decoding large bodies. */
public final class RequestWorkers implements AutoCloseable {
    /** The SQL service decides which statements run and which queue. This only bounds the threads that wait there. */
    private static final int MAX_STATEMENTS = 512;

    private static final int MAX_WAITING_BODIES = 4_096;

    private final Semaphore places = new Semaphore(MAX_STATEMENTS);
    private final ThreadPoolExecutor statements;

    /** Starting a thread waits until it has run. On saturated cores that is long, and writes need the carriers meanwhile. */
    private final ThreadPoolExecutor starters;

    private final ThreadPoolExecutor decoders;

    public RequestWorkers(int cores) {
        statements = new ThreadPoolExecutor(
                0,
                Integer.MAX_VALUE,
                60,
                TimeUnit.SECONDS,
                new SynchronousQueue<>(),
                // DuckDB's parser recurses on the caller's stack.
                Thread.ofPlatform()
                        .name("statement-", 1)
                        .stackSize(8 << 20)
                        .daemon()
                        .factory(),
                // The node is closing, and the statement's caller still waits for its failure.
                (statement, _) -> statement.run());
        starters = new ThreadPoolExecutor(
                cores,
                cores,
                60,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(MAX_STATEMENTS),
                Thread.ofPlatform().name("starter-", 1).daemon().factory(),
                (_, _) -> {
                    throw tooManyStatements();
                });
        starters.allowCoreThreadTimeOut(true);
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
        return CompletableFuture.supplyAsync(work, this::runStatement);
    }

    /** The same for a virtual thread, which waits for it. */
    public <T> T await(Supplier<T> work) {
        return Deadline.awaitWithoutLimit(query(work));
    }

    /** It throws OVERLOADED when all of its threads are busy. */
    public Executor statements() {
        return this::runStatement;
    }

    public Executor decoders() {
        return decoders;
    }

    @Override
    public void close() {
        starters.shutdown();
        statements.shutdownNow();
        decoders.shutdown();
    }

    private void runStatement(Runnable statement) {
        if (!places.tryAcquire()) {
            throw tooManyStatements();
        }
        Runnable counted = () -> {
            try {
                statement.run();
            } finally {
                places.release();
            }
        };
        boolean takenByIdleThread = statements.getQueue().offer(counted);
        if (!takenByIdleThread) {
            starters.execute(() -> statements.execute(counted));
        }
    }

    private static TidewaterException tooManyStatements() {
        return refusal("statements")
                .withRetryAfterMillis(ThreadLocalRandom.current().nextLong(500, 1_500))
                .toException();
    }

    private static Problem refusal(String what) {
        return Problem.of(ErrorCode.OVERLOADED, "This node has too many %s waiting".formatted(what))
                .withOutcome(Outcome.NOT_WRITTEN);
    }
}
