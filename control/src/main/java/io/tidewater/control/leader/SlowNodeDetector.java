package io.tidewater.control.leader;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the few nodes that answer their peers far later than the others do. It reads no clock. See journal/slow-nodes.md. */
final class SlowNodeDetector {
    /** A node is late from this answer time on, if that is also {@link #LATE_RATIO} times the median node's. */
    private static final long LATE_MICROS = 16_000;

    private static final int LATE_RATIO = 6;
    /** Longer than one pause, collection or seal shows in the answer times. */
    private static final long LASTING_MILLIS = 3_000;
    /** If more than one node in so many is late, the cause is shared, and moving their work would overload the rest. */
    private static final int SLOW_ONE_IN = 5;

    /**
     * How long a slow node must answer quickly before it gets work again. It may be quick only because it is idle, so
     * this doubles each time that it is found slow again.
     */
    private static final long FIRST_PROBATION_MILLIS = 15_000;

    private static final int MAX_DOUBLINGS = 6;
    private static final long FORGIVE_AFTER_MILLIS = 600_000;

    private static final class Status {
        boolean slow;
        int relapses;
        long clearedAtMillis = NodeSession.NEVER;
        /** When its answer times last agreed with {@link #slow}. */
        long agreedAtMillis;
    }

    private final Map<String, Status> statuses = new TreeMap<>();

    /** Starts to judge a run, from the verdict that the state has on it. */
    void admit(String nodeId, boolean slow, long nowMillis) {
        Status status = new Status();
        status.slow = slow;
        status.agreedAtMillis = nowMillis;
        statuses.put(nodeId, status);
    }

    void forget(String nodeId) {
        statuses.remove(nodeId);
    }

    boolean isSlow(String nodeId) {
        Status status = statuses.get(nodeId);
        return status != null && status.slow;
    }

    /**
     * @param measurements each node's latest of its peers, in microseconds
     * @param roles groups of nodes that do the same work. All of one may be late beside the idle rest, with nothing wrong in any
     */
    void judge(List<Map<String, Integer>> measurements, List<List<String>> roles, long nowMillis) {
        Map<String, Integer> times = agreedTimes(measurements);
        long limitMicros = times.size() < 3
                ? Long.MAX_VALUE
                : Math.max(LATE_MICROS, (long) LATE_RATIO * lowerMedian(times.values()));

        Set<String> excused = Stream.<Collection<String>>concat(Stream.of(statuses.keySet()), roles.stream())
                .filter(group -> group.stream()
                                .filter(id -> times.getOrDefault(id, 0) >= limitMicros)
                                .count()
                        > mostSlowAmong(group))
                .flatMap(Collection::stream)
                .collect(Collectors.toSet());
        long places = mostSlowAmong(statuses.keySet())
                - times.keySet().stream().filter(this::isSlow).count();
        for (Map.Entry<String, Status> entry : statuses.entrySet()) {
            Status status = entry.getValue();
            Integer micros = times.get(entry.getKey());
            long forMillis = nowMillis - status.agreedAtMillis;
            if (micros == null
                    || (status.slow
                            ? micros >= limitMicros
                            : micros < limitMicros || excused.contains(entry.getKey()))) {
                status.agreedAtMillis = nowMillis;
            } else if (status.slow && forMillis >= FIRST_PROBATION_MILLIS << status.relapses) {
                status.slow = false;
                status.agreedAtMillis = nowMillis;
                status.clearedAtMillis = nowMillis;
            } else if (!status.slow
                    && forMillis >= LASTING_MILLIS
                    && hasPlaceInItsRole(entry.getKey(), roles, times.keySet())
                    && places-- > 0) {
                status.slow = true;
                status.agreedAtMillis = nowMillis;
                status.relapses = nowMillis - status.clearedAtMillis > FORGIVE_AFTER_MILLIS
                        ? 0
                        : Math.min(status.relapses + 1, MAX_DOUBLINGS);
            }
        }
    }

    private boolean hasPlaceInItsRole(String nodeId, List<List<String>> roles, Set<String> measured) {
        return roles.stream()
                .filter(group -> group.contains(nodeId))
                .allMatch(group -> group.stream()
                                .filter(id -> isSlow(id) && measured.contains(id))
                                .count()
                        < mostSlowAmong(group));
    }

    private static int mostSlowAmong(Collection<String> nodeIds) {
        return Math.max(1, nodeIds.size() / SLOW_ONE_IN);
    }

    /** A slow node finds all its peers late, and a bad link makes one late, so most of at least two must agree. */
    private static Map<String, Integer> agreedTimes(List<Map<String, Integer>> measurements) {
        Map<String, List<Integer>> byNode = new HashMap<>();
        measurements.forEach(peers -> peers.forEach((nodeId, micros) ->
                byNode.computeIfAbsent(nodeId, _ -> new ArrayList<>()).add(micros)));
        return byNode.entrySet().stream()
                .filter(entry -> entry.getValue().size() >= 2)
                .collect(Collectors.toMap(Map.Entry::getKey, entry -> lowerMedian(entry.getValue())));
    }

    private static int lowerMedian(Collection<Integer> values) {
        return values.stream().sorted().toList().get((values.size() - 1) / 2);
    }
}
