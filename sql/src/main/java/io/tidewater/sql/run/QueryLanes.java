package io.tidewater.sql.run;

import io.tidewater.scan.ReadQueue;
import io.tidewater.scan.Turns;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Decides which queries run, in <em>lanes</em> that each have a limited number of places. Those that look short have a
 * lane of their own, so long ones never keep them waiting. One that turns out not to be short gives up its place as
 * soon as another needs it, and runs on among a bounded few. Tables share the short places evenly, and each has a few
 * in reserve, so trouble with one is not felt by the others. Callers share the long places in the same way.
 *
 * <p>It refuses none, which is the {@link ReadQueue}s' job. It reads no clock and takes no lock.
 */
final class QueryLanes<Q> {
    private static final int RESERVE_DIVISOR = 4;

    /**
     * The lanes' sizes.
     *
     * @param maxFetching how many short queries may wait for the store without a place
     * @param shortMillis how long a query may hold a short place that another is waiting for
     * @param evicts whether one that overstays among too many others is ended
     */
    record Limits(int shortPlaces, int longPlaces, int maxFetching, long shortMillis, boolean evicts) {
        private static final int SMALL_CLUSTER_NODES = 24;
        private static final int MAX_SLOWNESS = 5;

        /** Clients use only some of the nodes, and in a full cluster a query spends seconds waiting for the slowest leader. */
        private static final int LEAST_SHARED_PLACES = 8;

        /**
         * A query keeps every node busy, so the places of all coordinators add up on each. Past a small cluster they share what
         * it would have. A query also takes longer there, and ending one that was only held up would add to the load.
         */
        Limits sharedBy(int nodeCount) {
            int nodes = Math.max(nodeCount, SMALL_CLUSTER_NODES);
            return new Limits(
                    Math.max(Math.min(LEAST_SHARED_PLACES, shortPlaces), shortPlaces * SMALL_CLUSTER_NODES / nodes),
                    longPlaces,
                    maxFetching,
                    Math.min(shortMillis * nodes / SMALL_CLUSTER_NODES, shortMillis * MAX_SLOWNESS),
                    evicts && nodeCount <= SMALL_CLUSTER_NODES);
        }
    }

    /**
     * What becomes of some queries.
     *
     * @param evicted overstayed in the short lane when too many others had done so, and must end
     */
    record Decisions<Q>(List<Q> started, List<Q> evicted) {}

    /** The short queries that read the same tables. */
    private final class Party {
        final Object tables;
        final Turns<Q> waiting = new Turns<>();
        int running;

        Party(Object tables) {
            this.tables = tables;
        }
    }

    private Limits limits;

    /** Evictions that quick queries have earned. When none is quick, ending one for the next would only waste its work. */
    private int evictions;

    private long evictedMillis;
    /** The one that has gone longest without a start comes first. */
    private final SequencedMap<Object, Party> parties = new LinkedHashMap<>();
    /** For the queries that have a short place or wait for one. */
    private final Map<Q, Party> partyOf = new HashMap<>();

    private final SequencedMap<Q, Long> shortSinceMillis = new LinkedHashMap<>();
    private final Set<Q> overstayed = new HashSet<>();
    private final Set<Q> fetching = new HashSet<>();

    // Each with its caller.
    private final Map<Q, Object> runningLong = new HashMap<>();
    private final SequencedMap<Q, Object> waitingLong = new LinkedHashMap<>();

    QueryLanes(Limits limits) {
        this.limits = limits;
        this.evictions = limits.shortPlaces();
    }

    void resize(Limits others) {
        limits = others;
    }

    /** Whether such queries alone keep their caller's next long one waiting. */
    boolean areLongPlacesHeldBy(Predicate<Q> such) {
        return runningLong.keySet().stream().filter(such).count() >= limits.longPlaces();
    }

    void addLong(Q query, Object caller) {
        waitingLong.put(query, caller);
    }

    void addShort(Q query, Object tables, Object caller, long nowMillis) {
        Party party = parties.computeIfAbsent(tables, Party::new);
        partyOf.put(query, party);
        party.waiting.add(query, caller, nowMillis);
    }

    /** A short query that waits for the store gives up its place, unless too many have done so. */
    void noteFetching(Q query) {
        if (shortSinceMillis.containsKey(query) && fetching.size() < limits.maxFetching()) {
            leaveShortLane(query);
            fetching.add(query);
        }
    }

    void remove(Q query, long nowMillis) {
        Long sinceMillis = shortSinceMillis.get(query);
        if (sinceMillis != null && nowMillis - sinceMillis < limits.shortMillis()) {
            evictions = Math.min(evictions + 1, limits.shortPlaces());
        }
        leaveShortLane(query);
        overstayed.remove(query);
        fetching.remove(query);
        runningLong.remove(query);
        waitingLong.remove(query);
    }

    int waitingCount() {
        return waitingShort() + waitingLong.size();
    }

    /** @param isShedding whether the short queries' queue is */
    Decisions<Q> decide(boolean isShedding, long nowMillis) {
        Decisions<Q> decisions = new Decisions<>(new ArrayList<>(), new ArrayList<>());
        parties.values().removeIf(party -> party.running == 0 && party.waiting.isEmpty());
        while (waitingShort() > 0) {
            Party party = parties.values().stream()
                    .filter(some -> wantsPlace(some, isShedding, nowMillis))
                    .min(Comparator.comparingInt(some -> some.running))
                    .orElse(null);
            if (party == null || (!hasReserve(party) && !makeShortPlace(nowMillis, decisions.evicted()))) {
                break;
            }
            Q query = party.waiting.take(isShedding, nowMillis);
            party.running++;
            parties.putLast(party.tables, party);
            shortSinceMillis.put(query, nowMillis);
            decisions.started().add(query);
        }
        startLong(decisions.started());
        return decisions;
    }

    /** The caller with the fewest running goes first. One with none need not wait for others' scans to end. */
    private void startLong(List<Q> started) {
        while (!waitingLong.isEmpty() && runningLong.size() < 2L * limits.longPlaces()) {
            Map.Entry<Q, Object> next = Collections.min(
                    waitingLong.entrySet(),
                    Comparator.comparingInt(some -> Collections.frequency(runningLong.values(), some.getValue())));
            if (runningLong.size() >= limits.longPlaces() && runningLong.containsValue(next.getValue())) {
                return;
            }
            runningLong.put(next.getKey(), next.getValue());
            started.add(next.getKey());
            waitingLong.remove(next.getKey());
        }
    }

    private int waitingShort() {
        return partyOf.size() - shortSinceMillis.size();
    }

    /**
     * In an overload the CPU is what is short. More queries at once would then only leave less of it for the log, so half of the
     * places do, unless some are held for long.
     */
    private boolean wantsPlace(Party party, boolean isShedding, long nowMillis) {
        return !party.waiting.isEmpty()
                && (!isShedding
                        || party.running < Math.ceilDiv(limits.shortPlaces(), 2)
                        || nowMillis - shortSinceMillis.firstEntry().getValue() >= limits.shortMillis());
    }

    private boolean hasReserve(Party party) {
        return party.running < Math.ceilDiv(limits.shortPlaces(), RESERVE_DIVISOR)
                && shortSinceMillis.size() < 2L * limits.shortPlaces();
    }

    private boolean makeShortPlace(long nowMillis, List<Q> evicted) {
        if (shortSinceMillis.size() < limits.shortPlaces()) {
            return true;
        }
        Map.Entry<Q, Long> oldest = shortSinceMillis.firstEntry();
        if (nowMillis - oldest.getValue() < limits.shortMillis()
                || (overstayed.size() >= limits.shortPlaces() && !mayEvict(nowMillis))) {
            return false;
        }
        leaveShortLane(oldest.getKey());
        if (overstayed.size() < limits.shortPlaces()) {
            overstayed.add(oldest.getKey());
        } else {
            evicted.add(oldest.getKey());
            evictions = Math.max(0, evictions - 1);
            evictedMillis = nowMillis;
        }
        return true;
    }

    /** One now and then is needed to find out whether the waiting queries are quick. */
    private boolean mayEvict(long nowMillis) {
        return limits.evicts() && (evictions > 0 || nowMillis - evictedMillis >= limits.shortMillis());
    }

    private void leaveShortLane(Q query) {
        Party party = partyOf.remove(query);
        if (party != null) {
            party.waiting.remove(query);
            party.running -= shortSinceMillis.remove(query) == null ? 0 : 1;
        }
    }
}
