package io.tidewater.cuts;

import io.tidewater.core.Deadline;
import io.tidewater.core.protocol.WriteStatus;
import io.tidewater.spi.log.OriginalBatch;
import io.tidewater.spi.table.Edit;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What edits ask of a producer's log. Nothing here blocks. */
interface ProducerLogs {
    /** See {@link PartitionLogs#takeSequence}. It is true once the sequence is durably the origin's. */
    CompletableFuture<Boolean> take(
            long tableId, Edit.Origin origin, long incarnation, boolean onlyLooks, Deadline deadline);

    /** Unlike a client's status call, it never waits for the store. */
    CompletableFuture<WriteStatus> status(
            long tableId, String producer, long sequence, @Nullable Integer generation, Deadline deadline);

    CompletableFuture<OriginalBatch> recall(long tableId, String producer, long sequence, Deadline deadline);
}
