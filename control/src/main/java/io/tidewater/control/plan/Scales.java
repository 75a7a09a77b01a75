package io.tidewater.control.plan;

import static java.util.Objects.requireNonNull;

import io.tidewater.control.plan.MoveBudget.Gain;
import io.tidewater.core.PartitionId;
import io.tidewater.spi.cluster.Assignment;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The weight that each node will lead once every partition is at home. A plan tries its moves here. */
final class Scales {
    /** A partition and its home, which lists the leader first. */
    static final class Item {
        final PartitionId id;
        final Assignment assignment;
        final long weight;
        final boolean heavy;
        List<String> home;

        /** What going there gains. */
        Gain gain = Gain.ORDER;

        Item(PartitionId id, Assignment assignment, long weight, boolean heavy) {
            this.id = id;
            this.assignment = assignment;
            this.weight = weight;
            this.heavy = heavy;
            this.home = Windows.ledBy(assignment.leader(), assignment.replicas());
        }

        String leader() {
            return home.getFirst();
        }

        boolean isAtHome() {
            return leader().equals(assignment.leader()) && home.containsAll(assignment.replicas());
        }
    }

    static final Comparator<Item> HEAVIEST_FIRST = Comparator.<Item>comparingLong(item -> -item.weight)
            .thenComparingLong(item -> item.id.tableId())
            .thenComparingInt(item -> item.id.partition());

    private static final class Node {
        final List<Item> items = new ArrayList<>();
        long led;
        long held;
    }

    private final Map<String, Node> nodes = new HashMap<>();

    void put(Item item, List<String> home) {
        item.home = home;
        home.forEach(nodeId -> node(nodeId).held += item.weight);
        node(item.leader()).items.add(item);
        node(item.leader()).led += item.weight;
    }

    void lift(Item item) {
        item.home.forEach(nodeId -> node(nodeId).held -= item.weight);
        node(item.leader()).items.remove(item);
        node(item.leader()).led -= item.weight;
    }

    long led(String nodeId) {
        return node(nodeId).led;
    }

    /** Of all replicas on these nodes. */
    long held(List<String> nodeIds) {
        return nodeIds.stream().mapToLong(nodeId -> node(nodeId).held).sum();
    }

    List<Item> items(String nodeId) {
        return node(nodeId).items;
    }

    long heaviest(String nodeId) {
        return items(nodeId).stream().mapToLong(item -> item.weight).max().orElse(0);
    }

    /** What each of these nodes leads if all is even. A partition that is heavier than that has a node to itself. */
    long level(Collection<String> nodeIds) {
        long total = nodeIds.stream().mapToLong(this::led).sum();
        int count = Math.max(1, nodeIds.size());
        List<Item> items = nodeIds.stream()
                .flatMap(nodeId -> items(nodeId).stream())
                .filter(item -> item.heavy)
                .sorted(HEAVIEST_FIRST)
                .toList();
        for (Item item : items) {
            if (count == 1 || item.weight <= total / count) {
                break;
            }
            total -= item.weight;
            count--;
        }
        return total / count;
    }

    /** It is least when all lead the same. */
    double sumOfSquares() {
        return nodes.values().stream()
                .mapToDouble(node -> (double) node.led * node.led)
                .sum();
    }

    private Node node(String nodeId) {
        return requireNonNull(nodes.computeIfAbsent(nodeId, _ -> new Node()));
    }
}
