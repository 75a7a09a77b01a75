package io.tidewater.derived.resolved;

/**
 * Lets a burst of late rows gather. A lookup of scattered rows costs a pass over their days however few they are, so one lookup after
 * another would make that pass many times. It reads no clock. One thread owns it.
 */
final class LookupPace {
    private static final long MAX_WAIT_MILLIS = 30_000;
    /** A burst has ended once fewer than {@link #BURST_ROWS} have come for a while: longer if it was long, or a pass would be. */
    private static final long MIN_QUIET_MILLIS = 1_000;

    private static final long MAX_QUIET_MILLIS = 8_000;
    private static final long ROWS_PER_QUIET_MILLI = 20_000;

    private static final long BURST_ROWS = 32_768;

    private long seenRows;
    private long beganMillis;
    private long endsMillis = Long.MIN_VALUE;

    /**
     * @param lateRows how many the steps have left to lookups, ever
     * @param isFull whether as many rows wait as one lookup takes
     */
    boolean waits(long lateRows, long tableRows, boolean isFull, long nowMillis) {
        if (lateRows >= seenRows + BURST_ROWS) {
            seenRows = lateRows;
            beganMillis = endsMillis == Long.MIN_VALUE ? nowMillis : beganMillis;
            endsMillis = nowMillis
                    + Math.clamp(
                            Math.max(tableRows / ROWS_PER_QUIET_MILLI, (nowMillis - beganMillis) / 4),
                            MIN_QUIET_MILLIS,
                            MAX_QUIET_MILLIS);
        }
        return !isFull && nowMillis < Math.min(endsMillis, beganMillis + MAX_WAIT_MILLIS);
    }

    /** @param lateRows as they were when the lookup began */
    void lookedUp(long lateRows) {
        seenRows = lateRows;
        endsMillis = Long.MIN_VALUE;
    }
}
