package io.tidewater.derived.piece;

import io.tidewater.core.Floors;
import io.tidewater.core.PositionRanges;
import java.util.List;
import java.util.Map;

/** Pieces that have ranges and no rows, for tests of bookkeeping. */
public final class EmptyPieces {
    private EmptyPieces() {}

    public static Piece of(PositionRanges ranges) {
        Piece.Footer footer = new Piece.Footer(ranges, Floors.NO_TIME, 0, RowBounds.UNKNOWN, List.of(), Map.of(), null);
        return Piece.inMemory(footer, List.of(), () -> {});
    }
}
