package io.tidewater.control.leader;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Finds the few nodes that answer their peers far later than the others do. It reads no clock. See journal/slow-nodes.md. */
final class Outliers {
    /** A node is late from this answer time on, if that is also {@link #LATE_RATIO} times the median node's. */
    private static final long LATE_MICROS = 16_000;

    private static final int LATE_RATIO = 6;
    /** Longer than one pause, collection or seal shows in the answer times. */
    private static final long LASTING_MILLIS = 3_000;
    /** If more than one node in so many is late, the cause is shared, and moving their work would overload the rest. */
    private static final int SLOW_ONE_IN = 5;

    /** A node may be prompt only since it has no work, so this doubles each time that it is found slow again. */
    private static final long FIRST_PROBATION_MILLIS = 15_000;

    private static final int MAX_DOUBLINGS = 6;
    private static final long FORGIVE_AFTER_MILLIS = 600_000;

    private static final class Standing {
        boolean slow;
        int relapses;
        long clearedAtMillis = Contact.NEVER;
        /** When its answer times last agreed with {@link #slow}. */
        long agreedAtMillis;
    }

    private final Map<String, Standing> standings = new TreeMap<>();

    /** Starts to judge a run, from the verdict that the state has on it. */
    void admit(String nodeId, boolean slow, long nowMillis) {
        Standing standing = new Standing();
        standing.slow = slow;
        standing.agreedAtMillis = nowMillis;
        standings.put(nodeId, standing);
    }

    void forget(String nodeId) {
        standings.remove(nodeId);
    }

    boolean isSlow(String nodeId) {
        Standing standing = standings.get(nodeId);
        return standing != null && standing.slow;
    }

    /** Takes each node's latest measurements of its peers, in microseconds. */
    void judge(List<Map<String, Integer>> measurements, long nowMillis) {
        Map<String, Integer> times = agreedTimes(measurements);
        long limitMicros = times.size() < 3
                ? Long.MAX_VALUE
                : Math.max(LATE_MICROS, (long) LATE_RATIO * lowerMedian(times.values()));
        int most = Math.max(1, standings.size() / SLOW_ONE_IN);
        boolean fewAreLate =
                times.values().stream().filter(micros -> micros >= limitMicros).count() <= most;
        long places = most - times.keySet().stream().filter(this::isSlow).count();
        for (Map.Entry<String, Standing> entry : standings.entrySet()) {
            Standing standing = entry.getValue();
            Integer micros = times.get(entry.getKey());
            long forMillis = nowMillis - standing.agreedAtMillis;
            if (micros == null || (standing.slow ? micros >= limitMicros : micros < limitMicros || !fewAreLate)) {
                standing.agreedAtMillis = nowMillis;
            } else if (standing.slow && forMillis >= FIRST_PROBATION_MILLIS << standing.relapses) {
                standing.slow = false;
                standing.agreedAtMillis = nowMillis;
                standing.clearedAtMillis = nowMillis;
            } else if (!standing.slow && forMillis >= LASTING_MILLIS && places-- > 0) {
                standing.slow = true;
                standing.agreedAtMillis = nowMillis;
                standing.relapses = nowMillis - standing.clearedAtMillis > FORGIVE_AFTER_MILLIS
                        ? 0
                        : Math.min(standing.relapses + 1, MAX_DOUBLINGS);
            }
        }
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
