package io.tidewater.bench.workload;

import static io.tidewater.bench.workload.Rules.require;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * A whole workload.
 *
 * @param storeFaults what to put to the stand-in store's {@code /_faults} for the run
 * @param lagP99Ms limits for {@code view}, {@code index}, {@code resolved} and {@code durable}
 */
public record Workload(
        int version,
        int seconds,
        Map<String, Object> storeFaults,
        Map<String, Double> lagP99Ms,
        List<TableSpec> tables) {

    public Workload {
        storeFaults = Objects.requireNonNullElse(storeFaults, Map.of());
        lagP99Ms = Objects.requireNonNullElse(lagP99Ms, Map.of());
        require(version == 1, "version must be 1");
        require(seconds > 0 && tables != null && !tables.isEmpty(), "a workload needs seconds and tables");
        require(
                Set.of("view", "index", "resolved", "durable").containsAll(lagP99Ms.keySet()),
                "lag_p99_ms has view, index, resolved and durable");
    }

    public double rowsPerSecond() {
        return tables.stream().mapToDouble(TableSpec::rowsPerSecond).sum();
    }

    public int producers() {
        return tables.stream()
                .flatMap(table -> table.streams().stream())
                .mapToInt(StreamSpec::producers)
                .sum();
    }

    /** At most this many are opened for writing. */
    public int connections() {
        int count = 0;
        for (TableSpec table : tables) {
            for (StreamSpec stream : table.streams()) {
                count += Math.max(stream.producers(), stream.coverPartitions() ? table.partitions() : 0);
            }
        }
        return count;
    }

    /** Everything grows or shrinks together, so each producer and partition works about as before. */
    public Workload scaled(double factor) {
        return with(table -> table.resized(new WorkloadResize(factor, factor, factor)));
    }

    /** The same producers at another total rate. */
    public Workload atRate(double rowsPerSecond) {
        WorkloadResize resize = new WorkloadResize(1, 1, rowsPerSecond / rowsPerSecond());
        return with(table -> table.resized(resize));
    }

    /** One of several equal shares of the load on the same tables. */
    public Workload dividedBy(int shares) {
        return with(table -> table.resized(new WorkloadResize(1, 1.0 / shares, 1.0 / shares)));
    }

    public Workload withSuffix(String suffix) {
        return with(table -> table.withSuffix(suffix));
    }

    public Workload withoutReads() {
        return with(TableSpec::withoutReads);
    }

    private Workload with(UnaryOperator<TableSpec> change) {
        return new Workload(
                version,
                seconds,
                storeFaults,
                lagP99Ms,
                tables.stream().map(change).toList());
    }
}
