package io.tidewater.log.replica;

import static io.tidewater.core.batch.ColumnBatch.INT;
import static io.tidewater.core.batch.ColumnBatch.LONG;
import static io.tidewater.core.batch.ColumnBatch.SHORT;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidewater.core.PartitionId;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.spi.log.LogMark;
import io.tidewater.spi.log.Tenure;
import java.lang.foreign.MemorySegment;
import java.util.List;

/**
 * A view of one record, which has the same bytes on every replica and on the wire. Numbers are little-endian.
 *
 * <pre>
 *  0 u8 kind | u8 words of the bookmark | u16 bytes of the producer's name | i32 partition
 *  8 i64 table ID
 * 16 i64 record number
 * 24 i64 position after this record
 * 32 i64 position before it
 * 40 i64 the highest record number that was committed when this one was written
 * 48 i64 sequence
 * 56 i32 generation | i32 checksum of the batch as it was sent, which says nothing of the bytes below
 * 64 the producer's name and the bookmark, each padded with zeros to words of 8 bytes, and then the batch
 * </pre>
 */
public record LogRecord(MemorySegment bytes) {
    private static final int FIXED_BYTES = 64;
    private static final Kind[] KINDS = Kind.values();

    /** The stored code is the ordinal. */
    public enum Kind {
        /** Opens an epoch, and closes the one before at the position before it. */
        START,
        ROWS,
        /** Raises a producer's generation. Its sequence is the producer's next, and its checksum the holder that made it. */
        FENCE,
        /** Stores a page of a producer's old tenures, which take the place of a batch, under the page's name. */
        TENURES
    }

    /** Who wrote a record. The producer is empty for a start record, and for rows that came without one. */
    public record Origin(String producer, long sequence, int generation, int checksum, String bookmark) {
        public static final Origin NOBODY = new Origin("", 0, 0, 0);

        public Origin(String producer, long sequence, int generation, int checksum) {
            this(producer, sequence, generation, checksum, "");
        }
    }

    /** All of a record but its batch. */
    static LogRecord head(Kind kind, PartitionId id, LogMark previous, long position, long committed, Origin origin) {
        byte[] producer = origin.producer().getBytes(UTF_8);
        byte[] bookmark = origin.bookmark().getBytes(UTF_8);
        int bookmarkAt = FIXED_BYTES + padded(producer.length);
        MemorySegment head = MemorySegment.ofArray(new byte[bookmarkAt + padded(bookmark.length)]);
        head.set(JAVA_BYTE, 0, (byte) kind.ordinal());
        head.set(JAVA_BYTE, 1, (byte) (padded(bookmark.length) / Long.BYTES));
        head.set(SHORT, 2, (short) producer.length);
        head.set(INT, 4, id.partition());
        head.set(LONG, 8, id.tableId());
        head.set(LONG, 16, previous.recordNumber() + 1);
        head.set(LONG, 24, position);
        head.set(LONG, 32, previous.position());
        head.set(LONG, 40, committed);
        head.set(LONG, 48, origin.sequence());
        head.set(INT, 56, origin.generation());
        head.set(INT, 60, origin.checksum());
        MemorySegment.copy(producer, 0, head, JAVA_BYTE, FIXED_BYTES, producer.length);
        MemorySegment.copy(bookmark, 0, head, JAVA_BYTE, bookmarkAt, bookmark.length);
        return new LogRecord(head);
    }

    public Kind kind() {
        return KINDS[bytes.get(JAVA_BYTE, 0)];
    }

    public PartitionId partition() {
        return new PartitionId(bytes.get(LONG, 8), bytes.get(INT, 4));
    }

    public long number() {
        return bytes.get(LONG, 16);
    }

    public long position() {
        return bytes.get(LONG, 24);
    }

    public LogMark previous() {
        return new LogMark(number() - 1, bytes.get(LONG, 32));
    }

    public long committed() {
        return bytes.get(LONG, 40);
    }

    public long sequence() {
        return bytes.get(LONG, 48);
    }

    public Origin origin() {
        byte[] producer = new byte[producerBytes()];
        MemorySegment.copy(bytes, JAVA_BYTE, FIXED_BYTES, producer, 0, producer.length);
        return new Origin(new String(producer, UTF_8), sequence(), bytes.get(INT, 56), bytes.get(INT, 60), bookmark());
    }

    public ColumnBatch batch() {
        return new ColumnBatch(bytes.asSlice(headBytes()));
    }

    /** What a record of {@link Kind#TENURES} has in place of a batch. */
    public static MemorySegment bodyOf(List<Tenure> tenures) {
        ByteBuf out = Unpooled.buffer();
        ReplicaSnapshot.writeTenures(tenures, out);
        return MemorySegment.ofBuffer(out.nioBuffer());
    }

    List<Tenure> tenures() {
        return ReplicaSnapshot.readTenures(
                Unpooled.wrappedBuffer(bytes.asSlice(bookmarkAt()).toArray(JAVA_BYTE)));
    }

    public int sizeBytes() {
        return (int) bytes.byteSize();
    }

    /** The size of all but its batch. */
    int headBytes() {
        return bookmarkAt() + bookmarkBytes();
    }

    /** Whether it is a producer's batch or fence. */
    boolean hasKey() {
        return producerBytes() > 0 && (kind() == Kind.ROWS || kind() == Kind.FENCE);
    }

    /** A hash of its partition, its producer, and a batch's sequence or a fence's generation. */
    long key() {
        long hash = mix(mix(bytes.get(LONG, 8) + bytes.get(INT, 4)) + serial());
        for (int at = FIXED_BYTES; at < bookmarkAt(); at += Long.BYTES) {
            hash = mix(hash + bytes.get(LONG, at));
        }
        return hash;
    }

    /** For a record of the same partition. */
    boolean hasKeyOf(LogRecord other) {
        return kind() == other.kind()
                && serial() == other.serial()
                && origin().producer().equals(other.origin().producer());
    }

    private long serial() {
        return kind() == Kind.FENCE ? ~bytes.get(INT, 56) : sequence();
    }

    private static long mix(long value) {
        long hash = (value ^ value >>> 33) * 0xff51afd7ed558ccdL;
        hash = (hash ^ hash >>> 33) * 0xc4ceb9fe1a85ec53L;
        return hash ^ hash >>> 33;
    }

    private int producerBytes() {
        return Short.toUnsignedInt(bytes.get(SHORT, 2));
    }

    private String bookmark() {
        return bookmarkBytes() == 0
                ? ""
                : new String(bytes.asSlice(bookmarkAt(), bookmarkBytes()).toArray(JAVA_BYTE), UTF_8).replace("\0", "");
    }

    private int bookmarkAt() {
        return FIXED_BYTES + padded(producerBytes());
    }

    private int bookmarkBytes() {
        return Long.BYTES * Byte.toUnsignedInt(bytes.get(JAVA_BYTE, 1));
    }

    private static int padded(int length) {
        return (length + 7) & ~7;
    }
}
