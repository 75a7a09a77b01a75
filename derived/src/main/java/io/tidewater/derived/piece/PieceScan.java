package io.tidewater.derived.piece;

import io.tidewater.core.PositionRanges;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Takes a {@link Picker} through one piece. One thread uses it, and holds the piece meanwhile. */
public final class PieceScan {
    private final Piece piece;
    private final Picker picker;
    private final Finder finder;
    private final @Nullable PositionRanges only;
    private @Nullable Candidates candidates;
    private int nextBlock;

    /** @param only if given, just the rows at these positions, which the piece must record */
    public PieceScan(Piece piece, int firstBlock, @Nullable PositionRanges only, Picker picker, Finder finder) {
        this.piece = piece;
        this.nextBlock = firstBlock;
        this.only = only;
        this.picker = picker;
        this.finder = finder;
    }

    /** All blocks before this one have been read. */
    public int nextBlock() {
        return nextBlock;
    }

    /** Adds the wanted rows, if any, of the next block that may have some. It returns false if there is no such block. */
    public boolean addNextBlockTo(BatchBuilder out) {
        List<Piece.Block> blocks = piece.blocks();
        ColumnBatch summary =
                nextBlock == 0 && only == null && !blocks.isEmpty() ? finder.summaryOf(piece, picker) : null;
        if (summary != null) {
            for (int column = 0; column < out.columnCount(); column++) {
                out.column(column).addRows(summary.column(column), 0, summary.rowCount());
            }
            nextBlock = blocks.size();
            return true;
        }
        while (true) {
            nextBlock = piece.blockBounds().next(nextBlock, picker.sieve);
            if (nextBlock == blocks.size()) {
                return false;
            }
            Piece.Block block = blocks.get(nextBlock++);
            if (!finder.mayWant(block.bounds())) {
                continue;
            }
            candidates = candidates == null ? finder.find(piece) : candidates;
            if (picker.begin(block.firstRow(), block.rowCount(), candidates)) {
                ColumnBatch batch = piece.read(nextBlock - 1, this::isRead);
                picker.filter(batch, block.bounds());
                if (only != null) {
                    picker.keepOnly(batch, only);
                }
                picker.copy(batch, block.bounds(), finder, piece.lastFieldId(), out);
                return true;
            }
        }
    }

    private boolean isRead(int fieldId) {
        return picker.reads(fieldId) || (only != null && fieldId < Column.FIRST_USER_FIELD_ID);
    }
}
