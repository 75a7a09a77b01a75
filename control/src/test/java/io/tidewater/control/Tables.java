package io.tidewater.control;

import io.tidewater.core.PartitionId;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.Schema;
import io.tidewater.spi.cluster.Assignment;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.table.ViewDefinition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Definitions for tests. */
public final class Tables {
    private static final Schema SCHEMA = new Schema(1, List.of(new Column(3, "n", ColumnType.BIGINT, true)), 3);

    private Tables() {}

    public static TableDefinition table(long id, String name, int partitionCount) {
        return new TableDefinition(id, name, 1, partitionCount, List.of(SCHEMA), 0, 0, 0, List.of(), List.of());
    }

    public static TableDefinition withView(TableDefinition table, String view) {
        return new TableDefinition(
                table.id(),
                table.name(),
                table.revision() + 1,
                table.partitionCount(),
                table.schemas(),
                0,
                0,
                0,
                List.of(new ViewDefinition(7, view, "SELECT count(*) FROM " + table.name(), 1)),
                List.of());
    }

    public static TableDefinition renamed(TableDefinition table, String name) {
        return new TableDefinition(
                table.id(),
                name,
                table.revision() + 1,
                table.partitionCount(),
                table.schemas(),
                0,
                0,
                0,
                table.views(),
                List.of());
    }

    /** What a healthy log reports: the epochs of one run that wait to become active. */
    public static Map<PartitionId, Integer> awaitingActivation(ClusterState state, long runId) {
        Map<PartitionId, Integer> epochs = new HashMap<>();
        state.tables().forEach((id, table) -> {
            for (int partition = 0; partition < table.assignments().size(); partition++) {
                Assignment assignment = table.assignments().get(partition);
                if (assignment.leaderRunId() == runId && !assignment.isActive()) {
                    epochs.put(new PartitionId(id, partition), assignment.epoch());
                }
            }
        });
        return epochs;
    }

    public static Stream<Assignment> assignments(ClusterState state) {
        return state.tables().values().stream().flatMap(table -> table.assignments().stream());
    }

    public static Map<String, Long> leaderCounts(ClusterState state) {
        return assignments(state).collect(Collectors.groupingBy(Assignment::leader, Collectors.counting()));
    }
}
