package io.tidewater.control.plan;

import io.tidewater.control.plan.MoveBudget.Gain;
import io.tidewater.control.state.StateDraft;
import io.tidewater.core.PartitionId;
import io.tidewater.spi.cluster.Assignment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * One round of moves toward the homes that {@link Homes} and {@link TargetPlacement} give. This one mechanism re-replicates, drains, fills new nodes and hands
 * leaderships back. A partition takes one step in a round: it swaps one replica, or changes its leader.
 */
final class Balancer {
    /** A node takes part in about this many moves in a round, since each pauses a partition for a recovery. */
    static final int MAX_MOVES_PER_NODE = 128;

    private record Swap(String outgoing, String incoming, List<String> replicas) {}

    /** A partition that is not at home. */
    private record Move(
            StateDraft.Table table,
            int partition,
            List<String> home,
            boolean isWeighed,
            Gain gain,
            double weightPerEpoch) {}

    private final StateDraft draft;
    private final MoveBudget budget;
    private final NodeEligibility nodes;
    private final Newcomers newcomers;
    private final Set<String> ring;
    private final Map<String, Integer> moves = new HashMap<>();
    private final SlowStart leaderships;
    private final SlowStart replicas;

    Balancer(StateDraft draft, NodeEligibility nodes, Newcomers newcomers, MoveBudget budget) {
        this.budget = budget;
        this.newcomers = newcomers;
        this.draft = draft;
        this.nodes = nodes;
        this.ring = new HashSet<>(draft.ring());
        int partitions = draft.tables().values().stream()
                .mapToInt(StateDraft.Table::size)
                .sum();
        int leastStep = nodes.movesSparingly() ? Math.ceilDiv(partitions, SlowStart.SPARING_STEPS * ring.size()) : 0;
        leaderships = new SlowStart(1);
        replicas = new SlowStart(Ring.REPLICAS * leastStep);
        for (StateDraft.Table table : draft.tables().values()) {
            for (int partition = 0; partition < table.size(); partition++) {
                leaderships.has(table.get(partition).leader());
                table.get(partition).replicas().forEach(replicas::has);
            }
        }
    }

    /** Repairs come first. The budget then goes to the moves that shift most weight for each epoch. Returns how far the placement was from its homes. */
    PlacementPlanner.Spread run(Map<PartitionId, Scales.Item> weighed, boolean movesLight) {
        List<Move> away = findMoves(weighed);
        boolean replicasAway = false;
        for (Move move : away) {
            Assignment before = move.table().get(move.partition());
            boolean isRepair = !ring.containsAll(before.replicas());
            replicasAway |= !move.home().containsAll(before.replicas())
                    && (isRepair || move.gain() != Gain.ORDER || budget.allows(Gain.ORDER));
            if (!isRepair && !(budget.allows(move.gain()) && (movesLight || move.isWeighed()))) {
                continue;
            }
            step(move.table(), move.partition(), move.home(), move.isWeighed() && !isRepair);
            Assignment after = move.table().get(move.partition());
            if (after.epoch() == before.epoch()) {
                continue;
            }
            if (isRepair) {
                budget.noteRepair();
            } else {
                budget.spend(
                        move.gain(),
                        after.replicas().equals(before.replicas()) ? MoveBudget.LEADER_PRICE : MoveBudget.COPY_PRICE);
            }
        }
        if (replicasAway) {
            return PlacementPlanner.Spread.REPLICAS_AWAY;
        }
        return away.isEmpty() ? PlacementPlanner.Spread.EVEN : PlacementPlanner.Spread.WAITING;
    }

    private List<Move> findMoves(Map<PartitionId, Scales.Item> weighed) {
        List<StateDraft.Table> tables = List.copyOf(draft.tables().values());
        TargetPlacement targets = new TargetPlacement(
                tables, new Windows(nodes), weighed, nodes.health().weights().haveWeight());
        boolean isRingFull = nodes.isRingFull();
        List<Move> repairs = new ArrayList<>();
        List<Move> others = new ArrayList<>();
        for (int index = 0; index < tables.size(); index++) {
            StateDraft.Table table = tables.get(index);
            for (int partition = 0; partition < table.size(); partition++) {
                Assignment assignment = table.get(partition);
                List<String> home = targets.of(index, partition);
                int epochs = Windows.distance(assignment.replicas(), home)
                        + (home.getFirst().equals(assignment.leader()) ? 0 : 1);
                if (epochs > 0) {
                    PartitionId id = new PartitionId(table.definition().id(), partition);
                    Scales.Item item = weighed.get(id);
                    Gain gain = item == null ? gainByCount(id, assignment, home, isRingFull) : item.gain;
                    double weight = 1 + nodes.health().weights().of(id.tableId(), partition);
                    (ring.containsAll(assignment.replicas()) ? others : repairs)
                            .add(new Move(table, partition, home, item != null, gain, weight / epochs));
                }
            }
        }
        others.sort(Comparator.comparing(Move::gain)
                .thenComparing(move -> !move.isWeighed())
                .thenComparingDouble(move -> -move.weightPerEpoch()));
        repairs.addAll(others);
        return repairs;
    }

    /** Leaderships go home at once while every node is needed, as in a small cluster. */
    private Gain gainByCount(PartitionId id, Assignment assignment, List<String> home, boolean isRingFull) {
        List<String> holders = assignment.replicas();
        boolean relieves = home.containsAll(holders)
                ? !nodes.movesSparingly() || (!isRingFull && newcomers.areNeeded())
                : nodes.countZones(holders) < nodes.countZones(home)
                        || (!isRingFull && holders.stream().anyMatch(nodes::isShortOfDisk));
        return relieves
                        || (nodes.isShortOfRoom(assignment.leader())
                                && !nodes.isShortOfRoom(home.getFirst())
                                && nodes.health().weights().carriesLoad(id.tableId(), id.partition()))
                ? Gain.RELIEF
                : Gain.ORDER;
    }

    private void step(StateDraft.Table table, int partition, List<String> home, boolean isWeighed) {
        Assignment assignment = table.get(partition);
        String head = home.getFirst();
        if (!home.containsAll(assignment.replicas())) {
            moveReplica(table, partition, home, isWeighed);
        }
        if (table.get(partition).epoch() != assignment.epoch()
                || head.equals(assignment.leader())
                || !assignment.replicas().contains(head)) {
            return;
        }
        // The two leaders are a quorum. The third may well be down or behind, which is often why the leader is too
        // full.
        boolean isRecoverable = isWeighed
                ? nodes.isLive(assignment.leader())
                : home.containsAll(assignment.replicas())
                        && assignment.replicas().stream().allMatch(nodes::isCaughtUp);
        if (isRecoverable && mayLead(head, assignment, isWeighed)) {
            leaderships.gains(head);
            table.issueEpoch(partition, head, assignment.replicas());
        }
    }

    /** Whether the node may take this leadership. If so, the move is counted toward its limit. */
    private boolean mayLead(String nodeId, Assignment assignment, boolean isWeighed) {
        return assignment.isActive()
                && mayGainLeadership(nodeId, assignment, isWeighed)
                && assignment.replicas().stream().noneMatch(id -> nodes.health().areDisconnected(nodeId, id))
                && (nodes.isRobbed(assignment.leader()) || reserve(nodeId, assignment.leader()));
    }

    private void moveReplica(StateDraft.Table table, int partition, List<String> home, boolean isWeighed) {
        Assignment assignment = table.get(partition);
        if (assignment.activeReplicas().isEmpty() && !ring.containsAll(assignment.replicas())) {
            // Nothing can have been written yet, so the whole set may change at once.
            home.stream().filter(nodes::isStaying).findFirst().ifPresent(id -> table.issueEpoch(partition, id, home));
            return;
        }
        List<Swap> swaps = new ArrayList<>();
        for (String outgoing : assignment.replicas()) {
            for (String incoming : home) {
                if (!home.contains(outgoing) && !assignment.replicas().contains(incoming)) {
                    List<String> after = assignment.replicas().stream()
                            .map(id -> id.equals(outgoing) ? incoming : id)
                            .toList();
                    swaps.add(new Swap(outgoing, incoming, after));
                }
            }
        }
        swaps.stream()
                .filter(swap -> isSafe(swap, assignment, isWeighed))
                .max(Comparator.<Swap, Long>comparing(swap -> nodes.countZones(swap.replicas()))
                        .thenComparing(swap -> !ring.contains(swap.outgoing()))
                        .thenComparing(swap -> !swap.outgoing().equals(assignment.leader()))
                        .thenComparing(swap -> swap.incoming().equals(home.getFirst())))
                .ifPresent(swap -> {
                    String leader = leaderAfter(swap, assignment, home.getFirst(), isWeighed);
                    if (reserve(swap.incoming(), leader)) {
                        replicas.gains(swap.incoming());
                        if (!leader.equals(assignment.leader())) {
                            leaderships.gains(leader);
                        }
                        table.issueEpoch(partition, leader, swap.replicas());
                    }
                });
    }

    /**
     * The replicas that stay must be caught up: they are the quorum of the old set and of the new. One that is gone for
     * good cannot be waited for. One that runs is not given up for a set with a broken link. A move that is only for balance
     * also keeps the partition in as many zones, and goes to a fuller disk only to gain one.
     */
    private boolean isSafe(Swap swap, Assignment assignment, boolean isWeighed) {
        if (!nodes.isStaying(swap.incoming()) || !nodes.health().isSteady(swap.incoming())) {
            return false;
        }
        List<String> staying = assignment.replicas().stream()
                .filter(id -> !id.equals(swap.outgoing()))
                .toList();
        if (!ring.contains(swap.outgoing()) && staying.stream().anyMatch(nodes::isGone)) {
            return staying.stream().allMatch(id -> nodes.isLive(id) || nodes.isGone(id));
        }
        if (!staying.stream().allMatch(nodes::isCaughtUp)
                || (nodes.isLive(swap.outgoing()) && !areLinked(swap.replicas()))) {
            return false;
        }
        return !ring.contains(swap.outgoing())
                || (assignment.isActive()
                        && isFitToFollow(swap.incoming())
                        && (isWeighed || replicas.allows(swap.incoming()))
                        && nodes.countZones(swap.replicas())
                                >= nodes.countZones(assignment.replicas()) + (fillsFullerDisk(swap) ? 1 : 0));
    }

    /** A moved replica brings its rows that are not durable yet, and they need room on the new disk. */
    private boolean fillsFullerDisk(Swap swap) {
        return nodes.health().usage(swap.incoming()).backlogPercent()
                > Math.max(
                        Autoscaler.FULL_BACKLOG_PERCENT,
                        nodes.health().usage(swap.outgoing()).backlogPercent());
    }

    private boolean areLinked(List<String> nodeIds) {
        return nodeIds.stream()
                .allMatch(
                        id -> nodeIds.stream().noneMatch(other -> nodes.health().areDisconnected(id, other)));
    }

    private String leaderAfter(Swap swap, Assignment assignment, String head, boolean isWeighed) {
        List<String> holders = swap.replicas().stream()
                .filter(id -> !id.equals(swap.incoming()) && nodes.isLive(id))
                .toList();
        if (holders.contains(head) && mayGainLeadership(head, assignment, isWeighed)) {
            return head;
        }
        if (holders.contains(assignment.leader())) {
            return assignment.leader();
        }
        return holders.stream()
                .max(Comparator.comparing(nodes::isStaying).thenComparing(id -> !newcomers.isUntried(id)))
                .orElse(swap.incoming());
    }

    private boolean mayGainLeadership(String nodeId, Assignment assignment, boolean isWeighed) {
        return isFitToFollow(nodeId)
                && nodes.isOnDuty(nodeId)
                && nodes.hasCpuToTake(nodeId, assignment.leader())
                && (isWeighed || allowsOneMore(nodeId));
    }

    /** Of the moves by count. Those by weight are planned in steps. A large cluster's node takes all in one round, once it has been tried. */
    private boolean allowsOneMore(String nodeId) {
        if (nodes.movesSparingly()) {
            return !newcomers.isUntried(nodeId);
        }
        return nodes.health().cpu(nodeId).isBusy() ? leaderships.allowsSmallStep(nodeId) : leaderships.allows(nodeId);
    }

    private boolean isFitToFollow(String nodeId) {
        return nodes.mayGainReplicas(nodeId) && nodes.isCaughtUp(nodeId);
    }

    private boolean reserve(String nodeId, String otherId) {
        if (Math.max(moves.getOrDefault(nodeId, 0), moves.getOrDefault(otherId, 0)) >= MAX_MOVES_PER_NODE) {
            return false;
        }
        moves.merge(nodeId, 1, Integer::sum);
        moves.merge(otherId, 1, Integer::sum);
        return true;
    }
}
