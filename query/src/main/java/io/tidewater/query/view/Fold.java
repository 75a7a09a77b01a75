package io.tidewater.query.view;

import java.util.Arrays;

/** What a {@link RadixRollup} makes of one column in each group. Each gives what the SQL aggregate of its name would. */
enum Fold {
    /** The value that all the group's rows share. */
    KEY,
    COUNT_ROWS,
    COUNT,
    SUM_OF_COUNTS,
    /** In 128 bits. */
    EXACT_SUM,
    FLOATING_SUM,
    MIN,
    MAX;

    /** Fills {@code out}, which holds a zero for each group. Rows are read in order, so no branch depends on a group's size. */
    void apply(Lane in, Groups groups, Lane out, boolean floating) {
        int[] groupOf = groups.ofRows();
        switch (this) {
            case KEY -> copy(in, groupOf, out);
            case COUNT_ROWS -> countRows(groups.rowCount(), groupOf, out);
            case COUNT -> count(in, groupOf, out);
            case SUM_OF_COUNTS -> sum(in, groupOf, out);
            case EXACT_SUM -> sumExactly(in, groupOf, out);
            case FLOATING_SUM -> sumFloating(in, groupOf, out);
            case MIN, MAX -> extremes(in, groupOf, out, this == MIN ? -1 : 1, floating);
        }
        if (this != COUNT_ROWS && this != COUNT && this != SUM_OF_COUNTS && !in.nulls.isEmpty()) {
            markGroupsOfNulls(in, groupOf, out);
        }
    }

    private static void copy(Lane in, int[] groupOf, Lane out) {
        for (int row = 0; row < in.size; row++) {
            out.words[groupOf[row]] = in.words[row];
        }
    }

    private static void countRows(int rowCount, int[] groupOf, Lane out) {
        for (int row = 0; row < rowCount; row++) {
            out.words[groupOf[row]]++;
        }
    }

    private static void count(Lane in, int[] groupOf, Lane out) {
        countRows(in.size, groupOf, out);
        in.nulls.stream().forEach(row -> out.words[groupOf[row]]--);
    }

    private static void sum(Lane in, int[] groupOf, Lane out) {
        for (int row = 0; row < in.size; row++) {
            out.words[groupOf[row]] += in.words[row];
        }
    }

    private static void sumExactly(Lane in, int[] groupOf, Lane out) {
        for (int row = 0; row < in.size; row++) {
            int group = groupOf[row];
            long low = out.words[group];
            long word = in.words[row];
            long sum = low + word;
            long carry = ((low & word) | ((low | word) & ~sum)) >>> 63;
            out.words[group] = sum;
            out.highs[group] += (in.isWide ? in.highs[row] : word >> 63) + carry;
        }
    }

    private static void sumFloating(Lane in, int[] groupOf, Lane out) {
        for (int row = 0; row < in.size; row++) {
            double sum = Double.longBitsToDouble(out.words[groupOf[row]]) + Double.longBitsToDouble(in.words[row]);
            out.words[groupOf[row]] = Double.doubleToRawLongBits(sum);
        }
    }

    private static void extremes(Lane in, int[] groupOf, Lane out, int direction, boolean floating) {
        // NaN is the greatest, as in DuckDB.
        long worst = floating
                ? Double.doubleToLongBits(direction < 0 ? Double.NaN : Double.NEGATIVE_INFINITY)
                : (direction < 0 ? Long.MAX_VALUE : Long.MIN_VALUE);
        Arrays.fill(out.words, 0, out.size, worst);
        for (int row = 0; row < in.size; row++) {
            long word = in.words[row];
            long best = out.words[groupOf[row]];
            int order = floating
                    ? Double.compare(Double.longBitsToDouble(word), Double.longBitsToDouble(best))
                    : Long.compare(word, best);
            if (direction * order > 0 && !in.nulls.get(row)) {
                out.words[groupOf[row]] = word;
            }
        }
    }

    private static void markGroupsOfNulls(Lane in, int[] groupOf, Lane out) {
        boolean[] hasValue = new boolean[out.size];
        for (int row = 0; row < in.size; row++) {
            hasValue[groupOf[row]] |= !in.nulls.get(row);
        }
        in.nulls.stream()
                .map(row -> groupOf[row])
                .filter(group -> !hasValue[group])
                .forEach(out.nulls::set);
    }
}
