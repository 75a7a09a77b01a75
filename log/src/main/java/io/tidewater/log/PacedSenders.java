package io.tidewater.log;

import java.util.concurrent.TimeUnit;

/**
 * Tells whether lingering would save many rounds and cap nobody's rate. That is so while small writes come often, from producers
 * that each write seldom: those write by a clock of their own, and not whenever they get an answer. It reads no clock, and the log's
 * thread owns it.
 */
final class PacedSenders {
    /** A larger write costs more than the round that it might share. */
    private static final int SMALL_WRITE_BYTES = 32 << 10;

    /** At 500 a second, a linger of 4 ms saves more than half of the rounds. */
    private static final long MAX_MEAN_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    /** A sender whose writes are closer than this would lose over a twentieth of its rate, if it waits for each answer. */
    private static final long PACED_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(60);

    /** A sender that catches up after a pause has fewer close writes in a row. */
    private static final int HURRIED_WRITES = 12;

    private static final long REST_NANOS = TimeUnit.SECONDS.toNanos(20);
    private static final int SLOTS = 4_096;

    // Of the sender that last wrote in each slot.
    private final int[] senders = new int[SLOTS];
    private final long[] wroteNanos = new long[SLOTS];
    private final byte[] closeWrites = new byte[SLOTS];

    private int pacedWrites;
    private boolean someoneHurries;
    private int pacedWritesBefore;
    private boolean lingering;
    /** Whether lingering began with this period. */
    private boolean onTrial;

    private long restUntilNanos;

    PacedSenders(long nowNanos) {
        restUntilNanos = nowNanos;
    }

    /** @param nowNanos the same for all of a round's writes, of which only a sender's first counts */
    void noteWrite(int sender, long bytes, long nowNanos) {
        int slot = sender & (SLOTS - 1);
        long gapNanos = senders[slot] == sender ? nowNanos - wroteNanos[slot] : Long.MAX_VALUE;
        senders[slot] = sender;
        wroteNanos[slot] = nowNanos;
        if (gapNanos >= PACED_GAP_NANOS) {
            closeWrites[slot] = 0;
            pacedWrites += bytes <= SMALL_WRITE_BYTES ? 1 : 0;
        } else if (closeWrites[slot] == HURRIED_WRITES) {
            someoneHurries = true;
        } else if (gapNanos > 0) {
            closeWrites[slot]++;
        }
    }

    /** Ends a period of counting, and returns whether to linger in the next. */
    boolean endPeriod(long periodNanos, long nowNanos) {
        // A thread that awaits each of many producers in turn looks like a crowd, until lingering slows it.
        if (onTrial && 3 * pacedWrites < 2 * pacedWritesBefore) {
            restUntilNanos = nowNanos + REST_NANOS;
        }
        boolean lingered = lingering;
        // Writes may have begun late in the first of two periods, so only the second gives the rate for a trial.
        boolean often = Math.min(pacedWrites, pacedWritesBefore) * MAX_MEAN_GAP_NANOS >= periodNanos;
        lingering = often && !someoneHurries && nowNanos - restUntilNanos >= 0;
        onTrial = lingering && !lingered;
        pacedWritesBefore = pacedWrites;
        pacedWrites = 0;
        someoneHurries = false;
        return lingering;
    }
}
