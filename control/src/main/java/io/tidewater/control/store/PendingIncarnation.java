package io.tidewater.control.store;

import java.util.OptionalLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * An incarnation that this voter has written to the store's record during a restore, and has not started yet. It lets a
 * restore go on after an election instead of beginning again. Only its writer can start it, so once the writer promises
 * not to, the next leader need only wait for the older leases to end. It outlives leaderships. Any thread may call.
 */
public final class PendingIncarnation {
    public record Id(long incarnation, long claim) {
        static Id of(ClusterRecord record) {
            return new Id(record.incarnation(), record.claim());
        }
    }

    /** All voters, this one included. */
    public interface Voters {
        /** Blocks, and returns any one's answer to {@link PendingIncarnation#giveUp}. */
        OptionalLong askToGiveUp(Id raise);
    }

    private final LongSupplier clockMillis;

    private @Nullable Id written;
    private long dueMillis;
    private boolean started;
    private boolean givenUp;

    public PendingIncarnation(LongSupplier clockMillis) {
        this.clockMillis = clockMillis;
    }

    /** @param leasesEndMillis when no older incarnation has a lease left */
    synchronized void note(Id raise, long leasesEndMillis) {
        written = raise;
        dueMillis = leasesEndMillis;
        started = false;
        givenUp = false;
    }

    /** Returns whether the incarnation may start. If so, it is never given up. */
    synchronized boolean start(Id raise) {
        boolean may = raise.equals(written) && !givenUp;
        started |= may;
        return may;
    }

    /** Promises never to start it, and returns how long older leases may still last. Empty if this voter cannot promise that. */
    public synchronized OptionalLong giveUp(Id raise) {
        if (!raise.equals(written) || started) {
            return OptionalLong.empty();
        }
        givenUp = true;
        return OptionalLong.of(Math.max(0, dueMillis - clockMillis.getAsLong()));
    }
}
