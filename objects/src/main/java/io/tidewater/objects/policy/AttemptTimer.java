package io.tidewater.objects.policy;

import io.tidewater.core.Deadline;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** When one attempt is given up: a timeout after it last sent anything, or at its caller's deadline. */
final class AttemptTimer {
    private final LongSupplier sentBytes;
    private final Deadline callers;
    private final long timeoutMillis;
    private final long startNanos = System.nanoTime();
    private long seenBytes;
    private Deadline deadline;

    AttemptTimer(LongSupplier sentBytes, Deadline callers, long timeoutMillis) {
        this.sentBytes = sentBytes;
        this.callers = callers;
        this.timeoutMillis = timeoutMillis;
        seenBytes = sentBytes.getAsLong();
        deadline = callers.atMostMillis(timeoutMillis);
    }

    void restart() {
        deadline = callers.atMostMillis(timeoutMillis);
    }

    Deadline deadline() {
        long bytes = sentBytes.getAsLong();
        if (bytes != seenBytes) {
            seenBytes = bytes;
            // Socket buffers hide the last megabytes, which take the longer the slower the rest has gone.
            long spentMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
            deadline = callers.atMostMillis(timeoutMillis + spentMillis);
        }
        return deadline;
    }
}
