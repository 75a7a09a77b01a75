package io.tidewater.derived.node;

import io.tidewater.core.TidewaterException;
import java.io.IOException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Background work that runs when it is woken, one run at a time and no more often than an interval. Asleep it costs nothing. */
public final class Duty implements AutoCloseable {
    public static final long SLEEP = -1;

    private static final Logger LOG = LoggerFactory.getLogger(Duty.class);
    private static final long RETRY_MILLIS = 1_000;

    public interface Task {
        /** Returns the milliseconds until it should run again unasked, or {@link #SLEEP}. A failure is tried again. */
        long run() throws IOException;
    }

    private final String name;
    private final Workers workers;
    private final long intervalNanos;
    private final Task task;

    private volatile boolean woken;
    private volatile String failure = "";
    private boolean running;
    private boolean closed;
    private boolean wanted;
    private long dueNanos;
    private long earliestNanos = System.nanoTime();
    private @Nullable Future<?> alarm;

    public Duty(String name, Workers workers, long intervalMillis, Task task) {
        this.name = name;
        this.workers = workers;
        this.intervalNanos = TimeUnit.MILLISECONDS.toNanos(intervalMillis);
        this.task = task;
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
    public String failure() {
        return failure;
    }

    private void setAlarm() {
        if (alarm != null) {
            alarm.cancel(false);
        }
        alarm = wanted && !running && !closed ? workers.runAfter(dueNanos - System.nanoTime(), this::run) : null;
    }

    private void run() {
        if (!begin()) {
            return;
        }
        long againMillis = RETRY_MILLIS;
        try {
            againMillis = task.run();
            failure = "";
        } catch (IOException | RuntimeException e) {
            report(TidewaterException.from(e));
        } finally {
            end(againMillis);
        }
    }

    private synchronized boolean begin() {
        if (running || closed || !wanted) {
            return false;
        }
        running = true;
        wanted = false;
        woken = false;
        earliestNanos = System.nanoTime() + intervalNanos;
        return true;
    }

    private synchronized void end(long againMillis) {
        if (againMillis != SLEEP) {
            wakeAfter(againMillis);
        }
        running = false;
        setAlarm();
    }

    private synchronized void report(TidewaterException e) {
        if (failure.isEmpty() && !closed) {
            if (e.code().isTransient()) {
                LOG.info("{} will be tried again: {}", name, e.getMessage());
            } else {
                LOG.warn("{} failed and will be tried again", name, e);
            }
        }
        failure = String.valueOf(e.getMessage());
    }

    /** No run starts after this. One that has started goes on. */
    @Override
    public synchronized void close() {
        closed = true;
        setAlarm();
    }
}
