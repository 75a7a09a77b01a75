package io.tidewater.objects.policy;

import java.util.concurrent.TimeUnit;

/**
 * Decides whether the store is down. A failure or a stall puts it in doubt, and any answer ends the doubt. It is down
 * once the doubt has lasted, so a store that only throttles a share of its requests stays up. Not thread-safe.
 */
final class StoreHealth {
    private static final int FAILURES_WHEN_DOWN = 5;
    private static final long FAILING_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long SILENT_NANOS = TimeUnit.SECONDS.toNanos(4);

    private boolean inDoubt;
    private long doubtSinceNanos;
    private int failures;

    void answered() {
        inDoubt = false;
        failures = 0;
    }

    void stalled(long nowNanos) {
        if (!inDoubt) {
            inDoubt = true;
            doubtSinceNanos = nowNanos;
        }
    }

    void failed(long nowNanos) {
        stalled(nowNanos);
        failures = Math.min(failures + 1, FAILURES_WHEN_DOWN);
    }

    boolean isInDoubt() {
        return inDoubt;
    }

    boolean isDown(long nowNanos) {
        return inDoubt && nowNanos - doubtSinceNanos >= (failures == FAILURES_WHEN_DOWN ? FAILING_NANOS : SILENT_NANOS);
    }
}
