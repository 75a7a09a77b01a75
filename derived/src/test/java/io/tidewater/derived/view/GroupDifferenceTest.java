package io.tidewater.derived.view;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.sql.plan.StateKind;
import java.util.List;
import org.junit.jupiter.api.Test;

class GroupDifferenceTest {
    /** The rollups in Java drop a zero's sign, and DuckDB keeps it. */
    @Test
    void anExtremeOfZeroIsADeadRowsWhateverTheirSigns() {
        assertThat(isKnown(ColumnType.DOUBLE, 0.0, -0.0)).isFalse();
        assertThat(isKnown(ColumnType.REAL, -0.0f, 0.0f)).isFalse();
        assertThat(isKnown(ColumnType.DOUBLE, -0.0, 5.0)).isTrue();
    }

    private static boolean isKnown(ColumnType type, Object least, Object leastDead) {
        List<Column> columns = List.of(new Column(3, "least", type, true));
        ColumnVector[] partials = {
            new BatchBuilder(columns).addRow(least).addRow(leastDead).build().column(0)
        };
        GroupDifference group = new GroupDifference(List.of(new StateKind(StateKind.Aggregate.MIN, -1)), partials, 0);
        group.addWritten(partials, 0);
        group.addDead(partials, 1);
        return group.addTo(new BatchBuilder(columns));
    }
}
