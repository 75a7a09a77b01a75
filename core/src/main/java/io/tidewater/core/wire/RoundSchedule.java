package io.tidewater.core.wire;

/**
 * When the log next takes the writes that have gathered.
 *
 * @param nextNanos on the clock of {@link System#nanoTime}
 * @param periodNanos the time between rounds, or 0 if each write is taken at once
 */
public record RoundSchedule(long nextNanos, long periodNanos) {
    public static final RoundSchedule NONE = new RoundSchedule(0, 0);
}
