package io.tidewater.scan.engine;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Holds a task's rows back from their reader for as long as there is room, so that the task can still be thrown away
 * and run again. Any thread may call, and none is kept waiting.
 */
public final class RetryBuffer implements AutoCloseable {
    private final long maxBytes;
    private final Consumer<BufferedPage> next;
    private final Queue<BufferedPage> held = new ArrayDeque<>();
    private long addedBytes;
    private boolean released;
    private boolean passedOn;

    /** @param next owns a page unless it throws */
    public RetryBuffer(long maxBytes, Consumer<BufferedPage> next) {
        this.maxBytes = maxBytes;
        this.next = next;
    }

    public synchronized void add(BufferedPage page) {
        held.add(page);
        addedBytes += page.sizeBytes();
        if (released || addedBytes > maxBytes || !page.isCounted()) {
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

    /** Whether any row has left, after which only {@link DeliveredRows} lets the work be done again. */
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
