package io.tidewater.control.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.control.Tables;
import io.tidewater.control.link.NodeView;
import io.tidewater.control.protocol.ControlProtocol;
import io.tidewater.control.protocol.SyncReport;
import io.tidewater.control.protocol.VoterResponse;
import io.tidewater.control.state.ClusterIdentity;
import io.tidewater.control.state.Command;
import io.tidewater.control.state.ControlState;
import io.tidewater.control.state.DeltaBuffer;
import io.tidewater.core.PartitionId;
import io.tidewater.core.wire.Records;
import io.tidewater.spi.cluster.Assignment;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.cluster.TablePlacement;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The production {@link Controller} and {@link NodeView}s on a simulated clock and network, all drawn from one seed. */
final class Simulation {
    static final ControllerTimeouts TIMEOUTS = new ControllerTimeouts(1_000, 20_000, 3_000);

    /** A new connection, and a call on it. */
    private static final long FETCH_MILLIS = 10;

    enum Condition {
        RUNNING,
        KILLED,
        PAUSED
    }

    /** A node whose log starts any epoch that a quorum of its replicas can be reached for. */
    final class Node {
        final Member member;
        final NodeView link;
        final Set<String> cutFrom = new HashSet<>();
        Condition condition = Condition.RUNNING;
        boolean caughtUp = true;
        boolean hasMirrors = true;

        /** Its answers take up to this much longer, as on a machine that is short of CPU. */
        long maxDelayMillis;

        final DeltaBuffer deltas = new DeltaBuffer(ControlState.EMPTY);
        long receivedBytes;

        /** Of news, to other nodes. */
        long servedBytes;

        Node(String id, String zone, boolean cold) {
            long runId = random.nextLong();
            member = new Member(id, runId, id + ":7402", id + ":7401", zone, roles.apply(id), Member.State.UP, false)
                    .with(cold, cold ? Member.Duty.STANDBY : Member.Duty.ON);
            link = new NodeView(id, runId);
            link.setCold(cold);
        }

        boolean reaches(String otherId) {
            return nodes.get(otherId).condition == Condition.RUNNING && !cutFrom.contains(otherId);
        }

        void nudge() {
            messages++;
            toLeader(leader -> leader.syncSoon(member.id()));
        }

        void work() {
            ClusterState known = link.state().cluster();
            Map<PartitionId, Integer> epochs = Tables.awaitingActivation(known, member.runId());
            epochs.keySet()
                    .removeIf(id -> known.table(id.tableId()).assignments().get(id.partition()).replicas().stream()
                                    .filter(this::reaches)
                                    .count()
                            < 2);
            link.activate(epochs);
            boolean prepared = hasMirrors && link.mustPrepare() && link.notePrepared();
            if (link.setCaughtUp(caughtUp) || prepared || !epochs.isEmpty()) {
                nudge();
            }
        }
    }

    final Random random;
    final Map<String, Node> nodes = new TreeMap<>();
    /** To and from the controller's leader. */
    long messages;

    long bytes;

    /** What each answer costs the leader's machine, which reads them in turn, also those that have come too late. */
    long millisPerAnswer;

    private long readUntilMillis;
    private final Events events = new Events();
    private final Function<String, Set<Member.Role>> roles;
    private final SimulatedController controller;

    Simulation(long seed, int nodeCount, int zoneCount) {
        this(seed, nodeCount, zoneCount, _ -> Set.of(Member.Role.INGEST));
    }

    Simulation(long seed, int nodeCount, int zoneCount, Function<String, Set<Member.Role>> roles) {
        this.roles = roles;
        random = new Random(seed);
        controller = new SimulatedController(random, TIMEOUTS, new Network());
        for (int i = 0; i < nodeCount; i++) {
            start("n" + i, zoneCount == 0 ? "" : "z" + i % zoneCount);
        }
        elect(0);
        events.every(Controller.TICK_MILLIS, () -> {
            controller.handle(_ -> {});
            return true;
        });
        runUntil("the cluster may be founded", 5_000, controller::tryBootstrap);
        runUntil(
                "every node has registered",
                60_000,
                () -> nodes.values().stream().allMatch(node -> node.link.isRegistered()));
    }

    void start(String id, String zone) {
        start(id, zone, false);
    }

    void start(String id, String zone, boolean cold) {
        Node node = new Node(id, zone, cold);
        nodes.put(id, node);
        events.every(random.nextLong(200, 600), () -> {
            if (node.condition == Condition.RUNNING) {
                if (node.link.mustRegister()) {
                    register(node.member);
                } else {
                    node.work();
                    node.cutFrom.forEach(peer -> {
                        if (node.link.suspect(peer, events.nowMillis())) {
                            node.nudge();
                        }
                    });
                }
            }
            return node.condition != Condition.KILLED;
        });
    }

    void register(Member member) {
        register(member, _ -> {});
    }

    void register(Member member, Consumer<VoterResponse> answered) {
        register(new ControlProtocol.Registration(member, 0, ClusterIdentity.UNKNOWN), answered);
    }

    void register(ControlProtocol.Registration registration, Consumer<VoterResponse> answered) {
        messages += 2;
        toLeader(leader -> answered.accept(leader.register(registration)));
    }

    void kill(String id) {
        nodes.get(id).condition = Condition.KILLED;
        toLeader(leader -> leader.syncSoon(id));
    }

    /** Deposes the controller's leader. The next has only the replicated state. */
    void elect(long afterMillis) {
        controller.elect(afterMillis);
    }

    void setLogNodes(int count) {
        controller.logNodes = count;
        elect(0);
        run(1_000);
    }

    ControlState state() {
        return controller.state();
    }

    long nowMillis() {
        return events.nowMillis();
    }

    long proposals() {
        return controller.proposals();
    }

    long busyMillis() {
        return controller.busyMillis();
    }

    long changes() {
        return controller.changes();
    }

    /** Repeats a request until it is answered, with a store that takes every edit at once. */
    VoterResponse request(Command command) {
        ControlProtocol.Request request = new ControlProtocol.Request(random.nextLong(), command);
        while (true) {
            runUntil("there is a leader", 10_000, controller::hasLeader);
            AtomicReference<CompletableFuture<VoterResponse>> answer = new AtomicReference<>();
            controller.handle(leader -> answer.set(leader.request(request)));
            runUntil("the request is answered", 10_000, () -> answer.get().isDone());
            if (answer.get().join().waitingFor() == null) {
                return answer.get().join();
            }
        }
    }

    /** Sends requests together, once, and does not wait. */
    void send(ControlProtocol.Request... requests) {
        controller.handle(leader -> Stream.of(requests).forEach(leader::request));
    }

    CompletableFuture<VoterResponse> ask(ControlProtocol.Request request) {
        CompletableFuture<VoterResponse> answer = new CompletableFuture<>();
        controller.handle(leader -> leader.request(request).thenAccept(answer::complete));
        return answer;
    }

    void slowCommitsBy(long millis) {
        controller.syncMillis = millis;
    }

    void run(long millis) {
        events.run(millis);
    }

    /** Returns how long that took. */
    long runUntil(String what, long limitMillis, BooleanSupplier condition) {
        long startMillis = events.nowMillis();
        while (!condition.getAsBoolean()) {
            assertThat(events.nowMillis() - startMillis)
                    .as("simulated time until " + what)
                    .isLessThan(limitMillis);
            run(10);
        }
        return events.nowMillis() - startMillis;
    }

    /** Runs until nothing has changed for longer than any timer. Returns the time to the last change. */
    long settle() {
        long startMillis = events.nowMillis();
        long changedAtMillis = events.nowMillis();
        while (events.nowMillis() - changedAtMillis < 5_000) {
            assertThat(events.nowMillis() - startMillis)
                    .as("simulated time until changes stop")
                    .isLessThan(300_000);
            long version = state().version();
            run(100);
            changedAtMillis = state().version() == version ? changedAtMillis : events.nowMillis();
        }
        return changedAtMillis - startMillis;
    }

    Stream<Assignment> assignments() {
        return Tables.assignments(state().cluster());
    }

    /** Whether every partition is active, and its leader is running and knows it. */
    boolean isServing() {
        return state().tables().entrySet().stream()
                .allMatch(table -> IntStream.range(
                                0, table.getValue().assignments().size())
                        .allMatch(partition -> {
                            Assignment assignment =
                                    table.getValue().assignments().get(partition);
                            Node leader = nodes.get(assignment.leader());
                            TablePlacement known = leader.link.state().tables().get(table.getKey());
                            return assignment.isActive()
                                    && leader.condition == Condition.RUNNING
                                    && leader.member.runId() == assignment.leaderRunId()
                                    && known != null
                                    && known.assignments().get(partition).equals(assignment);
                        }));
    }

    private final class Network implements SimulatedController.Dependencies {
        @Override
        public long nowMillis() {
            return events.nowMillis();
        }

        @Override
        public void after(long millis, Runnable action) {
            events.after(millis, action);
        }

        @Override
        public void sync(
                Member member, ControlProtocol.Sync sync, long timeoutMillis, SimulatedController.Leader caller) {
            AtomicBoolean ended = new AtomicBoolean();
            SimulatedController.Leader sender = outcome -> {
                if (!ended.getAndSet(true)) {
                    caller.handle(outcome);
                }
            };
            events.after(timeoutMillis, () -> sender.handle(leader -> leader.failed(member, false)));
            messages++;
            events.after(random.nextLong(1, 3), () -> {
                Node node = nodes.get(member.id());
                if (node.condition != Condition.RUNNING) {
                    if (node.condition == Condition.KILLED) {
                        events.after(1, () -> sender.handle(leader -> leader.failed(member, true)));
                    }
                    return;
                }
                node.link.noteAddressee(sync.runId());
                bytes += sizeOf(sync.changes());
                if (sync.source() == null) {
                    takeAndAnswer(node, sync, sync.changes(), member, sender);
                    return;
                }
                events.after(FETCH_MILLIS, () -> {
                    Node source = nodes.get(sync.source().nodeId());
                    List<byte[]> news = node.reaches(source.member.id())
                            ? source.deltas.since(node.link.state().version())
                            : List.of();
                    source.servedBytes += sizeOf(news);
                    takeAndAnswer(node, sync, news, member, sender);
                });
            });
        }

        private void takeAndAnswer(
                Node node,
                ControlProtocol.Sync sync,
                List<byte[]> news,
                Member member,
                SimulatedController.Leader sender) {
            for (byte[] encoded : news) {
                node.link.setState(node.deltas.take(controller.decode(encoded), encoded));
            }
            if (!news.isEmpty()) {
                events.after(10, () -> {
                    if (node.condition == Condition.RUNNING && node.link.isRegistered()) {
                        node.work();
                    }
                });
            }
            node.link.renew(sync.runId(), sync.grant());
            SyncReport report = node.link.report(events.nowMillis());
            node.receivedBytes += sizeOf(news);
            bytes += Records.toBytes(report).length;
            messages++;
            long delayMillis = node.maxDelayMillis == 0 ? 0 : random.nextLong(node.maxDelayMillis);
            readUntilMillis = Math.max(readUntilMillis, events.nowMillis()) + millisPerAnswer;
            events.after(
                    readUntilMillis - events.nowMillis() + delayMillis + random.nextLong(1, 3),
                    () -> sender.handle(leader -> leader.answered(member, report)));
        }

        private static long sizeOf(List<byte[]> news) {
            return news.stream().mapToLong(change -> change.length).sum();
        }
    }

    void toLeader(Consumer<Controller> event) {
        events.after(random.nextLong(1, 3), () -> controller.handle(event));
    }
}
