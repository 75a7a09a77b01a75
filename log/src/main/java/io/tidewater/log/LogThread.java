package io.tidewater.log;

import io.tidewater.log.protocol.LogNode;
import io.tidewater.log.protocol.Timing;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The thread that owns a {@link LogNode}. Other threads hand it tasks, which it runs in turns. */
final class LogThread implements Executor {
    private static final Logger LOG = LoggerFactory.getLogger(LogThread.class);

    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(Timing.TICK_MILLIS);

    /** A turn ends after this much, so that its first writes do not wait for a long queue. */
    private static final long TURN_BYTES = 1 << 20;

    /** What a task counts for beyond the bytes that it carries. */
    private static final int TASK_BYTES = 256;

    /** A task this big is worth a turn of its own. */
    private static final long URGENT_BYTES = 128 << 10;

    /** With fewer tasks than this in a tick, gathering them would save little. */
    private static final int BUSY_TASKS_PER_TICK = 100;

    /** {@code reject} runs instead of {@code work}, on any thread, if the log has stopped. */
    private record Task(Runnable work, Runnable reject, long bytes) {}

    private final Queue<Task> tasks = new ConcurrentLinkedQueue<>();
    private final AtomicLong queuedBytes = new AtomicLong();
    private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
    private final long lingerNanos;

    private volatile @Nullable Thread thread;
    private volatile boolean replayed;
    private volatile boolean stopped;

    /** The thread is woken once this much is queued. */
    private volatile long wakeAtBytes = Long.MAX_VALUE;

    LogThread(long lingerMicros) {
        this.lingerNanos = TimeUnit.MICROSECONDS.toNanos(lingerMicros);
    }

    void start(LogNode node) {
        Thread owner = Thread.ofPlatform().name("log").daemon().unstarted(() -> run(node));
        thread = owner;
        owner.start();
    }

    /** False while the log is being read back, which can take long, and once it has stopped. */
    boolean isRunning() {
        return replayed && !stopped;
    }

    long queuedBytes() {
        return queuedBytes.get();
    }

    CompletableFuture<Throwable> failure() {
        return failure;
    }

    @Override
    public void execute(Runnable work) {
        submit(work, () -> {}, 0);
    }

    /** For work that someone is waiting for and that writes nothing, so it gains nothing from being gathered. */
    void submitUrgent(Runnable work, Runnable reject) {
        submit(work, reject, 0);
        if (wakeAtBytes != Long.MAX_VALUE) {
            LockSupport.unpark(thread);
        }
    }

    void submit(Runnable work, Runnable reject, long bytes) {
        tasks.add(new Task(work, reject, TASK_BYTES + bytes));
        if (queuedBytes.addAndGet(TASK_BYTES + bytes) >= wakeAtBytes) {
            wakeAtBytes = Long.MAX_VALUE;
            LockSupport.unpark(thread);
        }
        if (stopped) {
            rejectAll();
        }
    }

    void stop() {
        stopped = true;
        Thread owner = thread;
        if (owner != null) {
            LockSupport.unpark(owner);
            try {
                owner.join();
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        }
    }

    private void run(LogNode node) {
        try {
            node.replay();
            replayed = true;
            takeTurns(node);
        } catch (RuntimeException | Error e) {
            // After a failed fsync the kernel may have dropped the pages, and a second one would report success.
            LOG.error("The log has stopped for good; the node's partitions will move to other replicas", e);
            failure.complete(e);
        } finally {
            stopped = true;
            node.stop();
            rejectAll();
        }
    }

    private void takeTurns(LogNode node) {
        long tickAtNanos = System.nanoTime();
        int tasksThisTick = 0;
        boolean busy = false;
        while (!stopped) {
            long startNanos = System.nanoTime();
            int ran = runTasks();
            tasksThisTick += ran;
            if (startNanos - tickAtNanos >= 0) {
                tickAtNanos = startNanos + TICK_NANOS;
                busy = tasksThisTick >= BUSY_TASKS_PER_TICK && lingerNanos > 0;
                tasksThisTick = 0;
                node.tick();
            }
            node.finishTurn();
            if (busy && ran > 0) {
                sleep(startNanos + lingerNanos, URGENT_BYTES);
            } else {
                sleep(tickAtNanos, 1);
            }
        }
    }

    private int runTasks() {
        int ran = 0;
        long bytes = 0;
        for (Task task; bytes < TURN_BYTES && (task = tasks.poll()) != null; ran++) {
            bytes += task.bytes();
            try {
                task.work().run();
            } catch (RuntimeException | Error e) {
                task.reject().run();
                throw e;
            }
        }
        queuedBytes.addAndGet(-bytes);
        return ran;
    }

    private void sleep(long untilNanos, long unlessBytes) {
        wakeAtBytes = unlessBytes;
        if (queuedBytes.get() < unlessBytes) {
            LockSupport.parkNanos(untilNanos - System.nanoTime());
        }
        wakeAtBytes = Long.MAX_VALUE;
    }

    private void rejectAll() {
        for (Task task = tasks.poll(); task != null; task = tasks.poll()) {
            task.reject().run();
        }
    }
}
