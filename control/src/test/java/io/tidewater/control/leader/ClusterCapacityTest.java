package io.tidewater.control.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.control.Tables;
import io.tidewater.control.state.Command;
import io.tidewater.control.state.ControlState;
import io.tidewater.control.state.ControllerMetadata;
import io.tidewater.control.state.StateDraft;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.Schema;
import io.tidewater.spi.cluster.Assignment;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.table.TableDefinition;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClusterCapacityTest {
    private static final long GIB = 1L << 30;

    @Test
    void tablesAndTheirViewsCountAgainstTheSmallestNode() {
        List<TableDefinition> plain = tables(900, id -> Tables.table(id, "t" + id, 1));
        List<TableDefinition> withViews = plain.stream()
                .map(table -> Tables.withView(table, "v" + table.id()))
                .toList();

        assertThat(ClusterCapacity.refusal(List.of(), plain, GIB)).isNull();
        assertThat(ClusterCapacity.refusal(List.of(), plain, GIB / 2).message()).contains("allows 64 MiB");
        assertThat(ClusterCapacity.refusal(plain, withViews, GIB)).isNotNull();
    }

    @Test
    void aClusterThatHoldsTooMuchCanShrink() {
        List<TableDefinition> plain = tables(13, id -> Tables.table(id, "t" + id, 65_536));
        List<TableDefinition> withViews = plain.stream()
                .map(table -> Tables.withView(table, "v" + table.id()))
                .toList();

        assertThat(ClusterCapacity.refusal(withViews, plain, GIB)).isNull();
        assertThat(ClusterCapacity.refusal(plain, plain, GIB)).isNull();
    }

    @Test
    void aDefinitionThatARestoreHasOverfilledCanBeDroppedAndGetAFloorButNotGrow() {
        List<Column> columns = IntStream.range(0, 1_000)
                .mapToObj(number -> new Column(3 + number, "c".repeat(100) + number, ColumnType.BIGINT, true))
                .toList();
        List<Schema> schemas = IntStream.rangeClosed(1, 12)
                .mapToObj(version -> new Schema(version, columns, 1_002))
                .toList();
        TableDefinition table = new TableDefinition(1, "t", 1, 1, schemas, 0, 0, 0, List.of(), List.of());
        Assignment assignment = new Assignment(1, "n1", 1, List.of("n1"), List.of("n1"));
        StateDraft draft = new StateDraft(new ControlState(
                new ClusterState(1, 1, Map.of(), Map.of(1L, new TablePlacement(table, List.of(assignment), "n1", 1))),
                List.of(),
                Map.of(),
                ControllerMetadata.EMPTY));

        assertThat(DefinitionEdits.refusal(new Command.AlterTable(table.withFloors(1, false)), draft, GIB))
                .isNull();
        assertThat(DefinitionEdits.refusal(
                        new Command.AlterTable(table.withDropped(new TableDefinition.Dropped("admin", 1, 2, false))),
                        draft,
                        GIB))
                .isNull();
        assertThat(DefinitionEdits.refusal(new Command.AlterTable(Tables.withView(table, "v")), draft, GIB)
                        .message())
                .contains("takes over");
    }

    @Test
    void largeNodesStillNeedTheStateToFitInAMessage() {
        List<Column> columns = IntStream.range(0, 1_000)
                .mapToObj(number -> new Column(3 + number, "column_" + number, ColumnType.BIGINT, true))
                .toList();
        List<Schema> wide = List.of(new Schema(1, columns, 1_002));
        IntFunction<TableDefinition> wideTable =
                id -> new TableDefinition(id, "t" + id, 1, 1, wide, 0, 0, 0, List.of(), List.of());

        assertThat(ClusterCapacity.refusal(List.of(), tables(16, id -> Tables.table(id, "t" + id, 65_536)), 256 * GIB)
                        .message())
                .contains("partitions");
        assertThat(ClusterCapacity.refusal(List.of(), tables(300, wideTable), 256 * GIB)
                        .message())
                .contains("characters");
    }

    private static List<TableDefinition> tables(int count, IntFunction<TableDefinition> table) {
        return IntStream.rangeClosed(1, count).mapToObj(table).toList();
    }
}
