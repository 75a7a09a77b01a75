package io.tidewater.query.view;

import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnBuilder;
import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.schema.ColumnType;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.BitSet;

/** One column of many batches in plain arrays, for a {@link RadixRollup}. One thread uses it, again and again. */
final class Lane {
    /** Each row's value: a whole number, the low half of a wide decimal, or the bits of a double. A null is 0. */
    long[] words = new long[0];

    /** The high halves, if {@link #isWide}. */
    long[] highs = new long[0];

    final BitSet nulls = new BitSet();
    boolean isWide;
    int size;

    private int[] ints = new int[0];
    private long[] pairs = new long[0];

    static boolean isFloating(ColumnType type) {
        return type.kind() == ColumnType.Kind.REAL || type.kind() == ColumnType.Kind.DOUBLE;
    }

    /** Whether its values fit one word, in which whole numbers keep their order. */
    static boolean isOneWord(ColumnType type) {
        return type.widthBytes() == Integer.BYTES || type.widthBytes() == Long.BYTES;
    }

    void reset(int rowCount, boolean wide) {
        isWide = wide;
        size = 0;
        nulls.clear();
        words = words.length < rowCount ? new long[rowCount + rowCount / 4] : words;
        highs = wide && highs.length < rowCount ? new long[words.length] : highs;
    }

    void addNulls(int count) {
        nulls.set(size, size + count);
        addZeros(count);
    }

    void addZeros(int count) {
        Arrays.fill(words, size, size + count, 0);
        if (isWide) {
            Arrays.fill(highs, size, size + count, 0);
        }
        size += count;
    }

    /** The source has the lane's type, or one that widens to it. */
    void add(ColumnVector source, int from, int count) {
        int width = source.type().widthBytes();
        long offset = source.valuesOffset() + (long) from * width;
        if (width == Long.BYTES) {
            MemorySegment.copy(source.bytes(), ColumnBatch.LONG, offset, words, size, count);
        } else if (width == Integer.BYTES) {
            addNarrow(source, offset, count);
        } else {
            addWide(source.bytes(), offset, count);
        }
        for (int row = size; isWide && width <= Long.BYTES && row < size + count; row++) {
            highs[row] = words[row] >> 63;
        }
        for (int row = source.nextNull(from); row < from + count; row = source.nextNull(row + 1)) {
            nulls.set(size + row - from);
            words[size + row - from] = 0;
            if (isWide) {
                highs[size + row - from] = 0;
            }
        }
        size += count;
    }

    private void addNarrow(ColumnVector source, long offset, int count) {
        ints = ints.length < count ? new int[count] : ints;
        MemorySegment.copy(source.bytes(), ColumnBatch.INT, offset, ints, 0, count);
        if (source.type().kind() == ColumnType.Kind.REAL) {
            for (int row = 0; row < count; row++) {
                words[size + row] = Double.doubleToRawLongBits(Float.intBitsToFloat(ints[row]));
            }
        } else {
            for (int row = 0; row < count; row++) {
                words[size + row] = ints[row];
            }
        }
    }

    private void addWide(MemorySegment bytes, long offset, int count) {
        pairs = pairs.length < 2 * count ? new long[2 * count] : pairs;
        MemorySegment.copy(bytes, ColumnBatch.LONG, offset, pairs, 0, 2 * count);
        for (int row = 0; row < count; row++) {
            words[size + row] = pairs[2 * row];
            highs[size + row] = pairs[2 * row + 1];
        }
    }

    /** Adds rows {@code [first, end)} to a column. */
    void writeTo(ColumnBuilder out, int first, int end) {
        for (int from = first; from < end; from++) {
            int nextNull = nulls.nextSetBit(from);
            int to = nextNull < 0 ? end : Math.min(end, nextNull);
            if (to > from) {
                out.addValues(inBatchLayout(out.column().type(), from, to - from), 0, to - from);
            }
            if (to < end) {
                out.addNull();
            }
            from = to;
        }
    }

    /** Batches are little-endian, as is every machine for which DuckDB is built. */
    private MemorySegment inBatchLayout(ColumnType type, int from, int count) {
        if (isWide) {
            pairs = pairs.length < 2 * count ? new long[2 * count] : pairs;
            for (int row = 0; row < count; row++) {
                pairs[2 * row] = words[from + row];
                pairs[2 * row + 1] = highs[from + row];
            }
            return MemorySegment.ofArray(pairs);
        }
        if (type.widthBytes() == Long.BYTES) {
            return MemorySegment.ofArray(words).asSlice((long) from * Long.BYTES);
        }
        ints = ints.length < count ? new int[count] : ints;
        boolean floating = isFloating(type);
        for (int row = 0; row < count; row++) {
            long word = words[from + row];
            ints[row] = floating ? Float.floatToIntBits((float) Double.longBitsToDouble(word)) : (int) word;
        }
        return MemorySegment.ofArray(ints);
    }
}
