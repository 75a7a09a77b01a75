package io.tidewater.control.plan;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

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
 * leaves changes only a few windows.
 */
final class Ring {
    static final int REPLICAS = 3;

    private Ring() {}

    /** Spreads each zone's nodes evenly around a new ring. */
    static List<String> arrange(List<String> nodeIds, NodeEligibility nodes) {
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

    /**
     * Adds a node, and changes no other node's order. The ring is a series of laps through the zones, in the order of their
     * names. The node fills a lap that lacks its zone, or else starts a new one, so equal zones end up in strict turns
     * in whatever order their nodes arrive.
     */
    static void insert(List<String> ring, String nodeId, NodeEligibility nodes) {
        int size = ring.size();
        String zone = nodes.zoneOf(nodeId);
        int start = Math.floorMod(nodeId.hashCode() * 0x9E3779B1, size);
        int newLapAt = -1;
        for (int i = start; i < start + size; i++) {
            String before = nodes.zoneOf(ring.get(i % size));
            String after = nodes.zoneOf(ring.get((i + 1) % size));
            if (lapsEnded(before, zone) + lapsEnded(zone, after) == lapsEnded(before, after)) {
                ring.add(i % size + 1, nodeId);
                return;
            }
            if (newLapAt < 0 && lapsEnded(before, after) == 1) {
                newLapAt = i % size + 1;
            }
        }
        ring.add(newLapAt, nodeId);
    }

    private static int lapsEnded(String zone, String nextZone) {
        return zone.compareTo(nextZone) >= 0 ? 1 : 0;
    }

    /** The window of each node, in ring order, with its head first. */
    static List<List<String>> windows(List<String> ring, NodeEligibility nodes) {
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
            windows.add(window);
        }
        level(windows, ring, nodes);
        return windows.stream().map(List::copyOf).toList();
    }

    /**
     * Where the zones do not alternate strictly, some nodes are followers in too many windows. Others of their zone
     * take over some of those.
     */
    private static void level(List<List<String>> windows, List<String> ring, NodeEligibility nodes) {
        Map<String, List<List<String>>> seats = new HashMap<>();
        ring.forEach(nodeId -> seats.put(nodeId, new ArrayList<>()));
        windows.forEach(window -> window.subList(1, REPLICAS)
                .forEach(nodeId -> requireNonNull(seats.get(nodeId)).add(window)));
        for (List<String> zone : ring.stream()
                .collect(groupingBy(nodes::zoneOf, TreeMap::new, toList()))
                .values()) {
            List<List<List<String>>> held =
                    zone.stream().map(id -> requireNonNull(seats.get(id))).toList();
            int total = held.stream().mapToInt(List::size).sum();
            // The first pass leaves nobody above the share rounded up, and the second nobody below it rounded down.
            for (int share : new int[] {Math.ceilDiv(total, zone.size()), total / zone.size()}) {
                for (int from = 0; from < zone.size(); from++) {
                    for (int step = 1; step < zone.size() && held.get(from).size() > share; step++) {
                        int to = (from + step) % zone.size();
                        passSeats(zone.get(from), held.get(from), zone.get(to), held.get(to), share);
                    }
                }
            }
        }
    }

    private static void passSeats(
            String from, List<List<String>> fromSeats, String to, List<List<String>> toSeats, int share) {
        for (int seat = fromSeats.size() - 1; seat >= 0 && fromSeats.size() > share && toSeats.size() < share; seat--) {
            List<String> window = fromSeats.get(seat);
            if (!window.contains(to)) {
                window.set(window.indexOf(from), to);
                toSeats.add(fromSeats.remove(seat));
            }
        }
    }
}
