package io.tidewater.log;

import static io.tidewater.spi.testing.Waiting.await;

import io.tidewater.core.Build;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.PartitionId;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.wire.Method;
import io.tidewater.log.wal.FileDisk;
import io.tidewater.peers.testing.LoopbackNode;
import io.tidewater.spi.cluster.Assignment;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.lake.DurableTables;
import io.tidewater.spi.lake.StateReader;
import io.tidewater.spi.log.LogMark;
import io.tidewater.spi.log.PartitionState;
import io.tidewater.spi.log.UnsealedRecords;
import io.tidewater.spi.table.TableDefinition;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/** Three logs on real sockets and files with one table. The test plays the controller and the committer. */
final class LoopbackCluster implements AutoCloseable {
    static final long TABLE = 7;
    static final List<String> NODES = List.of("a", "b", "c");

    volatile boolean storeDown;

    private final Path folder;
    private final Map<String, String> settings;
    private final TableDefinition definition;
    private final Map<String, Node> nodes = new ConcurrentHashMap<>();
    private final List<Assignment> assignments = new ArrayList<>();
    private final List<PartitionState> catalog = new ArrayList<>();
    private volatile ClusterState state = ClusterState.UNKNOWN;

    volatile int featureLevel = Build.FIRST_LEVEL;

    LoopbackCluster(Path folder, int partitions, Map<String, String> settings, IntFunction<String> leaders) {
        this.folder = folder;
        this.settings = settings;
        this.definition = Batches.table(TABLE, partitions);
        NODES.forEach(this::start);
        synchronized (this) {
            for (int partition = 0; partition < partitions; partition++) {
                String leader = leaders.apply(partition);
                assignments.add(new Assignment(1, leader, runId(leader), NODES, List.of()));
                catalog.add(PartitionState.empty(partition));
            }
            publish();
        }
        awaitSettled();
    }

    LogPart log(String nodeId) {
        return nodes.get(nodeId).part;
    }

    Executor loop(String nodeId) {
        return nodes.get(nodeId).socket.context().peers().loopOf(Method.Lane.LOG);
    }

    double metric(String nodeId, String name) {
        return nodes.get(nodeId)
                .socket
                .context()
                .metrics()
                .all()
                .get(name)
                .value()
                .getAsDouble();
    }

    void start(String nodeId) {
        start(nodeId, FileDisk::new);
    }

    synchronized void start(String nodeId, BiFunction<Path, Executor, FileDisk> newDisk) {
        Node node = new Node(new LoopbackNode(nodeId, folder.resolve(nodeId), settings));
        nodes.put(nodeId, node);
        LoopbackNode.introduce(nodes.values().stream().map(each -> each.socket).toList());
        node.part = LogPart.start(node.socket.context(), node, () -> node, () -> storeDown, newDisk);
        publish();
    }

    void crash(String nodeId) {
        Node node = nodes.remove(nodeId);
        node.socket.close();
        node.part.halt();
        publish();
    }

    /** Issues a new epoch for every partition. */
    synchronized void elect(IntFunction<String> leaders) {
        for (int partition = 0; partition < assignments.size(); partition++) {
            Assignment old = assignments.get(partition);
            String leader = leaders.apply(partition);
            assignments.set(partition, new Assignment(old.epoch() + 1, leader, runId(leader), NODES, NODES));
        }
        publish();
    }

    /** Issues a new epoch for the partitions that one node led. */
    synchronized void failOver(String from, String to) {
        assignments.replaceAll(
                old -> old.leader().equals(from) ? new Assignment(old.epoch() + 1, to, runId(to), NODES, NODES) : old);
        publish();
    }

    void awaitServing() {
        await("every partition is served in its newest epoch", () -> {
            List<Assignment> wanted = state.table(TABLE).assignments();
            long served = nodes.values().stream()
                    .flatMap(node -> node.part.logs().prove(TABLE).join().stream())
                    .filter(led -> led.epoch() == wanted.get(led.partition()).epoch())
                    .count();
            return served == wanted.size();
        });
    }

    void awaitSettled() {
        awaitServing();
        await("all have caught up", () -> nodes.values().stream().allMatch(node -> node.caughtUp));
    }

    /** Commits all that a node has to seal, and returns the number of rows. */
    long seal(String nodeId, Consumer<UnsealedRecords> inspect) {
        Map<Integer, LogMark> ends = new HashMap<>();
        durable().forEach(partition -> ends.put(partition.partition(), partition.to()));
        try (UnsealedRecords unsealed =
                log(nodeId).sealSource().unsealed(TABLE, ends, Long.MAX_VALUE).join()) {
            inspect.accept(unsealed);
            synchronized (catalog) {
                unsealed.deltas()
                        .forEach(delta -> catalog.set(
                                delta.partition(),
                                catalog.get(delta.partition()).followedBy(delta)));
            }
            log(nodeId)
                    .sealSource()
                    .markDurable(
                            TABLE, durable().stream().map(PartitionState::to).toList());
            return unsealed.rows().batches().stream()
                    .mapToLong(batch -> batch.rowCount())
                    .sum();
        }
    }

    @Override
    public void close() {
        List.copyOf(nodes.keySet()).forEach(this::crash);
    }

    private List<PartitionState> durable() {
        synchronized (catalog) {
            return List.copyOf(catalog);
        }
    }

    private long runId(String nodeId) {
        return nodes.get(nodeId).socket.context().runId();
    }

    private synchronized void publish() {
        Map<String, Member> members = new HashMap<>();
        for (String id : NODES) {
            boolean up = nodes.containsKey(id);
            Member.State health = up ? Member.State.UP : Member.State.DOWN;
            members.put(id, new Member(id, up ? runId(id) : 0, "", "", "", Set.of(), health, false));
        }
        Map<Long, TablePlacement> tables = assignments.isEmpty()
                ? Map.of()
                : Map.of(TABLE, new TablePlacement(definition, List.copyOf(assignments), "a", 1));
        state = new ClusterState(state.version() + 1, 1, members, tables);
        nodes.values().forEach(node -> node.listener.accept(state));
    }

    private final class Node implements Cluster, DurableTables {
        final LoopbackNode socket;
        LogPart part;
        Consumer<ClusterState> listener = _ -> {};
        volatile boolean caughtUp;

        Node(LoopbackNode socket) {
            this.socket = socket;
        }

        @Override
        public int featureLevel() {
            return featureLevel;
        }

        @Override
        public ClusterState state() {
            return state;
        }

        @Override
        public void subscribe(Consumer<ClusterState> subscriber) {
            listener = subscriber;
        }

        @Override
        public void activate(Map<PartitionId, Integer> epochs) {
            synchronized (LoopbackCluster.this) {
                epochs.forEach((id, epoch) -> {
                    Assignment old = assignments.get(id.partition());
                    if (old.epoch() == epoch) {
                        assignments.set(
                                id.partition(), new Assignment(epoch, old.leader(), old.leaderRunId(), NODES, NODES));
                    }
                });
                publish();
            }
        }

        @Override
        public void reportCaughtUp(boolean value) {
            caughtUp = value;
        }

        @Override
        public void suspect(String nodeId) {}

        @Override
        public void readState(long tableId, long timeoutMillis, StateReader reader) {
            if (storeDown) {
                throw new TidewaterException(ErrorCode.UNAVAILABLE, "The store is down");
            }
            List<PartitionState> states = durable();
            if (reader.onEnds(states.stream().map(PartitionState::to).toList())) {
                reader.onDeltas(states);
            }
        }

        @Override
        public void requestEpochs(Map<PartitionId, Integer> epochs) {
            throw notForTheLog();
        }

        @Override
        public CompletableFuture<ClusterState> refresh(Deadline deadline) {
            throw notForTheLog();
        }

        @Override
        public CompletableFuture<Void> createTable(TableDefinition table, Deadline deadline) {
            throw notForTheLog();
        }

        @Override
        public CompletableFuture<Void> alterTable(TableDefinition table, Deadline deadline) {
            throw notForTheLog();
        }

        @Override
        public CompletableFuture<Void> dropTable(long tableId, long revision, Deadline deadline) {
            throw notForTheLog();
        }

        @Override
        public void create(TableDefinition table, long incarnation, Deadline deadline) {
            throw new UnsupportedOperationException();
        }

        @Override
        public int define(TableDefinition table, long incarnation, Deadline deadline) {
            throw notForTheLog();
        }

        @Override
        public void drop(long tableId, Deadline deadline) {
            throw notForTheLog();
        }

        private static AssertionError notForTheLog() {
            return new AssertionError("The log has no reason to call this here");
        }
    }
}
