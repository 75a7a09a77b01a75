package io.tidewater.control.plan;

import io.tidewater.spi.cluster.Assignment;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Says which log nodes should give their place to a spare one: those that are slow, and those whose machine is short of CPU although
 * its rows do not explain that. Even without leaderships, such a node is in its neighbours' quorums. One leadership of the
 * controller owns it. See journal/half-failed-nodes.md.
 */
public final class WeakNodes {
    private static final long SLOW_MILLIS = 4_000;
    /** It has given up its leaderships long before. Hosts mostly rob a machine for 20 to 40 s, and to replace it stalls reads five times. */
    private static final long STARVED_MILLIS = 50_000;

    private static final double USUAL_ROWS_RATIO = 1.25;
    /** What a row costs a follower, beside what it costs its leader. */
    private static final double FOLLOWING_COST = 0.3;
    /** In this time, one node in so many is replaced at most, since each has its replicas copied. */
    private static final long PACE_MILLIS = 20_000;

    private static final int REPLACED_ONE_IN = 10;

    private final Deque<Long> replacedAtMillis = new ArrayDeque<>();
    private Map<String, Long> weakSinceMillis = Map.of();

    /** Those that are due, the longest weak first. */
    List<String> toReplace(NodeEligibility nodes, long nowMillis) {
        List<String> ring = nodes.draft().ring();
        Map<String, Long> since = ring.stream()
                .filter(id -> nodes.isStaying(id) && (nodes.health().isSlow(id) || isStarved(id, nodes)))
                .collect(Collectors.toMap(id -> id, id -> weakSinceMillis.getOrDefault(id, nowMillis)));
        weakSinceMillis = since;
        return ring.stream()
                .filter(id -> nowMillis - since.getOrDefault(id, nowMillis)
                        >= (nodes.health().isSlow(id) ? SLOW_MILLIS : STARVED_MILLIS))
                .sorted(Comparator.comparing(id -> since.getOrDefault(id, nowMillis)))
                .toList();
    }

    boolean mayReplaceOneOf(int ringSize, long nowMillis) {
        replacedAtMillis.removeIf(atMillis -> nowMillis - atMillis >= PACE_MILLIS);
        return replacedAtMillis.size() < Math.ceilDiv(ringSize, REPLACED_ONE_IN);
    }

    void noteReplaced(long nowMillis) {
        replacedAtMillis.add(nowMillis);
    }

    private static boolean isStarved(String nodeId, NodeEligibility nodes) {
        CpuLoad cpu = nodes.health().cpu(nodeId);
        if (!cpu.latelySaturated() || cpu.percent() <= CpuLoad.SPARE_PERCENT || !nodes.isWarm(nodeId)) {
            return false;
        }
        // Where many are full, the load explains it.
        if (!nodes.isFarBusierThanMost(nodeId) || nodes.isSurging()) {
            return false;
        }
        Map<String, Double> costs = costsOfRows(nodes);
        double total = costs.values().stream().mapToDouble(cost -> cost).sum();
        return costs.getOrDefault(nodeId, 0.0)
                <= USUAL_ROWS_RATIO * total / nodes.draft().ring().size();
    }

    private static Map<String, Double> costsOfRows(NodeEligibility nodes) {
        Map<String, Double> costs = new HashMap<>();
        nodes.draft().tables().forEach((tableId, table) -> {
            for (int partition = 0; partition < table.size(); partition++) {
                Assignment assignment = table.get(partition);
                long weight = nodes.health().weights().of(tableId, partition);
                for (String id : assignment.replicas()) {
                    costs.merge(id, weight * (id.equals(assignment.leader()) ? 1 : FOLLOWING_COST), Double::sum);
                }
            }
        });
        return costs;
    }
}
