package io.tidewater.cli.local;

import io.tidewater.server.auth.Secrets;
import io.tidewater.standin.StoreServer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a local cluster consists of. The store has the first port, and each node has the next four.
 *
 * @param voters how many of the first nodes are controllers; an earlier release left it out
 * @param removed the nodes that have been taken out of the cluster. Their numbers and ports are not used again
 * @param settings those that the operator gave, for every node
 */
public record ClusterSpec(
        int format,
        int nodes,
        int voters,
        int port,
        Map<String, String> settings,
        String accessKey,
        String secretKey,
        List<String> removed) {
    public static final int VOTERS = 3;
    public static final int DEFAULT_PORT = 7400;
    static final String HOST = "127.0.0.1";
    static final String BUCKET = "tidewater";
    static final int PORTS_PER_NODE = 4;

    private static final int FORMAT = 1;
    private static final int MAX_PORT = 65_535;

    private static final Set<String> RESERVED =
            Set.of("node.id", "node.dir", "node.host", "node.advertised_host", "node.port", "cluster.voters");

    public ClusterSpec {
        if (format != FORMAT) {
            throw new IllegalArgumentException("This version cannot read a cluster's plan of format " + format);
        }
        if (nodes < VOTERS) {
            throw new IllegalArgumentException("A cluster needs at least 3 nodes, so that it survives losing one");
        }
        if (port < 1 || port + (long) PORTS_PER_NODE * nodes > MAX_PORT) {
            throw new IllegalArgumentException("The ports of %s nodes do not fit from port %s".formatted(nodes, port));
        }
        for (String key : settings.keySet()) {
            if (RESERVED.contains(key)) {
                throw new IllegalArgumentException(
                        "A local cluster chooses %s itself. To set it, run each node with 'node'".formatted(key));
            }
        }
        voters = Math.max(voters, VOTERS);
        settings = Map.copyOf(settings);
        removed = List.copyOf(Objects.requireNonNullElse(removed, List.of()));
    }

    /** A plan with fresh keys for the store. */
    public static ClusterSpec of(int nodes, int port, Map<String, String> settings) {
        return new ClusterSpec(
                FORMAT, nodes, VOTERS, port, settings, Secrets.randomHex(10), Secrets.randomHex(20), List.of());
    }

    /** A plan on ports that are free at this moment. */
    public static ClusterSpec onFreePorts(int nodes, Map<String, String> settings) {
        return of(nodes, Ports.findFree(portsFor(nodes)), settings);
    }

    /** A plan from this port on or, if one of those is taken, on any free ports. */
    public static ClusterSpec preferring(int port, int nodes) {
        return Ports.firstBusy(port, portsFor(nodes)).isEmpty()
                ? of(nodes, port, Map.of())
                : onFreePorts(nodes, Map.of());
    }

    static int portsFor(int nodes) {
        return 1 + PORTS_PER_NODE * nodes;
    }

    public ClusterSpec with(int nodeCount, Map<String, String> newSettings) {
        return new ClusterSpec(format, nodeCount, voters, port, newSettings, accessKey, secretKey, removed);
    }

    public ClusterSpec withVoters(int count) {
        return new ClusterSpec(format, nodes, count, port, settings, accessKey, secretKey, removed);
    }

    ClusterSpec without(String nodeId) {
        return new ClusterSpec(
                format,
                nodes,
                voters,
                port,
                settings,
                accessKey,
                secretKey,
                Stream.concat(removed.stream(), Stream.of(nodeId)).toList());
    }

    public List<String> nodeIds() {
        return idsEverUsed().stream().filter(id -> !removed.contains(id)).toList();
    }

    private List<String> idsEverUsed() {
        return IntStream.rangeClosed(1, nodes).mapToObj(number -> "n" + number).toList();
    }

    /** False if the operator has named another store, and then the stand-in does not run. */
    public boolean hasOwnStore() {
        return !settings.containsKey("store.url");
    }

    public boolean usesTls() {
        return settings.containsKey("tls.certificate_file");
    }

    public @Nullable Path caFile() {
        return settings.containsKey("tls.ca_file") ? Path.of(settings.get("tls.ca_file")) : null;
    }

    /** Leaves out the settings and keys, which hold secrets. */
    @Override
    public String toString() {
        return "%s nodes from port %s".formatted(nodes, port);
    }

    String storeUrl() {
        return "http://" + HOST + ":" + port;
    }

    int firstPortOf(String nodeId) {
        int index = idsEverUsed().indexOf(nodeId);
        if (index < 0) {
            throw new IllegalArgumentException("The cluster has no node " + nodeId);
        }
        return port + 1 + PORTS_PER_NODE * index;
    }

    /** All but the node's folder and size. The operator's settings win. */
    Map<String, String> settingsOf(String nodeId) {
        Map<String, String> all = new TreeMap<>();
        all.put("node.id", nodeId);
        all.put("node.host", HOST);
        all.put("node.port", Integer.toString(firstPortOf(nodeId)));
        all.put("node.roles", nodeIds().indexOf(nodeId) < voters ? "controller,ingest,query" : "ingest,query");
        all.put(
                "cluster.voters",
                nodeIds().stream()
                        .limit(voters)
                        .map(voter -> voter + "@" + HOST + ":" + firstPortOf(voter))
                        .collect(Collectors.joining(",")));
        // These nodes share a machine, and a warm-up takes its cores for a minute.
        all.put("node.warm_up", "if_busy");
        all.put("store.url", storeUrl());
        all.put("store.bucket", BUCKET);
        if (!settings.containsKey("store.credentials")) {
            all.put("store.access_key", accessKey);
            all.put("store.secret_key", secretKey);
        }
        if (hasOwnStore()) {
            all.put("external.locations", "s3://" + StoreServer.FILES_BUCKET);
        }
        all.putAll(settings);
        return all;
    }
}
