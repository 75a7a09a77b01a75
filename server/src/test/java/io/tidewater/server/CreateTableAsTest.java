package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.client.Query;
import io.tidewater.client.TidewaterClient;
import io.tidewater.control.store.RecordStore;
import io.tidewater.objects.s3.StoreClient;
import io.tidewater.server.sql.Answer;
import io.tidewater.spi.node.Metrics;
import io.tidewater.spi.node.Settings;
import io.tidewater.spi.task.Threads;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class CreateTableAsTest {
    private static InProcessCluster cluster;

    @BeforeAll
    static void start(@TempDir Path directory) throws IOException {
        cluster = new InProcessCluster(directory, Map.of("gc.sweep_interval", "300ms", "gc.grace", "300ms"));
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    /** Last, since the node stays down. */
    @Test
    @Order(Integer.MAX_VALUE)
    void everyRowIsStoredOnceAndDurablyThoughANodeStops() {
        CompletableFuture<InProcessCluster.Answer> answer =
                begin("CREATE TABLE many WITH (partitions = 3, key = 'n') AS FROM range(2000000) t(n)");
        cluster.stop(2);
        assertThat(answer.join().ok().get("rows")).hasToString("2000000");
        assertThat(rows("SELECT sum(row_count) FROM system.files WHERE table_name = 'many'"))
                .isEqualTo("[[2000000]]");
        assertThat(rows("SELECT count(*), sum(n), count(DISTINCT _partition) FROM many"))
                .isEqualTo("[[2000000,1999999000000,1]]");
    }

    @Test
    void anUnfinishedTableCannotBeSeenAndGoesWithItsStatement() {
        CompletableFuture<InProcessCluster.Answer> answer = begin("CREATE TABLE endless AS FROM range(100000000000)");
        assertThat(storedRecord()).contains("endless");
        fail("FROM endless", 404, "NOT_FOUND");
        fail("UNDROP TABLE endless", 404, "NOT_FOUND");
        for (String listing : List.of("tables", "dropped_tables", "partitions", "files")) {
            assertThat(rows("FROM system." + listing)).doesNotContain("endless");
        }
        cluster.sql(1, "CANCEL QUERY '%s'".formatted(copying().at("/0/0").asText()));
        assertThat(answer.join().error(400, "INVALID_REQUEST").toString()).contains("cancelled", "not_written");
        InProcessCluster.eventually(() -> !storedRecord().contains("endless"));
    }

    @Test
    void anEraseOfWhatItReadsFailsIt() {
        cluster.createTable(0, "people (id BIGINT) WITH (partitions = 1)");
        cluster.createTable(0, "copies (id BIGINT) WITH (partitions = 1)");
        for (String start : List.of("CREATE TABLE copied AS", "INSERT INTO copies")) {
            cluster.sql(0, "INSERT INTO people VALUES (7)");
            CompletableFuture<InProcessCluster.Answer> answer =
                    begin(start + " SELECT (SELECT max(id) FROM people) AS id FROM range(4000000000)");
            cluster.sql(1, "ERASE FROM people WHERE id = 7");

            assertThat(answer.join().error(503, "UNAVAILABLE").toString()).contains("were erased", "not_written");
        }
        assertThat(rows("FROM copies")).isEqualTo("[]");
        InProcessCluster.eventually(() -> !storedRecord().contains("copied"));
    }

    @Test
    void itReadsAtACutWithParametersAndKeepsAnExistingTable() {
        cluster.createTable(0, "src (k INTEGER, wh BIGINT) WITH (partitions = 1)");
        String cut = cluster.sql(0, "INSERT INTO src VALUES (1, 5), (1, 6), (2, NULL)")
                .get("token")
                .asText();
        cluster.sql(0, "INSERT INTO src VALUES (1, 100)");
        String sql = "CREATE TABLE sums WITH (time = 'day', retention = '900 years') AS"
                + " SELECT k::SMALLINT AS k, sum(wh) * $1 AS wh, $2::DATE AS day, NULL AS nothing FROM src GROUP BY 1;";
        cluster.post(1, "/v1/sql", Map.of("sql", sql, "params", List.of(2, "2027-01-05"), "at", List.of(cut)))
                .ok();

        assertThat(rows("SELECT sum(row_count) FROM system.files WHERE table_name = 'sums'"))
                .isEqualTo("[[2]]");
        try (TidewaterClient client = cluster.client().build()) {
            assertThat(Answer.of(client.query("CREATE TABLE IF NOT EXISTS sums AS SELECT 1 AS n"))
                            .rows())
                    .isEmpty();
            assertThat(Answer.of(client.query("CREATE TABLE empty AS FROM src WHERE k = $1", 9))
                            .rows()
                            .getFirst()
                            .getFirst())
                    .hasToString("0");
        }
        assertThat(
                        rows(
                                "SELECT rows FROM system.queries WHERE sql LIKE 'CREATE TABLE sums WITH%' AND state = 'finished'"))
                .isEqualTo("[[2]]");
        assertThat(rows("FROM empty")).isEqualTo("[]");
        assertThat(rows("FROM sums ORDER BY k")).isEqualTo("[[1,22,\"2027-01-05\",null],[2,null,\"2027-01-05\",null]]");
        assertThat(rows("SHOW CREATE TABLE sums")).contains("k INTEGER", "wh DECIMAL(38,0)", "retention");
        assertThat(fail("CREATE TABLE sums AS SELECT 1 AS n", 400, "INVALID_SQL"))
                .contains("already exists");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "AS SELECT [1] AS list|list has the type INTEGER[]",
                "AS SELECT 1 AS a, 2 AS A|two columns named",
                "AS SELECT 1 AS _position|_position is reserved",
                "WITH (key = b) AS SELECT 1 AS a|no column",
                "(a INTEGER) AS SELECT 1|list of columns",
                "(a, b) AS SELECT 1, 2|list of columns",
                "AS SELECT (n * 4000)::INTEGER AS n FROM range(600000) t(n)|out of range"
            })
    void aFailureSaysWhyAndLeavesNothing(String rest, String reason) {
        assertThat(fail("CREATE TABLE refused " + rest, 400, "INVALID_SQL")).contains(reason);
        fail("FROM refused", 404, "NOT_FOUND");
        InProcessCluster.eventually(() -> !storedRecord().contains("refused"));
    }

    @Test
    void withAProducerItTakesEffectOnce() {
        try (TidewaterClient client = cluster.client().build()) {
            for (int rows : new int[] {0, 3}) {
                Query create = Query.of(
                                "CREATE TABLE once%s WITH (partitions = 2) AS FROM range($1)".formatted(rows), rows)
                        .once("p", 0);
                assertThat(Threads.inParallel(
                                List.of(1, 2),
                                _ -> client.query(create).toList().getFirst().get(0)))
                        .containsOnly((long) rows);
                assertThat(client.query(create).toList().getFirst().get(0)).isEqualTo((long) rows);
                assertThat(client.table("once" + rows).status("p", 0).join().written())
                        .isTrue();
                cluster.write(0, "once" + rows, "producer=p&sequence=1", "{\"range\": 7}")
                        .ok();
                assertThat(client.query("FROM once" + rows).toList()).hasSize(rows + 1);
            }
            assertThatThrownBy(() -> client.query(
                            Query.of("CREATE TABLE once3 AS SELECT 1 AS n").once("p", 0)))
                    .hasMessageContaining("already exists");
        }
    }

    @Test
    void aJsonbColumnStaysOne() throws SQLException {
        try (Connection connection = DriverManager.getConnection(
                        "jdbc:postgresql://127.0.0.1:%d/tidewater?user=tidewater".formatted(cluster.port(1) + 2));
                Statement statement = connection.createStatement()) {
            statement.execute("CREATE TABLE documents AS SELECT '{}'::jsonb AS b, '{}'::json AS j");
            statement.execute("CREATE TABLE duplicates AS SELECT * FROM documents");
        }
        assertThat(cluster.sql(0, "SHOW CREATE TABLE duplicates").get("rows").toString())
                .contains("b JSONB")
                .doesNotContain("j JSONB");
    }

    @Test
    void anInsertThatOutgrowsABatchIsWholeOrAbsent() throws SQLException {
        cluster.createTable(0, "wide (n INTEGER, pad TEXT) WITH (partitions = 2, key = n)");
        cluster.createTable(0, "keyed (n INTEGER PRIMARY KEY, pad TEXT) WITH (partitions = 1)");
        String insert = "INSERT INTO %s SELECT %s, repeat('x', 1000) FROM range(50000)";
        String before = cluster.sql(0, "FROM wide").get("cut").asText();
        assertThat(cluster.sql(0, insert.formatted("wide", "range")).get("rows"))
                .hasToString("50000");
        assertThat(fail(insert.formatted("wide", "if(range = 49000, 1e10, 1)"), 400, "INVALID_ROW"))
                .contains("49001", "not_written");
        cluster.sql(0, insert.formatted("keyed", "range // 2"));
        cluster.sql(0, "INSERT INTO keyed VALUES (7, 'later')");
        assertThat(cluster.sql(0, "SELECT count(*), min(pad), sum(_position % 2) FROM keyed")
                        .get("rows"))
                .hasToString("[[25000,\"later\",1]]");
        try (Connection connection = DriverManager.getConnection(
                        "jdbc:postgresql://127.0.0.1:%d/tidewater?user=tidewater".formatted(cluster.port(1) + 2));
                Statement statement = connection.createStatement()) {
            String again = "INSERT INTO wide SELECT n + 50000, pad FROM wide";
            assertThat(statement.executeUpdate(again)).isEqualTo(50_000);
            connection.setAutoCommit(false);
            assertThatThrownBy(() -> statement.executeUpdate(again)).hasMessageContaining("in a transaction");
        }

        String all = "SELECT count(DISTINCT n), count(DISTINCT _position), max(_position), min(_partition) FROM wide";
        assertThat(rows(all)).isEqualTo("[[100000,100000,100000,2]]");
        assertThat(cluster.post(2, "/v1/sql", Map.of("sql", all, "since", List.of(before), "follow", "durable"))
                        .ok()
                        .get("rows"))
                .hasToString(rows(all));
        assertThat(cluster.post(2, "/v1/sql", Map.of("sql", "FROM wide", "at", List.of(before)))
                        .ok()
                        .get("rows"))
                .isEmpty();
    }

    @Test
    void thePostgresPortHasItsDialectAndTag() throws SQLException {
        try (Connection connection = DriverManager.getConnection(
                        "jdbc:postgresql://127.0.0.1:%d/tidewater?user=tidewater".formatted(cluster.port(1) + 2));
                Statement plain = connection.createStatement();
                PreparedStatement create = connection.prepareStatement(
                        "CREATE TABLE pg AS SELECT n / ? AS half, n / 3.0 AS third, upper('a') FROM (VALUES (7), (9)) t(n)")) {
            create.setInt(1, 2);
            assertThat(create.executeUpdate()).isEqualTo(2);
            assertThat(plain.executeUpdate("CREATE TABLE IF NOT EXISTS pg AS SELECT 1"))
                    .isZero();
            assertThatThrownBy(() -> plain.execute("CREATE TABLE tiny AS SELECT 0.000000000001 / 7.0 AS x"))
                    .hasMessageContaining("numeric");
        }
        assertThat(rows("SELECT half, third::TEXT, upper FROM pg ORDER BY 1 LIMIT 1"))
                .isEqualTo("[[3,\"2.333333333333333300000000\",\"A\"]]");
    }

    /** Returns once the statement has sent some rows. */
    private static CompletableFuture<InProcessCluster.Answer> begin(String sql) {
        CompletableFuture<InProcessCluster.Answer> answer = CompletableFuture.supplyAsync(
                () -> cluster.sendOnce(cluster.request(0, "/v1/sql")
                        .header("Content-Type", "application/json")
                        .POST(HttpRequest.BodyPublishers.ofString(
                                "{\"sql\": \"%s\", \"timeout_ms\": 120000}".formatted(sql)))),
                Thread::startVirtualThread);
        InProcessCluster.eventually(() -> answer.isDone() || !copying().isEmpty());
        return answer;
    }

    private static JsonNode copying() {
        return cluster.sql(0, "SELECT query_id FROM system.queries WHERE state = 'running' AND rows > 300000")
                .get("rows");
    }

    private static String storedRecord() {
        Settings settings = new Settings(
                Map.of("store.url", cluster.storeUrl(), "store.access_key", "access", "store.secret_key", "secret"));
        try (StoreClient objects = new StoreClient(settings, new Metrics())) {
            return new RecordStore(objects.store())
                    .find()
                    .orElseThrow()
                    .tables()
                    .toString();
        }
    }

    private static String rows(String sql) {
        return cluster.sql(0, sql).get("rows").toString();
    }

    private static String fail(String sql, int status, String code) {
        return cluster.post(1, "/v1/sql", Map.of("sql", sql))
                .error(status, code)
                .toString();
    }
}
