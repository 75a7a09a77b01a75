package io.tidewater.derived.piece;

import io.tidewater.columns.filter.RowFilter;
import io.tidewater.core.Floors;
import io.tidewater.core.schema.Column;
import org.jspecify.annotations.Nullable;

/**
 * The highest retention floor, as it applies to the rows of pieces: they answer for no row before it. Whatever the floors
 * have kept of those rows is read from the table. Rows without a time never expire.
 *
 * @param lowestKept in the column's own unit: days or microseconds
 */
public record PieceExpiry(int fieldId, long lowestKept) {
    public static final PieceExpiry NONE = new PieceExpiry(0, Long.MIN_VALUE);

    public static PieceExpiry of(@Nullable Column time, long floorMicros) {
        if (time == null || floorMicros == Floors.NO_TIME) {
            return NONE;
        }
        return new PieceExpiry(time.fieldId(), RowFilter.floorOf(time.type(), floorMicros));
    }

    public boolean removesAll(RowBounds bounds) {
        return bounds.high(fieldId) < lowestKept && !bounds.mayHaveNulls(fieldId);
    }
}
