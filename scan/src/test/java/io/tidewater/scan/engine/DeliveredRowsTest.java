package io.tidewater.scan.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.ColumnType;
import java.util.List;
import org.junit.jupiter.api.Test;

class DeliveredRowsTest {
    @Test
    void aRunThatBeginsAlikeGivesOnlyTheRestWhereverItsBatchesEnd() {
        DeliveredRows given = after("a", null, "bc");

        assertThat(given.newOf(page("a"))).isEmpty();
        List<ColumnBatch> rest = given.newOf(page(null, "bc", "d"));
        assertThat(Results.rowsOf(rest)).containsExactly(List.of("d", 1));
        given.add(rest);
        given.requireRepeated();

        given.startOver();
        assertThat(Results.rowsOf(given.newOf(page("a", null, "bc", "d", "ef"))))
                .containsExactly(List.of("ef", 2));
    }

    @Test
    void anyOtherBeginningFails() {
        for (List<ColumnBatch> other : List.of(
                page("bc", null, "a"),
                page(null, "a", "bc"),
                page("ab", null, "c"),
                page("a", "", "bc"),
                page("a", null, "bd"))) {
            assertThatThrownBy(() -> after("a", null, "bc").newOf(other)).hasMessageContaining("another order");
        }
        DeliveredRows given = after("a", null, "bc");
        given.newOf(page("a", null));
        assertThatThrownBy(given::requireRepeated).hasMessageContaining("another order");
    }

    private static DeliveredRows after(String... texts) {
        DeliveredRows given = new DeliveredRows();
        given.add(given.newOf(page(texts)));
        given.startOver();
        return given;
    }

    private static List<ColumnBatch> page(String... texts) {
        BatchBuilder rows = new BatchBuilder(Results.carriersOf(
                List.of(ResultColumn.of("text", ColumnType.TEXT), ResultColumn.of("length", ColumnType.INTEGER))));
        for (String text : texts) {
            rows.addRow(text, text == null ? null : text.length());
        }
        return List.of(rows.build());
    }
}
