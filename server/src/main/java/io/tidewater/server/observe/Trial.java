package io.tidewater.server.observe;

import io.tidewater.spi.cluster.WorkTimes;

/** Times a small piece of work that is tried again and again. Attempts that fail count toward the one that succeeds. Any thread may call. */
final class Trial {
    private boolean pending;
    private long sinceMillis;
    private long tookMillis = WorkTimes.UNTRIED;

    synchronized void begin(long nowMillis) {
        sinceMillis = pending ? sinceMillis : nowMillis;
        pending = true;
    }

    synchronized void succeed(long nowMillis) {
        tookMillis = pending ? nowMillis - sinceMillis : tookMillis;
        pending = false;
    }

    synchronized void forget() {
        pending = false;
        tookMillis = WorkTimes.UNTRIED;
    }

    /** For how long it has been tried without success. */
    synchronized int pendingMillis(long nowMillis) {
        return pending ? Math.clamp(nowMillis - sinceMillis, 0, Integer.MAX_VALUE) : 0;
    }

    /** That, or what the last success took if that is longer. */
    synchronized int millis(long nowMillis) {
        return Math.clamp(
                pending ? Math.max(tookMillis, nowMillis - sinceMillis) : tookMillis,
                WorkTimes.UNTRIED,
                Integer.MAX_VALUE);
    }
}
