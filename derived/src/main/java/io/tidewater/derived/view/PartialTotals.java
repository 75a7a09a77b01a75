package io.tidewater.derived.view;

import io.tidewater.columns.rollup.Rollup;
import io.tidewater.columns.rollup.SortedRollup;
import io.tidewater.columns.vector.ColumnValues;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.derived.piece.Candidates;
import io.tidewater.derived.piece.Piece;
import io.tidewater.derived.piece.PieceFinder;
import io.tidewater.derived.piece.PieceScan;
import io.tidewater.derived.piece.Reduction;
import io.tidewater.derived.piece.RowCopier;
import java.io.Closeable;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Merges a node's partial rows by just the keys that a query needs. They leave with all the view's partial columns, of which
 * the others are null. A piece never changes, so its totals are kept with it if they are few.
 */
final class PartialTotals implements PieceFinder, Reduction {
    /** Few enough to stay in a core's cache. */
    private static final int BATCH_ROWS = 16_384;

    /** Rows that need more leave as they are. */
    private static final long ROLLUP_BYTES = 8 << 20;

    private static final int MAX_KEPT_ROWS = 256;
    private static final int MAX_KEPT_OF_PIECE = 4;

    /** Empty where the totals were too many. The least recently used come first. */
    private static final class Kept implements Closeable {
        private final SequencedMap<Rollup, Optional<ColumnBatch>> summaries = new LinkedHashMap<>(8, 1, true);

        synchronized Optional<ColumnBatch> of(Rollup totals, Supplier<Optional<ColumnBatch>> compute) {
            Optional<ColumnBatch> summary = summaries.computeIfAbsent(totals, _ -> compute.get());
            if (summaries.size() > MAX_KEPT_OF_PIECE) {
                summaries.pollFirstEntry();
            }
            return summary;
        }

        @Override
        public void close() {}
    }

    private final Rollup totals;
    private final List<Column> selected;
    private final List<Column> shown;
    private final @Nullable SortedRollup rollup;
    private final Reduction out = new Reduction.None();

    /** @param totals the selected rows have its keys and then its measures */
    PartialTotals(Rollup totals, List<Column> shown) {
        this.selected = totals.columnsRead();
        this.shown = shown;
        this.totals = totals;
        boolean canMerge = totals.keys().stream()
                        .allMatch(key -> ColumnValues.isIntegral(key.column().type()))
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
    public @Nullable ColumnBatch summaryOf(Piece piece, RowCopier copier) {
        SortedRollup merge = rollup;
        return merge == null || !copier.rangeFilter.keepsAll(piece.bounds())
                ? null
                : piece.attachment(Kept.class, _ -> new Kept())
                        .of(totals, () -> summarize(piece, copier, merge))
                        .orElse(null);
    }

    private Optional<ColumnBatch> summarize(Piece piece, RowCopier copier, SortedRollup merge) {
        PieceScan scan = new PieceScan(piece, 0, null, copier, PieceFinder.ALL);
        BatchBuilder rows = new BatchBuilder(selected);
        List<ColumnBatch> merged = new ArrayList<>();
        for (boolean more = true; more; ) {
            more = scan.addNextBlockTo(rows);
            if (rows.rowCount() >= BATCH_ROWS || (!more && rows.rowCount() > 0)) {
                List<ColumnBatch> all =
                        Stream.concat(merged.stream(), Stream.of(rows.build())).toList();
                merged.clear();
                if (!merge.run(selected, all, ROLLUP_BYTES, merged::add)
                        || merged.getFirst().rowCount() > MAX_KEPT_ROWS) {
                    return Optional.empty();
                }
            }
        }
        return merged.stream().findFirst();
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
        if (rollup == null || !rollup.run(selected, List.of(rows), ROLLUP_BYTES, this::send)) {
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
