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
 */
final class MemoryBudget {
    private final long limitBytes;
    private final AtomicLong usedBytes = new AtomicLong();

    MemoryBudget(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    void awaitRoom(Duration timeout) {
        if (usedBytes.get() < limitBytes) {
            return;
        }
        Blocking.requireOwnThread();
        long endNanos = System.nanoTime() + timeout.toNanos();
        synchronized (this) {
            try {
                while (usedBytes.get() >= limitBytes) {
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

    void take(long bytes) {
        usedBytes.addAndGet(bytes);
    }

    void release(long bytes) {
        if (usedBytes.getAndAdd(-bytes) >= limitBytes) {
            synchronized (this) {
                notifyAll();
            }
        }
    }

    private static TidewaterException refusal(String message) {
        return Problem.of(ErrorCode.OVERLOADED, message)
                .withOutcome(Outcome.NOT_WRITTEN)
                .withRetryHint()
                .toException();
    }
}
