package io.tidewater.core;

/**
 * Arithmetic on positions. A position is {@code epoch * 2^32 + index}. Index 0 is the epoch's start record and rows
 * count from 1. Epochs start at 1, so {@link #NONE} lies before everything.
 */
public final class Position {
    public static final long NONE = 0;

    /** A leader asks for a new epoch at this index, long before the index could overflow. */
    public static final long ROLLOVER_INDEX = 1L << 31;

    private Position() {}

    public static long of(int epoch, long index) {
        if (epoch < 0 || index >>> 32 != 0) {
            throw new IllegalArgumentException("No position has epoch %s and index %s".formatted(epoch, index));
        }
        return (long) epoch << 32 | index;
    }

    public static int epoch(long position) {
        return (int) (position >>> 32);
    }

    public static long index(long position) {
        return position & 0xFFFF_FFFFL;
    }

    /** Whether it is that of an epoch's start record, which has no rows. */
    public static boolean isStart(long position) {
        return position != NONE && index(position) == 0;
    }

    /**
     * Whether a position is known to have survived, given one that is replicated. Only one of the same epoch proves that: one
     * of a later epoch is higher even if the row was lost.
     */
    public static boolean proves(long replicated, long position) {
        return position == NONE || (replicated >= position && epoch(replicated) == epoch(position));
    }

    public static String describe(long position) {
        return "%s (epoch %s, index %s)".formatted(position, epoch(position), index(position));
    }
}
