package io.tidewater.log.protocol;

import io.tidewater.core.PartitionId;
import io.tidewater.log.replica.LogRecord;
import io.tidewater.log.replica.Replica;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A replica's side of a new leader's {@link Recovery}: it answers the fences and fetches of one {@link Message.Ask}.
 * What it leaves unanswered is asked again.
 */
final class RecoveryResponder {
    /** A fetch has one answer under way at a time, so that is as big as this many messages of a stream. */
    private static final long MESSAGES_PER_ANSWER = 16;

    /** A fence that waits for this node's leadership to finish its writes. */
    private record Deferred(String asker, long askerRunId, PartitionMessage item) {}

    private final LogContext context;
    private final LocalPartitions partitions;
    private final Map<PartitionId, Deferred> deferred = new LinkedHashMap<>();

    // Of the answer that is being made.
    private List<PartitionMessage> answers = new ArrayList<>();
    private long roomBytes;

    RecoveryResponder(LogContext context, LocalPartitions partitions) {
        this.context = context;
        this.partitions = partitions;
    }

    void answer(String asker, long askerRunId, List<PartitionMessage> items) {
        roomBytes = MESSAGES_PER_ANSWER * context.limits().messageBytes();
        items.forEach(item -> answer(asker, askerRunId, item));
        if (!answers.isEmpty()) {
            context.send(asker, new Message.Tell(answers));
            answers = new ArrayList<>();
        }
    }

    /** Answers the fences whose leaderships have finished their writes, without waiting to be asked again. */
    void answerDeferred() {
        Map<Map.Entry<String, Long>, List<PartitionMessage>> byAsker = new LinkedHashMap<>();
        for (Deferred one : deferred.values()) {
            byAsker.computeIfAbsent(Map.entry(one.asker(), one.askerRunId()), _ -> new ArrayList<>())
                    .add(one.item());
        }
        deferred.clear();
        byAsker.forEach((asker, items) -> answer(asker.getKey(), asker.getValue(), items));
    }

    private void answer(String asker, long askerRunId, PartitionMessage item) {
        LocalPartition partition = partitions.findOrJoin(item);
        if (partition == null || item.epoch() < partition.fence()) {
            return;
        }
        if (!partition.readyToYield(item.epoch())) {
            deferred.put(item.partition(), new Deferred(asker, askerRunId, item));
            return;
        }
        deferred.remove(item.partition());
        long now = context.now();
        partition.raiseFence(item.epoch(), askerRunId, now);
        if (item.body() instanceof PartitionMessage.Fetch fetch) {
            fetch(item, fetch, partition.replica);
            return;
        }
        LocalPartition.Loan loan = partition.loanTo(item.epoch());
        if (loan != null && item.body() instanceof PartitionMessage.Fence(long askedForMillis)) {
            long leftMillis = (loan.untilMillis() - now) * LogTiming.LEASE_USED_MILLIS / LogTiming.LEASE_GRANTED_MILLIS;
            add(item, new PartitionMessage.Lent(loan.end(), askedForMillis + leftMillis));
        }
        add(item, partition.answerFence(now));
    }

    private void fetch(PartitionMessage item, PartitionMessage.Fetch fetch, Replica replica) {
        boolean hasTarget = replica.isWhole() && replica.last().equals(fetch.target());
        add(item, new PartitionMessage.Fetched(fetch.ticket(), hasTarget));
        if (!hasTarget || fetch.repeated() || roomBytes <= 0) {
            return;
        }
        long sent = replica.sharedWith(fetch.log());
        if (sent < 0) {
            SnapshotTransfer transfer = new SnapshotTransfer(fetch.lastProducerPage());
            roomBytes -= transfer.send(replica, roomBytes, (body, carriedBytes) -> {
                add(item, body);
                return Math.toIntExact(carriedBytes);
            });
            if (!transfer.isDone()) {
                return;
            }
            sent = replica.durableNumber();
        }
        while (sent < replica.lastNumber() && roomBytes > 0) {
            LogRecord record = replica.read(++sent);
            add(item, new PartitionMessage.Append(record));
            roomBytes -= record.sizeBytes();
        }
    }

    private void add(PartitionMessage asked, PartitionMessage.Body body) {
        answers.add(new PartitionMessage(asked.partition(), asked.epoch(), body));
    }
}
