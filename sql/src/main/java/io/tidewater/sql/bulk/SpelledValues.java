package io.tidewater.sql.bulk;

import io.tidewater.core.batch.ColumnBuilder;
import io.tidewater.core.batch.IsoTime;
import io.tidewater.core.batch.TextParser;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Reads a file's strings as values of other types. The parser is that of the HTTP port. A few more spellings are brought to its own first,
 * and what it would round is refused.
 */
final class SpelledValues {
    static final String HAS_NANOSECONDS =
            "the time has nanoseconds. The option CUT_NANOSECONDS, or --cut-nanoseconds, cuts times to the microsecond";

    /** The year comes first, and a zone's abbreviation has no place, since most have several meanings. */
    private static final Pattern TIME =
            Pattern.compile("(?<year>\\d{4})(?<mark>[-/ ])(?<month>\\d\\d?)\\k<mark>(?<day>\\d\\d?)"
                    + "(?:(?:[Tt]| +)(?<hour>\\d\\d?):(?<minute>\\d\\d?)(?::(?<second>\\d\\d?)(?<fraction>\\.\\d+)?)?"
                    + " *(?:(?<offset>[-+][\\d:]+)|(?i:Z|UTC|GMT)|(?<region>[A-Za-z]+/[-+/\\w]+))?)?");

    private static final Pattern FINER_THAN_MICROS = Pattern.compile("\\.\\d{6}0*[1-9]");
    private static final Pattern ID = Pattern.compile("\\{?(\\w{8})-?(\\w{4})-?(\\w{4})-?(\\w{4})-?(\\w{12})}?");
    private static final String ISO_FORM = "0000-00-00T00:00:00.0";
    private static final int ID_LENGTH = 36;
    private static final int REAL_DIGITS = 6;
    private static final int DOUBLE_DIGITS = 15;
    private static final long DAY_MICROS = 86_400_000_000L;
    private static final long SECOND_MICROS = 1_000_000;

    private SpelledValues() {}

    /** @throws IllegalArgumentException with the reason, after which the column is of no use */
    static void add(ColumnBuilder column, String spelled, boolean cutsNanoseconds) {
        String text = spelled.trim();
        switch (column.column().type().kind()) {
            case BOOLEAN ->
                parse(
                        column,
                        switch (text.toLowerCase(Locale.ROOT)) {
                            case "yes", "y" -> "true";
                            case "no", "n" -> "false";
                            default -> text;
                        });
            case INTEGER, BIGINT, DECIMAL -> parse(column, text);
            case REAL, DOUBLE -> addFloat(column, text);
            case DATE -> {
                long micros = microsOf(column, text, false);
                if (micros % DAY_MICROS != 0) {
                    throw new IllegalArgumentException("the date has a time of day");
                }
                column.addInt((int) (micros / DAY_MICROS));
            }
            case TIMESTAMP, TIMESTAMPTZ -> column.addLong(microsOf(column, text, cutsNanoseconds));
            case UUID -> {
                Matcher id = ID.matcher(text);
                parse(column, text.length() != ID_LENGTH && id.matches() ? id.replaceFirst("$1-$2-$3-$4-$5") : text);
            }
            case TEXT, BLOB -> throw new IllegalStateException("A string goes into these as it is");
        }
    }

    private static void parse(ColumnBuilder column, String text) {
        TextParser.parseInto(column, text.toCharArray(), 0, text.length());
    }

    /** A float keeps a number that it is, or that it prints as. */
    private static void addFloat(ColumnBuilder column, String text) {
        parse(column, text);
        boolean isSingle = column.column().type().widthBytes() == Float.BYTES;
        boolean isWord = text.charAt(text.length() - 1) > '9';
        if (isWord
                || (text.length() <= (isSingle ? REAL_DIGITS : DOUBLE_DIGITS)
                        && text.indexOf('e') < 0
                        && text.indexOf('E') < 0)) {
            return;
        }
        double stored = isSingle ? Float.parseFloat(text) : Double.parseDouble(text);
        BigDecimal given = new BigDecimal(text);
        if (given.compareTo(BigDecimal.valueOf(stored)) != 0
                && !(isSingle && given.compareTo(new BigDecimal(Float.toString((float) stored))) == 0)
                && given.compareTo(new BigDecimal(stored)) != 0) {
            throw new IllegalArgumentException(
                    "a %s would round %s".formatted(column.column().type(), text));
        }
    }

    private static long microsOf(ColumnBuilder column, String text, boolean cutsNanoseconds) {
        if (!cutsNanoseconds
                && text.indexOf('.') >= 0
                && FINER_THAN_MICROS.matcher(text).find()) {
            throw new IllegalArgumentException(HAS_NANOSECONDS);
        }
        try {
            return looksLikeIso(text) ? isoMicros(text) : respelledMicros(text);
        } catch (IllegalArgumentException | DateTimeException e) {
            throw new IllegalArgumentException(
                    "the string is not a valid %s; write it as 2027-01-05T14:30:00+01:00"
                            .formatted(column.column().type()),
                    e);
        }
    }

    /** Nearly all strings have one of these forms, and need no match. */
    private static boolean looksLikeIso(String text) {
        int end = text.endsWith("Z") ? text.length() - 1 : text.length();
        for (int at = 0; at < end; at++) {
            char wanted = ISO_FORM.charAt(Math.min(at, ISO_FORM.length() - 1));
            char found = text.charAt(at);
            if (wanted == '0' ? found < '0' || found > '9' : found != wanted && !(wanted == 'T' && found == ' ')) {
                return false;
            }
        }
        return end == ISO_FORM.indexOf('T') || end >= ISO_FORM.indexOf('.');
    }

    private static long respelledMicros(String text) {
        Matcher time = TIME.matcher(text);
        if (!time.matches()) {
            throw new IllegalArgumentException();
        }
        long micros = isoMicros(time.group("year")
                + '-'
                + twoDigits(time, "month")
                + '-'
                + twoDigits(time, "day")
                + 'T'
                + twoDigits(time, "hour")
                + ':'
                + twoDigits(time, "minute")
                + ':'
                + twoDigits(time, "second")
                + Objects.requireNonNullElse(time.group("fraction"), ""));
        String zone = time.group("offset") != null ? time.group("offset") : time.group("region");
        if (zone == null) {
            return micros;
        }
        // A change of the clocks leaves some times with no moment, and some with two.
        List<ZoneOffset> offsets = ZoneId.of(zone)
                .getRules()
                .getValidOffsets(LocalDateTime.ofEpochSecond(Math.floorDiv(micros, SECOND_MICROS), 0, ZoneOffset.UTC));
        if (offsets.size() != 1) {
            throw new IllegalArgumentException();
        }
        return micros - offsets.getFirst().getTotalSeconds() * SECOND_MICROS;
    }

    private static String twoDigits(Matcher time, String group) {
        String digits = Objects.requireNonNullElse(time.group(group), "00");
        return digits.length() == 1 ? "0" + digits : digits;
    }

    private static long isoMicros(String text) {
        return IsoTime.parseTimestamp(text.toCharArray(), 0, text.length());
    }
}
