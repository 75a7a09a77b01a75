package io.tidewater.spi.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.PositionRanges;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.Schema;
import io.tidewater.core.wire.Records;
import java.util.List;
import org.junit.jupiter.api.Test;

class ErasuresTest {
    @Test
    void aLaterEraseDoesNotTakeBackThatACutIsScrubbed() {
        Schema schema = new Schema(1, List.of(new Column(3, "id", ColumnType.BIGINT, true)), 3);
        TableDefinition table =
                removed(erased(TableDefinition.builder(1, "t", 1, schema).build()));
        assertThat(table.erasures().hasUnscrubbedThrough(table.schema().version()))
                .isTrue();
        table = scrubbed(table).skipping(0);
        int cut = table.schema().version();

        table = erased(table);
        assertThat(table.erasures().isScrubbedThrough(cut)).isTrue();
        assertThat(table.erasures().isScrubbedThrough(cut + 1)).isFalse();

        table = removed(table);
        assertThat(table.erasures().hasUnscrubbedThrough(cut)).isFalse();
        assertThat(table.erasures().hasUnscrubbedThrough(cut + 1)).isTrue();
        assertThat(table.erasures().isScrubbedThrough(cut + 1)).isFalse();
        assertThat(scrubbed(table).erasures().isScrubbedThrough(Integer.MAX_VALUE))
                .isTrue();
    }

    private static TableDefinition erased(TableDefinition table) {
        int version = table.schema().version() + 1;
        return table.withErasure(
                new Erasure("key", 0, 0, new Erasure.Footprint(version, PositionRanges.of(0, 0, 1), 0, 0)));
    }

    private static TableDefinition removed(TableDefinition table) {
        return table.withErasures(
                        table.erasures().rewritingThrough(table.erasures().latest()))
                .afterRewrite(List.of(1L));
    }

    private static TableDefinition scrubbed(TableDefinition table) {
        return table.withErasures(
                table.erasures().scrubbedThrough(table.erasures().removed()));
    }

    @Test
    void aDefinitionDoesNotGrowWithItsErasesAndStillKnowsEachOfTheirVersions() {
        Schema schema = new Schema(1, List.of(new Column(3, "id", ColumnType.BIGINT, true)), 3);
        TableDefinition table = new TableDefinition(1, "t", 1, 2, List.of(schema), 0, 0, 0, List.of(), List.of());
        for (long row = 1; row <= 10_000; row++) {
            int version = table.schema().version() + 1;
            Erasure.Footprint footprint =
                    new Erasure.Footprint(version, PositionRanges.of((int) row % 2, row - 1, row), row, row);
            table = table.withErasure(new Erasure("key", 0, 0, footprint));
            assertThat(table.isAppendOnly()).isFalse();
            table = table.withErasures(table.erasures().rewritingThrough(version))
                    .afterRewrite(List.of(row, row));
        }

        byte[] stored = Records.toBytes(table);
        assertThat(stored).hasSizeLessThan(2_000);
        assertThat(Records.fromBytes(stored, TableDefinition.class)).isEqualTo(table);
        assertThat(table.isAppendOnly()).isTrue();
        assertThat(table.schemaToWrite()).isEqualTo(schema);
        assertThat(table.schema(777)).isEqualTo(new Schema(777, schema.columns(), 3));
        Erasure.Footprint oldest = table.erasures().footprints().getFirst();
        assertThat(oldest.firstTime()).isOne();
        assertThat(oldest.rows().contains(1, 1) && oldest.rows().contains(0, 5_000))
                .isTrue();
    }
}
