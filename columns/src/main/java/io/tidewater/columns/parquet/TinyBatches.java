package io.tidewater.columns.parquet;

import io.tidewater.columns.vector.ColumnValues;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnBuilder;
import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.schema.Column;
import io.tidewater.spi.log.HotBatch;
import io.tidewater.spi.log.HotRowChunker;
import java.util.ArrayList;
import java.util.List;

/**
 * Joins runs of tiny batches. Sealing passes over its rows once for each column, and on every pass a tiny batch costs
 * several cache misses for a few values.
 */
final class TinyBatches {
    private static final int TINY_ROWS = 48;
    private static final int MAX_RUN_BATCHES = 512;

    /** Bounds the builder, which holds a run up to twice more. */
    private static final int MAX_RUN_BYTES = 2 << 20;

    private static final int MAX_TOUCHED_BYTES = 2_048;

    @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the reads.
    private static int readAhead;

    private TinyBatches() {}

    static boolean isTiny(HotBatch rows) {
        return rows.rowCount() <= TINY_ROWS;
    }

    /**
     * The same rows at the same positions, with at least these columns. A copy has every column, so those that would take more
     * than {@code maxBytes} in all are not made.
     */
    static List<HotBatch> join(List<HotBatch> batches, List<Column> columns, long maxBytes) {
        long leftBytes = maxBytes;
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
            List<HotBatch> run = batches.subList(start, end);
            readAhead = run.size() == 1 ? 0 : touch(run);
            long bytes = run.size() == 1 ? Long.MAX_VALUE : denseBytes(run, columns);
            if (columns.isEmpty() || bytes > Math.min(leftBytes, MAX_RUN_BYTES)) {
                joined.addAll(run);
            } else {
                leftBytes -= bytes;
                run.forEach(rows -> copy(rows, builder));
                ColumnBatch whole = builder.build();
                joined.add(new HotBatch(
                        first.partition(), first.firstPosition() + first.fromRow(), whole, 0, whole.rowCount()));
            }
        }
        return joined;
    }

    /** In a loop as short as this, the processor waits for many batches at once. */
    private static int touch(List<HotBatch> run) {
        int sum = 0;
        for (HotBatch rows : run) {
            sum += rows.batch().touchStart(MAX_TOUCHED_BYTES);
        }
        return sum;
    }

    private static long denseBytes(List<HotBatch> run, List<Column> columns) {
        return HotRowChunker.cut(run, columns, 0, Long.MAX_VALUE)
                .iterator()
                .next()
                .sizeBytes();
    }

    private static boolean continues(HotBatch before, HotBatch next) {
        return isTiny(before)
                && isTiny(next)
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
                    throw ColumnValues.mismatch(source.type(), out.column().type());
                }
                out.addRows(source, rows.fromRow(), rows.toRow());
            }
        }
    }
}
