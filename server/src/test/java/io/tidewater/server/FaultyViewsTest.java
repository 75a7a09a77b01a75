package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Deadline;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.table.PlainView;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.table.ViewDefinition;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Views that an earlier release took, with a form that DuckDB gets wrong. */
class FaultyViewsTest implements Interposer {
    private static final String SELECT = "SELECT max(5 + ~n & 12) AS bits FROM t";
    private static final String MENDED = SELECT.replace("~n", "(~n)");

    private volatile Cluster controller;

    @Override
    public Cluster clusterForTables(Cluster real) {
        controller = real;
        return real;
    }

    @Test
    void theyAreRefusedUntilTheyAreMadeAgain(@TempDir Path directory) throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, Map.of(), this)) {
            cluster.createTable(0, "t (n BIGINT) WITH (partitions = 1)");
            cluster.sql(0, "INSERT INTO t VALUES (2)");
            TableDefinition table =
                    controller.state().findTable("t").orElseThrow().definition();
            TableDefinition earlier = table.next()
                    .plainViews(List.of(new PlainView(1, "plain", SELECT, List.of("t"))))
                    .views(List.of(new ViewDefinition(
                            2, "stored", SELECT, table.schema().version(), 0, ViewDefinition.LEVEL)))
                    .build();
            controller.alterTable(earlier, Deadline.afterMillis(120_000)).join();

            for (String view : List.of("plain", "stored")) {
                assertThat(cluster.post(0, "/v1/sql", Map.of("sql", "FROM " + view))
                                .text())
                        .contains("INVALID_SQL", "Write (~x)");
            }
            cluster.sql(0, "FROM system.columns");
            cluster.sql(0, "SHOW CREATE VIEW plain");

            cluster.sql(0, "CREATE OR REPLACE VIEW plain AS " + MENDED);
            cluster.sql(0, "DROP MATERIALIZED VIEW stored");
            assertThat(cluster.sql(0, "FROM plain").get("rows")).hasToString("[[0]]");
        }
    }
}
