package io.tidewater.control.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.control.Tables;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.Schema;
import io.tidewater.spi.table.TableDefinition;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CapacityTest {
    private static final long GIB = 1L << 30;

    @Test
    void tablesAndTheirViewsCountAgainstTheSmallestNode() {
        List<TableDefinition> plain = tables(900, id -> Tables.table(id, "t" + id, 1));
        List<TableDefinition> withViews = plain.stream()
                .map(table -> Tables.withView(table, "v" + table.id()))
                .toList();

        assertThat(Capacity.refusal(List.of(), plain, GIB)).isNull();
        assertThat(Capacity.refusal(List.of(), plain, GIB / 2).message()).contains("allows 64 MiB");
        assertThat(Capacity.refusal(plain, withViews, GIB)).isNotNull();
    }

    @Test
    void aClusterThatHoldsTooMuchCanShrink() {
        List<TableDefinition> plain = tables(13, id -> Tables.table(id, "t" + id, 65_536));
        List<TableDefinition> withViews = plain.stream()
                .map(table -> Tables.withView(table, "v" + table.id()))
                .toList();

        assertThat(Capacity.refusal(withViews, plain, GIB)).isNull();
        assertThat(Capacity.refusal(plain, plain, GIB)).isNull();
    }

    @Test
    void largeNodesStillNeedTheStateToFitInAMessage() {
        List<Column> columns = IntStream.range(0, 1_000)
                .mapToObj(number -> new Column(3 + number, "column_" + number, ColumnType.BIGINT, true))
                .toList();
        List<Schema> wide = List.of(new Schema(1, columns, 1_002));
        IntFunction<TableDefinition> wideTable =
                id -> new TableDefinition(id, "t" + id, 1, 1, wide, 0, 0, 0, List.of(), List.of());

        assertThat(Capacity.refusal(List.of(), tables(16, id -> Tables.table(id, "t" + id, 65_536)), 256 * GIB)
                        .message())
                .contains("partitions");
        assertThat(Capacity.refusal(List.of(), tables(300, wideTable), 256 * GIB)
                        .message())
                .contains("characters");
    }

    private static List<TableDefinition> tables(int count, IntFunction<TableDefinition> table) {
        return IntStream.rangeClosed(1, count).mapToObj(table).toList();
    }
}
