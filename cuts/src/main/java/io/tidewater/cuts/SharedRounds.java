package io.tidewater.cuts;

import io.tidewater.core.Deadline;
import io.tidewater.core.TidewaterException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Lets callers that would put the same question share one round of it, which starts after all of them have asked. So when
 * leaders are slow to answer, a backlog of queries costs them no more than a few do. Any thread may call.
 */
final class SharedRounds<T> {
    private static final int MAX_RUNNING = 2;
    /** Callers whose deadlines lie this close together fail together. */
    private static final long SLACK_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** @param whyLate the error for a caller whose time runs out while the round goes on for others */
    record Round<T>(CompletableFuture<T> answer, Supplier<TidewaterException> whyLate) {}

    private record Caller<T>(Function<Deadline, Round<T>> round, Deadline deadline, CompletableFuture<T> answer) {}

    // Guarded by this.
    private List<Caller<T>> waiting = new ArrayList<>();
    private int running;

    /** @param round fails by the deadline that it is given. Any one caller's may be run for all */
    CompletableFuture<T> join(Function<Deadline, Round<T>> round, Deadline deadline, ScheduledExecutorService timer) {
        Caller<T> caller = new Caller<>(round, deadline, new CompletableFuture<>());
        List<Caller<T>> queue;
        synchronized (this) {
            queue = waiting;
            queue.add(caller);
        }
        if (!start(takeIfRoom(), timer)) {
            // The running rounds may have later deadlines, and only a round of its own can tell a caller which leader
            // is missing.
            Future<?> alarm = timer.schedule(
                    () -> start(take(queue), timer), deadline.remainingMillis() / 2, TimeUnit.MILLISECONDS);
            caller.answer().whenComplete((_, _) -> alarm.cancel(false));
        }
        return caller.answer();
    }

    private synchronized List<Caller<T>> takeIfRoom() {
        return running < MAX_RUNNING ? take(waiting) : List.of();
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

    /**
     * Returns whether there was a caller. The round has the latest of their deadlines. Under overload some caller is always about to
     * run out of time, so a round that ended with the soonest would never finish.
     */
    private boolean start(List<Caller<T>> batch, ScheduledExecutorService timer) {
        if (batch.isEmpty()) {
            return false;
        }
        long nowNanos = System.nanoTime();
        Deadline limit = Collections.max(
                        batch,
                        Comparator.comparingLong(caller -> caller.deadline().nanos() - nowNanos))
                .deadline();
        Round<T> round = begin(batch.getLast(), limit);
        for (Caller<T> caller : batch) {
            if (limit.nanos() - caller.deadline().nanos() > SLACK_NANOS) {
                Future<?> expiry = timer.schedule(
                        () -> caller.answer()
                                .completeAsync(
                                        () -> {
                                            throw round.whyLate().get();
                                        },
                                        Runnable::run),
                        caller.deadline().remainingMillis(),
                        TimeUnit.MILLISECONDS);
                caller.answer().whenComplete((_, _) -> expiry.cancel(false));
            }
        }
        round.answer().whenComplete((answer, failure) -> {
            synchronized (this) {
                running--;
            }
            for (Caller<T> caller : batch) {
                if (failure == null) {
                    caller.answer().complete(answer);
                } else {
                    caller.answer().completeExceptionally(failure);
                }
            }
            start(takeIfRoom(), timer);
        });
        return true;
    }

    private static <T> Round<T> begin(Caller<T> caller, Deadline limit) {
        try {
            return caller.round().apply(limit);
        } catch (RuntimeException e) {
            return new Round<>(CompletableFuture.failedFuture(e), () -> TidewaterException.from(e));
        }
    }
}
