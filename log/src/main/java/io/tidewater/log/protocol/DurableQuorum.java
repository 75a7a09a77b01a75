package io.tidewater.log.protocol;

import io.tidewater.log.replica.Replica;
import io.tidewater.log.wal.Wal;
import io.tidewater.spi.log.LogMark;

/**
 * Tracks how far a quorum of a partition's replicas has recorded on disk that the log is durable. Clients are told no
 * more than that, so the {@code durable} watermark cannot go back under a later leader, even while the store is down.
 */
final class DurableQuorum {
    private final Replica replica;
    private final Wal wal;
    private LogMark spread;
    private long syncedHere;

    /** What this node has noted last, and where its WAL ended then. */
    private long noted;

    private long notedWalEnd;

    /** What the leader knows now goes to each follower with the start record, and so is on a quorum before it serves. */
    DurableQuorum(Replica replica, Wal wal) {
        this.replica = replica;
        this.wal = wal;
        this.noted = replica.durableNumber();
        this.syncedHere = noted;
        this.spread = replica.mark(noted);
    }

    LogMark mark() {
        return spread;
    }

    /** Whether a sync of this node's WAL can change its vote. */
    boolean awaitsSync() {
        return syncedHere < replica.durableNumber();
    }

    /** Whether a vote can still change anything. */
    boolean lags() {
        return spread.recordNumber() < replica.durableNumber() || awaitsSync();
    }

    long voteHere() {
        if (wal.synced() >= notedWalEnd) {
            syncedHere = noted;
        }
        long written = replica.noteDurable();
        if (written > noted) {
            noted = written;
            notedWalEnd = wal.end();
            return voteHere();
        }
        return syncedHere;
    }

    /** Returns whether it rose. A record that has been trimmed has no position here, and a later one soon takes its place. */
    boolean raise(long byQuorum) {
        long number = Math.min(byQuorum, replica.durableNumber());
        if (number <= spread.recordNumber() || number < replica.baseNumber()) {
            return false;
        }
        spread = replica.mark(number);
        return true;
    }
}
