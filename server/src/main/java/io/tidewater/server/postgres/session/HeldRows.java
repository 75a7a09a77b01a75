package io.tidewater.server.postgres.session;

import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.BatchCheck;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnBuilder;
import io.tidewater.core.schema.Column;
import io.tidewater.server.postgres.wire.Allowance;
import io.tidewater.server.postgres.wire.SqlState;
import io.tidewater.spi.table.TableDefinition;

/** The rows that a block has written. They become one batch at COMMIT, which is why they must all be of one table. */
final class HeldRows implements AutoCloseable {
    private final TableDefinition table;
    private final BatchBuilder rows;
    private final Allowance memory;

    HeldRows(TableDefinition table, Allowance memory) {
        this.table = table;
        this.rows = new BatchBuilder(table.schema().columns());
        this.memory = memory;
    }

    TableDefinition table() {
        return table;
    }

    int count() {
        return rows.rowCount();
    }

    /** After a failure the block must go back to a savepoint, which drops any rows that were added. */
    void add(TableDefinition target, ColumnBatch batch) {
        if (target.id() != table.id()) {
            throw SqlState.NOT_SUPPORTED.error(
                    "A block can write to one table, and this one has written to %s; commit first, or turn autocommit on"
                            .formatted(table.name()));
        }
        if (target.schema().version() != table.schema().version()) {
            throw SqlState.SERIALIZATION_FAILURE.error(
                    "%s was altered after this block's first write; start a new block".formatted(table.name()));
        }
        BatchCheck.verify(batch, table.schemas());
        long paddedBytes = rows.sizeBytes();
        for (Column column : table.schema().columns()) {
            int width = column.type().widthBytes() == 0
                    ? Integer.BYTES
                    : column.type().widthBytes();
            paddedBytes += batch.indexOf(column.fieldId()) < 0 ? (long) width * batch.rowCount() : 0;
        }
        requireRoom(paddedBytes);
        memory.resizeForColumns(Math.min(paddedBytes + batch.sizeBytes(), ColumnBatch.MAX_WRITE_BYTES));
        for (int index = 0; index < rows.columnCount(); index++) {
            ColumnBuilder column = rows.column(index);
            int source = batch.indexOf(column.column().fieldId());
            if (source < 0) {
                column.addNulls(batch.rowCount());
            } else {
                column.addRows(batch.column(source), 0, batch.rowCount());
            }
        }
        requireRoom(rows.sizeBytes());
    }

    private static void requireRoom(long sizeBytes) {
        if (sizeBytes > ColumnBatch.MAX_WRITE_BYTES) {
            throw SqlState.LIMIT_EXCEEDED.error("A block's rows are one write of at most %d MiB; commit more often"
                    .formatted(ColumnBatch.MAX_WRITE_BYTES >> 20));
        }
    }

    void keepFirst(int count) {
        rows.truncate(count);
    }

    ColumnBatch build() {
        return rows.buildForWrite();
    }

    @Override
    public void close() {
        memory.close();
    }
}
