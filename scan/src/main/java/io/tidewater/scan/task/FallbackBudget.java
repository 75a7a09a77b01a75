package io.tidewater.scan.task;

import io.tidewater.core.TidewaterException;
import io.tidewater.scan.engine.QueryErrors;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Limits the time that one node spends on reads which compute from raw rows what a lagging view or index lacks. Each
 * such read repeats the stage's own work, so without a limit they take the CPU that it needs, and it falls further
 * behind. Any thread may call.
 */
public final class FallbackBudget {
    static final int MAX_WAITING = 32;

    /** The tasks of a single scan may wait for one another, so a short queue does not count as crowded. */
    private static final int CROWD = 3;

    private static final long MAX_REST_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long CHECK_MILLIS = 20;

    /** A permit to work, until it is closed. */
    public interface Turn extends AutoCloseable {
        Turn NEEDLESS = () -> {};

        @Override
        void close();
    }

    private final LongSupplier nanoClock;

    /** The newest has the most time left, so it goes first. Guarded by this, like the rest. */
    private final Deque<Thread> waiting = new ArrayDeque<>();

    private int free;
    private long restUntilNanos;

    public FallbackBudget(int cores, LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        this.free = Math.max(1, cores / 2);
        this.restUntilNanos = nanoClock.getAsLong();
    }

    /**
     * Blocks for a turn, or fails with OVERLOADED if too many wait.
     *
     * @param isNeeded is asked now and then. It throws to give up, and says false if the stage has done the work meanwhile
     */
    public Turn take(BooleanSupplier isNeeded) {
        if (!isNeeded.getAsBoolean()) {
            return Turn.NEEDLESS;
        }
        join();
        try {
            while (!tryTake()) {
                if (!isNeeded.getAsBoolean()) {
                    return Turn.NEEDLESS;
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw TidewaterException.from(e);
        } finally {
            leave();
        }
        long beganNanos = nanoClock.getAsLong();
        return () -> end(beganNanos);
    }

    synchronized int waitingCount() {
        return waiting.size();
    }

    private synchronized void join() {
        if (waiting.size() >= MAX_WAITING) {
            throw QueryErrors.overloaded("A view or index is far behind, and too many reads wait to stand in for it");
        }
        waiting.addFirst(Thread.currentThread());
    }

    private synchronized boolean tryTake() throws InterruptedException {
        if (free > 0 && Thread.currentThread().equals(waiting.peek()) && nanoClock.getAsLong() - restUntilNanos >= 0) {
            free--;
            return true;
        }
        TimeUnit.MILLISECONDS.timedWait(this, CHECK_MILLIS);
        return false;
    }

    private synchronized void leave() {
        waiting.remove(Thread.currentThread());
        notifyAll();
    }

    /** While the queue is crowded, reads get only half of the time. */
    private synchronized void end(long beganNanos) {
        free++;
        if (waiting.size() >= CROWD) {
            long nowNanos = nanoClock.getAsLong();
            restUntilNanos = nowNanos + Math.min(nowNanos - beganNanos, MAX_REST_NANOS);
        }
        notifyAll();
    }
}
