package io.tidewater.reads.mirror;

import io.tidewater.reads.rows.Subject;
import java.util.Arrays;

/**
 * The reads that one subject gets on this node, and from those whether a mirror of it is worth having and how far back it
 * should go. It reads no clock, and one thread owns it.
 */
final class MirrorDemand {
    /** Reads are counted over the last one to two such periods. */
    private static final long PERIOD_MILLIS = 10_000;

    private static final long IDLE_MILLIS = 60_000;
    private static final long UNREAD_MILLIS = 15_000;

    /**
     * An owner counts the reads of all nodes for its shard, and a mirror is worth building once the cluster has had
     * this many in a period.
     */
    private static final int OWNER_READS = 16;

    /** At this many a second, a node's own mirror costs less than asking an owner does. */
    private static final int LOCAL_READS_PER_SECOND = 200;

    private static final long CANCELLED_REST_MILLIS = 200;
    private static final long SETBACK_REST_MILLIS = 1_000;
    /** After so many in a row the trouble lasts, as in an outage of the store, and the general path may do better. */
    private static final int MAX_SETBACKS = 2;

    private static final long FIRST_REST_MILLIS = 2_000;
    private static final long MAX_REST_MILLIS = 600_000;

    private static final class Period {
        long reads;
        long misses;
        long oldestServed = Long.MAX_VALUE;
    }

    private final long[] missed = new long[32];
    private Period now = new Period();
    private Period before = new Period();
    private long periodMillis;
    private long secondMillis;
    private long readsThisSecond;
    private long neededMillis;
    private long missCount;
    private int ownerWeight;
    private int attempts;
    private long attemptMillis;
    private long restUntilMillis;
    private boolean tooLarge;
    private int setbacks;
    /** Whether its rest is only a pause, through which reads wait. */
    private boolean isPaused;

    MirrorDemand(long nowMillis) {
        periodMillis = nowMillis;
        secondMillis = nowMillis;
        neededMillis = nowMillis;
        restUntilMillis = nowMillis;
        attemptMillis = nowMillis;
    }

    /** @param owners how many share the subject's reads, if this node is one of them, and else 0 */
    void read(long since, boolean served, int owners) {
        now.reads++;
        readsThisSecond++;
        ownerWeight = Math.max(ownerWeight, owners);
        if (served) {
            now.oldestServed = Math.min(now.oldestServed, since);
        } else {
            miss(since);
        }
    }

    /** A read needed rows from this time on, which the mirror did not have. */
    void miss(long since) {
        now.misses++;
        missed[(int) (missCount++ % missed.length)] = since;
    }

    void tick(long nowMillis) {
        if (ownerWeight > 0 ? readsThisSecond > 0 : readsThisSecond >= LOCAL_READS_PER_SECOND / 4) {
            neededMillis = nowMillis;
        }
        if (nowMillis - secondMillis >= 1_000) {
            secondMillis = nowMillis;
            readsThisSecond = 0;
        }
        if (nowMillis - periodMillis >= PERIOD_MILLIS) {
            periodMillis = nowMillis;
            before = now.reads == 0 ? before : now;
            before.misses = now.misses;
            ownerWeight = 0;
            now = new Period();
        }
    }

    /** Whether its memory is better given to a mirror that is read. */
    boolean isUnread(long nowMillis) {
        return nowMillis - neededMillis > UNREAD_MILLIS;
    }

    boolean isIdle(long nowMillis) {
        return nowMillis - neededMillis > IDLE_MILLIS;
    }

    boolean mayBeginAttempt(long nowMillis) {
        return wantsMirror(nowMillis) && nowMillis >= restUntilMillis;
    }

    boolean wantsMirror(long nowMillis) {
        long misses = now.misses + before.misses;
        boolean isBusy = ownerWeight > 0
                ? misses >= 2 && misses * ownerWeight >= OWNER_READS
                : readsThisSecond >= LOCAL_READS_PER_SECOND;
        return isBusy && 20 * misses >= now.reads + before.reads && restMillis(nowMillis) == 0;
    }

    /** Starts an attempt, and gives its time: that of all reads that were lately missed, or of half if that was too much. */
    long beginAttempt(long nowMillis) {
        attempts = nowMillis - attemptMillis > 2 * MAX_REST_MILLIS ? 1 : attempts + 1;
        attemptMillis = nowMillis;
        // Older misses asked for times that have since been freed, so no donor would have them.
        long[] times = new long[Math.clamp(now.misses + before.misses, 1, missed.length)];
        Arrays.setAll(times, back -> missed[Math.floorMod(missCount - 1 - back, missed.length)]);
        Arrays.sort(times);
        return Math.min(times[tooLarge ? times.length / 2 : 0], Math.min(now.oldestServed, before.oldestServed));
    }

    /** Each attempt costs a scan, so they come ever more seldom. */
    void endAttempt(long nowMillis, boolean wasTooLarge) {
        tooLarge = wasTooLarge;
        isPaused = false;
        now.misses = 0;
        before.misses = 0;
        restUntilMillis = nowMillis
                + Math.min(
                        MAX_REST_MILLIS, FIRST_REST_MILLIS << Math.clamp(attempts + (wasTooLarge ? 2L : -1L), 0, 16));
    }

    void completeAttempt(long nowMillis) {
        setbacks = 0;
        endAttempt(nowMillis, false);
    }

    /** The attempt cost nothing, and is soon made again. */
    void cancelAttempt(long nowMillis) {
        pause(nowMillis + CANCELLED_REST_MILLIS);
    }

    /** It failed since nodes were busy or away. Its reads would make them busier, so they wait for the next. */
    void setBack(long nowMillis) {
        if (++setbacks > MAX_SETBACKS) {
            endAttempt(nowMillis, false);
        } else {
            pause(nowMillis + SETBACK_REST_MILLIS);
        }
    }

    private void pause(long untilMillis) {
        attempts = Math.max(0, attempts - 1);
        isPaused = true;
        restUntilMillis = untilMillis;
    }

    /** Whether its last mirror did not fit, so that the next probably will not either. */
    boolean wasTooLarge() {
        return tooLarge;
    }

    /** For how long no attempt will be made, unless that is only a pause. */
    int restMillis(long nowMillis) {
        return isPaused ? 0 : (int) Math.max(0, restUntilMillis - nowMillis);
    }

    /** No read has lately gone below this. */
    long oldestWanted() {
        return before.oldestServed == Long.MAX_VALUE ? Subject.ALWAYS : Math.min(now.oldestServed, before.oldestServed);
    }
}
