package io.tidewater.control.plan;

import io.tidewater.control.state.StateDraft;
import io.tidewater.spi.cluster.Assignment;
import io.tidewater.spi.cluster.Member;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Gives a new epoch, on the same replicas, to each partition whose leader is down, restarted, leaving, slow or cut off. */
final class Failover {
    private static final int QUORUM = Ring.REPLICAS / 2 + 1;

    private final StateDraft draft;
    private final NodeEligibility nodes;
    private final Newcomers newcomers;
    private final PartitionWeights weights;
    private final Map<String, Long> weightsLed = new HashMap<>();

    Failover(StateDraft draft, NodeEligibility nodes, Newcomers newcomers) {
        this.newcomers = newcomers;
        this.draft = draft;
        this.nodes = nodes;
        this.weights = nodes.health().weights();
    }

    static Map<String, Integer> countLeaderships(StateDraft draft) {
        Map<String, Integer> led = new HashMap<>();
        for (StateDraft.Table table : draft.tables().values()) {
            for (int partition = 0; partition < table.size(); partition++) {
                led.merge(table.get(partition).leader(), 1, Integer::sum);
            }
        }
        return led;
    }

    /** Returns whether a partition still needs another leader. */
    @SuppressWarnings("IdentityHashMapUsage")
    boolean run() {
        boolean unresolved = false;
        // Keyed by identity, since partitions with equal assignments share one object.
        Map<Assignment, Optional<List<String>>> verdicts = new IdentityHashMap<>();
        for (StateDraft.Table table : draft.tables().values()) {
            Map<String, Integer> given = new HashMap<>();
            for (int partition = 0; partition < table.size(); partition++) {
                Assignment assignment = table.get(partition);
                Optional<List<String>> successors = verdicts.computeIfAbsent(assignment, this::successorsIfNeeded);
                if (successors.isEmpty()) {
                    continue;
                }
                long tableId = table.definition().id();
                Optional<String> next = successors.get().stream()
                        .min(Comparator.comparingLong(
                                weights.isHeavy(tableId, partition)
                                        ? id -> weightsLed().getOrDefault(id, 0L)
                                        : id -> given.getOrDefault(id, 0)));
                if (next.isPresent()) {
                    weightsLed().merge(next.get(), weights.of(tableId, partition), Long::sum);
                    given.merge(next.get(), 1, Integer::sum);
                    table.issueEpoch(partition, next.get(), assignment.replicas());
                }
                unresolved |= table.get(partition).epoch() == assignment.epoch();
            }
        }
        return unresolved;
    }

    /** By node. It is worked out when the first partition needs it. */
    private Map<String, Long> weightsLed() {
        if (weightsLed.isEmpty()) {
            draft.tables().forEach((tableId, table) -> {
                for (int partition = 0; partition < table.size(); partition++) {
                    weightsLed.merge(table.get(partition).leader(), weights.of(tableId, partition), Long::sum);
                }
            });
        }
        return weightsLed;
    }

    /** Empty if the leader can stay. Otherwise the equally good replicas to take over, of which there may be none. */
    private Optional<List<String>> successorsIfNeeded(Assignment assignment) {
        String leader = assignment.leader();
        boolean working =
                nodes.holdsEpoch(assignment) && !isCutOff(leader, assignment) && !hasBetterReplica(leader, assignment);
        if (working
                && draft.member(leader).state() == Member.State.UP
                && !nodes.health().isSlow(leader)) {
            return Optional.empty();
        }
        List<String> able = assignment.replicas().stream()
                .filter(id -> nodes.isLive(id) && reachesQuorum(id, assignment))
                .toList();
        if (working) {
            // A planned move must not turn a working partition into one that waits for a recovery.
            boolean recoverable = assignment.replicas().stream().allMatch(nodes::isLive)
                    || assignment.replicas().stream().filter(nodes::isCaughtUp).count() >= QUORUM;
            able = able.stream()
                    .filter(id -> recoverable && nodes.isStaying(id))
                    .filter(id -> draft.member(leader).state() != Member.State.UP || isQuicker(id, leader))
                    .toList();
        } else if (nodes.health().areNodesArriving()
                && assignment.replicas().stream().noneMatch(nodes::isCaughtUp)
                && !assignment.replicas().stream().allMatch(nodes::isLive)) {
            // After a restart of all, recovery needs every replica, and the last to arrive should get its share.
            able = List.of();
        }
        int best = able.stream().mapToInt(id -> fitness(id, assignment)).max().orElse(0);
        return Optional.of(
                able.stream().filter(id -> fitness(id, assignment) == best).toList());
    }

    /** Whether it would serve sooner than a slow leader does. Behind a leader whose work stands still, no follower may be able to catch up. */
    private boolean isQuicker(String nodeId, String leader) {
        Member.Work own = nodes.health().slowAt(nodeId);
        Member.Work leaders = nodes.health().slowAt(leader);
        return (nodes.isCaughtUp(nodeId) || leaders != Member.Work.ANSWERS)
                && (own == null || (own == Member.Work.ANSWERS && leaders != Member.Work.ANSWERS));
    }

    private int fitness(String nodeId, Assignment assignment) {
        return (isBlocked(nodeId, assignment) ? 0 : 128)
                + (nodes.isStaying(nodeId) ? 64 : 0)
                + (nodes.isCaughtUp(nodeId) ? 32 : 0)
                + (assignment.activeReplicas().contains(nodeId) ? 16 : 0)
                + (nodes.health().isSlow(nodeId) ? 0 : 8)
                + (nodes.isOnDuty(nodeId) ? 4 : 0)
                + (nodes.health().cpu(nodeId).saturated() ? 0 : 2)
                + (newcomers.isUntried(nodeId) ? 0 : 1);
    }

    private boolean isCutOff(String leader, Assignment assignment) {
        return assignment.replicas().stream().anyMatch(id -> nodes.health().areDisconnected(leader, id))
                && !reachesQuorum(leader, assignment);
    }

    /** Whether a broken link may keep the leader from recovering, while it would not keep another replica. */
    private boolean hasBetterReplica(String leader, Assignment assignment) {
        return isBlocked(leader, assignment)
                && assignment.replicas().stream()
                        .anyMatch(
                                id -> nodes.isLive(id) && reachesQuorum(id, assignment) && !isBlocked(id, assignment));
    }

    /** A recovery that does not reach a quorum that is caught up, as after a restart of all, must reach every replica. */
    private boolean isBlocked(String nodeId, Assignment assignment) {
        List<String> active = assignment.activeReplicas();
        return active.stream().anyMatch(id -> nodes.isLive(id) && nodes.health().areDisconnected(nodeId, id))
                && active.stream()
                                .filter(id ->
                                        nodes.isCaughtUp(id) && !nodes.health().areDisconnected(nodeId, id))
                                .count()
                        < QUORUM;
    }

    /** Whether this node could commit a start record. */
    private boolean reachesQuorum(String nodeId, Assignment assignment) {
        long reached = assignment.replicas().stream()
                .filter(id -> nodes.isLive(id) && !nodes.health().areDisconnected(nodeId, id))
                .count();
        return reached >= QUORUM;
    }
}
