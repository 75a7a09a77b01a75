package io.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.cli.api.Api;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** Two of three nodes freeze at once, so no controller is left to declare them down. */
@Timeout(300)
@ExtendWith(NodeLogs.class)
class FrozenNodesTest {
    private static final int ROWS = 12;

    @Test
    void theSurvivorReadsTheirFilesAndPiecesForAStaleQuery(@TempDir Path directory) throws IOException {
        try (TestCluster cluster = TestCluster.start(directory, 3, Map.of("compaction.enabled", "false"))) {
            cluster.sql("CREATE TABLE t (n BIGINT, note TEXT) WITH (partitions = 3)");
            cluster.sql("CREATE MATERIALIZED VIEW total AS SELECT count(*) AS n FROM t");
            cluster.sql("CREATE SEARCH INDEX notes ON t (note)");
            for (int row = 0; row < ROWS; row++) {
                cluster.api("n" + (row % 3 + 1))
                        .post(
                                "/v1/sql",
                                Api.object()
                                        .put("sql", "INSERT INTO t VALUES (1, 'oil')")
                                        .put("level", "durable"));
            }
            assertThat(cluster.api("n1")
                            .post("/v1/sql", Api.object().put("sql", "SELECT DISTINCT writer FROM system.files"))
                            .get("rows"))
                    .hasSize(3);

            cluster.processes().pause("n2");
            cluster.processes().pause("n3");

            for (String sql : List.of(
                    "SELECT sum(n) FROM t",
                    "SELECT n FROM total",
                    "SELECT count(*) FROM t WHERE matches(note, 'oil')")) {
                JsonNode result = cluster.api("n1")
                        .post("/v1/sql", Api.object().put("sql", sql).put("stale_ok", true));
                assertThat(result.at("/rows/0/0").asInt()).as(sql).isEqualTo(ROWS);
                assertThat(result.get("behind")).isNotEmpty();
            }
        }
    }
}
