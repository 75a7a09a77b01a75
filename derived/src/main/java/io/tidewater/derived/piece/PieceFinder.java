package io.tidewater.derived.piece;

import io.tidewater.core.batch.ColumnBatch;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows of pieces that one read wants, on one node. Each kind of piece has its own. One thread at a time uses
 * it.
 */
public interface PieceFinder {
    /** Wants every row. */
    PieceFinder ALL = _ -> Candidates.ALL;

    /** The piece has rows. */
    Candidates find(Piece piece);

    /** The blocks that a {@link PieceScan} with this finder and filter may read. It reads none of them, but may read the sections. */
    default BitSet blocksOf(Piece piece, RangeFilter filter) {
        return piece.blocksFor(filter);
    }

    /** A few rows that may be selected in the place of all that the copier would take from a whole piece, or null. */
    default @Nullable ColumnBatch summaryOf(Piece piece, RowCopier copier) {
        return null;
    }

    /** False if nothing within the bounds could still change the answer. */
    default boolean mayWant(RowBounds bounds) {
        return true;
    }

    /** Whether the answer is the same whichever values in this range a column has, given that all meet the filters. */
    default boolean isIndifferent(int fieldId, long low, long high) {
        return false;
    }

    /** What becomes of the selected rows before they are sent. It is asked for once. */
    default Reduction reduction() {
        return new Reduction.None();
    }
}
