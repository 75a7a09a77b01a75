package io.tidewater.core.batch;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.CharBuffer;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.BitSet;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Collects one column's values. The typed methods take the representation that {@link ColumnVector} describes and trust
 * the caller to match the column's type; {@link #add(Object)} converts and checks.
 */
public final class ColumnBuilder {
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** Asked before one of a column's arrays is replaced by a larger one. It refuses by throwing. */
    interface Growth {
        void allow(long addedBytes, long oldCapacity, long newCapacity);
    }

    private final Column column;
    private final Growth growth;
    private final int widthBytes;
    private final BitSet nulls = new BitSet();
    /** The fixed-width values, or where each variable one ends. */
    private byte[] values = new byte[64];

    private int valueBytes;
    private byte[] data = new byte[0];
    private int dataBytes;
    private int rows;

    ColumnBuilder(Column column, Growth growth) {
        this.column = column;
        this.growth = growth;
        this.widthBytes = column.type().widthBytes();
    }

    public Column column() {
        return column;
    }

    public int rowCount() {
        return rows;
    }

    public void addNull() {
        nulls.set(rows);
        if (widthBytes == 0) {
            addInt(dataBytes);
        } else {
            int offset = claim(widthBytes);
            Arrays.fill(values, offset, offset + widthBytes, (byte) 0);
        }
    }

    public void addNulls(int count) {
        int width = widthBytes == 0 ? Integer.BYTES : widthBytes;
        int offset = claim((long) count * width);
        rows += count - 1;
        nulls.set(rows - count, rows);
        Arrays.fill(values, offset, valueBytes, (byte) 0);
        for (; widthBytes == 0 && offset < valueBytes; offset += width) {
            INT.set(values, offset, dataBytes);
        }
    }

    public void addBoolean(boolean value) {
        int offset = claim(1);
        values[offset] = (byte) (value ? 1 : 0);
    }

    public void addInt(int value) {
        int offset = claim(4);
        INT.set(values, offset, value);
    }

    public void addLong(long value) {
        int offset = claim(8);
        LONG.set(values, offset, value);
    }

    public void addFloat(float value) {
        addInt(Float.floatToIntBits(value));
    }

    public void addDouble(double value) {
        addLong(Double.doubleToLongBits(value));
    }

    public void addInt128(long high, long low) {
        int offset = claim(16);
        LONG.set(values, offset, low);
        LONG.set(values, offset + 8, high);
    }

    public void addText(String value) {
        addBytes(MemorySegment.ofArray(value.getBytes(UTF_8)));
    }

    /** @throws IllegalArgumentException if the characters have half of a surrogate pair; nothing is added then */
    public void addText(char[] text, int offset, int length) {
        reserveData(length);
        int seen = 0;
        for (int index = 0; index < length; index++) {
            seen |= text[offset + index];
            data[dataBytes + index] = (byte) text[offset + index];
        }
        if (seen < 0x80) {
            dataBytes += length;
            addInt(dataBytes);
            return;
        }
        long encodedBytes = length;
        for (int index = offset; index < offset + length; index++) {
            encodedBytes += text[index] < 0x80 ? 0 : text[index] < 0x800 || Character.isSurrogate(text[index]) ? 1 : 2;
        }
        reserveData(encodedBytes);
        ByteBuffer out = ByteBuffer.wrap(data).position(dataBytes);
        if (UTF_8.newEncoder()
                .encode(CharBuffer.wrap(text, offset, length), out, true)
                .isError()) {
            throw new IllegalArgumentException("it has half of a surrogate pair");
        }
        dataBytes = out.position();
        addInt(dataBytes);
    }

    public void addBytes(MemorySegment value) {
        int length = Math.toIntExact(value.byteSize());
        reserveData(length);
        MemorySegment.copy(value, ValueLayout.JAVA_BYTE, 0, data, dataBytes, length);
        dataBytes += length;
        addInt(dataBytes);
    }

    /** Adds fixed-width values, none of them null, that are already in the batch layout. */
    public void addValues(MemorySegment source, long offset, int count) {
        int start = claim((long) count * widthBytes);
        MemorySegment.copy(source, ValueLayout.JAVA_BYTE, offset, values, start, count * widthBytes);
        rows += count - 1;
    }

    /** Adds {@code words[picked[index]]} for each index in {@code [from, to)}. The column has 4 or 8 bytes, and they fit it. */
    public void addWords(long[] words, int[] picked, int from, int to) {
        int offset = claim((long) (to - from) * widthBytes);
        rows += to - from - 1;
        byte[] out = values;
        if (widthBytes == Integer.BYTES) {
            for (int index = from; index < to; index++) {
                INT.set(out, offset + Integer.BYTES * (index - from), Math.toIntExact(words[picked[index]]));
            }
        } else {
            for (int index = from; index < to; index++) {
                LONG.set(out, offset + Long.BYTES * (index - from), words[picked[index]]);
            }
        }
    }

    /** Copies rows from a column of this type, or of one that widens to it. */
    public void addRows(ColumnVector source, int fromRow, int toRow) {
        if (widthBytes > 0 && source.type().equals(column.type())) {
            int first = rows;
            int start = claim((long) (toRow - fromRow) * widthBytes);
            source.copyValues(fromRow, toRow - fromRow, values, start);
            rows = first + toRow - fromRow;
            for (int row = fromRow; source.hasNulls() && row < toRow; row = (row | 63) + 1) {
                long bits = source.nullsFrom(row) & (toRow - row < 64 ? (1L << (toRow - row)) - 1 : -1);
                for (; bits != 0; bits &= bits - 1) {
                    nulls.set(first + row - fromRow + Long.numberOfTrailingZeros(bits));
                }
            }
            return;
        }
        if (widthBytes == 0 && source.type().equals(column.type()) && !source.hasNulls()) {
            int start = source.intAt(fromRow);
            int length = source.intAt(toRow) - start;
            reserveData(length);
            MemorySegment.copy(
                    source.bytes(), ValueLayout.JAVA_BYTE, source.dataOffset() + start, data, dataBytes, length);
            for (int row = fromRow; row < toRow; row++) {
                addInt(dataBytes + source.intAt(row + 1) - start);
            }
            dataBytes += length;
            return;
        }
        for (int row = fromRow; row < toRow; row++) {
            if (widthBytes == 0 && !source.isNull(row)) {
                addBytes(source.sliceAt(row));
            } else {
                add(source.valueAt(row));
            }
        }
    }

    /**
     * Adds a Java value of the class that {@link ColumnVector#valueAt} returns, or another number that fits. A whole
     * number must fit exactly. A fraction goes into REAL or DOUBLE as the nearest value, as it does from text.
     *
     * @throws IllegalArgumentException if it does not fit; nothing is added then
     */
    public void add(@Nullable Object value) {
        if (value == null) {
            addNull();
            return;
        }
        try {
            // By the column's kind first: a switch on the value's class would try its guarded cases one by one.
            switch (column.type().kind()) {
                case BOOLEAN -> addBoolean(as(Boolean.class, value));
                case INTEGER -> addInt(Math.toIntExact(whole(as(Number.class, value))));
                case BIGINT -> addLong(whole(as(Number.class, value)));
                case REAL -> addFloat((float) nearest(as(Number.class, value), true));
                case DOUBLE -> addDouble(nearest(as(Number.class, value), false));
                case DECIMAL -> addDecimal(exact(as(Number.class, value)));
                case DATE -> addInt(Math.toIntExact(as(LocalDate.class, value).toEpochDay()));
                case TIMESTAMP ->
                    addInstant(
                            value instanceof LocalDateTime time
                                    ? time.toInstant(ZoneOffset.UTC)
                                    : as(Instant.class, value));
                case TIMESTAMPTZ ->
                    addInstant(value instanceof OffsetDateTime time ? time.toInstant() : as(Instant.class, value));
                case TEXT -> addText(as(String.class, value));
                case BLOB -> addBytes(MemorySegment.ofArray(as(byte[].class, value)));
                case UUID -> {
                    UUID id = as(UUID.class, value);
                    addInt128(id.getMostSignificantBits(), id.getLeastSignificantBits());
                }
            }
        } catch (ArithmeticException | NumberFormatException e) {
            throw new IllegalArgumentException("%s does not fit in %s".formatted(value, column.type()), e);
        }
    }

    private <T> T as(Class<T> wanted, Object value) {
        if (!wanted.isInstance(value)) {
            throw new IllegalArgumentException(
                    "a %s is not a %s".formatted(value.getClass().getSimpleName(), column.type()));
        }
        return wanted.cast(value);
    }

    private void addInstant(Instant time) {
        addLong(Math.addExact(Math.multiplyExact(time.getEpochSecond(), 1_000_000), time.getNano() / 1_000));
    }

    private void addDecimal(BigDecimal value) {
        ColumnType type = column.type();
        BigDecimal stripped = value.stripTrailingZeros();
        // Checked before rescaling, which would take minutes on a value such as 1e999999999.
        if (stripped.signum() != 0
                && (stripped.scale() > type.scale()
                        || (long) stripped.precision() - stripped.scale() > type.precision() - type.scale())) {
            throw new ArithmeticException();
        }
        BigInteger unscaled =
                stripped.setScale(type.scale(), RoundingMode.UNNECESSARY).unscaledValue();
        if (widthBytes == 8) {
            addLong(unscaled.longValue());
        } else {
            addInt128(unscaled.shiftRight(64).longValue(), unscaled.longValue());
        }
    }

    private static long whole(Number number) {
        return number instanceof Long || number instanceof Integer
                ? number.longValue()
                : exact(number).longValueExact();
    }

    private static double nearest(Number number, boolean single) {
        double near = single ? number.floatValue() : number.doubleValue();
        boolean fits = switch (number) {
            case Double _, Float _ ->
                Double.isFinite(near) == Double.isFinite(number.doubleValue())
                        && (near == 0) == (number.doubleValue() == 0);
            case BigDecimal decimal -> Double.isFinite(near) && (near == 0) == (decimal.signum() == 0);
            case Long _, Integer _ -> near != 0x1p63 && (long) near == number.longValue();
            default -> new BigDecimal(near).compareTo(exact(number)) == 0;
        };
        if (!fits) {
            throw new ArithmeticException();
        }
        return near;
    }

    /** A binary fraction stands for its shortest spelling, such as 0.1. That would change the last digits of a whole one. */
    private static BigDecimal exact(Number number) {
        return switch (number) {
            case BigDecimal decimal -> decimal;
            case Double _, Float _
            when Math.rint(number.doubleValue()) == number.doubleValue() -> new BigDecimal(number.doubleValue());
            default -> new BigDecimal(number.toString());
        };
    }

    private void reserveData(long length) {
        if (data.length - dataBytes < length) {
            data = grown(data, dataBytes, length);
        }
    }

    private int claim(long length) {
        int offset = valueBytes;
        if (values.length - offset < length) {
            values = grown(values, offset, length);
        }
        valueBytes = (int) (offset + length);
        rows++;
        return offset;
    }

    private byte[] grown(byte[] array, int usedBytes, long addedBytes) {
        long capacity = Math.max(usedBytes + addedBytes, 2L * array.length);
        growth.allow(addedBytes, array.length, capacity);
        return Arrays.copyOf(array, Math.toIntExact(capacity));
    }

    /** Whether the last value is longer than a write may give the column. For writers that refuse rows one by one. */
    public boolean endsTooLong() {
        Integer maxLength = column.maxLength();
        return maxLength != null
                && Utf8.isLongerThan(
                        maxLength,
                        MemorySegment.ofArray(data),
                        rows < 2 ? 0 : (int) INT.get(values, valueBytes - 2 * Integer.BYTES),
                        dataBytes);
    }

    boolean hasNulls() {
        return !nulls.isEmpty();
    }

    boolean isAllNull() {
        return nulls.nextClearBit(0) >= rows;
    }

    /** Forgets the rows from this one on. */
    void truncate(int rowCount) {
        if (rowCount < rows) {
            nulls.clear(rowCount, rows);
            rows = rowCount;
            valueBytes = rowCount * (widthBytes == 0 ? 4 : widthBytes);
            dataBytes = widthBytes > 0 || rowCount == 0 ? 0 : (int) INT.get(values, valueBytes - 4);
        }
    }

    public long bodyBytes() {
        long size = (hasNulls() ? ColumnVector.validityBytes(rows) : 0L)
                + valueBytes
                + (widthBytes == 0 ? 4L + dataBytes : 0);
        return (size + 7) & -8;
    }

    void writeBody(byte[] out, int bodyOffset) {
        int offset = bodyOffset;
        if (hasNulls()) {
            long[] words = nulls.toLongArray();
            for (int word = 0; word * 64 < rows; word++, offset += 8) {
                LONG.set(out, offset, word < words.length ? ~words[word] : -1L);
            }
        }
        offset += widthBytes == 0 ? 4 : 0;
        System.arraycopy(values, 0, out, offset, valueBytes);
        System.arraycopy(data, 0, out, offset + valueBytes, dataBytes);
    }
}
