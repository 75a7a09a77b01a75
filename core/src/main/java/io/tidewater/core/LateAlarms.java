package io.tidewater.core;

import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Times futures out, but sets the alarm only for those that are still open a moment later. The JDK's timer wakes its thread both to set
 * an alarm and to cancel it, which costs more than most calls do. It holds a moment's futures at most. Any thread may call.
 */
final class LateAlarms {
    private static final long MOMENT_MILLIS = 50;

    static final LateAlarms SHARED =
            new LateAlarms(CompletableFuture.delayedExecutor(MOMENT_MILLIS, TimeUnit.MILLISECONDS, Runnable::run));

    private static final class Alarm {
        final Deadline deadline;

        /** Null once it is done, so that its result can be collected. */
        volatile @Nullable CompletableFuture<?> future;

        Alarm(Deadline deadline, CompletableFuture<?> future) {
            this.deadline = deadline;
            this.future = future;
        }
    }

    private final Executor afterMoment;
    private final Queue<Alarm> unset = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean isDue = new AtomicBoolean();

    LateAlarms(Executor afterMoment) {
        this.afterMoment = afterMoment;
    }

    /** Like {@link CompletableFuture#orTimeout}. */
    <T> CompletableFuture<T> orTimeout(CompletableFuture<T> future, Deadline deadline) {
        int millis = deadline.remainingMillis();
        if (future.isDone() || millis <= 2 * MOMENT_MILLIS) {
            return future.orTimeout(millis, TimeUnit.MILLISECONDS);
        }
        Alarm alarm = new Alarm(deadline, future);
        future.whenComplete((_, _) -> alarm.future = null);
        unset.add(alarm);
        if (!isDue.get() && isDue.compareAndSet(false, true)) {
            afterMoment.execute(this::setAll);
        }
        return future;
    }

    private void setAll() {
        isDue.set(false);
        for (Alarm alarm; (alarm = unset.poll()) != null; ) {
            CompletableFuture<?> future = alarm.future;
            if (future != null) {
                future.orTimeout(alarm.deadline.remainingMillis(), TimeUnit.MILLISECONDS);
            }
        }
    }
}
