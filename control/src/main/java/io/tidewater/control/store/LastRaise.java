package io.tidewater.control.store;

import java.util.OptionalLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The incarnation that a voter has last written to the record, and has not started yet. Only its writer can start one, so the
 * writer's promise not to shows that only the older leases are left to wait for. It outlives leaderships. Any thread may call.
 */
public final class LastRaise {
    public record Id(long incarnation, long claim) {
        static Id of(ClusterRecord record) {
            return new Id(record.incarnation(), record.claim());
        }
    }

    /** All voters, this one included. */
    public interface Voters {
        /** Blocks, and returns any one's answer to {@link LastRaise#giveUp}. */
        OptionalLong askToGiveUp(Id raise);
    }

    private final LongSupplier clockMillis;

    private @Nullable Id written;
    private long dueMillis;
    private boolean started;
    private boolean givenUp;

    public LastRaise(LongSupplier clockMillis) {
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
