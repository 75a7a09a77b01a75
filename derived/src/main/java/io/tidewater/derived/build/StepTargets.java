package io.tidewater.derived.build;

import io.tidewater.core.Deadline;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The queue of positions that a view or index has yet to reach. Each <em>mark</em> holds the replicated positions at a
 * moment when a step was due. A stage that has fallen behind goes through them in turn, so each of its pieces still
 * holds one short slice of time, and any cut is near the end of one. A read can therefore wait for the stage and
 * compute only a slice or two itself. Any thread may call.
 */
final class StepTargets {
    /** Beyond this many, each new mark replaces the newest, whose slice therefore grows. */
    private static final int MAX_MARKS = 512;

    private final Deque<long[]> marks = new ArrayDeque<>();
    private final long stuckNanos;
    private long passed;
    private long progressNanos;

    /** @param stuckNanos nobody waits for a stage that has made no progress for this long */
    StepTargets(long stuckNanos) {
        this.stuckNanos = stuckNanos;
    }

    synchronized void add(long[] replicated) {
        if (marks.isEmpty()) {
            progressNanos = System.nanoTime();
        } else if (marks.size() == MAX_MARKS) {
            marks.removeLast();
        }
        marks.add(replicated);
    }

    synchronized long @Nullable [] oldest() {
        return marks.peekFirst();
    }

    synchronized int size() {
        return marks.size();
    }

    synchronized void noteProgress() {
        progressNanos = System.nanoTime();
    }

    synchronized void passOldest() {
        marks.removeFirst();
        passed++;
        noteProgress();
        notifyAll();
    }

    /** Returns when all marks so far but the newest have been passed, when the stage is stuck, or at the deadline. */
    synchronized void awaitAllButNewest(Deadline deadline) throws InterruptedException {
        for (long wanted = passed + marks.size() - 1; passed < wanted; ) {
            long now = System.nanoTime();
            long leftNanos = Math.min(deadline.nanos() - now, progressNanos + stuckNanos - now);
            if (leftNanos <= 0) {
                return;
            }
            TimeUnit.NANOSECONDS.timedWait(this, leftNanos);
        }
    }
}
