package io.tidewater.columns.filter;

import io.tidewater.columns.vector.ColumnValues;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.roaringbitmap.PeekableIntIterator;
import org.roaringbitmap.buffer.ImmutableRoaringBitmap;

/**
 * Tests millions of rows against the union of some {@link PositionSet}s. It turns each block of positions that it meets into plain
 * bits, so a test costs the same however many sets there are. One thread uses it.
 */
public final class PositionLookup implements RowFilter.Positions {
    private static final int BLOCK_BITS = 12;
    private static final int BLOCK_WORDS = (1 << BLOCK_BITS) / Long.SIZE;
    /** They take 4 MiB. */
    private static final int MAX_BLOCKS = 1 << 13;
    /** Making a block costs about as much as testing this many rows without one. */
    private static final int ROWS_WORTH_A_BLOCK = 32;

    private record Bitmaps(List<ImmutableRoaringBitmap> listed, List<ImmutableRoaringBitmap> spared) {}

    private final List<PositionSet> listed;
    private final List<PositionSet> spared;
    private final boolean keepsListed;
    private final Map<Long, Bitmaps> bitmaps = new HashMap<>();
    /** A hash table of blocks. Each has two words: its number in the partition, then the partition and the end of its bits. */
    private long[] slots = new long[0];

    private long[] bits = new long[0];
    private int blockCount;
    private long testedRows;

    /**
     * @param spared rows that count as not listed
     * @param keepsListed whether it contains the listed rows, or all the others
     */
    public PositionLookup(List<PositionSet> listed, List<PositionSet> spared, boolean keepsListed) {
        this.listed = listed;
        this.spared = spared;
        this.keepsListed = keepsListed;
        makeRoomFor(16);
    }

    @Override
    public boolean contains(int partition, long position) {
        return bitOf(partition, position) != 0;
    }

    private long bitOf(int partition, long position) {
        testedRows++;
        long block = position >>> BLOCK_BITS;
        int end = (int) slots[slotOf(partition, block) + 1];
        if (end == 0) {
            end = addBlock(partition, block);
            if (end == 0) {
                Bitmaps own = bitmapsOf(partition, position);
                return (anyHas(own.listed, (int) position) && !anyHas(own.spared, (int) position)) == keepsListed
                        ? 1
                        : 0;
            }
        }
        return bits[end - BLOCK_WORDS + ((int) (position >>> 6) & (BLOCK_WORDS - 1))] >>> position & 1;
    }

    /** One bit for each of so many rows, which is set if it contains the row. */
    long[] bitsOf(long[] partitions, long[] positions, int rowCount) {
        long[] contained = new long[Math.ceilDiv(rowCount, Long.SIZE)];
        for (int row = 0; row < rowCount; row++) {
            contained[row >>> 6] |= bitOf((int) partitions[row], positions[row]) << row;
        }
        return contained;
    }

    /** The block's slot, or the free one that it would take. */
    private int slotOf(int partition, long block) {
        int slot = (int) (((block + ((long) partition << 24)) * ColumnValues.GOLDEN_RATIO) >>> 44) & (slots.length - 2);
        while ((slots[slot] != block || slots[slot + 1] >>> 32 != partition) && slots[slot + 1] != 0) {
            slot = (slot + 2) & (slots.length - 2);
        }
        return slot;
    }

    /** Returns the end of its bits, or 0 if the rows are too scattered for blocks to pay. */
    private int addBlock(int partition, long block) {
        if (blockCount == MAX_BLOCKS) {
            if (testedRows < (long) MAX_BLOCKS * ROWS_WORTH_A_BLOCK) {
                return 0;
            }
            Arrays.fill(slots, 0);
            blockCount = 0;
            testedRows = 0;
        } else if (blockCount * BLOCK_WORDS == bits.length) {
            makeRoomFor(2 * blockCount);
        }
        int start = BLOCK_WORDS * blockCount++;
        Arrays.fill(bits, start, start + BLOCK_WORDS, keepsListed ? 0 : -1);
        long first = block << BLOCK_BITS;
        Bitmaps own = bitmapsOf(partition, first);
        own.listed.forEach(bitmap -> set(start, bitmap, (int) first, keepsListed));
        own.spared.forEach(bitmap -> set(start, bitmap, (int) first, !keepsListed));
        put(block, (long) partition << 32 | (start + BLOCK_WORDS));
        return start + BLOCK_WORDS;
    }

    private void set(int start, ImmutableRoaringBitmap bitmap, int firstIndex, boolean value) {
        PeekableIntIterator indexes = bitmap.getIntIterator();
        for (indexes.advanceIfNeeded(firstIndex); indexes.hasNext(); ) {
            int bit = indexes.next() - firstIndex;
            if (bit >>> BLOCK_BITS != 0) {
                return;
            }
            int word = start + (bit >>> 6);
            bits[word] = value ? bits[word] | 1L << bit : bits[word] & ~(1L << bit);
        }
    }

    private void makeRoomFor(int blocks) {
        long[] old = slots;
        bits = Arrays.copyOf(bits, blocks * BLOCK_WORDS);
        slots = new long[8 * blocks];
        for (int slot = 0; slot < old.length; slot += 2) {
            if (old[slot + 1] != 0) {
                put(old[slot], old[slot + 1]);
            }
        }
    }

    private void put(long block, long partitionAndEnd) {
        int slot = slotOf((int) (partitionAndEnd >>> 32), block);
        slots[slot] = block;
        slots[slot + 1] = partitionAndEnd;
    }

    private Bitmaps bitmapsOf(int partition, long position) {
        return bitmaps.computeIfAbsent(
                PositionSet.keyOf(partition, position), key -> new Bitmaps(find(listed, key), find(spared, key)));
    }

    private static List<ImmutableRoaringBitmap> find(List<PositionSet> sets, long key) {
        return sets.stream().flatMap(set -> Stream.ofNullable(set.find(key))).toList();
    }

    private static boolean anyHas(List<ImmutableRoaringBitmap> some, int index) {
        for (ImmutableRoaringBitmap bitmap : some) {
            if (bitmap.contains(index)) {
                return true;
            }
        }
        return false;
    }
}
