package io.tidewater.log.replica;

/** For how long one epoch's leader may answer, as threads other than the log's see it. Each epoch has its own. */
public final class Lease {
    private volatile long untilMillis = Long.MIN_VALUE;

    public void holdUntil(long millis) {
        untilMillis = millis;
    }

    boolean holdsAt(long nowMillis) {
        return nowMillis < untilMillis;
    }
}
