package io.tidewater.scan.task;

import io.tidewater.core.Cut;
import io.tidewater.core.Position;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.schema.Column;
import io.tidewater.scan.RowMask;
import io.tidewater.scan.engine.Input;
import io.tidewater.spi.lake.ColumnFilter;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A table that a statement reads in place: from files in the cache of the node that runs it.
 *
 * @param filters rows that fail one may be left out, or may not
 * @param splitBy one of the columns, if only the rows of one {@link Part} are read
 * @param select what the statement sees, as a SELECT from {@link #ROWS} and the small inputs that are {@code joined}
 * @param generation of the table's erasures. A node that knows only an earlier one could read rows that {@code select} does not leave out
 * @param mask if given, {@link #ROWS} has just the rows that it keeps
 */
public record TableRead(
        Cut cut,
        List<Column> columns,
        List<ColumnFilter> filters,
        @Nullable Column splitBy,
        String select,
        Map<String, Input.Batches> joined,
        int generation,
        @Nullable RowMask mask) {
    public static final String ROWS = "stored_rows";

    public TableRead(
            Cut cut,
            List<Column> columns,
            List<ColumnFilter> filters,
            @Nullable Column splitBy,
            String select,
            Map<String, Input.Batches> joined) {
        this(cut, columns, filters, splitBy, select, joined, 0, null);
    }

    /** Its rows beyond a catalog version's boundary. */
    public PositionRanges hotRanges(long[] boundary) {
        return PositionRanges.upTo(cut.positions()).minus(PositionRanges.upTo(boundary));
    }

    /** Of a range that spans epochs, only the last is counted. */
    public long hotRows(long[] boundary) {
        PositionRanges hot = hotRanges(boundary);
        return IntStream.range(0, hot.size())
                .mapToLong(at -> Math.min(hot.through(at) - hot.after(at), Position.index(hot.through(at))))
                .sum();
    }
}
