package io.tidewater.core;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** A moment on this process's monotonic clock. It crosses the network as the milliseconds that remain. */
public record Deadline(long nanos) {
    public static Deadline afterMillis(long millis) {
        return new Deadline(System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(Math.min(millis, Integer.MAX_VALUE)));
    }

    /** The time on that clock, for logic that takes it as a number. Only differences mean anything. */
    public static long nowMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }

    /** Rounded up, and never negative. */
    public int remainingMillis() {
        return (int) Math.max(0, Math.ceilDiv(nanos - System.nanoTime(), 1_000_000));
    }

    public boolean hasPassed() {
        return nanos - System.nanoTime() <= 0;
    }

    /** This deadline, or one the given time from now if that is sooner. */
    public Deadline atMostMillis(long millis) {
        return remainingMillis() <= millis ? this : afterMillis(millis);
    }

    /** A copy of the future that is done by this deadline. Every failure is a {@link TidewaterException}. */
    public <T> CompletableFuture<T> bound(CompletableFuture<T> future) {
        return LateAlarms.SHARED
                .orTimeout(future.copy(), this)
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(TidewaterException.from(failure)));
    }

    /** Blocks for a result. Every failure is a {@link TidewaterException}. */
    public <T> T await(CompletableFuture<T> future) {
        return await(future, this);
    }

    /** Blocks for a permit. Its {@code TIMEOUT} says "Time ran out while", and then what the caller gives. */
    public void acquire(Semaphore permits, String waitedFor) {
        try {
            if (!permits.tryAcquire(remainingMillis(), TimeUnit.MILLISECONDS)) {
                throw new TidewaterException(ErrorCode.TIMEOUT, "Time ran out while " + waitedFor);
            }
        } catch (InterruptedException e) {
            throw cancelled(e);
        }
    }

    /** Like {@link #await}, for a future that has its own timeout. A virtual thread then needs no timer. */
    public static <T> T awaitWithoutLimit(CompletableFuture<T> future) {
        return await(future, null);
    }

    private static <T> T await(CompletableFuture<T> future, @Nullable Deadline limit) {
        try {
            return limit == null ? future.get() : future.get(limit.nanos - System.nanoTime(), TimeUnit.NANOSECONDS);
        } catch (ExecutionException | TimeoutException e) {
            throw TidewaterException.from(e);
        } catch (InterruptedException e) {
            throw cancelled(e);
        }
    }

    private static TidewaterException cancelled(InterruptedException cause) {
        Thread.currentThread().interrupt();
        return new TidewaterException(ErrorCode.UNAVAILABLE, "The request was cancelled", cause);
    }
}
