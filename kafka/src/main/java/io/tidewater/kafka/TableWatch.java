package io.tidewater.kafka;

import io.tidewater.core.KafkaBookmark;
import io.tidewater.core.Level;
import io.tidewater.kafka.Destination.Shape;
import io.tidewater.kafka.Destination.Writer;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Finds out what no acknowledgment tells: that the table has changed, that a restore has lost the batches of a partition with
 * nothing more to send, and what is durable. A question that fails is asked again later.
 */
final class TableWatch {
    private static final long INTERVAL_MILLIS = 5_000;

    /** A wait for durability ends a file early, so it comes about as often as files end by themselves. */
    private static final long DURABLE_INTERVAL_MILLIS = 15_000;

    private final String table;
    private final Destination destination;
    private final @Nullable Writer writer;
    private final Level level;
    private CompletableFuture<Boolean> stale = CompletableFuture.completedFuture(false);
    private long lookMillis;
    private CompletableFuture<Optional<Checkpoint>> durable = CompletableFuture.completedFuture(Optional.empty());
    private long durableMillis;
    private Optional<Checkpoint> reached = Optional.empty();

    /** @param writer null while there is no table */
    TableWatch(String table, Destination destination, @Nullable Writer writer, Level level, long nowMillis) {
        this.table = table;
        this.destination = destination;
        this.writer = writer;
        this.level = level;
        this.lookMillis = nowMillis + INTERVAL_MILLIS;
        this.durableMillis = nowMillis;
    }

    /** Whether the table is not the one that the writer was opened for. */
    CompletableFuture<Boolean> hasTableChanged() {
        return destination.describe(table).thenApply(now -> !wasOpenedFor(now));
    }

    boolean wasOpenedFor(Optional<Shape> now) {
        return Shape.areAlike(now, Optional.ofNullable(writer).map(Writer::shape));
    }

    /** Whether a restore has lost batches, so that the partition must be opened again. */
    boolean isStale(Checkpoint replicated, long nowMillis) {
        if (stale.getNow(false)) {
            return true;
        }
        if (stale.isDone() && nowMillis >= lookMillis) {
            lookMillis = nowMillis + INTERVAL_MILLIS;
            CompletableFuture<String> latest =
                    writer == null ? CompletableFuture.completedFuture("") : writer.latestBookmark();
            stale = latest.thenApply(bookmark -> !covers(bookmark, replicated)).exceptionally(_ -> false);
        }
        return false;
    }

    /** The latest checkpoint that has reached the level. */
    Optional<Checkpoint> reached(Checkpoint replicated, long nowMillis) {
        if (level != Level.DURABLE || writer == null || replicated.written() == Checkpoint.NOTHING) {
            return Optional.of(replicated);
        }
        if (durable.isDone()) {
            reached = durable.resultNow().or(() -> reached);
            if (reached.isPresent() && reached.get().written() == replicated.written()) {
                return Optional.of(replicated);
            }
            if (nowMillis >= durableMillis) {
                durableMillis = nowMillis + DURABLE_INTERVAL_MILLIS;
                durable = writer.durableBookmark()
                        .thenApply(bookmark -> Optional.of(replicated).filter(_ -> covers(bookmark, replicated)))
                        .exceptionally(_ -> Optional.empty());
            }
        }
        return reached;
    }

    private static boolean covers(String bookmark, Checkpoint checkpoint) {
        return KafkaBookmark.parse(bookmark).map(KafkaBookmark::nextOffset).orElse(Checkpoint.NOTHING)
                >= checkpoint.written();
    }
}
