package io.tidewater.spi.lake;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.spi.table.DeletedPositions;
import io.tidewater.spi.table.EditLog;
import io.tidewater.spi.table.StoredObject;
import io.tidewater.spi.table.TableDefinition;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The tables' edits in the catalog. Any thread may call, and calls block unless they say otherwise. */
public interface EditStore {
    /** What statements take turns at. One that needs both waits for the positions first. */
    enum Queue {
        /** Giving the next positions to rows, which can take long. */
        POSITIONS,
        /** Reading the table and proposing its next edit. */
        COMMITS
    }

    /** A place in a queue. It only spares wasted work, since the committer refuses an edit that has been overtaken. */
    interface Turn extends AutoCloseable {
        /** Completes with the catalog's newest version once the edits that asked earlier are done. */
        CompletableFuture<Long> start();

        @Override
        void close();
    }

    /** Those of the newest version that this node knows. It never blocks. */
    TableEdits known(long tableId);

    /** Those of this version or a later one. */
    TableEdits ofVersion(long tableId, long version, Deadline deadline);

    /** The known ones if they are at least so many, and else those of the current version, which may be fewer. It never blocks. */
    CompletableFuture<TableEdits> atLeast(long tableId, int count, Deadline deadline);

    /** The same, which fails with UNAVAILABLE if they are fewer. */
    default EditLog require(long tableId, int count, Deadline deadline) {
        EditLog log = deadline.await(atLeast(tableId, count, deadline)).log();
        if (log.count() < count) {
            throw new TidewaterException(ErrorCode.UNAVAILABLE, "The catalog lacks the table's last edit");
        }
        return log;
    }

    /** Pages are cached, and otherwise need the store. */
    EditLog.Pages pages(Deadline deadline);

    /** It never blocks. */
    Turn takeTurn(long tableId, Queue queue, Deadline deadline);

    /** Whether the newest known version takes no more objects from a turn that began at this one. It never blocks. */
    boolean hasCondemned(long tableId, long version);

    /** Stores positions for an edit whose turn began at this version, unless they are few enough to lie in the edit. */
    DeletedPositions storePositions(long tableId, long version, byte[] positions, Deadline deadline);

    /** Writes rows as data files, which no version names yet. One thread uses it, and closes it. */
    interface RowFiles extends AutoCloseable {
        /** About what it holds on the heap, which the caller reserves. */
        long BUFFER_BYTES = 32 << 20;

        /**
         * The batch must have passed {@code BatchCheck}, and stay as it is.
         *
         * @param offset of its first row among all the edit's, from 0. Several nodes can write these, but must leave no gap
         */
        void add(ColumnBatch rows, long offset);

        List<TableEdits.AddedFile> finish();

        @Override
        void close();
    }

    /** For an edit whose turn began at this version. Its rows get the positions that {@linkplain io.tidewater.spi.table.AddedRows#advance follow} the given one. */
    RowFiles writeRows(TableDefinition table, long version, long after, @Nullable Deadline deadline);

    /** Call it before any file is written. */
    void put(CopyNote note, Deadline deadline);

    /** It never blocks. A note that stays costs the next ERASE some work. */
    void forget(CopyNote note);

    /** Applies a change in the store, perhaps several times, and gives the result. The producer is as {@code ProducerNames} has it. */
    Creation changeCreation(String table, String producer, UnaryOperator<Creation> change, Deadline deadline);

    /** Like {@link #storePositions}, for a page. */
    StoredObject storePage(long tableId, long version, EditLog page, Deadline deadline);

    /**
     * Has the committer judge a change, and gives the edits as they are afterwards. If it fails, the change may be made all the same.
     *
     * @param uploads the keys of the objects that were stored for it
     */
    TableEdits change(long tableId, TableEdits.Change change, List<String> uploads, Deadline deadline);
}
