package io.tidewater.log.protocol;

import io.tidewater.log.replica.LogRecord;
import io.tidewater.log.replica.Replica;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Copies the last records between a partition's two followers until their logs end at the same record, which
 * {@link FollowerVouching} needs. It also answers the follower that started that exchange.
 */
final class FollowerTailSync {
    /** A follower that lacks more than fits in this many messages is left to its leader. */
    private static final long REPAIR_MESSAGES = 4;

    private static final int MAX_UNSYNCED = 1_024;

    /** The asker's log ends at {@code theirs}, and this one's ended at {@code own} when the question came. */
    private record Tail(LocalPartition partition, int epoch, long theirs, long own) {}

    private record Unsynced(long walEnd, String asker, long ticket, List<Tail> tails) {}

    private final LogContext context;
    private final LocalPartitions partitions;
    private final DoubleSupplier fill;
    private final Deque<Unsynced> unsynced = new ArrayDeque<>();

    FollowerTailSync(LogContext context, LocalPartitions partitions, DoubleSupplier fill) {
        this.context = context;
        this.partitions = partitions;
        this.fill = fill;
    }

    void onCompare(String asker, Message.Compare compare) {
        List<Tail> tails = new ArrayList<>();
        boolean synced = true;
        for (PartitionMessage item : compare.items()) {
            LocalPartition partition = take(item);
            if (partition != null && item.body() instanceof PartitionMessage.Through(long theirs)) {
                tails.add(new Tail(partition, item.epoch(), theirs, partition.replica.lastNumber()));
                synced &= partition.replica.syncedNumber() == partition.replica.lastNumber();
            }
        }
        Unsynced question = new Unsynced(context.wal().end(), asker, compare.ticket(), tails);
        if (synced) {
            answer(question);
        } else if (unsynced.size() < MAX_UNSYNCED) {
            unsynced.addLast(question);
        }
    }

    void finishTurn() {
        while (!unsynced.isEmpty()
                && unsynced.getFirst().walEnd() <= context.wal().synced()) {
            answer(unsynced.removeFirst());
        }
    }

    /** Appends the item's record, if it has one. Null if this node may not vouch for the partition. */
    @Nullable
    LocalPartition take(PartitionMessage item) {
        LocalPartition partition = partitions.find(item.partition());
        if (partition == null || !partition.mayVouch(item.epoch(), context.now())) {
            return null;
        }
        if (item.body() instanceof PartitionMessage.Append(LogRecord record)
                && record.number() > partition.replica.lastNumber()
                && fill.getAsDouble() < WriteAdmission.OVERFULL
                && partition.replica.fits(record)
                && partition.replica.accept(record)) {
            partition.receivedMillis = context.now();
        }
        return partition;
    }

    MessageBuilder newMessageBuilder() {
        return new MessageBuilder(REPAIR_MESSAGES * context.limits().messageBytes());
    }

    private void answer(Unsynced question) {
        MessageBuilder messageBuilder = newMessageBuilder();
        long now = context.now();
        for (Tail tail : question.tails()) {
            if (tail.partition().mayVouch(tail.epoch(), now)
                    && messageBuilder.add(tail.partition(), tail.theirs(), tail.own())) {
                tail.partition().vouch(tail.own());
            }
        }
        context.send(question.asker(), new Message.Compared(question.ticket(), messageBuilder.items));
    }

    /** The items of one message, which must be sent before the log's thread does anything else. */
    static final class MessageBuilder {
        final List<PartitionMessage> items = new ArrayList<>();

        private long roomBytes;

        private MessageBuilder(long roomBytes) {
            this.roomBytes = roomBytes;
        }

        /** Adds the records that the receiver lacks, and where they end. If they are too many it adds nothing. */
        boolean add(LocalPartition partition, long after, long through) {
            Replica replica = partition.replica;
            int before = items.size();
            long number = after;
            while (number < through && number >= replica.baseNumber() && roomBytes > 0) {
                LogRecord record = replica.read(++number);
                items.add(new PartitionMessage(partition.id(), partition.fence(), new PartitionMessage.Append(record)));
                roomBytes -= record.sizeBytes();
            }
            if (number < through) {
                items.subList(before, items.size()).clear();
                return false;
            }
            return items.add(
                    new PartitionMessage(partition.id(), partition.fence(), new PartitionMessage.Through(through)));
        }
    }
}
