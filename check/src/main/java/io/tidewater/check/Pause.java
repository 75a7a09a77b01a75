package io.tidewater.check;

import java.util.concurrent.CancellationException;

/** Sleeping, for threads that treat an interrupt as the end of their work. */
public final class Pause {
    private Pause() {}

    public static void millis(long millis) {
        try {
            Thread.sleep(millis);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new CancellationException();
        }
    }
}
