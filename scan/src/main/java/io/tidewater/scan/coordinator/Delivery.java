package io.tidewater.scan.coordinator;

import io.tidewater.core.Deadline;
import io.tidewater.spi.node.MemoryPool;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * The heap for one scan's rows on their way to its reader. A scan of more than a few rows waits for it, while they wait in the
 * spill folder. Any thread may call.
 */
final class Delivery implements AutoCloseable {
    static final long QUEUE_BYTES = 1 << 20;
    private static final long FREE_BYTES = 256 << 10;

    /** One batch is in hand, one has overfilled the queue, and one is with the reader. */
    private static final int BATCHES = 3;

    private final MemoryPool pool;
    private final Deadline deadline;
    private final AtomicLong deliveredBytes = new AtomicLong();
    private final AtomicReference<MemoryPool.@Nullable Reservation> room = new AtomicReference<>();

    /** A join starts scans ahead of the one that it reads, and they must not take the room that this one waits for. */
    private final CompletableFuture<Boolean> wanted = new CompletableFuture<>();

    private volatile boolean closed;

    // Guarded by this.
    private long heldBytes;

    Delivery(MemoryPool pool, Deadline deadline) {
        this.pool = pool;
        this.deadline = deadline;
    }

    /** The reader has asked for rows. */
    void open() {
        wanted.complete(true);
    }

    /** Blocks until this batch may go to the reader. */
    void admit(long batchBytes) {
        if (deliveredBytes.addAndGet(batchBytes) > FREE_BYTES) {
            awaitRoom(batchBytes);
        }
    }

    /** Blocks until there is room for batches of this size, or fails with OVERLOADED. It holds none while it waits. */
    synchronized void awaitRoom(long batchBytes) {
        long bytes = bytesFor(batchBytes);
        if (bytes <= heldBytes || !deadline.await(wanted)) {
            return;
        }
        MemoryPool.Reservation held = room.get();
        if (held == null || !held.tryResize(bytes)) {
            giveBack();
            room.set(pool.forRequest(bytes, deadline.atMostMillis(deadline.remainingMillis() * 3L / 4)));
        }
        heldBytes = bytes;
        if (closed) {
            giveBack();
            if (held != null) {
                held.close();
            }
        }
    }

    /**
     * Keeps room for the queue alone, until the next batch. A reader that has stopped, such as an open cursor or a query that has
     * seen enough of this scan, may not go on before others have had their turn. Room for unusually large batches is kept whole.
     */
    synchronized void rest() {
        MemoryPool.Reservation held = room.get();
        if (held != null && heldBytes == bytesFor(0) && held.tryResize(QUEUE_BYTES)) {
            heldBytes = QUEUE_BYTES;
            if (closed) {
                held.close();
            }
        }
    }

    private static long bytesFor(long batchBytes) {
        return QUEUE_BYTES * (1 + BATCHES * (batchBytes / QUEUE_BYTES + 1));
    }

    @Override
    public void close() {
        closed = true;
        wanted.complete(false);
        giveBack();
    }

    private void giveBack() {
        MemoryPool.Reservation held = room.getAndSet(null);
        if (held != null) {
            held.close();
        }
    }
}
