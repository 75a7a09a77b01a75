package io.tidewater.core.batch;

import io.tidewater.core.schema.ColumnType;
import java.util.stream.LongStream;

/** Reads the usual spelling of a number, such as -230.25, in one pass and with no object. {@link TextParser} reads all others. */
final class ShortNumbers {
    /** A long holds any whole number of so many digits. */
    private static final int LONG_DIGITS = 18;

    /** So does a double, exactly. */
    private static final int DOUBLE_DIGITS = 15;

    /** The last bits of a double's fraction, which a float lacks. */
    private static final long BEYOND_FLOAT = (1L << 29) - 1;

    private static final long HALFWAY_BETWEEN_FLOATS = 1L << 28;

    private static final long[] POWERS_OF_TEN =
            LongStream.iterate(1, power -> power * 10).limit(LONG_DIGITS + 1).toArray();

    private ShortNumbers() {}

    /** Adds nothing and returns false unless the text is such a number, and the column can take it. */
    static boolean add(ColumnBuilder column, char[] text, int start, int end) {
        ColumnType.Kind kind = column.column().type().kind();
        int maxLength = switch (kind) {
            case INTEGER, BIGINT, DECIMAL -> LONG_DIGITS;
            case REAL, DOUBLE -> DOUBLE_DIGITS;
            case BOOLEAN, DATE, TIMESTAMP, TIMESTAMPTZ, TEXT, BLOB, UUID -> 0;
        };
        int sign = start < end && text[start] == '-' ? -1 : 1;
        int first = sign < 0 ? start + 1 : start;
        if (first == end || end - first > maxLength) {
            return false;
        }
        long digits = 0;
        int scale = 0;
        for (int next = first; next < end; next++) {
            char digit = (char) (text[next] - '0');
            if (digit <= 9) {
                digits = digits * 10 + digit;
            } else if (text[next] == '.' && scale == 0 && next < end - 1) {
                scale = end - 1 - next;
            } else {
                return false;
            }
        }
        return switch (kind) {
            // Both sides are exact, so the division gives the nearest double (Clinger's fast path).
            case REAL, DOUBLE -> addFloating(column, sign * ((double) digits / (double) POWERS_OF_TEN[scale]));
            case DECIMAL -> addDecimal(column, sign * digits, scale);
            case BOOLEAN, INTEGER, BIGINT, DATE, TIMESTAMP, TIMESTAMPTZ, TEXT, BLOB, UUID ->
                scale == 0 && addWhole(column, sign * digits);
        };
    }

    private static boolean addWhole(ColumnBuilder column, long value) {
        if (column.column().type().kind() == ColumnType.Kind.BIGINT) {
            column.addLong(value);
        } else if (value == (int) value) {
            column.addInt((int) value);
        } else {
            return false;
        }
        return true;
    }

    private static boolean addFloating(ColumnBuilder column, double nearest) {
        if (column.column().type().kind() == ColumnType.Kind.DOUBLE) {
            column.addDouble(nearest);
        } else if ((Double.doubleToRawLongBits(nearest) & BEYOND_FLOAT) != HALFWAY_BETWEEN_FLOATS) {
            // Rounding a second time can err only if the first time ended on a tie.
            column.addFloat((float) nearest);
        } else {
            return false;
        }
        return true;
    }

    private static boolean addDecimal(ColumnBuilder column, long unscaled, int scale) {
        ColumnType type = column.column().type();
        int zeros = type.scale() - scale;
        if (zeros < 0
                || zeros > LONG_DIGITS
                || Math.abs(unscaled) >= POWERS_OF_TEN[Math.min(type.precision() - zeros, LONG_DIGITS)]) {
            return false;
        }
        long factor = POWERS_OF_TEN[zeros];
        if (type.widthBytes() == Long.BYTES) {
            column.addLong(unscaled * factor);
        } else {
            column.addInt128(Math.multiplyHigh(unscaled, factor), unscaled * factor);
        }
        return true;
    }
}
