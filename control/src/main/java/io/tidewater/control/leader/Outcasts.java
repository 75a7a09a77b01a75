package io.tidewater.control.leader;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * The nodes that answer the controller, but are to blame for broken links. One link blames neither end, and nor does a split
 * between groups of nodes.
 */
final class Outcasts {
    private final Map<String, Long> sinceMillis = new HashMap<>();
    private final long replaceAfterMillis;

    Outcasts(long replaceAfterMillis) {
        this.replaceAfterMillis = replaceAfterMillis;
    }

    /** {@code cuts} has, for each end of a broken link, the nodes that it is cut from. One that is lost stays so until it has none. */
    void update(Map<String, Set<String>> cuts, long nowMillis) {
        sinceMillis.keySet().retainAll(cuts.keySet());
        cuts.forEach((nodeId, others) -> {
            long cutFromItAlone = others.stream()
                    .filter(other -> Set.of(nodeId).equals(cuts.get(other)))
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
