package io.tidewater.core.batch;

import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.Month;
import java.time.Year;

/**
 * Reads and writes ISO 8601 dates and times. It is here because {@code DateTimeFormatter} costs more for each
 * value than the whole rest of a row.
 */
public final class IsoTime {
    private final char[] text;
    private final int end;
    private int next;

    private IsoTime(char[] text, int start, int end) {
        this.text = text;
        this.next = start;
        this.end = end;
    }

    /** Days since 1970 of {@code 2027-01-05}. */
    static int parseDate(char[] text, int start, int end) {
        IsoTime reader = new IsoTime(text, start, end);
        long day = reader.date();
        reader.require(reader.next == end);
        return (int) day;
    }

    /**
     * Microseconds since 1970 of {@code 2027-01-05T14:30:00.25+01:00}. A space may stand for the T. Without an offset
     * the time is UTC, and digits beyond the microsecond are dropped.
     */
    public static long parseTimestamp(char[] text, int start, int end) {
        IsoTime reader = new IsoTime(text, start, end);
        long micros = reader.date() * 86_400_000_000L;
        if (reader.skip('T') || reader.skip(' ') || reader.skip('t')) {
            micros += reader.timeMicros() - reader.offsetSeconds() * 1_000_000L;
        }
        reader.require(reader.next == end);
        return micros;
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

    private long date() {
        int year = digits(4, 9999);
        require(skip('-'));
        int month = digits(2, 12);
        require(month > 0 && skip('-'));
        int day = digits(2, Month.of(month).length(Year.isLeap(year)));
        require(day > 0);
        return LocalDate.of(year, month, day).toEpochDay();
    }

    private long timeMicros() {
        long seconds = digits(2, 23) * 3_600L;
        require(skip(':'));
        seconds += digits(2, 59) * 60L;
        long fraction = 0;
        if (skip(':')) {
            seconds += digits(2, 59);
            if (skip('.')) {
                require(atDigit());
                for (int weight = 100_000; atDigit(); weight /= 10) {
                    fraction += (long) weight * (text[next++] - '0');
                }
            }
        }
        return seconds * 1_000_000 + fraction;
    }

    private int offsetSeconds() {
        if (next == end || skip('Z') || skip('z')) {
            return 0;
        }
        int sign = skip('-') ? -1 : 1;
        require(sign < 0 || skip('+'));
        int seconds = digits(2, 18) * 3_600;
        if (skip(':') || atDigit()) {
            seconds += digits(2, 59) * 60;
        }
        return sign * seconds;
    }

    private int digits(int count, int max) {
        int value = 0;
        for (int index = 0; index < count; index++) {
            require(atDigit());
            value = value * 10 + text[next++] - '0';
        }
        require(value <= max);
        return value;
    }

    private boolean atDigit() {
        return next < end && text[next] >= '0' && text[next] <= '9';
    }

    private boolean skip(char wanted) {
        boolean found = next < end && text[next] == wanted;
        next += found ? 1 : 0;
        return found;
    }

    private void require(boolean holds) {
        if (!holds) {
            throw new IllegalArgumentException();
        }
    }
}
