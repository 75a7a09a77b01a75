package io.tidewater.check.testbed;

import java.util.concurrent.CancellationException;

/** Sleeping, for threads that treat an interrupt as the end of their work. */
public final class Pause {
    private Pause() {}

    /** For a library that reports an interrupt as a failure of its own. */
    public static void endIfInterrupted() {
        if (Thread.currentThread().isInterrupted()) {
            throw new CancellationException();
        }
    }

    public static void millis(long millis) {
        try {
            Thread.sleep(millis);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new CancellationException();
        }
    }
}
