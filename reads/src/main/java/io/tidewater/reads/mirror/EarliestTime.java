package io.tidewater.reads.mirror;

/** The earliest time from which any asker has lately wanted a subject's rows. Entries that are shared start there. One thread owns it. */
final class EarliestTime {
    private long since = Long.MAX_VALUE;
    private long sinceBefore = Long.MAX_VALUE;
    private long periodNanos;

    EarliestTime(long nowNanos) {
        periodNanos = nowNanos;
    }

    void note(long wanted, long nowNanos) {
        if (nowNanos - periodNanos >= PullBuffer.KEEP_NANOS) {
            periodNanos = nowNanos;
            sinceBefore = since;
            since = Long.MAX_VALUE;
        }
        since = Math.min(since, wanted);
    }

    long get() {
        return Math.min(since, sinceBefore);
    }
}
