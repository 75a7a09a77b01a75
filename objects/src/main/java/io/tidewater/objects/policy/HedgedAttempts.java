package io.tidewater.objects.policy;

import io.tidewater.core.Deadline;
import io.tidewater.core.TidewaterException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The concurrent attempts at one hedged request. The first answer wins, and closing cancels the rest. One thread uses
 * it.
 */
final class HedgedAttempts<T> implements AutoCloseable {
    private final CompletionService<T> finished;
    private final Callable<T> attempt;
    private final IdentityHashMap<Future<T>, Long> sentAtMillis = new IdentityHashMap<>();

    /** The oldest comes first. */
    private final Deque<Future<T>> running = new ArrayDeque<>();

    private long lastFailureMillis;

    HedgedAttempts(Executor executor, Callable<T> attempt) {
        this.finished = new ExecutorCompletionService<>(executor);
        this.attempt = attempt;
    }

    void send() {
        running.addLast(finished.submit(attempt));
        sentAtMillis.put(running.getLast(), Deadline.nowMillis());
    }

    void keepOnlyOldest() {
        while (running.size() > 1) {
            running.removeLast().cancel(true);
        }
    }

    /** The time since this copy was sent. */
    long millisOf(Future<T> copy) {
        return Deadline.nowMillis() - Objects.requireNonNull(sentAtMillis.get(copy));
    }

    /** How long the latest copy that failed had taken. */
    long lastFailureMillis() {
        return lastFailureMillis;
    }

    int count() {
        return running.size();
    }

    /** The copy that has answered, or null if none has by then. It fails when the last one does. */
    @SuppressWarnings("ReferenceEquality") // A future stands for its own copy only.
    @Nullable
    Future<T> await(Deadline deadline) throws InterruptedException {
        while (true) {
            Future<T> next = finished.poll(deadline.remainingMillis(), TimeUnit.MILLISECONDS);
            if (next == null) {
                return null;
            }
            if (next.isCancelled()) {
                continue;
            }
            running.removeIf(copy -> copy == next);
            try {
                next.get();
                return next;
            } catch (ExecutionException e) {
                lastFailureMillis = millisOf(next);
                if (running.isEmpty()) {
                    throw e.getCause() instanceof RuntimeException failure ? failure : TidewaterException.from(e);
                }
            }
        }
    }

    @Override
    public void close() {
        sentAtMillis.keySet().forEach(copy -> copy.cancel(true));
    }
}
