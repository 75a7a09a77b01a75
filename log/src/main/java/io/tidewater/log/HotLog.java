package io.tidewater.log;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.PartitionId;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.log.protocol.LogNode;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.log.HotRows;
import io.tidewater.spi.log.HotTier;
import io.tidewater.spi.log.LogMark;
import io.tidewater.spi.log.SealSource;
import io.tidewater.spi.log.UnsealedRecords;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The log as queries and seals see it. They read on their own threads, never on the log's. */
final class HotLog implements HotTier, SealSource {
    private final Cluster cluster;
    private final LogThread thread;
    private final LogNode node;
    private final NodeLogEnvironment world;

    HotLog(Cluster cluster, LogThread thread, LogNode node, NodeLogEnvironment world) {
        this.cluster = cluster;
        this.thread = thread;
        this.node = node;
        this.world = world;
    }

    @Override
    public HotRows pin(long tableId, PositionRanges wanted) {
        return pin(tableId, wanted, Long.MAX_VALUE);
    }

    @Override
    public HotRows pin(long tableId, PositionRanges wanted, long enoughBytes) {
        try {
            return node.reader().pin(tableId, wanted, enoughBytes);
        } catch (IllegalStateException | InternalError e) {
            throw unreadable(e);
        }
    }

    @Override
    public void keepAfter(long tableId, long @Nullable [] positions) {
        thread.execute(() -> node.keepAfter(tableId, positions));
    }

    @Override
    public CompletableFuture<List<Long>> lastRowsBefore(List<Token.Mark> starts) {
        if (!thread.isRunning()) {
            return HotTier.super.lastRowsBefore(starts);
        }
        CompletableFuture<List<Long>> answer = new CompletableFuture<>();
        thread.submit(
                () -> answer.complete(starts.stream().map(node::lastRowBefore).toList()),
                () -> answer.completeExceptionally(
                        new TidewaterException(ErrorCode.UNAVAILABLE, "The log has stopped")),
                0);
        return answer;
    }

    @Override
    public @Nullable Map<PartitionId, Long> replayedEnds() {
        return node.replayedEnds();
    }

    @Override
    public long[] ledPositions(long tableId) {
        return node.reader().ledPositions(tableId, partitionCountOf(tableId));
    }

    @Override
    public long[] heldPositions(long tableId) {
        return node.reader().heldPositions(tableId, partitionCountOf(tableId));
    }

    private int partitionCountOf(long tableId) {
        TablePlacement table = cluster.state().tables().get(tableId);
        return table == null ? 0 : table.assignments().size();
    }

    @Override
    public void onProgress(LongConsumer listener) {
        world.onProgress(listener);
    }

    @Override
    public CompletableFuture<UnsealedRecords> unsealed(long tableId, Map<Integer, LogMark> after, Limit limit) {
        if (backlogBytes(tableId) == 0) {
            return CompletableFuture.completedFuture(
                    new UnsealedRecords(List.of(), pin(tableId, PositionRanges.EMPTY)));
        }
        Map<Integer, LogMark> marks = Map.copyOf(after);
        CompletableFuture<UnsealedRecords> answer = new CompletableFuture<>();
        // A platform thread, since reading a long backlog waits for the disk in page faults.
        Thread.ofPlatform().name("log-unsealed").daemon().start(() -> {
            try {
                UnsealedRecords unsealed = node.reader().unsealed(tableId, marks, limit);
                if (!answer.complete(unsealed)) {
                    unsealed.close();
                }
            } catch (RuntimeException | Error e) {
                answer.completeExceptionally(unreadable(e));
            }
        });
        return answer;
    }

    @Override
    public long backlogBytes(long tableId, IntPredicate partitions) {
        return node.reader().sealableBytes(tableId, partitions);
    }

    @Override
    public double pressure() {
        return node.load().fill();
    }

    @Override
    public void markDurable(long tableId, List<LogMark> ends) {
        List<LogMark> marks = List.copyOf(ends);
        thread.execute(() -> node.markDurable(tableId, marks));
    }

    /** Stops the log, so that other replicas take over. A mapped page that the disk cannot read is an InternalError. */
    private TidewaterException unreadable(Throwable cause) {
        TidewaterException failure =
                new TidewaterException(ErrorCode.UNAVAILABLE, "The log cannot be read: " + cause.getMessage(), cause);
        thread.execute(() -> {
            throw failure;
        });
        return failure;
    }
}
