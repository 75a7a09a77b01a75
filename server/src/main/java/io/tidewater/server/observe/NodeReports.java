package io.tidewater.server.observe;

import com.sun.management.OperatingSystemMXBean;
import io.tidewater.core.protocol.NodeUsage;
import io.tidewater.core.wire.Empty;
import io.tidewater.core.wire.Method;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.node.Metrics;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.node.Peers;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;

/** Every node's metrics, fetched on demand. */
public final class NodeReports {
    static final String CPU_SECONDS = "process_cpu_seconds_total";
    static final String RESIDENT_BYTES = "process_resident_bytes";

    private static final long TIMEOUT_MILLIS = 1_000;

    /** Metrics by name. */
    public record Report(Map<String, Double> values) {}

    private static final Method<Empty, Report> REPORT =
            Method.of(720, "report", Method.Lane.CONTROL, Empty.class, Report.class);

    private final Peers peers;
    private final Cluster cluster;

    public NodeReports(NodeContext node, Cluster cluster) {
        this.peers = node.peers();
        this.cluster = cluster;
        Metrics metrics = node.metrics();
        var system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
        metrics.gauge(CPU_SECONDS, "CPU time of this process", () -> system.getProcessCpuTime() / 1e9);
        metrics.gauge(
                RESIDENT_BYTES, "Resident memory of this process, mapped files included", NodeReports::residentBytes);
        metrics.gauge(
                "process_heap_bytes",
                "Java heap in use",
                () -> Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory());
        peers.serve(
                REPORT,
                (_, _) -> CompletableFuture.supplyAsync(
                        () -> {
                            Map<String, Double> values = new HashMap<>();
                            metrics.all()
                                    .forEach((name, metric) ->
                                            values.put(name, metric.value().getAsDouble()));
                            return new Report(values);
                        },
                        Thread::startVirtualThread));
    }

    /** By node, for those that answer within a second. */
    public CompletableFuture<Map<String, Report>> all() {
        Map<String, Report> reports = new ConcurrentSkipListMap<>();
        CompletableFuture<?>[] calls = cluster.state().members().values().stream()
                .filter(member -> member.state() == Member.State.UP || member.state() == Member.State.LEAVING)
                .map(member -> peers.call(member.id(), REPORT, Empty.VALUE, TIMEOUT_MILLIS)
                        .thenAccept(report -> reports.put(member.id(), report)))
                .toArray(CompletableFuture<?>[]::new);
        return CompletableFuture.allOf(calls).handle((_, _) -> reports);
    }

    public CompletableFuture<NodeUsage.All> usage() {
        return all().thenApply(reports -> new NodeUsage.All(reports.entrySet().stream()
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
