package io.tidewater.log.protocol;

import io.tidewater.log.replica.LeaderLease;
import io.tidewater.log.replica.Replica;
import io.tidewater.spi.log.LogMark;
import org.jspecify.annotations.Nullable;

/**
 * Lets a partition's next leader give the replicated position before it serves, so that reads need not wait as writes do. That is the
 * end of the last epoch, which stands still until some node serves.
 *
 * <p>In a planned move the predecessor, which may be the same node, has committed its whole log, stopped, and lent the rest of its lease.
 * After a failover it may still run under its lease, but is known to give no other position: see {@link #takeFenced}.
 */
final class InterimLease {
    /** The first feature level at which every replica keeps the grants that a loan rests on. */
    static final int LEVEL = 8;

    /** A predecessor that takes longer to finish its writes holds up no proof of the other partitions. */
    private static final long PATIENCE_MILLIS = 100;

    /** It never holds, and so sends readers to the log's thread. */
    private static final LeaderLease AWAITED = new LeaderLease();

    final int epoch;

    private final Replica replica;
    private final long awaitedUntilMillis;
    private @Nullable LogMark end;
    private long lentUntilMillis = Long.MIN_VALUE;
    private long unrivalledMillis = Long.MAX_VALUE;

    /** A reader reads the position before it checks the lease, so one that has lapsed is never renewed. */
    private @Nullable LeaderLease published;

    /** @param isPlanned whether a loan is to be expected, which proofs then wait for */
    InterimLease(Replica replica, int epoch, boolean isPlanned, long nowMillis) {
        this.replica = replica;
        this.epoch = epoch;
        this.awaitedUntilMillis = isPlanned ? nowMillis + PATIENCE_MILLIS : Long.MIN_VALUE;
        publish(Long.MIN_VALUE, nowMillis);
    }

    /** Hears where the predecessor's log ends, and until when no other node than this can serve. */
    void take(LogMark lastCommitted, long untilMillis) {
        end = lastCommitted;
        lentUntilMillis = Math.max(lentUntilMillis, untilMillis);
    }

    /**
     * Hears the end of the highest log of a fenced majority, whose leader heeds {@linkplain FollowerVouching vouching}. It can commit no
     * later record. Once this one is old enough it gives no earlier position either, without the word of a follower that is not fenced.
     */
    void takeFenced(LogMark highest, long nowMillis) {
        if (end == null) {
            end = highest;
            unrivalledMillis = nowMillis + LogTiming.VOUCHED_AGE_MILLIS;
        }
    }

    /** Whether an earlier leader that still has a lease can give no other position. */
    boolean isUnrivalledAt(long nowMillis) {
        return nowMillis >= unrivalledMillis;
    }

    long lentUntilMillis() {
        return lentUntilMillis;
    }

    /** Whether the predecessor has said that it is all committed. */
    boolean isLent() {
        return lentUntilMillis != Long.MIN_VALUE;
    }

    boolean endsAt(LogMark mark) {
        return mark.equals(end);
    }

    /** Tells readers until when they may rely on it, which is not at all while the replica lacks a record. */
    void publish(long untilMillis, long nowMillis) {
        if (end == null || nowMillis >= untilMillis || !replica.isWhole() || !replica.contains(end)) {
            withdraw(nowMillis < awaitedUntilMillis ? AWAITED : null);
            return;
        }
        replica.commit(end.recordNumber());
        published = published == null ? new LeaderLease() : published;
        published.holdUntil(untilMillis);
        replica.setInterim(published);
    }

    boolean holdsAt(long nowMillis) {
        return published != null && published.holdsAt(nowMillis);
    }

    boolean isAwaitedAt(long nowMillis) {
        return nowMillis < awaitedUntilMillis && !holdsAt(nowMillis);
    }

    void withdraw() {
        withdraw(null);
    }

    private void withdraw(@Nullable LeaderLease next) {
        if (published != null) {
            published.holdUntil(Long.MIN_VALUE);
            published = null;
        }
        replica.setInterim(next);
    }
}
