package io.tidewater.cuts;

import io.tidewater.core.Deadline;
import io.tidewater.core.TidewaterException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Lets callers that would put the same question share one round of it, which starts after all of them have asked. So when
 * leaders are slow to answer, a backlog of queries costs them no more than a few do. Any thread may call.
 */
final class SharedRounds<T> {
    private static final int MAX_RUNNING = 2;
    /** Callers whose deadlines lie this close together fail together. */
    private static final long SLACK_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private record Caller<T>(
            Function<Deadline, CompletableFuture<T>> round, Deadline deadline, CompletableFuture<T> answer) {}

    // Guarded by this.
    private List<Caller<T>> waiting = new ArrayList<>();
    private int running;

    /** @param round fails by the deadline that it is given. Any one caller's may be run for all */
    CompletableFuture<T> join(
            Function<Deadline, CompletableFuture<T>> round, Deadline deadline, ScheduledExecutorService timer) {
        Caller<T> caller = new Caller<>(round, deadline, new CompletableFuture<>());
        enter(List.of(caller), timer);
        return caller.answer();
    }

    private void enter(List<Caller<T>> callers, ScheduledExecutorService timer) {
        List<Caller<T>> batch;
        List<Caller<T>> queue;
        synchronized (this) {
            queue = waiting;
            queue.addAll(callers);
            batch = running < MAX_RUNNING ? take(queue) : List.of();
        }
        if (!batch.isEmpty()) {
            start(batch, timer);
        } else if (!callers.isEmpty()) {
            // The running rounds may have later deadlines, and only a round of its own can tell a caller which leader
            // is missing.
            Caller<T> soonest = soonestOf(callers);
            Future<?> alarm = timer.schedule(
                    () -> start(take(queue), timer), soonest.deadline().remainingMillis() / 2, TimeUnit.MILLISECONDS);
            soonest.answer().whenComplete((_, _) -> alarm.cancel(false));
        }
    }

    /** Gives nothing if that queue has had its round. */
    @SuppressWarnings("ReferenceEquality")
    private synchronized List<Caller<T>> take(List<Caller<T>> queue) {
        if (queue != waiting || queue.isEmpty()) {
            return List.of();
        }
        waiting = new ArrayList<>();
        running++;
        return queue;
    }

    private void start(List<Caller<T>> batch, ScheduledExecutorService timer) {
        if (batch.isEmpty()) {
            return;
        }
        long soonestNanos = soonestOf(batch).deadline().nanos();
        Deadline limit = new Deadline(soonestNanos
                + batch.stream()
                        .mapToLong(caller -> caller.deadline().nanos() - soonestNanos)
                        .filter(laterNanos -> laterNanos <= SLACK_NANOS)
                        .max()
                        .orElseThrow());
        CompletableFuture.completedFuture(limit)
                .thenCompose(batch.getLast().round())
                .whenComplete((answer, failure) -> end(batch, limit, answer, failure, timer));
    }

    private void end(
            List<Caller<T>> batch,
            Deadline limit,
            T answer,
            @Nullable Throwable failure,
            ScheduledExecutorService timer) {
        synchronized (this) {
            running--;
        }
        // A round that failed before its deadline would have failed for the callers with later deadlines too.
        boolean ranOut = limit.remainingMillis() <= 1;
        List<Caller<T>> again = new ArrayList<>();
        for (Caller<T> caller : batch) {
            if (failure == null) {
                caller.answer().complete(answer);
            } else if (ranOut
                    && caller.deadline().nanos() - limit.nanos() > 0
                    && TidewaterException.from(failure).code().isTransient()) {
                again.add(caller);
            } else {
                caller.answer().completeExceptionally(failure);
            }
        }
        enter(again, timer);
    }

    private static <T> Caller<T> soonestOf(List<Caller<T>> callers) {
        long nowNanos = System.nanoTime();
        return callers.stream()
                .min(Comparator.comparingLong(caller -> caller.deadline().nanos() - nowNanos))
                .orElseThrow();
    }
}
