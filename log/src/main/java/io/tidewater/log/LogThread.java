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

/**
 * The thread that owns a {@link LogNode}. Other threads hand it tasks, which it runs in turns.
 *
 * <p>A round of replication costs far more in wake-ups and system calls than a small write does. So clients' writes have a
 * queue of their own, where they linger while they come fast. Everything else runs at once, and never waits behind them.
 */
final class LogThread implements Executor {
    private static final Logger LOG = LoggerFactory.getLogger(LogThread.class);

    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(Timing.TICK_MILLIS);

    /** A turn takes this much from each queue at most, so that its first writes do not wait for a long one. */
    private static final long TURN_BYTES = 1 << 20;

    /** What a task counts for beyond the bytes that it carries. */
    private static final int TASK_BYTES = 256;

    /** Lingering starts at 2,000 writes a second, and reaches its full length at 10,000. */
    private static final int FEW_WRITES_PER_TICK = 40;

    private static final int MANY_WRITES_PER_TICK = 200;

    /** {@code reject} runs instead of {@code work}, on any thread, if the log has stopped. */
    private record Task(Runnable work, Runnable reject, long bytes) {}

    private final Queue<Task> events = new ConcurrentLinkedQueue<>();
    private final Queue<Task> writes = new ConcurrentLinkedQueue<>();
    private final AtomicLong queuedBytes = new AtomicLong();
    private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
    private final long maxLingerNanos;

    private volatile @Nullable Thread thread;
    private volatile boolean replayed;
    private volatile boolean stopped;
    private volatile boolean asleep;
    private volatile boolean lingering;
    private volatile boolean urgentWrite;

    LogThread(long maxLingerMicros) {
        this.maxLingerNanos = TimeUnit.MICROSECONDS.toNanos(maxLingerMicros);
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

    void submit(Runnable work, Runnable reject, long bytes) {
        enqueue(events, new Task(work, reject, TASK_BYTES + bytes));
        wake();
    }

    /** One thread's writes keep their order. */
    void submitWrite(Runnable work, Runnable reject, long bytes) {
        enqueue(writes, new Task(work, reject, TASK_BYTES + bytes));
        // While small writes linger a round is never far off, so only a full turn is worth one of its own.
        if (queuedBytes.get() >= TURN_BYTES) {
            urgentWrite = true;
        }
        if (urgentWrite || !lingering) {
            wake();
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

    private void enqueue(Queue<Task> queue, Task task) {
        queuedBytes.addAndGet(task.bytes());
        queue.add(task);
        if (stopped) {
            rejectAll();
        }
    }

    private void wake() {
        if (asleep) {
            asleep = false;
            LockSupport.unpark(thread);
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
        long roundNanos = tickAtNanos;
        long lingerNanos = 0;
        int writesThisTick = 0;
        while (!stopped) {
            long now = System.nanoTime();
            runSome(events);
            // A peer's round sets off this node's if that is nearly due, so nodes fall into step and share their
            // fsyncs.
            if (urgentWrite || now - roundNanos >= lingerNanos * 2 / 3) {
                urgentWrite = false;
                roundNanos = now;
                long waitingBytes = queuedBytes.get();
                writesThisTick += runSome(writes);
                if (waitingBytes > TURN_BYTES && !writes.isEmpty()) {
                    urgentWrite = true;
                }
            }
            if (now - tickAtNanos >= 0) {
                tickAtNanos = now + TICK_NANOS;
                lingerNanos = lingerNanos(writesThisTick);
                lingering = lingerNanos > 0;
                writesThisTick = 0;
                node.tick();
            }
            node.finishTurn();
            sleep(lingering ? roundNanos + lingerNanos : tickAtNanos);
        }
    }

    private long lingerNanos(int writesPerTick) {
        int above = Math.clamp(writesPerTick, FEW_WRITES_PER_TICK, MANY_WRITES_PER_TICK) - FEW_WRITES_PER_TICK;
        return Math.min(TICK_NANOS, maxLingerNanos) * above / (MANY_WRITES_PER_TICK - FEW_WRITES_PER_TICK);
    }

    private int runSome(Queue<Task> queue) {
        int ran = 0;
        long bytes = 0;
        for (Task task; bytes < TURN_BYTES && (task = queue.poll()) != null; ran++) {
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

    private void sleep(long untilNanos) {
        asleep = true;
        if (events.isEmpty() && !urgentWrite && (lingering || writes.isEmpty())) {
            LockSupport.parkNanos(untilNanos - System.nanoTime());
        }
        asleep = false;
    }

    private void rejectAll() {
        for (Task task; (task = events.poll()) != null || (task = writes.poll()) != null; ) {
            task.reject().run();
        }
    }
}
