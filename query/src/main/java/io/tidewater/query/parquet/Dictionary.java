package io.tidewater.query.parquet;

import io.tidewater.query.column.Values;
import java.util.Arrays;

/** Numbers the distinct values of a column chunk, if they are few. It keeps its arrays for the next chunk. */
final class Dictionary {
    /** The table then stays in a core's own cache, and a lookup reads a small dictionary page. */
    static final int MAX_ENTRIES = 1 << 14;

    private static final int SLOT_BITS = 16;
    private static final int SLOT_MASK = (1 << SLOT_BITS) - 1;
    private static final int MAX_VALUE_BYTES = 256;
    private static final int MAX_BYTES = 256 << 10;

    /** An entry's number plus one, or 0. */
    private final short[] slots = new short[1 << SLOT_BITS];

    final long[] entries = new long[MAX_ENTRIES];
    long[] numbers = new long[0];
    int size;

    /** Fills {@link #entries} and {@link #numbers} from {@code words[0..count)}, or gives up. */
    boolean build(Values column, long[] words, int count) {
        Arrays.fill(slots, (short) 0);
        size = 0;
        if (numbers.length < count) {
            numbers = new long[count];
        }
        int limit = Math.min(MAX_ENTRIES, count / 4);
        return count > 0
                && (Values.isBinary(column.type) ? addSpans(column, words, count, limit) : add(words, count, limit));
    }

    private boolean add(long[] words, int count, int limit) {
        for (int index = addKnown(words, 0, count); index < count; index = addKnown(words, index, count)) {
            int slot = slotOf(words[index]);
            while (slots[slot] != 0) {
                slot = (slot + 1) & SLOT_MASK;
            }
            if (!insert(slot, words[index], limit)) {
                return false;
            }
        }
        return true;
    }

    /** Numbers values until one is new, and returns its index. */
    private int addKnown(long[] words, int from, int count) {
        short[] table = slots;
        long[] known = entries;
        long[] out = numbers;
        for (int index = from; index < count; index++) {
            long word = words[index];
            int slot = slotOf(word);
            int entry = table[slot] - 1;
            while (entry >= 0 && known[entry] != word) {
                slot = (slot + 1) & SLOT_MASK;
                entry = table[slot] - 1;
            }
            if (entry < 0) {
                return index;
            }
            out[index] = entry;
        }
        return count;
    }

    private boolean addSpans(Values column, long[] words, int count, int limit) {
        int bytes = 0;
        for (int index = 0; index < count; index++) {
            long span = words[index];
            if (Values.lengthOf(span) > MAX_VALUE_BYTES) {
                return false;
            }
            int slot = slotOf(column.hashOf(span));
            while (slots[slot] != 0 && column.compareSpans(entries[slots[slot] - 1], span) != 0) {
                slot = (slot + 1) & SLOT_MASK;
            }
            if (slots[slot] == 0) {
                bytes += Values.lengthOf(span);
                if (bytes > MAX_BYTES || !insert(slot, span, limit)) {
                    return false;
                }
            }
            numbers[index] = slots[slot] - 1L;
        }
        return true;
    }

    private boolean insert(int slot, long word, int limit) {
        if (size == limit) {
            return false;
        }
        entries[size++] = word;
        slots[slot] = (short) size;
        return true;
    }

    private static int slotOf(long word) {
        // One multiplication is not enough: readings that are evenly spaced then fall into long runs of slots.
        long hash = (word ^ word >>> 29) * Values.GOLDEN_RATIO;
        return (int) (((hash ^ hash >>> 32) * Values.GOLDEN_RATIO) >>> (64 - SLOT_BITS));
    }
}
