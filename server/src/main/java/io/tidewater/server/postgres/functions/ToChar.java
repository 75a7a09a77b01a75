package io.tidewater.server.postgres.functions;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.LocalDateTime;
import java.time.format.TextStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.IsoFields;
import java.time.temporal.JulianFields;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** PostgreSQL's {@code to_char}, with its usual patterns. It refuses the others. */
final class ToChar {
    private static final String FIELDS =
            "A\\.D\\.|A\\.M\\.|B\\.C\\.|P\\.M\\.|AD|AM|BC|PM|CC|DAY|DDD|DD|DY|D|FF[1-6]|FX|HH24|HH12|HH"
                    + "|IDDD|ID|IW|IYYY|IYY|IY|I|J|MI|MM|MONTH|MON|MS|OF|Q|RM|SSSSS|SSSS|SS|TZH|TZM|TZ|US|WW|W|Y,YYY|YYYY|YYY|YY|Y";

    private static final Pattern TIME_PART = Pattern.compile(
            "(?s)(?<prefix>FM|fm|TM|tm)?(?<field>Day|Dy|Month|Mon|%s|%s)(?<suffix>TH|th|SP)?|\"(?<quoted>(?:\\\\.|[^\"])*+)\"?|\\\\(?<quote>\")"
                    .formatted(FIELDS, FIELDS.toLowerCase(Locale.ROOT)));

    private static final Pattern NUMBER = Pattern.compile("(FM)?([09][09,]*+)(\\.([09]++))?");
    private static final int NAME_WIDTH = 9;

    private ToChar() {}

    /** The zone is UTC, or empty for a time without one. */
    static @Nullable String time(LocalDateTime time, String format, String zone) {
        if (format.isEmpty()) {
            return null;
        }
        if (time.getYear() < 1) {
            throw new IllegalArgumentException("to_char is not supported for a year BC");
        }
        return TIME_PART.matcher(format).replaceAll(part -> {
            if (part.group("field") == null) {
                return Matcher.quoteReplacement(
                        part.group("quoted") == null
                                ? "\""
                                : part.group("quoted").replaceAll("(?s)\\\\(.)", "$1"));
            }
            String text = field(time, part.group("field"), part.group("prefix"), zone);
            return part.group("suffix") == null || !text.matches("\\d+")
                    ? text
                    : text + ordinal(text, part.group("suffix"));
        });
    }

    private static String field(LocalDateTime time, String field, @Nullable String prefix, String zone) {
        boolean fills = !"FM".equalsIgnoreCase(prefix);
        String upper = field.toUpperCase(Locale.ROOT);
        int isoYear = time.get(IsoFields.WEEK_BASED_YEAR);
        int weekday = time.getDayOfWeek().getValue();
        int week = time.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR);
        return switch (upper) {
            case "YYYY" -> digits(time.getYear(), 4, fills);
            case "YYY", "YY", "Y" -> digits(time.getYear() % Math.powExact(10, upper.length()), upper.length(), fills);
            case "IYYY" -> digits(isoYear, 4, fills);
            case "IYY", "IY", "I" -> digits(isoYear % Math.powExact(10, upper.length()), upper.length(), fills);
            case "CC" -> digits((time.getYear() + 99) / 100, 2, fills);
            case "Q" -> digits(time.get(IsoFields.QUARTER_OF_YEAR), 1, fills);
            case "MM" -> digits(time.getMonthValue(), 2, fills);
            case "IW" -> digits(week, 2, fills);
            case "WW" -> digits((time.getDayOfYear() + 6) / 7, 2, fills);
            case "W" -> digits((time.getDayOfMonth() + 6) / 7, 1, fills);
            case "DDD" -> digits(time.getDayOfYear(), 3, fills);
            case "IDDD" -> digits(7 * (week - 1) + weekday, 3, fills);
            case "DD" -> digits(time.getDayOfMonth(), 2, fills);
            case "D" -> digits(weekday % 7 + 1, 1, fills);
            case "ID" -> digits(weekday, 1, fills);
            case "J" -> Long.toString(time.getLong(JulianFields.JULIAN_DAY));
            case "HH24" -> digits(time.getHour(), 2, fills);
            case "HH", "HH12" -> digits((time.getHour() + 11) % 12 + 1, 2, fills);
            case "MI" -> digits(time.getMinute(), 2, fills);
            case "SS" -> digits(time.getSecond(), 2, fills);
            case "SSSS", "SSSSS" -> digits(time.toLocalTime().toSecondOfDay(), 1, fills);
            case "MS" -> fraction(time, 3);
            case "US" -> fraction(time, 6);
            case "FF1", "FF2", "FF3", "FF4", "FF5", "FF6" -> fraction(time, upper.charAt(2) - '0');
            case "AM", "PM" -> inCaseOf(field, time.getHour() < 12 ? "AM" : "PM");
            case "A.M.", "P.M." -> inCaseOf(field, time.getHour() < 12 ? "A.M." : "P.M.");
            case "AD", "BC" -> inCaseOf(field, "AD");
            case "MONTH" -> padded(inCaseOf(field, time.getMonth().getDisplayName(TextStyle.FULL, Locale.US)), prefix);
            case "MON" -> inCaseOf(field, time.getMonth().getDisplayName(TextStyle.SHORT, Locale.US));
            case "DAY" ->
                padded(inCaseOf(field, time.getDayOfWeek().getDisplayName(TextStyle.FULL, Locale.US)), prefix);
            case "DY" -> inCaseOf(field, time.getDayOfWeek().getDisplayName(TextStyle.SHORT, Locale.US));
            case "TZ" -> inCaseOf(field, zone);
            case "TZH" -> "+00";
            case "OF" -> fills ? "+00" : "+0";
            case "TZM" -> "00";
            default -> throw new IllegalArgumentException("to_char is not supported with " + field);
        };
    }

    /** With the patterns 9, 0, the separators and FM. */
    static String number(BigDecimal value, String format) {
        Matcher parts =
                NUMBER.matcher(format.toUpperCase(Locale.ROOT).replace('D', '.').replace('G', ','));
        if (!parts.matches()) {
            throw new IllegalArgumentException(
                    "to_char of a number is not supported with patterns but FM, 9, 0 and the separators");
        }
        String whole = parts.group(2);
        String places = parts.group(4) == null ? "" : parts.group(4);
        BigDecimal rounded = value.setScale(places.length(), RoundingMode.HALF_UP);
        String[] digits = rounded.abs().toPlainString().split("\\.", -1);
        String rest = digits[0].equals("0") && !places.isEmpty() ? "" : digits[0];
        if (rest.length() > whole.replace(",", "").length()) {
            throw new IllegalArgumentException("%s has too many digits for %s".formatted(value, format));
        }
        StringBuilder text = new StringBuilder();
        int firstZero = whole.indexOf('0') < 0 ? whole.length() : whole.indexOf('0');
        for (int at = whole.length() - 1, left = rest.length(); left > 0 || at >= firstZero; at--) {
            text.insert(0, whole.charAt(at) == ',' ? ',' : left > 0 ? rest.charAt(--left) : '0');
        }
        text.insert(0, rounded.signum() < 0 ? "-" : "");
        if (parts.group(1) == null) {
            return " ".repeat(whole.length() + 1 - text.length()) + text + (places.isEmpty() ? "" : "." + digits[1]);
        }
        if (places.isEmpty()) {
            return text.toString();
        }
        int kept = places.lastIndexOf('0') + 1;
        String fraction =
                digits[1].substring(0, kept) + digits[1].substring(kept).replaceFirst("0+$", "");
        return (text.isEmpty() && fraction.isEmpty() ? "0" : text) + "." + fraction;
    }

    private static String digits(int value, int width, boolean fills) {
        String text = Integer.toString(value);
        return fills ? "0".repeat(Math.max(0, width - text.length())) + text : text;
    }

    private static String fraction(LocalDateTime time, int places) {
        return digits(time.get(ChronoField.NANO_OF_SECOND), 9, true).substring(0, places);
    }

    private static String padded(String name, @Nullable String prefix) {
        return prefix == null ? name + " ".repeat(NAME_WIDTH - name.length()) : name;
    }

    private static String inCaseOf(String field, String word) {
        if (Character.isLowerCase(field.charAt(0))) {
            return word.toLowerCase(Locale.ROOT);
        }
        return Character.isLowerCase(field.charAt(1)) ? word : word.toUpperCase(Locale.ROOT);
    }

    private static String ordinal(String number, String suffix) {
        String ending = number.matches(".*1\\d|.*[04-9]")
                ? "th"
                : number.endsWith("1") ? "st" : number.endsWith("2") ? "nd" : "rd";
        return suffix.equals("SP") ? "" : inCaseOf(suffix, ending);
    }
}
