package io.tidewater.scan.coordinator;

import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.engine.Engine;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps rows from a scan's reader for as long as there is room, so that the work which made them can still be thrown away and
 * done again. Any thread may call.
 */
final class Holdback implements AutoCloseable {
    private static final long MAX_HEAP_BYTES = 16 << 20;

    /** Tasks are sized to give far less, so only one over a long backlog of hot rows comes near this. */
    private static final long MAX_SPOOLED_BYTES = 1 << 30;

    private final AtomicLong freeBytes;
    private final @Nullable Supplier<Engine.Spool> spools;
    private final Consumer<ColumnBatch> next;
    private final Queue<ColumnBatch> held = new ArrayDeque<>();
    private long heldBytes;
    private Engine.@Nullable Spool spool;
    private long spooledBytes;
    private long largestSpooledBytes;
    private boolean released;
    private boolean passedOn;

    /**
     * @param freeBytes the heap that all of a node's holdbacks share
     * @param spools takes what does not fit there, or null to pass that on
     */
    Holdback(AtomicLong freeBytes, @Nullable Supplier<Engine.Spool> spools, Consumer<ColumnBatch> next) {
        this.freeBytes = freeBytes;
        this.spools = spools;
        this.next = next;
    }

    synchronized void add(ColumnBatch batch) {
        if (released || !(holdOnHeap(batch) || holdInSpool(batch))) {
            release();
            passOn(batch);
        }
    }

    /** Passes on what is held, and from now on all that comes. It blocks while the reader is behind. */
    synchronized void release() {
        released = true;
        while (!held.isEmpty()) {
            passOn(take());
        }
        if (spool != null) {
            try (Engine.Spool full = spool;
                    BatchStream rows = full.read()) {
                spool = null;
                for (ColumnBatch batch = rows.next(); batch != null; batch = rows.next()) {
                    passOn(batch);
                }
            }
        }
    }

    /** 0 if no batch waits in the spill folder. */
    synchronized long largestSpooledBytes() {
        return spool == null ? 0 : largestSpooledBytes;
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
        if (spool != null) {
            spool.close();
            spool = null;
        }
    }

    private boolean holdOnHeap(ColumnBatch batch) {
        int size = batch.sizeBytes();
        boolean fits = spool == null
                && heldBytes + size <= MAX_HEAP_BYTES
                && freeBytes.getAndUpdate(free -> free >= size ? free - size : free) >= size;
        if (fits) {
            held.add(batch);
            heldBytes += size;
        }
        return fits;
    }

    private boolean holdInSpool(ColumnBatch batch) {
        spooledBytes += batch.sizeBytes();
        if (spools == null || spooledBytes > MAX_SPOOLED_BYTES) {
            return false;
        }
        try {
            if (spool == null) {
                spool = spools.get();
            }
            largestSpooledBytes = Math.max(largestSpooledBytes, batch.sizeBytes());
            return spool.add(batch);
        } catch (TidewaterException e) {
            // A full disk costs only the chance to run the work again.
            return false;
        }
    }

    private void passOn(ColumnBatch batch) {
        passedOn = true;
        next.accept(batch);
    }

    private ColumnBatch take() {
        ColumnBatch batch = held.remove();
        heldBytes -= batch.sizeBytes();
        freeBytes.addAndGet(batch.sizeBytes());
        return batch;
    }
}
