package io.tidewater.log.replica;

/** For how long one epoch's leader may answer, as threads other than the log's see it. Each epoch has its own. */
public final class Lease {
    private volatile long untilMillis = Long.MIN_VALUE;
    private volatile long unvouchedUntilMillis = Long.MAX_VALUE;

    public void holdUntil(long millis) {
        untilMillis = millis;
    }

    /** Before this time the followers cannot have vouched for more than is committed now. */
    public void setUnvouchedUntil(long millis) {
        unvouchedUntilMillis = millis;
    }

    public boolean isUnvouchedAt(long millis) {
        return millis < unvouchedUntilMillis;
    }

    boolean holdsAt(long nowMillis) {
        return nowMillis < untilMillis;
    }
}
