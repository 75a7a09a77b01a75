package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.core.Deadline;
import io.tidewater.core.Token;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.table.TableDefinition;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UndropTest {
    private static Path directory;
    private static InProcessCluster cluster;
    private static volatile Cluster controller;

    @BeforeAll
    static void start(@TempDir Path folder) throws IOException {
        directory = folder;
        cluster = new InProcessCluster(
                directory, Map.of("seal.interval", "1h", "gc.sweep_interval", "200ms"), new Interposer() {
                    @Override
                    public Cluster clusterForTables(Cluster real) {
                        controller = real;
                        return real;
                    }
                });
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void aTableComesBackWithRowsThatWereNotDurableAndAllThatHungOnIt() {
        createWithStages("notes");
        String token = write("notes", "replicated").ok().get("token").asText();
        String id = rows("SELECT table_id::TEXT FROM system.tables WHERE name = 'notes'")
                .at("/0/0")
                .asText();

        cluster.sql(0, "DROP TABLE notes");

        for (String name : List.of("notes", "notes_count")) {
            fail("FROM " + name, 404, "NOT_FOUND");
        }
        cluster.write(1, "notes", "table_id=" + id, "{\"id\":2}").error(404, "NOT_FOUND");
        cluster.post(2, "/v1/wait", Map.of("tokens", token, "stage", "replicated"))
                .error(400, "INVALID_TOKEN");
        for (String listing : List.of("tables", "columns", "partitions", "watermarks")) {
            assertThat(rows("FROM system." + listing).toString()).doesNotContain("notes");
        }
        assertThat(
                        rows(
                                "SELECT dropped_by, date_diff('day', dropped_at, kept_until) FROM system.dropped_tables WHERE name = 'notes'"))
                .hasToString("[[\"admin\",7]]");

        cluster.sql(1, "UNDROP TABLE notes");

        assertWhole("notes", token);
    }

    @Test
    void namesakesAreKeptApart() {
        for (int id = 1; id <= 3; id++) {
            cluster.sql(0, "DROP TABLE IF EXISTS twin");
            cluster.sql(0, "CREATE TABLE twin (id BIGINT) WITH (partitions = 1)");
            cluster.sql(0, "INSERT INTO twin VALUES (%d)".formatted(id));
        }
        assertThat(fail("UNDROP TABLE twin", 400, "INVALID_SQL").toString()).contains("rename or drop it first");
        cluster.sql(0, "DROP TABLE twin PURGE");
        cluster.sql(0, "UNDROP TABLE twin");
        cluster.sql(0, "PURGE TABLE twin");
        assertThat(rows("FROM twin")).hasToString("[[2]]");
        fail("PURGE TABLE twin", 404, "NOT_FOUND");
        fail("UNDROP TABLE twin", 404, "NOT_FOUND");
    }

    @Test
    void aRestoreKeepsDroppedTablesUntilTheirTimeIsUp() throws IOException {
        createWithStages("bills");
        String token = write("bills", "durable").ok().get("token").asText();
        cluster.sql(0, "DROP TABLE bills");

        IntStream.range(0, 3).forEach(cluster::stop);
        for (String node : List.of("n1", "n2", "n3")) {
            PathUtils.deleteDirectory(directory.resolve(node));
        }
        IntStream.range(0, 3)
                .forEach(node -> cluster.start(node, node == 2 ? Map.of("catalog.undrop_time", "1ms") : Map.of()));
        IntStream.range(0, 3).forEach(cluster::awaitServing);

        cluster.sql(1, "UNDROP TABLE bills");
        assertWhole("bills", token);

        cluster.sql(2, "DROP TABLE bills");
        InProcessCluster.eventually(
                () -> rows("FROM system.dropped_tables WHERE name = 'bills'").isEmpty());
        fail("UNDROP TABLE bills", 404, "NOT_FOUND");
    }

    /** The tables get their retention once they are dropped, so no row can expire sooner. */
    @Test
    void retentionGoesOnWhileATableIsDropped() {
        Supplier<TableDefinition> plain = droppedWithAnExpiredRow("aged", "");
        Supplier<TableDefinition> keyed = droppedWithAnExpiredRow("aged_keyed", ", PRIMARY KEY (ts)");

        for (Supplier<TableDefinition> table : List.of(plain, keyed)) {
            InProcessCluster.eventually(
                    () -> table.get().floorCount() > 0 && !table.get().floorIsDue());
            assertThat(table.get().isLive()).isFalse();
        }

        for (String name : List.of("aged", "aged_keyed")) {
            cluster.sql(0, "UNDROP TABLE " + name);
            assertThat(cluster.sql(0, "SELECT v FROM " + name).get("rows")).hasToString("[[3]]");
        }
    }

    /** With a key, the expired row has a rival that was only replicated when the table was dropped. */
    private static Supplier<TableDefinition> droppedWithAnExpiredRow(String name, String key) {
        cluster.createTable(0, "%s (ts TIMESTAMP, v INT%s) WITH (partitions = 1, time = ts)".formatted(name, key));
        String token = cluster.write(0, name, "level=durable", "{\"ts\":\"2001-01-01 00:00:00\",\"v\":1}")
                .ok()
                .get("token")
                .asText();
        cluster.sql(0, "INSERT INTO %s VALUES ('2999-01-01', 3)".formatted(name));
        cluster.sql(0, "INSERT INTO %s VALUES ('2999-01-02', 4)".formatted(name));
        cluster.sql(0, "DELETE FROM %s WHERE v = 4".formatted(name));
        if (!key.isEmpty()) {
            cluster.sql(0, "INSERT INTO %s VALUES ('2001-01-01', 2)".formatted(name));
        }
        long id = Token.parse(token).marks().getFirst().tableId();
        cluster.sql(0, "DROP TABLE " + name);
        Deadline deadline = Deadline.afterMillis(120_000);
        Supplier<TableDefinition> table =
                () -> controller.refresh(deadline).join().table(id).definition();
        controller
                .alterTable(table.get().next().retentionMillis(60_000).build(), deadline)
                .join();
        return table;
    }

    private static void createWithStages(String table) {
        cluster.sql(0, "CREATE TABLE %s (id BIGINT, note TEXT) WITH (partitions = 2)".formatted(table));
        cluster.sql(
                0,
                "CREATE MATERIALIZED VIEW %s_count AS SELECT id, count(*) AS n FROM %<s GROUP BY id".formatted(table));
        cluster.sql(0, "CREATE SEARCH INDEX %s_text ON %<s (note)".formatted(table));
    }

    private static void assertWhole(String table, String token) {
        assertThat(write(table, "replicated").ok().get("duplicate").asBoolean()).isTrue();
        for (String stage : List.of("durable", "view:%s_count".formatted(table), "index:%s_text".formatted(table))) {
            cluster.post(2, "/v1/wait", Map.of("tokens", token, "stage", stage)).ok();
        }
        assertThat(rows("SELECT id FROM %s WHERE matches(note, 'fuse')".formatted(table)))
                .hasToString("[[1]]");
        assertThat(rows("FROM %s_count".formatted(table))).hasToString("[[1,1]]");
    }

    private static InProcessCluster.Answer write(String table, String level) {
        return cluster.write(0, table, "producer=p&sequence=0&level=" + level, "{\"id\":1,\"note\":\"fuse blown\"}");
    }

    private static JsonNode rows(String sql) {
        return cluster.sql(0, sql).get("rows");
    }

    private static JsonNode fail(String sql, int status, String code) {
        return cluster.post(1, "/v1/sql", Map.of("sql", sql)).error(status, code);
    }
}
