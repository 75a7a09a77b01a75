package io.tidewater.log.sim;

import static io.tidewater.log.sim.World.TABLE;

import io.tidewater.core.PartitionId;
import io.tidewater.log.Batches;
import io.tidewater.spi.cluster.Assignment;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.History;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.cluster.TablePlacement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * A controller that keeps its contract and is otherwise as unhelpful as it may be: it picks leaders at random, even empty
 * ones, and its news reaches each node at a different time.
 */
public final class ModelController implements ControlPlane {
    /** Without a quorum it decides and tells nothing. */
    public boolean hasQuorum = true;

    public boolean failsOver = true;
    private int maxNewsMillis = 5;

    /** Nodes that it cannot hear or tell. */
    public final Set<String> unreachable = new HashSet<>();

    private final World world;
    private final Scheduler scheduler;
    private final Map<String, Member> members = new TreeMap<>();
    private final Map<String, Long> toldVersion = new HashMap<>();
    private final List<Assignment> assignments = new ArrayList<>();
    private ClusterState state = ClusterState.UNKNOWN;
    private long incarnation = 1;
    private History history = new History(1, List.of());

    public ModelController(World world) {
        this.world = world;
        this.scheduler = world.scheduler;
    }

    @Override
    public ClusterState state() {
        return state;
    }

    public Assignment assignment(int partition) {
        return assignments.get(partition);
    }

    /** Partition p goes to the three nodes from the p-th on, and the first of them leads. */
    public void createTable(int epoch) {
        assignments.clear();
        for (int partition = 0; partition < world.partitions; partition++) {
            List<String> replicas = new ArrayList<>();
            for (int copy = 0; copy < 3; copy++) {
                replicas.add(
                        world.nodes.get((partition + copy) % world.nodes.size()).id());
            }
            String leader = replicas.getFirst();
            assignments.add(new Assignment(epoch, leader, members.get(leader).runId(), replicas, List.of()));
        }
        publish();
    }

    public void dropTable() {
        assignments.clear();
        publish();
    }

    /** Starts a new incarnation from the catalog alone. */
    public void restore(int epochCeiling) {
        incarnation++;
        history = history.fork(Long.MAX_VALUE - epochCeiling, epochCeiling, List.of());
        createTable(epochCeiling);
    }

    /** A backup's restore takes its incarnation from the clock. */
    void passSeconds(long seconds) {
        incarnation += seconds;
    }

    /** Starts from the copy of the store that the last restore started from, and so at the same incarnation. */
    void restoreAgain(int epochCeiling) {
        history = new History(Long.MAX_VALUE - epochCeiling, history.ancestors());
        createTable(epochCeiling);
    }

    /** Goes on from the first history again, whatever restores have followed it. */
    void restoreFirstBackup(int epochCeiling) {
        history = new History(history.ancestors().getFirst().id(), List.of());
        restore(epochCeiling);
    }

    public void elect(int partition, String leader) {
        reassign(partition, leader, assignment(partition).replicas());
    }

    public void reassign(int partition, String leader, List<String> replicas) {
        Assignment old = assignment(partition);
        Assignment next = new Assignment(
                old.epoch() + 1, leader, members.get(leader).runId(), List.copyOf(replicas), old.activeReplicas());
        scheduler.trace("assign", partition, next);
        assignments.set(partition, next);
        publish();
    }

    /** Gives the node's ID to a run that never answers. The one that has lost it hears nothing of that. */
    void displace(SimNode node) {
        members.put(node.id(), new Member(node.id(), node.runId() + 1, "", "", "", Set.of(), Member.State.UP, false));
        publish();
    }

    /** A run that is still there is welcomed back after a while. */
    public void declareDown(String nodeId) {
        if (members.get(nodeId).state() == Member.State.UP) {
            setState(nodeId, Member.State.DOWN);
            replaceStaleLeaders();
            scheduler.after(1_500, () -> welcomeBack(nodeId));
        }
    }

    @Override
    public void declareGone(SimNode node) {
        setState(node.id(), Member.State.GONE);
        replaceStaleLeaders();
    }

    @Override
    public boolean mayYetWriteOff() {
        return false;
    }

    @Override
    public boolean hasQuorum() {
        return hasQuorum;
    }

    @Override
    public void setQuorum(boolean present) {
        hasQuorum = present;
    }

    @Override
    public void setReachable(SimNode node, boolean reachable) {
        if (reachable) {
            unreachable.remove(node.id());
        } else {
            unreachable.add(node.id());
        }
    }

    @Override
    public void setMaxNewsMillis(int millis) {
        maxNewsMillis = millis;
    }

    @Override
    public void moveLeader(int partition) {
        if (hasQuorum) {
            elect(partition, scheduler.oneOf(assignment(partition).replicas()));
        }
    }

    @Override
    public void moveReplica(int partition) {
        Assignment old = assignment(partition);
        List<String> replicas = new ArrayList<>(old.activeReplicas().isEmpty() ? old.replicas() : old.activeReplicas());
        String added = scheduler.oneOf(world.nodes).id();
        if (hasQuorum && !replicas.contains(added)) {
            replicas.set(scheduler.between(0, replicas.size() - 1), added);
            reassign(partition, scheduler.oneOf(replicas), replicas);
        }
    }

    @Override
    public void replaceLeader(int partition, SimNode successor) {
        declareDown(assignment(partition).leader());
        elect(partition, successor.id());
    }

    @Override
    public void reportCaughtUp(SimNode reporter, boolean caughtUp) {}

    @Override
    public void register(SimNode node) {
        long runId = node.runId();
        hear(node, () -> {
            members.put(node.id(), new Member(node.id(), runId, "", "", "", Set.of(), Member.State.UP, false));
            toldVersion.put(node.id(), state.version());
            publish();
            replaceStaleLeaders();
        });
    }

    @Override
    public void suspect(SimNode reporter, String nodeId) {
        if (!failsOver || !hasQuorum || members.get(nodeId).state() != Member.State.UP) {
            return;
        }
        long runId = members.get(nodeId).runId();
        hear(reporter, () -> {
            if (members.get(nodeId).runId() == runId) {
                declareDown(nodeId);
            }
        });
    }

    @Override
    public void activate(SimNode reporter, Map<PartitionId, Integer> epochs) {
        hear(reporter, () -> {
            epochs.forEach((id, epoch) -> {
                Assignment old = assignment(id.partition());
                if (old.epoch() == epoch) {
                    assignments.set(
                            id.partition(),
                            new Assignment(epoch, old.leader(), old.leaderRunId(), old.replicas(), old.replicas()));
                }
            });
            publish();
        });
    }

    @Override
    public void requestEpochs(SimNode reporter, Map<PartitionId, Integer> epochs) {
        hear(
                reporter,
                () -> epochs.forEach((id, epoch) -> {
                    if (assignment(id.partition()).epoch() == epoch) {
                        elect(id.partition(), reporter.id());
                    }
                }));
    }

    private void welcomeBack(String nodeId) {
        Member member = members.get(nodeId);
        if (member.state() != Member.State.DOWN) {
            return;
        }
        if (hasQuorum && world.node(nodeId).runId() == member.runId()) {
            setState(nodeId, Member.State.UP);
            replaceStaleLeaders();
        } else {
            scheduler.after(500, () -> welcomeBack(nodeId));
        }
    }

    private void replaceStaleLeaders() {
        for (int partition = 0; partition < assignments.size(); partition++) {
            Assignment old = assignment(partition);
            List<String> up = old.replicas().stream()
                    .filter(id -> members.get(id).state() == Member.State.UP)
                    .toList();
            boolean stale =
                    !up.contains(old.leader()) || members.get(old.leader()).runId() != old.leaderRunId();
            if (stale && !up.isEmpty()) {
                elect(partition, scheduler.oneOf(up));
            }
        }
    }

    void declareSlowAt(String nodeId, Member.Work work) {
        members.put(nodeId, members.get(nodeId).with(false, Member.Duty.SLOW, work));
        publish();
    }

    private void setState(String nodeId, Member.State health) {
        members.put(nodeId, new Member(nodeId, members.get(nodeId).runId(), "", "", "", Set.of(), health, false));
        publish();
    }

    /** A node repeats a report until the controller has it, or until that run ends. */
    private void hear(SimNode from, Runnable report) {
        long runId = from.runId();
        scheduler.after(scheduler.between(1, maxNewsMillis), () -> {
            if (from.runId() != runId) {
                return;
            }
            if (hasQuorum && !unreachable.contains(from.id())) {
                report.run();
            } else {
                scheduler.after(100, () -> {
                    if (from.runId() == runId) {
                        hear(from, report);
                    }
                });
            }
        });
    }

    private void publish() {
        Map<Long, TablePlacement> tables = assignments.isEmpty()
                ? Map.of()
                : Map.of(
                        TABLE,
                        new TablePlacement(Batches.table(TABLE, world.partitions), List.copyOf(assignments), "n0", 1));
        ClusterState news = new ClusterState(state.version() + 1, incarnation, Map.copyOf(members), tables, history);
        state = news;
        for (Member member : members.values()) {
            SimNode node = world.node(member.id());
            if (node.runId() == member.runId()) {
                hear(node, () -> tell(node, news));
            }
        }
    }

    private void tell(SimNode node, ClusterState news) {
        if (news.version() > toldVersion.get(node.id())) {
            toldVersion.put(node.id(), news.version());
            node.step(log -> log.onState(news));
        }
    }
}
