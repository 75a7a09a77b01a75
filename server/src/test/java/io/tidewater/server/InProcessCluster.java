package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.client.TidewaterClient;
import io.tidewater.core.Deadline;
import io.tidewater.server.erase.NodePlace;
import io.tidewater.server.http.Json;
import io.tidewater.spi.testing.TestPorts;
import io.tidewater.spi.testing.Waiting;
import io.tidewater.standin.Faults;
import io.tidewater.standin.StoreServer;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A store and whole nodes in this process, on real sockets and folders. The first three are the voters. */
final class InProcessCluster implements AutoCloseable {
    static final int NODES = 3;
    static final String SLOW_CONTROLLER = "cannot reach the controller";
    static final long CONTROLLER_PATIENCE_MILLIS = 30_000;
    private static final int PORTS_PER_NODE = 4;

    /** An HTTP answer. */
    record Answer(int status, String text, HttpResponse<String> response) {
        JsonNode json() {
            try {
                return Json.MAPPER.readTree(text);
            } catch (IOException e) {
                throw new AssertionError("Not JSON: " + text, e);
            }
        }

        JsonNode ok() {
            assertThat(status).as(text).isEqualTo(200);
            return json();
        }

        JsonNode error(int expectedStatus, String code) {
            assertThat(status).as(text).isEqualTo(expectedStatus);
            assertThat(json().at("/error/code").asText()).as(text).isEqualTo(code);
            return json().get("error");
        }

        private boolean missedTheController() {
            return status == 503
                    && text.contains(SLOW_CONTROLLER)
                    && json().at("/error/outcome").asText("not_written").equals("not_written");
        }
    }

    private final Path directory;
    private final Map<String, String> settings;
    private final Interposer interposer;
    private final StoreServer store;
    private final int firstPort;
    private final NodeRuns[] nodes;
    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    InProcessCluster(Path directory, Map<String, String> settings) throws IOException {
        this(directory, settings, Interposer.NONE);
    }

    InProcessCluster(Path directory, Map<String, String> settings, Interposer interposer) throws IOException {
        this(directory, settings, interposer, NODES);
    }

    InProcessCluster(Path directory, Map<String, String> settings, Interposer interposer, int nodeCount)
            throws IOException {
        this(directory, settings, interposer, nodeCount, _ -> {});
    }

    /** {@code operator} acts once the nodes have been started, and before they must serve. */
    InProcessCluster(
            Path directory,
            Map<String, String> settings,
            Interposer interposer,
            int nodeCount,
            Consumer<InProcessCluster> operator)
            throws IOException {
        this.nodes = new NodeRuns[nodeCount];
        this.firstPort = TestPorts.take(nodeCount * PORTS_PER_NODE);
        this.directory = directory;
        this.settings = settings;
        this.interposer = interposer;
        store = StoreServer.start(StoreServer.Options.onLoopback(directory.resolve("store"), 0, "access", "secret"));
        IntStream.range(0, nodeCount).forEach(this::start);
        operator.accept(this);
        IntStream.range(0, nodeCount).forEach(this::awaitServing);
        // A voter serves before it has heard from all the others, and could not vote if one of those stopped now.
        IntStream.range(0, NODES)
                .forEach(node ->
                        eventually(() -> !send(request(node, "/health")).json().hasNonNull("voting_waits_for")));
    }

    void start(int node) {
        start(node, Map.of());
    }

    void start(int node, Map<String, String> ownSettings) {
        Map<String, String> values = new HashMap<>(Map.of(
                "node.id", id(node),
                "node.dir", directory.resolve(id(node)).toString(),
                "node.port", Integer.toString(port(node)),
                "node.cores", "2",
                "node.memory", "2GiB",
                "cluster.voters",
                        IntStream.range(0, NODES)
                                .mapToObj(voter -> id(voter) + "@127.0.0.1:" + port(voter))
                                .collect(Collectors.joining(",")),
                "store.url", store.url(),
                "store.access_key", "access",
                "store.secret_key", "secret"));
        if (node >= NODES) {
            values.put("node.roles", "ingest,query");
        }
        values.put("node.warm_up", "never");
        values.put("retention.grace", "0ms");
        values.putAll(settings);
        values.putAll(ownSettings);
        nodes[node] = NodeRuns.start(values, interposer);
    }

    /** As on SIGTERM. */
    void stopAfterClients(int node) {
        nodes[node].closeAfterClients();
        stop(node);
    }

    void stop(int node) {
        if (nodes[node] != null) {
            nodes[node].close();
            nodes[node] = null;
        }
    }

    void awaitServing(int node) {
        try {
            eventually(() -> serves(node));
        } catch (AssertionError e) {
            String health = IntStream.range(0, nodes.length)
                    .filter(other -> nodes[other] != null)
                    .mapToObj(other -> send(request(other, "/health")).text())
                    .collect(Collectors.joining("\n"));
            throw new AssertionError(id(node) + " does not serve. The nodes say:\n" + health, e);
        }
    }

    private boolean serves(int node) {
        try {
            return send(request(node, "/health")).status() == 200;
        } catch (CompletionException _) {
            // A node that starts afresh after a restore closes its port meanwhile.
            return false;
        }
    }

    /**
     * Waits until the restore asks for it, and gives the operator's word through this node. Its answer says only that the word
     * is taken, so this also waits until the voters serve.
     */
    void discardLogs(int node) {
        eventually(() -> send(request(0, "/health")).text().contains("discard"));
        post(node, "/v1/cluster/discard-logs", Map.of("confirm", true, "timeout_ms", 120_000))
                .ok();
        IntStream.range(0, NODES).filter(voter -> nodes[voter] != null).forEach(this::awaitServing);
    }

    String storeUrl() {
        return store.url();
    }

    void setStoreFaults(String json) {
        store.setFaults(Faults.parse(json));
    }

    /** Each node learns that the store is back from a probe of its own, and until then refuses some requests at once. */
    void healStore() {
        setStoreFaults("{}");
        eventually(() -> IntStream.range(0, nodes.length)
                .allMatch(node -> nodes[node] == null || metric(node, "store_down") == 0));
    }

    TidewaterClient.Builder client() {
        return TidewaterClient.builder(IntStream.range(0, NODES)
                        .mapToObj(node -> "127.0.0.1:" + (port(node) + 1))
                        .toList())
                .timeout(Duration.ofMinutes(2));
    }

    int port(int node) {
        return firstPort + PORTS_PER_NODE * node;
    }

    HttpRequest.Builder request(int node, String path) {
        return HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port(node) + path));
    }

    /**
     * A node gives the controller a second or two to confirm a name, which an election or a starved machine can outlast. That
     * refusal has no effect, so the request is sent again. Every other answer is the test's to judge.
     */
    Answer send(HttpRequest.Builder request) {
        Deadline patience = Deadline.afterMillis(CONTROLLER_PATIENCE_MILLIS);
        Answer answer = sendOnce(request);
        while (answer.missedTheController() && !patience.hasPassed()) {
            answer = sendOnce(request);
        }
        return answer;
    }

    Answer sendOnce(HttpRequest.Builder request) {
        HttpResponse<String> response = http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
                .join();
        return new Answer(response.statusCode(), response.body(), response);
    }

    Answer post(int node, String path, Map<String, ?> body) {
        return send(request(node, path)
                .POST(HttpRequest.BodyPublishers.ofString(
                        Json.MAPPER.valueToTree(body).toString())));
    }

    Answer write(int node, String table, String query, String jsonLines) {
        return send(request(node, "/v1/tables/" + table + "/rows?" + query)
                .header("Content-Type", "application/x-ndjson")
                .POST(HttpRequest.BodyPublishers.ofString(jsonLines)));
    }

    JsonNode sql(int node, String sql) {
        return post(node, "/v1/sql", Map.of("sql", sql)).ok();
    }

    /** For a test's scene, so it is also repeated after a refusal of unknown outcome. */
    void createTable(int node, String definition) {
        eventually(() -> {
            Answer answer = post(node, "/v1/sql", Map.of("sql", "CREATE TABLE IF NOT EXISTS " + definition));
            assertThat(answer.status()).as(answer.text()).isIn(200, 503, 504);
            return answer.status() == 200;
        });
    }

    /** The token with this cluster's history. */
    String adopt(String token) {
        return post(0, "/v1/tokens/adopt", Map.of("token", token))
                .ok()
                .get("token")
                .asText();
    }

    long metric(int node, String name) {
        return send(request(node, "/metrics"))
                .text()
                .lines()
                .filter(line ->
                        line.startsWith("tidewater_" + name + " ") || line.startsWith("tidewater_" + name + "{"))
                .mapToLong(line -> (long) Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                .sum();
    }

    static void eventually(BooleanSupplier condition) {
        Waiting.await("the condition holds", Deadline.afterMillis(120_000), condition);
    }

    @Override
    public void close() {
        IntStream.range(0, nodes.length)
                .mapToObj(node -> CompletableFuture.runAsync(() -> stop(node), task -> new Thread(task).start()))
                .toList()
                .forEach(CompletableFuture::join);
        store.close();
        http.shutdownNow();
        IntStream.range(0, nodes.length)
                .mapToObj(node -> directory.resolve(id(node)))
                .filter(Files::isDirectory)
                .forEach(InProcessCluster::requireKnownPlaces);
    }

    private static void requireKnownPlaces(Path folder) {
        assertThat(MarkerSearch.filesUnder(folder.toFile())
                        .filter(File::isFile)
                        .map(file -> folder.relativize(file.toPath()).toString()))
                .as("ERASE and PURGE scrub only the places in NodePlace")
                .allMatch(NodePlace::isKnown);
    }

    private static String id(int node) {
        return "n" + (node + 1);
    }
}
