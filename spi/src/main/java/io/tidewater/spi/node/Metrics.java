package io.tidewater.spi.node;

import java.util.Collections;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.DoubleSupplier;

/** A node's figures, for Prometheus and the system tables. A name may end in labels: {@code refusals_total{cause="disk"}}. */
public final class Metrics {
    /** A name that ends in {@code _total}, before any labels, is a counter. */
    public record Metric(String help, DoubleSupplier value) {}

    private final Map<String, Metric> metrics = new ConcurrentSkipListMap<>();
    private final Map<String, LongAdder> counters = new ConcurrentHashMap<>();
    private final Map<String, Latency> latencies = new ConcurrentSkipListMap<>();

    public LongAdder counter(String name, String help) {
        LongAdder counter = counters.computeIfAbsent(name, _ -> new LongAdder());
        gauge(name, help, counter::doubleValue);
        return counter;
    }

    /** Any thread may call {@code value}. */
    public void gauge(String name, String help, DoubleSupplier value) {
        metrics.put(name, new Metric(help, value));
    }

    public void remove(String name) {
        metrics.remove(name);
        counters.remove(name);
    }

    /** Its name ends in {@code _seconds}, before any labels. */
    public Latency latency(String name, String help) {
        return latencies.computeIfAbsent(name, _ -> new Latency(help));
    }

    public Map<String, Latency> latencies() {
        return Collections.unmodifiableMap(latencies);
    }

    /** The counters and gauges, sorted by name. */
    public Map<String, Metric> all() {
        return Collections.unmodifiableMap(metrics);
    }
}
