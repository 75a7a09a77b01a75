package io.tidewater.scan.task;

/** How long a read waits before it asks again for what it lacks. */
public final class RetryBackoff {
    private static final long MAX_PAUSE_MILLIS = 200;

    private RetryBackoff() {}

    /** No pause comes before the first retry, which usually just needs another node or a newer version. */
    public static long pauseMillis(int earlierRetries) {
        return earlierRetries <= 0 ? 0 : Math.min(MAX_PAUSE_MILLIS, 2L << Math.min(earlierRetries, 8));
    }
}
