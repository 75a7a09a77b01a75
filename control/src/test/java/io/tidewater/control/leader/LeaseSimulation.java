package io.tidewater.control.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.control.Tables;
import io.tidewater.control.link.NodeView;
import io.tidewater.control.protocol.ControlProtocol;
import io.tidewater.control.protocol.SyncReport;
import io.tidewater.control.state.ClusterIdentity;
import io.tidewater.control.state.Command;
import io.tidewater.control.state.ControlState;
import io.tidewater.control.state.ControllerMetadata;
import io.tidewater.control.state.StateDelta;
import io.tidewater.control.store.ClusterRecord;
import io.tidewater.control.store.RecordCheck;
import io.tidewater.spi.cluster.DefinitionsLease;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.table.TableDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Five nodes whose tables swap names and whose keys are revoked, while a minority is cut off. A deposed leader goes on
 * talking to that minority, messages can be seconds late, and the nodes' clocks are up to 4% off.
 */
public final class LeaseSimulation {
    private static final List<String> NAMES = List.of("a", "b", "c");
    private static final long FAULT_MILLIS = 180_000;

    private record Definitions(Set<TableDefinition> tables, Map<String, String> keys) {
        static Definitions of(ControlState state) {
            return new Definitions(
                    state.tables().values().stream()
                            .map(TablePlacement::definition)
                            .collect(Collectors.toSet()),
                    state.credentials());
        }
    }

    private final Random random;
    private final Events events = new Events();
    private final Map<String, Node> nodes = new TreeMap<>();

    /** The versions that took away or altered a definition or key. */
    private final List<Long> meaningChanges = new ArrayList<>();

    /** By version. */
    private final NavigableMap<Long, Definitions> history = new TreeMap<>();

    /** The newest of those changes whose statement may have returned. */
    private long settledVersion;

    private ControlState committed = ControlState.EMPTY;
    private ClusterRecord record = ClusterRecord.NONE.leap(1);
    private Leader leader;
    private double lateShare;

    private LeaseSimulation(long seed) {
        random = new Random(seed * 0x9E3779B97F4A7C15L);
    }

    /** Takes the first seed and how many to run, and names the first that fails. */
    public static void main(String[] arguments) {
        long first = Long.parseLong(arguments[0]);
        for (long seed = first; seed < first + Long.parseLong(arguments[1]); seed++) {
            try {
                run(seed);
            } catch (AssertionError e) {
                System.out.println("seed " + seed + ": " + e.getMessage().strip());
                System.exit(1);
            }
        }
        System.out.println("no violation");
    }

    /** Returns how many meanings were changed. */
    static int run(long seed) {
        return new LeaseSimulation(seed).run();
    }

    private int run() {
        for (int i = 0; i < 5; i++) {
            nodes.put("n" + i, new Node("n" + i));
        }
        leader = new Leader();
        events.run(1_000);
        leader.handle(controller -> {
            controller.prepareBootstrap(ClusterRecord.NONE, null);
            controller.adopt(record, 0);
        });
        events.run(5_000);
        assertThat(nodes.values()).as("the cluster is founded").allMatch(Node::serves);
        events.every(50, () -> {
            nodes.values().stream().filter(Node::serves).forEach(this::check);
            return true;
        });
        lateShare = random.nextBoolean() ? 0 : 0.02;
        while (events.nowMillis() < FAULT_MILLIS) {
            if (random.nextInt(3) == 0) {
                fault();
            } else {
                request(new ControlProtocol.Request(random.nextLong(), edit()), events.nowMillis() + 15_000);
            }
            events.run(random.nextInt(1 << random.nextInt(6, 15)));
        }

        lateShare = 0;
        heal();
        events.run(3 * DefinitionsLease.WAIT_OUT_MILLIS);
        assertThat(committed.metadata().unsettledVersion()).as("CHANGES_SETTLE").isZero();
        assertThat(nodes.values()).as("NODES_SERVE_AGAIN").allMatch(Node::serves);

        leader.deposed = true;
        nodes.values().forEach(node -> node.reachesStore = true);
        for (long millis = 0; millis < 3 * DefinitionsLease.MILLIS; millis += 100) {
            events.run(100);
            assertThat(nodes.values()).as("THE_STORE_RENEWS_LEASES").allMatch(Node::serves);
        }
        return meaningChanges.size();
    }

    private void check(Node node) {
        ControlState served = node.view.state();
        // Versions would not do: a node that has missed both the making and the revoking of a key is current.
        Definitions known = Definitions.of(served);
        if (!known.equals(new Definitions(Set.copyOf(record.tables()), record.credentials()))
                && !history.tailMap(settledVersion).containsValue(known)) {
            throw new AssertionError(
                    "SETTLED_CHANGES_HOLD: %s serves without version %d".formatted(node, settledVersion));
        }
        for (String name : NAMES) {
            long here = idOf(name, served);
            long newest = idOf(name, committed);
            if (here != 0 && newest != 0 && here != newest) {
                throw new AssertionError("A_NAME_HAS_ONE_MEANING: %s takes %s for another table".formatted(node, name));
            }
        }
    }

    private static long idOf(String name, ControlState state) {
        return state.cluster()
                .findTable(name)
                .map(table -> table.definition().id())
                .orElse(0L);
    }

    private void fault() {
        switch (random.nextInt(4)) {
            case 0, 1 -> {
                Set<String> minority = Set.copyOf(List.of("n" + random.nextInt(5), "n" + random.nextInt(5)));
                nodes.forEach((id, node) -> {
                    node.inMinority = minority.contains(id);
                    node.reachesStore = random.nextBoolean();
                    node.deaf = random.nextInt(20) == 0;
                });
            }
            case 2 -> heal();
            default -> {
                leader.deposed = true;
                leader = new Leader();
            }
        }
    }

    private void heal() {
        for (Node node : nodes.values()) {
            node.inMinority = false;
            node.deaf = false;
        }
    }

    private Command.Edit edit() {
        String name = NAMES.get(random.nextInt(NAMES.size()));
        List<TableDefinition> tables = committed.tables().values().stream()
                .map(TablePlacement::definition)
                .toList();
        if (tables.size() < 2) {
            return new Command.CreateTable(Tables.table(random.nextLong(1, Long.MAX_VALUE), name, 1));
        }
        TableDefinition table = tables.get(random.nextInt(tables.size()));
        return switch (random.nextInt(6)) {
            case 0 -> new Command.DropTable(table.id(), table.revision());
            case 1 -> new Command.SetCredential("key", committed.credentials().isEmpty() ? "hash" : null);
            default -> new Command.AlterTable(Tables.renamed(table, name));
        };
    }

    private void request(ControlProtocol.Request request, long untilMillis) {
        leader.handle(controller -> controller.request(request).thenAccept(answer -> {
            if (answer.waitingFor() != null && events.nowMillis() < untilMillis) {
                events.after(40, () -> request(request, untilMillis));
            }
        }));
    }

    private long delayMillis() {
        return random.nextDouble() < lateShare ? random.nextLong(12_000) : random.nextLong(1, 5);
    }

    private void commit(StateDelta change) {
        Definitions before = Definitions.of(committed);
        committed = change.applyTo(committed);
        Definitions after = Definitions.of(committed);
        history.put(committed.version(), after);
        if (!before.keys().equals(after.keys()) || !after.tables().containsAll(before.tables())) {
            meaningChanges.add(committed.version());
        }
        meaningChanges.stream().filter(committed.metadata()::hasSettled).forEach(version -> settledVersion = version);
    }

    private final class Node {
        final Member member;
        final NodeView view;
        final double rate = random.nextDouble(0.96, 1.04);
        final long originMillis = random.nextLong(-1_000_000, 1_000_000);
        boolean inMinority;

        /** It hears heartbeats but gets no news, as when its relay fails. */
        boolean deaf;

        boolean reachesStore = true;

        Node(String id) {
            member = new Member(id, random.nextLong(), id, id, "", Set.of(Member.Role.INGEST), Member.State.UP, false);
            view = new NodeView(id, member.runId());
            events.every(ControllerTimeouts.STORE_POLL_MILLIS / 2, () -> {
                if (view.mustRegister()) {
                    leader.handle(controller ->
                            controller.register(new ControlProtocol.Registration(member, 0, ClusterIdentity.UNKNOWN)));
                } else if (reachesStore && view.lease().isShort(clockMillis())) {
                    askStore();
                }
                return true;
            });
        }

        long clockMillis() {
            return originMillis + (long) (rate * events.nowMillis());
        }

        boolean serves() {
            return view.lease().isHeld(clockMillis());
        }

        SyncReport take(ControlProtocol.Sync sync) {
            view.renew(sync.runId(), sync.grant());
            if (!deaf) {
                sync.changes()
                        .forEach(bytes -> view.setState(StateDelta.decode(bytes).advance(view.state())));
            }
            return view.report(clockMillis());
        }

        private void askStore() {
            ControlState state = view.state();
            var grant = new ControlProtocol.Grant(clockMillis(), state.incarnation(), state.version());
            events.after(delayMillis(), () -> {
                if (RecordCheck.matches(record, state)) {
                    events.after(delayMillis(), () -> view.renew(member.runId(), grant));
                }
            });
        }

        @Override
        public String toString() {
            return member.id();
        }
    }

    /** Once deposed it commits nothing and reaches only the minority, but does not know it. */
    private final class Leader implements Controller.Effects {
        final Controller controller = new Controller(
                committed, List.of("n0", "n1", "n2"), Simulation.TIMEOUTS, 64, false, this, events.nowMillis());
        boolean deposed;
        private ControllerMetadata.Pending storing;

        Leader() {
            events.every(Controller.TICK_MILLIS, () -> {
                handle(_ -> storePendingEdit());
                return true;
            });
        }

        void handle(Consumer<Controller> event) {
            controller.advanceTo(events.nowMillis());
            event.accept(controller);
            controller.act();
        }

        @Override
        public void propose(byte[] change) {
            events.after(random.nextLong(2, 30), () -> {
                if (!deposed) {
                    commit(StateDelta.decode(change));
                    handle(Controller::committed);
                }
            });
        }

        @Override
        public void sync(Member member, ControlProtocol.Sync sync, long timeoutMillis) {
            Node node = nodes.get(member.id());
            long thereMillis = delayMillis();
            boolean reaches = node.inMinority == deposed;
            boolean answered =
                    reaches && thereMillis < Simulation.TIMEOUTS.failureTimeoutMillis() && random.nextInt(50) > 0;
            if (reaches) {
                events.after(thereMillis, () -> {
                    SyncReport report = node.take(sync);
                    if (answered) {
                        events.after(2, () -> handle(_ -> controller.answered(member, report)));
                    }
                });
            }
            if (!answered) {
                events.after(
                        Simulation.TIMEOUTS.failureTimeoutMillis(),
                        () -> handle(_ -> controller.failed(member, false)));
            }
        }

        @Override
        public boolean isStoreKnownDown() {
            return false;
        }

        private void storePendingEdit() {
            ControlState state = controller.state();
            ControllerMetadata.Pending pending = state.metadata().pending();
            if (pending != null && !pending.equals(storing)) {
                storing = pending;
                events.after(delayMillis(), () -> {
                    record = record.version() < state.version() ? ClusterRecord.of(state) : record;
                    events.after(
                            random.nextLong(3_000),
                            () -> handle(_ -> controller.editStored(pending.requestId(), null)));
                });
            }
        }
    }
}
