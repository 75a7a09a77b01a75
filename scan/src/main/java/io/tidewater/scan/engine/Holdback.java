package io.tidewater.scan.engine;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Keeps rows from their reader for as long as there is room, so that the work which made them can still be thrown away and
 * done again. Any thread may call, and none is kept waiting.
 */
public final class Holdback implements AutoCloseable {
    private final long maxBytes;
    private final Consumer<Parcel> next;
    private final Queue<Parcel> held = new ArrayDeque<>();
    private long addedBytes;
    private boolean released;
    private boolean passedOn;

    /** @param next owns a parcel unless it throws */
    public Holdback(long maxBytes, Consumer<Parcel> next) {
        this.maxBytes = maxBytes;
        this.next = next;
    }

    public synchronized void add(Parcel parcel) {
        held.add(parcel);
        addedBytes += parcel.sizeBytes();
        if (released || addedBytes > maxBytes || !parcel.isCounted()) {
            release();
        }
    }

    /** Passes on what is held, and from now on all that comes. */
    public synchronized void release() {
        released = true;
        while (!held.isEmpty()) {
            passedOn = true;
            next.accept(held.element());
            held.remove();
        }
    }

    public synchronized long addedBytes() {
        return addedBytes;
    }

    /** Whether any row has left, after which only {@link GivenRows} lets the work be done again. */
    public synchronized boolean hasPassedOn() {
        return passedOn;
    }

    /** Throws away what is held. */
    @Override
    public synchronized void close() {
        while (!held.isEmpty()) {
            held.remove().close();
        }
    }
}
