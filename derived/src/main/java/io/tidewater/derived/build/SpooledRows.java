package io.tidewater.derived.build;

import io.tidewater.core.PositionRanges;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.Column;
import io.tidewater.derived.piece.Piece;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.engine.Results;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows of some ranges, from a {@linkplain PieceMaker#spool local copy} of more. The caller holds that meanwhile. */
final class SpooledRows implements BatchStream {
    private final Piece spooled;
    private final List<Column> columns;
    private final PositionRanges ranges;
    private final int partitionIndex;
    private final int positionIndex;
    private int block;

    /** @param spooled it has the {@link #columnsFor} these columns */
    SpooledRows(Piece spooled, List<Column> columns, PositionRanges ranges) {
        this.spooled = spooled;
        this.columns = columns;
        this.ranges = ranges;
        this.partitionIndex = SliceMaker.indexOf(Column.PARTITION, columnsFor(columns));
        this.positionIndex = SliceMaker.indexOf(Column.POSITION, columnsFor(columns));
    }

    static List<Column> columnsFor(List<Column> columns) {
        return SliceMaker.with(SliceMaker.with(columns, Column.PARTITION), Column.POSITION);
    }

    @Override
    public List<ResultColumn> columns() {
        return Results.columnsOf(columns);
    }

    @Override
    public @Nullable ColumnBatch next() {
        while (block < spooled.blocks().size()) {
            ColumnBatch batch = spooled.read(block++);
            ColumnVector partitions = batch.column(partitionIndex);
            ColumnVector positions = batch.column(positionIndex);
            BatchBuilder wanted = new BatchBuilder(columns);
            for (int from = 0, to; from < batch.rowCount(); from = to + 1) {
                to = from;
                while (to < batch.rowCount() && ranges.contains(partitions.intAt(to), positions.longAt(to))) {
                    to++;
                }
                for (int column = 0; to > from && column < columns.size(); column++) {
                    wanted.column(column).addRows(batch.column(column), from, to);
                }
            }
            if (wanted.rowCount() > 0) {
                return wanted.build();
            }
        }
        return null;
    }

    @Override
    public void close() {}
}
