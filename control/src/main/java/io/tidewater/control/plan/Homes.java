package io.tidewater.control.plan;

import io.tidewater.control.plan.Scales.Item;
import io.tidewater.control.state.StateDraft;
import io.tidewater.core.PartitionId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Says where the heavy partitions belong. That is where they are, until a node has been too full or too empty for some seconds and the
 * {@link Leveller} has a better plan. One leadership of the controller owns it. The next one sends the partitions that it finds
 * between two windows to the nearer.
 */
public final class Homes {
    /** Two periods of measurement. In the first, a load that begins has reached only some of the reports. */
    private static final long LASTING_MILLIS = 4_000;
    /** Each plan doubles that time, up to so often, so a load that wanders from one producer to the next is not chased. */
    private static final int MAX_DOUBLINGS = 4;

    private static final long FORGET_PLAN_MILLIS = 120_000;
    /** A move that has made no step for so long is given up. */
    private static final long STUCK_MILLIS = 20_000;

    private record Move(List<String> home, int epoch, long steppedAtMillis) {}

    private final Newcomers newcomers = new Newcomers();
    private final RingPressure pressure = new RingPressure();
    private Map<PartitionId, Move> moves = Map.of();
    private Map<PartitionId, List<String>> homes = Map.of();
    private Map<String, Long> unevenSinceMillis = Map.of();
    private int doublings;
    private long drainedAtMillis;

    /** The homes that weight has decided, each with its leader first. */
    Map<PartitionId, List<String>> decided() {
        return homes;
    }

    Newcomers newcomers() {
        return newcomers;
    }

    /** Returns whether some partition has a new home, or is on its way to one. */
    boolean review(NodeEligibility nodes, long nowMillis) {
        newcomers.note(nodes);
        boolean isPressed = pressure.review(nodes, nowMillis);
        newcomers.reviewTrials(nodes, isPressed, nowMillis);
        Windows windows = new Windows(nodes);
        Scales scales = new Scales();
        List<Item> items = weigh(nodes, windows, scales, nowMillis);
        List<List<String>> before = items.stream().map(item -> item.home).toList();
        if (nodes.health().weights().areKnown(nodes.draft().ring(), nowMillis)) {
            level(nodes, windows, scales, items, isPressed, nowMillis);
        }
        Map<PartitionId, List<String>> decided = new HashMap<>();
        Map<PartitionId, Move> underWay = new HashMap<>();
        boolean planned = false;
        for (int i = 0; i < items.size(); i++) {
            Item item = items.get(i);
            planned |= !item.home.equals(before.get(i));
            if (item.heavy || !item.isAtHome()) {
                decided.put(item.id, item.home);
            }
            if (item.heavy && !item.isAtHome()) {
                Move move = new Move(item.home, item.assignment.epoch(), nowMillis);
                Move last = moves.getOrDefault(item.id, move);
                underWay.put(item.id, last.home().equals(move.home()) && last.epoch() == move.epoch() ? last : move);
            }
        }
        boolean changed = planned || !underWay.isEmpty() || !decided.keySet().containsAll(homes.keySet());
        homes = decided;
        moves = underWay;
        return changed;
    }

    private List<Item> weigh(NodeEligibility nodes, Windows windows, Scales scales, long nowMillis) {
        PartitionWeights weights = nodes.health().weights();
        List<Item> items = new ArrayList<>();
        List<Item> homeless = new ArrayList<>();
        for (Map.Entry<Long, StateDraft.Table> table : nodes.draft().tables().entrySet()) {
            for (int partition = 0; partition < table.getValue().size(); partition++) {
                // A partition without rows costs a little too.
                Item item = new Item(
                        new PartitionId(table.getKey(), partition),
                        table.getValue().get(partition),
                        1 + weights.of(table.getKey(), partition),
                        weights.isHeavy(table.getKey(), partition));
                items.add(item);
                Move move = item.heavy ? moves.get(item.id) : null;
                if (move != null && canGoOn(move, nodes, windows, nowMillis)) {
                    scales.put(item, move.home());
                } else if (!item.heavy || windows.indexOf(item.home) != Windows.NONE) {
                    scales.put(item, item.home);
                } else {
                    homeless.add(item);
                }
            }
        }
        homeless.sort(Scales.HEAVIEST_FIRST);
        homeless.forEach(item -> scales.put(item, nearestWindow(item, nodes, windows, scales)));
        return items;
    }

    private static boolean canGoOn(Move move, NodeEligibility nodes, Windows windows, long nowMillis) {
        return nowMillis - move.steppedAtMillis() < STUCK_MILLIS
                && windows.indexOf(move.home()) != Windows.NONE
                && nodes.isStaying(move.home().getFirst())
                && nodes.isOnDuty(move.home().getFirst());
    }

    /** For a partition whose replicas are no window, since the ring has changed. It keeps its leader if it can. */
    private List<String> nearestWindow(Item item, NodeEligibility nodes, Windows windows, Scales scales) {
        List<String> replicas = item.assignment.replicas();
        List<List<String>> near = replicas.stream()
                .flatMap(nodeId -> windows.with(nodeId).stream())
                .map(windows::get)
                .toList();
        List<String> window = (near.isEmpty() ? windows.stream() : near.stream())
                .min(Comparator.<List<String>, Boolean>comparing(
                                set -> !set.stream().allMatch(nodes::isStaying))
                        .thenComparingInt(set -> Windows.distance(replicas, set))
                        .thenComparing(set -> !set.contains(item.leader()))
                        .thenComparingLong(scales::held))
                .orElseThrow();
        String leader = window.stream()
                .min(Comparator.<String, Boolean>comparing(id -> !id.equals(item.leader()))
                        .thenComparing(id -> !nodes.isOnDuty(id))
                        .thenComparing(newcomers::isOnTrial)
                        .thenComparingLong(scales::led))
                .orElseThrow();
        return Windows.ledBy(leader, window);
    }

    private void level(
            NodeEligibility nodes,
            Windows windows,
            Scales scales,
            List<Item> items,
            boolean isPressed,
            long nowMillis) {
        welcome(new Leveller(scales, windows, nodes, newcomers, isPressed), items, nowMillis);
        Leveller leveller = new Leveller(scales, windows, nodes, newcomers, isPressed);
        List<String> full = leveller.tooFull();
        List<String> empty = leveller.tooEmpty();
        Map<String, Long> since = Stream.concat(full.stream(), empty.stream())
                .collect(Collectors.toMap(id -> id, id -> unevenSinceMillis.getOrDefault(id, nowMillis)));
        unevenSinceMillis = since;
        doublings = nowMillis - drainedAtMillis > FORGET_PLAN_MILLIS ? 0 : doublings;
        boolean drains = full.stream()
                .anyMatch(id -> hasLasted(id, nodes.health().cpu(id).saturated() ? 0 : doublings, nowMillis));
        boolean fills = empty.stream().anyMatch(id -> hasLasted(id, doublings, nowMillis));
        if (isPressed && (drains || fills)) {
            List<List<String>> before = items.stream().map(item -> item.home).toList();
            double unevenness = scales.sumOfSquares();
            if (drains) {
                leveller.drain();
            }
            empty.forEach(leveller::fill);
            if (unevenness - scales.sumOfSquares() > leveller.leastGain()) {
                doublings = Math.min(doublings + 1, MAX_DOUBLINGS);
                drainedAtMillis = nowMillis;
                unevenSinceMillis = Map.of();
            } else {
                restore(scales, items, before);
            }
        }
        Set<String> giving = items.stream()
                .filter(item -> !item.leader().equals(item.assignment.leader()))
                .map(item -> item.assignment.leader())
                .collect(Collectors.toSet());
        for (String nodeId : nodes.draft().ring()) {
            if (nodes.health().cpu(nodeId).saturated()
                    && !giving.contains(nodeId)
                    && (drains || !full.contains(nodeId) || !(isPressed || nodes.isShortOfRoom(nodeId)))
                    && (!nodes.movesSparingly() || nodes.isFarBusierThanMost(nodeId))) {
                leveller.shed(nodeId);
            }
        }
    }

    /** A newcomer for which no partition fits is left to the other plans. One whose last step is still under way waits for that. */
    private void welcome(Leveller leveller, List<Item> items, long nowMillis) {
        leveller.arrived().forEach(newcomers::settle);
        if (!newcomers.isStepDue(nowMillis)) {
            return;
        }
        Set<String> taking = items.stream()
                .filter(item -> !item.leader().equals(item.assignment.leader()))
                .map(Item::leader)
                .collect(Collectors.toSet());
        for (String nodeId : leveller.arriving()) {
            if (newcomers.isOnTrial(nodeId)) {
                if (newcomers.takeSample(nodeId, nowMillis)) {
                    leveller.sample(nodeId);
                    newcomers.stepped(nowMillis);
                }
            } else if (taking.contains(nodeId) || leveller.step(nodeId)) {
                newcomers.stepped(nowMillis);
            } else {
                newcomers.settle(nodeId);
            }
        }
    }

    private boolean hasLasted(String nodeId, int timesDoubled, long nowMillis) {
        return nowMillis - unevenSinceMillis.getOrDefault(nodeId, nowMillis) >= LASTING_MILLIS << timesDoubled;
    }

    private static void restore(Scales scales, List<Item> items, List<List<String>> homes) {
        for (int i = 0; i < items.size(); i++) {
            if (!items.get(i).home.equals(homes.get(i))) {
                scales.lift(items.get(i));
                scales.put(items.get(i), homes.get(i));
            }
        }
    }
}
