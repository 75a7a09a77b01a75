package io.tidewater.server.observe;

import io.tidewater.spi.node.Metrics;
import java.nio.file.Path;
import java.util.function.DoubleConsumer;
import java.util.regex.Pattern;

/** Keeps the two gauges that show a node at its limit. One thread tells it the share of the CPU in use, every few seconds. */
public final class Strain implements DoubleConsumer {
    static final String CPU_PERCENT = "cpu_percent";
    static final String REFUSALS_PER_SECOND = "refusals_per_second";

    private static final Pattern REFUSALS = Pattern.compile("(_refusals|_refused)_total");

    private final Metrics metrics;
    private final AllowedCores cores = new AllowedCores(Path.of("/proc"));
    private double refusedBefore;
    private long beforeNanos = System.nanoTime();
    private volatile double cpuPercent = Double.NaN;
    private volatile double refusalsPerSecond;

    public Strain(Metrics metrics) {
        this.metrics = metrics;
        metrics.gauge(CPU_PERCENT, "How busy this node's cores have been in the last seconds", () -> cpuPercent);
        metrics.gauge(
                REFUSALS_PER_SECOND,
                "Writes and reads that were lately refused for lack of room",
                () -> refusalsPerSecond);
    }

    @Override
    public void accept(double cpuShare) {
        double refused = metrics.all().entrySet().stream()
                .filter(metric -> REFUSALS.matcher(metric.getKey()).find())
                .mapToDouble(metric -> metric.getValue().value().getAsDouble())
                .sum();
        long nowNanos = System.nanoTime();
        cpuPercent = Math.clamp(100 * Math.max(cpuShare, cores.busyShare()), 0, 100);
        refusalsPerSecond = (refused - refusedBefore) * 1e9 / (nowNanos - beforeNanos);
        refusedBefore = refused;
        beforeNanos = nowNanos;
    }
}
