package io.tidewater.columns.parquet;

import io.tidewater.columns.vector.Values;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnBuilder;
import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.schema.Column;
import io.tidewater.spi.log.HotBatch;
import java.util.ArrayList;
import java.util.List;

/**
 * Joins runs of tiny batches. Sealing passes over its rows once for each column, and on every pass a tiny batch costs
 * several cache misses for a few values.
 */
final class TinyBatches {
    private static final int TINY_ROWS = 48;
    private static final int MAX_RUN_BATCHES = 512;

    private TinyBatches() {}

    /** The same rows at the same positions. {@code columns} must include every field that they have. */
    static List<HotBatch> join(List<HotBatch> batches, List<Column> columns) {
        List<HotBatch> joined = new ArrayList<>();
        BatchBuilder builder = new BatchBuilder(columns);
        for (int start = 0, end; start < batches.size(); start = end) {
            HotBatch first = batches.get(start);
            end = start + 1;
            while (end < batches.size()
                    && end - start < MAX_RUN_BATCHES
                    && continues(batches.get(end - 1), batches.get(end))) {
                end++;
            }
            if (end - start == 1) {
                joined.add(first);
            } else {
                batches.subList(start, end).forEach(rows -> copy(rows, builder));
                ColumnBatch whole = builder.build();
                joined.add(new HotBatch(
                        first.partition(), first.firstPosition() + first.fromRow(), whole, 0, whole.rowCount()));
            }
        }
        return joined;
    }

    private static boolean continues(HotBatch before, HotBatch next) {
        return before.rowCount() <= TINY_ROWS
                && next.rowCount() <= TINY_ROWS
                && before.partition() == next.partition()
                && before.firstPosition() + before.toRow() == next.firstPosition() + next.fromRow();
    }

    private static void copy(HotBatch rows, BatchBuilder builder) {
        ColumnBatch batch = rows.batch();
        for (int column = 0; column < builder.columnCount(); column++) {
            ColumnBuilder out = builder.column(column);
            int fieldId = out.column().fieldId();
            int index =
                    column < batch.columnCount() && batch.fieldId(column) == fieldId ? column : batch.indexOf(fieldId);
            if (index < 0) {
                for (int row = 0; row < rows.rowCount(); row++) {
                    out.addNull();
                }
            } else {
                ColumnVector source = batch.column(index);
                if (!source.type().fitsIn(out.column().type())) {
                    throw Values.mismatch(source.type(), out.column().type());
                }
                out.addRows(source, rows.fromRow(), rows.toRow());
            }
        }
    }
}
