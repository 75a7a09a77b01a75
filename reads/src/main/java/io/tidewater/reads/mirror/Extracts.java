package io.tidewater.reads.mirror;

import io.tidewater.columns.vector.Bytes;
import io.tidewater.core.Position;
import io.tidewater.reads.rows.RowLayout;
import io.tidewater.reads.rows.Subject;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * A leader's latest entries of one table's subject, divided by shard. Dozens of owners pull the same rows, and each would otherwise
 * go through all of them for its own. It does no I/O, and one thread owns it.
 */
final class Extracts {
    /** An answer stops at about this size, and its mirror asks again. */
    private static final int MAX_ANSWER_BYTES = 1 << 20;

    private static final int CHUNK_BYTES = 96;

    /** The entries of some positions, from a time on. Those of a shard end where the next one's begin. */
    private record Chunk(Chain chain, long after, long through, long since, byte[] entries, int[] starts) {
        long sizeBytes() {
            return CHUNK_BYTES + entries.length + (long) Integer.BYTES * starts.length;
        }
    }

    /** One partition's chunks. They follow one another without a gap, within one epoch. */
    private static final class Chain {
        final Deque<Chunk> chunks = new ArrayDeque<>();
        long end;

        Chain(long end) {
            this.end = end;
        }
    }

    /** What all of a node's extracts may take together. The oldest chunks go first. */
    static final class Budget {
        private final long maxBytes;
        private final Queue<Chunk> oldestFirst = new ArrayDeque<>();
        private long usedBytes;

        Budget(long maxBytes) {
            this.maxBytes = maxBytes;
        }

        private void add(Chunk chunk) {
            oldestFirst.add(chunk);
            usedBytes += chunk.sizeBytes();
            while (usedBytes > maxBytes) {
                usedBytes -= oldestFirst.remove().chain().chunks.remove().sizeBytes();
            }
        }
    }

    private final RowLayout layout;
    private final int shardCount;
    private final Budget budget;
    private final Map<Integer, Chain> chains = new HashMap<>();

    Extracts(RowLayout layout, int shardCount, Budget budget) {
        this.layout = layout;
        this.shardCount = shardCount;
        this.budget = budget;
    }

    /** How far a partition has been extracted. One that is new here, or in a new epoch, starts at the given position. */
    long endFor(int partition, long position) {
        Chain chain = chains.get(partition);
        if (chain == null || Position.epoch(chain.end) != Position.epoch(position)) {
            restart(partition, position);
            return position;
        }
        return chain.end;
    }

    void restart(int partition, long position) {
        chains.put(partition, new Chain(position));
    }

    /** Takes the entries of all shards from a partition's {@linkplain #endFor end} up to a position. */
    void append(int partition, long through, long since, Bytes entries) {
        Chain chain = Objects.requireNonNull(chains.get(partition));
        int[] starts = new int[shardCount + 1];
        for (int at = 0; at < entries.at; at += sizeAt(entries, at)) {
            starts[shardAt(entries, at) + 1] += sizeAt(entries, at);
        }
        for (int shard = 0; shard < shardCount; shard++) {
            starts[shard + 1] += starts[shard];
        }
        int[] next = starts.clone();
        byte[] byShard = new byte[entries.at];
        for (int at = 0, size; at < entries.at; at += size) {
            size = sizeAt(entries, at);
            int shard = shardAt(entries, at);
            System.arraycopy(entries.array, at, byShard, next[shard], size);
            next[shard] += size;
        }
        Chunk chunk = new Chunk(chain, chain.end, through, since, byShard, starts);
        chain.chunks.add(chunk);
        chain.end = through;
        budget.add(chunk);
    }

    /**
     * Answers up to the given positions or a little beyond.
     *
     * @return null unless chunks begin just at the part's positions, and go far enough back in time
     */
    Rounds.@Nullable Answer answer(int shard, long since, MirrorProtocol.Part part, long[] wanted, Bytes out) {
        long[] through = wanted.clone();
        boolean isWhole = true;
        Deque<Chunk> needed = new ArrayDeque<>();
        for (int index = 0; index < through.length; index++) {
            long after = part.after()[index];
            if (wanted[index] <= after) {
                continue;
            }
            if (!collect(chains.get(part.partitions()[index]), after, wanted[index], since, needed)) {
                return null;
            }
            through[index] = after;
            while (!needed.isEmpty() && out.at < MAX_ANSWER_BYTES) {
                Chunk chunk = needed.remove();
                out.write(chunk.entries(), chunk.starts()[shard], chunk.starts()[shard + 1] - chunk.starts()[shard]);
                through[index] = chunk.through();
            }
            isWhole &= needed.isEmpty();
            needed.clear();
        }
        return new Rounds.Answer(through, isWhole, Arrays.copyOf(out.array, out.at));
    }

    private static boolean collect(@Nullable Chain chain, long after, long through, long since, Deque<Chunk> needed) {
        if (chain == null || chain.end < through || Position.epoch(chain.end) != Position.epoch(through)) {
            return false;
        }
        for (Chunk chunk : chain.chunks.reversed()) {
            if (chunk.since() > since || chunk.after() < after) {
                return false;
            }
            needed.addFirst(chunk);
            if (chunk.after() == after) {
                return true;
            }
        }
        return false;
    }

    private int sizeAt(Bytes entries, int at) {
        return Long.BYTES + layout.sizeAt(entries.array, at + Long.BYTES);
    }

    private int shardAt(Bytes entries, int at) {
        return Subject.shardOf((long) Bytes.LONG.get(entries.array, at), shardCount);
    }
}
