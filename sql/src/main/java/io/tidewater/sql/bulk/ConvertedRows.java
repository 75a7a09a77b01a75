package io.tidewater.sql.bulk;

import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.BatchCheck;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.schema.Column;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.spi.node.RequestMemory;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads rows that a statement has converted for a table's columns, and fails on a value that did not fit. */
public final class ConvertedRows {
    /** Many small batches would each cost the writer more than their rows. */
    private static final int BATCH_BYTES = 1 << 20;

    private final BatchStream pairs;
    private final List<Column> columns;
    private @Nullable ColumnBatch unread;
    private long count;
    private boolean hasEnded;

    public ConvertedRows(BatchStream pairs, List<Column> columns) {
        this.pairs = pairs;
        this.columns = columns;
    }

    /** As many rows as one write takes. */
    public ColumnBatch firstBatch(RequestMemory memory) {
        BatchBuilder rows = BatchBuilder.forWrite(columns, memory::growTo);
        for (ColumnBatch batch = take(); batch != null; batch = take()) {
            int before = rows.rowCount();
            add(batch, rows);
            if (rows.sizeBytes() > ColumnBatch.MAX_WRITE_BYTES) {
                rows.truncate(before);
                count = before;
                unread = batch;
                break;
            }
        }
        return rows.buildForWrite();
    }

    /** Whether rows may be left. */
    public boolean hasMore() {
        return !hasEnded;
    }

    /** Null at the end. */
    public @Nullable ColumnBatch next() {
        BatchBuilder rows = new BatchBuilder(columns);
        for (ColumnBatch batch = take(); batch != null; batch = rows.sizeBytes() < BATCH_BYTES ? take() : null) {
            add(batch, rows);
        }
        return rows.rowCount() == 0 ? null : rows.buildForWrite();
    }

    private @Nullable ColumnBatch take() {
        ColumnBatch batch = unread != null || hasEnded ? unread : pairs.next();
        unread = null;
        hasEnded = batch == null;
        return batch;
    }

    private void add(ColumnBatch batch, BatchBuilder rows) {
        for (int index = 0; index < columns.size(); index++) {
            ColumnVector converted = batch.column(2 * index);
            requireConverted(converted, batch.column(2 * index + 1), columns.get(index));
            rows.column(index).addRows(converted, 0, batch.rowCount());
        }
        count += batch.rowCount();
    }

    private void requireConverted(ColumnVector converted, ColumnVector wasNull, Column column) {
        for (int row = 0; converted.hasNulls() && row < converted.rowCount(); row++) {
            if (converted.isNull(row) && !(wasNull.booleanAt(row) && column.nullable())) {
                throw BatchCheck.invalidValue(
                        count + row,
                        column,
                        wasNull.booleanAt(row) ? "it cannot be NULL" : "the value is not a valid " + column.sqlType());
            }
        }
    }
}
