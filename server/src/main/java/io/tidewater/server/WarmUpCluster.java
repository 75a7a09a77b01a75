package io.tidewater.server;

import io.tidewater.core.Deadline;
import io.tidewater.scan.engine.EnginePart;
import io.tidewater.server.auth.Secrets;
import io.tidewater.server.warmup.ReservedPorts;
import io.tidewater.server.warmup.WarmUpLoad;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.objects.FileCache;
import io.tidewater.spi.task.Threads;
import io.tidewater.standin.StoreServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;

/**
 * Three small nodes and a stand-in store inside this process, on loopback and behind keys that never leave it. They share only
 * compiled code and the SQL engine with the process's real node.
 */
public final class WarmUpCluster implements AutoCloseable {
    private static final int NODES = 3;
    private static final int PORTS_PER_NODE = 3;
    private static final long FIRST_PART_MILLIS = 3_000;

    private final String secret = Secrets.randomHex(20);
    private final Path folder;
    private final Interposer interposer;
    private final List<Integer> ports = new ArrayList<>();
    private final ReservedPorts reserved = new ReservedPorts();
    private final StoreServer store;
    private final List<Node> nodes = new ArrayList<>();

    private WarmUpCluster(Path folder, Interposer interposer) throws IOException {
        this.folder = folder;
        this.interposer = interposer;
        store = StoreServer.startPrivate(StoreServer.Options.onLoopback(folder.resolve("store"), 0, "warm_up", secret));
    }

    /** For a process without a node, whose classes and profiles are being recorded. */
    public static void warmUp(Path folder, Duration time) throws IOException {
        // The time counts from the first request.
        AtomicReference<@Nullable Deadline> end = new AtomicReference<>();
        warmUp(
                folder,
                EnginePart::start,
                () -> Objects.requireNonNull(end.updateAndGet(
                                known -> known == null ? Deadline.afterMillis(time.toMillis()) : known))
                        .hasPassed());
    }

    static void warmUp(Path folder, EnginePart engine, BooleanSupplier isOver) throws IOException {
        warmUp(folder, engine::lendTo, isOver);
    }

    private static void warmUp(
            Path folder, BiFunction<NodeContext, FileCache, EnginePart> engines, BooleanSupplier isOver)
            throws IOException {
        Interposer interposer = new Interposer() {
            @Override
            public EnginePart startEngine(NodeContext node, FileCache cache) {
                return engines.apply(node, cache);
            }

            @Override
            public boolean isAudited() {
                return false;
            }
        };
        try (WarmUpCluster cluster = new WarmUpCluster(folder, interposer)) {
            cluster.run(isOver);
        } finally {
            erase(folder);
        }
    }

    static void erase(Path folder) throws IOException {
        if (Files.exists(folder)) {
            PathUtils.deleteDirectory(folder);
        }
    }

    @Override
    public void close() {
        // Together, so that none takes the others' end for a failure.
        Threads.inParallel(nodes, node -> {
            node.abandon();
            return node;
        });
        store.close();
        reserved.close();
    }

    private void run(BooleanSupplier isOver) throws IOException {
        // Each node's are found apart, since a machine with many connections may have no free run for all of them.
        while (ports.size() < NODES) {
            ports.add(reserved.reserve(PORTS_PER_NODE));
        }
        IntStream.range(0, NODES).forEach(this::start);
        try (WarmUpLoad load = new WarmUpLoad(ports, secret)) {
            load.createTables();
            Deadline restart = Deadline.afterMillis(FIRST_PART_MILLIS);
            load.runUntil(() -> restart.hasPassed() || isOver.getAsBoolean());
            if (!isOver.getAsBoolean()) {
                // Code that is compiled before it has seen a connection close or a leader move is thrown away at the
                // first.
                nodes.removeLast().close();
                start(NODES - 1);
                load.runUntil(isOver);
            }
        }
    }

    private void start(int node) {
        nodes.add(Node.start(
                Map.ofEntries(
                        Map.entry("node.id", idOf(node)),
                        Map.entry("node.dir", folder.resolve(idOf(node)).toString()),
                        Map.entry("node.port", ports.get(node).toString()),
                        Map.entry("node.cores", "2"),
                        Map.entry("node.memory", "512MiB"),
                        Map.entry("node.warm_up", "never"),
                        Map.entry(
                                "cluster.voters",
                                IntStream.range(0, NODES)
                                        .mapToObj(voter -> idOf(voter) + "@127.0.0.1:" + ports.get(voter))
                                        .collect(Collectors.joining(","))),
                        Map.entry("cluster.secret", secret),
                        Map.entry("cluster.failure_timeout", "10s"),
                        Map.entry("cluster.steady_after", "500ms"),
                        Map.entry("auth.admin_key", secret),
                        Map.entry("store.url", store.url()),
                        Map.entry("store.access_key", "warm_up"),
                        Map.entry("store.secret_key", secret),
                        Map.entry("hot.max_bytes", "64MiB"),
                        Map.entry("hot.window_bytes", "4MiB"),
                        Map.entry("cache.max_bytes", "64MiB"),
                        Map.entry("seal.interval", "5s"),
                        Map.entry("view.save_interval", "10s"),
                        // Each node takes other branches, and the code that they share is compiled for all of them.
                        Map.entry("log.min_linger_micros", node == 1 ? "2000" : "0"),
                        Map.entry("query.direct_nodes", node == 0 ? "24" : "1"),
                        Map.entry("compaction.fan_in", "4"),
                        Map.entry("gc.grace", "30s")),
                interposer));
    }

    private static String idOf(int node) {
        return "warm_up_" + (node + 1);
    }
}
