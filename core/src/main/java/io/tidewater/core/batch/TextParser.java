package io.tidewater.core.batch;

import com.fasterxml.jackson.core.io.NumberInput;
import io.tidewater.core.schema.ColumnType;
import java.math.BigDecimal;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Locale;
import java.util.UUID;

/** Reads each type's values from text, the same in JSON, CSV and Kafka records. */
public final class TextParser {
    private static final int MAX_NUMBER_LENGTH = 1_000;
    private static final int MAX_QUOTED_LENGTH = 60;

    private TextParser() {}

    /**
     * Adds the value that the characters spell.
     *
     * @throws IllegalArgumentException with a message that quotes them, if they spell none of the column's type
     */
    public static void parseInto(ColumnBuilder column, char[] text, int offset, int length) {
        ColumnType type = column.column().type();
        int start = offset;
        int end = offset + length;
        while (type.kind() != ColumnType.Kind.TEXT && start < end && text[start] <= ' ') {
            start++;
        }
        while (type.kind() != ColumnType.Kind.TEXT && start < end && text[end - 1] <= ' ') {
            end--;
        }
        if (ShortNumbers.add(column, text, start, end)) {
            return;
        }
        try {
            switch (type.kind()) {
                case BOOLEAN -> column.addBoolean(parseBoolean(new String(text, start, end - start)));
                case INTEGER -> column.addInt(parseExact(text, start, end).intValueExact());
                case BIGINT -> column.addLong(parseExact(text, start, end).longValueExact());
                case REAL -> column.addFloat((float) parseFloating(text, start, end, true));
                case DOUBLE -> column.addDouble(parseFloating(text, start, end, false));
                case DECIMAL -> column.add(parseExact(text, start, end));
                case DATE -> column.addInt(IsoTime.parseDate(text, start, end));
                case TIMESTAMP, TIMESTAMPTZ -> column.addLong(IsoTime.parseTimestamp(text, start, end));
                case TEXT -> column.addText(text, start, length);
                case BLOB -> column.add(Base64.getDecoder().decode(new String(text, start, end - start)));
                case UUID -> column.add(parseUuid(new String(text, start, end - start)));
            }
        } catch (IllegalArgumentException | ArithmeticException e) {
            String shown = new String(text, offset, Math.min(length, MAX_QUOTED_LENGTH))
                    + (length > MAX_QUOTED_LENGTH ? "..." : "");
            throw new IllegalArgumentException("'%s' is not a valid %s%s".formatted(shown, type, hint(type)), e);
        }
    }

    private static String hint(ColumnType type) {
        return switch (type.kind()) {
            case DATE -> "; write it as 2027-01-05";
            case TIMESTAMP, TIMESTAMPTZ -> "; write it as 2027-01-05T14:30:00";
            case BLOB -> "; write it in base64";
            case TEXT -> "; it has half of a surrogate pair";
            case DECIMAL -> "; digits are never rounded away";
            case BOOLEAN, INTEGER, BIGINT, REAL, DOUBLE, UUID -> "";
        };
    }

    private static boolean parseBoolean(String text) {
        return switch (text.toLowerCase(Locale.ROOT)) {
            case "true", "t", "1" -> true;
            case "false", "f", "0" -> false;
            default -> throw new IllegalArgumentException();
        };
    }

    private static BigDecimal parseExact(char[] text, int start, int end) {
        if (end - start > MAX_NUMBER_LENGTH) {
            throw new IllegalArgumentException();
        }
        return new BigDecimal(text, start, end - start);
    }

    private static double parseFloating(char[] text, int start, int end, boolean single) {
        if (start == end || end - start > MAX_NUMBER_LENGTH) {
            throw new IllegalArgumentException();
        }
        // A last letter also keeps out Java's own suffixes, as in 5d or 5f.
        if (text[end - 1] > '9') {
            return switch (new String(text, start, end - start).toLowerCase(Locale.ROOT)) {
                case "nan", "-nan", "+nan" -> Double.NaN;
                case "inf", "infinity", "+inf", "+infinity" -> Double.POSITIVE_INFINITY;
                case "-inf", "-infinity" -> Double.NEGATIVE_INFINITY;
                default -> throw new IllegalArgumentException();
            };
        }
        double value = single
                ? NumberInput.parseFloat(text, start, end - start, true)
                : NumberInput.parseDouble(text, start, end - start, true);
        if (Double.isInfinite(value) || (value == 0 && !isZero(text, start, end))) {
            throw new ArithmeticException();
        }
        return value;
    }

    private static boolean isZero(char[] number, int start, int end) {
        for (int next = start; next < end && number[next] != 'e' && number[next] != 'E'; next++) {
            if (number[next] >= '1' && number[next] <= '9') {
                return false;
            }
        }
        return true;
    }

    private static UUID parseUuid(String text) {
        // UUID.fromString would also take groups of other lengths, and signs.
        if (text.length() != 36
                || text.charAt(8) != '-'
                || text.charAt(13) != '-'
                || text.charAt(18) != '-'
                || text.charAt(23) != '-') {
            throw new IllegalArgumentException();
        }
        return new UUID(
                HexFormat.fromHexDigitsToLong(text, 0, 8) << 32
                        | HexFormat.fromHexDigitsToLong(text, 9, 13) << 16
                        | HexFormat.fromHexDigitsToLong(text, 14, 18),
                HexFormat.fromHexDigitsToLong(text, 19, 23) << 48 | HexFormat.fromHexDigitsToLong(text, 24, 36));
    }
}
