package io.tidewater.server.postgres.functions;

import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.Month;
import java.util.HashSet;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Reads a time by the usual patterns of {@code to_timestamp} and {@code to_date}. PostgreSQL also guesses at text that does not fit its
 * pattern, which is refused here.
 */
final class FromChar {
    private static final Pattern FIELD =
            Pattern.compile("(?i)YYYY|YY(?!Y)|MONTH|MON|MM|DD(?!D)|HH24|HH12|HH|MI|SS(?!SS)|MS|US|[AP]M|TZH|TZM");

    private final String text;
    private final String format;
    private int next;
    private int year;
    private int month = 1;
    private int day = 1;
    private int hour;
    private int minute;
    private int second;
    private int micros;
    private boolean hasTwelveHours;
    private boolean isAfternoon;
    private int zoneSign = 1;
    private int zoneMinutes;

    private FromChar(String text, String format) {
        this.text = text;
        this.format = format;
    }

    /** In UTC, or as it is written if {@code isLocal}. */
    static LocalDateTime read(String text, String format, boolean isLocal) {
        FromChar reader = new FromChar(text, format);
        reader.readAll();
        try {
            return reader.time().minusMinutes(isLocal ? 0 : reader.zoneSign * reader.zoneMinutes);
        } catch (DateTimeException e) {
            throw new IllegalArgumentException("a field of the time '%s' is out of range".formatted(text), e);
        }
    }

    private void readAll() {
        Matcher field = FIELD.matcher(format);
        Set<String> seen = new HashSet<>();
        for (int at = 0; at < format.length() && next < text.length(); ) {
            int quote = format.charAt(at) == '"' ? format.indexOf('"', at + 1) : -1;
            if (field.region(at, format.length()).lookingAt()) {
                String name = field.group().toUpperCase(Locale.ROOT);
                require(seen.add(name.replaceFirst("^(YY|HH).*", "$1").replaceFirst("^MON.*", "MM")));
                at = field.end();
                readField(
                        name,
                        field.region(at, format.length()).lookingAt()
                                && !field.group().matches("(?i)MON.*|[AP]M|TZH"));
            } else if (quote > 0) {
                require(text.regionMatches(true, next, format, at + 1, quote - at - 1));
                next += quote - at - 1;
                at = quote + 1;
            } else {
                require(isSeparator(format.charAt(at++)) && isSeparator(text.charAt(next++)));
            }
        }
        require(text.substring(next).isBlank() && year > 0);
    }

    private void readField(String name, boolean isCrowded) {
        switch (name) {
            case "YYYY" -> year = number(4, isCrowded);
            case "YY" -> {
                int within = number(2, isCrowded);
                year = within + (within < 70 ? 2000 : 1900);
            }
            case "MM" -> month = number(2, isCrowded);
            case "MON", "MONTH" -> month = monthNamed(name.equals("MON"));
            case "DD" -> day = number(2, isCrowded);
            case "HH24", "HH12", "HH" -> {
                hasTwelveHours |= !name.equals("HH24");
                hour = number(2, isCrowded);
            }
            case "MI" -> minute = number(2, isCrowded);
            case "SS" -> second = number(2, isCrowded);
            case "MS", "US" -> {
                int start = next;
                int digits = number(name.equals("MS") ? 3 : 6, isCrowded);
                micros += digits * (int) Math.pow(10, 6 - (next - start));
            }
            case "AM", "PM" -> {
                hasTwelveHours = true;
                isAfternoon = accept("PM");
                require(isAfternoon || accept("AM"));
            }
            case "TZH" -> {
                zoneSign = accept("-") ? -1 : 1;
                require(zoneSign < 0 || accept("+"));
                zoneMinutes += 60 * atMost(15, number(2, isCrowded));
            }
            default -> zoneMinutes += atMost(59, number(2, isCrowded));
        }
    }

    private LocalDateTime time() {
        require(!hasTwelveHours || (hour >= 1 && hour <= 12));
        int ofDay = hasTwelveHours ? hour % 12 + (isAfternoon ? 12 : 0) : hour;
        return LocalDateTime.of(year, month, day, ofDay, minute, second, micros * 1_000);
    }

    /** @param isCrowded whether another number follows at once, so that this one has all its digits */
    private int number(int maxDigits, boolean isCrowded) {
        int start = next;
        while (next < text.length() && isDigit(text.charAt(next)) && !(isCrowded && next - start == maxDigits)) {
            next++;
        }
        require(next > start && next - start <= maxDigits && (!isCrowded || next - start == maxDigits));
        return Integer.parseInt(text, start, next, 10);
    }

    private int monthNamed(boolean isShort) {
        for (Month each : Month.values()) {
            if (accept(isShort ? each.name().substring(0, 3) : each.name())) {
                return each.getValue();
            }
        }
        throw mismatch();
    }

    private boolean accept(String word) {
        boolean isNext = text.regionMatches(true, next, word, 0, word.length());
        next += isNext ? word.length() : 0;
        return isNext;
    }

    private int atMost(int limit, int value) {
        require(value <= limit);
        return value;
    }

    private static boolean isDigit(char character) {
        return character >= '0' && character <= '9';
    }

    private static boolean isSeparator(char character) {
        return " -/:.,_".indexOf(character) >= 0;
    }

    private void require(boolean holds) {
        if (!holds) {
            throw mismatch();
        }
    }

    private IllegalArgumentException mismatch() {
        return new IllegalArgumentException(
                "reading '%s' as '%s' is not supported; the text must fit the pattern and have a year, or use strptime"
                        .formatted(text, format));
    }
}
