package io.tidewater.derived.search;

import io.tidewater.columns.filter.RowFilter;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.schema.Column;
import io.tidewater.derived.piece.PieceSelection;
import io.tidewater.derived.piece.Reduction;
import io.tidewater.derived.piece.RowBounds;
import io.tidewater.sql.extension.Searches;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.lucene.util.LongHeap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the hits that may be among a query's first: those that rank no lower than the last of the best so far, and those
 * without a value, which can stand at either end. The coordinator's own ORDER BY then settles ties.
 */
final class BestHits implements Reduction {
    private static final int BATCH_ROWS = 64;
    private static final long ALWAYS = Long.MAX_VALUE;
    private static final long TIDY_BYTES = 256 << 10;

    /** @param ranks by row; higher is better */
    private record Ranked(ColumnBatch rows, int[] kept, long[] ranks) {}

    private final List<Column> columns;
    private final Searches.Ranking ranking;
    private final @Nullable Search scorer;
    private final RowFilter filter;
    private final LongHeap bestRanks;
    private final Deque<Ranked> held = new ArrayDeque<>();
    private long heldBytes;

    /** @param scorer the search, if the ranking is by its score */
    BestHits(PieceSelection selection, Searches.Ranking ranking, @Nullable Search scorer) {
        this.columns = selection.columns();
        this.ranking = ranking;
        this.scorer = scorer;
        this.filter = new RowFilter(columns, selection.filters(), List.of(), _ -> {});
        this.bestRanks = new LongHeap(ranking.count());
    }

    private long leastRank() {
        return bestRanks.size() < ranking.count() ? Long.MIN_VALUE : bestRanks.top();
    }

    private boolean wants(long rank) {
        return rank > leastRank() || bestRanks.size() < ranking.count() || (ranking.keepsTies() && rank == leastRank());
    }

    boolean wantsAll() {
        return bestRanks.size() < ranking.count();
    }

    boolean wantsScore(double score) {
        return wants(Double.doubleToLongBits(score));
    }

    boolean mayWant(RowBounds bounds) {
        int fieldId = ranking.fieldId();
        return bounds.mayHaveNulls(fieldId)
                || wants(ranking.descending() ? bounds.high(fieldId) : ~bounds.low(fieldId));
    }

    @Override
    public int batchRows() {
        return BATCH_ROWS;
    }

    @Override
    public void add(ColumnBatch selected) {
        int[] rows = IntStream.range(0, selected.rowCount()).toArray();
        int count = filter.narrow(selected, rows, rows.length);
        ColumnVector values = selected.column(selected.indexOf(ranking.fieldId()));
        long[] ranks = new long[count];
        int kept = 0;
        for (int index = 0; index < count; index++) {
            boolean isNull = values.isNull(rows[index]);
            long rank = isNull ? ALWAYS : rankOf(values, rows[index]);
            if (isNull || (wants(rank) && bestRanks.insertWithOverflow(rank))) {
                rows[kept] = rows[index];
                ranks[kept++] = rank;
            }
        }
        held.add(new Ranked(selected, rows, Arrays.copyOf(ranks, kept)));
        heldBytes += selected.sizeBytes();
        if (heldBytes > TIDY_BYTES) {
            tidy();
        }
    }

    /** The bits of a score, which is never negative, are in its order. */
    private long rankOf(ColumnVector values, int row) {
        if (scorer != null) {
            return Double.doubleToLongBits(scorer.score(values.sliceAt(row)));
        }
        return ranking.descending() ? RowBounds.valueAt(values, row) : ~RowBounds.valueAt(values, row);
    }

    /** Leaves one batch, of the rows that are still in the running. */
    private void tidy() {
        long least = leastRank();
        BatchBuilder rows = new BatchBuilder(columns);
        LongStream.Builder ranks = LongStream.builder();
        for (Ranked batch = held.poll(); batch != null; batch = held.poll()) {
            for (int index = 0; index < batch.ranks.length; index++) {
                for (int column = 0; batch.ranks[index] >= least && column < columns.size(); column++) {
                    rows.column(column).addRows(batch.rows.column(column), batch.kept[index], batch.kept[index] + 1);
                }
            }
            Arrays.stream(batch.ranks).filter(rank -> rank >= least).forEach(ranks);
        }
        int[] all = IntStream.range(0, rows.rowCount()).toArray();
        held.add(new Ranked(rows.build(), all, ranks.build().toArray()));
        heldBytes = held.element().rows.sizeBytes();
    }

    /** A page ends once ties alone are too many to tidy away. */
    @Override
    public long sizeBytes() {
        return heldBytes > TIDY_BYTES ? Integer.MAX_VALUE : 0;
    }

    @Override
    public List<ColumnBatch> take() {
        tidy();
        ColumnBatch rows = held.remove().rows;
        heldBytes = 0;
        return rows.rowCount() == 0 ? List.of() : List.of(rows);
    }
}
