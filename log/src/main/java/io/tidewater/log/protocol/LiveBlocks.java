package io.tidewater.log.protocol;

import io.tidewater.log.wal.Wal;
import io.tidewater.log.wal.WalBlock;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * The stretches of this node's log that go to one follower in the turn in which they are written. They are sent and acknowledged
 * in the log's order, so one location says how far the follower has them, for all partitions.
 */
final class LiveBlocks {
    private static final class Stretch {
        final long from;
        long through;

        /** Where the push that carries it starts in the stream. */
        long pushOffset;

        Stretch(long from) {
            this.from = from;
        }
    }

    private final Deque<Stretch> unsent = new ArrayDeque<>();
    private final Deque<Stretch> unacknowledged = new ArrayDeque<>();
    private final int messageBytes;
    private long unsentBytes;
    private long oldestLocation = Long.MAX_VALUE;

    LiveBlocks(int messageBytes) {
        this.messageBytes = messageBytes;
    }

    long unsentBytes() {
        return unsentBytes;
    }

    /** The follower has fsynced every record that was added below this location. */
    long syncedBelow() {
        return oldestLocation;
    }

    /** Adds the record that lies in {@code [from, through)}. */
    void add(long from, long through) {
        Stretch last = unsent.peekLast();
        if (last == null || last.through != from || from - last.from >= messageBytes) {
            last = new Stretch(from);
            unsent.addLast(last);
            oldestLocation = Math.min(oldestLocation, from);
        }
        last.through = through;
        unsentBytes += through - from;
    }

    /** Fills the push that starts at this offset, and returns how many bytes it has added. */
    int fill(List<WalBlock> blocks, long pushOffset, Wal wal) {
        int bytes = 0;
        while (!unsent.isEmpty() && bytes < messageBytes) {
            Stretch next = unsent.removeFirst();
            next.pushOffset = pushOffset;
            unacknowledged.addLast(next);
            blocks.add(wal.block(next.from, next.through));
            bytes += (int) (next.through - next.from);
        }
        unsentBytes -= bytes;
        return bytes;
    }

    void onAcknowledged(long streamOffset) {
        while (!unacknowledged.isEmpty() && unacknowledged.getFirst().pushOffset < streamOffset) {
            unacknowledged.removeFirst();
        }
        Stretch oldest = unacknowledged.isEmpty() ? unsent.peekFirst() : unacknowledged.getFirst();
        oldestLocation = oldest == null ? Long.MAX_VALUE : oldest.from;
    }

    /** The session is over, and its partitions' streams have forgotten what they added. */
    void clear() {
        unsent.clear();
        unacknowledged.clear();
        unsentBytes = 0;
        oldestLocation = Long.MAX_VALUE;
    }
}
