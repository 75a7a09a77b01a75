package io.tidewater.cuts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.core.Cut;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Floors;
import io.tidewater.core.Position;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.Schema;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.History;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.table.Deletion;
import io.tidewater.spi.table.Erasure;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.table.ViewDefinition;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Cuts of the first history, in a cluster that was restored from a record with a pending ERASE. */
class TokenCheckTest {
    private static final History FIRST = new History(20, List.of());
    private static final long END = Position.of(1, 5);
    private static final Schema SCHEMA = new Schema(1, List.of(new Column(3, "id", ColumnType.BIGINT, true)), 3);

    private final TableDefinition saved =
            erase(new TableDefinition(1, "t", 1, 1, List.of(SCHEMA), 0, 0, 0, List.of(), List.of()), END);
    private final TokenCheck restored = new TokenCheck(new ClusterState(
            1,
            2,
            Map.of(),
            Map.of(1L, new TablePlacement(saved, List.of(), "n1", 1)),
            FIRST.fork(21, 1, List.of(saved))));

    @Test
    void aCutFromBeforeTheRewriteHolds() {
        assertThat(restored.admit(List.of(cutOf(saved)), 1))
                .flatMap(Token::cuts)
                .isEqualTo(cutOf(saved).cuts());
    }

    @Test
    void aCutFromAfterAnotherEraseIsLost() {
        assertLost(cutOf(erase(saved, END - 1)));
    }

    @Test
    void aCutFromAfterTheRewriteHolds() {
        assertThat(restored.admit(List.of(cutOf(rewrite(saved))), 1))
                .flatMap(Token::cuts)
                .isEqualTo(cutOf(saved).cuts());
    }

    @Test
    void aRewriteHidesNoLostStatement() {
        assertLost(cutOf(rewrite(erase(saved, END - 1))));
        assertLost(cutOf(erase(rewrite(saved), END - 1)));
        assertLost(cutOf(rewrite(saved.withDeletion(new Deletion(3, List.of(END), "true", List.of(), 0)))));
    }

    @Test
    void aCutFromAfterARaiseHoldsAndHidesNoLostStatement() {
        TableDefinition withView = saved.toBuilder()
                .views(List.of(new ViewDefinition(7, "v", "SELECT id, count(*) FROM t WHERE id > 0 GROUP BY 1", 1)))
                .build();
        TableDefinition raised = rewrite(withView).raisedTo(8);

        assertThat(raised.schema().version())
                .isGreaterThan(rewrite(withView).schema().version());
        assertThat(restored.admit(List.of(cutOf(raised)), 1))
                .flatMap(Token::cuts)
                .isEqualTo(cutOf(saved).cuts());
        assertLost(cutOf(erase(raised, END - 1)));
        assertLost(cutOf(erase(withView, END - 1).raisedTo(8)));
    }

    @Test
    void openingATableToEditsChangesNoCutThatHasNone() {
        TableDefinition opened = rewrite(saved).openedToEdits();
        Cut first = new Cut(1, new long[] {END}, opened.editedFrom(), Floors.NONE, 1);

        assertThat(cutOf(opened)).isEqualTo(cutOf(saved));
        assertThat(opened.statementVersionAt(first)).isEqualTo(opened.editedFrom());
        assertLost(cutOf(erase(opened, END - 1)));
    }

    @Test
    void noConversionChangesACut() {
        Deletion first = new Deletion(3, List.of(END), "true", List.of(), 0);
        Deletion second = new Deletion(4, List.of(END), "true", List.of(), 0);
        TableDefinition before = saved.withDeletion(first).withDeletion(second);

        assertThat(cutOf(before.withConverted(first.asPlain()))).isEqualTo(cutOf(before));
        assertThat(cutOf(rewrite(before.withConvertedInNewGeneration(first.asPlain()))
                        .withConvertedInNewGeneration(second.asPlain())))
                .isEqualTo(cutOf(before));
    }

    private static TableDefinition rewrite(TableDefinition table) {
        return table.withErasures(
                        table.erasures().rewritingThrough(table.erasures().latest()))
                .afterRewrite(List.of(END));
    }

    private void assertLost(Token token) {
        assertThatThrownBy(() -> restored.admit(List.of(token), 1))
                .isInstanceOfSatisfying(
                        TidewaterException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.POSITION_LOST))
                .hasMessageContaining("DELETE, ERASE or ALTER");
    }

    private static TableDefinition erase(TableDefinition table, long row) {
        return table.withErasure(new Erasure(
                "key",
                0,
                0,
                new Erasure.Footprint(table.schema().version() + 1, PositionRanges.of(0, row - 1, row), 0, 0)));
    }

    private static Token cutOf(TableDefinition table) {
        Cut cut = new Cut(1, new long[] {END}, table.schema().version(), Floors.NONE);
        return Token.of(List.of(cut.withSchemaVersion(table.statementVersionAt(cut))))
                .inHistory(FIRST.id());
    }
}
