package io.tidewater.server.observe;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.tidewater.control.ControlPart;
import io.tidewater.core.Deadline;
import io.tidewater.core.protocol.Watermarks;
import io.tidewater.cuts.Stages;
import io.tidewater.cuts.TableProgress;
import io.tidewater.spi.cluster.Assignment;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.sql.Access;
import io.tidewater.spi.sql.SystemTable;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.task.Background;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The system tables that describe nodes, partitions and watermarks. */
public final class ClusterTables {
    private record Table(
            String name, List<Field> fields, BiFunction<Access, Deadline, Stream<List<@Nullable Object>>> source)
            implements SystemTable {
        @Override
        public Stream<List<@Nullable Object>> rows(Access access, Deadline deadline) {
            return source.apply(access, deadline);
        }
    }

    private final Cluster cluster;
    private final NodeReports reports;
    private final Supplier<Stages> stages;

    public ClusterTables(Cluster cluster, NodeReports reports, Supplier<Stages> stages) {
        this.cluster = cluster;
        this.reports = reports;
        this.stages = stages;
    }

    public List<SystemTable> all() {
        return List.of(
                new Table(
                        "nodes",
                        fields(
                                "node_id TEXT",
                                "state TEXT",
                                "caught_up BOOLEAN",
                                "roles TEXT[]",
                                "zone TEXT",
                                "http TEXT",
                                "native TEXT",
                                "leaders BIGINT",
                                "replicas BIGINT",
                                "backlog_bytes BIGINT",
                                "budget_bytes BIGINT",
                                "drain_bytes_per_second BIGINT",
                                "headroom_seconds DOUBLE",
                                "cpu_seconds DOUBLE",
                                "resident_bytes BIGINT",
                                "warm BOOLEAN",
                                "duty TEXT",
                                "reader BOOLEAN",
                                "hub BOOLEAN",
                                "release TEXT",
                                "feature_level INTEGER",
                                "newest_level INTEGER",
                                "slow_at TEXT",
                                "cpu_percent BIGINT",
                                "refusals_per_second DOUBLE",
                                "write_queue_bytes BIGINT",
                                "store_down BOOLEAN"),
                        (_, deadline) -> nodes(deadline)),
                new Table(
                        "partitions",
                        fields(
                                "table_name TEXT",
                                "partition_id INTEGER",
                                "epoch INTEGER",
                                "leader TEXT",
                                "replicas TEXT[]",
                                "active BOOLEAN"),
                        (access, _) -> readable(access).flatMap(ClusterTables::partitions)),
                new Table(
                        "watermarks",
                        fields(
                                "table_name TEXT",
                                "stage TEXT",
                                "partition_id INTEGER",
                                "position BIGINT",
                                "lag_ms BIGINT",
                                "behind BOOLEAN",
                                "reason TEXT"),
                        this::watermarks),
                new Table(
                        "failures",
                        fields("node_id TEXT", "table_name TEXT", "task TEXT", "failing_seconds BIGINT", "error TEXT"),
                        this::failures));
    }

    private Stream<List<@Nullable Object>> nodes(Deadline deadline) {
        Map<String, NodeReports.Report> byNode = deadline.await(reports.all());
        ClusterState state = cluster.state();
        List<Assignment> assignments = state.tables().values().stream()
                .flatMap(table -> table.assignments().stream())
                .toList();
        Map<String, Long> leaders = assignments.stream().collect(groupingBy(Assignment::leader, counting()));
        Map<String, Long> replicas = replicasByNode(assignments);
        List<Member> readers = state.readers();
        return state.members().values().stream()
                .sorted(Comparator.comparing(Member::id))
                .map(member -> {
                    Map<String, Double> values = byNode.getOrDefault(
                                    member.id(), new NodeReports.Report(Map.of(), List.of()))
                            .values();
                    return row(
                            member.id(),
                            lowerCase(member.state()),
                            member.caughtUp() && values.getOrDefault(ControlPart.VOTER_BEHIND, 1.0) == 0,
                            member.roles().stream()
                                    .sorted()
                                    .map(ClusterTables::lowerCase)
                                    .toList(),
                            member.zone().isEmpty() ? null : member.zone(),
                            member.httpAddress(),
                            member.nativeAddress(),
                            leaders.getOrDefault(member.id(), 0L),
                            replicas.getOrDefault(member.id(), 0L),
                            whole(values.get("log_backlog_bytes")),
                            whole(values.get("log_budget_bytes")),
                            whole(values.get("log_drain_bytes_per_second")),
                            values.get("log_headroom_seconds"),
                            values.get(NodeReports.CPU_SECONDS),
                            whole(values.get(NodeReports.RESIDENT_BYTES)),
                            member.state().isRunning() && !member.cold(),
                            lowerCase(member.duty()),
                            readers.contains(member),
                            state.reads().hubs().contains(member.id()),
                            member.build().release(),
                            cluster.featureLevel(),
                            member.build().newestLevel(),
                            member.slowAt() == null ? null : lowerCase(member.slowAt()),
                            whole(values.get(Strain.CPU_PERCENT)),
                            values.get(Strain.REFUSALS_PER_SECOND),
                            whole(values.get("write_queue_bytes")),
                            isStoreDown(values));
                });
    }

    /** Whether all of a node's endpoints are down, or null if it has not said. */
    private static @Nullable Boolean isStoreDown(Map<String, Double> values) {
        return values.entrySet().stream()
                .filter(metric -> metric.getKey().startsWith("store_down"))
                .map(metric -> metric.getValue() > 0)
                .reduce(Boolean::logicalAnd)
                .orElse(null);
    }

    /** A replica that is moving away is needed until the new set is active, and an operator stops a node that has none. */
    static Map<String, Long> replicasByNode(List<Assignment> assignments) {
        return assignments.stream()
                .flatMap(assignment -> Stream.concat(
                                assignment.replicas().stream(), assignment.activeReplicas().stream())
                        .distinct())
                .collect(groupingBy(nodeId -> nodeId, counting()));
    }

    private static Stream<List<@Nullable Object>> partitions(TablePlacement table) {
        return IntStream.range(0, table.assignments().size()).mapToObj(partition -> {
            Assignment assignment = table.assignments().get(partition);
            return row(
                    table.definition().name(),
                    partition,
                    assignment.epoch(),
                    assignment.leader(),
                    assignment.replicas(),
                    assignment.isActive());
        });
    }

    private Stream<List<@Nullable Object>> watermarks(Access access, Deadline deadline) {
        List<CompletableFuture<TableProgress>> asked = readable(access)
                .map(table -> stages.get().progress(table.definition().id(), deadline))
                .toList();
        return asked.stream()
                .map(CompletableFuture::join)
                .flatMap(progress -> progress.stages().stream().flatMap(stage -> watermarks(progress, stage)));
    }

    /** The partition of the edits has a row while the stage lacks one of them. */
    private static Stream<List<@Nullable Object>> watermarks(TableProgress progress, TableProgress.OfStage stage) {
        int logs = stage.positions().length;
        TableProgress.EditLag lag = stage.editLag();
        return IntStream.range(0, lag == null ? logs : logs + 1).mapToObj(partition -> {
            TableProgress.EditLag ofEdits = partition == logs ? lag : null;
            long position = ofEdits == null ? stage.positions()[partition] : ofEdits.position();
            String reason = ofEdits == null
                    ? progress.whyBehind(stage, partition)
                    : ofEdits.isBehind() ? ofEdits.reason() : null;
            return row(
                    progress.table().definition().name(),
                    stage.stage().name(),
                    partition,
                    position == Watermarks.UNPROVEN ? null : position,
                    (long) (ofEdits == null ? stage.lagMillis()[partition] : ofEdits.lagMillis()),
                    reason != null,
                    reason);
        });
    }

    private Stream<List<@Nullable Object>> failures(Access access, Deadline deadline) {
        Map<Long, String> names = cluster.state().tables().values().stream()
                .map(TablePlacement::definition)
                .filter(table -> access.allows(table.isLive() ? Access.Right.READ : Access.Right.ADMIN, table))
                .collect(Collectors.toMap(TableDefinition::id, TableDefinition::name));
        return deadline.await(reports.all()).entrySet().stream()
                .flatMap(node -> node.getValue().failing().stream()
                        .filter(failing ->
                                failing.tableId() == Background.NO_TABLE || names.containsKey(failing.tableId()))
                        .map(failing -> row(
                                node.getKey(),
                                names.get(failing.tableId()),
                                failing.work(),
                                failing.forMillis() / 1_000,
                                failing.error())));
    }

    private Stream<TablePlacement> readable(Access access) {
        return cluster.state()
                .liveTables()
                .filter(table -> access.allows(Access.Right.READ, table.definition()))
                .sorted(Comparator.comparing(table -> table.definition().name()));
    }

    static List<SystemTable.Field> fields(String... declarations) {
        return Arrays.stream(declarations)
                .map(text -> text.split(" ", 2))
                .map(parts -> new SystemTable.Field(parts[0], parts[1]))
                .toList();
    }

    private static List<@Nullable Object> row(@Nullable Object... values) {
        return Arrays.asList(values);
    }

    private static @Nullable Long whole(@Nullable Double value) {
        return value == null || value.isNaN() ? null : Math.round(value);
    }

    private static String lowerCase(Enum<?> value) {
        return value.name().toLowerCase(Locale.ROOT);
    }
}
