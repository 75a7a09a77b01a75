package io.tidewater.spi.task;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Spreads out a node's bulk writes, to its disk and to the store, so that the log's do not queue behind them. Their shared rate starts low
 * after a pause, rises while it is used, and falls while the log's syncs are slow. They stop while the log claims the disk.
 * It also holds back what can wait while CPU is short. Any thread may call. journal/seal-once.md and journal/disk-spells.md have the reasons.
 */
public final class BulkPacer {
    /** In bytes a nanosecond, which is gigabytes a second. */
    private static final double START_RATE = 0.1;

    private static final double MIN_RATE = 0.03;
    private static final double MAX_RATE = 4;

    /** No caller is held below this rate, so a disk that is always slow does not stop seals. */
    private static final double FLOOR_RATE = 0.04;

    private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long DOUBLING_NANOS = 2 * SECOND_NANOS;
    private static final long HALVING_NANOS = SECOND_NANOS / 4;
    private static final long SLOW_SYNC_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    private static final double ROOMY_CPU_SHARE = 0.4;
    private static final double CROWDED_CPU_SHARE = 0.6;
    private static final double SHORT_CPU_SHARE = 0.9;

    /** So work that gives way still runs for a third of the time. */
    private static final int RESTS_PER_WORK = 2;

    /** So writing that nobody waits for takes a quarter of the disk's time. */
    private static final int RESTS_PER_WRITE = 3;

    private static final long CLAIM_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** Otherwise all files of a seal would wait for the floor side by side, and then go at once. */
    private final Lock turns = new ReentrantLock(true);

    private volatile BooleanSupplier isDiskClaimed = () -> false;
    private volatile LongSupplier syncDelayNanos = () -> 0;
    private volatile double cpuShare;

    // Guarded by this.
    private double rate = START_RATE;
    private long ratedNanos;
    private long freeNanos;

    public BulkPacer(long nowNanos) {
        ratedNanos = nowNanos;
        freeNanos = nowNanos;
    }

    /** @param delayNanos how much longer the log's recent syncs took than their bytes explain */
    public void watchSyncs(LongSupplier delayNanos) {
        syncDelayNanos = delayNanos;
    }

    /** @param isClaimed must turn false again within seconds */
    public void yieldDiskWhile(BooleanSupplier isClaimed) {
        isDiskClaimed = isClaimed;
    }

    /** Takes the share of the machine's CPU that has lately been in use. */
    public void noteCpu(double share) {
        cpuShare = share;
    }

    /** Waits for the turn of a write of a few megabytes. An interrupt ends the wait, and stays set. */
    public void awaitTurn(long bytes) {
        if (syncDelayNanos.getAsLong() > SLOW_SYNC_NANOS && !isDiskClaimed.getAsBoolean()) {
            pause(reserve(bytes, System.nanoTime()));
            return;
        }
        try {
            turns.lockInterruptibly();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return;
        }
        try {
            awaitDisk();
            pause(reserve(bytes, System.nanoTime()));
        } finally {
            turns.unlock();
        }
    }

    /** For writing that nobody waits for, after each small step. */
    public void restAfterWriting(long tookNanos) {
        pause(Math.min(SECOND_NANOS, RESTS_PER_WRITE * tookNanos));
        awaitDisk();
    }

    private void awaitDisk() {
        while (isDiskClaimed.getAsBoolean() && !Thread.currentThread().isInterrupted()) {
            pause(CLAIM_POLL_NANOS);
        }
    }

    /** For work that can wait, between its steps and with nothing held. */
    public void giveWay(long workedNanos) {
        pause(cpuShare > SHORT_CPU_SHARE ? Math.min(SECOND_NANOS, RESTS_PER_WORK * workedNanos) : 0);
    }

    /** The same for work on history, which would take all idle cores for hours. Reads begin to queue long before those are gone. */
    public void leaveRoom(long workedNanos) {
        pause(roomNanos(workedNanos));
    }

    long roomNanos(long workedNanos) {
        double part = Math.clamp((cpuShare - ROOMY_CPU_SHARE) / (CROWDED_CPU_SHARE - ROOMY_CPU_SHARE), 0, 1);
        return Math.min(SECOND_NANOS, Math.round(part * RESTS_PER_WORK * workedNanos));
    }

    /** Returns how long the write must wait. */
    synchronized long reserve(long bytes, long nowNanos) {
        double passedNanos = (double) (nowNanos - ratedNanos);
        ratedNanos = nowNanos;
        if (syncDelayNanos.getAsLong() > SLOW_SYNC_NANOS) {
            rate = Math.max(MIN_RATE, rate * Math.pow(0.5, passedNanos / HALVING_NANOS));
        } else if (nowNanos - freeNanos > SECOND_NANOS) {
            rate = START_RATE;
        } else if (freeNanos > nowNanos) {
            rate = Math.clamp(rate * Math.pow(2, passedNanos / DOUBLING_NANOS), START_RATE, MAX_RATE);
        } else {
            // Unused, it drifts back to where it starts.
            rate += (START_RATE - rate) * Math.min(1, (double) (nowNanos - freeNanos) / DOUBLING_NANOS);
        }
        long waitNanos = Math.clamp(freeNanos - nowNanos, 0, (long) (bytes / FLOOR_RATE));
        freeNanos = Math.max(freeNanos, nowNanos + waitNanos + (long) (bytes / rate));
        return waitNanos;
    }

    private static void pause(long nanos) {
        long endNanos = System.nanoTime() + nanos;
        for (long left = nanos;
                left > 0 && !Thread.currentThread().isInterrupted();
                left = endNanos - System.nanoTime()) {
            LockSupport.parkNanos(left);
        }
    }
}
