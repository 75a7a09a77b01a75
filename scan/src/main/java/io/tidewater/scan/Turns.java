package io.tidewater.scan;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.function.Predicate;

/**
 * The order in which reads that a {@link ReadQueue} has let in are served. Callers take turns, and one who had nothing waiting goes
 * first, so a flood hardly delays a quiet caller. It reads no clock and takes no lock.
 */
public final class Turns<R> {
    private static final int TURNS_FOR_ONE_OLDEST = 4;

    private record Arrival(Object caller, long millis) {}

    /** The oldest first. */
    private final SequencedMap<R, Arrival> waiting = new LinkedHashMap<>();
    /** The same reads. The caller whose turn is next comes first. */
    private final SequencedMap<Object, SequencedSet<R>> byCaller = new LinkedHashMap<>();

    private int turns;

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
     *
     * @param isShedding whether their queue keeps the backlog short, so that each caller's can go in order
     */
    public R take(boolean isShedding, long nowMillis) {
        Map.Entry<R, Arrival> oldest = waiting.firstEntry();
        boolean hasBacklog = !isShedding && nowMillis - oldest.getValue().millis() >= ReadQueue.TARGET_MILLIS;
        turns = (turns + 1) % TURNS_FOR_ONE_OLDEST;
        R read = oldest.getKey();
        if (turns != 0 && (hasBacklog || isShedding || waiting.size() > ReadQueue.FEW * byCaller.size())) {
            Map.Entry<Object, SequencedSet<R>> next = byCaller.firstEntry();
            byCaller.putLast(next.getKey(), next.getValue());
            read = hasBacklog ? next.getValue().getLast() : next.getValue().getFirst();
        } else {
            turns = 0;
        }
        remove(read);
        return read;
    }

    /** Returns whether it was waiting. */
    public boolean remove(R read) {
        Arrival arrival = waiting.remove(read);
        if (arrival != null) {
            SequencedSet<R> own = Objects.requireNonNull(byCaller.get(arrival.caller()));
            own.remove(read);
            if (own.isEmpty()) {
                byCaller.remove(arrival.caller());
            }
        }
        return arrival != null;
    }

    public List<R> removeAll(Predicate<R> which) {
        List<R> removed = waiting.keySet().stream().filter(which).toList();
        removed.forEach(this::remove);
        return removed;
    }

    public int size() {
        return waiting.size();
    }

    public boolean isEmpty() {
        return waiting.isEmpty();
    }
}
