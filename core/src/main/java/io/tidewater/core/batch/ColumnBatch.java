package io.tidewater.core.batch;

import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;

/**
 * A read-only view of rows in columns. Numbers are little-endian.
 *
 * <pre>
 * u8 version (1) | u8 stamp | u16 columns | i32 rows
 * for each column:  i32 field ID | u8 kind | u8 has nulls | u8 precision | u8 scale | i32 offset of its body
 * each body, at a multiple of 8:
 *   if it has nulls: one bit for each row (1 is present), in 64-bit words
 *   fixed width:     the values, with zero for a null
 *   TEXT and BLOB:   rows + 1 offsets (i32) into the bytes that follow them
 * </pre>
 *
 * A table's column that a batch leaves out is null. Bytes from outside must pass {@link BatchCheck} before use.
 *
 * <p>Version 2 is made by {@link BatchPacker}, for logs and for the way there. Its bodies are not aligned, and the byte of "has nulls" has in its
 * upper seven bits 0 for a raw column, or one more than the width of {@link PackedValues}. A packed float's exponent is its scale.
 */
public final class ColumnBatch {
    public static final ValueLayout.OfShort SHORT = ValueLayout.JAVA_SHORT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
    public static final ValueLayout.OfInt INT = ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
    public static final ValueLayout.OfLong LONG = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

    /** The most that one write may carry. */
    public static final int MAX_WRITE_BYTES = 32 << 20;

    /** The stamp of a batch whose schema is not known. */
    public static final int NO_STAMP = 0;

    /** The stamp of the first schema, and of all from the 256th on. */
    public static final int LAST_STAMP = 255;

    /** A {@linkplain #spanOf span} of no bytes. */
    public static final long NO_SPAN = 0;

    static final int VERSION = 1;
    static final byte PACKED_VERSION = 2;
    static final int HEADER_BYTES = 8;
    static final int ENTRY_BYTES = 12;

    private static final int LINE_BYTES = 64;
    private static final ColumnType.Kind[] KINDS = ColumnType.Kind.values();
    private static final ColumnType[] PLAIN_TYPES = Arrays.stream(KINDS)
            .map(kind -> kind == ColumnType.Kind.DECIMAL ? null : ColumnType.of(kind))
            .toArray(ColumnType[]::new);

    private final MemorySegment bytes;
    private final List<Column> builtFor;

    public ColumnBatch(MemorySegment bytes) {
        this(bytes, List.of());
    }

    ColumnBatch(MemorySegment bytes, List<Column> builtFor) {
        this.bytes = bytes;
        this.builtFor = builtFor;
    }

    public static ColumnBatch of(byte[] bytes) {
        return new ColumnBatch(MemorySegment.ofArray(bytes));
    }

    public MemorySegment bytes() {
        return bytes;
    }

    /** The columns of the builder that made it, whose names its bytes lack. Empty for a batch that was made from bytes. */
    public List<Column> builtFor() {
        return builtFor;
    }

    /** Its bytes, which must not be changed. They are copied only if they are not an array already. */
    public byte[] asArray() {
        return bytes.heapBase().orElse(null) instanceof byte[] whole && whole.length == sizeBytes()
                ? whole
                : bytes.toArray(ValueLayout.JAVA_BYTE);
    }

    /** As it is stored or sent. A budget for rows that are copied out of the log needs {@link #widenedBytes}. */
    public int sizeBytes() {
        return (int) bytes.byteSize();
    }

    /** About what its rows take when no column is packed. */
    public long widenedBytes() {
        if (!isPacked()) {
            return sizeBytes();
        }
        long size = entry(columnCount());
        for (int index = 0; index < columnCount(); index++) {
            size += column(index).widenedBytes();
        }
        return size;
    }

    public boolean isPacked() {
        return bytes.get(ValueLayout.JAVA_BYTE, 0) == PACKED_VERSION;
    }

    public int rowCount() {
        return bytes.get(INT, 4);
    }

    public int columnCount() {
        return Short.toUnsignedInt(bytes.get(SHORT, 2));
    }

    public int fieldId(int index) {
        return bytes.get(INT, entry(index));
    }

    /** The index of the column with this field ID, or -1. */
    public int indexOf(int fieldId) {
        for (int index = 0, count = columnCount(); index < count; index++) {
            if (fieldId(index) == fieldId) {
                return index;
            }
        }
        return -1;
    }

    public ColumnVector column(int index) {
        long entry = entry(index);
        int kind = bytes.get(ValueLayout.JAVA_BYTE, entry + 4);
        ColumnType type = KINDS[kind] == ColumnType.Kind.DECIMAL
                ? ColumnType.decimal(
                        bytes.get(ValueLayout.JAVA_BYTE, entry + 6), bytes.get(ValueLayout.JAVA_BYTE, entry + 7))
                : PLAIN_TYPES[kind];
        int flags = bytes.get(ValueLayout.JAVA_BYTE, entry + 5) & 0xFF;
        // Version 1 may have any byte but zero for its nulls.
        flags = isPacked() ? flags : Math.min(flags, 1);
        return new ColumnVector(
                bytes,
                type,
                rowCount(),
                (flags & 1) != 0,
                bytes.get(INT, entry + 8),
                (flags >>> 1) - 1,
                bytes.get(ValueLayout.JAVA_BYTE, entry + 7));
    }

    /** Brings the start of a column, if there is one at this index, into the cache. The result means nothing. */
    public int touch(int index) {
        if (index < 0 || index >= columnCount()) {
            return 0;
        }
        long last = bytes.byteSize() - 1;
        long body = bytes.get(INT, entry(index) + 8);
        return bytes.get(ValueLayout.JAVA_BYTE, Math.min(last, body))
                + bytes.get(ValueLayout.JAVA_BYTE, Math.min(last, body + 63));
    }

    /** Names the first bytes of a column for {@link #touchSpan}. It reads only the header. */
    public long spanOf(int index, int maxBytes) {
        ColumnVector column = column(index);
        long valueBytes = column.type().hasVariableLength()
                ? (long) Integer.BYTES * column.rowCount()
                : column.endOffset() - column.valuesOffset();
        long end = Math.min(Math.min(column.bodyOffset() + maxBytes, sizeBytes()), column.valuesOffset() + valueBytes);
        return column.bodyOffset() << 32 | end;
    }

    /** Brings a {@linkplain #spanOf span}, or {@link #NO_SPAN}, into the cache. The result means nothing. */
    public int touchSpan(long span) {
        int end = (int) span;
        return touchLines((int) (span >>> 32), end) + bytes.get(ValueLayout.JAVA_BYTE, Math.max(0, end - 1));
    }

    /** Brings the batch's first bytes into the cache. The result means nothing. */
    public int touchStart(int maxBytes) {
        return touchLines(0, Math.min(maxBytes, sizeBytes()));
    }

    private int touchLines(int from, int to) {
        int sum = 0;
        for (int at = from; at < to; at += LINE_BYTES) {
            sum += bytes.get(ValueLayout.JAVA_BYTE, at);
        }
        return sum;
    }

    /**
     * The stored bytes of the header, which is part 0, or of one column after it. The caller says how many columns there are, so
     * that it can check a header before it trusts it.
     */
    public MemorySegment part(int columnCount, int part) {
        long start = part == 0 ? 0 : column(part - 1).bodyOffset();
        long end = part == columnCount ? sizeBytes() : column(part).bodyOffset();
        return bytes.asSlice(start, end - start);
    }

    /** The stamp of a batch that is made under this version of the schema. */
    public static int stampOf(int version) {
        return version == 1 ? LAST_STAMP : Math.min(version - 1, LAST_STAMP);
    }

    /** Versions that share the last stamp also follow the columns, where only its {@link BatchIdentity} reads them. */
    static int trailerBytes(int version) {
        return stampOf(version) == LAST_STAMP ? Long.BYTES : 0;
    }

    /** These rows as made under a version of the schema. It may {@linkplain #stamp stamp} this batch, which must have no trailer. */
    public ColumnBatch stamped(int version) {
        ColumnBatch batch = trailerBytes(version) == 0
                ? this
                : new ColumnBatch(MemorySegment.ofArray(new byte[sizeBytes() + Long.BYTES])
                        .copyFrom(bytes));
        batch.setVersion(version);
        return batch;
    }

    /** For a batch that ends with room for the version's trailer. */
    void setVersion(int version) {
        stamp(stampOf(version));
        if (trailerBytes(version) > 0) {
            bytes.set(LONG, sizeBytes() - Long.BYTES, version);
        }
    }

    public boolean hasStamp() {
        return bytes.get(ValueLayout.JAVA_BYTE, 1) != NO_STAMP;
    }

    /** A copy without what {@link #stamped} has added. */
    public ColumnBatch unstamped() {
        long end = columnCount() == 0 ? HEADER_BYTES : BatchCheck.endOffset(column(columnCount() - 1));
        // A column's padding is shorter than a trailer.
        long size = sizeBytes() - end >= Long.BYTES ? sizeBytes() - Long.BYTES : sizeBytes();
        ColumnBatch copy = of(bytes.asSlice(0, size).toArray(ValueLayout.JAVA_BYTE));
        copy.stamp(NO_STAMP);
        return copy;
    }

    /** Sets a byte that only its {@link BatchIdentity} reads. It is for the maker of a batch, before anyone else has seen it. */
    public void stamp(int value) {
        bytes.set(ValueLayout.JAVA_BYTE, 1, (byte) value);
    }

    static long entry(int index) {
        return HEADER_BYTES + (long) ENTRY_BYTES * index;
    }
}
