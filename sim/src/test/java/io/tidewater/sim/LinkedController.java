package io.tidewater.sim;

import static io.tidewater.log.sim.World.TABLE;

import io.tidewater.control.leader.Controller;
import io.tidewater.control.leader.ControllerTimeouts;
import io.tidewater.control.leader.SimulatedController;
import io.tidewater.control.link.NodeView;
import io.tidewater.control.protocol.ControlProtocol;
import io.tidewater.control.protocol.SyncReport;
import io.tidewater.control.state.ClusterIdentity;
import io.tidewater.control.state.Command;
import io.tidewater.control.state.ControlState;
import io.tidewater.core.PartitionId;
import io.tidewater.log.Batches;
import io.tidewater.log.sim.Calm;
import io.tidewater.log.sim.ControlPlane;
import io.tidewater.log.sim.Promises.Invariant;
import io.tidewater.log.sim.Scheduler;
import io.tidewater.log.sim.SimNode;
import io.tidewater.log.sim.World;
import io.tidewater.spi.cluster.Assignment;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.Member;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** The production controller, and a production {@link NodeView} between it and each run of a node's log. */
class LinkedController implements ControlPlane, SimulatedController.Dependencies {
    private static final long FAILURE_TIMEOUT_MILLIS = 1_000;
    private static final long FORGOTTEN_MILLIS = 3_000;

    private static final class Run {
        final SimNode node;
        final Member member;
        final NodeView link;
        final long versionAtStart;
        ClusterState published = ClusterState.UNKNOWN;
        long syncedAtMillis;
        boolean nudged;

        Run(SimNode node, long versionAtStart) {
            this.versionAtStart = versionAtStart;
            this.node = node;
            Set<Member.Role> roles = Set.of(Member.Role.INGEST, Member.Role.QUERY);
            member = new Member(
                    node.id(),
                    node.runId(),
                    node.id() + ":7402",
                    node.id() + ":7401",
                    "",
                    roles,
                    Member.State.UP,
                    false);
            link = new NodeView(node.id(), node.runId());
        }

        boolean isOver() {
            return node.runId() != member.runId();
        }
    }

    /** An epoch whose start record has reached a quorum of its replicas. */
    private record Started(int partition, int epoch) {}

    private final World world;
    private final Scheduler scheduler;
    final SimulatedController controller;
    private final Map<SimNode, Run> runs = new HashMap<>();
    private final Set<SimNode> unreachable = new HashSet<>();
    private final Set<Started> started = new HashSet<>();
    private int maxNewsMillis = 5;
    private int openWriteOffs;

    LinkedController(World world) {
        this.world = world;
        this.scheduler = world.scheduler;
        // Short enough for replicas to be replaced, and leaders to move home, while the faults go on.
        ControllerTimeouts timeouts = new ControllerTimeouts(
                FAILURE_TIMEOUT_MILLIS,
                scheduler.oneOf(List.of(500L, 20_000L)),
                scheduler.oneOf(List.of(200L, 1_000L)));
        controller = new SimulatedController(scheduler.random(), timeouts, this);
        controller.elect(0);
        scheduler.every((int) Controller.TICK_MILLIS, (int) Controller.TICK_MILLIS, () -> controller.handle(_ -> {}));
    }

    /** Starts the first incarnation, and creates the table. */
    void found(Calm calm) {
        calm.expect("the cluster is founded", controller::tryBootstrap);
        calm.expect(
                "every node registers",
                () -> state().members().size()
                        == world.nodes.stream().filter(SimNode::isUp).count());
        request(new Command.CreateTable(Batches.table(TABLE, world.partitions)), () -> true, () -> {});
        calm.expect("the table is created", () -> state().tables().containsKey(TABLE));
    }

    /** What a node has heard, or null if it is down or knows no table. */
    ClusterState stateOn(SimNode node) {
        Run run = runs.get(node);
        return run == null || run.isOver() || run.published.tables().isEmpty() ? null : run.published;
    }

    @Override
    public ClusterState state() {
        return controller.state().cluster();
    }

    @Override
    public void register(SimNode node) {
        Run run = new Run(node, controller.state().version());
        runs.put(node, run);
        keepRegistered(run);
    }

    @Override
    public void suspect(SimNode reporter, String nodeId) {
        tell(reporter, link -> link.suspect(nodeId, reporter.clockMillis()));
    }

    @Override
    public void activate(SimNode reporter, Map<PartitionId, Integer> epochs) {
        epochs.forEach((partition, epoch) -> started.add(new Started(partition.partition(), epoch)));
        tell(reporter, link -> {
            link.activate(epochs);
            return !epochs.isEmpty();
        });
    }

    @Override
    public void requestEpochs(SimNode reporter, Map<PartitionId, Integer> epochs) {
        tell(reporter, link -> {
            link.requestEpochs(epochs);
            return !epochs.isEmpty();
        });
    }

    @Override
    public void reportCaughtUp(SimNode reporter, boolean caughtUp) {
        tell(reporter, link -> link.setCaughtUp(caughtUp));
    }

    @Override
    public boolean hasQuorum() {
        return controller.hasLeader();
    }

    @Override
    public void setQuorum(boolean present) {
        if (present) {
            controller.elect(scheduler.between(0, 300));
        } else {
            controller.depose();
        }
    }

    @Override
    public void setReachable(SimNode node, boolean reachable) {
        if (reachable) {
            unreachable.remove(node);
        } else {
            unreachable.add(node);
        }
    }

    @Override
    public void setMaxNewsMillis(int millis) {
        maxNewsMillis = millis;
    }

    /** Its leader reports itself impaired for a while. */
    @Override
    public void moveLeader(int partition) {
        SimNode leader = world.leader(partition);
        tell(leader, link -> link.setImpaired(true));
        scheduler.after(scheduler.between(50, 1_500), () -> tell(leader, link -> link.setImpaired(false)));
    }

    /** An operator drains one of its replicas for a while. */
    @Override
    public void moveReplica(int partition) {
        String nodeId = scheduler.oneOf(
                state().table(TABLE).assignments().get(partition).replicas());
        request(
                new Command.Drain(nodeId, true),
                () -> true,
                () -> scheduler.after(
                        scheduler.between(500, 3_000),
                        () -> request(new Command.Drain(nodeId, false), () -> true, () -> {})));
    }

    @Override
    public void replaceLeader(int partition, SimNode successor) {
        suspect(successor, world.leader(partition).id());
    }

    @Override
    public void declareGone(SimNode node) {
        long runId = node.runId();
        openWriteOffs++;
        request(new Command.DeclareGone(node.id()), () -> node.runId() == runId, () -> openWriteOffs--);
    }

    @Override
    public boolean mayYetWriteOff() {
        return openWriteOffs > 0
                || state().members().values().stream().anyMatch(member -> member.state() == Member.State.GONE);
    }

    @Override
    public long nowMillis() {
        return scheduler.now();
    }

    @Override
    public void after(long millis, Runnable action) {
        scheduler.after(millis, action);
    }

    @Override
    public void sync(Member member, ControlProtocol.Sync sync, long timeoutMillis, SimulatedController.Leader sender) {
        SimNode node = world.node(member.id());
        AtomicBoolean ended = new AtomicBoolean();
        SimulatedController.Leader once = outcome -> {
            if (!ended.getAndSet(true)) {
                sender.handle(outcome);
            }
        };
        scheduler.after(timeoutMillis, () -> once.handle(leader -> leader.failed(member, false)));
        carry(node, () -> {
            if (!node.isUp()) {
                carry(node, () -> once.handle(leader -> leader.failed(member, true)));
                return;
            }
            node.step(log -> {
                Run run = runs.get(node);
                controller.apply(sync, run.link);
                if (run.link.isRegistered() && run.link.state().version() != run.published.version()) {
                    run.published = run.link.state().cluster();
                    Invariant.ACKNOWLEDGED_ROWS_ARE_KEPT.require(
                            run.published.version() >= run.versionAtStart,
                            () -> node.id() + " takes its fences from a state that is older than its run");
                    scheduler.trace("hear", node.id(), run.published);
                    heard(node, run.link.state());
                    log.onState(run.published);
                }
                run.syncedAtMillis = scheduler.now();
                run.nudged = false;
                SyncReport report = run.link.report(node.clockMillis());
                carry(node, () -> once.handle(leader -> leader.answered(member, report)));
            });
        });
    }

    /** Rows would be lost only if more faults followed at once, so the rule itself is checked. */
    @Override
    public void check(ControlState before, ControlState after) {
        for (int partition = 0; before.tables().containsKey(TABLE) && partition < world.partitions; partition++) {
            Assignment last = before.tables().get(TABLE).assignments().get(partition);
            Assignment next = after.tables().get(TABLE).assignments().get(partition);
            Invariant.ACKNOWLEDGED_ROWS_ARE_KEPT.require(
                    last.isActive()
                            || next.activeReplicas().equals(last.activeReplicas())
                            || started.contains(new Started(partition, last.epoch())),
                    () -> last + " became active before its start record was on a quorum");
        }
    }

    /** A run has heard a state that shows it. */
    void heard(SimNode node, ControlState state) {}

    ControlProtocol.Registration registrationOf(SimNode node, Member run, long shownInVersion) {
        return new ControlProtocol.Registration(run, 0, ClusterIdentity.UNKNOWN);
    }

    private void keepRegistered(Run run) {
        if (run.isOver()) {
            return;
        }
        boolean informed = !run.link.mustRegister() && scheduler.now() - run.syncedAtMillis < FORGOTTEN_MILLIS;
        if (!informed && !run.node.isPaused()) {
            ControlProtocol.Registration registration = registrationOf(run.node, run.member, run.published.version());
            carry(run.node, () -> controller.handle(leader -> leader.register(registration)));
        }
        scheduler.after(informed ? 500 : 50, () -> keepRegistered(run));
    }

    /** If {@code update} returns true, the node asks for a sync. */
    private void tell(SimNode node, Predicate<NodeView> update) {
        Run run = runs.get(node);
        if (run != null && !run.isOver() && update.test(run.link) && !run.nudged) {
            run.nudged = true;
            carry(node, () -> controller.handle(leader -> leader.syncSoon(node.id())));
        }
    }

    /** Repeats a command until it is answered or no longer wanted. */
    void request(Command command, BooleanSupplier wanted, Runnable done) {
        repeat(new ControlProtocol.Request(scheduler.random().nextLong(), command), wanted, done);
    }

    private void repeat(ControlProtocol.Request request, BooleanSupplier wanted, Runnable done) {
        Runnable again = () -> repeat(request, wanted, done);
        if (!wanted.getAsBoolean()) {
            done.run();
        } else if (controller.hasLeader()) {
            scheduler.trace("request", request.command());
            controller.handle(leader -> leader.request(request)
                    .thenAccept(answer -> scheduler.after(10, answer.waitingFor() == null ? done : again)));
        } else {
            scheduler.after(100, again);
        }
    }

    /** One message between a node and the controller's leader, in either direction. */
    void carry(SimNode node, Runnable arrival) {
        if (!unreachable.contains(node) && !scheduler.chance(world.network.faultRate)) {
            scheduler.after(scheduler.between(1, maxNewsMillis), arrival);
        }
    }
}
