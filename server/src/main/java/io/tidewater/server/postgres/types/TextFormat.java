package io.tidewater.server.postgres.types;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.NumberOutput;
import io.netty.buffer.ByteBuf;
import io.tidewater.core.batch.ColumnVector;
import io.tidewater.server.format.StrictJson;
import java.io.ByteArrayOutputStream;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.HexFormat;
import java.util.regex.Pattern;

/** Values as PostgreSQL spells them with {@code DateStyle = ISO} in UTC. */
public final class TextFormat {
    private static final long MICROS_PER_DAY = 86_400_000_000L;
    private static final Pattern AFTER_NEGATIVE = Pattern.compile("(-\\d+ [a-z]+ )(\\d)");
    private static final Pattern SPACES = Pattern.compile("[ \\t\\r\\n]");
    private static final int MAX_LONG_CHARS = 20;

    private TextFormat() {}

    /** Writes a value that is not null into a buffer on the heap. */
    public static void write(PostgresType type, ColumnVector column, int row, ByteBuf out) {
        switch (type) {
            case INTERVAL -> ascii(interval(column.textAt(row)), out);
            case JSON -> out.writeCharSequence(StrictJson.keepingValid(column.textAt(row)), UTF_8);
            case JSONB -> out.writeCharSequence(Jsonb.parse(column.textAt(row)).spelled(), UTF_8);
            default -> write(column, row, out);
        }
    }

    /** From DuckDB's spelling. PostgreSQL writes "1 mon" and "-1 days +02:00:00", and drivers read no further than they know. */
    public static String interval(String text) {
        String shortened = text.replace(" month", " mon");
        return text.contains("-")
                ? AFTER_NEGATIVE.matcher(shortened).replaceAll("$1+$2").replaceAll("(-1 (year|mon|day))\\b", "$1s")
                : shortened;
    }

    private static void write(ColumnVector column, int row, ByteBuf out) {
        switch (column.type().kind()) {
            case BOOLEAN -> out.writeByte(column.booleanAt(row) ? 't' : 'f');
            case INTEGER -> whole(column.intAt(row), out);
            case BIGINT -> whole(column.longAt(row), out);
            case REAL -> ascii(real(column.floatAt(row)), out);
            case DOUBLE -> ascii(floating(Double.toString(column.doubleAt(row)), 15), out);
            case DECIMAL -> ascii(column.decimalAt(row).toPlainString(), out);
            case DATE -> date(column.intAt(row), out);
            case TIMESTAMP -> timestamp(column.longAt(row), "", out);
            case TIMESTAMPTZ -> timestamp(column.longAt(row), "+00", out);
            case TEXT -> copy(column.sliceAt(row), out);
            case BLOB ->
                ascii("\\x" + HexFormat.of().formatHex(column.sliceAt(row).toArray(ValueLayout.JAVA_BYTE)), out);
            case UUID -> ascii(String.valueOf(column.valueAt(row)), out);
        }
    }

    /**
     * Reads a {@code bytea} in either of its spellings: hexadecimal after {@code \x}, or with octal escapes.
     *
     * @throws IllegalArgumentException if it is neither
     */
    public static byte[] parseBytes(String text) {
        if (text.startsWith("\\x")) {
            return HexFormat.of().parseHex(SPACES.matcher(text.substring(2)).replaceAll(""));
        }
        byte[] source = text.getBytes(UTF_8);
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        int index = 0;
        while (index < source.length) {
            byte next = source[index++];
            if (next != '\\') {
                bytes.write(next);
            } else if (index < source.length && source[index] == '\\') {
                bytes.write(source[index++]);
            } else {
                String digits = new String(source, index, Math.min(3, source.length - index), US_ASCII);
                if (!digits.matches("[0-3][0-7][0-7]")) {
                    throw new IllegalArgumentException("a backslash must be followed by another, or by an octal byte");
                }
                bytes.write(Integer.parseInt(digits, 8));
                index += 3;
            }
        }
        return bytes.toByteArray();
    }

    static void copy(MemorySegment bytes, ByteBuf out) {
        int length = (int) bytes.byteSize();
        out.ensureWritable(length);
        MemorySegment.copy(bytes, ValueLayout.JAVA_BYTE, 0, out.array(), out.arrayOffset() + out.writerIndex(), length);
        out.writerIndex(out.writerIndex() + length);
    }

    private static void whole(long value, ByteBuf out) {
        out.ensureWritable(MAX_LONG_CHARS);
        int end = NumberOutput.outputLong(value, out.array(), out.arrayOffset() + out.writerIndex());
        out.writerIndex(end - out.arrayOffset());
    }

    static String real(float value) {
        return floating(Float.toString(value), 6);
    }

    /** Java's shortest digits, with an exponent only where PostgreSQL would use one. */
    private static String floating(String java, int plainDigits) {
        int mark = java.indexOf('E');
        if (mark < 0) {
            return withoutEmptyFraction(java);
        }
        int exponent = Integer.parseInt(java, mark + 1, java.length(), 10);
        if (exponent >= -4 && exponent < plainDigits) {
            return new BigDecimal(java).stripTrailingZeros().toPlainString();
        }
        return withoutEmptyFraction(java.substring(0, mark))
                + (exponent < 0 ? "e-" : "e+")
                + (Math.abs(exponent) < 10 ? "0" : "")
                + Math.abs(exponent);
    }

    private static String withoutEmptyFraction(String number) {
        return number.endsWith(".0") ? number.substring(0, number.length() - 2) : number;
    }

    private static void date(int days, ByteBuf out) {
        if (Math.abs(days) == Integer.MAX_VALUE) {
            infinity(days, out);
        } else {
            ascii(day(days, out), out);
        }
    }

    private static void timestamp(long micros, String zone, ByteBuf out) {
        if (Math.abs(micros) == Long.MAX_VALUE) {
            infinity(micros, out);
            return;
        }
        String era = day(Math.floorDiv(micros, MICROS_PER_DAY), out);
        long ofDay = Math.floorMod(micros, MICROS_PER_DAY);
        int seconds = (int) (ofDay / 1_000_000);
        twoDigits(seconds / 3_600, out.writeByte(' '));
        twoDigits(seconds / 60 % 60, out.writeByte(':'));
        twoDigits(seconds % 60, out.writeByte(':'));
        int fraction = (int) (ofDay % 1_000_000);
        if (fraction != 0) {
            out.writeByte('.');
        }
        for (int weight = 100_000; fraction != 0; weight /= 10) {
            out.writeByte('0' + fraction / weight);
            fraction %= weight;
        }
        ascii(era.isEmpty() ? zone : zone + era, out);
    }

    /** Returns what must follow the whole value. */
    private static String day(long days, ByteBuf out) {
        LocalDate date = LocalDate.ofEpochDay(days);
        int year = date.getYear() > 0 ? date.getYear() : 1 - date.getYear();
        if (year > 9_999) {
            whole(year / 10_000, out);
        }
        twoDigits(year / 100 % 100, out);
        twoDigits(year % 100, out);
        twoDigits(date.getMonthValue(), out.writeByte('-'));
        twoDigits(date.getDayOfMonth(), out.writeByte('-'));
        return date.getYear() > 0 ? "" : " BC";
    }

    private static void twoDigits(int value, ByteBuf out) {
        out.writeShort(('0' + value / 10) << 8 | ('0' + value % 10));
    }

    private static void infinity(long sign, ByteBuf out) {
        ascii(sign > 0 ? "infinity" : "-infinity", out);
    }

    private static void ascii(String text, ByteBuf out) {
        out.writeCharSequence(text, US_ASCII);
    }
}
