package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.ClusterState;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Writes and reads through a node that has not yet heard that the table was altered. */
class MissedAlterTest implements Interposer {
    private volatile Cluster anyNode;
    private volatile ClusterState lastHeard;

    @Test
    @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void goodRowsAreNeitherBlamedNorChangedNorMisplaced(@TempDir Path directory) throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, Map.of(), this)) {
            cluster.sql(0, "CREATE TABLE t (n INTEGER, replaced TEXT, rounded REAL) WITH (partitions = 1)");
            lastHeard = anyNode.state();
            for (String change : List.of(
                    "ALTER COLUMN n TYPE BIGINT",
                    "DROP COLUMN replaced",
                    "ADD COLUMN replaced TEXT",
                    "ALTER COLUMN rounded TYPE DOUBLE",
                    "ADD COLUMN added TEXT")) {
                cluster.sql(0, "ALTER TABLE t " + change);
            }

            for (String row : List.of("{'n': 1}", "{'n': 5000000000}", "{'n': 2, 'added': 'a'}")) {
                write(cluster, row).ok();
            }
            assertThat(write(cluster, "{'unknown': 1}").status()).isEqualTo(400);
            List<String> misread = List.of("{'n': 3, 'replaced': 'r'}", "{'n': 4, 'rounded': 0.1}");
            for (String row : misread) {
                assertThat(write(cluster, row).text()).contains("UNAVAILABLE", "not_written", "retry_after_ms");
            }
            lastHeard = null;
            misread.forEach(row -> write(cluster, row).ok());

            assertThat(cluster.sql(0, "SELECT n, concat(added, replaced, rounded) FROM t ORDER BY n")
                            .get("rows"))
                    .hasToString("[[1,\"\"],[2,\"a\"],[3,\"r\"],[4,\"0.1\"],[5000000000,\"\"]]");

            lastHeard = anyNode.state();
            cluster.sql(0, "ALTER TABLE t RENAME TO earlier");
            cluster.sql(0, "CREATE TABLE t (n INTEGER) WITH (partitions = 1)");
            assertThat(write(cluster, "{'n': 5}").text()).contains("UNAVAILABLE", "not_written");
            lastHeard = null;
            write(cluster, "{'n': 5}").ok();
            assertThat(cluster.sql(0, "FROM t").get("rows")).hasToString("[[5]]");
        }
    }

    @Test
    @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void noPathReadsARowUnderAnOlderSchema(@TempDir Path directory) throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, Map.of("seal.interval", "1h"), this)) {
            cluster.sql(
                    0,
                    "CREATE TABLE t (id INTEGER, i INTEGER, r REAL, d DECIMAL(9,2), e DECIMAL(9,2)) WITH (partitions = 1)");
            List<List<String>> changes = List.of(
                    List.of("ALTER COLUMN i TYPE BIGINT", "i", "5000000000"),
                    List.of("ALTER COLUMN r TYPE DOUBLE", "r", "123456789.125"),
                    List.of("ALTER COLUMN d TYPE DECIMAL(18,2)", "d", "1234567890123.45"),
                    List.of("ALTER COLUMN e TYPE DECIMAL(30,2)", "e", "184467440737095523.16"),
                    List.of("ADD COLUMN added BIGINT", "added", "77"));
            for (int id = 0; id < changes.size(); id++) {
                List<String> change = changes.get(id);
                String before =
                        cluster.sql(0, "SELECT count(*) FROM t").get("cut").asText();
                ClusterState old = anyNode.state();
                cluster.sql(0, "ALTER TABLE t " + change.get(0));
                String token = write(cluster, "{'id': %d, '%s': %s}".formatted(id, change.get(1), change.get(2)))
                        .ok()
                        .get("token")
                        .asText();
                lastHeard = old;
                String select = "SELECT concat(*COLUMNS('^[^_]')) FROM t WHERE id = " + id;
                assertReads(cluster, select, id + change.get(2), ways(cluster, before, token, "replicated"));
                cluster.post(0, "/v1/wait", Map.of("tokens", token, "stage", "durable"))
                        .ok();
                assertReads(cluster, select, id + change.get(2), ways(cluster, before, token, "durable"));
                lastHeard = null;
            }
        }
    }

    private static List<Map<String, Object>> ways(InProcessCluster cluster, String before, String token, String stage) {
        String watermark = cluster.send(cluster.request(0, "/v1/tables/t/watermarks"))
                .ok()
                .at("/stages/%s/token".formatted(stage))
                .asText();
        return List.of(
                Map.of("after", List.of(token)),
                Map.of("after", List.of(token), "stale_ok", true),
                Map.of("at", List.of(token)),
                Map.of("at", List.of(before, token)),
                Map.of("at", List.of(watermark)),
                Map.of("since", List.of(before)),
                Map.of("since", List.of(before), "follow", stage));
    }

    private static void assertReads(
            InProcessCluster cluster, String sql, String wanted, List<Map<String, Object>> ways) {
        for (Map<String, Object> way : ways) {
            Map<String, Object> body = new HashMap<>(way);
            body.put("sql", sql);
            assertThat(cluster.post(0, "/v1/sql", body).ok().at("/rows/0/0").asText())
                    .as("with %s", way.keySet())
                    .isEqualTo(wanted);
        }
    }

    /** A refusal must not wait for the deadline. */
    private static InProcessCluster.Answer write(InProcessCluster cluster, String row) {
        return cluster.write(0, "t", "level=replicated&timeout_ms=600000", row.replace('\'', '"'));
    }

    @Override
    public Cluster clusterForTables(Cluster real) {
        anyNode = real;
        InvocationHandler handler = (_, method, arguments) -> {
            ClusterState old = lastHeard;
            return old != null && method.getName().equals("state") ? old : method.invoke(real, arguments);
        };
        return (Cluster)
                Proxy.newProxyInstance(Cluster.class.getClassLoader(), new Class<?>[] {Cluster.class}, handler);
    }
}
