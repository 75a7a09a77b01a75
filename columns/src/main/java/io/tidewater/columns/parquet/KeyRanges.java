package io.tidewater.columns.parquet;

import io.tidewater.columns.vector.Values;
import io.tidewater.core.schema.Column;
import io.tidewater.spi.log.HotBatch;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Ranges of keys with about equally many of a seal's rows, as in a sample sort. Sorted one at a time, they make a file that is in one
 * order however large it is, so that a lookup reads one page of it. The sample decides only how even they are.
 */
final class KeyRanges {
    /** A range's number fits a byte. */
    static final int MAX_COUNT = 128;

    private final Values sample;

    /** The least key of each range but the first. */
    private final long[] bounds;

    KeyRanges(List<HotBatch> batches, Column key, int count) {
        sample = HotLoader.sample(batches, key);
        long[] words = sample.words.clone();
        int[] order = new int[sample.size];
        new RowSorter().sort(sample, order);
        bounds = IntStream.range(1, order.length == 0 ? 1 : count)
                .mapToLong(range -> words[order[range * order.length / count]])
                .toArray();
    }

    /** Gives the range of each key. */
    void find(Values keys, byte[] ranges) {
        boolean isBinary = Values.isBinary(keys.type);
        for (int row = 0; row < keys.size; row++) {
            ranges[row] = (byte) (isBinary ? ofSpan(keys, keys.words[row]) : ofNumber(keys.words[row]));
        }
    }

    /** The bounds are few, and a search would guess its branches wrong. */
    private int ofNumber(long word) {
        long range = bounds.length;
        for (long bound : bounds) {
            long difference = word - bound;
            // The sign of the true difference, also where this one has overflowed.
            range -= (difference ^ ((word ^ bound) & (difference ^ word))) >>> 63;
        }
        return (int) range;
    }

    private int ofSpan(Values keys, long span) {
        int low = 0;
        for (int high = bounds.length; low < high; ) {
            int middle = (low + high) >>> 1;
            if (keys.compareSpans(span, sample, bounds[middle]) >= 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
