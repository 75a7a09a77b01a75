package io.tidewater.columns.rollup;

import io.tidewater.columns.vector.ColumnValues;
import java.util.Arrays;

/**
 * Finds which rows have equal keys, and puts the groups in the order that a piece wants. Each row's keys and its number are
 * packed into one word. If the keys lie close together, a bit for each possible key tells their order; otherwise the words
 * are radix-sorted. One thread uses it, again and again.
 */
final class RadixGroups {
    private static final int MAX_DIGIT_BITS = 11;

    /** Up to 2 to this power of possible keys for each row, going through a bit for each is quicker than a sort. */
    private static final int MAX_SPARSENESS_BITS = 5;

    private long[] words = new long[0];
    private long[] spare = new long[0];
    private int[] rows = new int[0];
    private int[] groups = new int[0];
    private int[] rowOfGroup = new int[0];
    private int rowCount;
    private int rowBits;
    private int keyBits;
    private int count;

    /** How one key's values become small numbers: 0 for a null, and otherwise the distance from a base. */
    record Code(ColumnValues column, long base, int bits) {
        /**
         * The codes of values that agree above their lowest {@code alignBits} agree there too, and a null agrees with none.
         * There are 64 bits if the values lie too far apart.
         */
        static Code of(ColumnValues column, int alignBits) {
            long low = Long.MAX_VALUE;
            long high = Long.MIN_VALUE;
            for (int row = 0; row < column.size; row++) {
                if (!column.hasNulls || !column.nulls[row]) {
                    low = Math.min(low, column.words[row]);
                    high = Math.max(high, column.words[row]);
                }
            }
            if (low > high) {
                return new Code(column, 0, alignBits);
            }
            if (low < Long.MIN_VALUE / 4 || high > Long.MAX_VALUE / 4) {
                return new Code(column, 0, Long.SIZE);
            }
            long base = ((low >> alignBits) - 1) << alignBits;
            return new Code(column, base, Long.SIZE - Long.numberOfLeadingZeros(high - base));
        }
    }

    void reset(int rows) {
        rowCount = rows;
        rowBits = Integer.SIZE - Integer.numberOfLeadingZeros(rows);
        keyBits = 0;
        if (words.length < rows) {
            words = new long[rows + rows / 4];
            spare = new long[words.length];
            this.rows = new int[words.length];
            groups = new int[words.length];
            rowOfGroup = new int[words.length];
        }
        for (int row = 0; row < rows; row++) {
            words[row] = row;
        }
    }

    /**
     * Adds bits {@code [fromBit, toBit)} of a key's codes, as more significant than all so far.
     *
     * @return false if they do not fit
     */
    boolean add(Code code, int fromBit, int toBit) {
        int shift = rowBits + keyBits;
        if (code.bits == Long.SIZE || shift + toBit - fromBit >= Long.SIZE) {
            return false;
        }
        long mask = (1L << (toBit - fromBit)) - 1;
        long[] values = code.column.words;
        for (int row = 0; row < rowCount; row++) {
            words[row] |= ((values[row] - code.base) >>> fromBit & mask) << shift;
        }
        for (int row = 0; code.column.hasNulls && row < rowCount; row++) {
            words[row] &= code.column.nulls[row] ? ~(mask << shift) : -1;
        }
        keyBits += toBit - fromBit;
        return true;
    }

    void sort() {
        if (keyBits <= rowBits + MAX_SPARSENESS_BITS) {
            rankByBits();
            return;
        }
        int passes = Math.ceilDiv(keyBits, MAX_DIGIT_BITS);
        for (int pass = 0; pass < passes; pass++) {
            int digitBits = Math.ceilDiv(keyBits, passes);
            sortByDigit(rowBits + pass * digitBits, (1 << digitBits) - 1);
        }
        long[] sorted = words;
        int shift = rowBits;
        int group = -1;
        long previous = -1;
        for (int index = 0; index < rowCount; index++) {
            long key = sorted[index] >>> shift;
            group += (int) ((previous - key) >>> 63);
            rows[index] = (int) sorted[index] & ((1 << shift) - 1);
            groups[index] = group;
            rowOfGroup[group] = rows[index];
            previous = key;
        }
        count = group + 1;
    }

    /** A row's group is the number of keys below its own that occur. */
    private void rankByBits() {
        long[] keys = words;
        int shift = rowBits;
        int wordCount = 1 << Math.max(0, keyBits - 6);
        long[] present = spare.length >= wordCount ? spare : new long[wordCount];
        int[] before = rows.length >= wordCount ? rows : new int[wordCount];
        Arrays.fill(present, 0, wordCount, 0);
        for (int row = 0; row < rowCount; row++) {
            long key = keys[row] >>> shift;
            present[(int) (key >>> 6)] |= 1L << key;
        }
        count = 0;
        for (int word = 0; word < wordCount; word++) {
            before[word] = count;
            count += Long.bitCount(present[word]);
        }
        for (int row = 0; row < rowCount; row++) {
            long key = keys[row] >>> shift;
            int word = (int) (key >>> 6);
            int group = before[word] + Long.bitCount(present[word] & ((1L << key) - 1));
            groups[row] = group;
            rowOfGroup[group] = row;
        }
        for (int row = 0; row < rowCount; row++) {
            rows[row] = row;
        }
    }

    private void sortByDigit(int shift, int mask) {
        int[] next = new int[mask + 2];
        long[] from = words;
        long[] to = spare;
        for (int index = 0; index < rowCount; index++) {
            next[((int) (from[index] >>> shift) & mask) + 1]++;
        }
        for (int digit = 0; digit < mask; digit++) {
            next[digit + 1] += next[digit];
        }
        for (int index = 0; index < rowCount; index++) {
            to[next[(int) (from[index] >>> shift) & mask]++] = from[index];
        }
        words = to;
        spare = from;
    }

    int count() {
        return count;
    }

    /** By group, one of its rows. */
    int[] samples() {
        return rowOfGroup;
    }

    /** Every row once, in the order that keeps most accesses to the groups' states within the cache. */
    int[] rows() {
        return rows;
    }

    /** The group of each of {@link #rows}. Groups are numbered in order, from 0. */
    int[] groups() {
        return groups;
    }
}
