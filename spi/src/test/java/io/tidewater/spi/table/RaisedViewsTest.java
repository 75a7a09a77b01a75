package io.tidewater.spi.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.Schema;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which views a raise to feature level 7 builds again. */
class RaisedViewsTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(*) FROM t",
                "SELECT date_trunc('minute', ts) AS minute, \"id\", sum(\"wh\") AS wh, count(*) AS n\n  FROM \"t\" GROUP BY 1, 2",
                "select time_bucket(INTERVAL '15 minutes', r.ts) as slot, max(r.wh), avg(wh) from t r group by all;",
                "SELECT date_trunc('day', ts), min(wh) FROM t GROUP BY date_trunc('day', ts)"
            })
    void aSimpleRollupKeepsItsPieces(String sql) {
        assertRaised(sql, 0);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT min(ts + INTERVAL 30 DAY), min(ts + INTERVAL 1 MONTH) FROM t",
                "SELECT time_bucket(INTERVAL 720 HOURS, ts), date_trunc('month', ts), count(*) FROM t GROUP BY 1, 2",
                "SELECT time_bucket(INTERVAL 30 DAY, ts), count(*) FROM t GROUP BY 1",
                "SELECT count(*) FROM t WHERE hour(day) = 0",
                "SELECT count(*) FILTER (wh > 0) FROM t",
                "SELECT count(DISTINCT wh) FROM t",
                "SELECT sum(wh * 3600) FROM t",
                "SELECT id, count(*) FROM t GROUP BY ALL HAVING count(*) > 1",
                "SELECT count(*) FROM t\n/* dialect: postgres */"
            })
    void anyOtherIsBuiltAgain(String sql) {
        assertRaised(sql, 1);
    }

    private static void assertRaised(String sql, int rebuilds) {
        Schema schema = new Schema(1, List.of(new Column(3, "id", ColumnType.BIGINT, true)), 3);
        TableDefinition table = TableDefinition.builder(1, "t", 1, schema)
                .views(List.of(new ViewDefinition(2, "v", sql, 1, 4, 6)))
                .build();
        assertThat(table.raisedTo(6)).isEqualTo(table);

        TableDefinition raised = table.raisedTo(7);

        assertThat(raised.views())
                .containsExactly(new ViewDefinition(
                        2,
                        "v",
                        sql,
                        1,
                        4 + rebuilds,
                        7,
                        rebuilds == 0 ? null : raised.schema().version()));
        assertThat(raised.revision()).isEqualTo(table.revision() + 1);
        assertThat(raised.schema().version()).isEqualTo(1 + rebuilds);
        assertThat(raised.raisedTo(7)).isEqualTo(raised);
    }
}
