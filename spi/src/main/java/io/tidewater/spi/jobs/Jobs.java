package io.tidewater.spi.jobs;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.wire.Method;
import io.tidewater.core.wire.Records;
import io.tidewater.spi.node.Peers;
import io.tidewater.spi.task.Threads;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Spreads one kind of long job over the cluster's nodes, and runs those that other nodes send. A job whose node fails or falls silent runs
 * again on another, perhaps while its first run goes on. So only its result may give it any effect. Any thread may call.
 */
public final class Jobs<T, R> implements AutoCloseable {
    private static final long POLL_MILLIS = 1_000;
    /** A node that takes longer to answer counts as lost. */
    private static final long CALL_MILLIS = POLL_MILLIS + 4_000;
    /** A sender that has not asked for this long has frozen or gone. */
    private static final long LEASE_MILLIS = 10_000;

    private static final int MAX_RUNS = 256;

    /** @param job only in the first call of a run */
    public record Ask(long id, byte @Nullable [] job, boolean cancels) {}

    /** @param result null while the job runs */
    public record Answer(byte @Nullable [] result) {}

    /** Runs one job on this node. */
    public interface Work<T, R> {
        /** @param check throws once the result is no longer wanted */
        R run(T job, Runnable check);
    }

    private record Outcome<T, R>(
            JobQueue.Run<T> run,
            @Nullable R result,
            @Nullable TidewaterException failure) {}

    private static final class Run {
        final CompletableFuture<Answer> answer = new CompletableFuture<>();
        volatile Deadline lease = Deadline.afterMillis(LEASE_MILLIS);

        void check() {
            if (lease.hasPassed()) {
                throw gaveUp();
            }
        }
    }

    private final Peers peers;
    private final Method<Ask, Answer> method;
    private final Class<T> jobType;
    private final Class<R> resultType;
    private final int width;
    private final Work<T, R> work;
    private final Threads threads;
    private final Map<Long, Run> runs = new ConcurrentHashMap<>();
    private volatile boolean isClosed;

    /** @param width how many jobs a node runs at once */
    public Jobs(
            Peers peers,
            Method<Ask, Answer> method,
            Class<T> jobType,
            Class<R> resultType,
            int width,
            Work<T, R> work) {
        this.peers = peers;
        this.method = method;
        this.jobType = jobType;
        this.resultType = resultType;
        this.width = width;
        this.work = work;
        threads = Threads.platform(method.name(), width);
        peers.serve(method, (ask, _) -> answer(ask));
    }

    public static Method<Ask, Answer> method(int id, String name) {
        return Method.of(id, name, Method.Lane.BULK, Ask.class, Answer.class);
    }

    /**
     * Returns once every job has given one result, or fails with the first error that no other run can mend. The arguments are used
     * only on the calling thread.
     *
     * @param jobs the next is asked for only when a node is free
     * @param check is run a few times a second, and throws to give up
     */
    public void runAll(Iterator<T> jobs, List<String> nodes, Runnable check, BiConsumer<T, R> onResult) {
        JobQueue<T> queue = new JobQueue<>(jobs, nodes, width);
        BlockingQueue<Outcome<T, R>> outcomes = new LinkedBlockingQueue<>();
        AtomicBoolean isOver = new AtomicBoolean();
        try {
            while (true) {
                check.run();
                JobQueue.Run<T> next = queue.take(Threads.nowMillis());
                if (next != null) {
                    Thread.startVirtualThread(() -> outcomes.add(follow(next, isOver)));
                } else if (queue.isDone()) {
                    return;
                }
                Outcome<T, R> outcome = outcomes.poll(next == null ? POLL_MILLIS / 10 : 0, TimeUnit.MILLISECONDS);
                if (outcome != null) {
                    settle(outcome, queue, onResult);
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new TidewaterException(ErrorCode.UNAVAILABLE, "The node is stopping", e);
        } finally {
            isOver.set(true);
        }
    }

    @Override
    public void close() {
        isClosed = true;
        runs.values().forEach(run -> run.lease = Deadline.afterMillis(0));
        threads.close();
    }

    private void settle(Outcome<T, R> outcome, JobQueue<T> queue, BiConsumer<T, R> onResult) {
        TidewaterException failure = outcome.failure;
        if (failure == null) {
            queue.finished(outcome.run);
            onResult.accept(outcome.run.job(), Objects.requireNonNull(outcome.result));
        } else if (!failure.code().isTransient() || !queue.lost(outcome.run, Threads.nowMillis())) {
            throw failure;
        }
    }

    private Outcome<T, R> follow(JobQueue.Run<T> run, AtomicBoolean isOver) {
        long id = ThreadLocalRandom.current().nextLong();
        try {
            for (byte[] job = Records.toBytes(run.job()); !isOver.get(); job = null) {
                byte[] result = Deadline.awaitWithoutLimit(
                                peers.call(run.node(), method, new Ask(id, job, false), CALL_MILLIS))
                        .result;
                if (result != null) {
                    return new Outcome<>(run, Records.fromBytes(result, resultType), null);
                }
            }
            throw gaveUp();
        } catch (RuntimeException | Error e) {
            peers.send(run.node(), method, new Ask(id, null, true));
            return new Outcome<>(run, null, TidewaterException.from(e));
        }
    }

    private CompletableFuture<Answer> answer(Ask ask) {
        runs.values().removeIf(run -> run.lease.hasPassed());
        byte[] job = ask.job;
        if (job != null && runs.size() < MAX_RUNS) {
            runs.computeIfAbsent(ask.id, _ -> start(job));
        }
        Run run = runs.get(ask.id);
        if (run == null) {
            return CompletableFuture.failedFuture(gaveUp());
        }
        run.lease = Deadline.afterMillis(ask.cancels ? 0 : LEASE_MILLIS);
        return run.answer
                .copy()
                .completeOnTimeout(new Answer(null), POLL_MILLIS, TimeUnit.MILLISECONDS)
                .whenComplete((answer, _) -> {
                    if (answer == null || answer.result != null) {
                        runs.remove(ask.id);
                    }
                });
    }

    private Run start(byte[] job) {
        Run run = new Run();
        threads.supply(() -> {
                    run.check();
                    return Records.toBytes(work.run(Records.fromBytes(job, jobType), run::check));
                })
                .whenComplete((result, failure) -> {
                    if (failure == null) {
                        run.answer.complete(new Answer(result));
                    } else {
                        run.answer.completeExceptionally(
                                run.lease.hasPassed() || isClosed ? gaveUp() : ofDisk(failure));
                    }
                });
        return run;
    }

    /** Makes a failure of this node's own disk one that another node may not have. */
    public static TidewaterException ofDisk(Throwable failure) {
        TidewaterException known = TidewaterException.from(failure);
        for (Throwable cause = failure; cause != null && known.code() == ErrorCode.INTERNAL; cause = cause.getCause()) {
            if (cause instanceof IOException) {
                return new TidewaterException(
                        ErrorCode.UNAVAILABLE, known.problem().message(), known);
            }
        }
        return known;
    }

    private static TidewaterException gaveUp() {
        return new TidewaterException(ErrorCode.UNAVAILABLE, "A node gave up its share of the work");
    }
}
