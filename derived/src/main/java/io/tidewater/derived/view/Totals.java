package io.tidewater.derived.view;

import io.tidewater.columns.rollup.Rollup;
import io.tidewater.columns.rollup.SortedRollup;
import io.tidewater.columns.vector.Values;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.derived.piece.Candidates;
import io.tidewater.derived.piece.Finder;
import io.tidewater.derived.piece.Piece;
import io.tidewater.derived.piece.Reduction;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Merges a node's partial rows by just the keys that a query needs. They leave with all the view's partial columns, of which
 * the others are null.
 */
final class Totals implements Finder, Reduction {
    /** Few enough to stay in a core's cache. */
    private static final int BATCH_ROWS = 16_384;

    private final List<Column> selected;
    private final List<Column> shown;
    private final @Nullable SortedRollup rollup;
    private final Reduction out = new Reduction.None();

    /** @param totals the selected rows have its keys and then its measures */
    Totals(Rollup totals, List<Column> shown) {
        this.selected = totals.columnsRead();
        this.shown = shown;
        boolean canMerge = totals.keys().stream()
                        .allMatch(key -> Values.isIntegral(key.column().type()))
                && totals.measures().stream()
                        .allMatch(measure -> SortedRollup.supports(measure)
                                && measure.resultType().equals(measure.column().type()));
        this.rollup = canMerge ? new SortedRollup(totals, selected, null) : null;
    }

    @Override
    public Candidates find(Piece piece) {
        return Candidates.ALL;
    }

    @Override
    public Reduction reduction() {
        return this;
    }

    @Override
    public int batchRows() {
        return BATCH_ROWS;
    }

    @Override
    public void add(ColumnBatch rows) {
        if (rollup == null || !rollup.run(selected, List.of(rows), this::send)) {
            send(rows);
        }
    }

    private void send(ColumnBatch rows) {
        BatchBuilder whole = new BatchBuilder(shown);
        for (int column = 0; column < shown.size(); column++) {
            int index = selected.indexOf(shown.get(column));
            if (index < 0) {
                whole.column(column).addNulls(rows.rowCount());
            } else {
                whole.column(column).addRows(rows.column(index), 0, rows.rowCount());
            }
        }
        out.add(whole.build());
    }

    @Override
    public long sizeBytes() {
        return out.sizeBytes();
    }

    @Override
    public List<ColumnBatch> take() {
        return out.take();
    }
}
