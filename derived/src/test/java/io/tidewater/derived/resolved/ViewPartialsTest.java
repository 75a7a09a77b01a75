package io.tidewater.derived.resolved;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.Schema;
import io.tidewater.derived.piece.PieceKind;
import io.tidewater.derived.view.ViewKind;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.table.ViewDefinition;
import java.lang.reflect.Proxy;
import java.util.List;
import org.junit.jupiter.api.Test;

class ViewPartialsTest {
    @Test
    void aViewThatDoesNotCompileIsLeftOutOfTheResolversWork() {
        ViewDefinition sound = new ViewDefinition(2, "sound", "SELECT count(*) FROM t", 1);
        ViewDefinition broken = new ViewDefinition(3, "broken", "SELECT gone(id) FROM t", 1);
        Schema schema = new Schema(1, List.of(new Column(1, "id", ColumnType.BIGINT, true)), 1);
        TableDefinition table =
                new TableDefinition(1, "t", 1, 1, List.of(schema), 0, 0, 0, List.of(sound, broken), List.of());

        ViewPartials partials = new ViewPartials(null, (_, id) -> kind(id == ViewKind.storageId(sound)), null);

        assertThat(partials.viewsOf(table).keySet()).containsExactly(ViewKind.storageId(sound));
    }

    private static PieceKind kind(boolean compiles) {
        return (PieceKind) Proxy.newProxyInstance(
                PieceKind.class.getClassLoader(), new Class<?>[] {PieceKind.class}, (_, _, _) -> {
                    if (!compiles) {
                        throw new TidewaterException(ErrorCode.INVALID_SQL, "There is no such function");
                    }
                    return List.of();
                });
    }
}
