package io.tidewater.columns.parquet;

import io.tidewater.columns.vector.Bytes;
import io.tidewater.columns.vector.ColumnValues;
import io.tidewater.columns.vector.ValueRange;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;

/**
 * Gives each row one key that sorts as its columns do, nulls first. Whole numbers whose spans fit 63 bits together are packed into
 * one. Any other key is a string of bytes. One thread uses it.
 */
final class SortKeys {
    /** More than any bound keeps of a text, so no read would gain from the rest. */
    private static final int MAX_TEXT_BYTES = ValueRange.MAX_TEXT_BYTES + 4;

    private final List<Column> order;
    private final PageDecoder decoder;
    private final ColumnValues[] columns;
    private final long[] least;
    private final int[] bits;
    private final boolean isPacked;

    /** @param extentOf gives the bounds of a field in all the rows */
    SortKeys(List<Column> order, IntFunction<ValueRange> extentOf, PageDecoder decoder) {
        this.order = order;
        this.decoder = decoder;
        columns = new ColumnValues[order.size()];
        least = new long[order.size()];
        bits = new int[order.size()];
        for (int index = 0; index < order.size(); index++) {
            columns[index] = new ColumnValues(false);
            bits[index] = Long.SIZE;
            if (extentOf.apply(order.get(index).fieldId()) instanceof ValueRange.Numbers(long lower, long upper)
                    && upper - lower >= 0) {
                least[index] = lower;
                bits[index] = Long.SIZE - Long.numberOfLeadingZeros(upper - lower + 1);
            }
        }
        isPacked = Arrays.stream(bits).sum() < Long.SIZE;
    }

    ColumnType type() {
        return isPacked ? ColumnType.BIGINT : ColumnType.BLOB;
    }

    /** Adds the keys of a page's rows. */
    void load(PageRun page, ColumnValues keys) throws IOException {
        for (int index = 0; index < columns.length; index++) {
            Column column = order.get(index);
            decoder.read(page, column.fieldId(), columns[index].reset(column.type()));
        }
        int first = keys.grow(page.rowCount());
        if (isPacked) {
            Arrays.fill(keys.words, first, keys.size, 0);
            for (int index = 0; index < columns.length; index++) {
                pack(columns[index], least[index], bits[index], keys.words, first);
            }
            return;
        }
        for (int row = 0; row < page.rowCount(); row++) {
            int start = keys.heap.at;
            for (ColumnValues column : columns) {
                spell(column, row, keys.heap);
            }
            keys.words[first + row] = ColumnValues.span(start, keys.heap.at - start);
        }
    }

    /** The least or the greatest of some keys, in a form that compares as unsigned bytes. */
    byte[] extreme(ColumnValues keys, boolean greatest) {
        long best = keys.words[0];
        for (int row = 1; row < keys.size; row++) {
            long word = keys.words[row];
            int order = isPacked ? Long.compare(word, best) : keys.compareSpans(word, best);
            best = order > 0 == greatest ? word : best;
        }
        if (!isPacked) {
            return keys.bytesOf(best);
        }
        byte[] bytes = new byte[Long.BYTES];
        Bytes.BIG_LONG.set(bytes, 0, best);
        return bytes;
    }

    /** @param bound from {@link #extreme} */
    boolean isAbove(ColumnValues keys, int row, byte[] bound) {
        long word = keys.words[row];
        if (isPacked) {
            return word > (long) Bytes.BIG_LONG.get(bound, 0);
        }
        int from = ColumnValues.offsetOf(word);
        return Arrays.compareUnsigned(keys.heap.array, from, from + ColumnValues.lengthOf(word), bound, 0, bound.length)
                > 0;
    }

    private static void pack(ColumnValues column, long least, int bits, long[] keys, int first) {
        for (int row = 0; row < column.size; row++) {
            keys[first + row] = keys[first + row] << bits | (column.nulls[row] ? 0 : column.words[row] - least + 1);
        }
    }

    /** A text ends with a zero byte, so its own bytes 0 and 1 are escaped by a 1. */
    private static void spell(ColumnValues column, int row, Bytes out) {
        out.reserve(2 * MAX_TEXT_BYTES + 2);
        out.array[out.at++] = (byte) (column.nulls[row] ? 0 : 1);
        long word = column.words[row];
        if (column.nulls[row]) {
            return;
        }
        if (!ColumnValues.isBinary(column.type)) {
            Bytes.BIG_LONG.set(out.array, out.at, word ^ Long.MIN_VALUE);
            out.at += Long.BYTES;
            return;
        }
        int from = ColumnValues.offsetOf(word);
        for (int at = from, end = from + Math.min(ColumnValues.lengthOf(word), MAX_TEXT_BYTES); at < end; at++) {
            byte next = column.heap.array[at];
            if (next == 0 || next == 1) {
                out.array[out.at++] = 1;
                next++;
            }
            out.array[out.at++] = next;
        }
        out.array[out.at++] = 0;
    }
}
