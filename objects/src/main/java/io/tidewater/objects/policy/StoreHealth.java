package io.tidewater.objects.policy;

import java.util.concurrent.TimeUnit;

/**
 * Decides whether the store is down. A failure or a stall puts it in doubt, and any answer ends the doubt. It is down
 * once the doubt has lasted, so a store that only throttles a share of its requests stays up. Not thread-safe.
 */
final class StoreHealth {
    /** If half of all requests are throttled, five in a row are common, so it takes this many of those. */
    private static final int FAILURES_WHEN_DOWN = 15;

    private static final int BROKEN_WEIGHT = 3;
    private static final long FAILING_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long SILENT_NANOS = TimeUnit.SECONDS.toNanos(4);

    private static final long SLOW_MILLIS = 1_000;
    /** A healthy store has the odd slow request, and a large upload takes long in any case. */
    private static final int SLOW_IN_A_ROW = 4;

    /** A store that takes longer than this for a probe is of no use, and may as well count as down. */
    private static final long MAX_DELAY_MILLIS = 10_000;

    private static final int FADING_PROBES = 32;

    private long delayMillis;
    private int slowInARow;
    private boolean inDoubt;
    private long doubtSinceNanos;
    private long heardNanos;
    private int failures;

    void answered() {
        inDoubt = false;
        failures = 0;
    }

    void stalled(long nowNanos) {
        if (!inDoubt) {
            inDoubt = true;
            doubtSinceNanos = nowNanos;
            heardNanos = nowNanos;
        }
    }

    void failed(long nowNanos) {
        stalled(nowNanos);
        failures = Math.min(failures + BROKEN_WEIGHT, FAILURES_WHEN_DOWN);
    }

    /** A refusal is an answer of a kind, so the store is not silent. */
    void throttled(long nowNanos) {
        stalled(nowNanos);
        heardNanos = nowNanos;
        failures = Math.min(failures + 1, FAILURES_WHEN_DOWN);
    }

    boolean isInDoubt() {
        return inDoubt;
    }

    /** A probe moves no data, so its time is what every request has to wait. One that took too long is no answer. */
    void probed(long millis) {
        delayMillis -= Math.ceilDiv(delayMillis, FADING_PROBES);
        if (millis <= MAX_DELAY_MILLIS) {
            delayMillis = millis < SLOW_MILLIS ? 0 : Math.max(delayMillis, millis);
            answered();
        }
    }

    /**
     * How long the store has lately taken, at worst, before it answered anything. That much silence is no sign of failure. A late
     * store's times scatter widely, so by the last or the least of them many sound requests would time out.
     */
    long delayMillis() {
        return delayMillis;
    }

    void timed(long millis) {
        delayMillis = millis < SLOW_MILLIS ? 0 : delayMillis;
        slowInARow = millis < SLOW_MILLIS ? 0 : Math.min(SLOW_IN_A_ROW, slowInARow + 1);
    }

    boolean isSlow(long nowNanos) {
        return slowInARow == SLOW_IN_A_ROW || isDown(nowNanos);
    }

    boolean isDown(long nowNanos) {
        return inDoubt
                && (failures == FAILURES_WHEN_DOWN
                        ? nowNanos - doubtSinceNanos >= FAILING_NANOS
                        : nowNanos - heardNanos >= SILENT_NANOS + TimeUnit.MILLISECONDS.toNanos(delayMillis));
    }
}
