package io.tidewater.cuts;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Floors;
import io.tidewater.core.Token;
import io.tidewater.core.schema.Schema;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.table.TableDefinition;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class TokenProgressTest {
    @Test
    void noFigurePassesAMarkThatMayBeLost() {
        TableDefinition table =
                new TableDefinition(1, "t", 1, 2, List.of(new Schema(1, List.of(), 0)), 0, 0, 0, List.of(), List.of());
        var durable = new TableProgress.OfStage(Stage.DURABLE, new long[] {9, 9}, new int[2], new String[2]);
        var progress = new TableProgress(
                new TablePlacement(table, List.of(), "n1", 1), List.of(durable), 1, Floors.NONE, Map.of());
        List<Token.Mark> marks = List.of(new Token.Mark(1, 0, 5), new Token.Mark(1, 1, 5));

        assertThat(TokenProgress.of(progress, new long[] {9, 9}, marks, Set.of(1))
                        .stages())
                .containsEntry("durable", new TokenProgress.OfStage(List.of(1), List.of(1)));
    }
}
