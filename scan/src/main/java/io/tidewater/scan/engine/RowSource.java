package io.tidewater.scan.engine;

import io.tidewater.columns.vector.ColumnValues;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnBuilder;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.Column;
import io.tidewater.spi.log.HotBatch;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Rows that Java feeds to DuckDB.
 *
 * @param fields the columns' field IDs, or null if batches match the columns by order
 * @param estimatedRows for the optimizer
 * @param isAtHand whether reading them never blocks
 */
record RowSource(
        List<ResultColumn> columns,
        int @Nullable [] fields,
        long estimatedRows,
        boolean isAtHand,
        Supplier<Pieces> open) {
    static final long STREAM_ROWS_GUESS = 1_000_000;

    /** One pass over the rows. */
    interface Pieces {
        /** Null at the end. It may block. */
        @Nullable
        HotBatch next();

        /** The last piece has been dropped. */
        default void letGo() {}
    }

    static RowSource of(List<ResultColumn> columns, List<ColumnBatch> batches) {
        return new RowSource(
                columns, null, batches.stream().mapToLong(ColumnBatch::rowCount).sum(), true, () -> {
                    Iterator<ColumnBatch> rest = batches.iterator();
                    return () -> rest.hasNext() ? whole(rest.next()) : null;
                });
    }

    static RowSource streaming(List<ResultColumn> columns, long estimatedRows, Supplier<BatchStream> open) {
        return new RowSource(columns, null, estimatedRows, false, () -> {
            BatchStream stream = open.get();
            return new Pieces() {
                @Override
                public @Nullable HotBatch next() {
                    ColumnBatch batch = stream.next();
                    return batch == null ? null : whole(batch);
                }

                @Override
                public void letGo() {
                    stream.letGo();
                }
            };
        });
    }

    static RowSource hot(List<Column> columns, List<HotBatch> batches) {
        return new RowSource(
                Results.columnsOf(columns),
                columns.stream().mapToInt(Column::fieldId).toArray(),
                batches.stream().mapToLong(HotBatch::rowCount).sum(),
                true,
                () -> {
                    Iterator<HotBatch> rest = batches.iterator();
                    return () -> rest.hasNext() ? rest.next() : null;
                });
    }

    /** Copies rows of one column of a piece, widening them if they were written under another schema version. */
    void copy(int column, HotBatch piece, int from, int count, ColumnBuilder out) {
        if (fields == null) {
            out.addRows(piece.batch().column(column), from, from + count);
        } else if (fields[column] == Column.PARTITION.fieldId()) {
            for (int row = 0; row < count; row++) {
                out.addInt(piece.partition());
            }
        } else if (fields[column] == Column.POSITION.fieldId()) {
            for (int row = from; row < from + count; row++) {
                out.addLong(piece.firstPosition() + row);
            }
        } else {
            int index = piece.batch().indexOf(fields[column]);
            if (index < 0) {
                out.addNulls(count);
            } else if (!piece.batch().column(index).type().fitsIn(out.column().type())) {
                throw ColumnValues.laterSchema(out.column().type());
            } else {
                out.addRows(piece.batch().column(index), from, from + count);
            }
        }
    }

    private static HotBatch whole(ColumnBatch batch) {
        return new HotBatch(0, 0, batch, 0, batch.rowCount());
    }
}
