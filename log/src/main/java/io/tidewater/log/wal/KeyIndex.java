package io.tidewater.log.wal;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.LongPredicate;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Finds the record numbers that were added under a hashed key, for as long as their segments are in the log. It gives
 * candidates, which the caller checks against the records, so nothing needs to be removed when a record is replaced or moved.
 *
 * <p>It is a series of hash tables of one size. Only the newest is in memory. A full one goes to a scratch file, where a lookup
 * reads one bucket of it. A replay builds it again. Owned by the log's thread. A bucket is:
 *
 * <pre>
 * i32 CRC32C of the rest | i32 n | n * (24 bits of the key, the low 40 bits of a record number)
 * </pre>
 */
public final class KeyIndex {
    private static final int NUMBER_BITS = 40;
    private static final long NUMBER_MASK = (1L << NUMBER_BITS) - 1;
    private static final int NO_SEGMENT = Integer.MIN_VALUE;
    private static final int HEAD_BYTES = 8;
    private static final int MAX_BUCKET_BYTES = 4 << 10;

    private static final class Table {
        /** Null once it is in the file. */
        @Nullable
        ByteBuffer bytes;

        int slot;
        int lastSegment;
    }

    private final ScratchFile file;
    private final int tableBytes;
    private final int bucketBytes;
    private final Deque<Table> tables = new ArrayDeque<>();
    private final BitSet usedSlots = new BitSet();

    /** How many entries each bucket of the newest table has. Kept apart, so that an addition only stores to the table. */
    private final int[] counts;

    /** The last segment of a table that had room nowhere, while that segment is in the log. */
    private int lostThroughSegment = NO_SEGMENT;

    /** The size is rounded down to a power of two. */
    KeyIndex(ScratchFile file, int tableBytes) {
        this.file = file;
        this.tableBytes = Math.max(64, Integer.highestOneBit(tableBytes));
        this.bucketBytes = Math.min(MAX_BUCKET_BYTES, this.tableBytes);
        this.counts = new int[this.tableBytes / bucketBytes];
    }

    /** @param location of the record in the log */
    public void add(long key, long number, long location) {
        int bucket = bucketOf(key);
        if (tables.isEmpty() || offsetOf(counts[bucket]) == bucketBytes) {
            startTable();
        }
        Table table = tables.getLast();
        table.lastSegment = Wal.segmentOf(location);
        Objects.requireNonNull(table.bytes)
                .putLong(
                        bucket * bucketBytes + offsetOf(counts[bucket]++),
                        (key & ~NUMBER_MASK) | (number & NUMBER_MASK));
    }

    /** A candidate that passes the test. Each is given as the highest number up to {@code lastNumber} that has its bits. */
    public OptionalLong find(long key, long lastNumber, LongPredicate test) {
        int bucket = bucketOf(key);
        ByteBuffer spare = ByteBuffer.allocate(bucketBytes);
        for (Table table : tables.reversed()) {
            ByteBuffer entries = table.bytes == null
                    ? load(table, bucket, spare)
                    : table.bytes.slice(bucket * bucketBytes, bucketBytes);
            int count = table.equals(tables.getLast()) ? counts[bucket] : entries.getInt(Integer.BYTES);
            for (int index = count - 1; index >= 0; index--) {
                long entry = entries.getLong(offsetOf(index));
                long number = lastNumber - ((lastNumber - entry) & NUMBER_MASK);
                if ((entry ^ key) >>> NUMBER_BITS == 0 && test.test(number)) {
                    return OptionalLong.of(number);
                }
            }
        }
        return OptionalLong.empty();
    }

    /** Whether a record that is not found is sure not to be in the log. */
    public boolean isComplete() {
        return lostThroughSegment == NO_SEGMENT;
    }

    /** Forgets the full tables whose records all lay in or before the segment. */
    void trimThrough(int segment) {
        lostThroughSegment = lostThroughSegment <= segment ? NO_SEGMENT : lostThroughSegment;
        int fileSlots = usedSlots.length();
        while (tables.size() > 1 && tables.getFirst().lastSegment <= segment) {
            Table table = tables.removeFirst();
            if (table.bytes == null) {
                usedSlots.clear(table.slot);
            }
        }
        if (usedSlots.length() < fileSlots) {
            file.truncate((long) usedSlots.length() * tableBytes);
        }
    }

    /**
     * A table that finds the disk full stays in memory. Few can follow it, since the log then takes no more rows. But a replay can bring
     * more than the heap holds, and the oldest are then given up.
     */
    private void startTable() {
        ByteBuffer free = null;
        if (!tables.isEmpty()) {
            Table full = tables.getLast();
            ByteBuffer bytes = Objects.requireNonNull(full.bytes);
            for (int bucket = 0; bucket < counts.length; bucket++) {
                ByteBuffer entries = bytes.slice(bucket * bucketBytes, bucketBytes);
                entries.putInt(Integer.BYTES, counts[bucket]).putInt(0, checksumOf(entries));
                counts[bucket] = 0;
            }
            full.slot = usedSlots.nextClearBit(0);
            if (file.write((long) full.slot * tableBytes, bytes.duplicate())) {
                usedSlots.set(full.slot);
                full.bytes = null;
                free = bytes;
            } else {
                free = giveUpOldest();
            }
        }
        Table next = new Table();
        next.bytes = free == null ? ByteBuffer.allocate(tableBytes) : free;
        tables.addLast(next);
    }

    /** Returns its buffer, or null if those in memory still have room. */
    private @Nullable ByteBuffer giveUpOldest() {
        List<Table> held = tables.stream().filter(table -> table.bytes != null).toList();
        if ((long) held.size() * tableBytes <= file.spareHeapBytes()) {
            return null;
        }
        tables.remove(held.getFirst());
        lostThroughSegment = Math.max(lostThroughSegment, held.getFirst().lastSegment);
        return held.getFirst().bytes;
    }

    private ByteBuffer load(Table table, int bucket, ByteBuffer entries) {
        file.read((long) table.slot * tableBytes + (long) bucket * bucketBytes, entries.clear());
        if (entries.getInt(0) != checksumOf(entries)) {
            throw new IllegalStateException("A bucket of the log's key index fails its checksum");
        }
        return entries;
    }

    private int checksumOf(ByteBuffer entries) {
        CRC32C crc = new CRC32C();
        crc.update(entries.slice(Integer.BYTES, bucketBytes - Integer.BYTES));
        return (int) crc.getValue();
    }

    private int bucketOf(long key) {
        return (int) key & (counts.length - 1);
    }

    private static int offsetOf(int index) {
        return HEAD_BYTES + index * Long.BYTES;
    }
}
