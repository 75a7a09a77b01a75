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

    private static final long SLOW_NANOS = TimeUnit.SECONDS.toNanos(30);

    private boolean everDoubted;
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
            everDoubted = true;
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

    /** Whether it is in doubt, or has lately come into doubt. */
    boolean isSlow(long nowNanos) {
        return inDoubt || (everDoubted && nowNanos - doubtSinceNanos < SLOW_NANOS);
    }

    boolean isDown(long nowNanos) {
        return inDoubt
                && (failures == FAILURES_WHEN_DOWN
                        ? nowNanos - doubtSinceNanos >= FAILING_NANOS
                        : nowNanos - heardNanos >= SILENT_NANOS);
    }
}
