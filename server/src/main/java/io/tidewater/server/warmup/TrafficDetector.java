package io.tidewater.server.warmup;

import io.tidewater.spi.node.Metrics;
import io.tidewater.spi.task.Threads;
import java.util.Map;
import java.util.stream.Collectors;

/** Tells from a node's counters whether clients keep it busy enough to notice cold code. One thread owns it. */
public final class TrafficDetector {
    /** By counter, the rate a second from which a node is busy. */
    private static final Map<String, Integer> BUSY = Map.of(
            "log_rows_total",
            15_000,
            "log_batches_total",
            50,
            "queries_total",
            50,
            "trip_reads_total",
            50,
            "short_reads_total",
            50);

    private static final long PERIOD_MILLIS = 1_000;

    private final Metrics metrics;
    private Map<String, Double> counts;
    private long countedMillis = Threads.nowMillis();
    private boolean busy;

    public TrafficDetector(Metrics metrics) {
        this.metrics = metrics;
        this.counts = count();
    }

    public static boolean isBusy(Map<String, Double> before, Map<String, Double> after, long apartMillis) {
        return BUSY.entrySet().stream()
                .anyMatch(rate -> (after.getOrDefault(rate.getKey(), 0.0) - before.getOrDefault(rate.getKey(), 0.0))
                                * 1_000
                                / apartMillis
                        >= rate.getValue());
    }

    /** Over the last second or more. */
    public boolean isBusy() {
        long apartMillis = Threads.nowMillis() - countedMillis;
        if (apartMillis >= PERIOD_MILLIS) {
            Map<String, Double> before = counts;
            counts = count();
            countedMillis += apartMillis;
            busy = isBusy(before, counts, apartMillis);
        }
        return busy;
    }

    private Map<String, Double> count() {
        return metrics.all().entrySet().stream()
                .filter(metric -> BUSY.containsKey(metric.getKey()))
                .collect(Collectors.toMap(
                        Map.Entry::getKey, metric -> metric.getValue().value().getAsDouble()));
    }
}
