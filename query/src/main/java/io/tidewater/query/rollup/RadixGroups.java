package io.tidewater.query.rollup;

import io.tidewater.query.column.Values;
import java.util.Arrays;

/**
 * Finds which rows have equal keys by packing each row's keys and its number into one word and radix-sorting the words. That
 * also puts the groups in the order that a piece wants. One thread uses it, again and again.
 */
final class RadixGroups {
    private static final int MAX_DIGIT_BITS = 11;

    private long[] words = new long[0];
    private long[] spare = new long[0];
    private int[] groupOfRow = new int[0];
    private int[] rowOfGroup = new int[0];
    private int rowCount;
    private int rowBits;
    private int keyBits;
    private int count;

    /** How one key's values become small numbers: 0 for a null, and otherwise the distance from a base. */
    record Code(Values column, long base, int bits) {
        /**
         * The codes of values that agree above their lowest {@code alignBits} agree there too, and a null agrees with none.
         * There are 64 bits if the values lie too far apart.
         */
        static Code of(Values column, int alignBits) {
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
            groupOfRow = new int[words.length];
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
        int passes = Math.ceilDiv(keyBits, MAX_DIGIT_BITS);
        for (int pass = 0; pass < passes; pass++) {
            int digitBits = Math.ceilDiv(keyBits, passes);
            sortByDigit(rowBits + pass * digitBits, (1 << digitBits) - 1);
        }
        count = 0;
        long previous = -1;
        for (int index = 0; index < rowCount; index++) {
            long key = words[index] >>> rowBits;
            count += Long.signum(key - previous);
            int row = (int) words[index] & ((1 << rowBits) - 1);
            groupOfRow[row] = count - 1;
            rowOfGroup[count - 1] = row;
            previous = key;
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

    /** A row of each of the groups {@code [from, to)}. */
    int[] samples(int from, int to) {
        return Arrays.copyOfRange(rowOfGroup, from, to);
    }

    /** By row, its group. Groups are numbered in order, from 0. */
    int[] ofRows() {
        return groupOfRow;
    }
}
