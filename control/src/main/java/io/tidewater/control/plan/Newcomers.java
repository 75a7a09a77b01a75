package io.tidewater.control.plan;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The nodes that have been off duty or outside the ring, and do not lead their share of the weight yet. Their code for leading may be
 * cold, and cost several times the usual. So they get that share in steps, and must show what each step costs them before the next.
 *
 * <p>In a large cluster with room, every read would wait for a newcomer and none needs its help. So there it is first on
 * <em>trial</em>: it only follows, and then leads a sample of one partition of each table while that code is compiled. See journal/trial-of-a-spare.md.
 */
final class Newcomers {
    /** Long enough for a node's report of its CPU to show the last step. All newcomers step together, and share the pause. */
    private static final long STEP_MILLIS = 3_000;

    /** Replicas are copied to it for about this long. */
    private static final long FOLLOWING_MILLIS = 5_000;

    /** A new leader's compilers are busy for about this long. */
    private static final long SAMPLE_MILLIS = 10_000;

    private final Map<String, Long> joinedAtMillis = new HashMap<>();
    private final Map<String, Long> sampledAtMillis = new HashMap<>();
    private Set<String> onTrial = Set.of();
    private final Set<String> nodeIds = new HashSet<>();
    private long nextStepAtMillis = Long.MIN_VALUE;

    void note(NodeEligibility nodes) {
        Set<String> ring = Set.copyOf(nodes.draft().ring());
        nodeIds.retainAll(nodes.draft().members().keySet());
        nodes.draft().members().keySet().stream()
                .filter(id -> !ring.contains(id) || !nodes.isOnDuty(id))
                .forEach(nodeIds::add);
    }

    /** Starts and ends the trials. */
    void reviewTrials(NodeEligibility nodes, boolean isPressed, long nowMillis) {
        Set<String> joined = nodes.draft().ring().stream()
                .filter(id -> nodeIds.contains(id) && nodes.isOnDuty(id))
                .collect(Collectors.toSet());
        joinedAtMillis.keySet().retainAll(joined);
        sampledAtMillis.keySet().retainAll(joined);
        joined.forEach(id -> joinedAtMillis.putIfAbsent(id, nowMillis));
        onTrial = joined.stream()
                .filter(id -> !isPressed && nowMillis - sampledAtMillis.getOrDefault(id, nowMillis) < SAMPLE_MILLIS)
                .collect(Collectors.toSet());
    }

    boolean isOnTrial(String nodeId) {
        return onTrial.contains(nodeId) && nodeIds.contains(nodeId);
    }

    /** Returns true once in a trial. */
    boolean takeSample(String nodeId, long nowMillis) {
        return nowMillis - joinedAtMillis.getOrDefault(nodeId, nowMillis) >= FOLLOWING_MILLIS
                && sampledAtMillis.putIfAbsent(nodeId, nowMillis) == null;
    }

    boolean contains(String nodeId) {
        return nodeIds.contains(nodeId);
    }

    void settle(String nodeId) {
        nodeIds.remove(nodeId);
    }

    boolean isStepDue(long nowMillis) {
        return nowMillis >= nextStepAtMillis;
    }

    void stepped(long nowMillis) {
        nextStepAtMillis = nowMillis + STEP_MILLIS;
    }
}
