package io.tidewater.server.format;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** PostgreSQL rounds a second's fraction to six places, where DuckDB cuts it. */
public final class Microseconds {
    private static final int MAX_CHARS = 200;
    private static final int PER_SECOND = 1_000_000;
    private static final int PLACES = 6;
    private static final Pattern END_OF_DAY = Pattern.compile("(\\d{4}-\\d\\d-\\d\\d)[T ]24(?=:00:00\\.0{6})");
    private static final Pattern SECONDS =
            Pattern.compile("(?i)(?<![\\d.:])(\\d{0,12})(\\.\\d{7,}+)(?=\\s*+s(ec(ond)?s?)?\\b)");
    private static final Pattern CLOCK = Pattern.compile("(?<![\\d.:])(\\d{1,9}):([0-5]?\\d):([0-5]?\\d)(\\.\\d{7,}+)");

    private Microseconds() {}

    /** Whether any point in the text has over six digits after it. */
    public static boolean hasMorePlaces(CharSequence text) {
        int places = -1;
        for (int at = 0; at < text.length() && text.length() <= MAX_CHARS && places <= PLACES; at++) {
            char next = text.charAt(at);
            places = next == '.' ? 0 : places >= 0 && Character.isDigit(next) ? places + 1 : -1;
        }
        return places > PLACES;
    }

    /** Like {@link #round}, for a reader of ISO 8601 that has no hour 24. */
    public static String roundIso(String text) {
        try {
            return END_OF_DAY
                    .matcher(round(text))
                    .replaceFirst(end -> LocalDate.parse(end.group(1)).plusDays(1) + "T00");
        } catch (DateTimeException _) {
            return text;
        }
    }

    /** The text of a time or an interval, with at most six places. */
    public static String round(String text) {
        if (!hasMorePlaces(text)) {
            return text;
        }
        Matcher clock = CLOCK.matcher(text);
        if (!clock.find()) {
            return SECONDS.matcher(text).replaceAll(found -> {
                long micros = Long.parseLong("0" + found.group(1)) * PER_SECOND + micros(found.group(2));
                return String.format(Locale.ROOT, "%s.%06d", micros / PER_SECOND, micros % PER_SECOND);
            });
        }
        long micros = micros(clock.group(4));
        long seconds = Long.parseLong(clock.group(1)) * 3_600
                + Long.parseLong(clock.group(2)) * 60
                + Long.parseLong(clock.group(3))
                + micros / PER_SECOND;
        // The hour may become 24, which is the end of its day.
        return clock.replaceFirst(String.format(
                Locale.ROOT,
                "%02d:%02d:%02d.%06d",
                seconds / 3_600,
                seconds / 60 % 60,
                seconds % 60,
                micros % PER_SECOND));
    }

    /** In floating point, as PostgreSQL does it. */
    private static long micros(String fraction) {
        return (long) Math.rint(Double.parseDouble(fraction) * PER_SECOND);
    }
}
