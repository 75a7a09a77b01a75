package io.tidewater.sql.extension;

import io.tidewater.columns.rollup.Rollup;
import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.PositionRanges;
import io.tidewater.scan.batch.ReadRequest;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.table.ViewDefinition;
import io.tidewater.sql.plan.ViewPlan;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Supplies the partial rows of materialized views. SQL finishes them, and applies the query's own filter. */
public interface Views {
    /**
     * One reading of a view. Whatever fails a filter may be left out, or may not.
     *
     * @param only if given, just the rows in these ranges
     * @param keyFilters on keys, by the field IDs of {@link ViewPlan#partialColumns}
     * @param rowFilters what those imply for the table's own rows, by the table's field IDs
     * @param totals if given, only its partial columns are needed. Any row may have nulls in the others, and rows may be
     *     merged by its keys
     */
    record Read(
            TableDefinition table,
            ViewDefinition view,
            ViewPlan plan,
            Cut cut,
            @Nullable PositionRanges only,
            List<ColumnFilter> keyFilters,
            List<ColumnFilter> rowFilters,
            @Nullable Rollup totals) {
        public Read(
                TableDefinition table,
                ViewDefinition view,
                ViewPlan plan,
                Cut cut,
                @Nullable PositionRanges only,
                List<ColumnFilter> keyFilters,
                List<ColumnFilter> rowFilters) {
            this(table, view, plan, cut, only, keyFilters, rowFilters, null);
        }
    }

    /** Partial rows, as {@link ViewPlan#partialColumns} in order, that count each row within the cut exactly once. */
    BatchStream partials(Read read, Deadline deadline);

    /** The same read for a batch, or null if it does not suit one. The read's cut has no positions yet. */
    @Nullable
    ReadRequest<?, ?> batchRequest(Read read);
}
