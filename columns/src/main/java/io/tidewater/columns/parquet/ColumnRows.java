package io.tidewater.columns.parquet;

import io.tidewater.columns.vector.ColumnValues;
import java.util.stream.IntStream;

/** One column of sorted rows, as a {@link ChunkEncoder} takes it. Rows are named by their places in the sorted order. */
interface ColumnRows {
    /** It has the type, and the heap that the words of long values point into. */
    ColumnValues values();

    /** Takes one page. Its words may be codes, of which equal ones stand for equal values. */
    void gather(int from, int to, PageValues page);

    boolean hasValue(int from, int to);

    /** Every code fits so many bits. */
    default int codeBits() {
        return Long.SIZE;
    }

    /** Turns codes into values. */
    default void widen(long[] words, int count) {}

    /** Whether these whole numbers are few and far apart, so that a dictionary beats their differences. */
    default boolean isOnGrid() {
        return false;
    }

    record Ordered(ColumnValues values, int[] order) implements ColumnRows {
        @Override
        public void gather(int from, int to, PageValues page) {
            page.gather(values, order, from, to);
        }

        @Override
        public boolean hasValue(int from, int to) {
            return IntStream.range(from, to).anyMatch(index -> !values.nulls[order[index]]);
        }
    }
}
