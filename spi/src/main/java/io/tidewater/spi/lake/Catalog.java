package io.tidewater.spi.lake;

import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Floors;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.spi.table.DeletedPositions;
import io.tidewater.spi.table.Erasure;
import io.tidewater.spi.table.TableDefinition;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The tables in the object store. Any thread may call, and only {@link TableVersion#files} and those that say so block. */
public interface Catalog {
    /** The newest version that this node knows. Once it knows one, this works while the store is down. */
    CompletableFuture<TableVersion> pin(long tableId, Deadline deadline);

    /**
     * Completes once this node knows every commit made before this call. Unlike {@link #pinCurrent}, it takes the committer's word
     * if the store is slow or down.
     */
    default CompletableFuture<?> whenCurrent(long tableId, Deadline deadline) {
        return CompletableFuture.completedFuture(null);
    }

    /** The newest version that this node knows, once that has the cut's edits, whose rows no log has. */
    default CompletableFuture<TableVersion> pinFor(Cut cut, Deadline deadline) {
        return cut.edits() == 0
                ? pin(cut.tableId(), deadline)
                : edits().atLeast(cut.tableId(), cut.edits(), deadline).thenCompose(known -> {
                    if (known.count() < cut.edits()) {
                        throw new TidewaterException(ErrorCode.UNAVAILABLE, "The catalog lacks the table's last edit");
                    }
                    return pin(cut.tableId(), deadline);
                });
    }

    /** A version with every commit made before this call. */
    CompletableFuture<TableVersion> pinCurrent(long tableId, Deadline deadline);

    /**
     * The oldest version that this node remembers whose boundary covers these ranges, or null. It is for doing without newer
     * files while the store is down. It is not pinned, so a file of it may be gone.
     */
    default @Nullable TableVersion oldestVersionWith(long tableId, PositionRanges ranges) {
        return null;
    }

    /** Whether the newest version that this node knows is from before this definition. It never blocks. */
    default boolean lacksVersionOf(TableDefinition table) {
        return false;
    }

    /** The time of the floor that the newest known version proposes, unless this definition has that in force. It never blocks. */
    default OptionalLong dueFloorMicros(TableDefinition table) {
        return OptionalLong.empty();
    }

    /** Whether this node's recent requests to the store have all failed. */
    default boolean isStoreDown() {
        return false;
    }

    /** Whether it is down, or has lately been slow for this node. */
    default boolean isStoreSlow() {
        return isStoreDown();
    }

    /** By partition, the boundary of the newest version that this node knows, or null if it knows none. It never falls. */
    long @Nullable [] knownBoundary(long tableId);

    /**
     * Whether the record at each partition's position is durable, by every commit made before this call. Lying within the
     * boundary is not enough, since a later epoch passes lost rows. It blocks.
     */
    boolean isDurable(long tableId, long[] positions, Deadline deadline);

    /** The {@linkplain Token#lastRows last row} before each of a table's start records that is durable. It blocks. */
    default Map<Token.Mark, Long> lastRowsBefore(long tableId, List<Token.Mark> starts, Deadline deadline) {
        return Map.of();
    }

    /**
     * The retention floors for a new cut, or null if they cannot be told without waiting.
     *
     * @param table as this node knows it, under a lease that it has held since the read arrived
     */
    default @Nullable Floors knownFloors(TableDefinition table) {
        if (table.floorIsDue()) {
            return null;
        }
        CompletableFuture<@Nullable Floors> floors = pin(table.id(), Deadline.afterMillis(1_000))
                .thenApply(version -> {
                    try (version) {
                        return version.floorsUnder(table);
                    }
                });
        return floors.state() == Future.State.SUCCESS ? floors.resultNow() : null;
    }

    /** A time that a majority of the nodes' wall clocks have not passed, or empty if too few answer. It blocks. */
    default OptionalLong nowMillis() {
        return OptionalLong.of(System.currentTimeMillis());
    }

    /** Hears a table's ID when this node learns a newer version. It must not block. */
    void onVersion(LongConsumer listener);

    /** Someone waits for rows that this node leads and has replicated to become durable: seals them at once. */
    void sealNow(long tableId);

    /** The same for one partition. The others may wait for their time. */
    default void sealNow(long tableId, int partition) {
        sealNow(tableId);
    }

    /** Tells of the files that a lookup reads, so that those which cost many lookups are merged sooner. It does not block. */
    default void noteLookup(long tableId, List<DataFile> files) {}

    /** Whether {@link #placesOf} could tell anything about these files. It never blocks. */
    default boolean mayKnowPlaces(TableDefinition table, List<DataFile> files) {
        return false;
    }

    /**
     * What is known of where some keys lie in these files. It blocks, and tells less if the store does not answer soon.
     *
     * @param keys as for a {@link ParquetFiles.KeyVisitor}
     */
    default KeyPlaces placesOf(TableDefinition table, List<DataFile> files, long[] keys, Deadline deadline) {
        return KeyPlaces.UNKNOWN;
    }

    /** Whether this node has found that the store has gone back behind its logs, so that no further row can become durable. */
    default boolean lacksDurableRows(long tableId) {
        return false;
    }

    /** Why this node's last attempt to make a table's rows durable failed, or empty. */
    default String sealingError(long tableId) {
        return "";
    }

    /** The tables' edits. Ask only about a table that can have some. */
    default EditStore edits() {
        throw new UnsupportedOperationException();
    }

    /** Stores the positions of a DELETE that is about to be defined or converted, unless they fit in the definition. It blocks. */
    default DeletedPositions storePositions(long tableId, int schemaVersion, byte[] positions, Deadline deadline) {
        throw new UnsupportedOperationException();
    }

    /**
     * The bytes that were stored, which may be mapped and must not be changed. It blocks, but needs the store only if this node has
     * no copy, and then fails with UNAVAILABLE without it.
     */
    default ByteBuffer positionsOf(DeletedPositions positions, Deadline deadline) {
        throw new UnsupportedOperationException();
    }

    /** Says that those bytes have been damaged since, so that the next call checks and replaces them. */
    default void distrust(DeletedPositions positions) {}

    /** Stores the condition of an ERASE that is about to be defined. It blocks. */
    default Erasure prepareErasure(
            long tableId, ErasureCondition condition, Erasure.Footprint footprint, Deadline deadline) {
        throw new UnsupportedOperationException();
    }

    /** It blocks and fails like {@link #positionsOf}. All callers share the result. */
    default ErasureCondition conditionOf(Erasure erasure, Deadline deadline) {
        throw new UnsupportedOperationException();
    }

    /** The latest ERASE of which any version that this node has known may lack rows, or 0. */
    default int latestRewrittenErasure(long tableId) {
        return 0;
    }
}
