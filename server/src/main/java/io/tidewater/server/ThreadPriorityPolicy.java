package io.tidewater.server;

import java.util.concurrent.Semaphore;

/** Decides whether one thread should have real-time priority, by how busy it has been. It reads no clock. */
final class ThreadPriorityPolicy {
    // The gap keeps a thread near the limit from changing at every review.
    private static final double PROMOTE_BELOW = 0.5;
    private static final double DEMOTE_ABOVE = 0.6;

    /** @param busyNanos spent running or waiting to run, so that threads which crowd each other count as busy */
    record Sample(long busyNanos, long atNanos) {}

    enum Verdict {
        PROMOTE,
        DEMOTE,
        KEEP
    }

    private final Semaphore places;
    private Sample last;
    private boolean promoted;

    /** @param places from {@link #placesFor}, shared by all of the process's threads */
    ThreadPriorityPolicy(Sample first, Semaphore places) {
        last = first;
        this.places = places;
    }

    /** Any thread can spin in the JVM while it waits for an ordinary one, so one core must always be left to those. */
    static Semaphore placesFor(int cores) {
        return new Semaphore(cores - 1);
    }

    void threadEnded() {
        places.release(promoted ? 1 : 0);
    }

    /** Judges the time since the previous sample. */
    Verdict review(Sample now) {
        double busyShare = (double) (now.busyNanos() - last.busyNanos()) / (now.atNanos() - last.atNanos());
        last = now;
        if (promoted && busyShare > DEMOTE_ABOVE) {
            promoted = false;
            places.release();
            return Verdict.DEMOTE;
        }
        if (!promoted && busyShare < PROMOTE_BELOW && places.tryAcquire()) {
            promoted = true;
            return Verdict.PROMOTE;
        }
        return Verdict.KEEP;
    }
}
