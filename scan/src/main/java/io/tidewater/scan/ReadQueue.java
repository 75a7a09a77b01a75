package io.tidewater.scan;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SequencedSet;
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
 *
 * <p>As in FQ-CoDel, callers take turns, and one who had nothing waiting goes first. So a flood hardly delays a quiet caller, and
 * only callers with their share of the room or more are refused.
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

    /** Only the refusals of a queue that sheds have so long a hint. */
    public static final long LEAST_BACKOFF_MILLIS = GROWING_INTERVALS * INTERVAL_MILLIS;

    public static final long MAX_BACKOFF_MILLIS = 30_000;

    private record Arrival(Object caller, long millis) {}

    /** The oldest first. */
    private final SequencedMap<R, Arrival> waiting = new LinkedHashMap<>();

    /** The same reads. The caller whose turn is next comes first. */
    private final SequencedMap<Object, SequencedSet<R>> byCaller = new LinkedHashMap<>();

    private long intervalMillis;
    private int lengthAtStart;
    private int served;
    private boolean hasRefused;
    private int growingIntervals;
    private long calmMillis;

    /** How many may wait while it sheds. */
    private long room;

    private int turns;

    public ReadQueue(long nowMillis) {
        intervalMillis = nowMillis;
        calmMillis = nowMillis;
    }

    /** Whether a new read should be added. One that is not counts as refused. */
    public boolean admits(Object caller, long nowMillis) {
        review(nowMillis);
        boolean isRefused = isShedding() && waiting.size() >= room && countOf(caller) >= room / (byCaller.size() + 1);
        hasRefused |= isRefused;
        return !isRefused;
    }

    public void add(R read, Object caller, long nowMillis) {
        waiting.putLast(read, new Arrival(caller, nowMillis));
        SequencedSet<R> own = byCaller.get(caller);
        if (own == null) {
            own = new LinkedHashSet<>();
            byCaller.putFirst(caller, own);
        }
        own.add(read);
    }

    /**
     * Takes the read whose turn it is. While a backlog stands the newest go first, since in their order of arrival all would be
     * late. Some turns still go to the oldest, whom callers that send a read for each answer would otherwise starve.
     */
    public R take(long nowMillis) {
        review(nowMillis);
        served++;
        boolean hasBacklog = isStanding(nowMillis) && !(isShedding() && waiting.size() <= 2 * room);
        turns = (turns + 1) % TURNS_FOR_ONE_OLDEST;
        R read = waiting.firstEntry().getKey();
        if (turns != 0 && (hasBacklog || isShedding() || waiting.size() > FEW * byCaller.size())) {
            Map.Entry<Object, SequencedSet<R>> next = byCaller.firstEntry();
            byCaller.putLast(next.getKey(), next.getValue());
            read = hasBacklog ? next.getValue().getLast() : next.getValue().getFirst();
        } else {
            turns = 0;
        }
        remove(read);
        return read;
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
        R oldest = waiting.firstEntry().getKey();
        remove(oldest);
        return oldest;
    }

    public void remove(R read) {
        Arrival arrival = waiting.remove(read);
        if (arrival != null) {
            SequencedSet<R> own = Objects.requireNonNull(byCaller.get(arrival.caller()));
            own.remove(read);
            if (own.isEmpty()) {
                byCaller.remove(arrival.caller());
            }
        }
    }

    public List<R> removeAll(Predicate<R> which) {
        List<R> removed = waiting.keySet().stream().filter(which).toList();
        removed.forEach(this::remove);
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

    public int countOf(Object caller) {
        SequencedSet<R> own = byCaller.get(caller);
        return own == null ? 0 : own.size();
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

    /**
     * How long a read that it sheds should stay away, or 0 if it does not shed. That is as long as the overload has lasted. So a
     * flood's reads are soon past retrying, while those of a burst thin out until there is room for them.
     */
    public long backoffMillis(long nowMillis) {
        return isShedding() ? Math.clamp(nowMillis - calmMillis, LEAST_BACKOFF_MILLIS, MAX_BACKOFF_MILLIS) : 0;
    }

    private boolean isStanding(long nowMillis) {
        return !waiting.isEmpty() && nowMillis - waiting.firstEntry().getValue().millis() >= TARGET_MILLIS;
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
            calmMillis = nowMillis;
        } else if (served == 0) {
            calmMillis = nowMillis;
        } else if (!isShedding()) {
            growingIntervals++;
        }
        room = Math.max(LEAST_ROOM, served * TARGET_MILLIS / elapsedMillis);
        intervalMillis = nowMillis;
        lengthAtStart = waiting.size();
        served = 0;
        hasRefused = false;
    }
}
