package io.tidewater.log;

import io.netty.util.concurrent.EventExecutor;
import io.tidewater.core.wire.RoundSchedule;
import io.tidewater.log.protocol.LogNode;
import io.tidewater.log.protocol.LogTiming;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a {@link LogNode} in turns, on the event loop that has the sockets of its streams. So a peer's records go from the
 * socket to the log, and this node's from the log to the socket, without waking another thread. Other threads hand it tasks.
 *
 * <p>A round of replication costs far more in wake-ups and system calls than a small write does. So clients' writes have a
 * queue of their own, where they linger while they come fast. Everything else runs at once, and never waits behind them.
 */
final class LogThread implements Executor {
    private static final Logger LOG = LoggerFactory.getLogger(LogThread.class);

    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(LogTiming.TICK_MILLIS);

    /** Few enough that the log does not take the gap for a pause of its own. */
    private static final int SKIPPED_IDLE_TICKS = 3;

    private static final int SKIPPED_UNUSED_TICKS = 100;

    /** A turn takes this much from each queue at most, so that its first writes do not wait for a long one. */
    private static final long TURN_BYTES = 1 << 20;

    /** Pings and their answers wait for a turn's end. On starved cores those bytes alone would outlast a lease. */
    private static final long TURN_NANOS = 2 * TICK_NANOS;

    /** So many writes share a turn's fixed cost, however long the thread has waited for a core. */
    private static final int LEAST_TURN_WRITES = 16;

    /** Fewer writes are late because of a pause, and not of their number. */
    private static final int CROWD = 64;

    /** What a task counts for beyond the bytes that it carries. */
    private static final int TASK_BYTES = 256;

    /** {@code reject} runs instead of {@code work}, on any thread, if the log has stopped. */
    private record Task(Runnable work, Runnable reject, long bytes, int senderHash, long sinceNanos) {}

    private final EventExecutor loop;

    private final Queue<Task> events = new ConcurrentLinkedQueue<>();
    private final Queue<Task> writes = new ConcurrentLinkedQueue<>();
    private final AtomicLong queuedBytes = new AtomicLong();
    private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
    private final CompletableFuture<Void> ended = new CompletableFuture<>();

    /** Whether a turn is running or on its way. The replay counts as the first. */
    private final AtomicBoolean turnDue = new AtomicBoolean(true);

    /** Null until it has been replayed. */
    private volatile @Nullable LogNode replayed;

    private volatile boolean stopped;
    private volatile boolean urgentWrite;
    private volatile long lingerNanos;
    private volatile RoundSchedule rounds = RoundSchedule.NONE;

    // Owned by the event loop.
    private final Linger linger;
    private long tickAtNanos = System.nanoTime();
    private long roundNanos = tickAtNanos;

    private boolean syncWanted;
    private long syncWantedNanos;
    private @Nullable Future<?> alarm;
    private long alarmNanos;

    LogThread(EventExecutor loop, long minLingerMicros, long maxLingerMicros) {
        this.loop = loop;
        this.linger = new Linger(minLingerMicros, maxLingerMicros, tickAtNanos);
    }

    /** For the log's thread. */
    void setClusterSize(int nodes) {
        linger.setClusterSize(nodes);
    }

    /** The replay has a thread of its own, so that peers' messages are dropped meanwhile and do not pile up. */
    void start(LogNode node) {
        Thread.ofPlatform().name("log-replay").daemon().start(() -> {
            try {
                node.replay();
                replayed = node;
                loop.execute(this::turn);
            } catch (RuntimeException | Error e) {
                fail(node, e);
            }
        });
    }

    /** False while the log is being read back, which can take long, and once it has stopped. */
    boolean isRunning() {
        return replayed != null && !stopped;
    }

    RoundSchedule rounds() {
        return rounds;
    }

    long queuedBytes() {
        return queuedBytes.get();
    }

    /** Whether a crowd of writes is waiting, and the first has done so for this long. */
    boolean isBehindBy(long millis) {
        Task first = writes.peek();
        return first != null
                && System.nanoTime() - first.sinceNanos() >= TimeUnit.MILLISECONDS.toNanos(millis)
                && writes.stream().skip(CROWD).findAny().isPresent();
    }

    CompletableFuture<Throwable> failure() {
        return failure;
    }

    @Override
    public void execute(Runnable work) {
        submit(work, () -> {}, 0);
    }

    /** For the event loop's own handlers, whose work may rest on a buffer that is released when they return. */
    void runNow(Runnable work) {
        if (!loop.inEventLoop()) {
            throw new IllegalStateException("A message for the log came on a connection of another lane");
        }
        LogNode node = replayed;
        if (node != null && !stopped) {
            try {
                work.run();
                wake();
            } catch (RuntimeException | Error e) {
                fail(node, e);
            }
        }
    }

    void submit(Runnable work, Runnable reject, long bytes) {
        enqueue(events, new Task(work, reject, TASK_BYTES + bytes, 0, 0));
        wake();
    }

    /** One thread's writes keep their order. */
    void submitWrite(Runnable work, Runnable reject, long bytes, int senderHash) {
        // While small writes linger, the next round is always near, so an extra turn is started only for a full turn's
        // worth of writes.
        if (enqueue(writes, new Task(work, reject, TASK_BYTES + bytes, senderHash, System.nanoTime())) >= TURN_BYTES) {
            urgentWrite = true;
        }
        if (urgentWrite || lingerNanos == 0) {
            wake();
        }
    }

    /** Returns once the log has finished all its work. */
    void stop() {
        stopped = true;
        wake();
        loop.terminationFuture().addListener(_ -> ended.complete(null));
        ended.join();
    }

    private long enqueue(Queue<Task> queue, Task task) {
        long totalBytes = queuedBytes.addAndGet(task.bytes());
        queue.add(task);
        if (stopped) {
            rejectAll();
        }
        return totalBytes;
    }

    private void wake() {
        if (!turnDue.get() && turnDue.compareAndSet(false, true)) {
            try {
                loop.execute(this::turn);
            } catch (RejectedExecutionException networkClosed) {
                stopped = true;
                rejectAll();
            }
        }
    }

    private void turn() {
        LogNode node = replayed;
        if (node == null || ended.isDone()) {
            return;
        }
        if (stopped) {
            end(node);
            return;
        }
        long now = System.nanoTime();
        try {
            work(node, now);
        } catch (RuntimeException | Error e) {
            fail(node, e);
            return;
        }
        turnDue.set(false);
        boolean more = stopped || !events.isEmpty() || urgentWrite || (lingerNanos == 0 && !writes.isEmpty());
        if (!more) {
            wakeAt(nextTurnNanos(node, now));
        } else if (turnDue.compareAndSet(false, true)) {
            // Unlike a plain task, a scheduled one lets the loop read its sockets first.
            loop.schedule(this::turn, 0, TimeUnit.NANOSECONDS);
        }
    }

    private void work(LogNode node, long now) {
        runSome(events, _ -> {}, Long.MAX_VALUE);
        // A peer's round sets off this node's if that is nearly due, so nodes fall into step and share their fsyncs.
        if (urgentWrite || now - roundNanos >= lingerNanos * 2 / 3) {
            urgentWrite = false;
            roundNanos = now;
            rounds = new RoundSchedule(now + lingerNanos, lingerNanos);
            long waitingBytes = queuedBytes.get();
            boolean isOutOfTime = runSome(writes, linger::noteWrite, TURN_NANOS);
            linger.endRound();
            if ((isOutOfTime || waitingBytes > TURN_BYTES) && !writes.isEmpty()) {
                urgentWrite = true;
            }
        }
        if (now - tickAtNanos >= 0) {
            tickAtNanos = now + TICK_NANOS;
            lingerNanos = linger.tick(now, System.currentTimeMillis());
            node.tick();
        }
        node.finishTurn(now - syncByNanos(now) < 0);
        if (!node.awaitsSync()) {
            syncWanted = false;
        } else if (!syncWanted) {
            syncWanted = true;
            syncWantedNanos = now;
        }
    }

    /** The rounds of nodes that are in step reach each other within a fraction of a round, and one fsync does for all. */
    private long syncByNanos(long now) {
        return (syncWanted ? syncWantedNanos : now) + lingerNanos / 4;
    }

    /** A sync that is overdue waits for the running one, whose end starts a turn. */
    private long nextTurnNanos(LogNode node, long now) {
        int skipped = node.isUnused() ? SKIPPED_UNUSED_TICKS : node.isIdle() ? SKIPPED_IDLE_TICKS : 0;
        long tick = tickAtNanos + skipped * TICK_NANOS;
        long next = lingerNanos > 0 ? roundNanos + lingerNanos : tick;
        long syncBy = syncByNanos(now);
        return syncWanted && syncBy - now > 0 && syncBy - next < 0 ? syncBy : next;
    }

    /** Returns whether the time ran out. */
    private boolean runSome(Queue<Task> queue, IntConsumer senders, long mostNanos) {
        long startNanos = System.nanoTime();
        long bytes = 0;
        int count = 0;
        boolean isOutOfTime = false;
        for (Task task; bytes < TURN_BYTES && !isOutOfTime && (task = queue.poll()) != null; ) {
            senders.accept(task.senderHash());
            bytes += task.bytes();
            try {
                task.work().run();
            } catch (RuntimeException | Error e) {
                task.reject().run();
                throw e;
            }
            isOutOfTime = ++count % LEAST_TURN_WRITES == 0 && System.nanoTime() - startNanos >= mostNanos;
        }
        if (bytes > 0) {
            queuedBytes.addAndGet(-bytes);
        }
        return isOutOfTime;
    }

    private void wakeAt(long nanos) {
        if (alarm != null) {
            if (alarmNanos == nanos && !alarm.isDone()) {
                return;
            }
            alarm.cancel(false);
        }
        alarmNanos = nanos;
        alarm = loop.schedule(this::wake, nanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    }

    private void fail(LogNode node, Throwable cause) {
        // After a failed fsync the kernel may have dropped the pages, and a second one would report success.
        LOG.error("The log has stopped for good; the node's partitions will move to other replicas", cause);
        failure.complete(cause);
        end(node);
    }

    private void end(LogNode node) {
        stopped = true;
        try {
            node.stop();
            rejectAll();
        } finally {
            ended.complete(null);
        }
    }

    private void rejectAll() {
        for (Task task; (task = events.poll()) != null || (task = writes.poll()) != null; ) {
            task.reject().run();
        }
    }
}
