package io.tidewater.control.plan;

import io.tidewater.control.plan.MoveBudget.Gain;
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

    /** A full ring cannot wait as long for its idle nodes. */
    private static final int IDLE_DOUBLINGS = 2;

    private static final long FORGET_PLAN_MILLIS = 120_000;
    /** A move that has made no step for so long is given up. */
    private static final long STUCK_MILLIS = 20_000;

    private record Move(List<String> home, Gain gain, int epoch, long steppedAtMillis) {}

    private final Newcomers newcomers;
    private final MoveBudget budget;
    private Map<PartitionId, Move> moves = Map.of();
    private Map<PartitionId, Item> homes = Map.of();
    private Map<String, Long> unevenSinceMillis = Map.of();
    private int doublings;
    private long drainedAtMillis;

    public Homes(MoveBudget budget, long nowMillis) {
        this.newcomers = new Newcomers(nowMillis);
        this.budget = budget;
    }

    MoveBudget budget() {
        return budget;
    }

    /** The partitions whose homes weight has decided. */
    Map<PartitionId, Item> decided() {
        return homes;
    }

    Newcomers newcomers() {
        return newcomers;
    }

    /** Returns whether some partition has a new home, or is on its way to one. */
    boolean review(NodeEligibility nodes, long nowMillis) {
        newcomers.note(nodes, nowMillis);
        Windows windows = new Windows(nodes);
        Scales scales = new Scales();
        List<Item> items = weigh(nodes, windows, scales, nowMillis);

        if (nodes.health().weights().areKnown(nodes.draft().ring(), nowMillis)) {
            level(nodes, windows, scales, items, nowMillis);
        }
        Map<PartitionId, Item> decided = new HashMap<>();
        Map<PartitionId, Move> underWay = new HashMap<>();
        for (Item item : items) {
            if (item.heavy || !item.isAtHome()) {
                decided.put(item.id, item);
            }
            // A move for order is planned anew whenever the budget allows one.
            if (item.heavy && !item.isAtHome() && item.gain != Gain.ORDER) {
                Move move = new Move(item.home, item.gain, item.assignment.epoch(), nowMillis);
                Move last = moves.getOrDefault(item.id, move);
                underWay.put(item.id, last.home().equals(move.home()) && last.epoch() == move.epoch() ? last : move);
            }
        }
        boolean changed =
                !items.stream().allMatch(Item::isAtHome) || !decided.keySet().containsAll(homes.keySet());
        homes = decided;
        moves = underWay;
        return changed;
    }

    private List<Item> weigh(NodeEligibility nodes, Windows windows, Scales scales, long nowMillis) {
        PartitionWeights weights = nodes.health().weights();
        List<Item> items = new ArrayList<>();
        List<Item> homeless = new ArrayList<>();
        Set<String> ring = Set.copyOf(nodes.draft().ring());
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
                if (move != null && canGoOn(move, nodes, nowMillis)) {
                    item.gain = move.gain();
                    scales.put(item, move.home());
                } else if (!item.heavy || windows.indexOf(item.home) != Windows.NONE) {
                    scales.put(item, item.home);
                } else if (!ring.containsAll(item.home)
                        || nodes.countZones(item.home) < nodes.countZones(windows.get(0))) {
                    item.gain = Gain.RELIEF;
                    homeless.add(item);
                } else if (budget.allows(Gain.ORDER)) {
                    homeless.add(item);
                } else {
                    scales.put(item, item.home);
                }
            }
        }
        homeless.sort(Scales.HEAVIEST_FIRST);
        homeless.forEach(item -> scales.put(item, nearestWindow(item, nodes, windows, scales)));
        return items;
    }

    private static boolean canGoOn(Move move, NodeEligibility nodes, long nowMillis) {
        return nowMillis - move.steppedAtMillis() < STUCK_MILLIS
                && nodes.draft().ring().containsAll(move.home())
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
                        .thenComparing(newcomers::isUntried)
                        .thenComparingLong(scales::led))
                .orElseThrow();
        return Windows.ledBy(leader, window);
    }

    private void level(NodeEligibility nodes, Windows windows, Scales scales, List<Item> items, long nowMillis) {
        boolean needsAll = newcomers.areNeeded();
        Gain ofWelcome = needsAll ? Gain.RELIEF : Gain.ORDER;
        Leveller host = new Leveller(scales, windows, nodes, newcomers, needsAll);
        host.arrived().forEach(newcomers::settle);
        plan(ofWelcome, items, () -> welcome(host, items, needsAll, nowMillis));

        Leveller leveller = new Leveller(scales, windows, nodes, newcomers, true);
        List<String> full = leveller.tooFull().stream()
                .filter(id -> needsAll ? nodes.isWorthRelieving(id) : nodes.isShortOfRoom(id))
                .toList();
        List<String> empty = needsAll ? leveller.tooEmpty() : List.of();
        List<String> idle = leveller.idleBesideFull();
        Map<String, Long> since = Stream.of(full, empty, idle)
                .flatMap(List::stream)
                .distinct()
                .collect(Collectors.toMap(id -> id, id -> unevenSinceMillis.getOrDefault(id, nowMillis)));
        unevenSinceMillis = since;
        doublings = nowMillis - drainedAtMillis > FORGET_PLAN_MILLIS ? 0 : doublings;
        boolean drains = full.stream()
                .anyMatch(id -> hasLasted(id, nodes.health().cpu(id).saturated() ? 0 : doublings, nowMillis));
        boolean fills = empty.stream().anyMatch(id -> hasLasted(id, doublings, nowMillis));
        if (drains || fills) {
            plan(Gain.RELIEF, items, () -> even(leveller, scales, items, drains, empty, nowMillis));
        }
        if (unevenSinceMillis.equals(since)
                && idle.stream().anyMatch(id -> hasLasted(id, Math.min(doublings, IDLE_DOUBLINGS), nowMillis))) {
            plan(Gain.RELIEF, items, () -> {
                idle.forEach(leveller::relieveBy);
                notePlan(nowMillis);
            });
        }
        Set<String> giving = items.stream()
                .filter(item -> !item.leader().equals(item.assignment.leader()))
                .map(item -> item.assignment.leader())
                .collect(Collectors.toSet());
        for (String nodeId : nodes.draft().ring()) {
            if (nodes.health().cpu(nodeId).saturated()
                    && !giving.contains(nodeId)
                    && (drains || !full.contains(nodeId))
                    && (!nodes.movesSparingly() || nodes.isFarBusierThanMost(nodeId))) {
                Gain gain = !nodes.movesSparingly() || nodes.isShortOfRoom(nodeId) ? Gain.RELIEF : Gain.SPEED;
                plan(gain, items, () -> leveller.shed(nodeId));
            }
        }
    }

    /** Makes the plan only if the budget allows its moves now, since its reason may have passed by the time that it does. */
    private void plan(Gain gain, List<Item> items, Runnable planning) {
        if (budget.allowsPlanFor(gain)) {
            List<List<String>> before = homesOf(items);
            planning.run();
            for (int i = 0; i < items.size(); i++) {
                if (!items.get(i).home.equals(before.get(i))) {
                    items.get(i).gain = gain;
                }
            }
        }
    }

    private void even(
            Leveller leveller, Scales scales, List<Item> items, boolean drains, List<String> empty, long nowMillis) {
        List<List<String>> before = homesOf(items);
        double unevenness = scales.sumOfSquares();
        if (drains) {
            leveller.drain();
        }
        empty.forEach(leveller::fill);
        if (unevenness - scales.sumOfSquares() > leveller.leastGain()) {
            notePlan(nowMillis);
        } else {
            restore(scales, items, before);
        }
    }

    private void notePlan(long nowMillis) {
        doublings = Math.min(doublings + 1, MAX_DOUBLINGS);
        drainedAtMillis = nowMillis;
        unevenSinceMillis = Map.of();
    }

    private static List<List<String>> homesOf(List<Item> items) {
        return items.stream().map(item -> item.home).toList();
    }

    /**
     * A newcomer for which no partition fits is left to the other plans. One whose last step is still under way waits for that. One that
     * is not needed yet begins with a sample.
     */
    private void welcome(Leveller leveller, List<Item> items, boolean isNeeded, long nowMillis) {
        if (!newcomers.isStepDue(nowMillis)) {
            return;
        }
        Set<String> taking = items.stream()
                .filter(item -> !item.leader().equals(item.assignment.leader()))
                .map(Item::leader)
                .collect(Collectors.toSet());
        for (String nodeId : leveller.arriving()) {
            if (taking.contains(nodeId)
                    || (!isNeeded && newcomers.isUntried(nodeId) && leveller.sample(nodeId))
                    || leveller.step(nodeId)) {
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
