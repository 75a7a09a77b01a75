package io.tidewater.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidewater.cli.api.Api;
import io.tidewater.cli.api.ApiException;
import io.tidewater.cli.api.HealthResponse;
import io.tidewater.cli.api.Http;
import io.tidewater.cli.local.ClusterSpec;
import io.tidewater.cli.local.LocalCluster;
import io.tidewater.cli.local.ProcessList;
import io.tidewater.core.Deadline;
import io.tidewater.spi.testing.TestPorts;
import io.tidewater.spi.testing.Waiting;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A store and nodes as real processes on free ports, run from the test's class path. Closing it kills them. */
public final class TestCluster implements AutoCloseable {
    private static final long TIMEOUT_MILLIS = 120_000;

    /** What a run of the {@code tidewater} command gave. */
    public record Result(int exitCode, String out, String err) {}

    private final LocalCluster processes;
    private final Thread reaper;

    private TestCluster(LocalCluster processes) {
        this.processes = processes;
        NodeLogs.watch(processes);
        // The processes are daemons, and would outlive a test run that is cut short.
        this.reaper = new Thread(() -> processes.kill(processes.names()));
        Runtime.getRuntime().addShutdownHook(reaper);
    }

    /** Returns when every node serves. */
    public static TestCluster start(Path directory, int nodes, Map<String, String> settings) {
        return start(create(directory, nodes, settings));
    }

    /** Starts nothing. */
    public static LocalCluster create(Path directory, int nodes, Map<String, String> settings) {
        return LocalCluster.create(directory, ClusterSpec.of(nodes, firstPortFor(nodes), settings));
    }

    /** The store takes one, and each node four. */
    static int firstPortFor(int nodes) {
        return TestPorts.take(1 + 4 * nodes);
    }

    public static TestCluster start(LocalCluster processes) {
        TestCluster cluster = new TestCluster(processes);
        try {
            cluster.up();
            return cluster;
        } catch (RuntimeException e) {
            cluster.close();
            throw e;
        }
    }

    /** Runs the command in this JVM. */
    public static Result run(String... arguments) {
        StringWriter out = new StringWriter();
        StringWriter err = new StringWriter();
        int exitCode = Tidewater.run(new PrintWriter(out), new PrintWriter(err), arguments);
        return new Result(exitCode, out.toString(), err.toString());
    }

    /** To kill, pause, stop or wipe a process. */
    public LocalCluster processes() {
        return processes;
    }

    /** Starts whichever processes are not running, and waits until all serve and the loss of any one leaves a quorum. */
    public void up() {
        processes.up(Deadline.afterMillis(TIMEOUT_MILLIS), _ -> {});
        for (String node : processes.plan().nodeIds()) {
            Waiting.await(node + " can vote", Deadline.afterMillis(TIMEOUT_MILLIS), () -> {
                HealthResponse health = processes.healthOf(node);
                return health.serves() && !health.body().hasNonNull("voting_waits_for");
            });
        }
    }

    /** Runs the command against this cluster. */
    public Result command(String... arguments) {
        return run(Stream.concat(
                        Arrays.stream(arguments),
                        Stream.of("--dir", processes.directory().toString()))
                .toArray(String[]::new));
    }

    /** Through any node that serves. */
    public Api api() {
        return ClusterOptions.apiOf(processes, null, TIMEOUT_MILLIS);
    }

    public Api api(String nodeId) {
        return new Api(List.of(processes.urlOf(nodeId)), api().key(), api().caFile(), TIMEOUT_MILLIS);
    }

    /** A statement that had no effect because the controller was slow to confirm its names, as in an election, is sent again. */
    public JsonNode sql(String sql, String... afterTokens) throws IOException {
        ObjectNode request = Api.object().put("sql", sql);
        Arrays.stream(afterTokens).forEach(request.putArray("after")::add);
        Deadline patience = Deadline.afterMillis(30_000);
        while (true) {
            try {
                return api().post("/v1/sql", request);
            } catch (ApiException e) {
                boolean hadNoEffect =
                        e.error().path("outcome").asText("not_written").equals("not_written");
                if (!hadNoEffect
                        || !e.error().toString().contains("cannot reach the controller")
                        || patience.hasPassed()) {
                    throw e;
                }
            }
        }
    }

    /** For the Java client. */
    public List<String> nativeAddresses() {
        return processes.processList().nodes().stream()
                .map(ProcessList.NodeEntry::nativeAddress)
                .toList();
    }

    public void setStoreFaults(String json) throws IOException {
        var reply = Http.send(
                HttpRequest.newBuilder(processes.urlOf(LocalCluster.STORE).resolve("/_faults"))
                        .PUT(HttpRequest.BodyPublishers.ofString(json)),
                null,
                HttpResponse.BodyHandlers.ofString());
        if (reply.statusCode() != 200) {
            throw new IOException(reply.body());
        }
    }

    @Override
    public void close() {
        processes.kill(processes.names());
        Runtime.getRuntime().removeShutdownHook(reaper);
    }
}
