package io.tidewater.log.replica;

/**
 * Until when the leader of one epoch may answer for its partition. It is shared with the threads of queries, so that
 * they can check it without the log's thread. Each epoch has its own.
 */
public final class LeaderLease {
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

    public boolean holdsAt(long nowMillis) {
        return nowMillis < untilMillis;
    }
}
