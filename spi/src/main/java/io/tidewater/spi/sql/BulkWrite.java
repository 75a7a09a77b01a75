package io.tidewater.spi.sql;

import io.tidewater.core.batch.ColumnBatch;
import java.util.concurrent.CompletableFuture;

/** Writes any number of batches to a staging table, each exactly once. One thread writes, and any may close it, which ends the retries. */
public interface BulkWrite extends AutoCloseable {
    /** Completes when the next batch may be sent, or fails as an earlier one did. */
    CompletableFuture<?> whenReady();

    /** Completes once the batch is replicated. */
    CompletableFuture<?> send(ColumnBatch batch);

    /** Completes once all batches so far are durable. */
    CompletableFuture<?> whenDurable();

    @Override
    void close();
}
