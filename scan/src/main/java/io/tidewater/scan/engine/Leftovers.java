package io.tidewater.scan.engine;

import java.util.function.LongSupplier;

/**
 * Whether an engine process holds much more than it began with. Compiled code, stacks and the allocators keep what ended
 * statements have used, so a statement that fills such a process might still fit into a new one. Any thread may call.
 */
final class Leftovers {
    /** Of the room that a new process has. */
    private static final int HARMLESS_PART = 4;

    private final LongSupplier residentBytes;
    private final long maxBytes;
    private volatile long harmlessBytes = Long.MAX_VALUE;
    private volatile long lastBytes;

    Leftovers(LongSupplier residentBytes, long maxBytes) {
        this.residentBytes = residentBytes;
        this.maxBytes = maxBytes;
    }

    /** The process is ready, and has run nothing. */
    void begin() {
        long firstBytes = measure();
        harmlessBytes = firstBytes + (maxBytes - firstBytes) / HARMLESS_PART;
    }

    long measure() {
        long bytes = residentBytes.getAsLong();
        lastBytes = bytes;
        return bytes;
    }

    /** A process grows only while statements run, and is measured then. */
    boolean areLarge() {
        return lastBytes > harmlessBytes && measure() > harmlessBytes;
    }
}
