package io.tidewater.core.batch;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.core.schema.ColumnType;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * One column of a {@link ColumnBatch}.
 *
 * <p>DATE is days and timestamps are microseconds since 1970. DECIMAL is the unscaled value. A 16-byte value has its
 * low 64 bits first.
 *
 * <p>Only this package knows where and how the values are stored. Others read one row at a time, or many with the {@code copy}
 * methods. A packed column gives the same values as the raw one that it was made from, with zero for a null.
 */
public final class ColumnVector {
    /** So many rows of a packed column are widened at a time. */
    private static final int BLOCK_ROWS = 256;

    private final MemorySegment bytes;
    private final ColumnType type;
    private final int rowCount;
    private final boolean hasNulls;
    private final long bodyOffset;

    /** Negative for a raw column. */
    private final int packedWidth;

    private final int exponent;

    ColumnVector(
            MemorySegment bytes,
            ColumnType type,
            int rowCount,
            boolean hasNulls,
            long bodyOffset,
            int packedWidth,
            int exponent) {
        this.packedWidth = packedWidth;
        this.exponent = exponent;
        this.bytes = bytes;
        this.type = type;
        this.rowCount = rowCount;
        this.hasNulls = hasNulls;
        this.bodyOffset = bodyOffset;
    }

    public ColumnType type() {
        return type;
    }

    public int rowCount() {
        return rowCount;
    }

    public boolean hasNulls() {
        return hasNulls;
    }

    /** The same bits of a raw column, taken as another type of the same width. */
    public ColumnVector as(ColumnType other) {
        if (isPacked()) {
            throw new IllegalStateException("A packed column is decoded by its type");
        }
        return new ColumnVector(bytes, other, rowCount, hasNulls, bodyOffset, packedWidth, exponent);
    }

    public boolean isPacked() {
        return packedWidth >= 0;
    }

    int packedWidth() {
        return packedWidth;
    }

    /** Null for a raw column. It bounds the values that are not null. */
    public @Nullable Packing packing() {
        return isPacked()
                ? PackedValues.packing(
                        bytes, valuesOffset(), type.kind(), packedWidth, Packing.isFloat(type.kind()) ? exponent : 0)
                : null;
    }

    /** Of a packed column, copies {@code base + factor * distance} for some rows. A null's distance is 0. */
    public void copyDistances(int fromRow, int count, long base, long factor, long[] into, int at) {
        Objects.checkFromIndexSize(fromRow, count, isPacked() ? rowCount : 0);
        long firstBit = 8 * (valuesOffset() + PackedValues.headBytes(type.kind())) + (fromRow + 1L) * packedWidth;
        PackedValues.copy(bytes, firstBit, packedWidth, base, factor, into, at, at + count);
    }

    /** Among the copies of some rows, gives those of nulls this value. */
    public void fillNulls(int fromRow, int count, long value, long[] into, int at) {
        int toRow = fromRow + count;
        for (int row = fromRow; hasNulls && row < toRow; row = (row | 63) + 1) {
            long nulls = nullsFrom(row);
            nulls &= toRow - row < 64 ? (1L << (toRow - row)) - 1 : -1;
            for (; nulls != 0; nulls &= nulls - 1) {
                into[at + row - fromRow + Long.numberOfTrailingZeros(nulls)] = value;
            }
        }
    }

    /** A bit for each null among the rows from this one to the next multiple of 64. Those beyond the last row mean nothing. */
    long nullsFrom(int row) {
        return ~bytes.get(ColumnBatch.LONG, bodyOffset + 8L * (row >>> 6)) >>> row;
    }

    long endOffset() {
        if (isPacked()) {
            return valuesOffset() + PackedValues.sizeBytes(type.kind(), packedWidth, rowCount);
        }
        return type.hasVariableLength()
                ? dataOffset() + startAt(rowCount)
                : valuesOffset() + (long) rowCount * type.widthBytes();
    }

    long widenedBytes() {
        return (isPacked() ? valuesOffset() + (long) rowCount * type.widthBytes() : endOffset()) - bodyOffset;
    }

    /** The whole batch. */
    MemorySegment bytes() {
        return bytes;
    }

    /** Where the validity bits start, or the values if there are no nulls. */
    long bodyOffset() {
        return bodyOffset;
    }

    /** Where the fixed-width values start, or the offsets of TEXT and BLOB. */
    long valuesOffset() {
        return bodyOffset + (hasNulls ? validityBytes(rowCount) : 0);
    }

    /** Where the bytes of TEXT and BLOB start. */
    long dataOffset() {
        return valuesOffset() + 4L * (rowCount + 1L);
    }

    public boolean isNull(int row) {
        return hasNulls && (bytes.get(ColumnBatch.LONG, bodyOffset + 8L * (row >>> 6)) >>> row & 1) == 0;
    }

    /** The first null row at or after this one, or {@link #rowCount} if there is none. */
    public int nextNull(int fromRow) {
        for (int row = fromRow; hasNulls && row < rowCount; row = (row | 63) + 1) {
            long nulls = nullsFrom(row);
            if (nulls != 0) {
                return Math.min(rowCount, row + Long.numberOfTrailingZeros(nulls));
            }
        }
        return rowCount;
    }

    public boolean booleanAt(int row) {
        return bytes.get(ValueLayout.JAVA_BYTE, valuesOffset() + row) != 0;
    }

    public int intAt(int row) {
        return isPacked() ? (int) packedAt(row) : bytes.get(ColumnBatch.INT, valuesOffset() + 4L * row);
    }

    public long longAt(int row) {
        return isPacked() ? packedAt(row) : bytes.get(ColumnBatch.LONG, valuesOffset() + 8L * row);
    }

    private long packedAt(int row) {
        return isNull(row) ? 0 : PackedValues.wordAt(bytes, valuesOffset(), type.kind(), packedWidth, exponent, row);
    }

    /** The high half of a 16-byte value. */
    public long highAt(int row) {
        return longAt(2 * row + 1);
    }

    public long lowAt(int row) {
        return longAt(2 * row);
    }

    public float floatAt(int row) {
        return Float.intBitsToFloat(intAt(row));
    }

    public double doubleAt(int row) {
        return Double.longBitsToDouble(longAt(row));
    }

    /** Where a value starts in the <i>data</i> of TEXT or BLOB, which is all values end to end. One row past the last gives the end. */
    public int startAt(int row) {
        return bytes.get(ColumnBatch.INT, valuesOffset() + 4L * row);
    }

    /** The size in bytes of a TEXT or BLOB value. */
    public int lengthAt(int row) {
        return startAt(row + 1) - startAt(row);
    }

    /** The bytes of a TEXT or BLOB value, not copied. */
    public MemorySegment sliceAt(int row) {
        int start = startAt(row);
        return bytes.asSlice(dataOffset() + start, startAt(row + 1) - start);
    }

    public String textAt(int row) {
        MemorySegment text = sliceAt(row);
        return text.heapBase().orElse(null) instanceof byte[] array
                ? new String(array, (int) text.address(), (int) text.byteSize(), UTF_8)
                : new String(text.toArray(ValueLayout.JAVA_BYTE), UTF_8);
    }

    public BigDecimal decimalAt(int row) {
        if (type.widthBytes() == 8) {
            return BigDecimal.valueOf(longAt(row), type.scale());
        }
        byte[] bigEndian =
                ByteBuffer.allocate(16).putLong(highAt(row)).putLong(lowAt(row)).array();
        return new BigDecimal(new BigInteger(bigEndian), type.scale());
    }

    /**
     * The value as Boolean, Integer, Long, Float, Double, BigDecimal, LocalDate, LocalDateTime, Instant, String, byte[]
     * or UUID.
     */
    public @Nullable Object valueAt(int row) {
        if (isNull(row)) {
            return null;
        }
        return switch (type.kind()) {
            case BOOLEAN -> booleanAt(row);
            case INTEGER -> intAt(row);
            case BIGINT -> longAt(row);
            case REAL -> floatAt(row);
            case DOUBLE -> doubleAt(row);
            case DECIMAL -> decimalAt(row);
            case DATE -> LocalDate.ofEpochDay(intAt(row));
            case TIMESTAMP -> LocalDateTime.ofInstant(instantAt(row), ZoneOffset.UTC);
            case TIMESTAMPTZ -> instantAt(row);
            case TEXT -> textAt(row);
            case BLOB -> sliceAt(row).toArray(ValueLayout.JAVA_BYTE);
            case UUID -> new UUID(highAt(row), lowAt(row));
        };
    }

    /** Copies values of 8 bytes. */
    public void copyLongs(int fromRow, int count, long[] into, int at) {
        if (isPacked()) {
            unpack(fromRow, count, into, at);
        } else {
            MemorySegment.copy(bytes, ColumnBatch.LONG, valuesOffset() + 8L * fromRow, into, at, count);
        }
    }

    /** Copies values of 8 bytes, or of 4 with their sign extended. The latter may pass through {@code spare}. */
    public void copyWords(int fromRow, int count, long[] into, int at, int[] spare) {
        if (isPacked() || type.widthBytes() == Long.BYTES) {
            copyLongs(fromRow, count, into, at);
            return;
        }
        copyInts(fromRow, count, spare);
        for (int row = 0; row < count; row++) {
            into[at + row] = spare[row];
        }
    }

    private void unpack(int fromRow, int count, long[] into, int at) {
        long head = valuesOffset();
        long step = PackedValues.step(bytes, head, type.kind());
        copyDistances(fromRow, count, bytes.get(ColumnBatch.LONG, head), step, into, at);
        if (Packing.isFloat(type.kind())) {
            Packing.toBits(type.kind(), exponent, into, at, at + count);
        }
        fillNulls(fromRow, count, 0, into, at);
    }

    private void unpack(int fromRow, int count, MemorySegment into, long at) {
        long[] block = new long[Math.min(count, BLOCK_ROWS)];
        for (int done = 0; done < count; done += BLOCK_ROWS) {
            int rows = Math.min(BLOCK_ROWS, count - done);
            unpack(fromRow + done, rows, block, 0);
            if (type.widthBytes() == Long.BYTES) {
                MemorySegment.copy(block, 0, into, ColumnBatch.LONG, at + 8L * done, rows);
            } else {
                long start = at + 4L * done;
                for (int row = 0; row < rows; row++) {
                    into.set(ColumnBatch.INT, start + 4L * row, (int) block[row]);
                }
            }
        }
    }

    /** Copies values of 4 bytes to the array's start. */
    public void copyInts(int fromRow, int count, int[] into) {
        if (isPacked()) {
            for (int row = 0; row < count; row++) {
                into[row] = intAt(fromRow + row);
            }
            return;
        }
        MemorySegment.copy(bytes, ColumnBatch.INT, valuesOffset() + 4L * fromRow, into, 0, count);
    }

    /** Copies values of any fixed width, little-endian and end to end. */
    public void copyValues(int fromRow, int count, byte[] into, int at) {
        copyValues(fromRow, count, MemorySegment.ofArray(into), at);
    }

    public void copyValues(int fromRow, int count, MemorySegment into, long at) {
        long width = type.widthBytes();
        if (isPacked()) {
            unpack(fromRow, count, into, at);
        } else {
            MemorySegment.copy(bytes, valuesOffset() + width * fromRow, into, at, width * count);
        }
    }

    /** Copies {@link #startAt} of some rows to the array's start. */
    public void copyStarts(int fromRow, int count, int[] into) {
        MemorySegment.copy(bytes, ColumnBatch.INT, valuesOffset() + 4L * fromRow, into, 0, count);
    }

    /** Copies a part of the {@linkplain #startAt data}. */
    public void copyData(int start, int length, byte[] into, int at) {
        MemorySegment.copy(bytes, ValueLayout.JAVA_BYTE, dataOffset() + start, into, at, length);
    }

    public void copyData(int start, int length, MemorySegment into, long at) {
        MemorySegment.copy(bytes, dataOffset() + start, into, at, length);
    }

    /** What {@code copyValues} gives for these rows, or else their data. It is only for reading, and need not be part of the batch. */
    public MemorySegment slice(int fromRow, int count) {
        long width = type.widthBytes();
        if (isPacked()) {
            MemorySegment copy = MemorySegment.ofArray(new byte[Math.toIntExact(width * count)]);
            unpack(fromRow, count, copy, 0);
            return copy;
        }
        if (width > 0) {
            return bytes.asSlice(valuesOffset() + width * fromRow, width * count);
        }
        int start = startAt(fromRow);
        return bytes.asSlice(dataOffset() + start, startAt(fromRow + count) - start);
    }

    private Instant instantAt(int row) {
        long micros = longAt(row);
        return Instant.ofEpochSecond(Math.floorDiv(micros, 1_000_000), Math.floorMod(micros, 1_000_000) * 1_000L);
    }

    static int validityBytes(int rows) {
        return 8 * Math.ceilDiv(rows, 64);
    }
}
