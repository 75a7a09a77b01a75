package io.tidewater.cuts;

import io.tidewater.core.Deadline;
import io.tidewater.core.protocol.StatusRequest;
import io.tidewater.spi.log.ReceiptNames;
import io.tidewater.spi.table.Edit;
import java.util.concurrent.CompletableFuture;

/**
 * Reads and writes the {@linkplain ReceiptNames receipts} of statements. A receipt's generation is 1 more than the number of the statement's
 * edit, and is raised only once that is committed. Nothing here blocks or needs the store.
 */
record Receipts(ProducerLogs calls) {
    /** The number of a statement that found no row, and so made no edit. */
    static final int NO_EDIT = 0;

    /**
     * @param edit its number, {@link #NO_EDIT}, or -1 if nobody has noted it
     * @param hasCopy whether the leader has copied the statement's record here
     */
    record Receipt(int edit, boolean hasCopy) {
        boolean isNoted() {
            return edit >= NO_EDIT;
        }
    }

    CompletableFuture<Receipt> read(long tableId, String producer, long sequence, Deadline deadline) {
        return calls.status(tableId, ReceiptNames.of(producer, sequence), StatusRequest.LATEST_SEQUENCE, null, deadline)
                .thenApply(status -> new Receipt(status.generation() - 1, status.written()));
    }

    CompletableFuture<?> note(long tableId, String producer, long sequence, int edit, Deadline deadline) {
        return calls.status(
                tableId, ReceiptNames.of(producer, sequence), StatusRequest.UNUSED_SEQUENCE, edit, deadline);
    }

    /** The copy that the leader makes of this origin's record before it forgets that. */
    static Edit.Origin copyOf(Edit.Origin origin) {
        return new Edit.Origin(ReceiptNames.of(origin.producer(), origin.sequence()), 0, 0, origin.checksum());
    }
}
