package io.tidewater.query.view;

/**
 * Finds which rows have equal keys by packing each row's keys and its number into one word and radix-sorting the words. That
 * also puts the groups in the order that a piece wants. One thread uses it, again and again.
 */
final class Groups {
    private static final int MAX_DIGIT_BITS = 11;

    private long[] words = new long[0];
    private long[] spare = new long[0];
    private int[] groupOfRow = new int[0];
    private int rowCount;
    private int rowBits;
    private int keyBits;
    private int count;

    /** How one key's values become small numbers: 0 for a null, and otherwise the distance from a base. */
    record Code(Lane lane, long base, int bits) {
        /**
         * The codes of values that agree above their lowest {@code alignBits} agree there too, and a null agrees with none.
         * There are 64 bits if the values lie too far apart.
         */
        static Code of(Lane lane, int alignBits) {
            long low = Long.MAX_VALUE;
            long high = Long.MIN_VALUE;
            for (int from = lane.nulls.nextClearBit(0); from < lane.size; ) {
                int nextNull = lane.nulls.nextSetBit(from);
                int to = nextNull < 0 ? lane.size : nextNull;
                for (int row = from; row < to; row++) {
                    low = Math.min(low, lane.words[row]);
                    high = Math.max(high, lane.words[row]);
                }
                from = lane.nulls.nextClearBit(to);
            }
            if (low > high) {
                return new Code(lane, 0, alignBits);
            }
            if (low < Long.MIN_VALUE / 4 || high > Long.MAX_VALUE / 4) {
                return new Code(lane, 0, Long.SIZE);
            }
            long base = ((low >> alignBits) - 1) << alignBits;
            return new Code(lane, base, Long.SIZE - Long.numberOfLeadingZeros(high - base));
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
        long[] values = code.lane.words;
        for (int row = 0; row < rowCount; row++) {
            words[row] |= ((values[row] - code.base) >>> fromBit & mask) << shift;
        }
        for (int row = code.lane.nulls.nextSetBit(0); row >= 0; row = code.lane.nulls.nextSetBit(row + 1)) {
            words[row] &= ~(mask << shift);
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
            groupOfRow[(int) words[index] & ((1 << rowBits) - 1)] = count - 1;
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

    int rowCount() {
        return rowCount;
    }

    /** By row, its group. Groups are numbered in order, from 0. */
    int[] ofRows() {
        return groupOfRow;
    }
}
