package io.tidewater.columns.parquet;

import io.tidewater.columns.vector.ColumnValues;
import java.io.IOException;
import java.util.BitSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * As many rows as are sorted in memory at once. They are loaded one column at a time.
 *
 * @param encodedBytes about what they take once encoded. The writer does not rely on it
 * @param heapBytes that, with the arrays for sorting and the copies of one column's text
 * @param ordering null if the rows are all to be written, in order of their key
 */
record Slice(
        int rowCount,
        long encodedBytes,
        long heapBytes,
        Supplier<Loader> open,
        @Nullable Ordering ordering) {
    /** What the writer's arrays take for each row. */
    static final int ROW_BYTES = 48;

    interface Loader {
        /**
         * Adds the field's value in each row, in the same order for every field. It adds a part at a time, and then
         * runs {@code afterPart}.
         */
        void load(int fieldId, ColumnValues into, Runnable afterPart) throws IOException;
    }

    interface Ordering {
        /** Gives each row a value to be sorted by, and returns the rows that another slice writes. */
        BitSet loadKeys(ColumnValues into) throws IOException;
    }

    Slice(int rowCount, long encodedBytes, long heapBytes, Supplier<Loader> open) {
        this(rowCount, encodedBytes, heapBytes, open, null);
    }

    Slice orderedBy(Ordering keys) {
        return new Slice(rowCount, encodedBytes, heapBytes, open, keys);
    }

    /** A lower limit that needs about as many slices, so that the last is not a scrap. */
    static long evenLimit(long totalBytes, long maxBytes) {
        long even = totalBytes / Math.max(1, Math.ceilDiv(totalBytes, maxBytes));
        return Math.min(maxBytes, even + even / 16);
    }
}
