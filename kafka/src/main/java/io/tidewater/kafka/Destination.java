package io.tidewater.kafka;

import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Schema;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** What the sink needs of Tidewater. No call blocks, and futures fail with {@code TidewaterException}. */
interface Destination extends AutoCloseable {
    /**
     * Takes over a producer ID, and so fences its earlier holders. Empty if there is no such table. It fails if the
     * ID is another principal's.
     */
    CompletableFuture<Optional<Writer>> open(String table, String producerId);

    /** Takes one of the {@code KafkaMarkers}, if there is such a table. */
    CompletableFuture<?> mark(String table, String markerId);

    /** The table that has this name now. */
    CompletableFuture<Optional<Shape>> describe(String table);

    /** Runs a statement that is safe to repeat. */
    CompletableFuture<?> define(String sql);

    @Override
    void close();

    record Shape(long tableId, Schema schema) {
        /** Whether records give the same rows for both. A DELETE, for one, changes only the schema's version. */
        static boolean areAlike(Optional<Shape> one, Optional<Shape> other) {
            return one.map(Shape::essence).equals(other.map(Shape::essence));
        }

        private List<?> essence() {
            return List.of(tableId, schema.columns());
        }
    }

    /** One hold on a producer ID. What it writes is always a prefix of what it was sent. */
    interface Writer {
        Shape shape();

        /** The one that it found when it took the ID, or empty. */
        String bookmark();

        /** If it found none: that of the ID in a table which had this one's name before, or empty. */
        String formerBookmark();

        /** Completes when the batch is replicated. */
        CompletableFuture<?> send(ColumnBatch batch, String bookmark);

        /** What is left of the latest refusal's hint. */
        Duration retryAfter();

        /** The ID's bookmark now, or empty. Asking fences nobody. */
        CompletableFuture<String> latestBookmark();

        /** The ID's bookmark now, given once its batch is durable. */
        CompletableFuture<String> durableBookmark();

        /** That of one of the {@code KafkaMarkers} in this writer's table. */
        CompletableFuture<Integer> generationOf(String markerId);

        /** Raises a marker to the generation after this one, unless it is there already. */
        CompletableFuture<?> fence(String markerId, int generation);

        /** Batches in flight may still be written, until the next holder fences them. */
        void close();
    }
}
