package io.tidewater.columns.rollup;

import io.tidewater.columns.vector.Bytes;
import io.tidewater.columns.vector.ColumnValues;
import io.tidewater.columns.vector.Columns;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBuilder;
import java.util.Arrays;
import java.util.List;

/** A {@link Rollup}'s measures for groups that are numbered from 0, however they were found. One thread uses it. */
final class Measures {
    /** The most groups that are written at a time. */
    static final int MAX_TAKEN = 2_048;

    private final List<State> states;
    private int[] rowCounts = new int[0];
    private long[] results = new long[0];

    Measures(List<Rollup.Measure> measures) {
        states = measures.stream().map(State::new).toList();
    }

    /** Adds {@code rows[index]} to {@code groupOf[index]}, for each index below {@code count}. */
    <E extends Exception> void add(Columns<E> columns, int[] rows, int[] groupOf, int count, int groupCount) throws E {
        rowCounts = rowCounts.length < groupCount
                ? Arrays.copyOf(rowCounts, grown(rowCounts.length, groupCount))
                : rowCounts;
        for (int index = 0; index < count; index++) {
            rowCounts[groupOf[index]]++;
        }
        for (State state : states) {
            state.reserve(groupCount);
            if (!state.measure.countsRows()) {
                state.add(columns.load(state.measure.column()), rows, groupOf, count);
            }
        }
    }

    /** The first length is exact, since a sorted rollup knows all its groups at once. */
    private static int grown(int length, int needed) {
        return Math.max(needed, 2 * length);
    }

    /** Whether a value was so large that a sum of {@link SortedRollup#MAX_ROWS} such might pass 38 digits. */
    boolean mayHaveOverflowed() {
        return states.stream().anyMatch(state -> state.topBits >>> 40 != 0);
    }

    /** Writes the groups {@code [from, to)} to the columns from {@code firstColumn} on, and clears them. */
    void take(int from, int to, BatchBuilder out, int firstColumn) {
        results = results.length < 2 * (to - from) ? new long[2 * (to - from)] : results;
        for (int index = 0; index < states.size(); index++) {
            State state = states.get(index);
            ColumnBuilder column = out.column(firstColumn + index);
            for (int first = from; first < to; first++) {
                int end = state.nextNull(first, to, rowCounts);
                if (end > first) {
                    state.finish(first, end, rowCounts, results);
                    ColumnValues.writeWords(results, end - first, column);
                }
                if (end < to) {
                    column.addNull();
                }
                first = end;
            }
            state.clear(from, to);
        }
        Arrays.fill(rowCounts, from, to, 0);
    }

    /**
     * One measure of every group. A sum of whole numbers is kept as the sums of their lowest 32 bits, their next 32,
     * and the rest.
     */
    private static final class State {
        private final Rollup.Measure measure;
        private final Rollup.Function function;
        private final boolean isFloating;
        private final boolean isWide;
        private final boolean usesLows;
        private final boolean usesHighs;
        private final boolean usesReals;
        /** Of values for MIN and MAX, and of nulls for the others. */
        private long[] counts = new long[0];

        private long[] lows = new long[0];
        private long[] highs = new long[0];
        private long[] tops = new long[0];
        private double[] reals = new double[0];
        /** The bits that the magnitude of any value's upper 64 has had. */
        private long topBits;

        State(Rollup.Measure measure) {
            this.measure = measure;
            this.function = measure.function();
            this.isFloating = measure.isFloating();
            this.isWide = function == Rollup.Function.SUM
                    && ColumnValues.isBinary(measure.column().type());
            this.usesReals = function == Rollup.Function.SUM && isFloating;
            this.usesLows = function != Rollup.Function.COUNT && !usesReals;
            this.usesHighs = usesLows && function != Rollup.Function.MIN && function != Rollup.Function.MAX;
        }

        void reserve(int groups) {
            if (counts.length < groups) {
                counts = Arrays.copyOf(counts, grown(counts.length, groups));
                lows = usesLows ? Arrays.copyOf(lows, counts.length) : lows;
                highs = usesHighs ? Arrays.copyOf(highs, counts.length) : highs;
                tops = isWide ? Arrays.copyOf(tops, counts.length) : tops;
                reals = usesReals ? Arrays.copyOf(reals, counts.length) : reals;
            }
        }

        void add(ColumnValues column, int[] rows, int[] groupOf, int count) {
            switch (function) {
                case COUNT -> countNulls(column, rows, groupOf, count);
                case SUM -> {
                    // A null's word is 0, which changes no sum.
                    countNulls(column, rows, groupOf, count);
                    if (isFloating) {
                        addReals(column, rows, groupOf, count);
                    } else if (isWide) {
                        addWides(column, rows, groupOf, count);
                    } else {
                        addWholes(column.words, rows, groupOf, count);
                    }
                }
                case SUM_OF_COUNTS -> addWholes(column.words, rows, groupOf, count);
                case MIN, MAX -> addExtremes(column, rows, groupOf, count);
            }
        }

        private void countNulls(ColumnValues column, int[] rows, int[] groupOf, int count) {
            for (int index = 0; column.hasNulls && index < count; index++) {
                if (column.nulls[rows[index]]) {
                    counts[groupOf[index]]++;
                }
            }
        }

        private void addWholes(long[] words, int[] rows, int[] groupOf, int count) {
            for (int index = 0; index < count; index++) {
                long word = words[rows[index]];
                lows[groupOf[index]] += word & 0xFFFF_FFFFL;
                highs[groupOf[index]] += word >> 32;
            }
        }

        private void addWides(ColumnValues column, int[] rows, int[] groupOf, int count) {
            for (int index = 0; index < count; index++) {
                if (!column.nulls[rows[index]]) {
                    int at = ColumnValues.offsetOf(column.words[rows[index]]);
                    long top = (long) Bytes.BIG_LONG.get(column.heap.array, at);
                    long word = (long) Bytes.BIG_LONG.get(column.heap.array, at + 8);
                    lows[groupOf[index]] += word & 0xFFFF_FFFFL;
                    highs[groupOf[index]] += word >>> 32;
                    tops[groupOf[index]] += top;
                    topBits |= top ^ top >> 63;
                }
            }
        }

        private void addReals(ColumnValues column, int[] rows, int[] groupOf, int count) {
            boolean single = isSingle();
            for (int index = 0; index < count; index++) {
                long word = column.words[rows[index]];
                reals[groupOf[index]] += single ? Float.intBitsToFloat((int) word) : Double.longBitsToDouble(word);
            }
        }

        private void addExtremes(ColumnValues column, int[] rows, int[] groupOf, int count) {
            boolean least = function == Rollup.Function.MIN;
            for (int index = 0; index < count; index++) {
                int group = groupOf[index];
                long word = isFloating ? flipped(canonical(column.words[rows[index]])) : column.words[rows[index]];
                if (!column.nulls[rows[index]]
                        && (counts[group]++ == 0 || (least ? word < lows[group] : word > lows[group]))) {
                    lows[group] = word;
                }
            }
        }

        /** Every NaN becomes the one that is greater than all numbers, as in DuckDB. Adding zero drops the sign of a zero. */
        private long canonical(long bits) {
            return isSingle()
                    ? Float.floatToIntBits(Float.intBitsToFloat((int) bits) + 0f)
                    : Double.doubleToLongBits(Double.longBitsToDouble(bits) + 0d);
        }

        /** Turns floating-point bits into a whole number of the same order, and back. */
        private long flipped(long bits) {
            return bits ^ (bits >> 63 & (isSingle() ? Integer.MAX_VALUE : Long.MAX_VALUE));
        }

        private boolean isSingle() {
            return measure.column().type().widthBytes() == 4;
        }

        /** The first of these groups that has no value, or {@code to}. */
        int nextNull(int from, int to, int[] rowCounts) {
            if (function == Rollup.Function.COUNT || function == Rollup.Function.SUM_OF_COUNTS) {
                return to;
            }
            boolean countsNulls = function == Rollup.Function.SUM;
            int group = from;
            while (group < to && counts[group] != (countsNulls ? rowCounts[group] : 0)) {
                group++;
            }
            return group;
        }

        /** Gives these groups' values as {@link ColumnValues#writeWords} takes them. */
        void finish(int from, int to, int[] rowCounts, long[] words) {
            for (int group = from, index = 0; group < to; group++, index++) {
                if (function == Rollup.Function.COUNT) {
                    words[index] = rowCounts[group] - counts[group];
                } else if (function == Rollup.Function.SUM_OF_COUNTS) {
                    words[index] = (highs[group] << 32) + lows[group];
                } else if (function != Rollup.Function.SUM) {
                    words[index] = isFloating ? flipped(lows[group]) : lows[group];
                } else if (isFloating) {
                    words[index] = Double.doubleToRawLongBits(reals[group]);
                } else {
                    long upper = highs[group] + (lows[group] >>> 32);
                    words[2 * index] = upper << 32 | (lows[group] & 0xFFFF_FFFFL);
                    words[2 * index + 1] = (upper >> 32) + (isWide ? tops[group] : 0);
                }
            }
        }

        void clear(int from, int to) {
            Arrays.fill(counts, from, to, 0);
            if (usesLows) {
                Arrays.fill(lows, from, to, 0);
            }
            if (usesHighs) {
                Arrays.fill(highs, from, to, 0);
            }
            if (isWide) {
                Arrays.fill(tops, from, to, 0);
            }
            if (usesReals) {
                Arrays.fill(reals, from, to, 0);
            }
        }
    }
}
