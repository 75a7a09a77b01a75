package io.tidewater.derived.build;

import io.tidewater.core.Deadline;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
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

    /** A step of long texts can take seconds on a full node. After this long without one, nothing waits for the stage. */
    private static final long HUNG_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** How long a read waits for a mark that is due. */
    private static final long NEXT_MARK_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private record Mark(long[] positions, long number, long atNanos) {}

    private record Fill(double share, long untilNanos) {}

    private final Deque<Mark> marks = new ArrayDeque<>();
    private final StepPace pace = new StepPace();
    private final StepPace cpuPace = new StepPace();
    private final long stuckNanos;
    private long added;
    private long passed;
    private long progressNanos;
    private volatile Fill fill = new Fill(0, 0);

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
        marks.add(new Mark(replicated, ++added, System.nanoTime()));
    }

    synchronized long @Nullable [] oldest() {
        return marks.isEmpty() ? null : marks.getFirst().positions;
    }

    /**
     * Joins the oldest marks while one step to the last of them is small. Otherwise a stage whose steps take longer than their
     * interval, however few their rows, would never catch up.
     */
    synchronized void joinOldest(Predicate<long[]> isSmallStep) {
        while (marks.size() > 1) {
            Mark oldest = marks.removeFirst();
            Mark next = marks.getFirst();
            if (!isSmallStep.test(next.positions)) {
                marks.addFirst(oldest);
                return;
            }
            marks.removeFirst();
            marks.addFirst(new Mark(next.positions, next.number, oldest.atNanos));
        }
    }

    synchronized int size() {
        return marks.size();
    }

    /** A piece has been made of so many rows. */
    synchronized void noteProgress(long rows, long cpuNanos) {
        long now = System.nanoTime();
        pace.noteStep(rows, now - progressNanos);
        cpuPace.noteStep(rows, cpuNanos);
        progressNanos = now;
        notifyAll();
    }

    /** What so many rows cost. On a full node, the clock would mostly show each step's wait for a core. */
    synchronized long cpuNanosFor(long rows) {
        return cpuPace.nanosFor(rows);
    }

    /** @param rowsUpTo how many rows the stage has yet to take in, up to a mark */
    synchronized void weigh(ToLongFunction<long[]> rowsUpTo) {
        double share = marks.isEmpty()
                ? 0
                : pace.fill(
                        rowsUpTo.applyAsLong(marks.getLast().positions), System.nanoTime() - marks.getFirst().atNanos);
        fill = new Fill(share, progressNanos + HUNG_NANOS);
    }

    /** See {@link StepPace#fill}, as of the last {@link #weigh}. It takes no lock. */
    double fill() {
        Fill last = fill;
        return last.share > 0 && System.nanoTime() - last.untilNanos < 0 ? last.share : 0;
    }

    /** Returns when steps have ended the need, when none follows, or at the deadline. */
    synchronized void awaitWhile(BooleanSupplier isNeeded, Deadline deadline) throws InterruptedException {
        long idleAtNanos = System.nanoTime() + NEXT_MARK_NANOS;
        while (isNeeded.getAsBoolean()) {
            long now = System.nanoTime();
            long endNanos = marks.isEmpty() ? idleAtNanos : progressNanos + HUNG_NANOS;
            long leftNanos = Math.min(deadline.nanos() - now, endNanos - now);
            if (leftNanos <= 0) {
                return;
            }
            // A step that fails tells nobody.
            TimeUnit.NANOSECONDS.timedWait(this, Math.min(leftNanos, NEXT_MARK_NANOS));
        }
    }

    synchronized void passOldest() {
        passed = marks.removeFirst().number;
        progressNanos = System.nanoTime();
        notifyAll();
    }

    /** Returns when all marks so far but the newest have been passed, when the stage is stuck, or at the deadline. */
    synchronized void awaitAllButNewest(Deadline deadline) throws InterruptedException {
        for (long wanted = added - 1; passed < wanted; ) {
            long now = System.nanoTime();
            long leftNanos = Math.min(deadline.nanos() - now, progressNanos + stuckNanos - now);
            if (leftNanos <= 0) {
                return;
            }
            TimeUnit.NANOSECONDS.timedWait(this, leftNanos);
        }
    }
}
