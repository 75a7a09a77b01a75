package io.tidewater.control.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.control.Tables;
import io.tidewater.control.state.Command;
import io.tidewater.control.state.ControlState;
import io.tidewater.control.state.ControllerMetadata;
import io.tidewater.control.state.StateDraft;
import io.tidewater.core.Position;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.Schema;
import io.tidewater.spi.cluster.Assignment;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.table.DeletedPositions;
import io.tidewater.spi.table.Deletion;
import io.tidewater.spi.table.Erasure;
import io.tidewater.spi.table.TableDefinition;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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
        TableDefinition table = withLongColumnLists(12);
        StateDraft draft = draftOf(table);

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
    void anEraseIsTakenAndFinishedWhenItsTableAndTheClusterAreFull() {
        TableDefinition full = withLongColumnLists(12);
        Erasure erasure =
                new Erasure("key", 1, 0, new Erasure.Footprint(13, PositionRanges.upTo(new long[] {1}), 0, 0));
        TableDefinition pending = full.withErasure(erasure);
        TableDefinition rewriting =
                withDelete(pending.withErasures(pending.erasures().rewritingThrough(13)), 1);

        assertThat(DefinitionEdits.refusal(new Command.AlterTable(pending), draftOf(full), 1))
                .isNull();
        assertThat(DefinitionEdits.refusal(
                        new Command.AlterTable(rewriting.afterRewrite(List.of(1L))), draftOf(rewriting), 1))
                .isNull();
    }

    @Test
    void deletesLeaveRoomToChangeTheColumns() {
        TableDefinition table = withAllDeletesThatFit(withLongColumnLists(1));

        assertThat(table.deletions()).isNotEmpty();
        assertThat(DefinitionEdits.refusal(new Command.AlterTable(table.skipping(0)), draftOf(table), GIB))
                .isNull();
    }

    @Test
    void twoHundredDeletesFitWith1000ColumnsAnd2000PartitionsAndLeaveRoom() {
        Random random = new Random(1);
        TableDefinition table = withColumnLists(1, 1_000, "c".repeat(100), 2_000);
        for (int count = 0; count < 200; count++) {
            List<Long> boundary = Stream.generate(
                            () -> Position.of(random.nextInt(300) * 1_000, random.nextInt(Integer.MAX_VALUE)))
                    .limit(2_000)
                    .toList();
            table = accepted(
                    table,
                    table.withDeletion(new Deletion(table.schema().version() + 1, boundary, "", List.of(), 0)
                            .withPositions(
                                    new DeletedPositions(new byte[DeletedPositions.MAX_INLINE_BYTES], null), 0)));
            int version = table.schema().version() + 1;
            table = table.withErasure(
                    new Erasure("key", 1, 0, new Erasure.Footprint(version, PositionRanges.of(0, 0, 1), 0, 0)));
            table = table.withErasures(table.erasures().rewritingThrough(version))
                    .afterRewrite(boundary);
        }

        accepted(table, withoutLastColumn(table));
        accepted(table, Tables.withView(table, "v"));
    }

    @Test
    void aDefinitionThatIsFullAtLevel5GainsItsRoom() {
        for (TableDefinition empty :
                List.of(withColumnLists(1, 300, "sensor_channel_", 1), Tables.table(1, "t", 2_000))) {
            TableDefinition full = withAllDeletesThatFit(empty);
            TableDefinition converted =
                    full.withConverted(full.deletions().getFirst().asPlain());

            assertThat(full.deletions()).hasSizeLessThan(100);
            assertThat(DefinitionEdits.refusal(new Command.AlterTable(converted), draftOf(full), 1))
                    .isNull();
            assertThat(withAllDeletesThatFit(converted).deletions()).hasSize(200);
            assertThat(withAllDeletesThatFit(full.packed()).deletions()).hasSize(200);
        }
    }

    private static TableDefinition accepted(TableDefinition before, TableDefinition after) {
        assertThat(DefinitionEdits.refusal(new Command.AlterTable(after), draftOf(before), GIB / 2))
                .isNull();
        return after;
    }

    private static TableDefinition withoutLastColumn(TableDefinition table) {
        Schema last = table.schema();
        Schema next = new Schema(
                last.version() + 1, last.columns().subList(0, last.columns().size() - 1), last.lastFieldId());
        return new TableDefinition(
                1,
                "t",
                table.revision() + 1,
                table.partitionCount(),
                Stream.concat(table.schemas().stream(), Stream.of(next)).toList(),
                0,
                0,
                0,
                List.of(),
                List.of(),
                List.of(),
                0,
                false,
                null,
                null,
                table.deletions(),
                table.erasures(),
                0,
                null,
                null);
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

    private static TableDefinition withAllDeletesThatFit(TableDefinition table) {
        TableDefinition next = withDelete(table, 1L << 40);
        return table.deletions().size() < 200
                        && DefinitionEdits.refusal(new Command.AlterTable(next), draftOf(table), GIB) == null
                ? withAllDeletesThatFit(next)
                : table;
    }

    private static TableDefinition withDelete(TableDefinition table, long position) {
        return table.withDeletion(new Deletion(
                table.schema().version() + 1,
                Collections.nCopies(table.partitionCount(), position),
                "true",
                List.of(),
                0));
    }

    private static TableDefinition withLongColumnLists(int versions) {
        return withColumnLists(versions, 1_000, "c".repeat(100), 1);
    }

    private static TableDefinition withColumnLists(int versions, int columnCount, String name, int partitions) {
        List<Column> columns = IntStream.range(0, columnCount)
                .mapToObj(number -> new Column(3 + number, name + number, ColumnType.BIGINT, true))
                .toList();
        List<Schema> schemas = IntStream.rangeClosed(1, versions)
                .mapToObj(version -> new Schema(version, columns, 2 + columnCount))
                .toList();
        return new TableDefinition(1, "t", 1, partitions, schemas, 0, 0, 0, List.of(), List.of());
    }

    private static StateDraft draftOf(TableDefinition table) {
        List<Assignment> assignments =
                Collections.nCopies(table.partitionCount(), new Assignment(1, "n1", 1, List.of("n1"), List.of("n1")));
        return new StateDraft(new ControlState(
                new ClusterState(1, 1, Map.of(), Map.of(1L, new TablePlacement(table, assignments, "n1", 1))),
                List.of(),
                Map.of(),
                ControllerMetadata.EMPTY));
    }

    private static List<TableDefinition> tables(int count, IntFunction<TableDefinition> table) {
        return IntStream.rangeClosed(1, count).mapToObj(table).toList();
    }
}
