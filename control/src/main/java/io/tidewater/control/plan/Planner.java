package io.tidewater.control.plan;

import io.tidewater.control.state.Draft;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.table.TableDefinition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Changes a draft toward where things should be. Each step looks only at the present, so any leader can take it up. */
public final class Planner {
    public static final int REPLICAS = Ring.REPLICAS;

    private final Draft draft;
    private final Nodes nodes;

    public Planner(Draft draft, Health health) {
        this.draft = draft;
        this.nodes = new Nodes(draft, health);
    }

    /** Makes the ring if there is none, which needs three ingest nodes. It returns whether there is one now. */
    public boolean ensureRing() {
        return ensureRing(nodes::isStaying);
    }

    /** Makes the ring if there is none, of all ingest nodes whatever their health. */
    public void ensureRingOfAll() {
        ensureRing(nodeId -> draft.member(nodeId).roles().contains(Member.Role.INGEST));
    }

    private boolean ensureRing(Predicate<String> eligible) {
        if (draft.ring().isEmpty()) {
            List<String> ready = draft.members().keySet().stream()
                    .filter(eligible)
                    .filter(nodeId -> !isSpared(nodeId))
                    .toList();
            if (ready.size() >= REPLICAS) {
                draft.setRing(Ring.arrange(ready, nodes));
            }
        }
        return !draft.ring().isEmpty();
    }

    /** Adds new ingest nodes to the ring, and takes out those that are lost or draining while three others remain. */
    public void maintainRing() {
        if (draft.ring().isEmpty()) {
            return;
        }
        List<String> ring = new ArrayList<>(draft.ring());
        Set<String> present = new HashSet<>(ring);
        for (String nodeId : draft.members().keySet()) {
            if (!present.contains(nodeId) && nodes.isStaying(nodeId) && !isSpared(nodeId)) {
                Ring.insert(ring, nodeId, nodes);
            }
        }
        for (String nodeId : draft.ring()) {
            if (ring.size() > REPLICAS && shouldHoldNothing(nodeId)) {
                ring.remove(nodeId);
            }
        }
        draft.setRing(ring);
    }

    /** Deals a new table's partitions around the ring. What does not divide evenly goes to those who lead least. */
    public void placeTable(TableDefinition table) {
        Map<String, Integer> led = Failover.countLeaderships(draft);
        List<List<String>> windows = Ring.windows(draft.ring(), nodes).stream()
                .sorted(Comparator.comparing(window -> led.getOrDefault(window.getFirst(), 0)))
                .toList();
        draft.addTable(
                table,
                IntStream.range(0, table.partitionCount())
                        .mapToObj(partition -> windows.get(partition % windows.size()))
                        .toList(),
                chooseCommitter().orElse(draft.ring().getFirst()));
    }

    /** Replaces the leaders and committers that cannot go on. It returns whether some are left to try again. */
    public boolean failOver() {
        boolean unresolved = new Failover(draft, nodes).run();
        for (Draft.Table table : draft.tables().values()) {
            Member committer = draft.members().get(table.committer());
            Member before = draft.base().members().get(table.committer());
            boolean restarted = committer != null && before != null && committer.runId() != before.runId();
            if (committer == null || committer.state() != Member.State.UP || restarted) {
                Optional<String> next = chooseCommitter();
                unresolved |= next.isEmpty();
                if (next.isPresent() || restarted) {
                    table.appointCommitter(next.orElse(table.committer()));
                }
            }
        }
        return unresolved;
    }

    /** Takes one bounded round of steps toward the even placement. It returns whether any partition was not there. */
    public boolean balance() {
        return !draft.ring().isEmpty() && new Balancer(draft, nodes).run();
    }

    /** Starts trades between busy nodes and their neighbours. Call it only while the placement is even. */
    public void balanceLoad(Map<String, Load> loads) {
        if (!draft.ring().isEmpty() && !loads.isEmpty()) {
            new Balancer(draft, nodes).trade(Trades.choose(draft, Ring.windows(draft.ring(), nodes), loads));
        }
    }

    private boolean shouldHoldNothing(String nodeId) {
        return nodes.isGone(nodeId)
                || nodes.health().isLost(nodeId)
                || draft.ledger().draining().contains(nodeId)
                || isSpared(nodeId)
                || !draft.member(nodeId).roles().contains(Member.Role.INGEST);
    }

    private boolean isSpared(String nodeId) {
        return Duties.isSpared(
                draft.member(nodeId), Member.Role.INGEST, draft.members().values());
    }

    private Optional<String> chooseCommitter() {
        Map<String, Integer> duties = new HashMap<>();
        draft.tables().values().forEach(table -> duties.merge(table.committer(), 1, Integer::sum));
        return draft.members().values().stream()
                .filter(member -> member.state() == Member.State.UP && nodes.isRunning(member))
                .filter(member -> member.roles().contains(Member.Role.INGEST)
                        || member.roles().contains(Member.Role.QUERY))
                .min(Comparator.<Member, Integer>comparing(member -> duties.getOrDefault(member.id(), 0))
                        .thenComparing(member -> member.roles().contains(Member.Role.CONTROLLER))
                        .thenComparing(member -> member.roles().contains(Member.Role.INGEST)))
                .map(Member::id);
    }
}
