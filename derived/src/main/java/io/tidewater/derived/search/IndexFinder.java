package io.tidewater.derived.search;

import io.tidewater.columns.filter.RowFilter;
import io.tidewater.columns.rollup.Rollup;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.derived.piece.Candidates;
import io.tidewater.derived.piece.Piece;
import io.tidewater.derived.piece.PieceFinder;
import io.tidewater.derived.piece.PieceSelection;
import io.tidewater.derived.piece.RangeFilter;
import io.tidewater.derived.piece.Reduction;
import io.tidewater.derived.piece.RowBounds;
import io.tidewater.spi.table.Stemming;
import io.tidewater.sql.extension.Searches;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;

/** Runs one search on a node's pieces, and sums up or ranks its hits there if the query allows. */
final class IndexFinder implements PieceFinder {
    private final PieceSelection selection;
    private final int textFieldId;
    private final Search search;
    private final Query query;
    private final @Nullable Rollup rollup;
    private final @Nullable BestHits best;
    private final boolean ranksByScore;

    IndexFinder(PieceSelection selection, int textFieldId, Stemming stemming) {
        PieceSelection.Sought sought = Objects.requireNonNull(selection.search());
        Searches.Ranking ranking = sought.ranking();
        this.selection = selection;
        this.textFieldId = textFieldId;
        this.search = new Search(sought.query(), stemming);
        this.query = search.toQuery(IndexSegment.FIELD);
        this.rollup = sought.rollup();
        this.ranksByScore = ranking != null && ranking.fieldId() == textFieldId;
        this.best = ranking == null ? null : new BestHits(selection, ranking, ranksByScore ? search : null);
    }

    @Override
    public Candidates find(Piece piece) {
        IndexSegment split = IndexSegment.of(piece);
        Candidates hits = split.find(query);
        Candidates indexed = best != null && ranksByScore ? new ScoreCeilings(split, search, hits, best) : hits;
        return new LongTexts(piece, textFieldId, search, indexed);
    }

    @Override
    public BitSet blocksOf(Piece piece, RangeFilter filter) {
        BitSet wanted = piece.blocksFor(filter);
        if (wanted.isEmpty()) {
            return wanted;
        }
        Candidates hits = IndexSegment.of(piece).find(query);
        Candidates untested = LongTexts.in(piece);
        int[] rows = new int
                [wanted.stream()
                        .map(number -> piece.blocks().get(number).rowCount())
                        .max()
                        .orElseThrow()];
        for (int number : wanted.stream().toArray()) {
            Piece.Block block = piece.blocks().get(number);
            wanted.set(
                    number,
                    hits.collect(block.firstRow(), block.rowCount(), rows) > 0
                            || untested.collect(block.firstRow(), block.rowCount(), rows) > 0);
        }
        return wanted;
    }

    @Override
    public boolean mayWant(RowBounds bounds) {
        return best == null || best.mayWant(bounds);
    }

    @Override
    public boolean isIndifferent(int fieldId, long low, long high) {
        if (rollup == null) {
            return false;
        }
        for (Rollup.Key key : rollup.keys()) {
            if (key.column().fieldId() == fieldId
                    && Math.floorDiv(low, key.step()) != Math.floorDiv(high, key.step())) {
                return false;
            }
        }
        for (Rollup.Measure measure : rollup.measures()) {
            if (measure.column().fieldId() == fieldId && measure.function() != Rollup.Function.COUNT) {
                return false;
            }
        }
        return true;
    }

    @Override
    public Reduction reduction() {
        return rollup != null ? new RolledUp(selection, rollup) : best != null ? best : new Reduction.None();
    }

    private static final class RolledUp implements Reduction {
        private final Reduction partials = new Reduction.None();
        private final RowFilter groups;

        RolledUp(PieceSelection selection, Rollup rollup) {
            groups = new RowFilter(selection.columns(), selection.filters(), List.of(), partials::add);
            if (!groups.rollUp(rollup)) {
                throw new IllegalStateException("A search came with a rollup that cannot be computed");
            }
        }

        @Override
        public void add(ColumnBatch selected) {
            groups.add(selected);
        }

        @Override
        public long sizeBytes() {
            return partials.sizeBytes();
        }

        @Override
        public List<ColumnBatch> take() {
            groups.flush();
            return partials.take();
        }
    }
}
