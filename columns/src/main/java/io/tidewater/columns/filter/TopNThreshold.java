package io.tidewater.columns.filter;

import io.tidewater.columns.vector.ColumnValues;
import io.tidewater.columns.vector.ValueRange;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * The threshold that a row must reach to be among the first of an ORDER BY with a LIMIT. It follows the best values of
 * a {@link TopN} so far, so that later rows which cannot make it are skipped.
 */
final class TopNThreshold {
    private static final int SPARE_BYTES = 256 << 10;

    private final TopN top;
    private final Queue<Long> best = new PriorityQueue<>();
    /** A row of lower rank has lost. */
    private long bar = Long.MIN_VALUE;

    private long keptRows;

    TopNThreshold(TopN top) {
        this.top = top;
    }

    TopN top() {
        return top;
    }

    boolean isOpenTo(ValueRange extent, boolean hasNulls) {
        return top.bestRankIn(extent) >= bar || (hasNulls && top.nullsFirst());
    }

    /** Whether it has kept far more rows than are wanted, as when they come from the worst to the best. */
    boolean keepsTooMany(long rowBytes) {
        return (keptRows - top.count()) * rowBytes > SPARE_BYTES;
    }

    /** From now on it keeps no row that would lose in the other, whose rows must all be entered here too. */
    void heed(TopNThreshold other) {
        bar = Math.max(bar, other.bar);
    }

    /** Enters {@code rows[0..count)}, keeps those that have not lost, and returns how many they are. */
    int narrow(ColumnValues values, int[] rows, int count) {
        // From the end, since the latest rows are the usual winners and tend to come last.
        for (int index = count - 1; index >= 0; index--) {
            long rank = rankOf(values, rows[index]);
            if (rank > bar) {
                best.add(rank);
                if (best.size() > top.count()) {
                    best.remove();
                }
                bar = best.size() == top.count() ? Math.max(bar, best.element()) : bar;
            }
        }
        int kept = 0;
        for (int index = 0; index < count; index++) {
            if (rankOf(values, rows[index]) >= bar) {
                rows[kept++] = rows[index];
            }
        }
        keptRows += kept;
        return kept;
    }

    private long rankOf(ColumnValues values, int row) {
        return values.nulls[row] ? top.rankOfNull() : top.rankOf(values.words[row]);
    }
}
