package io.tidewater.columns.filter;

import io.tidewater.columns.vector.Extent;
import io.tidewater.core.schema.Column;
import java.util.List;

/**
 * Says that only the first rows in the order of a column are wanted. Their ties are wanted too.
 *
 * @param by a whole number, date or time
 * @param columns what is wanted of those rows
 */
public record Top(Column by, boolean descending, boolean nullsFirst, int count, List<Column> columns) {
    /** No value within the extent, which leaves nulls aside, ranks higher than this. */
    public long bestRankIn(Extent extent) {
        if (extent instanceof Extent.Numbers(long lower, long upper)) {
            return rankOf(descending ? upper : lower);
        }
        return extent.equals(Extent.Special.EMPTY) ? Long.MIN_VALUE : Long.MAX_VALUE;
    }

    long rankOfNull() {
        return nullsFirst ? Long.MAX_VALUE : Long.MIN_VALUE;
    }

    /** The higher a value's rank, the sooner its row comes. */
    long rankOf(long value) {
        return descending ? value : ~value;
    }
}
