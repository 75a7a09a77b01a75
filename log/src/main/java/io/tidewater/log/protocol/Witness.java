package io.tidewater.log.protocol;

import io.tidewater.log.replica.LogRecord;
import io.tidewater.log.replica.Replica;
import java.util.ArrayList;
import java.util.List;

/** A replica's side of a recovery: answers one {@link Message.Ask}. What it leaves unanswered is asked again. */
final class Witness {
    /** A fetch has one answer under way at a time, so that is as big as this many messages of a stream. */
    private static final long MESSAGES_PER_ANSWER = 16;

    private final Local local;
    private final Partitions partitions;
    private final long askerRunId;
    private final List<Item> answers = new ArrayList<>();
    private long roomBytes;

    private Witness(Local local, Partitions partitions, long askerRunId) {
        this.local = local;
        this.partitions = partitions;
        this.askerRunId = askerRunId;
        this.roomBytes = MESSAGES_PER_ANSWER * local.limits().messageBytes();
    }

    static void answer(Local local, Partitions partitions, String asker, long askerRunId, List<Item> items) {
        Witness witness = new Witness(local, partitions, askerRunId);
        items.forEach(witness::answer);
        if (!witness.answers.isEmpty()) {
            local.send(asker, new Message.Tell(witness.answers));
        }
    }

    private void answer(Item item) {
        Partition partition = partitions.findOrJoin(item);
        if (partition == null || item.epoch() < partition.fence() || !partition.readyToYield(item.epoch())) {
            return;
        }
        partition.raiseFence(item.epoch(), askerRunId, local.now());
        if (item.body() instanceof Item.Fetch fetch) {
            fetch(item, fetch, partition.replica);
        } else {
            add(item, partition.answerFence(local.now()));
        }
    }

    private void fetch(Item item, Item.Fetch fetch, Replica replica) {
        boolean hasTarget = replica.isWhole() && replica.last().equals(fetch.target());
        add(item, new Item.Fetched(fetch.ticket(), hasTarget));
        if (!hasTarget || fetch.repeated() || roomBytes <= 0) {
            return;
        }
        long sent = replica.sharedWith(fetch.log());
        if (sent < 0) {
            Transfer transfer = new Transfer(fetch.lastShelf());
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
            add(item, new Item.Append(record));
            roomBytes -= record.sizeBytes();
        }
    }

    private void add(Item asked, Item.Body body) {
        answers.add(new Item(asked.partition(), asked.epoch(), body));
    }
}
