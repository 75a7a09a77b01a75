package io.tidewater.derived.resolved;

/**
 * Lets a burst of late rows gather. A lookup of scattered rows costs a pass over their days however few they are, so one lookup after
 * another would make that pass many times. It reads no clock. One thread owns it.
 */
final class LookupPace {
    private static final long MAX_WAIT_MILLIS = 30_000;
    /** A burst has ended once fewer than {@link #BURST_ROWS} have come in this time, or in a quarter of its own length. */
    private static final long QUIET_MILLIS = 1_000;

    private static final long BURST_ROWS = 32_768;

    private long seenRows;
    private long beganMillis;
    private long endsMillis = Long.MIN_VALUE;

    /**
     * @param lateRows how many the steps have left to lookups, ever
     * @param isFull whether as many rows wait as one lookup takes
     */
    boolean waits(long lateRows, boolean isFull, long nowMillis) {
        if (lateRows >= seenRows + BURST_ROWS) {
            seenRows = lateRows;
            beganMillis = endsMillis == Long.MIN_VALUE ? nowMillis : beganMillis;
            endsMillis = nowMillis + Math.max(QUIET_MILLIS, (nowMillis - beganMillis) / 4);
        }
        return !isFull && nowMillis < Math.min(endsMillis, beganMillis + MAX_WAIT_MILLIS);
    }

    /** @param lateRows as they were when the lookup began */
    void lookedUp(long lateRows) {
        seenRows = lateRows;
        endsMillis = Long.MIN_VALUE;
    }
}
