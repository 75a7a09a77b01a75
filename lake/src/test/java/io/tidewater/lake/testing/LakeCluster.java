package io.tidewater.lake.testing;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.lake.LakePart;
import io.tidewater.lake.catalog.PinnedVersion;
import io.tidewater.lake.format.ObjectKeys;
import io.tidewater.lake.format.Root;
import io.tidewater.lake.format.StateCodec;
import io.tidewater.peers.testing.LoopbackNode;
import io.tidewater.spi.cluster.Assignment;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.cluster.ReadPlacement;
import io.tidewater.spi.cluster.StorePoll;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.lake.DataFile;
import io.tidewater.spi.lake.ErasedRowFinder;
import io.tidewater.spi.lake.StateReader;
import io.tidewater.spi.lake.TableVersion;
import io.tidewater.spi.log.LogMark;
import io.tidewater.spi.log.PartitionState;
import io.tidewater.spi.objects.ObjectStore;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.task.Threads;
import io.tidewater.spi.testing.Waiting;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Real lakes on real sockets, around one store and one table. Partition p starts on node p modulo their number. */
public final class LakeCluster implements AutoCloseable {
    private static final long PATIENCE_MILLIS = 60_000;

    public record Node(LoopbackNode host, FakeCluster cluster, FakeLeader leader, FakeFiles files, LakePart lake) {
        public String id() {
            return host.context().nodeId();
        }

        public double metric(String name) {
            return host.context().metrics().all().get(name).value().getAsDouble();
        }
    }

    public final FaultyStore store = new FaultyStore();
    public final OutsideReader outside = new OutsideReader(store);
    public final FakeLog log;
    public volatile List<Assignment> assignments = List.of();
    public volatile ReadPlacement reads = ReadPlacement.NONE;
    public volatile boolean hasQuorum = true;

    /** For a node and the name of a method of the store, where that call goes. */
    public volatile BiFunction<Integer, String, ObjectStore> route = (_, _) -> store;

    /** For a node's ID and its reading of its clock, what other nodes are told. */
    public volatile BiFunction<String, Object, Object> clockAnswer = (_, answer) -> answer;

    private final Path directory;
    private final Map<String, String> settings;
    private final Map<Integer, Node> nodes = new ConcurrentHashMap<>();
    private final Map<String, Member> members = new ConcurrentHashMap<>();
    private volatile TableDefinition table;
    private boolean dropped;
    private long incarnation = 1;
    private int committer;
    private long term = 1;

    public LakeCluster(Path directory, int nodeCount, TableDefinition table, String... settings) {
        this.directory = directory;
        this.settings = Tables.pairs(settings);
        this.table = table;
        this.log = new FakeLog(table.partitionCount());
        IntStream.range(0, nodeCount).forEach(this::launch);
        node(0).lake().durableTables().create(table, incarnation, deadline());
        for (int partition = 0; partition < table.partitionCount(); partition++) {
            node(partition % nodeCount).leader().led.add(partition);
        }
        publish();
    }

    public static Deadline deadline() {
        return Deadline.afterMillis(PATIENCE_MILLIS);
    }

    public static void await(String what, BooleanSupplier holds) {
        Waiting.await(what, deadline(), holds);
    }

    public Node node(int index) {
        return nodes.get(index);
    }

    public Collection<Node> nodes() {
        return nodes.values();
    }

    public Path directoryOf(int index) {
        return directory.resolve("n" + index);
    }

    /** Starts a node that leads nothing, and tells nobody. */
    public void launch(int index) {
        LoopbackNode host = new LoopbackNode("n" + index, directoryOf(index), settings);
        FakeCluster cluster = new FakeCluster(next -> alterThrough(node(index), next));
        FakeLeader leader = new FakeLeader(log);
        ObjectStore routed = storeAsSeenBy(index);
        FakeFiles files = new FakeFiles(directory, routed);
        StorePoll.serveUploads(host.context().peers(), routed, cluster);
        LakePart lake = LakePart.start(
                PatientPlanners.of(host.context(), (node, answer) -> clockAnswer.apply(node, answer)),
                cluster,
                routed,
                files,
                leader,
                leader,
                files,
                (_, _, _, _) -> ErasedRowFinder.Found.NONE);
        nodes.put(index, new Node(host, cluster, leader, files, lake));
        setState(index, Member.State.UP);
        LoopbackNode.introduce(nodes().stream().map(Node::host).toList());
    }

    private ObjectStore storeAsSeenBy(int index) {
        return (ObjectStore) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, (_, method, arguments) -> {
                    try {
                        return method.invoke(route.apply(index, method.getName()), arguments);
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                });
    }

    public void kill(int index) {
        Node node = nodes.remove(index);
        node.host().close();
        node.lake().close();
        setState(index, Member.State.DOWN);
    }

    public void setState(int index, Member.State state) {
        setState(index, state, Set.of(Member.Role.values()));
    }

    public void setState(int index, Member.State state, Set<Member.Role> roles) {
        members.put("n" + index, new Member("n" + index, 1, "", "", "", roles, state, true));
    }

    public void setCommitter(int index) {
        committer = index;
        term++;
    }

    /** Every node starts afresh, and leads what it led. */
    public void restartInIncarnation(long value) {
        Map<Integer, Node> before = Map.copyOf(nodes);
        before.keySet().forEach(this::kill);
        incarnation = value;
        before.forEach((index, old) -> {
            launch(index);
            node(index).leader().led.addAll(old.leader().led);
        });
        publish();
    }

    public ClusterState state() {
        TablePlacement placement = new TablePlacement(table, assignments, "n" + committer, term);
        return new ClusterState(
                term,
                incarnation,
                Map.copyOf(members),
                dropped ? Map.of() : Map.of(Tables.ID, placement),
                ClusterState.UNKNOWN.history(),
                reads);
    }

    public void publish() {
        ClusterState state = state();
        nodes().forEach(node -> node.cluster().publish(state));
    }

    public void alter(TableDefinition next) {
        define(node(1), next);
    }

    private synchronized void alterThrough(Node node, TableDefinition next) {
        if (!hasQuorum) {
            throw new TidewaterException(ErrorCode.UNAVAILABLE, "The controller has no quorum");
        }
        if (next.revision() != table.revision() + 1) {
            throw new TidewaterException(ErrorCode.UNAVAILABLE, "The table was changed meanwhile");
        }
        define(node, next);
    }

    private synchronized void define(Node node, TableDefinition next) {
        node.lake().durableTables().define(next, incarnation, deadline());
        table = next;
        publish();
    }

    public void drop() {
        dropped = true;
        publish();
        node(1).lake().durableTables().drop(Tables.ID, deadline());
    }

    public void write(int partition, long... timesMicros) {
        log.write(partition, timesMicros);
        nodes().forEach(node -> node.leader().progress());
    }

    public void sealNow() {
        nodes().forEach(node -> node.lake().catalog().sealNow(Tables.ID));
    }

    public void writeDurably(int partition, long... timesMicros) {
        write(partition, timesMicros);
        sealNow();
        awaitDurable();
    }

    /** Waits until every node's log has been told that all records are durable. */
    public void awaitDurable() {
        List<LogMark> ends = log.ends();
        await(
                "all is durable",
                () -> nodes().stream()
                        .allMatch(node -> IntStream.range(0, ends.size())
                                .allMatch(partition ->
                                        node.leader().durableEnd(partition).recordNumber()
                                                >= ends.get(partition).recordNumber())));
    }

    public TableVersion pinCurrent(int index) {
        return deadline().await(node(index).lake().catalog().pinCurrent(Tables.ID, deadline()));
    }

    public List<DataFile> files(TableVersion version) {
        try (Stream<DataFile> files = version.files(List.of(), null, deadline())) {
            return files.toList();
        }
    }

    public List<DataFile> currentFiles() {
        try (TableVersion version = pinCurrent(nodes.keySet().iterator().next())) {
            return files(version);
        }
    }

    public List<Row> rows(TableVersion version) {
        return files(version).stream()
                .flatMap(file -> Row.fromBytes(store.bytes(file.key())).stream())
                .toList();
    }

    public void assertExact(TableVersion version) {
        assertSameRows(rows(version), log.rowsWithin(version.boundary()));
    }

    /** Checks that the files hold each row of the log once, and that the side files hold its state. */
    public void assertAllDurable() {
        int any = nodes.keySet().iterator().next();
        try (TableVersion version = pinCurrent(any)) {
            assertThat(version.boundary())
                    .containsExactly(
                            log.ends().stream().mapToLong(LogMark::position).toArray());
            assertExact(version);
            assertSameRows(outside.rows(outside.open(metadataLocation(version)).newScan()), rows(version));
        }
        List<byte[]> pieces = new ArrayList<>();
        node(any).lake().durableTables().readState(Tables.ID, deadline().remainingMillis(), new StateReader() {
            @Override
            public boolean onEnds(List<LogMark> ends) {
                assertThat(ends).isEqualTo(log.ends());
                return true;
            }

            @Override
            public boolean onDeltas(List<PartitionState> deltas) {
                return pieces.add(StateCodec.encode(deltas));
            }
        });
        assertThat(StateCodec.fold(log.ends().size(), pieces))
                .usingRecursiveComparison()
                .ignoringCollectionOrderInFields("producers")
                .isEqualTo(log.states());
    }

    public String metadataLocation(TableVersion version) {
        return store.locationOf(ObjectKeys.metadata(
                Tables.ID, ((PinnedVersion) version).root().snapshot().commit()));
    }

    /** Waits until the store holds nothing that the current version does not need. */
    public void awaitNoGarbage() {
        Deadline deadline = deadline();
        for (List<String> garbage = garbage(); !garbage.isEmpty(); garbage = garbage()) {
            assertThat(deadline.hasPassed())
                    .as("gave up waiting for %s to go", garbage)
                    .isFalse();
            Threads.backOff(4);
        }
    }

    private List<String> garbage() {
        try (TableVersion version = pinCurrent(nodes.keySet().iterator().next())) {
            Root root = ((PinnedVersion) version).root();
            Set<String> needed = new HashSet<>(root.metadataKeys());
            files(version).forEach(file -> needed.add(file.key()));
            needed.add(ObjectKeys.pointer(Tables.ID));
            needed.add(ObjectKeys.loans(Tables.ID));
            // The stable snapshot has the same data files, and metadata of its own.
            long stable = root.kept().getLast().version();
            return store.keys(ObjectKeys.table(Tables.ID)).stream()
                    .filter(key -> !needed.contains(key))
                    .filter(key ->
                            stable == root.version() || key.contains("/data/") || ObjectKeys.version(key) > stable)
                    .toList();
        }
    }

    public static void assertSameRows(List<Row> actual, List<Row> expected) {
        Comparator<Row> order = Comparator.comparingInt(Row::partition).thenComparingLong(Row::position);
        assertThat(actual.stream().sorted(order).toList())
                .isEqualTo(expected.stream().sorted(order).toList());
    }

    @Override
    public void close() {
        List.copyOf(nodes.keySet()).forEach(this::kill);
    }
}
