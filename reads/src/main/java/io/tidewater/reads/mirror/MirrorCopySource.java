package io.tidewater.reads.mirror;

import io.tidewater.columns.vector.Bytes;
import io.tidewater.reads.rows.RowsByKey;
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
 * entries that have meanwhile been added to the parts that it already has. It does no I/O and reads no clock, and one
 * thread owns it.
 */
final class MirrorCopySource {
    /** All copies together get about {@link #STEP_BYTES} of rows in this time, so that reads go on beside them. */
    static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private static final int STEP_BYTES = 512 << 10;

    /** A copy that is further behind than this or memory allows, or has not asked for longer, starts again. */
    private static final long MAX_KEPT_BYTES = 16 << 20;

    private static final long KEEP_NANOS = TimeUnit.SECONDS.toNanos(4);

    /** More would all be slow. A copy that is soon done can be copied in its turn. */
    private static final int MAX_COPIES = 2;

    /** How far a copy has got: so many of one mirror's entries, and so many parts of its rows. */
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

    private final long mirrorId;
    private final SpareMemory.Loan memory;
    private final Deque<byte[]> kept = new ArrayDeque<>();
    private final Map<String, Long> askedNanosByNode = new HashMap<>();
    private long keptBytes;
    private long count;

    private long stepNanos;
    private int stepBytes;

    MirrorCopySource(long mirrorId, SpareMemory.Loan memory) {
        this.memory = memory;
        this.mirrorId = mirrorId;
    }

    void tick(long nowNanos) {
        askedNanosByNode.values().removeIf(askedNanos -> nowNanos - askedNanos > KEEP_NANOS);
        if (askedNanosByNode.isEmpty()) {
            forget();
        }
    }

    void add(byte[] entries) {
        count++;
        if (askedNanosByNode.isEmpty()) {
            // What is kept must be the latest entries, with none left out.
            forget();
            return;
        }
        kept.add(entries);
        // An array's own size counts, or tiny ones would be too many.
        keptBytes += entries.length + 32;
        while (keptBytes > MAX_KEPT_BYTES || !memory.tryResize(keptBytes)) {
            keptBytes -= kept.remove().length + 32;
        }
    }

    void close() {
        memory.close();
    }

    private void forget() {
        kept.clear();
        keptBytes = 0;
        memory.tryResize(0);
    }

    /** Null if too many others are copying, or the place is another mirror's or too far back. */
    @Nullable
    Update after(String node, Place place, RowsByKey original, long nowNanos) {
        askedNanosByNode.remove(node);
        if (askedNanosByNode.size() >= MAX_COPIES) {
            return null;
        }
        if (askedNanosByNode.isEmpty() || nowNanos - stepNanos >= STEP_NANOS) {
            stepNanos = nowNanos;
            stepBytes = 0;
        }
        long lacking = place.parts() == 0 ? 0 : count - place.count();
        if (place.parts() > 0 && (place.mirrorId() != mirrorId || lacking > kept.size())) {
            return null;
        }
        byte[][] entries = new byte[(int) lacking][];
        Iterator<byte[]> newestFirst = kept.descendingIterator();
        for (int index = entries.length - 1; index >= 0; index--) {
            entries[index] = newestFirst.next();
        }
        Bytes rows = new Bytes();
        int parts = place.parts();
        while (parts < RowsByKey.PARTS && stepBytes + rows.at < STEP_BYTES) {
            original.writePart(parts++, rows);
        }
        stepBytes += rows.at;
        if (parts < RowsByKey.PARTS) {
            askedNanosByNode.put(node, nowNanos);
        }
        return new Update(
                new Place(mirrorId, count, parts), Arrays.asList(entries), Arrays.copyOf(rows.array, rows.at));
    }
}
