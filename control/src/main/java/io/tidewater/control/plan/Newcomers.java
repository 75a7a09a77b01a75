package io.tidewater.control.plan;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The nodes that have been off duty or outside the ring, and do not lead their share of the weight yet. Their code for leading may be
 * cold, and cost several times the usual. So they get that share in steps, and must show what each step costs them before the next.
 */
final class Newcomers {
    /** Long enough for a node's report of its CPU to show the last step. All newcomers step together, and share the pause. */
    private static final long STEP_MILLIS = 3_000;

    /** Longer than a round of moves keeps the nodes busy. */
    private static final long LASTING_MILLIS = 4_000;

    private final Set<String> nodeIds = new HashSet<>();
    private final Set<String> untried = new HashSet<>();
    private boolean needed;
    private long calmAtMillis;
    private long nextStepAtMillis = Long.MIN_VALUE;

    Newcomers(long nowMillis) {
        calmAtMillis = nowMillis;
    }

    void note(NodeEligibility nodes, long nowMillis) {
        Set<String> ring = Set.copyOf(nodes.draft().ring());
        nodeIds.retainAll(nodes.draft().members().keySet());
        nodes.draft().members().keySet().stream()
                .filter(id -> !ring.contains(id) || !nodes.isOnDuty(id))
                .forEach(nodeIds::add);
        List<String> settled = ring.stream().filter(id -> !contains(id)).toList();
        if (!NodeEligibility.areMany(settled, nodes::isWorthRelieving)) {
            calmAtMillis = nowMillis;
        }
        needed = !nodes.movesSparingly()
                || calmAtMillis + LASTING_MILLIS <= nowMillis
                || (needed && ring.stream().anyMatch(id -> contains(id) && nodes.isOnDuty(id)));
        untried.clear();
        if (nodes.movesSparingly()) {
            untried.addAll(nodeIds);
            Map<String, Integer> led = Failover.countLeaderships(nodes.draft());
            untried.removeIf(
                    id -> led.getOrDefault(id, 0) > nodes.draft().tables().size());
        }
    }

    /** Whether it is a large cluster's newcomer that leads no more than a sample yet. Every read would wait for its compilers. */
    boolean isUntried(String nodeId) {
        return untried.contains(nodeId);
    }

    /** Whether the ring has a use for every node. Once it has, that holds until the newcomers have their share. */
    boolean areNeeded() {
        return needed;
    }

    boolean contains(String nodeId) {
        return nodeIds.contains(nodeId);
    }

    void settle(String nodeId) {
        nodeIds.remove(nodeId);
        untried.remove(nodeId);
    }

    boolean isStepDue(long nowMillis) {
        return nowMillis >= nextStepAtMillis;
    }

    void stepped(long nowMillis) {
        nextStepAtMillis = nowMillis + STEP_MILLIS;
    }
}
