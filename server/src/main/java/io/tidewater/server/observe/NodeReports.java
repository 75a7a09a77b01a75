package io.tidewater.server.observe;

import io.tidewater.core.Deadline;
import io.tidewater.core.protocol.NodeUsage;
import io.tidewater.core.wire.Codec;
import io.tidewater.core.wire.Empty;
import io.tidewater.core.wire.Method;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.node.Codecs;
import io.tidewater.spi.node.Fanout;
import io.tidewater.spi.node.GroupMethod;
import io.tidewater.spi.node.Metrics;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.task.Background;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Every node's metrics, fetched on demand. */
public final class NodeReports {
    static final String CPU_SECONDS = "process_cpu_seconds_total";
    static final String RESIDENT_BYTES = "process_resident_bytes";

    /** A frozen node is given up after a quarter of this. */
    private static final long TIMEOUT_MILLIS = 3_000;

    /** Metrics by name, and the background work that keeps failing. */
    public record Report(Map<String, Double> values, List<Background.Failing> failing) {}

    /** Gives the metrics with these names, or all if there are none. */
    private static final GroupMethod<List<String>, Empty, Report> REPORT = new GroupMethod<>(
            720,
            "report",
            Method.Lane.CONTROL,
            Codecs.listOf(Codecs.TEXT),
            Codecs.NOTHING,
            Codec.of(Report.class),
            true);

    private final Fanout fanout;
    private final Cluster cluster;

    public NodeReports(NodeContext node, Cluster cluster) {
        this.fanout = node.peers().fanout();
        this.cluster = cluster;
        Metrics metrics = node.metrics();
        metrics.gauge(CPU_SECONDS, "CPU time of this process and of the SQL engine's", new ProcessCpu()::seconds);
        metrics.gauge(
                RESIDENT_BYTES, "Resident memory of this process, mapped files included", NodeReports::residentBytes);
        metrics.gauge(
                "process_heap_bytes",
                "Java heap in use",
                () -> Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory());
        fanout.serve(
                REPORT,
                (names, _, _) -> CompletableFuture.supplyAsync(() -> report(node, names), Thread::startVirtualThread));
    }

    private static Report report(NodeContext node, List<String> names) {
        Map<String, Double> values = new HashMap<>();
        Map<String, Metrics.Metric> all = node.metrics().all();
        for (String name : names.isEmpty() ? all.keySet() : names) {
            Metrics.Metric metric = all.get(name);
            if (metric != null) {
                values.put(name, metric.value().getAsDouble());
            }
        }
        return new Report(values, node.background().failing());
    }

    /** By node, for those that answer in time. */
    public CompletableFuture<Map<String, Report>> all() {
        return collect(List.of());
    }

    private CompletableFuture<Map<String, Report>> collect(List<String> names) {
        Map<String, Empty> running = cluster.state().members().values().stream()
                .filter(member -> member.state().isRunning())
                .collect(Collectors.toMap(Member::id, _ -> Empty.VALUE));
        Map<String, Report> reports = new ConcurrentSkipListMap<>();
        CompletableFuture<?>[] calls =
                fanout.ask(REPORT, names, running, Deadline.afterMillis(TIMEOUT_MILLIS)).entrySet().stream()
                        .map(call -> call.getValue().thenAccept(report -> reports.put(call.getKey(), report)))
                        .toArray(CompletableFuture<?>[]::new);
        return CompletableFuture.allOf(calls).handle((_, _) -> reports);
    }

    public CompletableFuture<NodeUsage.All> usage() {
        return collect(List.of(CPU_SECONDS, RESIDENT_BYTES))
                .thenApply(reports -> new NodeUsage.All(reports.entrySet().stream()
                        .map(entry -> new NodeUsage(
                                entry.getKey(),
                                Math.round(entry.getValue().values().getOrDefault(CPU_SECONDS, 0.0) * 1e9),
                                entry.getValue()
                                        .values()
                                        .getOrDefault(RESIDENT_BYTES, 0.0)
                                        .longValue()))
                        .toList()));
    }

    /** Only Linux says; elsewhere it is not a number. */
    private static double residentBytes() {
        try (Stream<String> lines = Files.lines(Path.of("/proc/self/status"))) {
            return lines.filter(line -> line.startsWith("VmRSS:"))
                    .mapToDouble(line -> 1024.0 * Long.parseLong(line.replaceAll("\\D", "")))
                    .findFirst()
                    .orElse(Double.NaN);
        } catch (IOException e) {
            return Double.NaN;
        }
    }
}
