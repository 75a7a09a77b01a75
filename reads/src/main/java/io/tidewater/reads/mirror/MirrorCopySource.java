package io.tidewater.reads.mirror;

import io.tidewater.columns.vector.Bytes;
import io.tidewater.reads.rows.PartReader;
import io.tidewater.reads.rows.RowsByKey;
import io.tidewater.reads.rows.Subject;
import io.tidewater.spi.node.SpareMemory;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Lets other nodes copy a mirror while it keeps changing. In each step a copy gets some more parts of the rows, and the
 * entries that have meanwhile been added to the parts that it already has. A large part takes several steps. It does no I/O and reads no clock, and one
 * thread owns it.
 */
final class MirrorCopySource {
    /** All copies together get about {@link #STEP_BYTES} of rows in this time, so that reads go on beside them. */
    static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private static final int STEP_BYTES = 512 << 10;

    /** A step that reaches this ends within its part. */
    private static final int MAX_STEP_BYTES = 2 * STEP_BYTES;

    /** A copy that is further behind than this or memory allows, or has not asked for longer, starts again. */
    private static final long MAX_KEPT_BYTES = 16 << 20;

    private static final long KEEP_NANOS = TimeUnit.SECONDS.toNanos(4);

    /** More would all be slow. A copy that is soon done can be copied in its turn. */
    private static final int MAX_COPIES = 2;

    /**
     * How far a copy has got: so many of one mirror's entries, and so many whole parts of its rows. Within a part, a negative number
     * stands in for the mirror's. It is good for one step, so that a repeated question cannot skip rows. Only the donor reads it.
     */
    record Place(long mirrorId, long count, int parts) {
        static final Place START = new Place(0, 0, 0);
    }

    /** What takes a copy to a place. {@code rows} are the entries of its new parts. */
    record Update(Place place, List<byte[]> entries, byte[] rows) {
        void applyTo(RowsByKey copy, Place before) {
            entries.forEach(some -> copy.add(some, some.length, before.parts()));
            copy.add(rows, rows.length, RowsByKey.PARTS);
        }
    }

    /** @param rest of the part within which its last step ended */
    private record Copy(
            long askedNanos, Place place, @Nullable PartReader rest) {
        long heldBytes() {
            return rest == null ? 0 : rest.heldBytes();
        }
    }

    private final long mirrorId;
    private final SpareMemory.Loan memory;
    private final Deque<byte[]> kept = new ArrayDeque<>();
    private final Map<String, Copy> copiesByNode = new HashMap<>();
    private long keptBytes;
    private long count;
    private long cutSteps;

    private long stepNanos;
    private int stepBytes;

    MirrorCopySource(long mirrorId, SpareMemory.Loan memory) {
        this.memory = memory;
        this.mirrorId = mirrorId;
    }

    void tick(long nowNanos) {
        copiesByNode.values().removeIf(copy -> nowNanos - copy.askedNanos() > KEEP_NANOS);
        if (copiesByNode.isEmpty()) {
            forget();
        }
    }

    void add(byte[] entries) {
        count++;
        if (copiesByNode.isEmpty()) {
            // What is kept must be the latest entries, with none left out.
            forget();
            return;
        }
        kept.add(entries);
        // An array's own size counts, or tiny ones would be too many.
        keptBytes += entries.length + 32;
        while (!kept.isEmpty() && (keptBytes > MAX_KEPT_BYTES || !memory.tryResize(heldBytes()))) {
            keptBytes -= kept.remove().length + 32;
        }
    }

    private long heldBytes() {
        return keptBytes
                + copiesByNode.values().stream().mapToLong(Copy::heldBytes).sum();
    }

    void close() {
        memory.close();
    }

    private void forget() {
        kept.clear();
        keptBytes = 0;
        memory.tryResize(0);
    }

    /** Null if too many others are copying, the place is another mirror's or too far back, or there is no memory to stop within a part. */
    @Nullable
    Update after(String node, Place place, RowsByKey original, long nowNanos) {
        return after(node, original.subject(), place, original, nowNanos);
    }

    /** For the mirror's own shard, or one of those into which that has been divided. */
    @Nullable
    Update after(String asker, Subject shard, Place place, RowsByKey original, long nowNanos) {
        String node = asker + "/" + shard.shard() + "/" + shard.shardCount();
        Copy before = copiesByNode.remove(node);
        PartReader rest = before != null && before.place().equals(place) ? before.rest() : null;
        if (copiesByNode.size() >= MAX_COPIES) {
            return null;
        }
        if (copiesByNode.isEmpty() || nowNanos - stepNanos >= STEP_NANOS) {
            stepNanos = nowNanos;
            stepBytes = 0;
        }
        boolean hasRows = place.parts() > 0 || place.mirrorId() < 0;
        long lacking = hasRows ? count - place.count() : 0;
        if (hasRows && ((rest == null && place.mirrorId() != mirrorId) || lacking > kept.size())) {
            return null;
        }
        byte[][] entries = new byte[(int) lacking][];
        Iterator<byte[]> newestFirst = kept.descendingIterator();
        for (int index = entries.length - 1; index >= 0; index--) {
            entries[index] = original.entriesOf(shard, newestFirst.next());
        }
        if (rest != null) {
            Arrays.stream(entries).forEach(rest::addLater);
        }
        Bytes rows = new Bytes();
        int parts = place.parts();
        while (parts < RowsByKey.PARTS && stepBytes + rows.at < STEP_BYTES) {
            rest = rest == null ? original.readPart(parts, shard) : rest;
            if (rest.writeTo(rows, MAX_STEP_BYTES)) {
                rest = null;
                parts++;
            }
        }
        stepBytes += rows.at;
        Place next = new Place(rest == null ? mirrorId : ~mirrorId - cutSteps++, count, parts);
        if (parts < RowsByKey.PARTS) {
            copiesByNode.put(node, new Copy(nowNanos, next, rest));
        }
        if (!memory.tryResize(heldBytes()) && rest != null) {
            copiesByNode.remove(node);
            return null;
        }
        return new Update(next, Arrays.asList(entries), Arrays.copyOf(rows.array, rows.at));
    }
}
