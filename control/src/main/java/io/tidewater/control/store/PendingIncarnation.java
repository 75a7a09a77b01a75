package io.tidewater.control.store;

import java.util.LinkedHashSet;
import java.util.OptionalLong;
import java.util.SequencedSet;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * An incarnation that this voter has written to the store's record during a restore, and has not started yet. It lets a
 * restore go on after an election instead of beginning again. Only its writer can start it, so once the writer promises
 * not to, the next leader need only wait for the older leases to end. The other voters witness it beforehand, so if the writer dies they
 * still know it for their own. It outlives leaderships. Any thread may call.
 */
public final class PendingIncarnation {
    public record Id(long incarnation, long claim) {
        static Id of(ClusterRecord record) {
            return new Id(record.incarnation(), record.claim());
        }
    }

    /** All voters, this one included. */
    public interface Voters {
        /** Blocks until each that answers has been told to {@link PendingIncarnation#witness} it. */
        void announce(Id raise);

        /** Blocks, and says whether any one has. */
        boolean haveWitnessed(Id raise);

        /** Blocks, and returns any one's answer to {@link PendingIncarnation#giveUp}. */
        OptionalLong askToGiveUp(Id raise);
    }

    /** An announced one need not reach the store, so the one before it can still matter. */
    private static final int MAX_WITNESSED = 64;

    private final LongSupplier clockMillis;
    private final SequencedSet<Id> witnessed = new LinkedHashSet<>();

    private @Nullable Id written;
    private long dueMillis;
    private boolean started;
    private boolean givenUp;

    public PendingIncarnation(LongSupplier clockMillis) {
        this.clockMillis = clockMillis;
    }

    /** Notes that this voter's leader is about to write it. */
    public synchronized void witness(Id raise) {
        witnessed.add(raise);
        if (witnessed.size() > MAX_WITNESSED) {
            witnessed.removeFirst();
        }
    }

    public synchronized boolean hasWitnessed(Id raise) {
        return witnessed.contains(raise);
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
