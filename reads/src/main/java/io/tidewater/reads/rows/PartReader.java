package io.tidewater.reads.rows;

import io.tidewater.columns.vector.Bytes;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;

/**
 * Gives the rows that one part of a {@link RowsByKey} had at some moment as entries, and then those that it has been told of since. It
 * unpacks only what is asked for, since one key's rows can take any multiple of their packed size. One thread uses it.
 */
public final class PartReader {
    private static final int OBJECT_BYTES = 64;

    private final RowLayout layout;
    private final int part;
    private final Deque<KeyRows.Cursor> keys = new ArrayDeque<>();
    private final Deque<byte[]> later = new ArrayDeque<>();
    private long heldBytes;

    PartReader(RowLayout layout, int part) {
        this.layout = layout;
        this.part = part;
    }

    void add(KeyRows rows) {
        keys.add(rows.new Cursor());
        heldBytes += OBJECT_BYTES + keys.getLast().heldBytes();
    }

    /** Takes those of these new entries that belong to the part. */
    public void addLater(byte[] entries) {
        Bytes own = new Bytes();
        for (int at = 0, size; at < entries.length; at += size) {
            size = Long.BYTES + layout.sizeAt(entries, at + Long.BYTES);
            if (RowsByKey.partNumberOf((long) Bytes.LONG.get(entries, at)) == part) {
                own.write(entries, at, size);
            }
        }
        if (own.at > 0) {
            later.add(Arrays.copyOf(own.array, own.at));
            heldBytes += OBJECT_BYTES + own.at;
        }
    }

    /** What it keeps alive, even if the mirror replaces those arrays. */
    public long heldBytes() {
        return heldBytes;
    }

    /** Adds entries until {@code out} has about so many bytes, and returns whether it has given all. */
    public boolean writeTo(Bytes out, int maxBytes) {
        while (!keys.isEmpty() && keys.getFirst().writeTo(layout, out, maxBytes)) {
            heldBytes -= OBJECT_BYTES + keys.removeFirst().heldBytes();
        }
        while (keys.isEmpty() && !later.isEmpty() && out.at < maxBytes) {
            byte[] entries = later.removeFirst();
            out.write(entries, 0, entries.length);
            heldBytes -= OBJECT_BYTES + entries.length;
        }
        return keys.isEmpty() && later.isEmpty();
    }
}
