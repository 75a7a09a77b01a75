package io.tidewater.spi.stage;

import io.tidewater.core.Deadline;
import io.tidewater.core.Since;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The progress of views and indexes on this node. Any thread may call, and nothing here blocks. */
public interface DerivedStages {
    /** Stands for the stage {@code resolved} where the ID of a view or index would. */
    long RESOLVED_ID = -1;

    /**
     * How far one view or index has got.
     *
     * @param positions by partition: all rows up to it are in pieces, and it lies inside no batch. Only those of partitions
     *     that this node leads are used. While it leads one, the figure never falls and never passes the replicated position
     * @param reason why it is slow, such as a backfill's progress or its last failure; empty when all is well
     */
    record Progress(long[] positions, String reason) {}

    /**
     * How far one view or index has got with the rows that edits have added.
     *
     * @param through all of them up to this position are in pieces
     * @param isProven whether no node has ever been told of a later position
     * @param lagMillis how long the oldest that it lacks has waited
     */
    @Since(Added.FEATURE_LEVEL)
    record Added(long through, boolean isProven, int lagMillis, String reason) {
        public static final int FEATURE_LEVEL = 8;
    }

    /** By the IDs of the table's views and indexes. It has none unless this node is the table's committer. */
    Map<Long, Added> addedRowsHere(long tableId);

    /** The same, from the committer. */
    CompletableFuture<Map<Long, Added>> askAboutAddedRows(long tableId, Deadline deadline);

    /** By the view's or index's ID. Null if it has not started here. */
    @Nullable
    Progress progress(long tableId, long stageId);

    /**
     * The schema version of the last DELETE whose rows the table's resolver has listed, or 0. It never falls. So it fails if the resolver
     * does not answer, or has yet to list a DELETE that an earlier resolver may have listed.
     */
    default CompletableFuture<Integer> lastListedDelete(long tableId, Deadline deadline) {
        return CompletableFuture.completedFuture(Integer.MAX_VALUE);
    }

    /**
     * How much of its budget the table's slowest view or index has used here, with new rows that it has yet to take in. Writes are
     * refused by this, so it is 0 for one that fails or is stuck, and history does not count. It takes no lock.
     */
    double fill(long tableId);

    /** Hears a table's ID when one of its views or indexes has advanced. It must not block. */
    void onProgress(LongConsumer listener);

    /**
     * Before the table's files lose the rows of the ERASEs up to this one, takes those rows out of its views' and indexes' pieces, so that
     * these need not be made again. It blocks.
     */
    default void patchPieces(long tableId, int erasure) {}

    /** Undoes that, if the search for the rows cannot be trusted. It blocks. */
    default void discardPatches(long tableId, int erasure) {}

    /** Deletes from the store what the table's former views and indexes have left there. Unlike the others, it blocks. */
    default void deleteFormerPieces(long tableId) {}

    /** Deletes this node's copies of former views' and indexes' manifests. It blocks too. */
    default void deleteFormerManifests() throws IOException {}
}
