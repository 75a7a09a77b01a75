package io.tidewater.core;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.lang.foreign.MemorySegment;

/**
 * Group prefetching. A load that misses the processor's cache takes about 160 ns if the next one waits for it, and 10 ns if many
 * overlap. So code that is about to visit many cold objects first reads from them all in a short loop.
 *
 * <p>Java has no prefetch instruction. A method named {@code prefetch} changes nothing, and returns a meaningless sum of what it has
 * read, for {@link #keep}. It must take no lock and read no clock, since those wait for earlier loads. See journal/cache-misses.md.
 */
public final class Prefetch {
    /** The objects of this many partitions or requests stay in the cache until they are used. */
    public static final int GROUP = 64;

    private static final int LINE_BYTES = 64;

    /** From here on the processor has seen the pattern, and reads ahead by itself. */
    private static final int START_BYTES = 2 << 10;

    @SuppressWarnings("unused")
    private static long kept;

    private Prefetch() {}

    /** Keeps the compiler from removing the loads. It hardly ever stores, so threads do not fight over the field. */
    public static void keep(long sum) {
        if (sum == 0x5DEECE66DL) {
            kept = sum;
        }
    }

    public static long startOf(MemorySegment bytes) {
        long sum = 0;
        for (long at = 0; at < Math.min(START_BYTES, bytes.byteSize()); at += LINE_BYTES) {
            sum += bytes.get(JAVA_BYTE, at);
        }
        return sum;
    }
}
