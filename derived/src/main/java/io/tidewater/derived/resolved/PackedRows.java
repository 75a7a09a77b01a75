package io.tidewater.derived.resolved;

import io.tidewater.columns.filter.KeyFilter;
import io.tidewater.core.Cut;
import io.tidewater.spi.table.AddedRanks;
import java.util.Arrays;

/**
 * Rows side by side in one array, each known by where it starts. One thread at a time changes it.
 *
 * <pre>
 * head | position | version | time, and the other words of the key | the words of its other values | log
 * </pre>
 *
 * The head has the row's length, its key's length, its partition, whether an edit has added it, and whether a DELETE hides it.
 * Only an added row has a log, which rises to that of its {@link AddedRanks} as it wins. {@link RowPacker} makes the rest.
 */
final class PackedRows {
    static final int POSITION = 1;
    static final int VERSION = 2;
    static final int TIME = 3;

    /** Enough for a row of 64 MiB. */
    private static final int LENGTH_BITS = 23;

    private static final int LENGTH_MASK = (1 << LENGTH_BITS) - 1;

    private static final long ADDED = 1L << 62;

    long[] words = new long[0];
    int end;

    static long head(int length, int keyLength, int partition, boolean isAdded, boolean isHidden) {
        return length
                | (long) keyLength << LENGTH_BITS
                | (long) partition << (2 * LENGTH_BITS)
                | (isAdded ? ADDED : 0)
                | (isHidden ? Long.MIN_VALUE : 0);
    }

    int length(int row) {
        return (int) words[row] & LENGTH_MASK;
    }

    int partition(int row) {
        return (int) ((words[row] & (ADDED - 1)) >>> (2 * LENGTH_BITS));
    }

    private boolean isAdded(int row) {
        return (words[row] & ADDED) != 0;
    }

    private long log(int row) {
        return isAdded(row) ? words[row + length(row) - 1] : partition(row);
    }

    /** If so, it must meet its key's winner only after all other rows have. */
    boolean floats(int row, AddedRanks ranks) {
        return isAdded(row) && position(row) > ranks.floatsAfter();
    }

    /** The log that this row has once it has beaten the other. */
    long logAfter(int row, PackedRows others, int other) {
        return words[row + VERSION] == others.words[other + VERSION] ? Math.max(log(row), others.log(other)) : log(row);
    }

    void raiseLog(int row, long log) {
        if (isAdded(row)) {
            words[row + length(row) - 1] = log;
        }
    }

    boolean isHidden(int row) {
        return words[row] < 0;
    }

    long position(int row) {
        return words[row + POSITION];
    }

    long time(int row) {
        return words[row + TIME];
    }

    boolean isWithin(int row, long[] positions) {
        return position(row) <= Cut.at(positions, partition(row));
    }

    long hash(int row) {
        long hash = 0;
        for (int word = row + TIME, keyEnd = keyEnd(row); word < keyEnd; word++) {
            hash = KeyFilter.mix(hash, words[word]);
        }
        return hash;
    }

    boolean hasKeyOf(int row, PackedRows others, int other) {
        return Arrays.equals(words, row + TIME, keyEnd(row), others.words, other + TIME, others.keyEnd(other));
    }

    /** Above 0 if this row outranks the other, and 0 only if it is the same row. One must be their key's winner so far. */
    int compareRank(int row, PackedRows others, int other, AddedRanks ranks) {
        int order = Long.compare(words[row + VERSION], others.words[other + VERSION]);
        if (order == 0 && isAdded(row) != others.isAdded(other)) {
            return isAdded(row)
                    ? -others.compareRank(other, this, row, ranks)
                    : log(row) >= others.log(other)
                                    && ranks.turnOf(partition(row), position(row)) >= others.position(other)
                            ? 1
                            : -1;
        }
        order = order != 0 ? order : Integer.compare(partition(row), others.partition(other));
        return order != 0 ? order : Long.compare(position(row), others.position(other));
    }

    /** Returns where the copy starts. */
    int add(PackedRows others, int other) {
        int length = others.length(other);
        reserve(length);
        System.arraycopy(others.words, other, words, end, length);
        end += length;
        return end - length;
    }

    void reserve(int count) {
        if (words.length - end < count) {
            words = Arrays.copyOf(words, Math.max(end + count, end + end / 2));
        }
    }

    PackedRows trim() {
        words = Arrays.copyOf(words, end);
        return this;
    }

    long sizeBytes() {
        return (long) Long.BYTES * words.length;
    }

    private int keyEnd(int row) {
        return row + TIME + ((int) (words[row] >>> LENGTH_BITS) & LENGTH_MASK);
    }
}
