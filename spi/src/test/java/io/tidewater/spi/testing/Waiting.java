package io.tidewater.spi.testing;

import io.tidewater.core.Deadline;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Waits in a test for what other threads bring about, and fails the test if it does not come. */
public final class Waiting {
    private static final long PATIENCE_MILLIS = 120_000;
    private static final long LONGEST_PAUSE_MILLIS = 20;

    private Waiting() {}

    public static void await(String what, BooleanSupplier condition) {
        await(what, Deadline.afterMillis(PATIENCE_MILLIS), condition);
    }

    public static void await(String what, Deadline deadline, BooleanSupplier condition) {
        for (long looks = 1; !condition.getAsBoolean(); looks++) {
            if (deadline.hasPassed()) {
                throw new AssertionError("Gave up waiting until " + what);
            }
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(Math.min(looks, LONGEST_PAUSE_MILLIS)));
        }
    }
}
