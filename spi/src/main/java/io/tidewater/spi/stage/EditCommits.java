package io.tidewater.spi.stage;

import io.tidewater.core.Deadline;
import io.tidewater.core.Token;
import io.tidewater.core.protocol.StatusRequest;
import io.tidewater.core.protocol.WriteStatus;
import io.tidewater.spi.lake.TableEdits;
import io.tidewater.spi.table.Edit;
import io.tidewater.spi.table.EditLog;
import io.tidewater.spi.table.TableDefinition;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Commits edits, and sees to it that every later read has them. See docs/internals/edits.md. Any thread may call, and calls block.
 * An edit that a method gives is committed and announced.
 */
public interface EditCommits {
    /** What an earlier attempt at a statement did. */
    sealed interface Earlier {
        /** None has taken the sequence, and this one could. */
        record Nothing() implements Earlier {}

        /** It found no row to change. */
        record NoRows() implements Earlier {}

        record Committed(Edit edit) implements Earlier {}
    }

    /**
     * Writes nothing, and fails as a batch would if the sequence is another statement's, or not the next.
     *
     * @param incarnation the one that the client named, or 0
     */
    Earlier lookUp(TableDefinition table, Edit.Origin origin, long incarnation, Deadline deadline);

    /** Commits or drops the pending edit, if these have one, and gives the edits as they are then. */
    TableEdits finishPending(long tableId, TableEdits edits, Deadline deadline);

    /**
     * Commits the last edit of a log that is one longer than the table's. If it has an origin, {@link #lookUp} must have found nothing
     * since the table had that log and no pending edit. Empty if it was refused. If this fails, it may be committed all the same.
     */
    Optional<Edit> commit(long tableId, TableEdits.Pending proposed, List<String> uploads, Deadline deadline);

    /** Call it before a statement's answer rests on so many edits, so that reads with {@code stale_ok} have them too. It needs no turn. */
    void confirm(long tableId, int count, Deadline deadline);

    /** Finishes any edit that was proposed before this call and is pending, and gives the edits, which are then confirmed. */
    EditLog settle(long tableId, Deadline deadline);

    /** Uses up the sequence of a statement that found no row to change, durably. */
    void commitNoRows(long tableId, Edit.Origin origin, Deadline deadline);

    /** The least cut that has the edit, under the retention floors in force, as a client gets it. */
    Token tokenOf(long tableId, Edit edit, Deadline deadline);

    /** Completes a status call's answer, whose sequence may be that of an edit. It never blocks. */
    CompletableFuture<WriteStatus> complete(TableDefinition table, StatusRequest request, WriteStatus status);
}
