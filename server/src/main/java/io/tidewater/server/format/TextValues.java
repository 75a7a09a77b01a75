package io.tidewater.server.format;

import static java.util.Objects.requireNonNull;

import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.batch.IsoTime;
import io.tidewater.core.batch.TextParser;
import io.tidewater.spi.sql.TimeText;
import io.tidewater.spi.sql.WordedText;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Base64;
import java.util.Objects;
import java.util.function.IntUnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Each type's values as text, as {@link TextParser} reads them. */
public final class TextValues {
    /** As loosely as DuckDB reads a time. */
    private static final Pattern WITH_OFFSET = Pattern.compile(
            "\\s*+(\\d{4,6})[-/ ](\\d\\d?)[-/ ](\\d\\d?)(?:T|\\s++)"
                    + "(\\d\\d?):(\\d\\d?)(?::(\\d\\d?)(?:\\.(\\d{0,9})\\d*+)?)? ?([+-])(\\d\\d)(?::?(\\d\\d))?(?::?(\\d\\d))?\\s*+");

    /** DuckDB takes any word after a time for its zone. */
    private static final Pattern WITH_ZONE = Pattern.compile(
            "\\s*+\\d{4,6}[-/ ]\\d\\d?[-/ ]\\d\\d?(?:T|\\s++)\\d\\d?:[\\d:.]++ (?!(?i:UTC|Z)\\s*+$)[A-Za-z][\\w/+:-]*+\\s*+");

    private TextValues() {}

    /** The text of a value that is not null. */
    public static String format(ColumnVector column, int row) {
        return switch (requireNonNull(column.valueAt(row))) {
            case BigDecimal decimal -> decimal.toPlainString();
            case LocalDate _ when Math.abs(column.intAt(row)) == Integer.MAX_VALUE -> infinity(column.intAt(row));
            case LocalDateTime _, Instant _
            when Math.abs(column.longAt(row)) == Long.MAX_VALUE -> infinity(column.longAt(row));
            case LocalDateTime time -> IsoTime.format(time);
            case byte[] bytes -> Base64.getEncoder().encodeToString(bytes);
            case Object other -> other.toString();
        };
    }

    /** A parameter's value, marked if it is the text of a time with an offset or a word that SQL would drop. */
    public static @Nullable Object asParameter(@Nullable Object value) {
        if (!(value instanceof String text)) {
            return value;
        }
        String meant = TimeWords.ofLocalTime(text);
        if (meant != null) {
            return new WordedText(text, meant);
        }
        if (text.lastIndexOf(' ') > text.indexOf(':') && WITH_ZONE.matcher(text).matches()) {
            return withZone(text);
        }
        if (text.endsWith("Z") || !hasSignAfterDate(text)) {
            return text;
        }
        Matcher parts = WITH_OFFSET.matcher(text);
        if (!parts.matches()) {
            return text;
        }
        IntUnaryOperator part = group -> parts.start(group) < 0 ? 0 : Integer.parseInt(parts.group(group));
        long offsetSeconds = part.applyAsInt(9) * 3_600L + part.applyAsInt(10) * 60L + part.applyAsInt(11);
        int nanos = Integer.parseInt((Objects.toString(parts.group(7), "") + "000000000").substring(0, 9));
        try {
            // The hour 24 is the end of its day.
            int hour = part.applyAsInt(4);
            LocalDateTime local = LocalDate.of(part.applyAsInt(1), part.applyAsInt(2), part.applyAsInt(3))
                    .atTime(hour == 24 ? 0 : hour, part.applyAsInt(5), part.applyAsInt(6), nanos)
                    .plusDays(hour / 24);
            Instant time = local.toInstant(ZoneOffset.UTC)
                    .minusSeconds(parts.group(8).equals("-") ? -offsetSeconds : offsetSeconds);
            return offsetSeconds == 0
                    ? text
                    : new TimeText(text, time.truncatedTo(ChronoUnit.MICROS).toString());
        } catch (DateTimeException _) {
            return text;
        }
    }

    private static Object withZone(String text) {
        String stripped = text.stripTrailing();
        String time = stripped.substring(0, stripped.lastIndexOf(' '));
        String offset = TimeWords.offsetOf(stripped.substring(time.length() + 1));
        return new TimeText(
                text, offset != null && asParameter(time + offset) instanceof TimeText known ? known.inUtc() : null);
    }

    private static boolean hasSignAfterDate(String text) {
        return Math.max(text.lastIndexOf('+'), text.lastIndexOf('-')) >= "2027-01-05".length();
    }

    private static String infinity(long sign) {
        return sign > 0 ? "infinity" : "-infinity";
    }
}
