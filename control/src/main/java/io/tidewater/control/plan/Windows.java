package io.tidewater.control.plan;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The replica sets that the {@link Ring} allows, by index and by node. */
final class Windows {
    static final int NONE = -1;

    private final List<List<String>> all;
    private final Map<String, List<Integer>> byNode = new HashMap<>();

    Windows(NodeEligibility nodes) {
        all = Ring.windows(nodes.draft().ring(), nodes);
        for (int window = 0; window < all.size(); window++) {
            for (String nodeId : all.get(window)) {
                byNode.computeIfAbsent(nodeId, _ -> new ArrayList<>()).add(window);
            }
        }
    }

    int size() {
        return all.size();
    }

    List<String> get(int window) {
        return all.get(window);
    }

    Stream<List<String>> stream() {
        return all.stream();
    }

    List<Integer> with(String nodeId) {
        return byNode.getOrDefault(nodeId, List.of());
    }

    /** The window of just these nodes, by preference one that the first of them heads. */
    int indexOf(List<String> nodeIds) {
        int found = NONE;
        for (int window : with(nodeIds.getFirst())) {
            if (get(window).containsAll(nodeIds)
                    && (found == NONE || get(window).getFirst().equals(nodeIds.getFirst()))) {
                found = window;
            }
        }
        return found;
    }

    /** The same nodes, with the leader first. */
    static List<String> ledBy(String leader, List<String> nodeIds) {
        return nodeIds.getFirst().equals(leader)
                ? nodeIds
                : Stream.concat(Stream.of(leader), nodeIds.stream().filter(id -> !id.equals(leader)))
                        .toList();
    }

    /** How many replicas have to be copied to get from one set to the other. */
    static int distance(List<String> from, List<String> to) {
        int distance = 0;
        for (String nodeId : to) {
            distance += from.contains(nodeId) ? 0 : 1;
        }
        return distance;
    }
}
