package io.tidewater.columns.filter;

import io.tidewater.columns.vector.ValueRange;
import io.tidewater.core.Floors;
import io.tidewater.core.schema.Column;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Retention floors as they apply to a table's time column.
 *
 * @param floors in the column's own unit: days or microseconds
 */
public record Removal(Column time, Floors floors) {
    /** Null if no row is removed. */
    public static @Nullable Removal of(@Nullable Column time, Floors floors) {
        return time == null || floors.isEmpty()
                ? null
                : new Removal(time, floors.inUnit(micros -> RowFilter.floorOf(time.type(), micros)));
    }

    /** Whether some rows may be so old that their positions decide, given the extent of each field ID. */
    public boolean needsPositions(IntFunction<ValueRange> extents) {
        return least(extents.apply(time.fieldId())) < floors.highest();
    }

    /** Whether some rows may be removed, given the extent of each field ID. */
    public boolean mayApply(IntFunction<ValueRange> extents) {
        long position = least(extents.apply(Column.POSITION.fieldId()));
        long leastTime = least(extents.apply(time.fieldId()));
        return extents.apply(Column.PARTITION.fieldId()) instanceof ValueRange.Numbers(long first, long last)
                ? floors.mayRemove((int) first, (int) last, position, leastTime)
                : floors.mayRemove(0, Integer.MAX_VALUE, position, leastTime);
    }

    private static long least(ValueRange extent) {
        if (extent instanceof ValueRange.Numbers numbers) {
            return numbers.lower();
        }
        return extent.equals(ValueRange.Special.EMPTY) ? Long.MAX_VALUE : Long.MIN_VALUE;
    }
}
