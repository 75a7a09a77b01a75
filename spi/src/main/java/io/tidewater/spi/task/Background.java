package io.tidewater.spi.task;

import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;

/**
 * A node's one runner of background work, which also knows all that keeps failing. Any thread may call. It need not be
 * closed: a task ends with its threads, and the timer's thread when nothing is due.
 */
public final class Background {
    /** For work that belongs to no table. */
    public static final long NO_TABLE = 0;

    /** Work that has failed at every attempt for some seconds. */
    public record Failing(String work, long tableId, long forMillis, String error) {}

    final Set<FailureTracker> lasting = ConcurrentHashMap.newKeySet();
    final LongAdder failures = new LongAdder();
    final LongSupplier clockMillis;
    volatile LongFunction<String> tableNames = Long::toString;

    private final BulkPacer pacer = new BulkPacer(System.nanoTime());
    private final ScheduledThreadPoolExecutor timer = new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().daemon().name("background-timer").factory());

    public Background() {
        this(Threads::nowMillis);
    }

    /** @param clockMillis says how long a failure has lasted */
    Background(LongSupplier clockMillis) {
        this.clockMillis = clockMillis;
        timer.setRemoveOnCancelPolicy(true);
        timer.setKeepAliveTime(10, TimeUnit.SECONDS);
        timer.allowCoreThreadTimeOut(true);
    }

    public BulkPacer pacer() {
        return pacer;
    }

    /** Lets the log name tables. */
    public void nameTablesBy(LongFunction<String> names) {
        tableNames = names;
    }

    /** A task that sleeps until it is woken. */
    public Task task(String work, long tableId, Executor threads, Task.Step step) {
        return new Task(this, failureTracker(work, tableId), threads, step);
    }

    /** Runs work of the whole node after this gap, and again with the same gap between runs. */
    public Task repeat(String work, Executor threads, long gapMillis, Runnable run) {
        Task task = task(work, NO_TABLE, threads, () -> {
            run.run();
            return gapMillis;
        });
        task.wakeAfter(gapMillis);
        return task;
    }

    /** For work whose attempts are not the runs of a task, such as uploads or calls to other nodes. */
    public FailureTracker failureTracker(String work, long tableId) {
        return new FailureTracker(this, work, tableId);
    }

    /** Runs something once. */
    public Future<?> after(long delayNanos, Executor threads, Runnable run) {
        return timer.schedule(() -> threads.execute(run), delayNanos, TimeUnit.NANOSECONDS);
    }

    public long failedAttempts() {
        return failures.sum();
    }

    public List<Failing> failing() {
        return lasting.stream()
                .map(FailureTracker::describe)
                .filter(failing -> !failing.error().isEmpty())
                .toList();
    }
}
