package io.tidewater.sql.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.sql.Access;
import io.tidewater.spi.sql.SqlDialect;
import io.tidewater.spi.table.PlainView;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.sql.testing.SqlFixture;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A read by a right on a view alone skips the rows that it could skip with a right on the table. */
class SealedViewsTest {
    private static final long VIEW_ID = 77;
    private static final Access READER = new Access() {
        @Override
        public boolean allows(Right right, String table) {
            return false;
        }

        @Override
        public boolean allowsView(long viewId) {
            return viewId == VIEW_ID;
        }
    };

    private static SqlFixture fixture;

    @BeforeAll
    static void start(@TempDir Path directory) throws IOException {
        fixture = new SqlFixture(directory, Map.of());
        TableDefinition table =
                fixture.create("CREATE TABLE t (id BIGINT, ts TIMESTAMP, region TEXT) WITH (key = 'id', time = 'ts')");
        String select = "SELECT id, ts, lower(region) AS region FROM t WHERE upper(region) = 'NORTH'";
        fixture.tables().define(table.withPlainViews(List.of(new PlainView(VIEW_ID, "v", select, List.of("t")))));
        fixture.insert(
                "INSERT INTO t VALUES (1, '1970-01-03', 'north'), (2, '1970-01-03', 'south'), (1, '1970-01-01', 'north')");
    }

    @AfterAll
    static void stop() {
        fixture.close();
    }

    @ParameterizedTest
    @EnumSource(SqlDialect.class)
    void comparisonsWithComputedValuesReachTheScan(SqlDialect dialect) {
        String sql =
                "SELECT count(*) FROM v WHERE v.id IN (1, $1) AND ts >= date_trunc('day', TIMESTAMP '1970-01-02 10:00')";

        assertThat(fixture.rows(dialect.mark(sql), READER, 2L)).containsExactly(List.of(1L));
        assertThat(fixture.tables().filters)
                .containsExactlyInAnyOrder(
                        new ColumnFilter(3, null, null, List.of(1L, 2L)),
                        new ColumnFilter(4, 86_400_000_000L, null, List.of()));
    }
}
