package io.tidewater.server.postgres.types;

import io.netty.buffer.ByteBuf;
import io.tidewater.core.batch.ColumnBuilder;
import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.server.postgres.wire.FrontendMessage;
import io.tidewater.server.postgres.wire.SqlState;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Values in PostgreSQL's binary format, in which time counts from the year 2000 and decimals have base 10,000. */
public final class BinaryFormat {
    private static final int EPOCH_DAYS = 10_957;
    private static final long EPOCH_MICROS = EPOCH_DAYS * 86_400_000_000L;
    private static final Instant EPOCH = Instant.parse("2000-01-01T00:00:00Z");
    private static final BigInteger BASE = BigInteger.valueOf(10_000);
    private static final int NEGATIVE = 0x4000;
    private static final int NOT_A_NUMBER = 0xC000;
    private static final int INFINITE = 0xD000;
    private static final int NEGATIVE_INFINITE = 0xF000;
    private static final int MAX_DIGIT_GROUPS = 250;

    /** DuckDB's text of an interval, of which a time of day is the last part. */
    private static final Pattern INTERVAL = Pattern.compile(
            "(?:(-?\\d+) years? ?)?(?:(-?\\d+) months? ?)?(?:(-?\\d+) days? ?)?(?:(-?)(\\d+):(\\d+):([\\d.]+))?");

    private static final int JSONB_VERSION = 1;

    private BinaryFormat() {}

    /** Writes a value that is not null into a buffer on the heap. */
    public static void write(PostgresType type, ColumnVector column, int row, ByteBuf out) {
        switch (type) {
            case BOOL -> out.writeBoolean(column.booleanAt(row));
            case INT2 -> out.writeShort(column.intAt(row));
            case INT4, OID, FLOAT4 -> out.writeInt(column.intAt(row));
            case INT8, FLOAT8 -> out.writeLong(column.longAt(row));
            case NUMERIC -> {
                if (column.type().equals(ColumnType.DOUBLE)) {
                    writeDecimal(column.doubleAt(row), out);
                } else if (column.type().equals(ColumnType.TEXT)) {
                    writeDecimal(new BigDecimal(column.textAt(row)), out);
                } else {
                    writeDecimal(column.decimalAt(row), out);
                }
            }
            case DATE -> out.writeInt((int) rebase(column.intAt(row), EPOCH_DAYS, Integer.MAX_VALUE));
            case TIMESTAMP, TIMESTAMPTZ -> out.writeLong(rebase(column.longAt(row), EPOCH_MICROS, Long.MAX_VALUE));
            case TIME, INTERVAL -> writeInterval(column.textAt(row), type == PostgresType.INTERVAL, out);
            case UUID -> out.writeLong(column.highAt(row)).writeLong(column.lowAt(row));
            case JSON -> TextFormat.write(type, column, row, out);
            case JSONB -> TextFormat.write(type, column, row, out.writeByte(JSONB_VERSION));
            case BYTEA, TEXT, NAME, BPCHAR, VARCHAR -> TextFormat.copy(column.sliceAt(row), out);
        }
    }

    /** Reads a value as a class that the SQL service takes for a parameter. */
    public static Object read(PostgresType type, ByteBuffer in) {
        try {
            Object value = switch (type) {
                case BOOL -> in.get() != 0;
                case INT2 -> (int) in.getShort();
                case INT4 -> in.getInt();
                case OID -> Integer.toUnsignedLong(in.getInt());
                case INT8 -> in.getLong();
                case FLOAT4 -> in.getFloat();
                case FLOAT8 -> in.getDouble();
                case NUMERIC -> readDecimal(in);
                case DATE -> readDate(in.getInt());
                case TIMESTAMP, TIMESTAMPTZ -> readTimestamp(in.getLong(), type == PostgresType.TIMESTAMPTZ);
                case TIME ->
                    LocalTime.ofNanoOfDay(Math.multiplyExact(in.getLong(), 1_000))
                            .toString();
                case INTERVAL -> "%s microseconds %s days %s months".formatted(in.getLong(), in.getInt(), in.getInt());
                case UUID -> new UUID(in.getLong(), in.getLong());
                case BYTEA -> readBytes(in);
                case JSONB -> {
                    if (in.get() != JSONB_VERSION) {
                        throw new IllegalArgumentException();
                    }
                    yield FrontendMessage.decode(in);
                }
                case TEXT, JSON, NAME, BPCHAR, VARCHAR -> FrontendMessage.decode(in);
            };
            if (in.hasRemaining()) {
                throw new IllegalArgumentException();
            }
            return value;
        } catch (BufferUnderflowException | IllegalArgumentException | ArithmeticException | DateTimeException _) {
            throw SqlState.INVALID_BINARY.error("A parameter is not a binary " + type.displayName());
        }
    }

    /**
     * Adds a value to a column of its type, as {@link #read} reads it. The usual types need no object on the way.
     *
     * @throws IllegalArgumentException if the column cannot hold it
     */
    public static void readInto(ColumnBuilder column, PostgresType type, ByteBuffer in, int start, int length) {
        if (type == PostgresType.INT4 && length == Integer.BYTES) {
            column.addInt(in.getInt(start));
        } else if (type == PostgresType.INT8 && length == Long.BYTES) {
            column.addLong(in.getLong(start));
        } else if (type == PostgresType.FLOAT4 && length == Float.BYTES) {
            column.addFloat(in.getFloat(start));
        } else if (type == PostgresType.FLOAT8 && length == Double.BYTES) {
            column.addDouble(in.getDouble(start));
        } else if ((type == PostgresType.TIMESTAMP || type == PostgresType.TIMESTAMPTZ)
                && length == Long.BYTES
                && isFarFromInfinity(in.getLong(start))) {
            column.addLong(in.getLong(start) + EPOCH_MICROS);
        } else {
            column.add(read(type, in.slice(start, length)));
        }
    }

    private static boolean isFarFromInfinity(long micros) {
        return micros > Long.MIN_VALUE / 2 && micros < Long.MAX_VALUE / 2;
    }

    private static long rebase(long value, long epoch, long infinity) {
        if (Math.abs(value) == infinity) {
            return value > 0 ? infinity : -infinity - 1;
        }
        if (value < epoch - infinity) {
            throw SqlState.OUT_OF_RANGE.error("A date lies before the range of PostgreSQL's binary format");
        }
        return value - epoch;
    }

    private static void writeDecimal(double value, ByteBuf out) {
        if (Double.isFinite(value)) {
            BigDecimal digits = BigDecimal.valueOf(value);
            writeDecimal(digits.setScale(Math.max(0, digits.scale())), out);
        } else {
            int sign = Double.isNaN(value) ? NOT_A_NUMBER : value > 0 ? INFINITE : NEGATIVE_INFINITE;
            out.writeInt(0).writeShort(sign).writeShort(0);
        }
    }

    private static void writeDecimal(BigDecimal value, ByteBuf out) {
        int fractionGroups = Math.ceilDiv(value.scale(), 4);
        ArrayDeque<Integer> groups = new ArrayDeque<>();
        int weight = -fractionGroups - 1;
        BigInteger rest = value.abs().movePointRight(4 * fractionGroups).toBigInteger();
        for (; rest.signum() != 0; weight++) {
            BigInteger[] parts = rest.divideAndRemainder(BASE);
            if (!groups.isEmpty() || parts[1].signum() != 0) {
                groups.push(parts[1].intValue());
            }
            rest = parts[0];
        }
        out.writeShort(groups.size()).writeShort(groups.isEmpty() ? 0 : weight);
        out.writeShort(value.signum() < 0 ? NEGATIVE : 0).writeShort(value.scale());
        groups.forEach(out::writeShort);
    }

    private static Object readDecimal(ByteBuffer in) {
        int count = in.getChar();
        int weight = in.getShort();
        int sign = in.getChar();
        int scale = in.getChar();
        if (sign == NOT_A_NUMBER || sign == INFINITE || sign == NEGATIVE_INFINITE) {
            return sign == NOT_A_NUMBER
                    ? Double.NaN
                    : Math.copySign(Double.POSITIVE_INFINITY, sign == INFINITE ? 1 : -1);
        }
        if ((sign != 0 && sign != NEGATIVE)
                || Math.max(count, Math.max(Math.abs(weight), scale / 4)) > MAX_DIGIT_GROUPS) {
            throw new IllegalArgumentException();
        }
        BigInteger digits = BigInteger.ZERO;
        for (int index = 0; index < count; index++) {
            int group = in.getChar();
            if (group >= BASE.intValue()) {
                throw new IllegalArgumentException();
            }
            digits = digits.multiply(BASE).add(BigInteger.valueOf(group));
        }
        return new BigDecimal(sign == NEGATIVE ? digits.negate() : digits, 4 * (count - 1 - weight)).setScale(scale);
    }

    private static void writeInterval(String text, boolean withDays, ByteBuf out) {
        Matcher parts = INTERVAL.matcher(text);
        if (!parts.matches()) {
            throw SqlState.DATA_EXCEPTION.error("'%s' has no binary form".formatted(text));
        }
        long micros = parts.group(5) == null
                ? 0
                : (number(parts, 5) * 60 + number(parts, 6)) * 60_000_000
                        + new BigDecimal(parts.group(7)).movePointRight(6).longValue();
        out.writeLong("-".equals(parts.group(4)) ? -micros : micros);
        if (withDays) {
            out.writeInt((int) number(parts, 3)).writeInt((int) (number(parts, 1) * 12 + number(parts, 2)));
        }
    }

    private static long number(Matcher parts, int group) {
        return parts.group(group) == null ? 0 : Long.parseLong(parts.group(group));
    }

    private static Object readDate(int days) {
        return days == Integer.MAX_VALUE || days == Integer.MIN_VALUE
                ? infinity(days)
                : LocalDate.ofEpochDay((long) days + EPOCH_DAYS);
    }

    private static Object readTimestamp(long micros, boolean zoned) {
        if (micros == Long.MAX_VALUE || micros == Long.MIN_VALUE) {
            return infinity(micros);
        }
        Instant time = EPOCH.plus(micros, ChronoUnit.MICROS);
        return zoned ? time : LocalDateTime.ofInstant(time, ZoneOffset.UTC);
    }

    private static String infinity(long sign) {
        return sign > 0 ? "infinity" : "-infinity";
    }

    private static byte[] readBytes(ByteBuffer in) {
        byte[] bytes = new byte[in.remaining()];
        in.get(bytes);
        return bytes;
    }
}
