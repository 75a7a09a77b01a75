package io.tidewater.log.protocol;

import io.tidewater.core.Position;
import io.tidewater.log.replica.LogRecord;
import io.tidewater.log.replica.ProducerPageCopy;
import io.tidewater.log.replica.Replica;
import io.tidewater.log.replica.ReplicaSnapshot;
import io.tidewater.log.wal.WalBlock;
import io.tidewater.spi.log.LogMark;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * The follower's end of the replication stream from one run of another node, for all the partitions that that node
 * leads. It appends what arrives, and acknowledges it once it is fsynced. The leader's end is a {@link ReplicaLink}.
 */
final class FollowerSession {
    private static final long NOT_OPEN = -1;

    /** The answers to one push, held back until the log is synced to {@code walEnd}. */
    private record Unsynced(long walEnd, long from, long through, List<PartitionMessage> answers) {}

    private final LogContext context;
    private final LocalPartitions partitions;
    private final String nodeId;
    private final long runId;
    private final Deque<Unsynced> unsynced = new ArrayDeque<>();

    /** Indexing and committing wait for the end of the turn, when the disk has work. */
    private final List<Replica> dueToCommit = new ArrayList<>();

    private long session;
    private long received;
    private long grantedUntilMillis = Long.MIN_VALUE;
    private boolean owesNotice;
    private boolean behind;

    FollowerSession(LogContext context, LocalPartitions partitions, String nodeId, long runId) {
        this.context = context;
        this.partitions = partitions;
        this.nodeId = nodeId;
        this.runId = runId;
        newSession();
    }

    long runId() {
        return runId;
    }

    long grantedUntilMillis() {
        return grantedUntilMillis;
    }

    /** Whether a leader that still pings has much left to send. */
    boolean isBehind() {
        return behind && context.now() < grantedUntilMillis;
    }

    /** From now on no lease covers a partition until it is probed again, which is when the leader meets any new fence. */
    void endSession() {
        owesNotice |= received != NOT_OPEN;
        newSession();
    }

    void onPing(Message.Ping ping, float fill) {
        if (ping.session() == 0 && received != NOT_OPEN) {
            newSession();
        }
        grantedUntilMillis = context.now() + LogTiming.LEASE_GRANTED_MILLIS;
        behind = ping.behind();
        context.shares().heardInPing(nodeId, ping.demand(), context.now());
        context.send(
                nodeId,
                new Message.Pong(
                        runId,
                        ping.sentMillis(),
                        session,
                        fill,
                        context.shares().held()));
    }

    void onPush(Message.Push push) {
        if (push.session() != session || push.from() < received) {
            return;
        }
        if (push.from() != received && !(received == NOT_OPEN && push.opensSession())) {
            owesNotice = true;
            newSession();
            return;
        }
        received = push.through();
        List<PartitionMessage> answers = new ArrayList<>();
        long now = context.now();
        for (WalBlock block : push.blocks()) {
            if (!block.forEach((record, crc) -> follow(new LogRecord(record), crc, answers, now))) {
                // An acknowledgment of this push or a later one would stand for the record that was not taken.
                newSession();
                return;
            }
        }
        for (PartitionMessage item : push.items()) {
            if (!take(item, answers, now)) {
                // The disk is full. The leader finds out with its next ping, which paces the retries.
                newSession();
                return;
            }
        }
        if (push.session() == session) {
            unsynced.addLast(new Unsynced(context.wal().end(), push.from(), push.through(), answers));
        }
    }

    /** Acknowledges, in one message, the pushes that are synced. */
    void acknowledge(float fill) {
        if (owesNotice) {
            owesNotice = false;
            context.send(nodeId, new Message.SessionEnded());
        }
        dueToCommit.forEach(Replica::commitHeard);
        dueToCommit.clear();
        if (!hasSynced()) {
            return;
        }
        long from = unsynced.getFirst().from();
        long through = from;
        List<PartitionMessage> answers = new ArrayList<>();
        while (hasSynced()) {
            Unsynced push = unsynced.removeFirst();
            through = push.through();
            answers.addAll(push.answers());
        }
        context.send(nodeId, new Message.Ack(session, from, through, fill, answers));
        for (PartitionMessage answer : answers) {
            LocalPartition partition = partitions.find(answer.partition());
            if (answer.body() instanceof PartitionMessage.Synced(long number)
                    && partition != null
                    && partition.follows(this, answer.epoch())) {
                if (number >= partition.catchUpTarget) {
                    partition.caughtUp();
                }
                partition.replica.commitHeard();
            }
        }
    }

    /** Whether it has brought records that no sync has taken in yet. */
    boolean awaitsSync() {
        return !unsynced.isEmpty()
                && unsynced.getLast().walEnd() > context.wal().syncStarted();
    }

    private boolean hasSynced() {
        return !unsynced.isEmpty()
                && unsynced.getFirst().walEnd() <= context.wal().synced();
    }

    /** Takes a record of a block, which is always of its leader's own epoch. */
    private boolean follow(LogRecord record, int crc, List<PartitionMessage> answers, long nowMillis) {
        LocalPartition partition = partitions.find(record.partition());
        int epoch = Position.epoch(record.position());
        if (partition == null || !partition.follows(this, epoch)) {
            // A slow follower can get a former leader's last records after its successor's probe.
            boolean isNeedless = partition != null && partition.hasStopped(runId, epoch);
            owesNotice |= !isNeedless;
            return isNeedless;
        }
        Replica replica = partition.replica;
        if (!replica.isFollowedBy(record)) {
            // The other follower may have brought it first.
            return take(
                    new PartitionMessage(partition.id(), epoch, new PartitionMessage.Append(record)),
                    answers,
                    nowMillis);
        }
        partition.receivedMillis = nowMillis;
        if (!replica.follow(record, crc)) {
            return false;
        }
        if (replica.isDueToCommit()) {
            dueToCommit.add(replica);
        }
        return true;
    }

    private boolean take(PartitionMessage item, List<PartitionMessage> answers, long nowMillis) {
        if (item.body() instanceof PartitionMessage.Probe(LogMark durable)) {
            answers.add(new PartitionMessage(item.partition(), item.epoch(), probe(item, durable)));
            return true;
        }
        LocalPartition partition = partitions.find(item.partition());
        if (partition != null && item.body() instanceof PartitionMessage.Stopped(long stoppedRunId)) {
            partition.noteStopped(stoppedRunId, item.epoch());
            return true;
        }
        if (partition == null || !partition.follows(this, item.epoch())) {
            return true;
        }
        Replica replica = partition.replica;
        switch (item.body()) {
            case PartitionMessage.Append(LogRecord record) -> {
                if (!replica.fits(record) || !replica.accept(record)) {
                    return false;
                }
                partition.receivedMillis = nowMillis;
                answerSynced(item, record.number(), answers);
            }
            case PartitionMessage.Resume(long shared, long target) -> {
                partition.catchUpTarget = target;
                answerSynced(item, shared, answers);
            }
            case PartitionMessage.Serving() -> partition.heardServing(nowMillis);
            case PartitionMessage.Discard() -> partition.discard();
            case PartitionMessage.StoredProducers(ProducerPageCopy producerPage) -> {
                return replica.receive(producerPage);
            }
            case PartitionMessage.Install(MemorySegment snapshot) -> {
                return replica.install(ReplicaSnapshot.decode(snapshot));
            }
            case PartitionMessage.Durable(LogMark mark) -> {
                replica.learnDurable(mark);
                answers.add(new PartitionMessage(
                        item.partition(), item.epoch(), new PartitionMessage.Noted(replica.noteDurable())));
            }
            default -> throw new IllegalStateException("A push cannot carry " + item);
        }
        return true;
    }

    private PartitionMessage.Body probe(PartitionMessage item, LogMark durable) {
        LocalPartition partition = partitions.findOrJoin(item);
        if (partition == null || item.epoch() < partition.fence()) {
            return new PartitionMessage.Refused(partition == null ? 0 : partition.fence());
        }
        partition.raiseFence(item.epoch(), runId, context.now());
        partition.follow(this);
        partition.replica.learnDurable(durable);
        return new PartitionMessage.Holds(partition.replica.summary());
    }

    private static void answerSynced(PartitionMessage item, long number, List<PartitionMessage> answers) {
        if (!answers.isEmpty()
                && answers.getLast().body() instanceof PartitionMessage.Synced
                && answers.getLast().partition().equals(item.partition())) {
            answers.removeLast();
        }
        answers.add(new PartitionMessage(item.partition(), item.epoch(), new PartitionMessage.Synced(number)));
    }

    private void newSession() {
        session = context.random().nextLong(1, Long.MAX_VALUE);
        received = NOT_OPEN;
        unsynced.clear();
        dueToCommit.clear();
    }
}
