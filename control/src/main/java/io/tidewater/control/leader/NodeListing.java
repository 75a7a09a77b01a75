package io.tidewater.control.leader;

import io.tidewater.control.plan.ListedNodes;
import io.tidewater.control.state.ControlState;
import io.tidewater.control.state.StateDraft;
import io.tidewater.control.store.ClusterRecord;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Knows which nodes may get replicas: those that the store's record lists now, and that every record still on its way to the store
 * lists too. That holds for a node once the record is of a version since which every state has had it among its {@link ListedNodes}.
 */
final class NodeListing {
    /** From this feature level on the state names the listed spares, so that a leader who is elected in an outage can use them. */
    static final int LEVEL = 7;

    private final Set<String> listed = new TreeSet<>();

    /** The nodes that wait to be listed, each with the version since which it has. */
    private final Map<String, Long> waiting = new HashMap<>();

    private Set<String> chosenSpares = Set.of();

    /** A ring's first nodes are listed along with the first table, and all others before they entered it. */
    NodeListing(ControlState state) {

        listed.addAll(state.ring());
        listed.addAll(state.metadata().listedSpares());
        committed(state);
    }

    boolean isListed(String nodeId) {
        return listed.contains(nodeId);
    }

    /** The version that the record must reach for all waiting nodes to be listed, or 0 if there are none. */
    long dueVersion() {
        return waiting.values().stream().reduce(0L, Math::max);
    }

    void committed(ControlState next) {
        chosenSpares = ListedNodes.spares(next);
        Set<String> wanted = ListedNodes.of(next);
        listed.retainAll(wanted);
        waiting.keySet().retainAll(wanted);
        wanted.stream()
                .filter(nodeId -> !isListed(nodeId))
                .forEach(nodeId -> waiting.putIfAbsent(nodeId, next.version()));
    }

    void recordStored(ClusterRecord record) {
        for (String nodeId : record.ingestNodes()) {
            if (waiting.getOrDefault(nodeId, Long.MAX_VALUE) <= record.version()) {
                waiting.remove(nodeId);
                listed.add(nodeId);
            }
        }
    }

    /** Names the spares in a draft whose ring is settled. In an outage none is given up, since it could not be listed again. */
    void record(StateDraft draft, boolean storeKnownDown) {
        if (draft.metadata().featureLevel() >= LEVEL) {
            Set<String> spares = new TreeSet<>(listed);
            draft.ring().forEach(spares::remove);
            if (!storeKnownDown) {
                spares.retainAll(chosenSpares);
            }
            draft.setMetadata(draft.metadata().withSpares(spares.stream().toList()));
        }
    }
}
