package io.tidewater.client;

import io.tidewater.core.Problem;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.protocol.WriteAck;
import java.util.concurrent.CompletableFuture;

/**
 * A numbered batch, from when a producer takes it until it is safe or has failed.
 *
 * @param columns the {@code Schema.fingerprint} under which its field IDs have their names
 */
record HeldBatch(
        long sequence,
        ColumnBatch rows,
        int columns,
        String bookmark,
        CompletableFuture<WriteAck> acknowledged,
        CompletableFuture<WriteAck> safe) {
    /** Stands for the objects around the rows, so that tiny batches cannot outgrow the budget. */
    private static final int OVERHEAD_BYTES = 256;

    long sizeBytes() {
        return (long) rows.sizeBytes() + bookmark.length() + OVERHEAD_BYTES;
    }

    void succeed(WriteAck ack) {
        acknowledged.complete(ack);
        safe.complete(ack);
    }

    void fail(Problem problem) {
        RuntimeException failure = problem.withRetryHint().toException();
        acknowledged.completeExceptionally(failure);
        safe.completeExceptionally(failure);
    }
}
