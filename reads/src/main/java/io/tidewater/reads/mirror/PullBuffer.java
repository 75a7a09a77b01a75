package io.tidewater.reads.mirror;

import io.tidewater.reads.mirror.PullProtocol.Answer;
import io.tidewater.reads.mirror.PullProtocol.Span;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * What a hub has lately pulled of one subject, for all its shards. Each pull goes on where the last ended, so a mirror that has had an
 * answer from here finds the next entries at just its positions. It does no I/O and reads no clock, and one thread owns it.
 */
final class PullBuffer {
    /** Twice as long as a mirror without reads waits between its rounds. */
    static final long KEEP_NANOS = TimeUnit.SECONDS.toNanos(4);

    static final long UNKNOWN = -1;

    /** One answer of a replica: for each shard, the entries from a time on between two sets of positions. */
    record Chunk(Span span, long[] through, long since, boolean hasMore, List<byte[]> byShard) {}

    /** What all of a node's buffers and {@link SharedPasses} may take together. The oldest entries go first. */
    static final class Budget {
        /** So many are kept for longer. When calls are slow they span more time, and the mirrors are then further behind too. */
        private static final int RECENT_COUNT = 512;

        private static final long RECENT_NANOS = TimeUnit.MINUTES.toNanos(1);

        private record Kept(Queue<?> from, long sizeBytes, long atNanos) {}

        private final Queue<Kept> oldestFirst = new ArrayDeque<>();
        private long maxBytes;
        private long usedBytes;

        Budget(long maxBytes) {
            this.maxBytes = maxBytes;
        }

        long usedBytes() {
            return usedBytes;
        }

        void resize(long bytes) {
            maxBytes = bytes;
        }

        void trim(long nowNanos) {
            while (!oldestFirst.isEmpty()
                    && (usedBytes > maxBytes
                            || nowNanos - oldestFirst.element().atNanos()
                                    > (oldestFirst.size() > RECENT_COUNT ? KEEP_NANOS : RECENT_NANOS))) {
                Kept oldest = oldestFirst.remove();
                oldest.from().remove();
                usedBytes -= oldest.sizeBytes();
            }
        }

        /** Counts the newest of a queue, from whose head it will remove. */
        void add(Queue<?> from, long sizeBytes, long nowNanos) {
            oldestFirst.add(new Kept(from, sizeBytes, nowNanos));
            usedBytes += sizeBytes;
            trim(nowNanos);
        }
    }

    // What a chunk takes beside its entries: by itself, and for each partition or shard.
    private static final int CHUNK_BYTES = 256;
    private static final int ITEM_BYTES = 24;

    private final Budget budget;
    private final Deque<Chunk> chunks = new ArrayDeque<>();
    private final PullCursor ends;

    // By partition: when it was last proved, and when it last had any answer.
    private final long[] pulledNanos;
    private final long[] answeredNanos;

    PullBuffer(int partitionCount, Budget budget) {
        this.budget = budget;
        ends = new PullCursor(new long[partitionCount]);
        Arrays.fill(ends.positions, UNKNOWN);
        pulledNanos = new long[partitionCount];
        answeredNanos = new long[partitionCount];
    }

    /** Those of the partitions that have not been pulled lately start afresh, at these positions. */
    void startAt(BitSet partitions, long[] positions, long nowNanos) {
        for (int partition = partitions.nextSetBit(0);
                partition >= 0;
                partition = partitions.nextSetBit(partition + 1)) {
            if (ends.positions[partition] == UNKNOWN || nowNanos - answeredNanos[partition] > KEEP_NANOS) {
                answeredNanos[partition] = nowNanos;
                ends.positions[partition] = positions[partition];
                pulledNanos[partition] = nowNanos;
            }
        }
    }

    void forget(Span span) {
        for (int partition : span.partitions()) {
            ends.positions[partition] = UNKNOWN;
        }
    }

    /** Where the next pull of these partitions starts. */
    Span next(BitSet partitions) {
        return Span.of(partitions, ends.positions);
    }

    /** Whether the partition has been pulled since that time, and up to this position. */
    boolean endsAt(int partition, long position, long sinceNanos) {
        return ends.positions[partition] == position && pulledNanos[partition] - sinceNanos >= 0;
    }

    /** Keeps an answer, unless another replica's has come first. */
    void append(Span span, long since, Answer answer, long nowNanos) {
        if (!ends.advance(span, answer.through(), answer.proved(), answer.hasMore())) {
            return;
        }
        int[] partitions = span.partitions().clone();
        long[] after = span.after().clone();
        long[] through = answer.through().clone();
        int moved = 0;
        for (int index = 0; index < partitions.length; index++) {
            answeredNanos[partitions[index]] = nowNanos;
            if (answer.proved().get(index)) {
                pulledNanos[partitions[index]] = nowNanos;
            }
            if (through[index] > after[index]) {
                partitions[moved] = partitions[index];
                after[moved] = after[index];
                through[moved++] = through[index];
            }
        }
        if (moved > 0) {
            Span ofMoved = new Span(Arrays.copyOf(partitions, moved), Arrays.copyOf(after, moved));
            chunks.add(new Chunk(ofMoved, Arrays.copyOf(through, moved), since, answer.hasMore(), answer.entries()));
            long items = (long) moved + answer.entries().size();
            budget.add(chunks, CHUNK_BYTES + ITEM_BYTES * items + answer.sizeBytes(), nowNanos);
        }
    }

    /** The chunks with rows beyond these positions of the wanted partitions, oldest first. They need not begin just there. */
    Iterable<Chunk> beyond(Span wanted, long[] positions) {
        BitSet behind = new BitSet();
        for (int partition : wanted.partitions()) {
            if (positions[partition] < ends.positions[partition]) {
                behind.set(partition);
            }
        }
        Deque<Chunk> found = new ArrayDeque<>();
        for (Iterator<Chunk> newestFirst = chunks.descendingIterator(); !behind.isEmpty() && newestFirst.hasNext(); ) {
            Chunk chunk = newestFirst.next();
            boolean isNeeded = false;
            for (int index = 0; index < chunk.through().length; index++) {
                int partition = chunk.span().partitions()[index];
                isNeeded |= behind.get(partition);
                if (chunk.span().after()[index] <= positions[partition]) {
                    behind.clear(partition);
                }
            }
            if (isNeeded) {
                found.addFirst(chunk);
            }
        }
        return found;
    }
}
