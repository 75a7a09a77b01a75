package io.tidewater.spi.fanout;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * Through which nodes one node reaches the others. N nodes fall into about √N groups by the hash of their IDs, and a few
 * of each group relay for it. So one node's coming or going changes few routes, and nodes that disagree about the members
 * only batch less.
 */
final class Grid {
    static final Grid DIRECT = new Grid(Map.of());

    /** Fewer would put more calls in each message, and more work on each relay. */
    private static final int RELAYS_PER_GROUP = Integer.getInteger("fanout.relays", 4);

    private final Map<String, List<String>> relaysByTarget;

    private Grid(Map<String, List<String>> relaysByTarget) {
        this.relaysByTarget = relaysByTarget;
    }

    /** @param members also those that are down, so that groups and most routes outlast the loss of a zone */
    static Grid of(String self, Collection<String> members, Collection<String> running) {
        int groupCount = Integer.highestOneBit((int) Math.sqrt(2.0 * members.size()));
        Map<Integer, List<String>> groups = new HashMap<>();
        for (String node : members) {
            groups.computeIfAbsent(groupOf(node, groupCount), _ -> new ArrayList<>())
                    .add(node);
        }
        Set<String> able = new HashSet<>(running);
        Map<String, List<String>> relays = new HashMap<>();
        for (List<String> group : groups.values()) {
            putInOrderOfChoice(self, group);
            List<String> choices = group.stream().filter(able::contains).toList();
            group.forEach(node -> relays.put(node, choices));
        }
        return new Grid(relays);
    }

    /** The first choice first. It is empty if the node is to be called directly. */
    List<String> relaysFor(String target) {
        return relaysByTarget.getOrDefault(target, List.of());
    }

    private static void putInOrderOfChoice(String self, List<String> group) {
        group.sort(Comparator.comparingLong(Grid::hash).thenComparing(Comparator.naturalOrder()));
        List<String> usual = group.subList(0, Math.min(RELAYS_PER_GROUP, group.size()));
        Collections.rotate(usual, Math.floorMod(hash(self) >> 16, usual.size()));
    }

    private static int groupOf(String node, int groupCount) {
        return (int) hash(node) & (groupCount - 1);
    }

    private static long hash(String node) {
        return new SplittableRandom(node.hashCode()).nextLong();
    }
}
