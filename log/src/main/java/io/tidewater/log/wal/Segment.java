package io.tidewater.log.wal;

import static io.tidewater.core.batch.ColumnBatch.INT;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.lang.foreign.MemorySegment;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A stretch of the log in one file. After the header come entries, little-endian, each at a multiple of 8:
 *
 * <pre>
 * u32 checksum | u32 descriptor: type in the top 4 bits, length of the payload in the rest | payload
 * </pre>
 *
 * The checksum takes in the segment's number and salt, because a recycled file is full of entries that were once valid.
 */
public final class Segment {
    static final int ENTRY_HEADER_BYTES = 8;
    static final int MAX_PAYLOAD_BYTES = (1 << 28) - 1;

    /** A record's head alone is as large. */
    private static final int LEAST_RECORD_BYTES = 64;

    private static final EntryType[] TYPES = EntryType.values();

    final SegmentFile file;
    final SegmentHeader header;

    /** Owned by the log's thread. */
    int end = SegmentHeader.BYTES;

    /** Whether it may have been read since it was last unloaded. */
    volatile boolean resident;

    /** By where they start, a bit for each record that queries have checked lately. */
    private volatile long @Nullable [] verified;

    private final AtomicInteger pins = new AtomicInteger();

    Segment(SegmentFile file, SegmentHeader header) {
        this.file = file;
        this.header = header;
    }

    static int entryBytes(long payloadBytes) {
        return Math.toIntExact((ENTRY_HEADER_BYTES + payloadBytes + 7) & ~7L);
    }

    static int descriptor(EntryType type, int payloadBytes) {
        return (type.ordinal() + 1) << 28 | payloadBytes;
    }

    public int number() {
        return header.number();
    }

    /** Keeps the file from being recycled. The caller must hold the lock of an index that still points here. */
    public void pin() {
        pins.incrementAndGet();
    }

    public void unpin() {
        pins.decrementAndGet();
    }

    /** A view of an entry's payload. Making it reads nothing. */
    public MemorySegment payload(long location, int sizeBytes) {
        if (!resident) {
            resident = true;
        }
        return file.bytes().asSlice((long) Wal.offsetOf(location) + ENTRY_HEADER_BYTES, sizeBytes);
    }

    /** Throws if the disk has damaged this entry since it was written. */
    public void verify(long location) {
        if (validType(Wal.offsetOf(location)) == null) {
            throw new IllegalStateException("The entry at offset %s of log segment %s fails its checksum"
                    .formatted(Wal.offsetOf(location), number()));
        }
    }

    /**
     * For queries, of which hundreds read the same records. A check vouches only for a moment anyway, since the kernel can drop a
     * page and read it again just after it.
     */
    public void verifyRecordOnce(long location) {
        long[] bits = verified;
        if (bits == null) {
            bits = new long[Math.ceilDiv(capacity(), Long.SIZE * LEAST_RECORD_BYTES)];
            verified = bits;
        }
        int cell = Wal.offsetOf(location) / LEAST_RECORD_BYTES;
        if ((bits[cell >>> 6] >>> cell & 1) == 0) {
            verify(location);
            // A race can only lose a bit, which costs another check.
            bits[cell >>> 6] |= 1L << cell;
        }
    }

    /** Brings the head of a record, that of its batch and the note of its check into the cache. The result means nothing. */
    public long touch(long location, int sizeBytes) {
        MemorySegment bytes = file.bytes();
        long[] bits = verified;
        int offset = Wal.offsetOf(location);
        return bytes.get(JAVA_BYTE, offset)
                + bytes.get(JAVA_BYTE, (long) offset + Math.min(sizeBytes, LEAST_RECORD_BYTES))
                + bytes.get(JAVA_BYTE, (long) offset + Math.min(sizeBytes, 2 * LEAST_RECORD_BYTES))
                + (bits == null ? 0 : bits[(offset / LEAST_RECORD_BYTES) >>> 6]);
    }

    void forgetChecks() {
        verified = null;
    }

    boolean isPinned() {
        return pins.get() > 0;
    }

    int capacity() {
        return (int) file.bytes().byteSize();
    }

    int payloadBytes(int offset) {
        return file.bytes().get(INT, offset + 4L) & MAX_PAYLOAD_BYTES;
    }

    /** The type of the entry at this offset, or null if there is no whole one. */
    @Nullable
    EntryType validType(int offset) {
        if (capacity() - offset < ENTRY_HEADER_BYTES) {
            return null;
        }
        int descriptor = file.bytes().get(INT, offset + 4L);
        int code = descriptor >>> 28;
        if (code == 0 || code > TYPES.length || entryBytes(payloadBytes(offset)) > capacity() - offset) {
            return null;
        }
        CRC32C crc = new CRC32C();
        crc.update(payload(offset, payloadBytes(offset)).asByteBuffer());
        return file.bytes().get(INT, offset) == checksum((int) crc.getValue(), descriptor, mask())
                ? TYPES[code - 1]
                : null;
    }

    int mask() {
        return header.number() ^ header.salt();
    }

    static int checksum(int payloadCrc, int descriptor, int mask) {
        return payloadCrc ^ descriptor ^ mask;
    }
}
