package io.tidewater.control.plan;

import static io.tidewater.control.plan.PartitionWeights.NEGLIGIBLE_ROWS_PER_SECOND;

import io.tidewater.control.plan.Scales.Item;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Plans on the {@link Scales} how weight goes from the fullest nodes to those with room. A partition takes the nearest
 * home that has room, and nearest of all is one of its own followers. See journal/placing-by-weight.md.
 */
final class Leveller {
    /** A node is too full above this many times the level, and is then brought down to the goal. Noise stays between them. */
    private static final double FULL = 1.22;

    private static final double GOAL = 1.1;
    /** The same for one that has too little. */
    private static final double EMPTY = 0.6;

    private static final double FILLED = 0.9;
    /** A newcomer gets its share in so many. */
    private static final int STEPS = 4;
    /** A partition displaces only those of at most this share of its weight, so every chain of moves ends. */
    private static final double DISPLACED = 0.75;

    /** A filling copies no partition that shifts less than this share of its best one's weight for each copy. */
    private static final double WORTH_COPYING = 0.25;

    private record Offer(Item item, List<String> home, int distance) {
        double weightPerCopy() {
            return (double) item.weight / Math.max(1, distance);
        }
    }

    /** A machine that is no busier can take a step more and keep its room. */
    private static final int IDLE_PERCENT = 60;

    private final Scales scales;
    private final Windows windows;
    private final NodeEligibility nodes;
    /** The ring's nodes that may lead more, if they have the CPU. */
    private final List<String> fit;
    /** Those of them that have as much CPU to spare as most, or lead more than most. */
    private final List<String> able;

    private final Set<String> followers;
    private final Newcomers newcomers;
    private final boolean mayCopy;
    private final boolean isRingFull;
    /** Of the nodes that can be brought to it at once. */
    private final long level;
    /** The level once the nodes that are away are back, so that the first to return do not take the others' part. */
    private final long share;

    /** Unless it {@code mayCopy}, partitions go only to their own followers. */
    Leveller(Scales scales, Windows windows, NodeEligibility nodes, Newcomers newcomers, boolean mayCopy) {
        this.mayCopy = mayCopy;
        this.isRingFull = nodes.isRingFull();
        this.newcomers = newcomers;
        this.scales = scales;
        this.windows = windows;
        this.nodes = nodes;
        List<String> ring = nodes.draft().ring();
        followers = ring.stream().filter(nodes::mayGainReplicas).collect(Collectors.toSet());
        fit = ring.stream()
                .filter(id -> followers.contains(id) && nodes.isOnDuty(id))
                .toList();
        List<String> byCpu = fit.stream()
                .sorted(Comparator.comparingInt(id -> nodes.health().cpu(id).percent()))
                .toList();
        long mean = scales.level(fit);
        able = fit.stream()
                .filter(id -> scales.led(id) >= mean || nodes.hasCpuToTake(id, byCpu.get((byCpu.size() - 1) / 2)))
                .toList();
        List<String> settled =
                able.stream().filter(id -> !newcomers.contains(id)).toList();
        level = scales.level(settled.isEmpty() ? able : settled);
        share = Math.ceilDiv(scales.level(able) * fit.size(), ring.size());
    }

    List<String> tooFull() {
        return fit.stream()
                .filter(id -> mayGive(id) && scales.led(id) > limit(id, FULL))
                .toList();
    }

    List<String> tooEmpty() {
        return able.stream()
                .filter(id -> !newcomers.contains(id) && !nodes.isShortOfRoom(id))
                .filter(id -> scales.led(id) < EMPTY * share && share - scales.led(id) > NEGLIGIBLE_ROWS_PER_SECOND / 4)
                .toList();
    }

    /** The nodes of an overloaded ring that have CPU to spare, once its newcomers have their share. Rows differ in what they cost, so they may have their share all the same. */
    List<String> idleBesideFull() {
        if (!isRingFull
                || fit.stream().noneMatch(this::isOverloaded)
                || fit.stream().anyMatch(id -> newcomers.contains(id) && hasRoom(id))) {
            return List.of();
        }
        return fit.stream()
                .filter(id -> nodes.health().cpu(id).spare())
                .filter(id -> nodes.health().cpu(id).percent() <= IDLE_PERCENT)
                .toList();
    }

    private boolean isOverloaded(String nodeId) {
        return nodes.isFilledByRows(nodeId) && nodes.health().cpu(nodeId).saturated();
    }

    /** The newcomers that need no more steps. */
    List<String> arrived() {
        return fit.stream()
                .filter(newcomers::contains)
                .filter(id ->
                        share - scales.led(id) <= Math.max((1 - FILLED) * share, NEGLIGIBLE_ROWS_PER_SECOND / 4.0))
                .toList();
    }

    /** The newcomers that have the CPU for another. */
    List<String> arriving() {
        return able.stream().filter(newcomers::contains).filter(this::hasRoom).toList();
    }

    /**
     * Moves among full nodes only cost. Such a node may look empty because it takes so few of its rows. Only a newcomer that leads next
     * to nothing is full of other work, and still gets some.
     */
    private boolean hasRoom(String nodeId) {
        return !nodes.isFull(nodeId) || (newcomers.contains(nodeId) && 2 * scales.led(nodeId) < share);
    }

    /** In a full ring, a node that has room leads more than others because it takes all of its rows. */
    private boolean mayGive(String nodeId) {
        return !isRingFull || nodes.isShortOfRoom(nodeId);
    }

    /** Gives a newcomer one step toward its share. It returns false if no partition fits there any more. */
    boolean step(String nodeId) {
        long before = scales.led(nodeId);
        fill(nodeId, before + share / STEPS);
        return scales.led(nodeId) > before;
    }

    /**
     * Gives a newcomer the lightest partition of each table in the window that it heads, unless it leads one of that table already.
     * Those without rows come last, since they would run little of its code. It returns whether there was one.
     */
    boolean sample(String nodeId) {
        long before = scales.led(nodeId);
        List<String> window = windows.get(nodes.draft().ring().indexOf(nodeId));
        Set<Long> tableIds = new HashSet<>();
        scales.items(nodeId).forEach(item -> tableIds.add(item.id.tableId()));
        List<Item> offers = window.stream()
                .flatMap(donor -> scales.items(donor).stream())
                .filter(item -> item.isAtHome() && window.containsAll(item.home) && item.weight <= share / STEPS)
                .sorted(Comparator.<Item, Boolean>comparing(
                                item -> nodes.health().weights().of(item.id.tableId(), item.id.partition()) == 0)
                        .thenComparing(Scales.HEAVIEST_FIRST.reversed()))
                .toList();
        for (Item item : offers) {
            if (tableIds.add(item.id.tableId())) {
                scales.lift(item);
                scales.put(item, window);
            }
        }
        return scales.led(nodeId) > before;
    }

    /** A plan that gains less than moving a twentieth of the level is not worth its pause. */
    double leastGain() {
        return 2 * Math.pow(level / 20.0, 2);
    }

    /** Brings every node that gains from it down to the goal, as far as the sizes of the partitions allow. */
    void drain() {
        Queue<Item> lifted = new PriorityQueue<>(Scales.HEAVIEST_FIRST);
        fit.stream()
                .filter(id -> mayGive(id) && nodes.isWorthRelieving(id))
                .forEach(nodeId -> liftExcess(nodeId, Long.MAX_VALUE, lifted));
        while (!lifted.isEmpty()) {
            Item item = lifted.remove();
            long displaced = (long) (DISPLACED * item.weight);
            long goal = Math.max(goal(), (long) (GOAL * item.weight));
            List<List<String>> homes = homesFor(item).toList();
            Optional<List<String>> roomy = nearest(item, homes, id -> scales.led(id) + item.weight <= goal)
                    .or(() -> nearest(item, homes, id -> keptBeside(id, displaced) + item.weight <= goal));
            if (roomy.isPresent()) {
                scales.put(item, roomy.get());
                liftExcess(item.leader(), displaced, lifted);
            } else {
                long staying = scales.led(item.leader()) - level / 10;
                scales.put(
                        item,
                        homes.stream()
                                .filter(home -> scales.led(home.getFirst()) < staying)
                                .min(Comparator.<List<String>>comparingLong(home -> scales.led(home.getFirst()))
                                        .thenComparing(byDistanceOf(item)))
                                .orElse(item.home));
            }
        }
    }

    /** Brings the node up to its share, from nodes that keep theirs. */
    void fill(String nodeId) {
        fill(nodeId, Long.MAX_VALUE);
    }

    /** It takes the first partition that fits its share even if that is more than the limit. */
    private void fill(String nodeId, long limit) {
        long before = scales.led(nodeId);
        double best = 0;
        for (Offer offer : offersTo(nodeId, donor -> scales.led(donor) > share)) {
            Item item = offer.item();
            if ((scales.led(nodeId) == before || scales.led(nodeId) + item.weight <= limit)
                    && scales.led(nodeId) < (offer.distance() == 0 ? share : FILLED * share)
                    && (offer.distance() == 0 || offer.weightPerCopy() >= WORTH_COPYING * best)
                    && scales.led(nodeId) + item.weight <= GOAL * share
                    && scales.led(item.leader()) - item.weight >= FILLED * share) {
                scales.lift(item);
                scales.put(item, offer.home());
                best = Math.max(best, offer.weightPerCopy());
            }
        }
    }

    /** Gives the node one step more, whatever it leads, from nodes that are full. Each of them gives one partition, or a step. */
    void relieveBy(String nodeId) {
        Map<String, Long> given = new HashMap<>();
        long taken = 0;
        double best = 0;
        for (Offer offer : offersTo(nodeId, this::isOverloaded)) {
            Item item = offer.item();
            long fromDonor = given.getOrDefault(item.leader(), 0L);
            if (item.isAtHome()
                    && item.weight <= share / 2
                    && offer.weightPerCopy() >= WORTH_COPYING * best
                    && (taken == 0 || taken + item.weight <= share / STEPS)
                    && (fromDonor == 0 || fromDonor + item.weight <= scales.led(item.leader()) / STEPS)) {
                given.put(item.leader(), fromDonor + item.weight);
                taken += item.weight;
                best = Math.max(best, offer.weightPerCopy());
                scales.lift(item);
                scales.put(item, offer.home());
            }
        }
    }

    /** First those that the node follows, and then the heaviest for each copy. */
    private List<Offer> offersTo(String nodeId, Predicate<String> isDonor) {
        return fit.stream()
                .filter(isDonor)
                .flatMap(donor -> scales.items(donor).stream())
                .filter(item -> item.heavy)
                .flatMap(item -> homesFor(item, nodeId).min(byDistanceOf(item)).stream()
                        .map(home -> new Offer(item, home, Windows.distance(item.assignment.replicas(), home))))
                .sorted(Comparator.<Offer, Boolean>comparing(offer -> offer.distance() > 0)
                        .thenComparingDouble(offer -> -offer.weightPerCopy())
                        .thenComparing(Offer::item, Scales.HEAVIEST_FIRST))
                .toList();
    }

    /**
     * A machine without CPU to spare is too full whatever it leads. It gives a step of that to followers that have some, or all
     * if it is robbed. It copies nothing, which would cost it more.
     */
    void shed(String nodeId) {
        long step = scales.led(nodeId) / (nodes.movesSparingly() ? SlowStart.SPARING_STEPS : SlowStart.SMALL_STEPS);
        boolean isRobbed = nodes.isRobbed(nodeId);
        long goal = isRobbed
                ? 0
                : scales.led(nodeId)
                        - Math.max(step, nodes.movesSparingly() ? Math.ceilDiv(share, SlowStart.SPARING_STEPS) : 1);
        long room =
                isRobbed ? Long.MAX_VALUE : limit(0, level + scales.led(nodeId) / Math.max(1, able.size() - 1), FULL);
        List<Item> items =
                scales.items(nodeId).stream().sorted(Scales.HEAVIEST_FIRST).toList();
        for (Item item : items) {
            long excess = scales.led(nodeId) - goal;
            if (excess > 0 && (item.weight <= 2 * excess || item == items.getLast())) {
                item.assignment.replicas().stream()
                        .filter(id -> fit.contains(id) && nodes.health().cpu(id).spare() && !newcomers.isUntried(id))
                        .filter(id -> nodes.hasCpuToTake(id, nodeId) && scales.led(id) + item.weight <= room)
                        .min(Comparator.comparingLong(scales::led))
                        .ifPresent(follower -> {
                            scales.lift(item);
                            scales.put(item, Windows.ledBy(follower, item.assignment.replicas()));
                        });
            }
        }
    }

    /** Lifts the fewest partitions that bring the node to the goal. Its heaviest stays. */
    private void liftExcess(String nodeId, long maxWeight, Collection<Item> lifted) {
        long goal = limit(nodeId, GOAL);
        if (scales.led(nodeId) <= goal) {
            return;
        }
        List<Item> items = scales.items(nodeId).stream()
                .sorted(Scales.HEAVIEST_FIRST)
                .skip(1)
                .filter(item -> item.heavy && item.weight <= maxWeight)
                .toList();
        for (int i = 0; i < items.size() && scales.led(nodeId) > goal; i++) {
            if (i + 1 == items.size() || scales.led(nodeId) - items.get(i + 1).weight > goal) {
                scales.lift(items.get(i));
                lifted.add(items.get(i));
            }
        }
    }

    private long keptBeside(String nodeId, long displaced) {
        return scales.items(nodeId).stream()
                .filter(item -> !item.heavy || item.weight > displaced)
                .mapToLong(item -> item.weight)
                .sum();
    }

    private Optional<List<String>> nearest(Item item, List<List<String>> homes, Predicate<String> fits) {
        return homes.stream()
                .filter(home -> fits.test(home.getFirst()))
                .min(byDistanceOf(item).thenComparingLong(home -> scales.led(home.getFirst())));
    }

    /** A change of leader counts less than a copied replica. A home without the present leader takes two such changes. */
    private static Comparator<List<String>> byDistanceOf(Item item) {
        return Comparator.<List<String>>comparingInt(home -> Windows.distance(item.assignment.replicas(), home))
                .thenComparing(home -> !home.getFirst().equals(item.assignment.leader()))
                .thenComparing(home -> !home.contains(item.assignment.leader()));
    }

    private Stream<List<String>> homesFor(Item item) {
        return fit.stream()
                .filter(id -> !newcomers.contains(id) || id.equals(item.leader()))
                .flatMap(nodeId -> homesFor(item, nodeId));
    }

    /** A partition can copy replicas only while all that it has are running. */
    private Stream<List<String>> homesFor(Item item, String leader) {
        List<String> replicas = item.assignment.replicas();
        if (!leader.equals(item.assignment.leader())
                && !(hasRoom(leader) && nodes.hasCpuToTake(leader, item.assignment.leader()))) {
            return Stream.empty();
        }
        // Its own replicas need be no window, since the ring may have grown.
        return Stream.concat(
                        windows.with(leader).stream().map(windows::get),
                        Stream.of(item.home).filter(own -> own.contains(leader)))
                .filter(window -> window.containsAll(item.home)
                        || (mayCopy
                                && followers.containsAll(window)
                                && replicas.stream().allMatch(nodes::isLive)))
                .map(window -> Windows.ledBy(leader, window));
    }

    private long goal() {
        return limit(0, level, GOAL);
    }

    private long limit(String nodeId, double ratio) {
        return limit(scales.heaviest(nodeId), level, ratio);
    }

    private static long limit(long heaviest, long level, double ratio) {
        long base = Math.max(heaviest, level);
        return base + (long) ((ratio - 1) * Math.max((double) base, NEGLIGIBLE_ROWS_PER_SECOND / (FULL - 1)));
    }
}
