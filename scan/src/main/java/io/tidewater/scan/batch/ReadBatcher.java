package io.tidewater.scan.batch;

import io.tidewater.scan.ReadQueue;
import io.tidewater.scan.Turns;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides which of one table's waiting reads form the next batch. A few batches run at a time, so the busier the nodes are, the
 * more reads share each message. A batch that waits for a failover keeps its place, so the reads behind it wait too, and cost
 * nothing meanwhile. It does no I/O and reads no clock, and one thread owns it.
 */
final class ReadBatcher<R extends ReadBatcher.Read> {
    static final int MAX_BATCH_SIZE = 64;

    /** Full batches gain nothing by waiting, and with so few under way the nodes would be idle between them. */
    private static final int BACKLOG_FACTOR = 2;

    /** A waiting read. It is equal only to itself. */
    interface Read {
        /** If not null, the read is batched only with those of an equal key, which cost nothing more. */
        @Nullable
        Object exclusiveKey();

        /** Equal for the reads of one client. */
        Object caller();

        /** After this, the read is no longer worth starting. */
        long untilMillis();

        /** Whether its {@link ReadQueue} sheds. */
        boolean isOverloaded();

        /** Whether that has refused it meanwhile. */
        boolean isShed();

        /** Tells that queue that its turn has come. False if it has been shed. */
        boolean begin();

        /** For one that has been shed, and is no longer held. */
        void drop();

        /** Has it run by itself. */
        void decline();

        /** Fails it with OVERLOADED, since its time has run out. */
        void refuse();
    }

    /** How many batches may run at once, for one queue and for all. */
    record Limits(int ofQueue, int ofTable) {}

    static final class Batch<R> {
        final Object queueKey;
        final List<R> reads;

        /** Whoever runs the batch sets this while it waits for a partition that no node has proved. */
        boolean lacksLeader;

        private Batch(Object queueKey, List<R> reads) {
            this.queueKey = queueKey;
            this.reads = reads;
        }
    }

    private static final class Queue<R> {
        final Turns<R> waiting = new Turns<>();
        int running;

        /** Whether different reads share its batches. Those that cannot are large, and more at once would only slow each. */
        boolean isShared;

        /** As the last read that came said. */
        boolean isOverloaded;

        boolean mayStart(Limits limits) {
            boolean hasBacklog = isShared && waiting.size() >= MAX_BATCH_SIZE;
            return running < limits.ofQueue() * (hasBacklog ? BACKLOG_FACTOR : 1);
        }

        boolean isIdle() {
            return running == 0 && waiting.isEmpty();
        }
    }

    /** The one that has gone longest without a batch comes first. */
    private final SequencedMap<Object, Queue<R>> queues = new LinkedHashMap<>();

    private final List<Batch<R>> running = new ArrayList<>();

    void add(Object queueKey, R read, long nowMillis) {
        Queue<R> queue = queues.computeIfAbsent(queueKey, _ -> new Queue<>());
        queue.waiting.add(read, read.caller(), nowMillis);
        queue.isOverloaded = read.isOverloaded();
    }

    /** Null if no batch may start now. Each that does must be {@link #ended}. */
    @Nullable
    Batch<R> next(Limits limits, long nowMillis) {
        if (running.size() >= limits.ofTable()) {
            return null;
        }
        for (Map.Entry<Object, Queue<R>> entry : queues.entrySet()) {
            Queue<R> queue = entry.getValue();
            List<R> reads =
                    !queue.waiting.isEmpty() && queue.mayStart(limits) ? take(queue, limits, nowMillis) : List.of();
            if (!reads.isEmpty()) {
                Batch<R> batch = new Batch<>(entry.getKey(), reads);
                queue.isShared = reads.getFirst().exclusiveKey() == null;
                queue.running++;
                running.add(batch);
                queues.putLast(entry.getKey(), queue);
                return batch;
            }
        }
        return null;
    }

    /** A node reads for one batch on one thread, so a backlog is spread over all the batches that may run. */
    private List<R> take(Queue<R> queue, Limits limits, long nowMillis) {
        int count = Math.min(MAX_BATCH_SIZE, Math.ceilDiv(queue.waiting.size(), limits.ofQueue()));
        List<R> reads = new ArrayList<>(count);
        while (reads.size() < count && !queue.waiting.isEmpty()) {
            R next = queue.waiting.take(queue.isOverloaded, nowMillis);
            if (nowMillis > next.untilMillis()) {
                giveUp(next);
                continue;
            }
            if (!next.begin()) {
                continue;
            }
            reads.add(next);
            Object key = next.exclusiveKey();
            if (key != null) {
                queue.waiting.removeAll(other -> key.equals(other.exclusiveKey())).stream()
                        .filter(Read::begin)
                        .forEach(reads::add);
                break;
            }
        }
        return reads;
    }

    /** Frees a batch's place. */
    void ended(Batch<R> batch) {
        Queue<R> queue = Objects.requireNonNull(queues.get(batch.queueKey));
        queue.running--;
        running.remove(batch);
        if (queue.isIdle()) {
            queues.remove(batch.queueKey);
        }
    }

    /** Gives up the reads whose time has run out, and those that have been shed. */
    void expire(long nowMillis) {
        for (Queue<R> queue : queues.values()) {
            queue.waiting
                    .removeAll(read -> read.isShed() || nowMillis > read.untilMillis())
                    .forEach(this::giveUp);
        }
        queues.values().removeIf(Queue::isIdle);
    }

    boolean isIdle() {
        return queues.isEmpty();
    }

    /** A missing leader is no overload. By itself the read waits for the rest of its time, and then names the partition. */
    private void giveUp(R read) {
        if (read.isShed()) {
            read.drop();
        } else if (running.stream().anyMatch(batch -> batch.lacksLeader)) {
            read.decline();
        } else {
            read.refuse();
        }
    }
}
