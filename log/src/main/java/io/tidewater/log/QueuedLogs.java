package io.tidewater.log;

import io.netty.buffer.ByteBufUtil;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Level;
import io.tidewater.core.Outcome;
import io.tidewater.core.PartitionId;
import io.tidewater.core.Problem;
import io.tidewater.core.ProducerNames;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.BatchIdentity;
import io.tidewater.core.batch.BatchPacker;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.Utf8;
import io.tidewater.core.protocol.StatusRequest;
import io.tidewater.core.protocol.WriteAck;
import io.tidewater.core.protocol.WriteRequest;
import io.tidewater.core.protocol.WriteStatus;
import io.tidewater.core.schema.Column;
import io.tidewater.log.protocol.LogNode;
import io.tidewater.log.protocol.PendingCall;
import io.tidewater.log.replica.HotReader;
import io.tidewater.log.wal.FileDisk;
import io.tidewater.spi.log.LateWrites;
import io.tidewater.spi.log.LedPartition;
import io.tidewater.spi.log.OriginalBatch;
import io.tidewater.spi.log.PartitionLogs;
import io.tidewater.spi.node.MemoryShare;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.table.Edit;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** Hands requests to the log's thread, as far as its queue allows. */
final class QueuedLogs implements PartitionLogs {
    /** A batch up to this size may use the second half of the queue, so a flood of big ones leaves room for it. */
    private static final int SMALL_BATCH_BYTES = 16 << 10;

    private static final int MARK_BYTES = 32;

    private static final ColumnBatch NO_ROWS = new BatchBuilder(List.of(Column.POSITION)).build();
    private static final Problem FREE = Problem.of(ErrorCode.NOT_FOUND, "The sequence is free");

    private final String nodeId;
    private final LogThread thread;
    private final LogNode node;
    private final NodeLogEnvironment world;
    private final FileDisk disk;
    private final IntSupplier featureLevel;
    private final long maxQueuedBytes;
    private final LongAdder refusals;

    QueuedLogs(
            NodeContext context,
            LogThread thread,
            LogNode node,
            NodeLogEnvironment world,
            FileDisk disk,
            IntSupplier featureLevel) {
        this.featureLevel = featureLevel;
        this.nodeId = context.nodeId();
        this.thread = thread;
        this.node = node;
        this.world = world;
        this.disk = disk;
        this.maxQueuedBytes = context.bytesFor(MemoryShare.LOG_QUEUE);
        this.refusals = context.metrics()
                .counter("log_refusals_total{cause=\"queue\"}", "Writes refused before they were sequenced");
    }

    @Override
    public long diskDelayNanos() {
        return disk.syncDelayNanos();
    }

    @Override
    public CompletableFuture<WriteAck> append(WriteRequest request) {
        int bytes = request.batch().sizeBytes();
        Problem problem = request.batch().rowCount() > 0
                ? check(request.producer(), bytes <= SMALL_BATCH_BYTES ? maxQueuedBytes : maxQueuedBytes / 2)
                : refusal(ErrorCode.INVALID_REQUEST, "A batch must have at least one row");
        problem = problem == null ? checkWait(request.timeoutMillis()) : problem;
        if (problem != null) {
            return CompletableFuture.failedFuture(problem.toException());
        }
        PendingCall<WriteAck> call = call(request.timeoutMillis());
        BatchIdentity sent = request.hasProducer() ? BatchIdentity.ofArrived(request.batch()) : BatchIdentity.NONE;
        // Here, since the log's one thread is the narrowest part of a node, and the rows are still in this core's
        // cache.
        WriteRequest stored = featureLevel.getAsInt() >= BatchPacker.LEVEL
                ? request.holding(BatchPacker.pack(request.batch()))
                : request;
        thread.submitWrite(
                () -> node.append(stored, sent, call),
                () -> call.refuse(stopped().withOutcome(Outcome.UNKNOWN)),
                bytes,
                request.producer().hashCode() + request.partition());
        return call.answer();
    }

    @Override
    public CompletableFuture<Boolean> takeSequence(
            PartitionId partition, Edit.Origin origin, long incarnation, boolean onlyLooks, int timeoutMillis) {
        Problem problem = check(origin.producer(), maxQueuedBytes);
        if (problem != null) {
            return CompletableFuture.failedFuture(problem.toException());
        }
        WriteRequest write = new WriteRequest(
                partition.tableId(),
                partition.partition(),
                origin.producer(),
                origin.sequence(),
                origin.generation(),
                incarnation,
                Level.REPLICATED,
                timeoutMillis,
                NO_ROWS);
        WriteRequest request = onlyLooks ? write.refusedIfNew(FREE) : write;
        PendingCall<WriteAck> call = call(timeoutMillis);
        thread.submitWrite(
                () -> node.append(request, new BatchIdentity(0, origin.checksum()), call),
                () -> call.refuse(stopped().withOutcome(Outcome.UNKNOWN)),
                NO_ROWS.sizeBytes(),
                origin.producer().hashCode() + partition.partition());
        return call.answer()
                .thenApply(_ -> true)
                .exceptionallyCompose(failure ->
                        TidewaterException.from(failure).problem().message().equals(FREE.message())
                                ? CompletableFuture.completedFuture(false)
                                : CompletableFuture.failedFuture(failure));
    }

    @Override
    public boolean serves(long tableId, int partition) {
        return node.reader().isLed(tableId, partition);
    }

    @Override
    public CompletableFuture<WriteStatus> status(StatusRequest request) {
        return ask(request, node::status);
    }

    @Override
    public CompletableFuture<OriginalBatch> recall(StatusRequest request) {
        return ask(request, node::recall);
    }

    private <T> CompletableFuture<T> ask(StatusRequest request, BiConsumer<StatusRequest, PendingCall<T>> question) {
        Problem problem = request.producer().isEmpty()
                ? refusal(ErrorCode.INVALID_REQUEST, "A status call must name its producer")
                : check(request.producer(), 2 * maxQueuedBytes);
        problem = problem == null ? checkWait(request.timeoutMillis()) : problem;
        if (problem != null) {
            return CompletableFuture.failedFuture(problem.toException());
        }
        PendingCall<T> call = call(request.timeoutMillis());
        thread.submitWrite(
                () -> question.accept(request, call),
                () -> call.refuse(stopped()),
                0,
                request.producer().hashCode());
        return call.answer();
    }

    @Override
    public CompletableFuture<List<LedPartition>> prove(long tableId) {
        return proof(answer -> node.prove(tableId, answer), List.of());
    }

    @Override
    public CompletableFuture<long[]> provePositions(long tableId) {
        long[] positions = node.reader().provePositions(tableId, world::nowMillis);
        for (long position : positions) {
            if (position == HotReader.IN_DOUBT) {
                Arrays.fill(positions, -1);
                return proof(answer -> node.provePositions(tableId, answer), positions);
            }
        }
        return CompletableFuture.completedFuture(positions);
    }

    @Override
    public CompletableFuture<long[]> provePositionsFor(long tableId, String leaderId) {
        return proof(answer -> node.proveFor(tableId, leaderId, answer), new long[0])
                .thenApply(positions -> world.heard.isKnownHere() ? positions : new long[0]);
    }

    @Override
    public CompletableFuture<Void> await(List<Token.Mark> marks, Level level, Deadline deadline) {
        if (marks.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        Problem problem = check("", 2 * maxQueuedBytes);
        if (problem != null) {
            return CompletableFuture.failedFuture(problem.toException());
        }
        PendingCall<Void> all = call(deadline.remainingMillis());
        AtomicInteger left = new AtomicInteger(marks.size());
        Runnable awaitEach = () -> {
            for (Token.Mark mark : marks) {
                CompletableFuture<Void> one = new CompletableFuture<>();
                one.whenComplete((_, failure) -> {
                    if (failure != null) {
                        all.refuse(TidewaterException.from(failure).problem());
                    } else if (left.decrementAndGet() == 0) {
                        all.answer().complete(null);
                    }
                });
                node.await(mark, level, new PendingCall<>(one, all.deadlineMillis()));
            }
        };
        thread.submit(awaitEach, () -> all.refuse(stopped()), (long) MARK_BYTES * marks.size());
        return all.answer();
    }

    @Override
    public CompletableFuture<Void> awaitDurable(long tableId, int partition, Deadline deadline) {
        PendingCall<Void> call = call(deadline.remainingMillis());
        thread.submit(() -> node.awaitDurable(tableId, partition, call), () -> call.refuse(stopped()), MARK_BYTES);
        return call.answer();
    }

    private <T> CompletableFuture<T> proof(Consumer<Consumer<T>> question, T nothing) {
        if (check("", 2 * maxQueuedBytes) != null) {
            return CompletableFuture.completedFuture(nothing);
        }
        CompletableFuture<T> answer = new CompletableFuture<>();
        thread.submit(() -> question.accept(answer::complete), () -> answer.complete(nothing), 0);
        return answer;
    }

    private <T> PendingCall<T> call(int timeoutMillis) {
        return new PendingCall<>(new CompletableFuture<>(), world.nowMillis() + timeoutMillis);
    }

    private @Nullable Problem check(String producer, long queueLimitBytes) {
        if (ByteBufUtil.utf8Bytes(ProducerNames.idOf(producer)) > WriteRequest.MAX_PRODUCER_BYTES
                || !Utf8.canEncode(producer)) {
            return refusal(
                    ErrorCode.INVALID_REQUEST,
                    "A producer's name must be Unicode text of at most %s bytes"
                            .formatted(WriteRequest.MAX_PRODUCER_BYTES));
        }
        if (!thread.isRunning()) {
            return stopped();
        }
        if (thread.queuedBytes() > queueLimitBytes) {
            refusals.increment();
            return refusal(ErrorCode.OVERLOADED, "Node " + nodeId + " gets requests faster than it can sequence them")
                    .withRetryAfterMillis(ThreadLocalRandom.current().nextLong(50, 150));
        }
        return null;
    }

    private @Nullable Problem checkWait(int timeoutMillis) {
        if (!thread.isBehindBy(LateWrites.longestWaitMillis(timeoutMillis))) {
            return null;
        }
        refusals.increment();
        return LateWrites.refusal("The log of node " + nodeId);
    }

    private Problem stopped() {
        return refusal(ErrorCode.NOT_LEADER, "The log of node " + nodeId + " is not running");
    }

    private static Problem refusal(ErrorCode code, String message) {
        return Problem.of(code, message).withOutcome(Outcome.NOT_WRITTEN);
    }
}
