package io.tidewater.log.protocol;

import io.tidewater.log.replica.Replica;
import io.tidewater.log.replica.ShelfCopy;
import java.lang.foreign.MemorySegment;
import java.util.function.ToIntBiFunction;

/** Sends a replica's state to one that has to start again: its shelves, over as many messages as they take, and then its snapshot. */
final class Transfer {
    /** Where the last shelf that was sent lies, or 0 at the start. */
    private long lastShelf;

    private boolean done;

    Transfer(long lastShelf) {
        this.lastShelf = lastShelf;
    }

    /** Whether the receiver now needs the records after the durable one. */
    boolean isDone() {
        return done;
    }

    /** {@code add} takes an item with the bytes that it carries, and says what it counts for. This returns the sum. */
    int send(Replica replica, long roomBytes, ToIntBiFunction<Item.Body, Long> add) {
        int bytes = 0;
        int discardBytes = lastShelf == 0 ? add.applyAsInt(new Item.Discard(), 0L) : 0;
        for (ShelfCopy shelf = replica.shelfAfter(lastShelf); shelf != null; shelf = replica.shelfAfter(lastShelf)) {
            if (bytes > 0 && bytes >= roomBytes) {
                return discardBytes + bytes;
            }
            bytes += add.applyAsInt(new Item.Shelve(shelf), shelf.producers().byteSize());
            lastShelf = shelf.location();
        }
        done = true;
        MemorySegment snapshot = replica.snapshot().encode();
        return discardBytes + bytes + add.applyAsInt(new Item.Install(snapshot), snapshot.byteSize());
    }
}
