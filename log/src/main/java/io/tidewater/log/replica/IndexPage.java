package io.tidewater.log.replica;

import io.tidewater.core.PartitionId;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Where some consecutive records of a partition lie. A page never passes a multiple of {@link #RECORDS}. In the shared
 * log it is, little-endian:
 *
 * <pre>
 * i64 table ID | i32 partition | i32 n | i64 first record number | n * (i64 position | i64 location | i32 bytes)
 * </pre>
 */
final class IndexPage {
    static final int RECORDS = 256;

    private static final int HEAD_BYTES = 24;
    private static final int ENTRY_BYTES = 20;
    private static final int MIN_CAPACITY = 4;

    private final long firstNumber;
    private long[] positions;
    private long[] locations;
    private int[] sizes;
    private int count;

    IndexPage(long firstNumber) {
        // A partition that has filled a page is likely to fill the next, and an idle one should cost little.
        this(firstNumber, firstNumber % RECORDS == 0 ? RECORDS / 4 : MIN_CAPACITY);
    }

    private IndexPage(long firstNumber, int capacity) {
        this.firstNumber = firstNumber;
        positions = new long[capacity];
        locations = new long[capacity];
        sizes = new int[capacity];
    }

    static PartitionId partitionOf(MemorySegment payload) {
        ByteBuffer in = payload.asByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
        return new PartitionId(in.getLong(), in.getInt());
    }

    static IndexPage decode(MemorySegment payload) {
        ByteBuffer in = payload.asByteBuffer().order(ByteOrder.LITTLE_ENDIAN).position(12);
        int count = in.getInt();
        IndexPage page = new IndexPage(in.getLong(), count);
        while (page.count < count) {
            page.add(in.getLong(), in.getLong(), in.getInt());
        }
        return page;
    }

    MemorySegment encode(PartitionId id) {
        ByteBuffer out = ByteBuffer.allocate(HEAD_BYTES + ENTRY_BYTES * count).order(ByteOrder.LITTLE_ENDIAN);
        out.putLong(id.tableId()).putInt(id.partition()).putInt(count).putLong(firstNumber);
        for (int slot = 0; slot < count; slot++) {
            out.putLong(positions[slot]).putLong(locations[slot]).putInt(sizes[slot]);
        }
        return MemorySegment.ofArray(out.array());
    }

    long firstNumber() {
        return firstNumber;
    }

    long lastNumber() {
        return firstNumber + count - 1;
    }

    /** See {@link RecordIndex#touchEnd}. Another thread may be making or growing the arrays. */
    long touchEnd() {
        long[] somePositions = positions;
        long[] someLocations = locations;
        int[] someSizes = sizes;
        int last = count - 1;
        boolean isWhole = somePositions != null
                && someLocations != null
                && someSizes != null
                && last >= 0
                && last < somePositions.length
                && last < someLocations.length
                && last < someSizes.length;
        return isWhole ? somePositions[last] + someLocations[last] + someSizes[last] : 0;
    }

    long position(long number) {
        return positions[(int) (number - firstNumber)];
    }

    long location(long number) {
        return locations[(int) (number - firstNumber)];
    }

    int sizeBytes(long number) {
        return sizes[(int) (number - firstNumber)];
    }

    /** The bytes of those of its records that lie in {@code (after, through]}. */
    long sizeBytes(long after, long through) {
        long bytes = 0;
        for (long number = Math.max(after + 1, firstNumber); number <= Math.min(through, lastNumber()); number++) {
            bytes += sizeBytes(number);
        }
        return bytes;
    }

    void add(long position, long location, int sizeBytes) {
        if (count == positions.length) {
            int capacity = Math.min(RECORDS, 2 * count);
            positions = Arrays.copyOf(positions, capacity);
            locations = Arrays.copyOf(locations, capacity);
            sizes = Arrays.copyOf(sizes, capacity);
        }
        positions[count] = position;
        locations[count] = location;
        sizes[count] = sizeBytes;
        count++;
    }

    void truncateAfter(long number) {
        count = (int) (number - firstNumber + 1);
    }
}
