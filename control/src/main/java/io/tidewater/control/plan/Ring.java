package io.tidewater.control.plan;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The order of the ingest nodes. Each node heads one replica set, its <em>window</em>: itself and the next two nodes that
 * are in other zones. So a node has about four replica peers however large the cluster is, and a node that joins or
 * leaves changes only its neighbours' windows.
 */
final class Ring {
    static final int REPLICAS = 3;

    private Ring() {}

    /** Spreads each zone's nodes evenly around a new ring. */
    static List<String> arrange(List<String> nodeIds, Nodes nodes) {
        Map<String, List<String>> zones = new TreeMap<>();
        nodeIds.forEach(id ->
                zones.computeIfAbsent(nodes.zoneOf(id), _ -> new ArrayList<>()).add(id));
        Map<String, Double> angles = new HashMap<>();
        int zoneIndex = 0;
        for (List<String> zone : zones.values()) {
            double offset = (double) zoneIndex++ / zones.size();
            for (int i = 0; i < zone.size(); i++) {
                angles.put(zone.get(i), (i + offset) / zone.size());
            }
        }
        return nodeIds.stream().sorted(Comparator.comparing(angles::get)).toList();
    }

    /** Adds a node as far as can be from others of its zone, and changes no other node's order. */
    static void insert(List<String> ring, String nodeId, Nodes nodes) {
        int size = ring.size();
        String zone = nodes.zoneOf(nodeId);
        int start = Math.floorMod(nodeId.hashCode() * 0x9E3779B1, size);
        int place = start;
        int widestGap = 0;
        int previous = -1;
        for (int i = start; i < start + 2 * size; i++) {
            if (nodes.zoneOf(ring.get(i % size)).equals(zone)) {
                if (previous >= 0 && i - previous > widestGap) {
                    widestGap = i - previous;
                    place = (previous + (widestGap + 1) / 2) % size;
                }
                previous = i;
            }
        }
        ring.add(place, nodeId);
    }

    /** The window of each node, in ring order, with its head first. */
    static List<List<String>> windows(List<String> ring, Nodes nodes) {
        List<String> zones = ring.stream().map(nodes::zoneOf).toList();
        long zonesWanted = Math.min(REPLICAS, zones.stream().distinct().count());
        List<List<String>> windows = new ArrayList<>();
        for (int head = 0; head < ring.size(); head++) {
            List<String> window = new ArrayList<>();
            Set<String> covered = new HashSet<>();
            for (int i = head; covered.size() < zonesWanted; i = (i + 1) % ring.size()) {
                if (covered.add(zones.get(i))) {
                    window.add(ring.get(i));
                }
            }
            for (int i = head; window.size() < REPLICAS; i = (i + 1) % ring.size()) {
                if (!window.contains(ring.get(i))) {
                    window.add(ring.get(i));
                }
            }
            windows.add(List.copyOf(window));
        }
        return windows;
    }
}
