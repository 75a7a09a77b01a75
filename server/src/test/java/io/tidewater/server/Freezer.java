package io.tidewater.server;

import io.tidewater.core.Deadline;
import io.tidewater.core.Level;
import io.tidewater.core.PartitionId;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.Token;
import io.tidewater.core.protocol.StatusRequest;
import io.tidewater.core.protocol.WriteAck;
import io.tidewater.core.protocol.WriteRequest;
import io.tidewater.core.protocol.WriteStatus;
import io.tidewater.spi.log.HotRows;
import io.tidewater.spi.log.HotTier;
import io.tidewater.spi.log.LedPartition;
import io.tidewater.spi.log.OriginalBatch;
import io.tidewater.spi.log.PartitionLogs;
import io.tidewater.spi.table.Edit;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/** Freezes one partition on every node: only the work on its views, or all of it. */
final class Freezer implements Interposer {
    private final int frozen;
    private final List<Runnable> wakers = new CopyOnWriteArrayList<>();

    /** The position at which views stop hearing of the partition, or -1. */
    private volatile long viewsFrozenAt = -1;

    private volatile boolean whollyFrozen;
    private volatile boolean leaderMuted;
    private volatile long proofMillis;

    Freezer(int partition) {
        frozen = partition;
    }

    void freezeViewsAt(long position) {
        viewsFrozenAt = position;
    }

    void freezeWholly() {
        whollyFrozen = true;
    }

    /** The partition's leader gives no cut, as if it were cut off from those who ask. */
    void muteLeader() {
        leaderMuted = true;
    }

    /** Every leader takes this long to prove its watermarks, as on starved cores. */
    void slowProofs(long millis) {
        proofMillis = millis;
    }

    void thaw() {
        proofMillis = 0;
        leaderMuted = false;
        whollyFrozen = false;
        viewsFrozenAt = -1;
        wakers.forEach(Runnable::run);
    }

    @Override
    public HotTier hotTierForQueries(HotTier real) {
        return new HotTier() {
            private volatile long lastTableId;

            @Override
            public HotRows pin(long tableId, PositionRanges wanted) {
                return real.pin(tableId, wanted.onlyPartitions(partition -> !whollyFrozen || partition != frozen));
            }

            @Override
            public long[] ledPositions(long tableId) {
                lastTableId = tableId;
                long[] positions = real.ledPositions(tableId).clone();
                long limit = viewsFrozenAt;
                if (limit >= 0 && positions.length > 0) {
                    positions[frozen] = Math.min(positions[frozen], limit);
                }
                return positions;
            }

            @Override
            public void onProgress(LongConsumer listener) {
                real.onProgress(listener);
                wakers.add(() -> listener.accept(lastTableId));
            }
        };
    }

    @Override
    public PartitionLogs logsForStages(PartitionLogs real) {
        return new PartitionLogs() {
            @Override
            public CompletableFuture<WriteAck> append(WriteRequest request) {
                return real.append(request);
            }

            @Override
            public CompletableFuture<Boolean> takeSequence(
                    PartitionId partition, Edit.Origin origin, long incarnation, boolean onlyLooks, int timeoutMillis) {
                return real.takeSequence(partition, origin, incarnation, onlyLooks, timeoutMillis);
            }

            @Override
            public boolean serves(long tableId, int partition) {
                return real.serves(tableId, partition);
            }

            @Override
            public CompletableFuture<WriteStatus> status(StatusRequest request) {
                return real.status(request);
            }

            @Override
            public CompletableFuture<OriginalBatch> recall(StatusRequest request) {
                return real.recall(request);
            }

            @Override
            public CompletableFuture<List<LedPartition>> prove(long tableId) {
                CompletableFuture<List<LedPartition>> proved = real.prove(tableId)
                        .thenApply(led -> led.stream()
                                .filter(one -> !whollyFrozen || one.partition() != frozen)
                                .toList());
                return proofMillis == 0
                        ? proved
                        : proved.thenCombine(
                                new CompletableFuture<>().completeOnTimeout(0, proofMillis, TimeUnit.MILLISECONDS),
                                (led, _) -> led);
            }

            @Override
            public CompletableFuture<long[]> provePositions(long tableId) {
                return real.provePositions(tableId)
                        .thenCompose(positions -> leaderMuted && positions.length > frozen && positions[frozen] >= 0
                                ? new CompletableFuture<>()
                                : CompletableFuture.completedFuture(withoutFrozen(positions)));
            }

            @Override
            public CompletableFuture<long[]> provePositionsFor(long tableId, String leaderId) {
                return real.provePositionsFor(tableId, leaderId).thenApply(this::withoutFrozen);
            }

            private long[] withoutFrozen(long[] positions) {
                if (whollyFrozen && frozen >= 0 && frozen < positions.length) {
                    positions[frozen] = -1;
                }
                return positions;
            }

            @Override
            public CompletableFuture<Void> awaitDurable(long tableId, int partition, Deadline deadline) {
                return real.awaitDurable(tableId, partition, deadline);
            }

            @Override
            public CompletableFuture<Void> await(List<Token.Mark> marks, Level level, Deadline deadline) {
                return whollyFrozen && marks.stream().anyMatch(mark -> mark.partition() == frozen)
                        ? new CompletableFuture<>()
                        : real.await(marks, level, deadline);
            }
        };
    }
}
