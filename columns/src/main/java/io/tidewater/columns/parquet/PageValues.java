package io.tidewater.columns.parquet;

import io.tidewater.columns.vector.Bytes;
import io.tidewater.columns.vector.ColumnValues;
import java.util.Arrays;

/** One page's values in their sorted order, which is little enough to stay in a core's nearest cache. */
final class PageValues {
    static final int MAX_ROWS = 1 << 12;

    /** The values, without the nulls. */
    final long[] words = new long[MAX_ROWS];

    /** If there are nulls, a bit for each row that has a value. */
    final long[] defined = new long[MAX_ROWS / 64];

    int rows;
    int count;

    /** Takes the rows {@code order[from..to)}. */
    void gather(ColumnValues column, int[] order, int from, int to) {
        long[] source = column.words;
        long[] target = words;
        for (int index = from; index < to; index++) {
            target[index - from] = source[order[index]];
        }
        rows = to - from;
        count = column.hasNulls ? dropNulls(column.nulls, order, from) : rows;
    }

    private int dropNulls(boolean[] nulls, int[] order, int from) {
        Arrays.fill(defined, -1);
        defined[(rows - 1) >>> 6] = -1L >>> -rows;
        int kept = 0;
        for (int start = 0; start < rows; ) {
            int end = nextNull(nulls, order, from, start);
            System.arraycopy(words, start, words, kept, end - start);
            kept += end - start;
            if (end < rows) {
                defined[end >>> 6] &= ~(1L << end);
            }
            start = end + 1;
        }
        return kept;
    }

    /** Drops the words of the rows that have a bit set in {@code flags}, where the first row's are at {@code from}. */
    void dropFlagged(long[] flags, int from, int bit) {
        long[] values = words;
        int kept = 0;
        for (int start = 0; start < rows; start += Long.SIZE) {
            long present = 0;
            for (int row = start, end = Math.min(rows, start + Long.SIZE); row < end; row++) {
                long isPresent = ~flags[from + row] >>> bit & 1;
                present |= isPresent << row;
                values[kept] = values[row];
                kept += (int) isPresent;
            }
            defined[start >>> 6] = present;
        }
        count = kept;
    }

    /** A null's word is 0, which spares most rows a second random read. */
    private int nextNull(boolean[] nulls, int[] order, int from, int start) {
        long[] values = words;
        for (int row = start, end = rows; row < end; row++) {
            if (values[row] == 0 && nulls[order[from + row]]) {
                return row;
            }
        }
        return rows;
    }

    /** Definition levels are one repeated run or one bit-packed run, after their length. */
    void writeLevels(Bytes out) {
        int start = out.at;
        out.writeInt(0);
        if (count == rows) {
            out.writeVarint((long) rows << 1);
            out.write(1);
        } else {
            int groups = Math.ceilDiv(rows, 8);
            out.writeVarint(groups << 1 | 1);
            int end = out.at + groups;
            BitPacking.pack(defined, 0, Math.ceilDiv(rows, 64), 0, 64, out);
            out.at = end;
        }
        Bytes.INT.set(out.array, start, out.at - start - 4);
    }
}
