package io.tidewater.columns.filter;

import io.tidewater.columns.vector.ValueRange;
import io.tidewater.core.schema.Column;
import java.util.List;

/**
 * An ORDER BY one column with a LIMIT, pushed down to a scan: only the first rows and their ties are wanted.
 *
 * @param by a whole number, date or time
 * @param columns what is wanted of those rows
 */
public record TopN(Column by, boolean descending, boolean nullsFirst, int count, List<Column> columns) {
    /** No value within the extent, which leaves nulls aside, ranks higher than this. */
    public long bestRankIn(ValueRange extent) {
        if (extent instanceof ValueRange.Numbers(long lower, long upper)) {
            return rankOf(descending ? upper : lower);
        }
        return extent.equals(ValueRange.Special.EMPTY) ? Long.MIN_VALUE : Long.MAX_VALUE;
    }

    long rankOfNull() {
        return nullsFirst ? Long.MAX_VALUE : Long.MIN_VALUE;
    }

    /** The higher a value's rank, the sooner its row comes. */
    long rankOf(long value) {
        return descending ? value : ~value;
    }
}
