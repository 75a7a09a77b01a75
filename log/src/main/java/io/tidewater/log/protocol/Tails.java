package io.tidewater.log.protocol;

import io.tidewater.log.replica.LogRecord;
import io.tidewater.log.replica.Replica;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/** Evens out the logs of a partition's two followers, and answers the one that is {@linkplain Vouching vouching}. */
final class Tails {
    /** A follower that lacks more than fits in this many messages is left to its leader. */
    private static final long REPAIR_MESSAGES = 4;

    private static final int MAX_UNSYNCED = 1_024;

    /** The asker's log ends at {@code theirs}, and this one's ended at {@code own} when the question came. */
    private record Tail(Partition partition, int epoch, long theirs, long own) {}

    private record Unsynced(long walEnd, String asker, long ticket, List<Tail> tails) {}

    private final Local local;
    private final Partitions partitions;
    private final DoubleSupplier fill;
    private final Deque<Unsynced> unsynced = new ArrayDeque<>();

    Tails(Local local, Partitions partitions, DoubleSupplier fill) {
        this.local = local;
        this.partitions = partitions;
        this.fill = fill;
    }

    void onCompare(String asker, Message.Compare compare) {
        List<Tail> tails = new ArrayList<>();
        boolean synced = true;
        for (Item item : compare.items()) {
            Partition partition = take(item);
            if (partition != null && item.body() instanceof Item.Through(long theirs)) {
                tails.add(new Tail(partition, item.epoch(), theirs, partition.replica.lastNumber()));
                synced &= partition.replica.syncedNumber() == partition.replica.lastNumber();
            }
        }
        Unsynced question = new Unsynced(local.wal().end(), asker, compare.ticket(), tails);
        if (synced) {
            answer(question);
        } else if (unsynced.size() < MAX_UNSYNCED) {
            unsynced.addLast(question);
        }
    }

    void finishTurn() {
        while (!unsynced.isEmpty()
                && unsynced.getFirst().walEnd() <= local.wal().synced()) {
            answer(unsynced.removeFirst());
        }
    }

    /** Appends the item's record, if it has one. Null if this node may not vouch for the partition. */
    @Nullable
    Partition take(Item item) {
        Partition partition = partitions.find(item.partition());
        if (partition == null || !partition.mayVouch(item.epoch(), local.now())) {
            return null;
        }
        if (item.body() instanceof Item.Append(LogRecord record)
                && record.number() > partition.replica.lastNumber()
                && fill.getAsDouble() < Admission.OVERFULL
                && partition.replica.fits(record)
                && partition.replica.accept(record)) {
            partition.receivedMillis = local.now();
        }
        return partition;
    }

    Parcel newParcel() {
        return new Parcel(REPAIR_MESSAGES * local.limits().messageBytes());
    }

    private void answer(Unsynced question) {
        Parcel parcel = newParcel();
        long now = local.now();
        for (Tail tail : question.tails()) {
            if (tail.partition().mayVouch(tail.epoch(), now)
                    && parcel.add(tail.partition(), tail.theirs(), tail.own())) {
                tail.partition().vouch(tail.own());
            }
        }
        local.send(question.asker(), new Message.Compared(question.ticket(), parcel.items));
    }

    /** The items of one message, which must be sent before the log's thread does anything else. */
    static final class Parcel {
        final List<Item> items = new ArrayList<>();

        private long roomBytes;

        private Parcel(long roomBytes) {
            this.roomBytes = roomBytes;
        }

        /** Adds the records that the receiver lacks, and where they end. If they are too many it adds nothing. */
        boolean add(Partition partition, long after, long through) {
            Replica replica = partition.replica;
            int before = items.size();
            long number = after;
            while (number < through && number >= replica.baseNumber() && roomBytes > 0) {
                LogRecord record = replica.read(++number);
                items.add(new Item(partition.id(), partition.fence(), new Item.Append(record)));
                roomBytes -= record.sizeBytes();
            }
            if (number < through) {
                items.subList(before, items.size()).clear();
                return false;
            }
            return items.add(new Item(partition.id(), partition.fence(), new Item.Through(through)));
        }
    }
}
