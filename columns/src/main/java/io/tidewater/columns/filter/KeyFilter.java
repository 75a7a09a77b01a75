package io.tidewater.columns.filter;

import io.tidewater.columns.vector.ColumnValues;
import io.tidewater.columns.vector.Columns;
import io.tidewater.columns.vector.ValueRange;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.LongStream;

/**
 * Passes all rows that have one of some primary keys, and few others. It passes all of any key's rows or none. Nobody changes the
 * arrays.
 *
 * @param columns those of the primary key, none with nulls
 * @param bloom a Bloom filter of the keys, each of which sets four bits of one word
 * @param points for a few keys, their values in the first two columns, in order. Pages that can hold none are not read. It is
 *     empty unless both columns are whole numbers, and has a lone column twice
 */
public record KeyFilter(List<Column> columns, long[] bloom, long[] points) {
    private static final int MAX_POINTS = 1 << 15;
    private static final int KEYS_PER_WORD = 4;

    /** Whether rows may pass, given the extent of each field ID. */
    boolean mayMatch(IntFunction<ValueRange> extents) {
        if (points.length == 0
                || !(extents.apply(columns.getFirst().fieldId()) instanceof ValueRange.Numbers first)
                || !(extents.apply(secondOf(columns).fieldId()) instanceof ValueRange.Numbers second)) {
            return true;
        }
        for (int at = search(first.lower(), Long.MIN_VALUE);
                at < points.length && points[at] <= first.upper();
                at += 2) {
            if (points[at + 1] >= second.lower() && points[at + 1] <= second.upper()) {
                return true;
            }
        }
        return false;
    }

    /** The place of the first point that is not below this one. */
    private int search(long first, long second) {
        int low = 0;
        for (int high = points.length / 2; low < high; ) {
            int middle = (low + high) >>> 1;
            if (points[2 * middle] < first || (points[2 * middle] == first && points[2 * middle + 1] < second)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return 2 * low;
    }

    private static <T> T secondOf(List<T> columns) {
        return columns.get(Math.min(1, columns.size() - 1));
    }

    private static long hashOf(List<ColumnValues> key, int row) {
        long hash = 0;
        for (int index = 0; index < key.size(); index++) {
            ColumnValues values = key.get(index);
            hash = mix(hash, ColumnValues.isBinary(values.type) ? values.hashOf(values.words[row]) : values.words[row]);
        }
        return hash;
    }

    public static long mix(long hash, long word) {
        long product = (hash ^ word) * ColumnValues.GOLDEN_RATIO;
        return (product ^ product >>> 32) * ColumnValues.GOLDEN_RATIO;
    }

    private static int wordOf(long hash, int wordCount) {
        return (int) (((hash >>> 32) * wordCount) >>> 32);
    }

    private static long bitsOf(long hash) {
        return 1L << (hash >>> 8) | 1L << (hash >>> 14) | 1L << (hash >>> 20) | 1L << (hash >>> 26);
    }

    /** One thread's use of a filter. */
    static final class Probe {
        final KeyFilter filter;
        private final List<ColumnValues> key;
        private long[] hashes = new long[0];

        Probe(KeyFilter filter) {
            this.filter = filter;
            key = filter.columns.stream().map(_ -> new ColumnValues(true)).toList();
        }

        /** Keeps those of {@code rows[0..count)} that pass, and returns how many they are. */
        <E extends Exception> int narrow(Columns.Loader<E> source, int[] rows, int count) throws E {
            hashes = hashes.length < count ? new long[count] : hashes;
            Arrays.fill(hashes, 0, count, 0);
            for (int column = 0; column < key.size(); column++) {
                ColumnValues values = Columns.of(source, key.get(column)).load(filter.columns.get(column));
                boolean isBinary = ColumnValues.isBinary(values.type);
                for (int index = 0; index < count; index++) {
                    long word = values.words[rows[index]];
                    hashes[index] = mix(hashes[index], isBinary ? values.hashOf(word) : word);
                }
            }
            int kept = 0;
            for (int index = 0; index < count; index++) {
                long hash = hashes[index];
                if ((bitsOf(hash) & ~filter.bloom[wordOf(hash, filter.bloom.length)]) == 0 && isAtPoint(rows[index])) {
                    rows[kept++] = rows[index];
                }
            }
            return kept;
        }

        /** Any other key could have rows in pages that are not read. */
        private boolean isAtPoint(int row) {
            long[] points = filter.points;
            long first = key.getFirst().words[row];
            long second = secondOf(key).words[row];
            int at = filter.search(first, second);
            return points.length == 0 || (at < points.length && points[at] == first && points[at + 1] == second);
        }
    }

    /** It takes 8 bytes of heap for each key, and the filter 2. One thread uses it. */
    public static final class Builder {
        private final List<Column> columns;
        private final List<ColumnValues> key;
        private final LongStream.Builder hashes = LongStream.builder();
        private final List<long[]> points = new ArrayList<>();
        private final boolean takesPoints;
        private int count;

        /** The columns by which files are ordered should come first. */
        public Builder(List<Column> columns) {
            this.columns = columns;
            key = columns.stream().map(_ -> new ColumnValues(true)).toList();
            takesPoints = columns.stream().limit(2).allMatch(column -> ColumnValues.isIntegral(column.type()));
        }

        /** The batch starts with the key's columns. */
        public void add(ColumnBatch batch) {
            for (int index = 0; index < key.size(); index++) {
                key.get(index).reset(columns.get(index).type()).add(batch.column(index), 0, batch.rowCount());
            }
            count += batch.rowCount();
            for (int row = 0; row < batch.rowCount(); row++) {
                hashes.add(hashOf(key, row));
                if (takesPoints && count <= MAX_POINTS) {
                    points.add(new long[] {key.getFirst().words[row], secondOf(key).words[row]});
                }
            }
        }

        /** Call it once. */
        public KeyFilter build() {
            long[] bloom = new long[count / KEYS_PER_WORD + 1];
            hashes.build().forEach(hash -> bloom[wordOf(hash, bloom.length)] |= bitsOf(hash));
            return new KeyFilter(
                    columns,
                    bloom,
                    count > MAX_POINTS
                            ? new long[0]
                            : points.stream()
                                    .sorted(Arrays::compare)
                                    .flatMapToLong(Arrays::stream)
                                    .toArray());
        }
    }
}
