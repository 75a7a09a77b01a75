package io.tidewater.columns.parquet;

import io.tidewater.columns.vector.ColumnValues;
import io.tidewater.columns.vector.ValueRange;
import java.util.Arrays;
import java.util.BitSet;

/** Numbers the distinct values of a column chunk, page by page, if they are few. It keeps its arrays for the next chunk. */
final class Dictionary {
    /** The table then stays in a core's own cache, and a lookup reads a small dictionary page. */
    static final int MAX_ENTRIES = 1 << 14;

    static final int MAX_VALUE_BYTES = 256;

    private static final int SLOT_BITS = 16;
    private static final int SLOT_MASK = (1 << SLOT_BITS) - 1;
    private static final int MAX_BYTES = 256 << 10;

    /** An entry's number plus one, or 0. */
    private final char[] slots = new char[1 << SLOT_BITS];

    final long[] entries = new long[MAX_ENTRIES];
    int size;

    /** The entry of each value that has been added. */
    private char[] numbers = new char[0];

    int valueCount;
    private int maxSize;
    private int entryBytes;

    /** Whether each word is its own slot. */
    private boolean isDirect;

    /** Starts on a chunk of this many rows, whose words fit so many bits. */
    void reset(int rows, int wordBits) {
        isDirect = wordBits <= SLOT_BITS;
        Arrays.fill(slots, 0, 1 << Math.min(wordBits, SLOT_BITS), (char) 0);
        numbers = numbers.length < rows ? new char[rows] : numbers;
        maxSize = Math.min(MAX_ENTRIES, rows / 4);
        size = 0;
        valueCount = 0;
        entryBytes = 0;
    }

    /** Adds {@code words[0..count)}, or gives up. */
    boolean add(ColumnValues column, long[] words, int count) {
        boolean fits = ColumnValues.isBinary(column.type)
                ? addSpans(column, words, count)
                : isDirect ? addCodes(words, count) : addWords(words, count);
        valueCount += count;
        return fits;
    }

    /** Gives the entries' numbers for {@code count} values, from this one on. */
    void numbersOf(int first, int count, long[] into) {
        for (int index = 0; index < count; index++) {
            into[index] = numbers[first + index];
        }
    }

    /** The bounds of those values. Comparing strings is dear, so each entry is compared once. */
    ValueRange extentOf(ColumnValues column, int first, int count) {
        if (count > 0 && ColumnValues.isWhole(column.type)) {
            long least = Long.MAX_VALUE;
            long greatest = Long.MIN_VALUE;
            for (int index = first; index < first + count; index++) {
                least = Math.min(least, entries[numbers[index]]);
                greatest = Math.max(greatest, entries[numbers[index]]);
            }
            return new ValueRange.Numbers(least, greatest);
        }
        if (count == 0 || !ColumnValues.isBinary(column.type)) {
            return count == 0 ? ValueRange.Special.EMPTY : ValueRange.Special.UNKNOWN;
        }
        BitSet isUsed = new BitSet(size);
        for (int index = first; index < first + count; index++) {
            isUsed.set(numbers[index]);
        }
        long[] used = isUsed.stream().mapToLong(entry -> entries[entry]).toArray();
        return ValueRange.of(column, used, 0, used.length);
    }

    private boolean addCodes(long[] codes, int count) {
        char[] into = numbers;
        for (int index = 0, first = valueCount; index < count; index++) {
            int slot = (char) codes[index];
            if (slots[slot] == 0 && !insert(slot, slot)) {
                return false;
            }
            into[first + index] = (char) (slots[slot] - 1);
        }
        return true;
    }

    private boolean addWords(long[] words, int count) {
        for (int index = 0; index < count; index++) {
            long word = words[index];
            int slot = slotOf(word);
            while (slots[slot] != 0 && entries[slots[slot] - 1] != word) {
                slot = (slot + 1) & SLOT_MASK;
            }
            if (slots[slot] == 0 && !insert(slot, word)) {
                return false;
            }
            numbers[valueCount + index] = (char) (slots[slot] - 1);
        }
        return true;
    }

    private boolean addSpans(ColumnValues column, long[] words, int count) {
        for (int index = 0; index < count; index++) {
            long span = words[index];
            if (ColumnValues.lengthOf(span) > MAX_VALUE_BYTES) {
                return false;
            }
            int slot = slotOf(column.hashOf(span));
            while (slots[slot] != 0 && !column.areEqual(entries[slots[slot] - 1], span)) {
                slot = (slot + 1) & SLOT_MASK;
            }
            if (slots[slot] == 0) {
                entryBytes += ColumnValues.lengthOf(span);
                if (entryBytes > MAX_BYTES || !insert(slot, span)) {
                    return false;
                }
            }
            numbers[valueCount + index] = (char) (slots[slot] - 1);
        }
        return true;
    }

    private boolean insert(int slot, long word) {
        if (size == maxSize) {
            return false;
        }
        entries[size++] = word;
        slots[slot] = (char) size;
        return true;
    }

    private static int slotOf(long word) {
        return (int) (((word ^ word >>> 29) * ColumnValues.GOLDEN_RATIO) >>> (64 - SLOT_BITS));
    }
}
