package io.tidewater.cli.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.cli.api.Api;
import io.tidewater.cli.api.HealthResponse;
import io.tidewater.control.ControlPart;
import io.tidewater.core.Deadline;
import io.tidewater.objects.s3.StoreClient;
import io.tidewater.server.NodeRuns;
import io.tidewater.server.auth.Certificates;
import io.tidewater.server.auth.Secrets;
import io.tidewater.spi.node.Metrics;
import io.tidewater.spi.node.Settings;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;

/**
 * The store and the nodes of one folder, as separate processes that outlive this one. All that it knows is in the
 * folder, so several programs can manage the same cluster. A process's name is {@link #STORE} or a node's ID.
 */
public final class LocalCluster {
    public static final String STORE = "store";

    private static final long PORT_WAIT_MILLIS = 5_000;
    private static final long STOP_GRACE_MILLIS = 30_000;
    private static final long KILL_WAIT_MILLIS = 60_000;
    private static final long REPORT_INTERVAL_MILLIS = 15_000;
    private static final int LOG_TAIL_BYTES = 2_000;

    private final ClusterFolder folder;
    private final Processes processes;

    private LocalCluster(Path directory) {
        this(directory, _ -> List.of());
    }

    private LocalCluster(Path directory, Function<String, List<String>> launcher) {
        try {
            folder = new ClusterFolder(directory.toRealPath());
        } catch (IOException e) {
            throw new LaunchException("Cannot open " + directory, e);
        }
        processes = new Processes(folder, launcher);
    }

    /** The cluster that was made in this folder, running or not. */
    public static Optional<LocalCluster> find(Path directory) {
        return new ClusterFolder(directory).plan().map(_ -> new LocalCluster(directory));
    }

    /** Throws an IllegalArgumentException if the nodes would refuse their settings. {@link #secure} may still complete some. */
    public static void verify(ClusterSpec plan, boolean toBeSecured) {
        String id = plan.nodeIds().getFirst();
        Map<String, String> settings = settingsOf(plan, id, Path.of(id));
        if (toBeSecured) {
            settings.putIfAbsent("cluster.secret", Secrets.random());
            if (!plan.usesTls()) {
                settings.keySet().removeAll(List.of("tls.ca_file", "tls.key_file"));
            }
        }
        NodeRuns.verify(settings, NodeSize.of(plan).heapBytes());
        new StoreClient(new Settings(settings), new Metrics()).close();
    }

    /** Records a new cluster, and starts nothing. */
    public static LocalCluster create(Path directory, ClusterSpec plan) {
        NodeSize.of(plan);
        Ports.requireFree(plan.port(), ClusterSpec.portsFor(plan.nodes()), Deadline.afterMillis(1_000));
        ClusterFolder folder = new ClusterFolder(directory);
        folder.locked(() -> {
            if (folder.plan().isPresent()) {
                throw new LaunchException("There is a cluster in " + directory + " already");
            }
            folder.save(plan);
        });
        return new LocalCluster(directory);
    }

    /** The same cluster, with some words before each process's command. They must end by executing it in place. */
    public LocalCluster launchingWith(Function<String, List<String>> launcher) {
        return new LocalCluster(directory(), launcher);
    }

    public Path directory() {
        return folder.root();
    }

    public ClusterSpec plan() {
        return folder.plan().orElseThrow(() -> new LaunchException("The cluster in " + directory() + " is gone"));
    }

    /** Adds nodes or changes settings. A node that is running keeps its settings until it is started again. */
    public void replan(int nodes, Map<String, String> settings) {
        folder.locked(() -> {
            if (nodes < plan().nodes()) {
                throw new IllegalArgumentException(
                        "This cluster has %s nodes, and --nodes can only add to them".formatted(plan().nodes()));
            }
            ClusterSpec changed = plan().with(nodes, settings);
            NodeSize.of(changed);
            folder.save(changed);
        });
    }

    /** Notes that the cluster has removed a node, so that {@link #up} leaves it stopped. */
    public void forget(String nodeId) {
        folder.locked(() -> folder.save(plan().without(nodeId)));
    }

    /** Adds whichever of a certificate, a cluster secret and an admin key the settings lack. */
    public void secure() {
        folder.locked(() -> {
            Map<String, String> settings = new HashMap<>(plan().settings());
            if (!plan().usesTls()) {
                Certificates made = Certificates.issue(List.of(ClusterSpec.HOST, "localhost"));
                settings.put(
                        "tls.ca_file",
                        folder.saveSecret("ca.pem", made.authority()).toString());
                settings.put(
                        "tls.certificate_file",
                        folder.saveSecret("node.pem", made.certificate()).toString());
                settings.put(
                        "tls.key_file",
                        folder.saveSecret("node.key", made.privateKey()).toString());
            }
            settings.putIfAbsent("cluster.secret", Secrets.random());
            folder.saveSecret("admin.key", settings.computeIfAbsent("auth.admin_key", _ -> Secrets.random()));
            folder.save(plan().with(plan().nodes(), settings));
        });
    }

    public ProcessList processList() {
        return folder.processList();
    }

    /** The store, if the cluster has its own, and then the nodes. */
    public List<String> names() {
        return Stream.concat(ownStore().stream(), plan().nodeIds().stream()).toList();
    }

    public Path stateOf(String name) {
        return folder.stateOf(name);
    }

    public Path logOf(String name) {
        return folder.logOf(name);
    }

    /** Empty unless it is running. */
    public Optional<Long> pidOf(String name) {
        return processes.find(name).map(ProcessHandle::pid);
    }

    public URI urlOf(String name) {
        return URI.create(
                name.equals(STORE)
                        ? plan().storeUrl()
                        : (plan().usesTls() ? "https://" : "http://") + ClusterSpec.HOST + ":"
                                + plan().firstPortOf(name));
    }

    public HealthResponse healthOf(String name) {
        return HealthResponse.of(urlOf(name).resolve(name.equals(STORE) ? "/_faults" : "/health"), plan().caFile());
    }

    /** Starts whichever processes are not running, and returns when all serve. */
    public void up(Deadline deadline, Consumer<String> progress) {
        up(names(), deadline, progress);
    }

    /** The same for some of the processes. It says what it waits for when that takes long. */
    public void up(Collection<String> names, Deadline deadline, Consumer<String> progress) {
        Set<String> started = new HashSet<>();
        Map<String, String> waiting = new LinkedHashMap<>();
        boolean restoresOwnStore = plan().hasOwnStore()
                && names.containsAll(plan().nodeIds())
                && plan().nodeIds().stream().allMatch(this::isBlank);
        while (!Polling.until(deadline.atMostMillis(REPORT_INTERVAL_MILLIS), () -> {
            // Each round looks again, since a process that was found running may have been in the middle of dying.
            names.forEach(name -> startAtMostOnce(name, started));
            waiting.clear();
            names.forEach(name -> healthOf(name).waitingFor().ifPresent(what -> waiting.put(name, what)));
            if (restoresOwnStore && waiting.containsValue(ControlPart.UNPROVED_RESTORE)) {
                confirmRestore(deadline);
            }
            return waiting.isEmpty();
        })) {
            String reasons = waiting.entrySet().stream()
                    .map(entry -> "\n  " + entry.getKey() + ": " + entry.getValue())
                    .collect(Collectors.joining());
            if (deadline.hasPassed()) {
                throw new LaunchException("The cluster does not serve yet, and is left running. See %s.%s"
                        .formatted(folder.logs(), reasons));
            }
            progress.accept("Still waiting for:" + reasons);
        }
    }

    /** Starts the process unless it is running, and does not wait for it. */
    public void start(String name) {
        folder.locked(() -> {
            if (processes.find(name).isEmpty()) {
                folder.save(name.equals(STORE) ? startStore() : startNode(name));
            }
        });
    }

    /** Stops everything and keeps the data. The store goes last, so that stopping nodes can still use it. */
    public void down() {
        stop(plan().nodeIds());
        stop(List.of(STORE));
    }

    /** A planned stop, with SIGTERM. A process that has not ended after 30 s is killed. */
    public void stop(Collection<String> names) {
        names.forEach(name -> processes.find(name).ifPresent(process -> {
            process.destroy();
            Processes.signal(process, "CONT");
        }));
        if (!awaitEnd(names, STOP_GRACE_MILLIS)) {
            kill(names);
        }
    }

    /** A crash, with SIGKILL. It returns when the processes have ended. */
    public void kill(Collection<String> names) {
        names.forEach(name -> processes.find(name).ifPresent(ProcessHandle::destroyForcibly));
        if (!awaitEnd(names, KILL_WAIT_MILLIS)) {
            throw new LaunchException("Some of " + names + " are still running after SIGKILL");
        }
    }

    /** Freezes a process with its connections open. */
    public void pause(String name) {
        processes.find(name).ifPresent(process -> Processes.signal(process, "STOP"));
    }

    public void resume(String name) {
        processes.find(name).ifPresent(process -> Processes.signal(process, "CONT"));
    }

    /** Makes a process write its threads' stacks to its log. */
    public void dumpThreads(String name) {
        processes.find(name).ifPresent(process -> Processes.signal(process, "QUIT"));
    }

    /** Kills a process and deletes all its state, as if its disk were lost. */
    public void wipe(String name) {
        if (!names().contains(name)) {
            throw new IllegalArgumentException("The cluster has no process " + name);
        }
        kill(List.of(name));
        folder.locked(() -> ClusterFolder.deleteTree(folder.stateOf(name)));
    }

    /** Kills everything and deletes the folder. */
    public void destroy() {
        kill(names());
        folder.locked(() -> ClusterFolder.deleteTree(folder.root()));
    }

    /** The end of a process's log. */
    public String tailOf(String name) {
        try (RandomAccessFile log = new RandomAccessFile(logOf(name).toFile(), "r")) {
            byte[] tail = new byte[(int) Math.min(log.length(), LOG_TAIL_BYTES)];
            log.seek(log.length() - tail.length);
            log.readFully(tail);
            return new String(tail, UTF_8).strip();
        } catch (IOException e) {
            return e.toString();
        }
    }

    private boolean isBlank(String nodeId) {
        try {
            return processes.find(nodeId).isEmpty()
                    && (Files.notExists(stateOf(nodeId)) || PathUtils.isEmptyDirectory(stateOf(nodeId)));
        } catch (IOException e) {
            throw new LaunchException("Cannot read " + stateOf(nodeId), e);
        }
    }

    /**
     * The nodes cannot prove their predecessors gone after a reboot, or on a system other than Linux. Here that is known: the
     * store is this folder's, and none of its nodes was running or had a log.
     */
    private void confirmRestore(Deadline deadline) {
        ClusterSpec plan = plan();
        List<URI> nodes = plan.nodeIds().stream().map(this::urlOf).toList();
        try {
            new Api(
                            nodes,
                            plan.settings().get("auth.admin_key"),
                            plan.caFile(),
                            Math.max(1, deadline.remainingMillis()))
                    .post("/v1/cluster/discard-logs", Api.object().put("confirm", true));
        } catch (IOException e) {
            throw new LaunchException("The restore from this cluster's store does not go on", e);
        }
    }

    private List<String> ownStore() {
        return plan().hasOwnStore() ? List.of(STORE) : List.of();
    }

    private void startAtMostOnce(String name, Set<String> started) {
        if (processes.find(name).isPresent()) {
            return;
        }
        if (!started.add(name)) {
            throw new LaunchException(
                    "%s stopped while starting. The end of %s:\n%s".formatted(name, logOf(name), tailOf(name)));
        }
        start(name);
    }

    private boolean awaitEnd(Collection<String> names, long timeoutMillis) {
        return Polling.until(
                Deadline.afterMillis(timeoutMillis),
                () -> names.stream().allMatch(name -> processes.find(name).isEmpty()));
    }

    private static Map<String, String> settingsOf(ClusterSpec plan, String id, Path state) {
        NodeSize size = NodeSize.of(plan);
        Map<String, String> settings = plan.settingsOf(id);
        settings.put("node.dir", state.toString());
        settings.put("node.cores", Integer.toString(size.cores()));
        settings.put("node.memory", Long.toString(size.memoryBytes()));
        return settings;
    }

    private ProcessList startStore() throws IOException {
        ClusterSpec plan = plan();
        Ports.requireFree(plan.port(), 1, Deadline.afterMillis(PORT_WAIT_MILLIS));
        long pid = processes.start(
                STORE,
                List.of("-Xmx512m"),
                List.of("store", "--dir", stateOf(STORE).toString(), "--port", Integer.toString(plan.port())),
                Map.of("TIDEWATER_STORE_ACCESS_KEY", plan.accessKey(), "TIDEWATER_STORE_SECRET_KEY", plan.secretKey()));
        return new ProcessList(
                processList().nodes(),
                new ProcessList.StoreEntry(
                        pid, plan.storeUrl(), ClusterSpec.BUCKET, plan.accessKey(), plan.secretKey()));
    }

    private ProcessList startNode(String id) throws IOException {
        ClusterSpec plan = plan();
        int port = plan.firstPortOf(id);
        Ports.requireFree(port, ClusterSpec.PORTS_PER_NODE, Deadline.afterMillis(PORT_WAIT_MILLIS));
        NodeSize size = NodeSize.of(plan);
        Path config = folder.saveSettings(id, settingsOf(plan, id, stateOf(id)));
        long pid = processes.start(id, size.jvmFlags(), List.of("node", "--config", config.toString()), Map.of());
        String host = ClusterSpec.HOST + ":";
        return processList()
                .with(new ProcessList.NodeEntry(
                        id, pid, stateOf(id).toString(), host + port, host + (port + 1), host + (port + 2)));
    }
}
