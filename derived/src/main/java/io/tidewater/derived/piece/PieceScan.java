package io.tidewater.derived.piece;

import io.tidewater.core.PositionRanges;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Takes a {@link RowCopier} through one piece. One thread uses it, and holds the piece meanwhile. */
public final class PieceScan {
    private final Piece piece;
    private final RowCopier copier;
    private final PieceFinder finder;
    private final @Nullable PositionRanges only;
    private @Nullable Candidates candidates;
    private int nextBlock;

    /** @param only if given, just the rows at these positions, which the piece must record */
    public PieceScan(Piece piece, int firstBlock, @Nullable PositionRanges only, RowCopier copier, PieceFinder finder) {
        this.piece = piece;
        this.nextBlock = firstBlock;
        this.only = only;
        this.copier = copier;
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
                nextBlock == 0 && only == null && !blocks.isEmpty() ? finder.summaryOf(piece, copier) : null;
        if (summary != null) {
            for (int column = 0; column < out.columnCount(); column++) {
                out.column(column).addRows(summary.column(column), 0, summary.rowCount());
            }
            nextBlock = blocks.size();
            return true;
        }
        while (true) {
            nextBlock = piece.blockBounds().next(nextBlock, copier.rangeFilter);
            if (nextBlock == blocks.size()) {
                return false;
            }
            Piece.Block block = blocks.get(nextBlock++);
            if (!finder.mayWant(block.bounds())) {
                continue;
            }
            candidates = candidates == null ? finder.find(piece) : candidates;
            if (copier.begin(block.firstRow(), block.rowCount(), candidates)) {
                ColumnBatch batch = piece.read(nextBlock - 1, this::isRead);
                copier.filter(batch, block.bounds());
                if (only != null) {
                    copier.keepOnly(batch, only);
                }
                copier.copy(batch, block.bounds(), finder, piece.lastFieldId(), out);
                return true;
            }
        }
    }

    private boolean isRead(int fieldId) {
        return copier.reads(fieldId) || (only != null && fieldId < Column.FIRST_USER_FIELD_ID);
    }
}
