package io.tidewater.query.scan;

import io.tidewater.core.batch.ColumnBatch;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Keeps rows from a scan's reader for as long as there is room, so that the work which made them can still be thrown away and
 * done again. Any thread may call.
 */
final class Holdback implements AutoCloseable {
    private static final long MAX_BYTES = 16 << 20;

    private final AtomicLong freeBytes;
    private final Consumer<ColumnBatch> next;
    private final Queue<ColumnBatch> held = new ArrayDeque<>();
    private long heldBytes;
    private boolean released;
    private boolean passedOn;

    /** @param freeBytes the room that all of a node's holdbacks share */
    Holdback(AtomicLong freeBytes, Consumer<ColumnBatch> next) {
        this.freeBytes = freeBytes;
        this.next = next;
    }

    synchronized void add(ColumnBatch batch) {
        held.add(batch);
        heldBytes += batch.sizeBytes();
        if (freeBytes.addAndGet(-batch.sizeBytes()) < 0 || heldBytes > MAX_BYTES || released) {
            release();
        }
    }

    /** Passes on what is held, and from now on all that comes. It blocks while the reader is behind. */
    synchronized void release() {
        released = true;
        while (!held.isEmpty()) {
            passedOn = true;
            next.accept(take());
        }
    }

    /** Whether any row has left, after which the work cannot be done again. */
    synchronized boolean hasPassedOn() {
        return passedOn;
    }

    /** Throws away what is held. */
    @Override
    public synchronized void close() {
        while (!held.isEmpty()) {
            take();
        }
    }

    private ColumnBatch take() {
        ColumnBatch batch = held.remove();
        heldBytes -= batch.sizeBytes();
        freeBytes.addAndGet(batch.sizeBytes());
        return batch;
    }
}
