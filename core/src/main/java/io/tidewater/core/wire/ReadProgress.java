package io.tidewater.core.wire;

import java.util.concurrent.TimeUnit;

/**
 * Tells whether a body, frame or message that is arriving has stalled. Bytes count as progress once they add a thousandth to
 * what has come, so a slow link gets through and a trickle cannot keep much memory for long.
 */
public final class ReadProgress {
    private long bytes;
    private long stampedBytes;
    private long stampedNanos;

    public void begin() {
        bytes = 0;
        stampedBytes = 0;
        excuse();
    }

    public void add(long count) {
        bytes += count;
        if (bytes - stampedBytes > stampedBytes / 1_000) {
            stampedBytes = bytes;
            excuse();
        }
    }

    /** The time until now was not the sender's fault. */
    void excuse() {
        stampedNanos = System.nanoTime();
    }

    public long pausedMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - stampedNanos);
    }
}
