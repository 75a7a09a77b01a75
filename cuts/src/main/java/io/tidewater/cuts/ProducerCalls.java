package io.tidewater.cuts;

import io.tidewater.core.Deadline;
import io.tidewater.core.PartitionId;
import io.tidewater.core.ProducerNames;
import io.tidewater.core.Since;
import io.tidewater.core.protocol.StatusRequest;
import io.tidewater.core.protocol.WriteStatus;
import io.tidewater.core.wire.Method;
import io.tidewater.cuts.route.LeaderRouter;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.lake.Catalog;
import io.tidewater.spi.log.OriginalBatch;
import io.tidewater.spi.log.PartitionLogs;
import io.tidewater.spi.node.Peers;
import io.tidewater.spi.table.Edit;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Takes each question about a producer to the node that leads its partition. */
final class ProducerCalls implements ProducerLogs {
    record Take(long tableId, Edit.Origin origin, long incarnation, boolean onlyLooks, int timeoutMillis) {}

    @Since(Edit.LEVEL)
    static final Method<Take, Boolean> TAKE = Method.of(
                    740, "edit.take", Method.Lane.CONTROL, Take.class, Boolean.class)
            .withDetours();

    @Since(Edit.LEVEL)
    static final Method<StatusRequest, WriteStatus> STATUS = Method.of(
                    741, "edit.status", Method.Lane.CONTROL, StatusRequest.class, WriteStatus.class)
            .withDetours();

    @Since(Edit.LEVEL)
    static final Method<StatusRequest, OriginalBatch> RECALL = Method.of(
                    742, "edit.recall", Method.Lane.CONTROL, StatusRequest.class, OriginalBatch.class)
            .withDetours();

    private final Peers peers;
    private final Cluster cluster;
    private final LeaderRouter router;

    ProducerCalls(Peers peers, Cluster cluster, LeaderRouter router, PartitionLogs logs, Catalog catalog) {
        this.peers = peers;
        this.cluster = cluster;
        this.router = router;
        peers.serve(STATUS, (request, _) -> logs.status(request));
        peers.serve(RECALL, (request, _) -> logs.recall(request));
        peers.serve(TAKE, (take, _) -> {
            Deadline deadline = Deadline.afterMillis(take.timeoutMillis);
            int partition = partitionOf(take.tableId, take.origin.producer());
            return logs.takeSequence(
                            new PartitionId(take.tableId, partition),
                            take.origin,
                            take.incarnation,
                            take.onlyLooks,
                            take.timeoutMillis)
                    .thenCompose(isTaken -> {
                        if (!isTaken) {
                            return CompletableFuture.completedFuture(false);
                        }
                        catalog.sealNow(take.tableId, partition);
                        return logs.awaitDurable(take.tableId, partition, deadline)
                                .thenApply(_ -> true);
                    });
        });
    }

    @Override
    public CompletableFuture<Boolean> take(
            long tableId, Edit.Origin origin, long incarnation, boolean onlyLooks, Deadline deadline) {
        return ask(
                tableId,
                origin.producer(),
                TAKE,
                millis -> new Take(tableId, origin, incarnation, onlyLooks, millis),
                deadline);
    }

    @Override
    public CompletableFuture<WriteStatus> status(
            long tableId, String producer, long sequence, @Nullable Integer generation, Deadline deadline) {
        return ask(
                tableId,
                producer,
                STATUS,
                millis -> new StatusRequest(tableId, producer, sequence, generation, millis),
                deadline);
    }

    @Override
    public CompletableFuture<OriginalBatch> recall(long tableId, String producer, long sequence, Deadline deadline) {
        return ask(
                tableId,
                producer,
                RECALL,
                millis -> new StatusRequest(tableId, producer, sequence, null, millis),
                deadline);
    }

    private int partitionOf(long tableId, String producer) {
        return PartitionId.ofProducer(
                ProducerNames.idOf(producer),
                cluster.state().table(tableId).definition().partitionCount());
    }

    private <Q, R> CompletableFuture<R> ask(
            long tableId, String producer, Method<Q, R> method, IntFunction<Q> question, Deadline deadline) {
        AtomicReference<@Nullable R> answer = new AtomicReference<>();
        return router.ask(
                        tableId,
                        List.of(partitionOf(tableId, producer)),
                        Integer::intValue,
                        deadline,
                        (leader, _) -> peers.call(
                                        leader,
                                        method,
                                        question.apply(deadline.remainingMillis()),
                                        deadline.remainingMillis())
                                .thenApply(given -> {
                                    answer.set(given);
                                    return List.of();
                                }))
                .thenApply(missing ->
                        Optional.ofNullable(answer.get()).orElseThrow(() -> router.unreachable(tableId, missing)));
    }
}
