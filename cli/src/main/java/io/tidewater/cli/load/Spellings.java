package io.tidewater.cli.load;

import io.tidewater.core.schema.ColumnType;
import java.text.Normalizer;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.Month;
import java.time.temporal.ChronoField;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Rewrites the spellings that spreadsheets and people use into the one that a write takes. */
final class Spellings {

    private static final Pattern POINT_NUMBER = number(",", "\\.");
    private static final Pattern COMMA_NUMBER = number(".", ",");
    private static final Pattern NOT_FINITE = Pattern.compile("(?i)[-+]?(nan|inf(inity)?)");

    private static final Pattern ACCOUNTING_NEGATIVE = Pattern.compile("\\((\\d[^()]*)\\)|(\\d[^-]*)-");
    /** Signs, marks and digits. */
    private static final Pattern FULL_WIDTH = Pattern.compile("[\uFF0B-\uFF0E\uFF10-\uFF19]+");

    private static final String ISO_SHAPE = "0000-00-00T00:00:00.0";
    private static final int DATE_CHARS = ISO_SHAPE.indexOf('T');
    private static final int MINUTE_CHARS = ISO_SHAPE.lastIndexOf(':');
    private static final int SECOND_CHARS = ISO_SHAPE.indexOf('.');
    private static final String TIME =
            "(?:(?:T|,? +)(?<hour>\\d{1,2}):(?<minute>\\d\\d)(?::(?<second>\\d\\d)(?:[.,](?<fraction>\\d+))?)?"
                    + "[ \u202F]?(?<half>[AP]M)? ?(?<zone>Z|UTC|GMT|[-+]\\d\\d(?::?\\d\\d)?)?)?";
    private static final Pattern YEAR_FIRST = date("(?<year>\\d{4})[-/.](?<month>\\d{1,2})[-/.](?<day>\\d{1,2})");
    private static final String WEEKDAY = "(?:(?:mon|tues?|wed(?:nes)?|thu(?:rs)?|fri|sat(?:ur)?|sun)(?:day)?, )?";
    private static final Pattern DAY_THEN_NAME =
            date(WEEKDAY + "(?<day>\\d{1,2})[-. ]+(?<month>[a-z]{3,9})[-., ]+(?<year>\\d{4})");
    private static final Pattern NAME_THEN_DAY =
            date(WEEKDAY + "(?<month>[a-z]{3,9})\\.? (?<day>\\d{1,2}),? (?<year>\\d{4})");
    private static final String THEN_YEAR = "(?<gap>[-/]|\\. ?)(?<%s>\\d{1,2})\\k<gap> ?(?<year>\\d{4})";
    private static final Pattern DAY_THEN_MONTH = date("(?<day>\\d{1,2})" + THEN_YEAR.formatted("month"));
    private static final Pattern MONTH_THEN_DAY = date("(?<month>\\d{1,2})" + THEN_YEAR.formatted("day"));
    private static final Pattern PACKED = date("(?<year>\\d{4})(?<month>\\d\\d)(?<day>\\d\\d)");
    private static final List<Pattern> DAY_FIRST_FORMS =
            List.of(YEAR_FIRST, DAY_THEN_MONTH, DAY_THEN_NAME, NAME_THEN_DAY, PACKED);
    private static final List<Pattern> MONTH_FIRST_FORMS =
            List.of(YEAR_FIRST, MONTH_THEN_DAY, DAY_THEN_NAME, NAME_THEN_DAY, PACKED);

    private Spellings() {}

    /** The standard spelling, or null if the text is no value of this sort under the convention. */
    static @Nullable String standard(String field, ColumnType type, Convention convention) {
        if (type.kind() == ColumnType.Kind.TEXT) {
            return field;
        }
        String text = field.strip();
        return switch (convention) {
            case POINT -> standardNumber(text, POINT_NUMBER, '.');
            case COMMA -> standardNumber(text, COMMA_NUMBER, ',');
            case DAY_FIRST -> standardTime(text, DAY_FIRST_FORMS, type);
            case MONTH_FIRST -> standardTime(text, MONTH_FIRST_FORMS, type);
            case PLAIN, OFFSETS ->
                type.kind() != ColumnType.Kind.BOOLEAN
                        ? text
                        : switch (text.toLowerCase(Locale.ROOT)) {
                            case "yes", "y" -> "true";
                            case "no", "n" -> "false";
                            default -> text;
                        };
        };
    }

    static boolean isNumber(String field) {
        return standardNumber(field.strip(), POINT_NUMBER, '.') != null;
    }

    private static @Nullable String standardNumber(String text, Pattern form, char mark) {
        int point = mark == '.' ? text.indexOf('.') : -1;
        int start = text.startsWith("-") ? 1 : 0;
        if (point < 0
                ? isDigits(text, start, text.length())
                : isDigits(text, start, point) && isDigits(text, point + 1, text.length())) {
            return text;
        }
        if (!form.matcher(text).matches()) {
            String usual = inUsualForm(text);
            if (usual.equals(text)) {
                return NOT_FINITE.matcher(text).matches() ? text : null;
            }
            return standardNumber(usual, form, mark);
        }
        StringBuilder plain = new StringBuilder(text.length());
        for (int index = 0; index < text.length(); index++) {
            char next = text.charAt(index);
            if (next == mark || next == '\u2212') {
                plain.append(next == mark ? '.' : '-');
            } else if (Character.isLetterOrDigit(next) || next == '-') {
                plain.append(next);
            }
        }
        return plain.toString();
    }

    /** Whether it has the form that accounts give a negative number. Footnotes and grades have it too. */
    static boolean isAccountingNegative(String field) {
        return ACCOUNTING_NEGATIVE.matcher(narrowed(field.strip())).matches();
    }

    /** With ASCII for East Asian full-width characters. */
    private static String narrowed(String text) {
        return FULL_WIDTH.matcher(text).replaceAll(wide -> Normalizer.normalize(wide.group(), Normalizer.Form.NFKC));
    }

    /** In ASCII, and with a minus in front. */
    private static String inUsualForm(String text) {
        String narrow = narrowed(text);
        Matcher negative = ACCOUNTING_NEGATIVE.matcher(narrow);
        return negative.matches() ? "-" + Objects.requireNonNullElse(negative.group(1), negative.group(2)) : narrow;
    }

    static boolean isDigits(String text, int start, int end) {
        for (int index = start; index < end; index++) {
            if (text.charAt(index) < '0' || text.charAt(index) > '9') {
                return false;
            }
        }
        return start < end;
    }

    private static @Nullable String standardTime(String text, List<Pattern> forms, ColumnType type) {
        if (isIsoTime(text) && (type.kind() != ColumnType.Kind.DATE || text.length() == DATE_CHARS)) {
            return text.replace(' ', 'T');
        }
        for (Pattern form : forms) {
            Matcher parts = form.matcher(text);
            if (parts.matches()) {
                try {
                    LocalDate date =
                            LocalDate.of(number(parts, "year"), month(parts.group("month")), number(parts, "day"));
                    String time = parts.group("hour") == null ? "" : "T" + time(parts);
                    return date + (type.kind() == ColumnType.Kind.DATE && time.equals("T00:00") ? "" : time);
                } catch (DateTimeException e) {
                    return null;
                }
            }
        }
        return null;
    }

    /** The usual spelling, told without the patterns, which cost more than all else in a row. */
    private static boolean isIsoTime(String text) {
        int end = text.length() > SECOND_CHARS ? startOfZone(text) : text.length();
        for (int index = 0; index < end; index++) {
            char shape = ISO_SHAPE.charAt(Math.min(index, ISO_SHAPE.length() - 1));
            char found = text.charAt(index);
            if (shape == '0' ? found < '0' || found > '9' : found != shape && !(shape == 'T' && found == ' ')) {
                return false;
            }
        }
        return end >= ISO_SHAPE.length() || end == SECOND_CHARS || end == MINUTE_CHARS || end == DATE_CHARS;
    }

    /** Of a last {@code Z}, {@code +01} or {@code +01:30}. Without one, the text's length. */
    private static int startOfZone(String text) {
        int end = text.length();
        int sign = end - (text.charAt(end - 3) == ':' ? "+01:30" : "+01").length();
        boolean hasOffset = (text.charAt(sign) == '+' || text.charAt(sign) == '-')
                && isDigits(text, sign + 1, sign + 3)
                && isDigits(text, end - 2, end);
        return hasOffset ? sign : text.endsWith("Z") ? end - 1 : end;
    }

    private static String time(Matcher parts) {
        int hour = number(parts, "hour");
        if (parts.group("half") != null) {
            hour = ChronoField.CLOCK_HOUR_OF_AMPM.checkValidIntValue(hour) % 12
                    + (parts.group("half").equalsIgnoreCase("PM") ? 12 : 0);
        }
        String nanos = (Objects.requireNonNullElse(parts.group("fraction"), "") + "000000000").substring(0, 9);
        String zone = Objects.requireNonNullElse(parts.group("zone"), "");
        LocalTime time = LocalTime.of(
                hour == 24 ? 0 : hour, number(parts, "minute"), number(parts, "second"), Integer.parseInt(nanos));
        // A write takes 24:00 for the next day's midnight, and refuses any later time.
        return (hour == 24 ? "24" + time.toString().substring(2) : time.toString())
                + (!zone.isEmpty() && Character.isLetter(zone.charAt(0)) ? "Z" : zone);
    }

    private static int month(String text) {
        if (isDigits(text, 0, text.length())) {
            return Integer.parseInt(text);
        }
        return Arrays.stream(Month.values())
                .filter(month -> month.name().startsWith(text.toUpperCase(Locale.ROOT)))
                .mapToInt(Month::getValue)
                .findFirst()
                .orElse(0);
    }

    private static int number(Matcher parts, String name) {
        return parts.group(name) == null ? 0 : Integer.parseInt(parts.group(name));
    }

    /** Digits may stand in groups of three with the same mark between them, or in India's groups of two before the last three. */
    private static Pattern number(String groupMark, String decimalMark) {
        String gap = "[" + groupMark + "' \u00A0\u202F\u2019]";
        String whole = "(?:\\d+|[1-9]\\d{0,2}(" + gap + ")\\d{3}(?:\\1\\d{3})*"
                + (groupMark.equals(",") ? "|[1-9]\\d?(?:,\\d\\d)+,\\d{3})" : ")");
        return Pattern.compile(
                "[-+\u2212]?(?:" + whole + "(?:" + decimalMark + "\\d*)?|" + decimalMark + "\\d+)(?:[eE][-+]?\\d+)?");
    }

    private static Pattern date(String day) {
        return Pattern.compile(day + TIME, Pattern.CASE_INSENSITIVE);
    }
}
