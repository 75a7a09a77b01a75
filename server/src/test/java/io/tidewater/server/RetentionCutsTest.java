package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Floors;
import io.tidewater.core.Token;
import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RetentionCutsTest {
    private static final List<String> COUNTS = List.of(
            "SELECT count(*) FROM t WHERE ts > '%s'",
            "SELECT sum(n)::BIGINT FROM daily WHERE day > '%s'",
            "SELECT count(*) FROM t WHERE matches(note, 'fuse') AND ts > '%s'");

    @Test
    void aCutWithoutItsFloorsExpiresInEveryTier(@TempDir Path directory) throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, Map.of())) {
            cluster.sql(
                    0,
                    "CREATE TABLE t (ts TIMESTAMP, note TEXT) WITH (partitions = 1, time = 'ts', retention = '60 days')");
            cluster.sql(
                    0,
                    "CREATE MATERIALIZED VIEW daily AS SELECT date_trunc('day', ts) AS day, count(*) AS n FROM t GROUP BY 1");
            cluster.sql(0, "CREATE SEARCH INDEX notes ON t (note)");
            LocalDate today = LocalDate.now(ZoneOffset.UTC);
            String rows =
                    "{\"ts\": \"%sT00:00:01\", \"note\": \"fuse\"}\n".repeat(2).formatted(today, today.minusDays(40));
            String written = cluster.write(0, "t", "level=durable", rows)
                    .ok()
                    .get("token")
                    .asText();
            for (String stage : List.of("view:daily", "index:notes")) {
                cluster.post(0, "/v1/wait", Map.of("tokens", written, "stage", stage))
                        .ok();
            }

            cluster.sql(0, "ALTER TABLE t SET (retention = '30 days')");
            InProcessCluster.eventually(() -> cluster.post(0, "/v1/sql", Map.of("sql", "SELECT count(*) FROM t"))
                    .text()
                    .contains("[[1]]"));
            String cut = cluster.sql(1, "SELECT count(*) FROM t").get("cut").asText();
            String stripped = Token.of(
                            List.of(Token.parse(cut).cuts().getFirst().withFloors(Floors.NONE)))
                    .toString();
            stripped = cluster.adopt(stripped);

            for (String count : COUNTS) {
                String ofAll = count.formatted(today.minusDays(100));
                assertThat(at(cluster, ofAll, cut).ok().get("rows")).hasToString("[[1]]");
                for (String token : List.of(stripped, written)) {
                    at(cluster, ofAll, token).error(410, "CUT_EXPIRED");
                    assertThat(at(cluster, count.formatted(today.minusDays(5)), token)
                                    .ok()
                                    .get("rows"))
                            .hasToString("[[1]]");
                }
            }
        }
    }

    @Test
    void aRowThatWasDeadGoesWithItsKeyThoughItIsNotYetDurable(@TempDir Path directory) throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, Map.of("seal.interval", "1h"))) {
            cluster.createTable(
                    0,
                    "t (id INTEGER, ts DATE, v INTEGER, PRIMARY KEY (id, ts)) WITH (partitions = 3, time = ts, version = v)");
            cluster.sql(0, "INSERT INTO t VALUES (7, '2020-01-05', 2), (8, '2020-01-05', 1)");
            cluster.sql(0, "DELETE FROM t WHERE id = 8");
            cluster.sql(0, "INSERT INTO t VALUES (7, '2020-01-05', 1), (8, '2020-01-05', 1)");
            assertThat(cluster.sql(0, "SELECT id, v FROM t").get("rows")).hasToString("[[7,2]]");

            cluster.sql(0, "ALTER TABLE t SET (retention = '30 days')");
            InProcessCluster.eventually(
                    () -> cluster.post(0, "/v1/sql", Map.of("sql", "SELECT count(*) FROM t WHERE v = 2"))
                            .text()
                            .contains("[[0]]"));

            assertThat(cluster.sql(0, "SELECT id, v FROM t").get("rows")).isEmpty();
        }
    }

    private static InProcessCluster.Answer at(InProcessCluster cluster, String sql, String token) {
        return cluster.post(2, "/v1/sql", Map.of("sql", sql, "at", List.of(token)));
    }
}
