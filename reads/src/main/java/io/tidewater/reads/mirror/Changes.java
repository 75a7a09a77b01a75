package io.tidewater.reads.mirror;

import io.tidewater.columns.vector.Bytes;
import io.tidewater.reads.rows.RowsByKey;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A root's latest entries, numbered, from which its branches get those that they lack. A new branch also gets the root's rows, some
 * parts in each round, and takes later entries only for the parts that it has. It does no I/O, and one thread owns it.
 */
final class Changes {
    /** A branch that is further behind starts again. */
    private static final long MAX_KEPT_BYTES = 16 << 20;

    /** All new branches together get about this much in a round, so that reads go on beside them. */
    private static final int LOAD_BYTES = 1 << 20;

    /** How far a branch has got: so many of one root's entries, and so many parts of its rows. */
    record Place(long rootId, long count, int parts) {
        static final Place START = new Place(0, 0, 0);
    }

    /** What takes a branch to a place. {@code rows} are the entries of its new parts. */
    record Update(Place place, List<byte[]> entries, byte[] rows) {
        void applyTo(RowsByKey branch, Place before) {
            entries.forEach(some -> branch.add(some, some.length, before.parts()));
            branch.add(rows, rows.length, RowsByKey.PARTS);
        }
    }

    private final long rootId;
    private final Deque<byte[]> kept = new ArrayDeque<>();
    private long keptBytes;
    private long count;
    private boolean hasBranches;
    private int loadedBytes;

    Changes(long rootId) {
        this.rootId = rootId;
    }

    void nextRound() {
        loadedBytes = 0;
    }

    void add(byte[] entries) {
        count++;
        if (hasBranches) {
            kept.add(entries);
            // An array's own size counts, or tiny ones would be too many.
            keptBytes += entries.length + 32;
            while (keptBytes > MAX_KEPT_BYTES) {
                keptBytes -= kept.remove().length + 32;
            }
        }
    }

    /** Null if the place is another root's, or too far back. */
    @Nullable
    Update after(Place place, RowsByKey root) {
        hasBranches = true;
        long lacking = place.parts() == 0 ? 0 : count - place.count();
        if (place.parts() > 0 && (place.rootId() != rootId || lacking > kept.size())) {
            return null;
        }
        byte[][] entries = new byte[(int) lacking][];
        Iterator<byte[]> newestFirst = kept.descendingIterator();
        for (int index = entries.length - 1; index >= 0; index--) {
            entries[index] = newestFirst.next();
        }
        Bytes rows = new Bytes();
        int parts = place.parts();
        while (parts < RowsByKey.PARTS && loadedBytes + rows.at < LOAD_BYTES) {
            root.writePart(parts++, rows);
        }
        loadedBytes += rows.at;
        return new Update(new Place(rootId, count, parts), Arrays.asList(entries), Arrays.copyOf(rows.array, rows.at));
    }
}
