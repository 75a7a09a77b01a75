package io.tidewater.scan;

/** How quickly a backlog is being served. Its longest pause is left out, since a failover says nothing of what follows it. */
final class ServiceRate {
    private static final int LEAST_READS = 4;
    private static final long LEAST_MILLIS = 1_000;
    /** Once it has measured this long, and enough reads, the past counts half. */
    private static final long HORIZON_MILLIS = 8_000;

    private boolean hasBegun;
    private long lastMillis;
    private long spanMillis;
    private long longestPauseMillis;
    private long reads;

    void noteServed(long nowMillis) {
        if (hasBegun) {
            spanMillis += nowMillis - lastMillis;
            longestPauseMillis = Math.max(longestPauseMillis, nowMillis - lastMillis);
            reads++;
        }
        hasBegun = true;
        lastMillis = nowMillis;
        if (spanMillis > HORIZON_MILLIS && reads > 4 * LEAST_READS) {
            spanMillis /= 2;
            longestPauseMillis /= 2;
            reads /= 2;
        }
    }

    /** The backlog is so short that reads are served only as fast as they come. */
    void pause() {
        hasBegun = false;
    }

    /** The backlog has gone. */
    void forget() {
        hasBegun = false;
        spanMillis = 0;
        longestPauseMillis = 0;
        reads = 0;
    }

    /** How long so many reads will take, or 0 while that is unknown. */
    long millisFor(long count) {
        long workMillis = spanMillis - longestPauseMillis;
        return reads < LEAST_READS || workMillis < LEAST_MILLIS ? 0 : count * workMillis / (reads - 1);
    }
}
