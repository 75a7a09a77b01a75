package io.tidewater.core.batch;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;

/**
 * Reads and writes ISO 8601 dates and times. It is here because {@code DateTimeFormatter} costs more for each
 * value than the whole rest of a row.
 */
public final class IsoTime {
    private static final int DATE_LENGTH = "2027-01-05".length();

    private IsoTime() {}

    /** Days since 1970 of {@code 2027-01-05}. */
    static int parseDate(char[] text, int start, int end) {
        require(end - start == DATE_LENGTH && text[start + 4] == '-' && text[start + 7] == '-');
        int year = twoDigits(text, start, 99) * 100 + twoDigits(text, start + 2, 99);
        try {
            return (int) LocalDate.of(year, twoDigits(text, start + 5, 12), twoDigits(text, start + 8, 31))
                    .toEpochDay();
        } catch (DateTimeException e) {
            throw new IllegalArgumentException(e);
        }
    }

    /**
     * Microseconds since 1970 of {@code 2027-01-05T14:30:00.25+01:00}. A space may stand for the T. Without an offset
     * the time is UTC, and digits beyond the microsecond are dropped. {@code 24:00} is the next day's midnight.
     */
    public static long parseTimestamp(char[] text, int start, int end) {
        int next = Math.min(start + DATE_LENGTH, end);
        long seconds = parseDate(text, start, next) * 86_400L;
        if (next == end) {
            return seconds * 1_000_000;
        }
        require(end - next >= 6
                && (text[next] == 'T' || text[next] == ' ' || text[next] == 't')
                && text[next + 3] == ':');
        long midnight = (seconds + 86_400) * 1_000_000;
        seconds += twoDigits(text, next + 1, 24) * 3_600L + twoDigits(text, next + 4, 59) * 60L;
        next += 6;
        long fraction = 0;
        if (end - next >= 3 && text[next] == ':') {
            seconds += twoDigits(text, next + 1, 59);
            next += 3;
            if (end - next >= 2 && text[next] == '.' && isDigit(text[next + 1])) {
                next++;
                for (int weight = 100_000; next < end && isDigit(text[next]); weight /= 10) {
                    fraction += (long) weight * (text[next++] - '0');
                }
            }
        }
        require(seconds * 1_000_000 + fraction <= midnight);
        return (seconds - offsetSeconds(text, next, end)) * 1_000_000 + fraction;
    }

    /** As {@code DateTimeFormatter.ISO_LOCAL_DATE_TIME} writes it: always with seconds, and no zeros after them. */
    public static String format(LocalDateTime time) {
        String text = time.toString();
        if (time.getNano() == 0) {
            return time.getSecond() == 0 ? text + ":00" : text;
        }
        int end = text.length();
        while (text.charAt(end - 1) == '0') {
            end--;
        }
        return text.substring(0, end);
    }

    /** Of nothing, {@code Z}, {@code +01}, {@code +0130} or {@code +01:30}. */
    private static int offsetSeconds(char[] text, int start, int end) {
        int length = end - start;
        if (length == 0 || (length == 1 && (text[start] == 'Z' || text[start] == 'z'))) {
            return 0;
        }
        require(text[start] == '+' || text[start] == '-');
        require(length == 3 || length == 5 || (length == 6 && text[start + 3] == ':'));
        int seconds = twoDigits(text, start + 1, 18) * 3_600 + (length == 3 ? 0 : twoDigits(text, end - 2, 59) * 60);
        return text[start] == '-' ? -seconds : seconds;
    }

    private static int twoDigits(char[] text, int start, int max) {
        int value = (text[start] - '0') * 10 + text[start + 1] - '0';
        require(isDigit(text[start]) && isDigit(text[start + 1]) && value <= max);
        return value;
    }

    private static boolean isDigit(char next) {
        return next >= '0' && next <= '9';
    }

    private static void require(boolean holds) {
        if (!holds) {
            throw new IllegalArgumentException();
        }
    }
}
