package io.tidewater.control.plan;

import io.tidewater.control.state.StateDraft;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.table.TableDefinition;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Changes a draft toward where things should be. Each step looks only at the present, so any leader can take it up. */
public final class PlacementPlanner {
    public static final int REPLICAS = Ring.REPLICAS;

    public enum Spread {
        EVEN,
        /** Only leaders are away, or replicas whose moves the budget puts off. */
        WAITING,
        REPLICAS_AWAY
    }

    private final StateDraft draft;
    private final NodeEligibility nodes;
    private final LogNodeSelector logNodeSelector;

    /** {@code logNodes} is how many the ring has at least, if the cluster has them, or 0 for the default. */
    public PlacementPlanner(StateDraft draft, ObservedHealth health, int logNodes) {
        this.draft = draft;
        this.nodes = new NodeEligibility(draft, health);
        this.logNodeSelector = new LogNodeSelector(draft, nodes, logNodes);
    }

    /** Makes the ring if there is none, which needs three ingest nodes. It returns whether there is one now. */
    public boolean ensureRing() {
        return logNodeSelector.ensure(nodes::isStaying);
    }

    /** Makes the ring if there is none, of ingest nodes whatever their health. */
    public void ensureRingOfAll() {
        logNodeSelector.ensure(nodeId -> draft.member(nodeId).roles().contains(Member.Role.INGEST));
    }

    /** Adds the listed nodes that the ring has places for, and takes out those that are lost or draining while three others remain. */
    public void maintainRing(
            Autoscaler autoscaler, Homes homes, WeakNodes weakNodes, Predicate<String> isListed, long nowMillis) {
        logNodeSelector.maintain(autoscaler.resizeRing(nodes, homes.newcomers(), nowMillis), isListed);
        for (String nodeId : weakNodes.toReplace(nodes, nowMillis)) {
            if (weakNodes.mayReplaceOneOf(draft.ring().size(), nowMillis)
                    && logNodeSelector.replaceBySpare(nodeId, isListed)) {
                weakNodes.noteReplaced(nowMillis);
            }
        }
    }

    public void beginRound(MoveBudget budget, long nowMillis) {
        budget.beginRound(nodes, nowMillis);
    }

    /** Chooses the readers, the hubs and the owners of shards. Unless it {@code isRound}, it only replaces those that have gone. */
    public void assignReads(ReadRoles roles, boolean isRound, long nowMillis) {
        roles.assign(nodes, Math.min(logNodeSelector.idleSize(), draft.members().size()), isRound, nowMillis);
    }

    /**
     * Assigns a new table's partitions round robin along the ring. The remainder goes to the nodes that lead fewest.
     * Each partition is led by the first node of its window that is on duty.
     */
    public void placeTable(TableDefinition table) {
        Map<String, Integer> led = Failover.countLeaderships(draft);
        List<List<String>> windows = Ring.windows(draft.ring(), nodes).stream()
                .sorted(Comparator.comparing(window -> led.getOrDefault(window.getFirst(), 0)))
                .map(window -> window.stream()
                        .sorted(Comparator.comparing(nodeId -> !nodes.isOnDuty(nodeId)))
                        .toList())
                .toList();
        draft.addTable(
                table,
                IntStream.range(0, table.partitionCount())
                        .mapToObj(partition -> windows.get(partition % windows.size()))
                        .toList(),
                chooseCommitter().orElse(draft.ring().getFirst()));
    }

    /** Takes cold and slow members off duty, and gradually brings back those that are neither. */
    public void assignDuties() {
        new DutyPlanner(
                        draft.members(),
                        nodes.health(),
                        draft.reads().readers().isEmpty(),
                        draft.metadata().featureLevel() >= 7)
                .run();
    }

    /** Replaces the leaders and committers that cannot go on. It returns whether some are left to try again. */
    public boolean failOver(Homes homes) {
        boolean unresolved = new Failover(draft, nodes, homes.newcomers()).run();
        for (StateDraft.Table table : draft.tables().values()) {
            Member committer = draft.members().get(table.committer());
            Member before = draft.base().members().get(table.committer());
            boolean restarted = committer != null && before != null && committer.runId() != before.runId();
            if (committer == null || committer.state() != Member.State.UP || restarted) {
                Optional<String> next = chooseCommitter();
                unresolved |= next.isEmpty();
                if (next.isPresent() || restarted) {
                    table.appointCommitter(next.orElse(table.committer()));
                }
            } else if (isUnfitToCommit(committer.id())) {
                chooseCommitter().filter(next -> !isUnfitToCommit(next)).ifPresent(table::appointCommitter);
            }
        }
        return unresolved;
    }

    /** Weighs the partitions anew. It returns whether that gives {@link #balance} something to do at once. */
    public boolean reviewHomes(Homes homes, long nowMillis) {
        return !draft.ring().isEmpty() && homes.review(nodes, nowMillis);
    }

    /** Takes one bounded round of steps toward the partitions' homes. It returns how far they were. */
    public Spread balance(Homes homes, long nowMillis) {
        if (draft.ring().isEmpty()) {
            return Spread.EVEN;
        }
        boolean movesLight = nodes.health().weights().areKnown(draft.ring(), nowMillis);
        return new Balancer(draft, nodes, homes.newcomers(), homes.budget()).run(homes.decided(), movesLight);
    }

    /**
     * The ring's nodes in zones that some partition lacks while it has two replicas in another, as after a zone has
     * returned. Until they have those replicas, that other zone must not go.
     */
    public List<Member> awaitedForZones() {
        List<Member> ring = draft.ring().stream()
                .map(draft.members()::get)
                .filter(Objects::nonNull)
                .toList();
        if (ring.stream().allMatch(member -> member.zone().isEmpty())) {
            return List.of();
        }
        Set<List<String>> sets = new HashSet<>();
        for (StateDraft.Table table : draft.tables().values()) {
            for (int partition = 0; partition < table.size(); partition++) {
                sets.add(table.get(partition).activeReplicas());
            }
        }
        Set<Set<String>> crowded = sets.stream()
                .filter(set -> nodes.countZones(set) < set.size())
                .map(set -> set.stream().map(nodes::zoneOf).collect(Collectors.toSet()))
                .collect(Collectors.toSet());
        return ring.stream()
                .filter(member -> crowded.stream().anyMatch(zones -> !zones.contains(nodes.zoneOf(member.id()))))
                .toList();
    }

    /** The nodes that hold a replica which its leader cannot reach. They do not know how much they miss. */
    public List<Member> cutFromLeaders() {
        Set<String> cut = new HashSet<>();
        for (StateDraft.Table table : draft.tables().values()) {
            for (int partition = 0; partition < table.size(); partition++) {
                String leader = table.get(partition).leader();
                table.get(partition).replicas().stream()
                        .filter(nodeId -> nodes.health().areDisconnected(leader, nodeId))
                        .forEach(cut::add);
            }
        }
        return draft.members().values().stream()
                .filter(member -> cut.contains(member.id()))
                .toList();
    }

    private boolean isUnfitToCommit(String nodeId) {
        return nodes.health().isLost(nodeId) || nodes.health().isSlow(nodeId);
    }

    /** Whether a large cluster's writes or short reads wait for it. */
    private boolean isWaitedFor(String nodeId) {
        return nodes.movesSparingly()
                && Stream.of(
                                draft.ring(),
                                draft.reads().readers(),
                                draft.reads().hubs())
                        .anyMatch(role -> role.contains(nodeId));
    }

    private Optional<String> chooseCommitter() {
        Set<String> ring = Set.copyOf(draft.ring());
        Map<String, Integer> duties = new HashMap<>();
        draft.tables().values().forEach(table -> duties.merge(table.committer(), 1, Integer::sum));
        return draft.members().values().stream()
                .filter(member -> member.state() == Member.State.UP && nodes.isRunning(member))
                .filter(member -> member.roles().contains(Member.Role.INGEST)
                        || member.roles().contains(Member.Role.QUERY))
                .min(Comparator.<Member, Boolean>comparing(member -> isUnfitToCommit(member.id()))
                        .thenComparing(member -> !member.isOnDuty())
                        .thenComparing(member -> isWaitedFor(member.id()))
                        .thenComparing(member -> duties.getOrDefault(member.id(), 0))
                        .thenComparing(member -> member.roles().contains(Member.Role.CONTROLLER))
                        .thenComparing(member -> ring.contains(member.id())))
                .map(Member::id);
    }
}
