package io.tidewater.log.protocol;

import io.tidewater.log.replica.LogRecord;
import io.tidewater.log.replica.LogSummary;
import io.tidewater.log.replica.Replica;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The replication of one partition to one follower, within a {@link ReplicaLink}. While the follower keeps up, new
 * records go in the link's {@link LiveBlocks}. Otherwise this reads them back from the log, until the follower has been
 * sent them all.
 */
final class PartitionStream {
    /** What an item counts for in the stream, beyond the bytes that it carries. */
    private static final int ITEM_BYTES = 40;

    private enum Step {
        PROBE,
        AWAIT_ANSWER,
        RESUME,
        STREAM,
        STOPPED
    }

    final ReplicaLink link;

    /** Whether it is in the link's queue. */
    boolean queued;

    /** The latest inquiry that the follower has answered in this epoch. */
    long confirmedTicket;

    private final Leadership leadership;
    private final Replica replica;
    private Step step = Step.PROBE;
    private @Nullable SnapshotTransfer transfer;
    private long sent;
    private long durableSent;
    private boolean servingSent;
    private long synced;

    /** The records in {@code (liveAfter, liveThrough]} all went in blocks of this session. */
    private long liveAfter;

    private long liveThrough;
    private long noted;
    private long earlierLeaseUntilMillis = Long.MIN_VALUE;

    PartitionStream(Leadership leadership, Replica replica, ReplicaLink link) {
        this.leadership = leadership;
        this.replica = replica;
        this.link = link;
    }

    /** The last record that the follower has fsynced. */
    long synced() {
        if (synced < liveThrough) {
            long number = Math.min(liveThrough, replica.lastBefore(link.live.syncedBelow()));
            if (number > liveAfter) {
                onSynced(number);
            }
        }
        return synced;
    }

    /** The last record that the follower has fsynced to be durable. */
    long noted() {
        return noted;
    }

    /** Whether the follower has taken this epoch in this session. */
    boolean isFollowed() {
        return step == Step.RESUME || step == Step.STREAM;
    }

    /** Whether a quorum already has what it would send next. A follower that was only just probed gets one turn regardless. */
    boolean isCatchingUp() {
        return isFollowed()
                && (sent < replica.baseNumber() || (step == Step.STREAM && sent < replica.committedNumber()));
    }

    long leaseUntilMillis() {
        return isFollowed() ? link.leaseUntilMillis() : earlierLeaseUntilMillis;
    }

    /** The leader has appended this record, which lies in {@code [from, through)} of the shared log. */
    void onAppended(long number, long from, long through) {
        if (step != Step.STREAM || sent != number - 1 || !link.hasRoom() || link.fill() >= WriteAdmission.OVERFULL) {
            wake();
            return;
        }
        if (liveThrough != sent) {
            liveAfter = sent;
        }
        liveThrough = number;
        sent = number;
        link.live.add(from, through);
    }

    void wake() {
        if (step == Step.STREAM) {
            link.wake(this);
        }
    }

    /** The session is over. The follower may have restarted with less than it had. */
    void restart() {
        earlierLeaseUntilMillis = leaseUntilMillis();
        synced = 0;
        liveAfter = 0;
        liveThrough = 0;
        noted = 0;
        step = Step.PROBE;
        link.wake(this);
    }

    void stop() {
        step = Step.STOPPED;
        link.remove(this);
    }

    void onHolds(LogSummary log) {
        if (step == Step.AWAIT_ANSWER) {
            sent = replica.sharedWith(log);
            transfer = null;
            step = Step.RESUME;
            link.wake(this);
            onLease();
        }
    }

    void onLease() {
        leadership.publishLease();
    }

    void onSynced(long number) {
        synced = Math.max(synced, number);
    }

    void onNoted(long number) {
        noted = number;
        if (number < durableSent) {
            // Its disk may have had no room for the note.
            durableSent = number;
            link.park(this);
        }
    }

    void probeAgainLater() {
        step = Step.PROBE;
        link.park(this);
        onLease();
    }

    /** Adds about as many bytes of items as there is room for, and returns how many. */
    int fill(List<PartitionMessage> items, int roomBytes) {
        if (step == Step.PROBE) {
            step = Step.AWAIT_ANSWER;
            long stoppedRunId = leadership.stoppedRunId();
            int bytes = stoppedRunId == LocalPartition.UNKNOWN_HOLDER
                    ? 0
                    : add(items, new PartitionMessage.Stopped(stoppedRunId), 0);
            return bytes + add(items, new PartitionMessage.Probe(replica.mark(replica.durableNumber())), 0);
        }
        if (!isFollowed()) {
            return 0;
        }
        int bytes = 0;
        if (sent < replica.baseNumber()) {
            transfer = transfer == null ? new SnapshotTransfer(0) : transfer;
            bytes += transfer.send(replica, roomBytes, (body, carriedBytes) -> add(items, body, carriedBytes));
            if (!transfer.isDone()) {
                link.wake(this);
                return bytes;
            }
            transfer = null;
            sent = replica.durableNumber();
            step = Step.RESUME;
        }
        if (step == Step.RESUME) {
            bytes += add(items, new PartitionMessage.Resume(sent, replica.lastNumber()), 0);
            durableSent = 0;
            servingSent = false;
            step = Step.STREAM;
        }
        if (!servingSent && leadership.letsFollowersVouch()) {
            servingSent = true;
            bytes += add(items, new PartitionMessage.Serving(), 0);
        }
        if (link.fill() >= WriteAdmission.OVERFULL && leadership.canDoWithout(this)) {
            link.park(this);
        } else {
            while (sent < replica.lastNumber() && bytes < roomBytes) {
                LogRecord record = replica.read(++sent);
                bytes += add(items, new PartitionMessage.Append(record), record.sizeBytes());
            }
            if (sent < replica.lastNumber()) {
                link.wake(this);
            }
        }
        long durable = Math.min(sent, replica.durableNumber());
        if (durable > durableSent) {
            durableSent = durable;
            bytes += add(items, new PartitionMessage.Durable(replica.mark(durable)), 0);
        }
        return bytes;
    }

    private int add(List<PartitionMessage> items, PartitionMessage.Body body, long carriedBytes) {
        items.add(new PartitionMessage(replica.id(), leadership.epoch(), body));
        return ITEM_BYTES + (int) carriedBytes;
    }
}
