package io.tidewater.spi.lake;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** What the lake does to remove erased rows for good. Calls may block. An ERASE goes by the schema version that it made. */
public interface Scrubbing {
    /** On the table's committer: the latest ERASE of which it has found that no current file has a row, or 0. */
    int rewrittenErasure(long tableId);

    /** On the table's committer: takes that finding back, and tests every file, whatever its bounds. */
    void repeatRewrite(long tableId);

    /**
     * On the table's committer: work that deletes the objects which the table no longer needs. Each call of the result does what it can,
     * and says what it waits for. That is empty once all are gone.
     */
    Supplier<String> newStoreScrub(long tableId);

    /** The notes of the statements that copied the table's rows, and had not heard of this ERASE. */
    List<CopyNote> copiesBefore(long tableId, int erasure);

    void deleteNotes(List<CopyNote> notes);

    /** Deletes the conditions of the ERASEs up to this one. */
    void deleteConditions(long tableId, int erasure);

    /** Whether the store has no more of a purged table than its tombstone and notes of copies. */
    boolean isGone(long tableId);

    /** Completes when the merges that this node is running now have ended, and its writes of directories of keys. */
    CompletableFuture<?> whenMergesEnd();

    /** Replaces this node's copies of the table's versions from before an ERASE was removed. False if it cannot yet. */
    boolean scrubVersions(long tableId, int erasure) throws IOException;

    /** Deletes this node's copies of a purged table's versions. */
    void deleteVersions(long tableId) throws IOException;
}
