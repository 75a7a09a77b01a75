package io.tidewater.spi.sql;

import io.tidewater.core.Deadline;
import io.tidewater.core.Level;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.protocol.WriteAck;
import io.tidewater.spi.table.TableDefinition;
import java.util.concurrent.CompletableFuture;

/** Where INSERT and CREATE TABLE AS send their rows. */
public interface RowWriter {
    /** Checks a batch that was made under this definition, and writes it whole to one partition, without a producer. */
    CompletableFuture<WriteAck> write(TableDefinition table, ColumnBatch batch, Level level, Deadline deadline);
}
