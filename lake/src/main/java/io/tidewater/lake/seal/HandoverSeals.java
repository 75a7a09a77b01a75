package io.tidewater.lake.seal;

/**
 * When a node seals because it has gained or lost a partition. Rows that have waited under the old leader must not wait a whole
 * interval again. But leaderships return to a node a few at a time, and a file for each step would double the cost of lookups. It reads
 * no clock, and one thread owns it. See {@code journal/cold-nodes.md}.
 */
final class HandoverSeals {
    static final long NEVER = Long.MAX_VALUE;

    /** By then a new leader has taken over its partition, and can seal the rows that it found there. */
    static final long TAKEOVER_MILLIS = 1_500;

    private static final int MOST_PER_INTERVAL = 3;

    private final long gapMillis;
    private long takenOverMillis;
    private long earliestMillis = Long.MIN_VALUE;
    private long dueMillis = NEVER;

    HandoverSeals(long sealIntervalMillis) {
        gapMillis = sealIntervalMillis / MOST_PER_INTERVAL;
    }

    void leaderMoved(long nowMillis) {
        takenOverMillis = nowMillis + TAKEOVER_MILLIS;
        dueMillis = Math.min(dueMillis, Math.max(takenOverMillis, earliestMillis));
    }

    long dueMillis() {
        return dueMillis;
    }

    /** If so, the caller must seal. */
    boolean takeIfDue(long nowMillis) {
        if (nowMillis < dueMillis) {
            return false;
        }
        earliestMillis = nowMillis + gapMillis;
        dueMillis = nowMillis >= takenOverMillis ? NEVER : Math.max(takenOverMillis, earliestMillis);
        return true;
    }
}
