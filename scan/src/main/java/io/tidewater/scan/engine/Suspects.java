package io.tidewater.scan.engine;

import io.tidewater.core.Deadline;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Keeps statements that may have ended the engine's process apart from those that cannot simply run again. Suspects run one at a
 * time, after a rest, and when no sheltered statement is under way. Meanwhile others hold their rows back. Any thread may call.
 */
final class Suspects {
    static final long MEMORY_MILLIS = 600_000;

    /** One that was only present may be innocent, and may even feed a sheltered statement. So it waits no longer for those. */
    static final long DOUBT_MILLIS = 5_000;

    private static final long MAX_WAIT_MILLIS = 30_000;
    private static final long FIRST_REST_MILLIS = 500;
    private static final int MAX_DOUBLINGS = 5;
    private static final int MAX_CHARGES = 4_096;
    private static final int MAX_WAITING = 32;
    private static final long CHECK_MILLIS = 20;

    private record Charge(boolean isProven, int count, long atMillis) {}

    private final LongSupplier clockMillis;

    // Guarded by this, like the seats.
    private final SequencedMap<Long, Charge> charges = new LinkedHashMap<>();
    private int sheltered;
    private int waiting;
    private boolean isTurnTaken;

    Suspects(LongSupplier clockMillis) {
        this.clockMillis = clockMillis;
    }

    /** One statement's standing, through all its attempts. */
    final class Seat implements AutoCloseable {
        private final long fingerprint;
        private boolean isSheltered;
        private boolean hasTurn;

        private Seat(long fingerprint) {
            this.fingerprint = fingerprint;
        }

        /** Suspects will wait for it. Its own turn, if it has one, is over. */
        void shelter() {
            synchronized (Suspects.this) {
                sheltered += isSheltered ? 0 : 1;
                isSheltered = true;
                endTurn();
            }
        }

        boolean hasTurn() {
            synchronized (Suspects.this) {
                return hasTurn;
            }
        }

        /** Whether another statement runs as a suspect. */
        boolean isBesideSuspect() {
            synchronized (Suspects.this) {
                return isTurnTaken && !hasTurn;
            }
        }

        /** It may have ended the process. If it ran as a suspect, that is no longer in doubt. */
        void charge(boolean isCertain) {
            synchronized (Suspects.this) {
                Charge old = charges.remove(fingerprint);
                boolean isProven = isCertain || hasTurn;
                charges.put(
                        fingerprint,
                        old == null
                                ? new Charge(isProven, 0, clockMillis.getAsLong())
                                : new Charge(
                                        isProven || old.isProven(),
                                        old.count() + (isProven ? 1 : 0),
                                        clockMillis.getAsLong()));
                if (charges.size() > MAX_CHARGES) {
                    charges.pollFirstEntry();
                }
            }
        }

        /** It has come to its end. */
        void acquit() {
            synchronized (Suspects.this) {
                charges.remove(fingerprint);
            }
        }

        @Override
        public void close() {
            synchronized (Suspects.this) {
                sheltered -= isSheltered ? 1 : 0;
                isSheltered = false;
                endTurn();
            }
        }

        private void endTurn() {
            isTurnTaken &= !hasTurn;
            hasTurn = false;
        }
    }

    /**
     * Only a suspect waits, and may fail with OVERLOADED.
     *
     * @param check is run now and then, and throws to give up. It must take no lock
     */
    synchronized Seat admit(long fingerprint, Deadline deadline, Runnable check) {
        Seat seat = new Seat(fingerprint);
        long sinceMillis = clockMillis.getAsLong();
        long patienceMillis = Math.min(MAX_WAIT_MILLIS, deadline.remainingMillis() / 2);
        for (Charge charge; (charge = charges.get(fingerprint)) != null; pause(check)) {
            long ageMillis = clockMillis.getAsLong() - charge.atMillis();
            long waitedMillis = clockMillis.getAsLong() - sinceMillis;
            if (ageMillis >= MEMORY_MILLIS) {
                seat.acquit();
                break;
            }
            boolean hasRested = ageMillis >= FIRST_REST_MILLIS << Math.min(charge.count(), MAX_DOUBLINGS)
                    || waitedMillis >= patienceMillis / 2;
            boolean mayIntrude = !charge.isProven() && waitedMillis >= Math.min(DOUBT_MILLIS, patienceMillis / 2);
            if (hasRested && !isTurnTaken && (sheltered == 0 || mayIntrude)) {
                isTurnTaken = true;
                seat.hasTurn = true;
                break;
            }
            if (waitedMillis >= patienceMillis || waiting >= MAX_WAITING) {
                throw QueryErrors.overloaded(
                        "The SQL engine was lost when it last ran this query, which must now wait for others to end");
            }
        }
        return seat;
    }

    private void pause(Runnable check) {
        waiting++;
        try {
            check.run();
            TimeUnit.MILLISECONDS.timedWait(this, CHECK_MILLIS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw QueryErrors.cancelled();
        } finally {
            waiting--;
        }
    }
}
