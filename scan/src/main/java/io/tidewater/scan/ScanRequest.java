package io.tidewater.scan;

import io.tidewater.columns.filter.KeyFilter;
import io.tidewater.columns.filter.TopN;
import io.tidewater.columns.rollup.Rollup;
import io.tidewater.core.Cut;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.schema.Column;
import io.tidewater.scan.engine.EngineStatement;
import io.tidewater.spi.lake.ColumnFilter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What to read of one table, and what to compute where the rows are.
 *
 * @param cut its positions must be replicated; its retention floors are applied
 * @param only if given, just the rows in these ranges, as far as they lie within the cut
 * @param columns at least one, from the cut's schema version, {@link Column#PARTITION} and {@link Column#POSITION}.
 *     List only those that are needed: the others are neither fetched nor sent
 * @param filters rows that fail one may be left out, or may not. They can be on columns that are not listed
 * @param fragment null gives the rows themselves, as {@code columns}. When a filter names values of the table's key,
 *     that is by far the cheapest way: no other node then starts DuckDB on hot rows
 * @param isLong whether it is for a long query, whose tasks yield to others
 * @param mask if given, exactly the rows that it keeps
 * @param keys if given, exactly the rows that it passes
 * @param isUrgent whether other reads wait for it, so that it must not wait for them. Its maker runs one at a time
 */
public record ScanRequest(
        Cut cut,
        @Nullable PositionRanges only,
        List<Column> columns,
        List<ColumnFilter> filters,
        @Nullable Fragment fragment,
        boolean isLong,
        @Nullable RowMask mask,
        @Nullable KeyFilter keys,
        boolean isUrgent) {

    public ScanRequest(
            Cut cut,
            @Nullable PositionRanges only,
            List<Column> columns,
            List<ColumnFilter> filters,
            @Nullable Fragment fragment,
            boolean isLong) {
        this(cut, only, columns, filters, fragment, isLong, null, null, false);
    }

    public ScanRequest(
            Cut cut,
            @Nullable PositionRanges only,
            List<Column> columns,
            List<ColumnFilter> filters,
            @Nullable Fragment fragment) {
        this(cut, only, columns, filters, fragment, false);
    }

    public ScanRequest asLong(boolean value) {
        return new ScanRequest(cut, only, columns, filters, fragment, value, mask, keys, isUrgent);
    }

    public ScanRequest asUrgent() {
        return new ScanRequest(cut, only, columns, filters, fragment, isLong, mask, keys, true);
    }

    public ScanRequest with(@Nullable RowMask value) {
        return value == null || value.keepsAll()
                ? this
                : new ScanRequest(cut, only, columns, filters, fragment, isLong, value, keys, isUrgent);
    }

    public ScanRequest with(@Nullable KeyFilter value) {
        return new ScanRequest(cut, only, columns, filters, fragment, isLong, mask, value, isUrgent);
    }

    /**
     * A SELECT that is run on each of some disjoint sets of rows, which together are all rows. The scan gives their
     * results one after another. A set without rows may be skipped, so there may be no result at all, even from an
     * aggregate.
     *
     * @param inputName the name by which the statement reads its set of rows
     * @param statement its own inputs are sent to every node, and must be small {@code Input.Batches}
     * @param rollup if given, the statement is this rollup of exactly the rows that meet the request's filters, with the
     *     same types. A node then computes whichever of the two is quicker
     * @param streams whether the statement gives rows as it reads them, rather than at the end
     * @param top if given, the statement picks these of exactly the rows that meet the filters. A node may give more of them
     * @param yields whether it stands in for a stage that is behind, and so runs only in the nodes' spare time
     * @param enoughRows if not 0, any this many of the statement's rows will do, and a task that has given them may end
     */
    public record Fragment(
            String inputName,
            EngineStatement statement,
            @Nullable Rollup rollup,
            boolean streams,
            @Nullable TopN top,
            boolean yields,
            int enoughRows) {
        public Fragment(
                String inputName,
                EngineStatement statement,
                @Nullable Rollup rollup,
                boolean streams,
                @Nullable TopN top) {
            this(inputName, statement, rollup, streams, top, false, 0);
        }

        public Fragment(String inputName, EngineStatement statement, @Nullable Rollup rollup, boolean streams) {
            this(inputName, statement, rollup, streams, null);
        }

        public Fragment(String inputName, EngineStatement statement) {
            this(inputName, statement, null);
        }

        public Fragment(String inputName, EngineStatement statement, @Nullable Rollup rollup) {
            this(inputName, statement, rollup, false);
        }
    }
}
