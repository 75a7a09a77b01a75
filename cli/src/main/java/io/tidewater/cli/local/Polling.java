package io.tidewater.cli.local;

import io.tidewater.core.Deadline;
import java.util.function.BooleanSupplier;

/** Waiting for other processes, which cannot wake this one. */
public final class Polling {
    private static final long INTERVAL_MILLIS = 50;

    private Polling() {}

    /** Returns whether the condition came to hold in time. It is checked at least once. */
    public static boolean until(Deadline deadline, BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            if (deadline.hasPassed()) {
                return false;
            }
            try {
                Thread.sleep(INTERVAL_MILLIS);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new LaunchException("The wait was cancelled", e);
            }
        }
        return true;
    }
}
