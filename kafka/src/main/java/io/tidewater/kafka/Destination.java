package io.tidewater.kafka;

import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Schema;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** What the sink needs of Tidewater. No call blocks, and futures fail with {@code TidewaterException}. */
interface Destination extends AutoCloseable {
    /** Takes over a producer ID, and so fences its earlier holders. Empty if there is no such table. */
    CompletableFuture<Optional<Writer>> open(String table, String producerId);

    /** The table that has this name now. */
    CompletableFuture<Optional<Shape>> describe(String table);

    /** Runs a statement that is safe to repeat. */
    CompletableFuture<?> define(String sql);

    @Override
    void close();

    record Shape(long tableId, Schema schema) {}

    /** One hold on a producer ID. What it writes is always a prefix of what it was sent. */
    interface Writer {
        Shape shape();

        /** The one that it found when it took the ID, or empty. */
        String bookmark();

        /** Completes when the batch is replicated. */
        CompletableFuture<?> send(ColumnBatch batch, String bookmark);

        /** What is left of the latest refusal's hint. */
        Duration retryAfter();

        /** The ID's bookmark now, or empty. Asking fences nobody. */
        CompletableFuture<String> latestBookmark();

        /** The ID's bookmark now, given once its batch is durable. */
        CompletableFuture<String> durableBookmark();

        /** Batches in flight may still be written, until the next holder fences them. */
        void close();
    }
}
