package io.tidewater.server.postgres.session;

import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.BatchCheck;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnBuilder;
import io.tidewater.server.postgres.wire.Allowance;
import io.tidewater.server.postgres.wire.SqlState;
import io.tidewater.spi.table.TableDefinition;

/** The rows that a block has written. They become one batch at COMMIT, which is why they must all be of one table. */
final class HeldRows implements AutoCloseable {
    private final TableDefinition table;
    private final Allowance memory;

    /** A column stays empty until a batch has it, so that omitted ones take no room. Each batch has at least one. */
    private BatchBuilder rows;

    /** The most that {@link #rows} has held, which it still has room for. */
    private long peakBytes;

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
        append(batch);
    }

    private void append(ColumnBatch batch) {
        int count = count();
        long paddedBytes = rows.sizeBytes();
        for (int index = 0; index < rows.columnCount(); index++) {
            ColumnBuilder column = rows.column(index);
            int width = column.column().type().widthBytes();
            paddedBytes += (long) (width == 0 ? Integer.BYTES : width) * nullsFor(index, batch, count);
        }
        requireRoom(paddedBytes);
        long bytes = Math.max(peakBytes, Math.min(paddedBytes + batch.sizeBytes(), ColumnBatch.MAX_WRITE_BYTES));
        memory.resizeForColumns(bytes);
        peakBytes = bytes;
        for (int index = 0; index < rows.columnCount(); index++) {
            ColumnBuilder column = rows.column(index);
            int nulls = nullsFor(index, batch, count);
            if (nulls > 0) {
                column.addNulls(nulls);
            }
            int source = batch.indexOf(column.column().fieldId());
            if (source >= 0) {
                column.addRows(batch.column(source), 0, batch.rowCount());
            }
        }
        requireRoom(rows.sizeBytes());
    }

    /** Those before a column's first values, or in place of a batch's. */
    private int nullsFor(int index, ColumnBatch batch, int heldRows) {
        ColumnBuilder column = rows.column(index);
        if (batch.indexOf(column.column().fieldId()) >= 0) {
            return heldRows - column.rowCount();
        }
        return column.rowCount() == 0 ? 0 : batch.rowCount();
    }

    private static void requireRoom(long sizeBytes) {
        if (sizeBytes > ColumnBatch.MAX_WRITE_BYTES) {
            throw SqlState.LIMIT_EXCEEDED.error("A block's rows are one write of at most %d MiB; commit more often"
                    .formatted(ColumnBatch.MAX_WRITE_BYTES >> 20));
        }
    }

    void keepFirst(int count) {
        rows.truncate(count);
        if (2 * rows.sizeBytes() < peakBytes) {
            ColumnBatch kept = build();
            rows = new BatchBuilder(table.schema().columns());
            peakBytes = 0;
            append(kept);
        }
    }

    ColumnBatch build() {
        return rows.buildForWrite();
    }

    @Override
    public void close() {
        memory.close();
    }
}
