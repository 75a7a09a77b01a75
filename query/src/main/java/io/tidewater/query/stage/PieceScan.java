package io.tidewater.query.stage;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnBuilder;
import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.query.engine.Results;
import io.tidewater.query.filter.RowFilter;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Copies the selected rows out of one piece, block by block. One thread uses it, and holds the piece meanwhile. */
final class PieceScan {
    private final Piece piece;
    private final Selection selection;
    private final Candidates candidates;
    private final @Nullable PositionRanges only;
    private @Nullable RowFilter filter;
    private int[] rows = new int[0];
    private int nextBlock;

    /** @param only if given, just the rows at these positions, which the piece must record */
    PieceScan(Piece piece, Selection selection, Candidates candidates, @Nullable PositionRanges only) {
        this.piece = piece;
        this.selection = selection;
        this.candidates = candidates;
        this.only = only;
    }

    /** Adds the wanted rows, if any, of the next block that may have some. It returns false if there is no such block. */
    boolean addNextBlockTo(BatchBuilder out) {
        while (nextBlock < piece.blocks().size()) {
            Piece.Block block = piece.blocks().get(nextBlock++);
            if (selection.mayMatch(block.bounds())
                    && candidates.firstFrom(block.firstRow()) < block.firstRow() + block.rowCount()) {
                ColumnBatch batch = piece.read(block, this::isRead);
                rows = rows.length < block.rowCount() ? new int[block.rowCount()] : rows;
                int count = select(block, batch);
                for (int index = 0; count > 0 && index < out.columnCount(); index++) {
                    copy(batch, count, out.column(index));
                }
                return true;
            }
        }
        return false;
    }

    private boolean isRead(int fieldId) {
        return selection.reads(fieldId) || (only != null && fieldId < Column.FIRST_USER_FIELD_ID);
    }

    private int select(Piece.Block block, ColumnBatch batch) {
        int count = 0;
        int end = block.firstRow() + block.rowCount();
        for (int row = candidates.firstFrom(block.firstRow()); row < end; row = candidates.firstFrom(row + 1)) {
            rows[count++] = row - block.firstRow();
        }
        count = filterFor(batch).narrow(batch, rows, count);
        Expiry expiry = selection.expiry();
        if (expiry.mayRemoveSome(block.bounds()) && batch.indexOf(expiry.fieldId()) >= 0) {
            ColumnVector time = batch.column(batch.indexOf(expiry.fieldId()));
            count = keep(count, row -> expiry.keeps(time, row));
        }
        PositionRanges ranges = only;
        if (ranges != null) {
            ColumnVector partitions = batch.column(batch.indexOf(Column.PARTITION.fieldId()));
            ColumnVector positions = batch.column(batch.indexOf(Column.POSITION.fieldId()));
            count = keep(count, row -> ranges.contains(partitions.intAt(row), positions.longAt(row)));
        }
        return count;
    }

    /** Filters apply to the columns as this piece has them. One that it lacks was added or dropped since. */
    private RowFilter filterFor(ColumnBatch block) {
        if (filter == null) {
            filter = new RowFilter(Results.storedColumnsOf(block), selection.filters(), List.of(), _ -> {});
        }
        return filter;
    }

    private int keep(int count, IntPredicate wanted) {
        int kept = 0;
        for (int index = 0; index < count; index++) {
            if (wanted.test(rows[index])) {
                rows[kept++] = rows[index];
            }
        }
        return kept;
    }

    private void copy(ColumnBatch batch, int count, ColumnBuilder out) {
        int index = batch.indexOf(out.column().fieldId());
        if (index < 0) {
            if (out.column().fieldId() <= piece.lastFieldId()) {
                throw new TidewaterException(
                        ErrorCode.UNAVAILABLE,
                        "Column %s was dropped before a piece was made"
                                .formatted(out.column().name()));
            }
            for (int row = 0; row < count; row++) {
                out.addNull();
            }
            return;
        }
        ColumnVector source = batch.column(index);
        ColumnType type = source.type();
        if (count < batch.rowCount() && type.equals(out.column().type()) && Bounds.areKeptFor(type)) {
            copyWholeNumbers(source, count, out);
            return;
        }
        for (int first = 0; first < count; ) {
            int last = first;
            while (last + 1 < count && rows[last + 1] == rows[last] + 1) {
                last++;
            }
            out.addRows(source, rows[first], rows[last] + 1);
            first = last + 1;
        }
    }

    /** A search's hits are scattered, and for one value a copy of a run costs several times more than this. */
    private void copyWholeNumbers(ColumnVector source, int count, ColumnBuilder out) {
        boolean narrow = source.type().widthBytes() == Integer.BYTES;
        for (int index = 0; index < count; index++) {
            if (source.isNull(rows[index])) {
                out.addNull();
            } else if (narrow) {
                out.addInt(source.intAt(rows[index]));
            } else {
                out.addLong(source.longAt(rows[index]));
            }
        }
    }
}
