package io.tidewater.columns.filter;

import io.tidewater.columns.vector.Extent;
import io.tidewater.columns.vector.Values;
import java.util.PriorityQueue;
import java.util.Queue;

/** Follows the best values of a {@link Top} so far, and so tells which further rows cannot be among the first. */
final class Contest {
    private static final int SPARE_BYTES = 256 << 10;

    private final Top top;
    private final Queue<Long> best = new PriorityQueue<>();
    /** A row of lower rank has lost. */
    private long bar = Long.MIN_VALUE;

    private long keptRows;

    Contest(Top top) {
        this.top = top;
    }

    Top top() {
        return top;
    }

    boolean isOpenTo(Extent extent, boolean hasNulls) {
        return top.bestRankIn(extent) >= bar || (hasNulls && top.nullsFirst());
    }

    /** Whether it has kept far more rows than are wanted, as when they come from the worst to the best. */
    boolean keepsTooMany(long rowBytes) {
        return (keptRows - top.count()) * rowBytes > SPARE_BYTES;
    }

    /** From now on it keeps no row that would lose in the other, whose rows must all be entered here too. */
    void heed(Contest other) {
        bar = Math.max(bar, other.bar);
    }

    /** Enters {@code rows[0..count)}, keeps those that have not lost, and returns how many they are. */
    int narrow(Values values, int[] rows, int count) {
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

    private long rankOf(Values values, int row) {
        return values.nulls[row] ? top.rankOfNull() : top.rankOf(values.words[row]);
    }
}
