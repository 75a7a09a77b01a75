package io.tidewater.derived.resolved;

/**
 * Lets a burst of late rows gather. A lookup of scattered rows costs a pass over their days however few they are, so one lookup after
 * another would make that pass many times. It reads no clock. One thread owns it.
 */
final class LookupPace {
    /** While rows keep coming, a lookup is followed by a rest of this many times its length. */
    private static final int REST_FACTOR = 20;

    private static final long MAX_REST_MILLIS = 30_000;
    /** They have stopped coming if fewer than {@link #BURST_ROWS} came in this time. */
    private static final long QUIET_MILLIS = 1_000;

    private static final long BURST_ROWS = 32_768;

    private long restsUntilMillis = Long.MIN_VALUE;
    private long seenRows;
    private long grewMillis = Long.MIN_VALUE;

    /** @param maxRows the most that one lookup takes */
    boolean waits(long waitingRows, long maxRows, long nowMillis) {
        if (waitingRows >= seenRows + BURST_ROWS) {
            seenRows = waitingRows;
            grewMillis = nowMillis;
        }
        return waitingRows < maxRows && nowMillis < restsUntilMillis && nowMillis < grewMillis + QUIET_MILLIS;
    }

    /** Few dead rows are no burst, however many other rows a table gets meanwhile. */
    void lookedUp(long deadRows, long startMillis, long endMillis) {
        long restMillis = deadRows < BURST_ROWS ? 0 : REST_FACTOR * (endMillis - startMillis);
        restsUntilMillis = endMillis + Math.min(MAX_REST_MILLIS, restMillis);
        seenRows = 0;
    }
}
