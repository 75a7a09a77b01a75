package io.tidewater.log.protocol;

import io.tidewater.log.replica.LogRecord;
import io.tidewater.log.replica.Replica;
import java.util.ArrayList;
import java.util.List;

/**
 * A replica's side of a new leader's {@link Recovery}: it answers the fences and fetches of one {@link Message.Ask}.
 * What it leaves unanswered is asked again.
 */
final class RecoveryResponder {
    /** A fetch has one answer under way at a time, so that is as big as this many messages of a stream. */
    private static final long MESSAGES_PER_ANSWER = 16;

    private final LogContext context;
    private final LocalPartitions partitions;
    private final long askerRunId;
    private final List<PartitionMessage> answers = new ArrayList<>();
    private long roomBytes;

    private RecoveryResponder(LogContext context, LocalPartitions partitions, long askerRunId) {
        this.context = context;
        this.partitions = partitions;
        this.askerRunId = askerRunId;
        this.roomBytes = MESSAGES_PER_ANSWER * context.limits().messageBytes();
    }

    static void answer(
            LogContext context,
            LocalPartitions partitions,
            String asker,
            long askerRunId,
            List<PartitionMessage> items) {
        RecoveryResponder responder = new RecoveryResponder(context, partitions, askerRunId);
        items.forEach(responder::answer);
        if (!responder.answers.isEmpty()) {
            context.send(asker, new Message.Tell(responder.answers));
        }
    }

    private void answer(PartitionMessage item) {
        LocalPartition partition = partitions.findOrJoin(item);
        if (partition == null || item.epoch() < partition.fence() || !partition.readyToYield(item.epoch())) {
            return;
        }
        partition.raiseFence(item.epoch(), askerRunId, context.now());
        if (item.body() instanceof PartitionMessage.Fetch fetch) {
            fetch(item, fetch, partition.replica);
        } else {
            add(item, partition.answerFence(context.now()));
        }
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
