package io.tidewater.lake.upkeep;

/**
 * Spaces out the floors that repeat a time, for rows that were past their age when they came. Every floor expires earlier
 * cuts, so a source that keeps sending such rows must not cause one with each commit. The first come at once, and then the
 * gap doubles until the time moves on. It reads no clock.
 */
final class FloorBackoff {
    private static final long FIRST_GAP_MILLIS = 250;

    private long floorMicros;
    private long gapMillis;
    private long setAtMillis;

    boolean allows(long micros, long nowMillis) {
        return micros != floorMicros || nowMillis - setAtMillis >= gapMillis;
    }

    void noteSet(long micros, long nowMillis) {
        gapMillis = micros == floorMicros ? Math.max(FIRST_GAP_MILLIS, 2 * gapMillis) : FIRST_GAP_MILLIS;
        floorMicros = micros;
        setAtMillis = nowMillis;
    }
}
