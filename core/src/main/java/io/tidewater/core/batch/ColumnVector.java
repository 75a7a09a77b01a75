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
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * One column of a {@link ColumnBatch}.
 *
 * <p>DATE is days and timestamps are microseconds since 1970. DECIMAL is the unscaled value. A 16-byte value has its
 * low 64 bits first.
 *
 * @param bytes the whole batch
 * @param bodyOffset where the validity bits start, or the values if there are no nulls
 */
public record ColumnVector(MemorySegment bytes, ColumnType type, int rowCount, boolean hasNulls, long bodyOffset) {
    /** Where the fixed-width values start, or the offsets of TEXT and BLOB. */
    public long valuesOffset() {
        return bodyOffset + (hasNulls ? validityBytes(rowCount) : 0);
    }

    /** Where the bytes of TEXT and BLOB start. */
    public long dataOffset() {
        return valuesOffset() + 4L * (rowCount + 1L);
    }

    public boolean isNull(int row) {
        return hasNulls && (bytes.get(ColumnBatch.LONG, bodyOffset + 8L * (row >>> 6)) >>> row & 1) == 0;
    }

    /** The first null row at or after this one, or {@link #rowCount} if there is none. */
    public int nextNull(int fromRow) {
        for (int row = fromRow; hasNulls && row < rowCount; row = (row | 63) + 1) {
            long nulls = ~bytes.get(ColumnBatch.LONG, bodyOffset + 8L * (row >>> 6)) >>> row;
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
        return bytes.get(ColumnBatch.INT, valuesOffset() + 4L * row);
    }

    public long longAt(int row) {
        return bytes.get(ColumnBatch.LONG, valuesOffset() + 8L * row);
    }

    public float floatAt(int row) {
        return Float.intBitsToFloat(intAt(row));
    }

    public double doubleAt(int row) {
        return Double.longBitsToDouble(longAt(row));
    }

    /** The bytes of a TEXT or BLOB value, not copied. */
    public MemorySegment sliceAt(int row) {
        int start = intAt(row);
        return bytes.asSlice(dataOffset() + start, intAt(row + 1) - start);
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
        byte[] bigEndian = ByteBuffer.allocate(16)
                .putLong(longAt(2 * row + 1))
                .putLong(longAt(2 * row))
                .array();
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
            case UUID -> new UUID(longAt(2 * row + 1), longAt(2 * row));
        };
    }

    private Instant instantAt(int row) {
        long micros = longAt(row);
        return Instant.ofEpochSecond(Math.floorDiv(micros, 1_000_000), Math.floorMod(micros, 1_000_000) * 1_000L);
    }

    static int validityBytes(int rows) {
        return 8 * Math.ceilDiv(rows, 64);
    }
}
