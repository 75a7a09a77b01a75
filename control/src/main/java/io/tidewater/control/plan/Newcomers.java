package io.tidewater.control.plan;

import java.util.HashSet;
import java.util.Set;

/**
 * The nodes that have been off duty or outside the ring, and do not lead their share of the weight yet. Their code for leading may be
 * cold, and cost several times the usual. So they get that share in steps, and must show what each step costs them before the next.
 */
final class Newcomers {
    /** Long enough for a node's report of its CPU to show the last step. All newcomers step together, and share the pause. */
    private static final long STEP_MILLIS = 3_000;

    private final Set<String> nodeIds = new HashSet<>();
    private long nextStepAtMillis = Long.MIN_VALUE;

    void note(NodeEligibility nodes) {
        Set<String> ring = Set.copyOf(nodes.draft().ring());
        nodeIds.retainAll(nodes.draft().members().keySet());
        nodes.draft().members().keySet().stream()
                .filter(id -> !ring.contains(id) || !nodes.isOnDuty(id))
                .forEach(nodeIds::add);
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
