package io.tidewater.client;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.Outcome;
import io.tidewater.core.Problem;
import io.tidewater.core.TidewaterException;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The bytes that a client's producers hold. Callers wait for room before they hand over rows, and a finished batch is
 * then counted without waiting. So the limit is passed by at most one batch for each producer or calling thread.
 *
 * <p>Producers that hold little have an eighth more, so that a bulk one which has filled the buffer does not stop them.
 */
final class MemoryBudget {
    private static final int RESERVE_DIVISOR = 8;
    private static final int LIGHT_DIVISOR = 256;

    private final long limitBytes;
    private final AtomicLong usedBytes = new AtomicLong();

    MemoryBudget(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    /** @param heldBytes the producer's own count, which only this class changes */
    void awaitRoom(AtomicLong heldBytes, Duration timeout) {
        if (hasRoom(heldBytes)) {
            return;
        }
        Blocking.requireOwnThread();
        long endNanos = System.nanoTime() + timeout.toNanos();
        synchronized (this) {
            try {
                while (!hasRoom(heldBytes)) {
                    long leftNanos = endNanos - System.nanoTime();
                    if (leftNanos <= 0) {
                        throw refusal(String.format(
                                Locale.ROOT, "The client's %,d bytes of buffer are still full", limitBytes));
                    }
                    TimeUnit.NANOSECONDS.timedWait(this, leftNanos);
                }
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw refusal("The wait for buffer space was interrupted");
            }
        }
    }

    void take(AtomicLong heldBytes, long bytes) {
        heldBytes.addAndGet(bytes);
        usedBytes.addAndGet(bytes);
    }

    void release(AtomicLong heldBytes, long bytes) {
        heldBytes.addAndGet(-bytes);
        if (usedBytes.getAndAdd(-bytes) >= limitBytes) {
            synchronized (this) {
                notifyAll();
            }
        }
    }

    private boolean hasRoom(AtomicLong heldBytes) {
        long excessBytes = usedBytes.get() - limitBytes;
        return excessBytes < 0
                || (excessBytes < limitBytes / RESERVE_DIVISOR && heldBytes.get() <= limitBytes / LIGHT_DIVISOR);
    }

    private static TidewaterException refusal(String message) {
        return Problem.of(ErrorCode.OVERLOADED, message)
                .withOutcome(Outcome.NOT_WRITTEN)
                .withRetryHint()
                .toException();
    }
}
