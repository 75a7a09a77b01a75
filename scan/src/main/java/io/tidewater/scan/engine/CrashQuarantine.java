package io.tidewater.scan.engine;

import io.tidewater.core.Deadline;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Keeps a statement that may have crashed the engine's process, a <em>suspect</em>, from crashing it again while others
 * would be harmed. A <em>sheltered</em> statement is one that cannot simply be run again. Suspects run one at a time,
 * after a pause, and when no sheltered statement is under way. Meanwhile other statements hold their rows back, so that
 * they can be rerun. Any thread may call.
 */
final class CrashQuarantine {
    static final long MEMORY_MILLIS = 600_000;

    /**
     * A statement that was merely running during a crash may not have caused it, and may even feed a sheltered one. So
     * it waits no longer than this for those.
     */
    static final long DOUBT_MILLIS = 5_000;

    private static final long MAX_WAIT_MILLIS = 30_000;
    private static final long FIRST_REST_MILLIS = 500;
    private static final int MAX_DOUBLINGS = 5;
    private static final int MAX_CHARGES = 4_096;
    private static final int MAX_WAITING = 32;
    private static final long CHECK_MILLIS = 20;

    private record Charge(boolean isProven, int count, long atMillis) {}

    private final LongSupplier clockMillis;

    // Guarded by this, like the permits.
    private final SequencedMap<Long, Charge> charges = new LinkedHashMap<>();
    private int sheltered;
    private int waiting;
    private boolean isTurnTaken;

    CrashQuarantine(LongSupplier clockMillis) {
        this.clockMillis = clockMillis;
    }

    /** One statement's permission to run, through all its attempts. */
    final class Permit implements AutoCloseable {
        private final long fingerprint;
        private boolean isSheltered;
        private boolean hasTurn;

        private Permit(long fingerprint) {
            this.fingerprint = fingerprint;
        }

        /** Makes suspects wait for this statement. Its own turn as a suspect, if it has one, is over. */
        void shelter() {
            synchronized (CrashQuarantine.this) {
                sheltered += isSheltered ? 0 : 1;
                isSheltered = true;
                endTurn();
            }
        }

        boolean hasTurn() {
            synchronized (CrashQuarantine.this) {
                return hasTurn;
            }
        }

        /** Whether another statement runs as a suspect. */
        boolean isBesideSuspect() {
            synchronized (CrashQuarantine.this) {
                return isTurnTaken && !hasTurn;
            }
        }

        /** Notes that it may have crashed the process. If it ran as a suspect, that is now certain. */
        void charge(boolean isCertain) {
            synchronized (CrashQuarantine.this) {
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

        /** Notes that it has finished without a crash. */
        void acquit() {
            synchronized (CrashQuarantine.this) {
                charges.remove(fingerprint);
            }
        }

        @Override
        public void close() {
            synchronized (CrashQuarantine.this) {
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
    synchronized Permit admit(long fingerprint, Deadline deadline, Runnable check) {
        Permit permit = new Permit(fingerprint);
        long sinceMillis = clockMillis.getAsLong();
        long patienceMillis = Math.min(MAX_WAIT_MILLIS, deadline.remainingMillis() / 2);
        for (Charge charge; (charge = charges.get(fingerprint)) != null; pause(check)) {
            long ageMillis = clockMillis.getAsLong() - charge.atMillis();
            long waitedMillis = clockMillis.getAsLong() - sinceMillis;
            if (ageMillis >= MEMORY_MILLIS) {
                permit.acquit();
                break;
            }
            boolean hasRested = ageMillis >= FIRST_REST_MILLIS << Math.min(charge.count(), MAX_DOUBLINGS)
                    || waitedMillis >= patienceMillis / 2;
            boolean mayIntrude = !charge.isProven() && waitedMillis >= Math.min(DOUBT_MILLIS, patienceMillis / 2);
            if (hasRested && !isTurnTaken && (sheltered == 0 || mayIntrude)) {
                isTurnTaken = true;
                permit.hasTurn = true;
                break;
            }
            if (waitedMillis >= patienceMillis || waiting >= MAX_WAITING) {
                throw QueryErrors.overloaded(
                        "The SQL engine was lost when it last ran this query, which must now wait for others to end");
            }
        }
        return permit;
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
