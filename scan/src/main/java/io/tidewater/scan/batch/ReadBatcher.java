package io.tidewater.scan.batch;

import io.tidewater.scan.ReadQueue;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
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

        long heapBytes();

        /** Has it run by itself. */
        void decline();

        /** Fails it with OVERLOADED, and asks that it stay away for at least so long. */
        void refuse(long backoffMillis);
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
        final ReadQueue<R> waiting;
        int running;

        /** Whether different reads share its batches. Those that cannot are large, and more at once would only slow each. */
        boolean isShared;

        Queue(long nowMillis) {
            waiting = new ReadQueue<>(nowMillis);
        }

        boolean mayStart(Limits limits) {
            boolean hasBacklog = isShared && waiting.size() >= MAX_BATCH_SIZE;
            return running < limits.ofQueue() * (hasBacklog ? BACKLOG_FACTOR : 1);
        }

        void refuse(Read read, long nowMillis) {
            read.refuse(waiting.backoffMillis(nowMillis));
        }

        boolean isIdle(long nowMillis) {
            return running == 0 && waiting.isIdle(nowMillis);
        }
    }

    private final long maxBytes;
    private final Collection<ReadBatcher<R>> all;

    /** The one that has gone longest without a batch comes first. */
    private final SequencedMap<Object, Queue<R>> queues = new LinkedHashMap<>();

    private final List<Batch<R>> running = new ArrayList<>();
    private long waitingBytes;

    /** @param maxBytes for the reads that wait in all of a node's batchers, of which this is one */
    ReadBatcher(long maxBytes, Collection<ReadBatcher<R>> all) {
        this.all = all;
        this.maxBytes = maxBytes;
    }

    void add(Object queueKey, R read, long nowMillis) {
        Queue<R> queue = queues.computeIfAbsent(queueKey, _ -> new Queue<>(nowMillis));
        if (queue.waiting.admits(read.caller(), nowMillis)) {
            queue.waiting.add(read, read.caller(), nowMillis);
            waitingBytes += read.heapBytes();
        } else {
            queue.refuse(read, nowMillis);
        }
        while (allWaitingBytes() > maxBytes) {
            Collections.max(all, Comparator.comparingLong(some -> some.waitingBytes))
                    .refuseOne(nowMillis);
        }
    }

    private long allWaitingBytes() {
        long bytes = 0;
        for (ReadBatcher<R> batcher : all) {
            bytes += batcher.waitingBytes;
        }
        return bytes;
    }

    private void refuseOne(long nowMillis) {
        Queue<R> longest = Collections.max(queues.values(), Comparator.comparingInt(some -> some.waiting.size()));
        longest.refuse(dequeued(longest.waiting.removeOldest()), nowMillis);
    }

    /** Null if no batch may start now. Each that does must be {@link #ended}. */
    @Nullable
    Batch<R> next(Limits limits, long nowMillis) {
        if (waitingBytes == 0 || running.size() >= limits.ofTable()) {
            return null;
        }
        for (Map.Entry<Object, Queue<R>> entry : queues.entrySet()) {
            Queue<R> queue = entry.getValue();
            List<R> reads = queue.mayStart(limits) ? take(queue, limits, nowMillis) : List.of();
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
            R next = dequeued(queue.waiting.take(nowMillis));
            if (nowMillis > next.untilMillis()) {
                giveUp(queue, next, nowMillis);
                continue;
            }
            reads.add(next);
            Object key = next.exclusiveKey();
            if (key != null) {
                queue.waiting
                        .takeAll(other -> key.equals(other.exclusiveKey()))
                        .forEach(other -> reads.add(dequeued(other)));
                break;
            }
        }
        return reads;
    }

    /** Frees a batch's place. */
    void ended(Batch<R> batch, long nowMillis) {
        Queue<R> queue = Objects.requireNonNull(queues.get(batch.queueKey));
        queue.running--;
        running.remove(batch);
        if (queue.isIdle(nowMillis)) {
            queues.remove(batch.queueKey);
        }
    }

    /** Gives up the reads whose time has run out, and the backlog of a queue that has begun to shed. */
    void expire(long nowMillis) {
        for (Queue<R> queue : queues.values()) {
            queue.waiting.shed(nowMillis).forEach(read -> queue.refuse(dequeued(read), nowMillis));
            queue.waiting
                    .removeAll(read -> nowMillis > read.untilMillis())
                    .forEach(read -> giveUp(queue, dequeued(read), nowMillis));
        }
        queues.values().removeIf(queue -> queue.isIdle(nowMillis));
    }

    boolean isIdle() {
        return queues.isEmpty();
    }

    /** A missing leader is no overload. By itself the read waits for the rest of its time, and then names the partition. */
    private void giveUp(Queue<R> queue, R read, long nowMillis) {
        if (running.stream().anyMatch(batch -> batch.lacksLeader)) {
            read.decline();
        } else {
            queue.waiting.noteRefusal(nowMillis);
            queue.refuse(read, nowMillis);
        }
    }

    private R dequeued(R read) {
        waitingBytes -= read.heapBytes();
        return read;
    }
}
