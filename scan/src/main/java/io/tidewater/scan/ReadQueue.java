package io.tidewater.scan;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Predicate;

/**
 * Reads of about one cost that wait for their turn, on any path. Like CoDel, it tells a burst from an overload by how long the
 * queue has been standing. It reads no clock and takes no lock, and its owner bounds its size. See {@code
 * journal/overloaded-reads.md}.
 *
 * <pre>
 * take all --(it has stood and grown for 3 s)--> shed: take only what can start in 200 ms --(none refused for 0.5 s)--> take all
 * </pre>
 *
 * A queue that stands without growing is one of callers who wait for their answers. One that does not move waits for a failover,
 * and wastes no work. Neither is shed.
 */
public final class ReadQueue<R> {
    /** A queue whose oldest read has waited this long is standing. */
    public static final long TARGET_MILLIS = 200;

    static final long INTERVAL_MILLIS = 500;

    /** The backlog of a failover or a pause has begun to shrink by then. */
    static final int GROWING_INTERVALS = 6;

    /** A calm interval makes up for this many, so an overload that only paused is soon shed again. */
    private static final int FORGETTING = 2;

    /** A queue of no more is never taken for an overload. */
    private static final int FEW = 8;

    /** However slow the reads are, so many may wait, to keep their server busy. */
    private static final int LEAST_ROOM = 2;

    /** Growth of under a tenth of the reads that were served is chance. */
    private static final int GROWTH_DIVISOR = 10;

    private static final int TURNS_FOR_ONE_OLDEST = 4;

    /** The oldest first, each with the time at which it came. */
    private final SequencedMap<R, Long> waiting = new LinkedHashMap<>();

    private long intervalMillis;
    private int lengthAtStart;
    private int served;
    private boolean hasRefused;
    private int growingIntervals;

    /** How many may wait while it sheds. */
    private long room;

    private int turns;

    public ReadQueue(long nowMillis) {
        intervalMillis = nowMillis;
    }

    /** Whether a new read should be added. One that is not counts as refused. */
    public boolean admits(long nowMillis) {
        review(nowMillis);
        boolean isRefused = isShedding() && waiting.size() >= room;
        hasRefused |= isRefused;
        return !isRefused;
    }

    public void add(R read, long nowMillis) {
        waiting.putLast(read, nowMillis);
    }

    /** For a read whose turn came to nothing. */
    public void putBack(R read, long cameMillis) {
        waiting.putFirst(read, cameMillis);
        served--;
    }

    /**
     * Takes the read whose turn it is. While a backlog stands the newest go first, since in their order of arrival all would be
     * late. Some turns still go to the oldest, whom callers that send a read for each answer would otherwise starve.
     */
    public R take(long nowMillis) {
        review(nowMillis);
        served++;
        boolean hasBacklog = isStanding(nowMillis) && !(isShedding() && waiting.size() <= 2 * room);
        turns = hasBacklog ? (turns + 1) % TURNS_FOR_ONE_OLDEST : 0;
        return (turns == 0 ? waiting.pollFirstEntry() : waiting.pollLastEntry()).getKey();
    }

    /** Takes those that can share another's turn. */
    public List<R> takeAll(Predicate<R> which) {
        List<R> taken = removeAll(which);
        served += taken.size();
        return taken;
    }

    /** Removes, for their owner to refuse, the oldest reads for which there is no room since it began to shed. */
    public List<R> shed(long nowMillis) {
        review(nowMillis);
        List<R> dropped = new ArrayList<>(0);
        while (isShedding() && waiting.size() > room && isStanding(nowMillis)) {
            dropped.add(removeOldest());
        }
        return dropped;
    }

    /** For a queue that has reached its owner's bound. */
    public R removeOldest() {
        hasRefused = true;
        return waiting.pollFirstEntry().getKey();
    }

    public void remove(R read) {
        waiting.remove(read);
    }

    public List<R> removeAll(Predicate<R> which) {
        List<R> removed = new ArrayList<>();
        waiting.keySet().removeIf(read -> which.test(read) && removed.add(read));
        return removed;
    }

    /** For a read that its owner's bound has kept out. */
    public void noteRefusal(long nowMillis) {
        review(nowMillis);
        hasRefused = true;
    }

    public int size() {
        return waiting.size();
    }

    public boolean isEmpty() {
        return waiting.isEmpty();
    }

    /** Whether it is empty and remembers no overload, so that its owner may forget it. A flood has gaps. */
    public boolean isIdle(long nowMillis) {
        review(nowMillis);
        return waiting.isEmpty() && growingIntervals == 0;
    }

    public boolean isShedding() {
        return growingIntervals >= GROWING_INTERVALS;
    }

    private boolean isStanding(long nowMillis) {
        return !waiting.isEmpty() && nowMillis - waiting.firstEntry().getValue() >= TARGET_MILLIS;
    }

    private void review(long nowMillis) {
        long elapsedMillis = nowMillis - intervalMillis;
        if (elapsedMillis < INTERVAL_MILLIS) {
            return;
        }
        boolean hasGrown = waiting.size() > FEW
                && waiting.size() - lengthAtStart > served / GROWTH_DIVISOR
                && isStanding(nowMillis);
        // Nobody looks at an empty queue, so its last refusal can be long past.
        boolean isCalm = !hasRefused || (waiting.isEmpty() && elapsedMillis >= 2 * INTERVAL_MILLIS);
        if (isCalm && (isShedding() || !hasGrown)) {
            growingIntervals = (int) Math.max(0, growingIntervals - FORGETTING * elapsedMillis / INTERVAL_MILLIS);
        } else if (served > 0 && !isShedding()) {
            growingIntervals++;
        }
        room = Math.max(LEAST_ROOM, served * TARGET_MILLIS / elapsedMillis);
        intervalMillis = nowMillis;
        lengthAtStart = waiting.size();
        served = 0;
        hasRefused = false;
    }
}
