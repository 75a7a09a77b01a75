package io.tidewater.spi.sql;

import io.tidewater.core.Deadline;
import io.tidewater.core.Level;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.protocol.WriteAck;
import java.util.concurrent.CompletableFuture;

/** Where INSERT sends its rows. */
public interface RowWriter {
    /** Checks a batch and writes it whole to one partition, without a producer. */
    CompletableFuture<WriteAck> write(long tableId, ColumnBatch batch, Level level, Deadline deadline);
}
