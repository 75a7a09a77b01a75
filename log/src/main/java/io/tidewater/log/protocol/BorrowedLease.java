package io.tidewater.log.protocol;

import io.tidewater.log.replica.LeaderLease;
import io.tidewater.log.replica.Replica;
import io.tidewater.spi.log.LogMark;
import org.jspecify.annotations.Nullable;

/**
 * Lets the next leader of a planned move give the partition's replicated position before it serves, so that reads do not wait for
 * its recovery. Its predecessor, which may be the same node, has committed its whole log, stopped, and lent the rest of its lease. No
 * other node serves before that ends, and this one has committed nothing of its own, so the position stands still.
 */
final class BorrowedLease {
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

    /** A reader reads the position before it checks the lease, so one that has lapsed is never renewed. */
    private @Nullable LeaderLease published;

    BorrowedLease(Replica replica, int epoch, long nowMillis) {
        this.replica = replica;
        this.epoch = epoch;
        this.awaitedUntilMillis = nowMillis + PATIENCE_MILLIS;
        replica.setBorrowed(AWAITED);
    }

    /** Hears where the predecessor's log ends, and until when no other node than this can serve. */
    void take(LogMark lastCommitted, long untilMillis) {
        end = lastCommitted;
        lentUntilMillis = Math.max(lentUntilMillis, untilMillis);
    }

    long lentUntilMillis() {
        return lentUntilMillis;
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
        replica.setBorrowed(published);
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
        replica.setBorrowed(next);
    }
}
