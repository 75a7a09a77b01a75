package io.tidewater.sql.run;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;

/**
 * Decides which queries run. Those that look short have a lane of their own, so long ones never keep them waiting. One
 * that turns out not to be short gives up its place as soon as another needs it, and runs on among a bounded few.
 *
 * <p>It reads no clock and takes no lock.
 */
final class Lanes<Q> {
    /**
     * The lanes' sizes.
     *
     * @param queueLength for each lane
     * @param shortMillis how long a query may hold a short place that another is waiting for
     */
    record Limits(int shortPlaces, int longPlaces, int queueLength, long shortMillis) {
        private static final int SMALL_CLUSTER_NODES = 24;
        private static final int MAX_SLOWNESS = 5;

        /**
         * A query keeps every node busy, so the places of all coordinators add up on each. Past a small cluster they share what
         * it would have. A query also takes longer there, and ending one that was only held up would add to the load.
         */
        Limits sharedBy(int nodeCount) {
            int nodes = Math.max(nodeCount, SMALL_CLUSTER_NODES);
            return new Limits(
                    Math.max(Math.min(2, shortPlaces), shortPlaces * SMALL_CLUSTER_NODES / nodes),
                    longPlaces,
                    queueLength,
                    Math.min(shortMillis * nodes / SMALL_CLUSTER_NODES, shortMillis * MAX_SLOWNESS));
        }
    }

    /** {@code evicted} overstayed in the short lane when too many others had done so, and must end. */
    record Decisions<Q>(List<Q> started, List<Q> evicted) {}

    private Limits limits;
    private final SequencedMap<Q, Long> shortSinceMillis = new LinkedHashMap<>();
    private final Set<Q> runningLong = new HashSet<>();
    private final Set<Q> overstayed = new HashSet<>();
    private final SequencedSet<Q> waitingShort = new LinkedHashSet<>();
    private final SequencedSet<Q> waitingLong = new LinkedHashSet<>();

    Lanes(Limits limits) {
        this.limits = limits;
    }

    void resize(Limits others) {
        limits = others;
    }

    /** False if the lane's queue is full. */
    boolean offer(Q query, boolean isLong) {
        Set<Q> queue = isLong ? waitingLong : waitingShort;
        return queue.size() < limits.queueLength() && queue.add(query);
    }

    void remove(Q query) {
        shortSinceMillis.remove(query);
        List.of(runningLong, overstayed, waitingShort, waitingLong).forEach(set -> set.remove(query));
    }

    int waitingCount() {
        return waitingShort.size() + waitingLong.size();
    }

    Decisions<Q> decide(long nowMillis) {
        Decisions<Q> decisions = new Decisions<>(new ArrayList<>(), new ArrayList<>());
        while (!waitingShort.isEmpty() && makeShortPlace(nowMillis, decisions.evicted())) {
            shortSinceMillis.put(waitingShort.getFirst(), nowMillis);
            decisions.started().add(waitingShort.removeFirst());
        }
        while (!waitingLong.isEmpty() && runningLong.size() < limits.longPlaces()) {
            runningLong.add(waitingLong.getFirst());
            decisions.started().add(waitingLong.removeFirst());
        }
        return decisions;
    }

    private boolean makeShortPlace(long nowMillis, List<Q> evicted) {
        if (shortSinceMillis.size() < limits.shortPlaces()) {
            return true;
        }
        Map.Entry<Q, Long> oldest = shortSinceMillis.firstEntry();
        if (nowMillis - oldest.getValue() < limits.shortMillis()) {
            return false;
        }
        shortSinceMillis.remove(oldest.getKey());
        if (overstayed.size() < limits.shortPlaces()) {
            overstayed.add(oldest.getKey());
        } else {
            evicted.add(oldest.getKey());
        }
        return true;
    }
}
