package io.tidewater.core.batch;

import java.lang.foreign.MemorySegment;

/** Keeps the kinds of memory under batches and records down to two: byte arrays and native memory. */
public final class Segments {
    private Segments() {}

    /**
     * The same bytes with the same lifetime, no longer of a mapping's own class. The compiler inlines a read for two
     * classes at most, and with a third each takes 10 ns in place of 1 or less.
     */
    public static MemorySegment plain(MemorySegment mapped) {
        return mapped.reinterpret(mapped.byteSize());
    }
}
