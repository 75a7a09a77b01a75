package io.tidewater.server.write;

import io.tidewater.core.Deadline;
import io.tidewater.core.Level;
import io.tidewater.core.PartitionId;
import io.tidewater.core.Problem;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.core.batch.BatchCheck;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.protocol.WriteAck;
import io.tidewater.core.protocol.WriteRequest;
import io.tidewater.spi.sql.BulkWrite;
import io.tidewater.spi.table.TableDefinition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Gives batches to a table's partitions in turn. Each partition has a producer with one batch on its way at most, so a batch can be sent
 * again after any failure that passes.
 */
final class RoundRobinWrite implements BulkWrite {
    private static final int MAX_IN_FLIGHT = 8;
    private static final long MIN_RETRY_MILLIS = 50;
    private static final long MAX_RETRY_MILLIS = 1_000;

    /** An attempt cannot be called back, so this is how long one can outlive its statement. */
    private static final long ATTEMPT_MILLIS = 10_000;

    private final TableDefinition table;
    private final Deadline deadline;
    private final Function<WriteRequest, CompletableFuture<WriteAck>> forward;
    private final Function<List<Token>, CompletableFuture<Void>> awaitDurable;
    private final Map<Integer, CompletableFuture<WriteAck>> latestByPartition = new HashMap<>();
    private long sent;
    private volatile boolean closed;

    RoundRobinWrite(
            TableDefinition table,
            Deadline deadline,
            Function<WriteRequest, CompletableFuture<WriteAck>> forward,
            Function<List<Token>, CompletableFuture<Void>> awaitDurable) {
        this.table = table;
        this.deadline = deadline;
        this.forward = forward;
        this.awaitDurable = awaitDurable;
    }

    @Override
    public CompletableFuture<?> whenReady() {
        long oldest = sent - Math.min(MAX_IN_FLIGHT, table.partitionCount());
        return oldest < 0
                ? CompletableFuture.completedFuture(null)
                : Objects.requireNonNull(latestByPartition.get(partitionOf(oldest)));
    }

    @Override
    public CompletableFuture<?> send(ColumnBatch batch) {
        BatchCheck.verify(batch, table.schemas());
        int partition = partitionOf(sent);
        long sequence = sent++ / table.partitionCount();
        CompletableFuture<WriteAck> written = new CompletableFuture<>();
        latestByPartition.put(partition, written);
        attempt(
                new WriteRequest(table.id(), partition, producerOf(partition), sequence, 0, Level.REPLICATED, 0, batch),
                written);
        return written;
    }

    @Override
    public CompletableFuture<?> whenDurable() {
        List<CompletableFuture<WriteAck>> latest = List.copyOf(latestByPartition.values());
        return CompletableFuture.allOf(latest.toArray(CompletableFuture<?>[]::new))
                .thenCompose(_ -> awaitDurable.apply(
                        latest.stream().map(written -> written.join().token()).toList()));
    }

    @Override
    public void close() {
        closed = true;
    }

    private void attempt(WriteRequest request, CompletableFuture<WriteAck> written) {
        CompletableFuture.completedFuture(
                        request.within(deadline.atMostMillis(ATTEMPT_MILLIS).remainingMillis()))
                .thenCompose(forward)
                .whenComplete((ack, failure) -> {
                    if (failure == null) {
                        written.complete(ack);
                        return;
                    }
                    Problem problem = TidewaterException.from(failure).problem();
                    long pauseMillis = Math.clamp(
                            Objects.requireNonNullElse(problem.retryAfterMillis(), 0L),
                            MIN_RETRY_MILLIS,
                            MAX_RETRY_MILLIS);
                    if (closed || !problem.code().isTransient() || pauseMillis >= deadline.remainingMillis()) {
                        written.completeExceptionally(failure);
                    } else {
                        CompletableFuture.delayedExecutor(pauseMillis, TimeUnit.MILLISECONDS)
                                .execute(() -> attempt(request, written));
                    }
                });
    }

    private int partitionOf(long batchNumber) {
        return (int) (batchNumber % table.partitionCount());
    }

    /** A producer's name decides its partition. The table's ID keeps it apart from those that users will choose. */
    private String producerOf(int partition) {
        for (int draw = 0; ; draw++) {
            String name = "create-" + table.id() + "-" + draw;
            if (PartitionId.ofProducer(name, table.partitionCount()) == partition) {
                return name;
            }
        }
    }
}
