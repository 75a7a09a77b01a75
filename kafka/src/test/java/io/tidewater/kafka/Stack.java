package io.tidewater.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.tidewater.cli.local.ClusterSpec;
import io.tidewater.cli.local.LocalCluster;
import io.tidewater.cli.local.ProcessList;
import io.tidewater.client.TidewaterClient;
import io.tidewater.core.Deadline;
import io.tidewater.core.Token;
import io.tidewater.spi.testing.TestPorts;
import io.tidewater.spi.testing.Waiting;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.spi.ToolProvider;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * A cluster with keys and TLS, a Kafka broker and Connect workers, as processes on loopback. The workers have only Kafka's own
 * jars, and find the sink as a plugin. Closing it kills them all.
 */
final class Stack implements AutoCloseable {
    static final Map<String, String> CONVERTERS = Map.of(
            "value.converter", ExactJsonConverter.class.getName(),
            "value.converter.schemas.enable", "false",
            "key.converter", "org.apache.kafka.connect.storage.StringConverter",
            "header.converter", "org.apache.kafka.connect.converters.ByteArrayConverter");

    static final String BROKER = "broker";

    private static final ObjectMapper JSON = new ObjectMapper();
    private static final Path EXAMPLE = Path.of("../examples/kafka");
    private static final int CLUSTER_PORTS = 13;

    final LocalCluster cluster;

    private final Path directory;
    private final int port;
    private final List<String> workerOptions;
    private final String workerSettings;
    private final HttpClient http = HttpClient.newHttpClient();
    private final Map<String, Process> processes = new ConcurrentHashMap<>();
    private final Thread reaper = new Thread(this::killAll);

    /** @param workerOptions for their JVMs */
    Stack(Path directory, List<String> workerOptions, String... workerSettings) throws Exception {
        this.directory = directory;
        this.workerOptions = workerOptions;
        this.workerSettings = String.join("\n", workerSettings);
        port = Objects.requireNonNullElseGet(
                Integer.getInteger("kafka.test.port"), () -> TestPorts.take(CLUSTER_PORTS + 4));
        cluster = LocalCluster.create(
                directory.resolve("tidewater"), ClusterSpec.of(3, port, Map.of("node.memory", "2GiB")));
        cluster.secure();
        Runtime.getRuntime().addShutdownHook(reaper);
        packPlugin();
        String controller = "127.0.0.1:" + (port + CLUSTER_PORTS + 1);
        configure(
                BROKER,
                "broker.properties",
                "listeners=PLAINTEXT://%s,CONTROLLER://%s".formatted(broker(), controller),
                "controller.quorum.voters=1@" + controller,
                "log.dirs=" + directory.resolve("kafka"),
                "auto.create.topics.enable=false",
                "group.min.session.timeout.ms=1000");
        launch(BROKER, List.of(), "kafka.tools.StorageTool", "format", "-t", "tidewater-test-0000001", "-c");
        assertThat(processes.get(BROKER).waitFor()).isZero();
        startBroker();
        startWorker(0);
        up();
    }

    String broker() {
        return "127.0.0.1:" + (port + CLUSTER_PORTS);
    }

    void up() {
        cluster.up(Deadline.afterMillis(120_000), _ -> {});
    }

    void startBroker() throws IOException {
        launch(BROKER, List.of(), "kafka.Kafka");
    }

    /** There are two, named {@code worker0} and {@code worker1}. They notice a death in 4 s, and not in the usual minutes. */
    void startWorker(int number) throws IOException {
        configure(
                "worker" + number,
                "worker.properties",
                "bootstrap.servers=" + broker(),
                "listeners=" + workerUrl(number),
                "plugin.path=" + directory.resolve("plugins"),
                "scheduled.rebalance.max.delay.ms=0",
                "session.timeout.ms=4000",
                "heartbeat.interval.ms=500",
                "consumer.session.timeout.ms=4000",
                "consumer.heartbeat.interval.ms=500",
                workerSettings);
        launch("worker" + number, workerOptions, "org.apache.kafka.connect.cli.ConnectDistributed");
    }

    void kill(String name) {
        processes.remove(name).destroyForcibly().onExit().join();
    }

    /** The file that has the first records of a topic's partition 0. */
    Path segmentOf(String topic) {
        return directory.resolve("kafka/" + topic + "-0/" + "0".repeat(20) + ".log");
    }

    void signal(String name, String signal) throws Exception {
        String pid = Long.toString(processes.get(name).pid());
        assertThat(new ProcessBuilder("kill", "-" + signal, pid).start().waitFor())
                .isZero();
    }

    Admin admin() {
        return Admin.create(Map.of("bootstrap.servers", broker()));
    }

    void createTopic(String name, int partitions) throws Exception {
        try (Admin admin = admin()) {
            admin.createTopics(List.of(new NewTopic(name, partitions, (short) 1)))
                    .all()
                    .get();
        }
    }

    KafkaProducer<String, String> producer(Map<String, Object> own) {
        Map<String, Object> settings = new HashMap<>(own);
        settings.put("bootstrap.servers", broker());
        return new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
    }

    String adminKey() throws IOException {
        return Files.readString(cluster.directory().resolve("conf/admin.key")).strip();
    }

    TidewaterClient client(String key) {
        return TidewaterClient.builder(addresses())
                .key(key)
                .tls(cluster.plan().caFile())
                .timeout(Duration.ofSeconds(90))
                .build();
    }

    /** A sink of the topic that has its name. */
    void putSink(String name, String key, Map<String, String> own) {
        connect("PUT", name + "/config", sinkSettings(name, key, own));
    }

    Map<String, String> sinkSettings(String name, String key, Map<String, String> own) {
        Map<String, String> settings = new HashMap<>(Map.of(
                "connector.class",
                TidewaterSinkConnector.class.getName(),
                "consumer.override.isolation.level",
                "read_committed",
                "topics",
                name,
                SinkConfig.ADDRESSES,
                String.join(",", addresses()),
                SinkConfig.BOOTSTRAP,
                broker(),
                SinkConfig.KEY,
                key,
                SinkConfig.CA_FILE,
                cluster.plan().caFile().toString()));
        settings.putAll(CONVERTERS);
        settings.putAll(own);
        return settings;
    }

    /** Calls Connect's API under {@code /connectors}, on any worker, until one accepts the call. */
    JsonNode connect(String method, String path, Object body) {
        List<JsonNode> answers = new ArrayList<>();
        List<String> refusals = new ArrayList<>(List.of("none"));
        try {
            Waiting.await("Connect accepts " + path, () -> {
                for (int worker = 0; worker < 2 && answers.isEmpty(); worker++) {
                    try {
                        answers.add(send(method, URI.create(workerUrl(worker) + "/connectors/" + path), body));
                    } catch (IOException e) {
                        refusals.set(0, e.getMessage() == null ? refusals.getFirst() : e.getMessage());
                    }
                }
                return !answers.isEmpty();
            });
        } catch (AssertionError e) {
            throw new AssertionError("The last refusal: " + refusals.getFirst(), e);
        }
        return answers.getFirst();
    }

    void setStoreDown(boolean down) throws IOException {
        send("PUT", cluster.urlOf(LocalCluster.STORE).resolve("/_faults"), Map.of("down", down));
    }

    @Override
    public void close() {
        killAll();
        http.close();
        Runtime.getRuntime().removeShutdownHook(reaper);
    }

    private JsonNode send(String method, URI uri, Object body) throws IOException {
        var request = HttpRequest.newBuilder(uri)
                .timeout(Duration.ofSeconds(10))
                .header("Content-Type", "application/json")
                .method(
                        method,
                        body == null
                                ? HttpRequest.BodyPublishers.noBody()
                                : HttpRequest.BodyPublishers.ofString(JSON.writeValueAsString(body)));
        try {
            var response = http.send(request.build(), HttpResponse.BodyHandlers.ofString(UTF_8));
            if (response.statusCode() >= 300) {
                throw new IOException(response.body());
            }
            return response.body().isEmpty() ? MissingNode.getInstance() : JSON.readTree(response.body());
        } catch (InterruptedException e) {
            throw new AssertionError(e);
        }
    }

    private List<String> addresses() {
        return cluster.processList().nodes().stream()
                .map(ProcessList.NodeEntry::nativeAddress)
                .toList();
    }

    private String workerUrl(int number) {
        return "http://127.0.0.1:" + (port + CLUSTER_PORTS + 2 + number);
    }

    private void configure(String name, String base, String... lines) throws IOException {
        Files.writeString(
                directory.resolve(name + ".properties"),
                Files.readString(EXAMPLE.resolve(base)) + String.join("\n", lines));
    }

    /** The process's settings are its last argument. Its log is kept in {@code target}. */
    private void launch(String name, List<String> options, String... program) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin/java").toString(),
                "-Xmx1g",
                "-Dorg.slf4j.simpleLogger.showDateTime=true",
                "-Dorg.slf4j.simpleLogger.dateTimeFormat=HH:mm:ss.SSS",
                "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn",
                "-Dorg.slf4j.simpleLogger.log.io.tidewater=info",
                "-cp",
                "runtime/target/lib/*"));
        command.addAll(options);
        command.addAll(List.of(program));
        command.add(directory.resolve(name + ".properties").toString());
        processes.put(
                name,
                new ProcessBuilder(command)
                        .redirectErrorStream(true)
                        .redirectOutput(ProcessBuilder.Redirect.appendTo(
                                Path.of("target", name + ".log").toFile()))
                        .start());
    }

    /** As {@code pack.sh} does, but from classes that may not be in jars yet, and with the sink that discards. */
    private void packPlugin() throws Exception {
        Path plugin = Files.createDirectories(directory.resolve("plugins/tidewater"));
        try (Stream<Path> libraries = Files.list(Path.of("target/libraries"))) {
            for (Path library : libraries.toList()) {
                Files.copy(library, plugin.resolve(library.getFileName()));
            }
        }
        for (Class<?> member : List.of(Token.class, TidewaterClient.class, SinkConfig.class, Stack.class)) {
            Path classes = Path.of(
                    member.getProtectionDomain().getCodeSource().getLocation().toURI());
            Path jar = plugin.resolve(member.getSimpleName() + ".jar");
            if (Files.isDirectory(classes)) {
                ToolProvider.findFirst("jar")
                        .orElseThrow()
                        .run(System.out, System.err, "cf", jar.toString(), "-C", classes.toString(), ".");
            } else {
                Files.copy(classes, jar);
            }
        }
    }

    private void killAll() {
        List.copyOf(processes.keySet()).forEach(this::kill);
        cluster.kill(cluster.names());
    }
}
