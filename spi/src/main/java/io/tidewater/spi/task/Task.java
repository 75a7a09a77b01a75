package io.tidewater.spi.task;

import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Background work that runs when it is woken or due, one run at a time. Between runs it holds no thread, and asleep it
 * costs nothing. Whatever a run throws, another follows, after a pause that grows and that waking does not cut short.
 */
public final class Task implements AutoCloseable {
    public static final long SLEEP = -1;

    private static final long FIRST_BACKOFF_MILLIS = 50;
    private static final long MAX_BACKOFF_MILLIS = 1_000;

    public interface Step {
        /** Returns the milliseconds until it should run again unasked, or {@link #SLEEP}. */
        long run() throws IOException;
    }

    private final Background background;
    private final FailureTracker failureTracker;
    private final Executor threads;
    private final Step step;
    private volatile boolean woken;

    // Guarded by this.
    private long intervalNanos;
    private long backoffMillis;
    private boolean running;
    private boolean closed;
    private boolean wanted;
    private long dueNanos;
    private long earliestNanos = System.nanoTime();
    private @Nullable Future<?> alarm;
    private long alarmNumber;

    Task(Background background, FailureTracker failureTracker, Executor threads, Step step) {
        this.background = background;
        this.failureTracker = failureTracker;
        this.threads = threads;
        this.step = step;
    }

    /** Keeps the start of each run this far from that of the last one that succeeded. */
    public synchronized Task atMostEvery(long intervalMillis) {
        intervalNanos = TimeUnit.MILLISECONDS.toNanos(intervalMillis);
        return this;
    }

    /** A run will start after this call. It is cheap enough for the log's thread. */
    public void wake() {
        if (!woken) {
            wakeAfter(0);
        }
    }

    /** A run will start after this call, and within the delay if the interval allows. */
    public synchronized void wakeAfter(long delayMillis) {
        long now = System.nanoTime();
        long due = now + Math.max(TimeUnit.MILLISECONDS.toNanos(delayMillis), earliestNanos - now);
        woken |= delayMillis == 0;
        if (!wanted || due - dueNanos < 0) {
            wanted = true;
            dueNanos = due;
            setAlarm();
        }
    }

    /** Why the last run failed, or empty. */
    public String error() {
        return failureTracker.error();
    }

    private void setAlarm() {
        if (alarm != null) {
            alarm.cancel(false);
        }
        long number = ++alarmNumber;
        alarm = null;
        if (!wanted || running || closed) {
            return;
        }
        long delayNanos = dueNanos - System.nanoTime();
        if (delayNanos > 0) {
            alarm = background.after(delayNanos, threads, () -> run(number));
        } else {
            threads.execute(() -> run(number));
        }
    }

    private void run(long number) {
        if (!begin(number)) {
            return;
        }
        try {
            long againMillis = step.run();
            failureTracker.succeeded();
            end(againMillis);
        } catch (Throwable failure) {
            try {
                failureTracker.failed(failure);
            } finally {
                backOff();
            }
        }
    }

    /** An alarm can go off just as it is replaced. */
    private synchronized boolean begin(long number) {
        if (number != alarmNumber) {
            return false;
        }
        running = true;
        wanted = false;
        woken = false;
        earliestNanos = System.nanoTime() + intervalNanos;
        return true;
    }

    private synchronized void end(long againMillis) {
        backoffMillis = 0;
        if (againMillis != SLEEP) {
            wakeAfter(againMillis);
        }
        running = false;
        setAlarm();
    }

    private synchronized void backOff() {
        backoffMillis = Math.clamp(2 * backoffMillis, FIRST_BACKOFF_MILLIS, MAX_BACKOFF_MILLIS);
        earliestNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(Threads.jittered(backoffMillis));
        dueNanos = earliestNanos;
        wanted = true;
        running = false;
        setAlarm();
    }

    /** No run starts after this. One that has started goes on. */
    @Override
    public void close() {
        failureTracker.close();
        synchronized (this) {
            closed = true;
            setAlarm();
        }
    }
}
