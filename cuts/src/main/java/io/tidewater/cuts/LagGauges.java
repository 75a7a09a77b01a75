package io.tidewater.cuts;

import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.stage.DerivedStages;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Publishes, for each kind of stage, the worst lag among the partitions that this node leads. A committer leads that of the edits. */
public final class LagGauges {
    public static final List<String> KINDS = List.of("replicated", "durable", "view", "index");

    private static final long PERIOD_MILLIS = 5_000;

    private final DerivedStages derived;

    /** Null while it cannot be measured. */
    private volatile @Nullable Map<String, Integer> worstMillis;

    LagGauges(NodeContext node, Cluster cluster, LeaderWatermarks figures, DerivedStages derived, Executor executor) {
        this.derived = derived;
        KINDS.forEach(kind -> node.metrics()
                .gauge(
                        nameOf(kind),
                        "How long the oldest row that this node leads has waited for a stage of this kind",
                        () -> secondsOf(kind)));
        node.background()
                .repeat(
                        "Measuring lag",
                        executor,
                        PERIOD_MILLIS,
                        () -> measure(node.nodeId(), cluster, figures, executor));
    }

    public static String nameOf(String kind) {
        return "stage_lag_seconds{stage=\"%s\"}".formatted(kind);
    }

    private double secondsOf(String kind) {
        Map<String, Integer> worst = worstMillis;
        return worst == null ? Double.NaN : worst.getOrDefault(kind, 0) / 1e3;
    }

    private void measure(String self, Cluster cluster, LeaderWatermarks figures, Executor executor) {
        List<CompletableFuture<StageProtocol.Figures>> tables = cluster.state()
                .liveTables()
                .filter(table -> table.assignments().stream().anyMatch(assignment -> self.equals(assignment.leader())))
                .map(table -> figures.read(table.definition(), 0, executor))
                .toList();
        CompletableFuture.allOf(tables.toArray(CompletableFuture<?>[]::new))
                .orTimeout(PERIOD_MILLIS / 2, TimeUnit.MILLISECONDS)
                .whenComplete((_, failure) -> worstMillis = failure == null
                        ? withAddedRows(
                                worstOf(tables.stream()
                                        .map(CompletableFuture::join)
                                        .toList()),
                                cluster)
                        : null);
    }

    private @Nullable Map<String, Integer> withAddedRows(@Nullable Map<String, Integer> ofLogs, Cluster cluster) {
        if (ofLogs == null) {
            return null;
        }
        Map<String, Integer> worst = new HashMap<>(ofLogs);
        cluster.state().liveTables().forEach(table -> {
            Map<Long, DerivedStages.Added> added =
                    derived.addedRowsHere(table.definition().id());
            for (Stage stage : Stage.allOf(table.definition())) {
                DerivedStages.Added own = added.get(stage.derivedId());
                if (own != null) {
                    worst.merge(kindOf(stage), own.lagMillis(), Math::max);
                }
            }
        });
        return worst;
    }

    private static String kindOf(Stage stage) {
        return stage.name().split(":", 2)[0];
    }

    /** Null if this node can prove none of its leaderships, as when it is cut off. Its rows may then wait for any time. */
    private static @Nullable Map<String, Integer> worstOf(List<StageProtocol.Figures> tables) {
        if (!tables.isEmpty() && tables.stream().allMatch(table -> table.partitions().length == 0)) {
            return null;
        }
        return tables.stream()
                .flatMap(table -> table.stages().stream())
                .collect(Collectors.toMap(
                        stage -> kindOf(stage.stage()),
                        stage -> IntStream.of(stage.lagMillis()).max().orElse(0),
                        Math::max));
    }
}
