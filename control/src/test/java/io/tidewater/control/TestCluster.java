package io.tidewater.control;

import static io.tidewater.spi.testing.Waiting.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.control.protocol.ControlProtocol;
import io.tidewater.control.protocol.OperatorAdvice;
import io.tidewater.control.raft.ChecksummedFile;
import io.tidewater.control.state.ClusterIdentity;
import io.tidewater.control.state.Placement;
import io.tidewater.control.state.StateDelta;
import io.tidewater.control.store.ClusterRecord;
import io.tidewater.control.store.RecordKeeper;
import io.tidewater.control.store.RecordStore;
import io.tidewater.core.Deadline;
import io.tidewater.core.PartitionId;
import io.tidewater.core.Position;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.wire.Records;
import io.tidewater.peers.testing.LoopbackNode;
import io.tidewater.spi.cluster.Assignment;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.objects.ObjectStore;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.testing.MemoryObjectStore;
import io.tidewater.spi.testing.TestPorts;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;

/** Nodes with real Ratis, sockets and folders. The first three are voters, and each acts as a healthy log would. */
final class TestCluster implements AutoCloseable {
    static final List<String> VOTERS = List.of("n1", "n2", "n3");

    /** These nodes serve no clients, so a restore need not outlast a real lease. */
    private static final RecordKeeper.Times SHORT_RESTORES = new RecordKeeper.Times(2_400);

    private record Running(LoopbackNode node, ControlPart part) {}

    final MemoryObjectStore store;
    final FakeCatalog catalog = new FakeCatalog();
    /** By node, the incarnation of the logs that it pretends to have. */
    final Map<String, Long> logs = new ConcurrentHashMap<>();

    /** By node, where those logs end. */
    private final Map<String, Map<PartitionId, Long>> logEnds = new ConcurrentHashMap<>();

    /** Nodes that alone cannot reach the store. */
    final Set<String> cutFromStore = ConcurrentHashMap.newKeySet();

    /** The controller leader's requests to the store wait for this. */
    volatile CompletableFuture<Void> readsMayGo = CompletableFuture.completedFuture(null);

    /** How long each of those requests takes. */
    volatile long leaderLatencyMillis;

    /** Nodes that have been given a store of their own. */
    final Map<String, MemoryObjectStore> otherStores = new ConcurrentHashMap<>();

    /** Nodes that know the store under an address of their own. */
    final Map<String, String> storeNames = new ConcurrentHashMap<>();

    /** Where nodes run from their next start. */
    String machine = "first";

    /** Nodes that run elsewhere than that. */
    final Map<String, String> machines = new HashMap<>();

    /** Nodes that name an address other than the one at which they listen. */
    final Map<String, String> advertised = new HashMap<>();

    private final Path root;
    private final Map<String, String> settings = new HashMap<>();
    private final Map<String, Integer> ports = new HashMap<>();
    private final Map<String, Running> running = new TreeMap<>();

    TestCluster(Path root) {
        this(root, new MemoryObjectStore());
    }

    TestCluster(Path root, MemoryObjectStore store) {
        this.store = store;
        this.root = root;
        settings.put(
                "cluster.voters",
                VOTERS.stream().map(id -> id + "@127.0.0.1:" + (port(id) - 1)).collect(Collectors.joining(",")));
        settings.put("cluster.steady_after", "200ms");
    }

    static Deadline soon() {
        return Deadline.afterMillis(30_000);
    }

    static <T> T get(CompletableFuture<T> future) {
        return Deadline.afterMillis(60_000).await(future);
    }

    void set(String key, String value) {
        settings.put(key, value);
    }

    String setting(String key) {
        return settings.get(key);
    }

    void start(Collection<String> ids) {
        ids.forEach(this::start);
    }

    void start(String id) {
        LoopbackNode node = new LoopbackNode(id, root.resolve(id), settings, port(id));
        long runId = node.context().runId();
        String address = advertised.getOrDefault(id, node.address());
        Member self = new Member(id, runId, address, "", "", EnumSet.allOf(Member.Role.class), Member.State.UP, false);
        Map<PartitionId, Long> ends = logEnds.getOrDefault(id, Map.of());
        ControlPart part = ControlPart.start(
                node.context(),
                self.at(machines.getOrDefault(id, machine) + " " + node.address()),
                storeAsSeenBy(id),
                () -> catalog,
                new ControlPart.LocalLogs(() -> logs.getOrDefault(id, 0L), () -> ends),
                SHORT_RESTORES);
        part.cluster().subscribe(state -> {
            logs.put(id, state.incarnation());
            if (state.incarnation() != 0) {
                logEnds.put(id, logEndsOf(id, state));
            }
            part.cluster().activate(Tables.awaitingActivation(state, runId));
            part.cluster().reportCaughtUp(true);
        });
        running.put(id, new Running(node, part));
    }

    private static Map<PartitionId, Long> logEndsOf(String id, ClusterState state) {
        Map<PartitionId, Long> ends = new HashMap<>();
        state.tables().forEach((tableId, table) -> {
            for (int partition = 0; partition < table.assignments().size(); partition++) {
                Assignment assignment = table.assignments().get(partition);
                if (assignment.replicas().contains(id)) {
                    ends.put(new PartitionId(tableId, partition), Position.of(assignment.epoch(), 0));
                }
            }
        });
        return ends;
    }

    /** The node goes on with the store alone, and its caller closes it. Its ID next starts on another port. */
    ControlPart cutOff(String id) {
        ports.remove(id);
        return takeAddressOf(id);
    }

    /** Like {@link #cutOff}, but its ID next starts on the same port. */
    ControlPart takeAddressOf(String id) {
        Running node = running.remove(id);
        node.node().close();
        return node.part();
    }

    /** Asks every voter, through a running node, to register a run that does not exist. */
    void register(String through, Member member) {
        ControlProtocol.Registration registration =
                new ControlProtocol.Registration(member, 0, ClusterIdentity.UNKNOWN);
        VOTERS.forEach(voter -> get(running.get(through)
                .node()
                .context()
                .peers()
                .call(voter, ControlProtocol.REGISTER, registration, 30_000)));
    }

    /** From now on one node dials another, a voter, at this address. */
    void misdirect(String from, String voter, String address) {
        running.get(from).node().context().peers().locate(voter, address);
    }

    /** Closes the sockets first, so that the others see a crash. */
    void kill(String id) {
        Running node = running.remove(id);
        node.node().close();
        node.part().close();
    }

    void killAll() {
        kill(List.copyOf(running.keySet()));
    }

    void kill(Collection<String> ids) {
        List<Running> victims =
                ids.stream().map(running::remove).filter(Objects::nonNull).toList();
        victims.forEach(node -> node.node().close());
        try (ExecutorService closing = Executors.newCachedThreadPool()) {
            victims.forEach(node -> closing.execute(node.part()::close));
        }
    }

    /**
     * Leaves their disks without the snapshot that Ratis takes when it is closed. The sockets close first, so that nothing is
     * committed between one disk's copy and the next.
     */
    void crashVoters() throws IOException {
        List<ControlPart> parts = VOTERS.stream().map(this::takeAddressOf).toList();
        try (ExecutorService closing = Executors.newCachedThreadPool()) {
            VOTERS.forEach(id -> await(id + "'s files keep their names", () -> savesDiskInUse(id)));
            parts.forEach(part -> closing.execute(part::close));
        }
        for (String id : VOTERS) {
            putBackDisk(id);
        }
    }

    private boolean savesDiskInUse(String id) {
        try {
            FileUtils.deleteFully(root.resolve(id + "-old"));
            saveDisk(id);
            return true;
        } catch (IOException | UncheckedIOException _) {
            return false;
        }
    }

    void wipe(String id) throws IOException {
        FileUtils.deleteFully(root.resolve(id));
        logs.remove(id);
        logEnds.remove(id);
    }

    /** Kills those of them that run, all at once. */
    void loseDisks(Collection<String> ids) throws IOException {
        kill(ids);
        for (String id : ids) {
            wipe(id);
        }
    }

    ClusterRecord record() {
        return new RecordStore(store).find().orElseThrow();
    }

    /** Whether the store's record has all voters on this machine. */
    boolean isVouchedFor(String name) {
        return record().places().values().stream()
                        .filter(place -> place.startsWith(name))
                        .count()
                == VOTERS.size();
    }

    void saveDisk(String id) throws IOException {
        try (Stream<Path> files = Files.walk(root.resolve(id))) {
            for (Path file : files.toList()) {
                Files.copy(
                        file, root.resolve(id + "-old").resolve(root.resolve(id).relativize(file)));
            }
        }
    }

    void putBackDisk(String id) throws IOException {
        logEnds.remove(id);
        FileUtils.deleteFully(root.resolve(id));
        Files.move(root.resolve(id + "-old"), root.resolve(id));
    }

    boolean namesFailure(String text) {
        return running.values().stream()
                .flatMap(each -> each.node().context().background().failing().stream())
                .anyMatch(failing -> failing.error().contains(text));
    }

    ControlPart part(String id) {
        return running.get(id).part();
    }

    long runId(String id) {
        return running.get(id).node().context().runId();
    }

    Cluster cluster(String id) {
        return part(id).cluster();
    }

    ClusterState current() {
        return get(cluster(running.keySet().iterator().next()).refresh(soon()));
    }

    String leader() {
        current();
        return part(running.keySet().iterator().next()).describe().leader();
    }

    List<String> votersOtherThan(String id) {
        return VOTERS.stream().filter(voter -> !voter.equals(id)).toList();
    }

    void create(TableDefinition table) {
        get(cluster(running.keySet().iterator().next()).createTable(table, soon()));
    }

    /** It is refused until the ring has taken in enough other nodes. Any other failure fails the test. */
    void drain(String id) {
        ControlPart through = part(running.keySet().iterator().next());
        await(id + " may be drained", () -> {
            try {
                get(through.drain(id, soon()));
                return true;
            } catch (TidewaterException refusal) {
                assertThat(refusal).hasMessageContaining("would leave");
                return false;
            }
        });
    }

    /** The nodes that have replicas by the placement in this one's folder. */
    Set<String> savedHolders(String id) {
        record Saved(byte[] placement) {}
        try {
            Saved saved = Records.fromBytes(ChecksummedFile.read(root.resolve(id + "/placement")), Saved.class);
            return new Placement(StateDelta.decode(saved.placement())).holders().collect(Collectors.toSet());
        } catch (IOException _) {
            return Set.of();
        }
    }

    ClusterState awaitState(String what, Predicate<ClusterState> condition) {
        AtomicReference<ClusterState> last = new AtomicReference<>();
        await(what, () -> condition.test(last.updateAndGet(_ -> current())));
        return last.get();
    }

    /** Until every partition is active under a leader whose run is alive. */
    ClusterState awaitLeaders() {
        return awaitState(
                "every partition has a leader",
                state -> Tables.assignments(state)
                        .allMatch(assignment -> assignment.isActive()
                                && running.containsKey(assignment.leader())
                                && runId(assignment.leader()) == assignment.leaderRunId()));
    }

    /** A voter registers before it has heard from all the others, and could not vote if one of those went now. */
    void awaitVoting(String id) {
        await(id + " takes part", () -> part(id).describe().votingTrouble() == null);
    }

    void awaitWaitingFor(String id, String text) {
        await(
                id + " waits for " + text,
                () -> String.valueOf(part(id).describe().waitingFor()).contains(text));
    }

    /** Shows that restarted voters serve nothing without the store, and then gives the word that they ask for. */
    void trustDisks() {
        String through = running.keySet().iterator().next();
        awaitWaitingFor(through, "Bring the store back. Or, if " + OperatorAdvice.TRUST_DISKS);
        assertThat(cluster(through).holdsLease()).isFalse();
        get(part(through).trustDisks(soon()));
    }

    @Override
    public void close() {
        killAll();
    }

    private ObjectStore storeAsSeenBy(String id) {
        MemoryObjectStore unreachable = new MemoryObjectStore();
        unreachable.setDown(true);
        return (ObjectStore) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, (self, method, arguments) -> {
                    boolean isRequest = List.of(method.getParameterTypes()).contains(Deadline.class);
                    if (isRequest && Thread.currentThread().getName().equals("cluster-record")) {
                        readsMayGo.join();
                        Thread.sleep(leaderLatencyMillis);
                    }
                    if (method.getName().equals("address") && storeNames.containsKey(id)) {
                        return storeNames.get(id);
                    }
                    try {
                        return method.getName().equals("at")
                                ? self
                                : method.invoke(
                                        cutFromStore.contains(id) ? unreachable : otherStores.getOrDefault(id, store),
                                        arguments);
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                });
    }

    private int port(String id) {
        return ports.computeIfAbsent(id, _ -> TestPorts.take(1));
    }
}
