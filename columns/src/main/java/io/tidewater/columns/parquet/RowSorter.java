package io.tidewater.columns.parquet;

import io.tidewater.columns.vector.Bytes;
import io.tidewater.columns.vector.ColumnValues;
import java.util.Arrays;

/** A stable radix sort of row numbers by one column. It keeps its arrays for the next use. */
final class RowSorter {
    private static final int MAX_RADIX_BITS = 11;
    private static final int MIN_RADIX_ROWS = 48;
    /** Bytes are sorted this many at a time, with their count in the eighth. */
    private static final int DIGIT_BYTES = 7;
    /** Longer keys than this, with so long a prefix in common, stay in their order. */
    private static final int MAX_SORTED_BYTES = 1024;

    /** A key's leading bits above its row number. */
    private long[] packed = new long[0];

    /** Only for keys that take several rounds. Others are not needed once they are packed, and lend their own array. */
    private long[] spare = new long[0];

    private int[] ints = new int[0];

    /** Fills {@code order} with the rows of {@code keys}, least key first. It may overwrite the keys. */
    void sort(ColumnValues keys, int[] order) {
        if (!ColumnValues.isBinary(keys.type) && sortByCounting(keys, order)) {
            return;
        }
        packed = packed.length < keys.size ? new long[order.length] : packed;
        for (int row = 0; row < keys.size; row++) {
            order[row] = row;
        }
        sort(keys, order, 0, keys.size, 0);
    }

    /**
     * Sorts an order by the rows' groups, which are below {@code count}. Rows of one group keep their order.
     *
     * @return where each group starts, and where the last ends
     */
    int[] regroup(char[] groups, int count, int[] order, int rows) {
        int[] starts = new int[count + 1];
        for (int row = 0; row < rows; row++) {
            starts[groups[row] + 1]++;
        }
        boolean isOneGroup = rows == 0 || starts[groups[0] + 1] == rows;
        for (int group = 0; group < count; group++) {
            starts[group + 1] += starts[group];
        }
        if (!isOneGroup) {
            int[] next = starts.clone();
            int[] old = intsFor(order);
            System.arraycopy(order, 0, old, 0, rows);
            for (int index = 0; index < rows; index++) {
                order[next[groups[old[index]]]++] = old[index];
            }
        }
        return starts;
    }

    /** An array as long as the order, which is the caller's until the next sort. */
    int[] intsFor(int[] order) {
        ints = ints.length < order.length ? new int[order.length] : ints;
        return ints;
    }

    /** Whole numbers that span under two values for each row, as the IDs of devices do, take one pass with a counter for each value. */
    private boolean sortByCounting(ColumnValues keys, int[] order) {
        long[] words = keys.words;
        int rows = keys.size;
        long least = Long.MAX_VALUE;
        long greatest = Long.MIN_VALUE;
        for (int row = 0; row < rows; row++) {
            least = Math.min(least, words[row]);
            greatest = Math.max(greatest, words[row]);
        }
        if (Long.compareUnsigned(greatest - least, 2L * rows) >= 0) {
            return false;
        }
        int span = (int) (greatest - least) + 1;
        ints = ints.length < span ? new int[span + span / 8] : ints;
        int[] next = ints;
        Arrays.fill(next, 0, span, 0);
        for (int row = 0; row < rows; row++) {
            next[(int) (words[row] - least)]++;
        }
        for (int value = 0, start = 0; value < span; value++) {
            int count = next[value];
            next[value] = start;
            start += count;
        }
        for (int row = 0; row < rows; row++) {
            order[next[(int) (words[row] - least)]++] = row;
        }
        return true;
    }

    private void sort(ColumnValues keys, int[] order, int from, int to, int skippedBytes) {
        boolean binary = ColumnValues.isBinary(keys.type);
        long least = Long.MAX_VALUE;
        long greatest = Long.MIN_VALUE;
        for (int index = from; index < to; index++) {
            long word = keys.words[order[index]];
            long digit = binary ? digitOf(keys, word, skippedBytes) : word;
            packed[index] = digit;
            least = Math.min(least, digit);
            greatest = Math.max(greatest, digit);
        }
        if (least >= greatest) {
            if (binary && (least & 0xFF) > DIGIT_BYTES && skippedBytes < MAX_SORTED_BYTES) {
                sort(keys, order, from, to, skippedBytes + DIGIT_BYTES);
            }
            return;
        }
        int rowBits = BitPacking.bitsOf(keys.size);
        int keyBits = BitPacking.bitsOf(greatest - least);
        int droppedBits = Math.max(0, keyBits + rowBits - 63);
        for (int index = from; index < to; index++) {
            packed[index] = (packed[index] - least) >>> droppedBits << rowBits | order[index];
        }
        boolean lastRound = !binary && droppedBits == 0;
        if (!lastRound && spare.length < keys.size) {
            spare = new long[order.length];
        }
        boolean lends = lastRound && to - from == keys.size;
        long[] sorted = sortPacked(lends ? keys.words : spare, from, to, rowBits, keyBits - droppedBits);
        long rowMask = (1L << rowBits) - 1;
        for (int index = from; index < to; index++) {
            order[index] = (int) (sorted[index] & rowMask);
        }
        for (int start = from, end; !lastRound && start < to; start = end) {
            end = start + 1;
            while (end < to && (sorted[end] ^ sorted[start]) >>> rowBits == 0) {
                end++;
            }
            if (end - start > 1) {
                sort(keys, order, start, end, skippedBytes);
            }
        }
    }

    /** Returns whichever array ends up holding the sorted part. */
    private long[] sortPacked(long[] other, int from, int to, int rowBits, int keyBits) {
        if (to - from < MIN_RADIX_ROWS) {
            insertionSort(from, to, rowBits);
            return packed;
        }
        int maxRadixBits = Math.min(MAX_RADIX_BITS, BitPacking.bitsOf(to - from));
        int radixBits = Math.ceilDiv(keyBits, Math.ceilDiv(keyBits, maxRadixBits));
        long[] source = packed;
        long[] target = other;
        for (int shift = rowBits; shift < rowBits + keyBits; shift += radixBits) {
            scatter(source, target, from, to, shift, (1 << radixBits) - 1);
            long[] filled = target;
            target = source;
            source = filled;
        }
        return source;
    }

    private void insertionSort(int from, int to, int rowBits) {
        for (int next = from + 1; next < to; next++) {
            long moved = packed[next];
            int index = next;
            for (; index > from && packed[index - 1] >>> rowBits > moved >>> rowBits; index--) {
                packed[index] = packed[index - 1];
            }
            packed[index] = moved;
        }
    }

    private static void scatter(long[] source, long[] target, int from, int to, int shift, int mask) {
        int[] next = new int[mask + 1];
        for (int index = from; index < to; index++) {
            next[(int) (source[index] >>> shift) & mask]++;
        }
        for (int digit = 0, start = from; digit <= mask; digit++) {
            int count = next[digit];
            next[digit] = start;
            start += count;
        }
        for (int index = from; index < to; index++) {
            target[next[(int) (source[index] >>> shift) & mask]++] = source[index];
        }
    }

    private static long digitOf(ColumnValues keys, long span, int skippedBytes) {
        int left = Math.clamp(ColumnValues.lengthOf(span) - skippedBytes, 0, DIGIT_BYTES + 1);
        if (left == 0) {
            return Long.MIN_VALUE;
        }
        long bytes = (long) Bytes.BIG_LONG.get(keys.heap.array, ColumnValues.offsetOf(span) + skippedBytes);
        long mask = -1L << (8 * (8 - Math.min(left, DIGIT_BYTES)));
        return ((bytes & mask) | left) ^ Long.MIN_VALUE;
    }
}
