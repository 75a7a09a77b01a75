package io.tidewater.cuts;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Floors;
import io.tidewater.core.schema.Schema;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.sql.Access;
import io.tidewater.spi.table.TableDefinition;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TableProgressTest {
    @Test
    void onlyAReaderIsToldWhichValueAViewFailsOn() {
        TableDefinition table =
                new TableDefinition(1, "t", 1, 1, List.of(new Schema(1, List.of(), 0)), 0, 0, 0, List.of(), List.of());
        var view = new TableProgress.OfStage(
                new Stage("view:v", 7), new long[1], new int[] {5_000}, new String[] {"Could not convert 'secret'"});
        var progress = new TableProgress(
                new TablePlacement(table, List.of(), "n1", 1), List.of(view), 1, Floors.NONE, Map.of());

        assertThat(reasonFor(progress, true)).contains("secret");
        assertThat(reasonFor(progress, false)).isNotEmpty().doesNotContain("secret");
    }

    private static String reasonFor(TableProgress progress, boolean mayRead) {
        return progress.shownTo(CutChooserTest.answering(Access.class, Map.of("allows", mayRead)))
                .toWatermarks()
                .stages()
                .get("view:v")
                .behind()
                .getFirst()
                .reason();
    }
}
