package io.tidewater.bench.rows;

import java.util.concurrent.atomic.AtomicIntegerArray;

/** Gives each row of a table a time of its own, so that only a repeat shares its primary key with another row. Any thread may call. */
final class UniqueTimes {
    private static final int MICROS = 1_000_000;
    /** It shares no factor with a million, and so scatters a second's rows over it. */
    private static final long SCATTER = 618_033;

    /** By second, how many times have been taken. It wraps around after 48 days. */
    private final AtomicIntegerArray taken = new AtomicIntegerArray(1 << 22);

    /** One in the second before that of the given time, or an earlier one if that is full. */
    long near(long micros) {
        for (long second = micros / MICROS - 1; ; second--) {
            int number = taken.getAndIncrement((int) second & (taken.length() - 1));
            if (number < MICROS) {
                return second * MICROS + number * SCATTER % MICROS;
            }
        }
    }
}
