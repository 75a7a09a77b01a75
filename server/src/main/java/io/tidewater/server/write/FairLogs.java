package io.tidewater.server.write;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Level;
import io.tidewater.core.Outcome;
import io.tidewater.core.Problem;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.core.protocol.StatusRequest;
import io.tidewater.core.protocol.WriteAck;
import io.tidewater.core.protocol.WriteRequest;
import io.tidewater.core.protocol.WriteStatus;
import io.tidewater.core.wire.Method;
import io.tidewater.spi.log.LedPartition;
import io.tidewater.spi.log.OriginalBatch;
import io.tidewater.spi.log.PartitionLogs;
import io.tidewater.spi.node.MemoryPool;
import io.tidewater.spi.node.MemoryShare;
import io.tidewater.spi.node.NodeContext;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/**
 * Shares the log among producers when they offer more than the machines can do. Writes pass straight through while the
 * {@link WriteWindow} has room, and otherwise wait in a {@link FairQueue}. Waiting costs nothing, whereas a refused batch
 * has been read in vain and comes again, so writes are refused only when the queue is out of memory or they are out of time.
 */
public final class FairLogs implements PartitionLogs, AutoCloseable {
    private static final long MIN_WINDOW_BYTES_PER_CORE = 192 << 10;

    /** What a write costs beyond its bytes. */
    private static final int WRITE_BYTES = 512;

    private static final int SMALL_BATCH_BYTES = 16 << 10;
    private static final int MAX_WAIT_MILLIS = 5_000;

    /** Writes without a producer have no order, and are told apart only by size. */
    private record Sender(long tableId, String producer, boolean small) {}

    private record Waiting(WriteRequest request, long sinceNanos, CompletableFuture<WriteAck> answer, int quietBytes) {
        int waitedMillis(long nowNanos) {
            return (int) NANOSECONDS.toMillis(nowNanos - sinceNanos);
        }
    }

    private final String nodeId;
    private final PartitionLogs logs;
    private final Executor peersLoop;
    private final long maxWaitingBytes;
    private final long shareBytes;
    private final MemoryPool pool;
    private final AtomicLong openBytes = new AtomicLong();
    private final LongAdder refusals;
    private final ProducerRates rates;

    /** Answers come on the log's thread, which should not also do the work of passing on the next writes. */
    private final ScheduledThreadPoolExecutor thread = new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().name("write-queue").daemon().factory(), (_, _) -> {});

    // Guarded by this.
    private final WriteWindow window;
    private final FairQueue<Waiting> queue = new FairQueue<>(waiting -> costBytes(waiting.request()));
    private long quietBytes;
    private boolean passing;
    private boolean ticking;
    private int lastWaitMillis;

    public FairLogs(NodeContext node, PartitionLogs logs, ProducerRates rates) {
        this.rates = rates;
        this.nodeId = node.nodeId();
        this.logs = logs;
        this.peersLoop = node.peers().loopOf(Method.Lane.BULK);
        this.maxWaitingBytes = node.bytesFor(MemoryShare.WAITING_WRITES);
        this.shareBytes = maxWaitingBytes + node.bytesFor(MemoryShare.WRITE_WINDOW);
        this.pool = node.memory();
        this.window = new WriteWindow(
                MIN_WINDOW_BYTES_PER_CORE * node.cores(),
                node.bytesFor(MemoryShare.WRITE_WINDOW),
                logs::diskDelayNanos,
                System.nanoTime());
        this.refusals = node.metrics()
                .counter("log_refusals_total{cause=\"busy\"}", "Writes refused before they were sequenced");
        node.metrics().gauge("write_queue_bytes", "Writes that wait for their turn at the log", this::waitingBytes);
        node.metrics().gauge("write_window_bytes", "How much may be on its way through the log", this::windowBytes);
    }

    /**
     * For a write that is not on the heap yet. Each queue on its way takes one write beyond its limit, which on a small node can be many
     * times that limit. So all of them together take only one, and only if the heap has room for it.
     */
    public void requireRoom(int bytes) {
        if (bytes <= maxWaitingBytes / 2) {
            return;
        }
        long heldBytes = openBytes.get() + waitingBytes();
        if (heldBytes > shareBytes) {
            throw refusal();
        }
        if (heldBytes + bytes > shareBytes) {
            try {
                pool.requireFreeHeap(bytes);
            } catch (TidewaterException _) {
                throw refusal();
            }
        }
    }

    @Override
    public CompletableFuture<WriteAck> append(WriteRequest request) {
        if (Thread.currentThread().isVirtual()) {
            // The log's thread needs this lock, and would stand in line behind virtual threads that wait for a carrier.
            return CompletableFuture.completedFuture(request).thenComposeAsync(this::append, peersLoop);
        }
        long nowNanos = System.nanoTime();
        boolean counted;
        synchronized (this) {
            window.advance(nowNanos);
            if (passing || queue.waitingBytes() > 0 || !window.hasRoom()) {
                return enqueue(request, nowNanos);
            }
            counted = open(request);
        }
        return pass(request, counted, nowNanos);
    }

    @Override
    public boolean serves(long tableId, int partition) {
        return logs.serves(tableId, partition);
    }

    @Override
    public CompletableFuture<WriteStatus> status(StatusRequest request) {
        return logs.status(request);
    }

    @Override
    public CompletableFuture<OriginalBatch> recall(StatusRequest request) {
        return logs.recall(request);
    }

    @Override
    public CompletableFuture<List<LedPartition>> prove(long tableId) {
        return logs.prove(tableId);
    }

    @Override
    public CompletableFuture<long[]> provePositions(long tableId) {
        return logs.provePositions(tableId);
    }

    @Override
    public CompletableFuture<long[]> provePositionsFor(long tableId, String leaderId) {
        return logs.provePositionsFor(tableId, leaderId);
    }

    @Override
    public CompletableFuture<Void> awaitDurable(long tableId, int partition, Deadline deadline) {
        return logs.awaitDurable(tableId, partition, deadline);
    }

    @Override
    public CompletableFuture<Void> await(List<Token.Mark> marks, Level level, Deadline deadline) {
        return logs.await(marks, level, deadline);
    }

    @Override
    public void close() {
        thread.shutdownNow();
        refuseAfter(0);
    }

    private synchronized CompletableFuture<WriteAck> enqueue(WriteRequest request, long nowNanos) {
        boolean small = request.batch().sizeBytes() <= SMALL_BATCH_BYTES;
        Sender sender = new Sender(request.tableId(), request.producer(), small && !request.hasProducer());
        Waiting arrived = new Waiting(request, nowNanos, new CompletableFuture<>(), 0);
        boolean quiet = queue.isQuiet(sender, arrived);
        // Floods leave half of the memory to those who are quiet, even if their last write has gone far beyond their
        // own half.
        long limitBytes = quiet ? maxWaitingBytes : maxWaitingBytes / 2;
        boolean hasRoom = queue.waitingBytes() <= limitBytes || (quiet && quietBytes <= maxWaitingBytes / 2);
        if (!hasRoom || thread.isShutdown()) {
            return CompletableFuture.failedFuture(refusal());
        }
        Waiting waiting = new Waiting(request, nowNanos, arrived.answer(), quiet ? costBytes(request) : 0);
        queue.add(sender, waiting);
        quietBytes += waiting.quietBytes();
        if (quiet ? window.hasRoomForQuiet() : window.hasRoom()) {
            startPassing();
        }
        if (!ticking) {
            ticking = true;
            thread.schedule(this::tick, WriteWindow.PERIOD_NANOS, NANOSECONDS);
        }
        return waiting.answer();
    }

    /** A write that waits for a recovery says nothing about the load, and must not keep out those of other partitions. */
    private boolean open(WriteRequest request) {
        boolean counted = logs.serves(request.tableId(), request.partition());
        if (counted) {
            window.opened(costBytes(request));
        }
        return counted;
    }

    private CompletableFuture<WriteAck> pass(WriteRequest request, boolean counted, long nowNanos) {
        int bytes = costBytes(request);
        int rows = request.batch().rowCount();
        ProducerRates.Count written = rates.countOf(
                new ProducerRates.Source(request.tableId(), request.producer(), request.partition()), rows);
        CompletableFuture<WriteAck> answer = logs.append(request);
        openBytes.addAndGet(bytes);
        answer.whenComplete((ack, _) -> {
            openBytes.addAndGet(-bytes);
            if (ack != null && !ack.duplicate()) {
                written.add(rows);
            }
            if (!counted) {
                return;
            }
            long tookNanos = System.nanoTime() - nowNanos;
            synchronized (this) {
                window.closed(bytes);
                if (ack != null && ack.level() != Level.ACCEPTED && !ack.duplicate()) {
                    window.replicatedAfter(tookNanos);
                }
                startPassing();
            }
        });
        return answer;
    }

    private synchronized void startPassing() {
        if (!passing && queue.waitingBytes() > 0 && window.hasRoomForQuiet()) {
            passing = true;
            thread.execute(this::passWaiting);
        }
    }

    /** While this runs no write goes straight through, since it could overtake one of its producer's. */
    private void passWaiting() {
        while (true) {
            long nowNanos = System.nanoTime();
            Waiting next;
            boolean counted;
            synchronized (this) {
                window.advance(nowNanos);
                next = window.hasRoomForQuiet() ? queue.poll(!window.hasRoom()) : null;
                if (next == null) {
                    passing = false;
                    return;
                }
                quietBytes -= next.quietBytes();
                counted = open(next.request());
                lastWaitMillis = Math.max(next.waitedMillis(nowNanos), lastWaitMillis - lastWaitMillis / 8);
            }
            WriteRequest request = next.request();
            pass(request.within(Math.max(1, request.timeoutMillis() - next.waitedMillis(nowNanos))), counted, nowNanos)
                    .whenComplete((ack, failure) -> {
                        if (failure == null) {
                            next.answer().complete(ack);
                        } else {
                            next.answer().completeExceptionally(failure);
                        }
                    });
        }
    }

    private void tick() {
        refuseAfter(MAX_WAIT_MILLIS);
        synchronized (this) {
            window.advance(System.nanoTime());
            startPassing();
            ticking = queue.waitingBytes() > 0;
            if (ticking) {
                thread.schedule(this::tick, WriteWindow.PERIOD_NANOS, NANOSECONDS);
            }
        }
    }

    /**
     * Refuses the writes that have waited so long, or whose own time would be up before the next tick. Their producers' later ones
     * go too, since the log would only find that they leave a gap.
     */
    private void refuseAfter(int millis) {
        long nowNanos = System.nanoTime();
        long tickMillis = MILLISECONDS.convert(WriteWindow.PERIOD_NANOS, NANOSECONDS);
        List<Waiting> late;
        synchronized (this) {
            late = queue.remove(
                    waiting -> waiting.waitedMillis(nowNanos)
                            >= Math.min(millis, waiting.request().timeoutMillis() - tickMillis),
                    waiting -> waiting.request().hasProducer());
            late.forEach(waiting -> quietBytes -= waiting.quietBytes());
        }
        late.forEach(waiting -> waiting.answer().completeExceptionally(refusal()));
    }

    private synchronized TidewaterException refusal() {
        refusals.increment();
        long hintMillis = Math.clamp(lastWaitMillis, 100, MAX_WAIT_MILLIS);
        return Problem.of(ErrorCode.OVERLOADED, "Node " + nodeId + " is offered more rows than it can write")
                .withOutcome(Outcome.NOT_WRITTEN)
                .withRetryAfterMillis(
                        hintMillis / 2 + ThreadLocalRandom.current().nextLong(hintMillis))
                .toException();
    }

    private synchronized long waitingBytes() {
        return queue.waitingBytes();
    }

    private synchronized long windowBytes() {
        return window.limitBytes();
    }

    private static int costBytes(WriteRequest request) {
        return WRITE_BYTES + request.batch().sizeBytes();
    }
}
