package io.tidewater.control.leader;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * Finds the nodes that a network fault has cut off from their peers although they still answer the controller, so that
 * their replicas can be moved. One broken link blames neither end, and nor does a split between groups of nodes.
 */
final class PartitionedNodes {
    private final Map<String, Long> sinceMillis = new HashMap<>();
    private final long replaceAfterMillis;

    PartitionedNodes(long replaceAfterMillis) {
        this.replaceAfterMillis = replaceAfterMillis;
    }

    /**
     * {@code brokenLinks} has, for each end of a broken link, the nodes that it cannot reach. A node that is given up as lost
     * stays so until all its links work.
     */
    void update(Map<String, Set<String>> brokenLinks, long nowMillis) {
        sinceMillis.keySet().retainAll(brokenLinks.keySet());
        brokenLinks.forEach((nodeId, others) -> {
            long cutFromItAlone = others.stream()
                    .filter(other -> Set.of(nodeId).equals(brokenLinks.get(other)))
                    .count();
            if (cutFromItAlone > 1) {
                sinceMillis.putIfAbsent(nodeId, nowMillis);
            } else if (!isLost(nodeId, nowMillis)) {
                sinceMillis.remove(nodeId);
            }
        });
    }

    boolean contains(String nodeId) {
        return sinceMillis.containsKey(nodeId);
    }

    boolean isLost(String nodeId, long nowMillis) {
        Long since = sinceMillis.get(nodeId);
        return since != null && nowMillis - since >= replaceAfterMillis;
    }
}
