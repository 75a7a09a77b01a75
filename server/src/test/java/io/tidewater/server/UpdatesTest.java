package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.core.Deadline;
import io.tidewater.objects.s3.StoreClient;
import io.tidewater.spi.node.Metrics;
import io.tidewater.spi.node.Settings;
import io.tidewater.spi.task.Threads;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.sql.Statement;
import java.sql.Types;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** UPDATE and REPLACE WHERE as their users meet them. {@link EditsTest} compares them with a model. */
@Timeout(300)
class UpdatesTest {
    @TempDir
    private static Path directory;

    private static InProcessCluster cluster;

    @BeforeAll
    static void start() throws IOException {
        cluster = new InProcessCluster(directory, Map.of("gc.grace", "300ms", "gc.sweep_interval", "1h"));
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    private static void createCustomers(String table) {
        cluster.createTable(
                0, table + " (id INT PRIMARY KEY, tariff TEXT, n BIGINT, extra JSON) WITH (partitions = 1)");
        cluster.sql(
                0, "INSERT INTO %s SELECT range, 'day', 0, if(range = 1, 'null', NULL) FROM range(4)".formatted(table));
    }

    private static InProcessCluster.Answer send(String sql, Object... params) {
        return cluster.post(1, "/v1/sql", Map.of("sql", sql, "params", List.of(params), "timeout_ms", 120_000));
    }

    private static String rows(String sql, Object... params) {
        return send(sql, params).ok().get("rows").toString().replace("\"", "");
    }

    private static void assertRefused(String sql, String code, String reason) {
        assertThat(send(sql).error(400, code).toString()).as(sql).contains(reason, "not_written");
    }

    @Test
    void anUpdateTakesAliasesJoinsAndAnyLiteral() {
        createCustomers("forms");
        assertThat(rows("UPDATE forms AS f SET tariff = $$a, n = 1$$, n = [f.id, 7][2] WHERE id = 0"))
                .isEqualTo("1");
        assertThat(rows("update forms set tariff = E'it\\'s, ', n = (id IS DISTINCT FROM ?)::INT where id = ?", 5, 1))
                .isEqualTo("1");
        assertThat(rows("UPDATE forms SET id = forms.id, n = o.n + 1 FROM forms o WHERE forms.id = o.id + 2;"))
                .isEqualTo("2");
        assertThat(rows("UPDATE forms SET n = 1 WHERE false")).isEqualTo("0");

        assertThat(rows("SELECT id, tariff, n, extra IS NULL FROM forms ORDER BY id"))
                .isEqualTo("[[0,a, n = 1,7,true],[1,it's, ,1,false],[2,day,8,true],[3,day,2,true]]");
    }

    @Test
    void whatCannotBeDoneIsRefusedAndChangesNothing() {
        createCustomers("strict");
        cluster.createTable(0, "keyless (n INT) WITH (partitions = 1)");
        String cut = cluster.sql(0, "FROM strict").get("cut").asText();

        assertRefused("UPDATE keyless SET n = 1", "INVALID_SQL", "REPLACE WHERE");
        assertRefused("UPDATE strict SET id = id + 1", "INVALID_SQL", "cannot change id");
        assertRefused("UPDATE strict SET n = 1, N = 2", "INVALID_SQL", "twice");
        assertRefused("UPDATE strict SET n = 1 WHERE id = = 2", "INVALID_SQL", "SET n = 1 WHERE");
        assertRefused("UPDATE strict SET n = unnest([1, 2])", "INVALID_SQL", "one value");
        assertRefused("UPDATE strict SET n = 1 LIMIT 1", "INVALID_SQL", "only FROM and WHERE");
        assertRefused("UPDATE strict SET n = tariff", "INVALID_ROW", "BIGINT");
        assertRefused("UPDATE strict SET n = range FROM range(2) WHERE id = 3", "INVALID_ROW", "primary key (3)");
        assertRefused("INSERT INTO strict (id) REPLACE WHERE id < 2 VALUES (1), (2)", "INVALID_ROW", "1 of the 2");
        assertRefused("INSERT INTO strict (id) REPLACE WHERE n = 0 VALUES (1)", "INVALID_ROW", "1 of the 1");
        assertRefused("INSERT INTO strict (id) REPLACE WHERE id < 2 VALUES (1), (1)", "INVALID_ROW", "more than one");

        assertThat(cluster.sql(0, "FROM strict").get("cut").asText()).isEqualTo(cut);
    }

    @Test
    void aRangeIsRestatedFromItselfOrEmptied() {
        cluster.createTable(0, "bills (day DATE, n BIGINT) WITH (partitions = 2, time = day)");
        cluster.sql(0, "INSERT INTO bills SELECT DATE '2027-01-01' + (range % 3)::INT, range FROM range(6)");

        assertThat(rows(
                        "INSERT INTO bills REPLACE WHERE day = ? SELECT day, n * ? FROM bills WHERE day = ?",
                        "2027-01-02",
                        10,
                        "2027-01-02"))
                .isEqualTo("2");
        assertThat(rows("INSERT INTO bills REPLACE WHERE day = $1 FROM bills LIMIT $2", "2027-01-03", 0))
                .isEqualTo("0");

        assertThat(rows("SELECT n FROM bills ORDER BY n")).isEqualTo("[[0],[3],[10],[40]]");
    }

    @Test
    void rivalsLoseNoChange() {
        createCustomers("counted");
        Threads.inParallel(
                IntStream.range(0, 18).boxed().toList(),
                rival -> cluster.sql(rival % InProcessCluster.NODES, "UPDATE counted SET n = n + 1 WHERE id = 2"));
        assertThat(rows("SELECT sum(n)::INT, count(*) FROM counted")).isEqualTo("[[18,4]]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"partitions = 1", "partitions = 2, version = v"})
    void noUpdateBringsAnErasedRowBack(String options) {
        String table = "erased" + options.length();
        cluster.createTable(0, table + " (id INT PRIMARY KEY, v INT, n INT) WITH (%s)".formatted(options));
        cluster.sql(0, "INSERT INTO %s SELECT range, 0, 0 FROM range(4)".formatted(table));
        String update = "UPDATE %s SET n = n + 1".formatted(table);
        cluster.sql(0, update);
        CompletableFuture<Void> erased = CompletableFuture.runAsync(
                () -> IntStream.range(1, 4)
                        .forEach(id -> cluster.sql(0, "ERASE FROM %s WHERE id = %s".formatted(table, id))),
                Thread::startVirtualThread);
        int sequence = 0;
        while (!erased.isDone()) {
            Map<String, Object> once =
                    Map.of("sql", update, "producer", "p", "sequence", sequence++, "timeout_ms", 120_000);
            InProcessCluster.eventually(() -> cluster.post(1, "/v1/sql", once).status() == 200);
        }
        erased.join();
        assertThat(rows("SELECT id, n FROM " + table)).isEqualTo("[[0,%s]]".formatted(1 + sequence));
    }

    @ParameterizedTest
    @ValueSource(strings = {"erased", "purged"})
    void erasedWaitsForTheFilesOfAFailedCopy(String source) throws IOException {
        String target = "failed_" + source;
        createCustomers(source);
        cluster.createTable(0, target + " (id INT) WITH (partitions = 1)");
        cluster.sql(0, "CREATE TABLE kept_%s AS FROM %s".formatted(source, source));
        assertRefused(
                "INSERT INTO %s REPLACE WHERE false SELECT id FROM %s".formatted(target, source),
                "INVALID_ROW",
                "4 of the 4");
        long id = cluster.send(cluster.request(0, "/v1/tables/" + target))
                .ok()
                .get("table_id")
                .asLong();
        try (StoreClient client = new StoreClient(
                new Settings(Map.of(
                        "store.url", cluster.storeUrl(), "store.access_key", "access", "store.secret_key", "secret")),
                new Metrics())) {
            Supplier<List<?>> files =
                    () -> client.store().list("tables/%016x/data/".formatted(id), "", Deadline.afterMillis(60_000));
            assertThat(files.get()).hasSize(1);

            boolean purges = source.equals("purged");
            String token = cluster.sql(0, purges ? "FROM purged" : "ERASE FROM erased WHERE id = 1")
                    .get("cut")
                    .asText();
            if (purges) {
                cluster.sql(0, "DROP TABLE purged PURGE");
            }
            cluster.post(0, "/v1/wait", Map.of("tokens", List.of(token), "stage", "erased", "timeout_ms", 120_000))
                    .ok();

            assertThat(files.get()).isEmpty();
        }
    }

    @Test
    void aLongInsertHoldsUpNoDeleteAndHasNoDoubtIfCancelled() {
        createCustomers("busy");
        String endless = "INSERT INTO busy (id) SELECT 9 FROM range(1000000000000) WHERE hash(range) = 0";
        CompletableFuture<InProcessCluster.Answer> insert = CompletableFuture.supplyAsync(
                () -> cluster.post(
                        0, "/v1/sql", Map.of("sql", endless, "producer", "p", "sequence", 0, "timeout_ms", 280_000)),
                Thread::startVirtualThread);
        String listed = " FROM system.queries WHERE starts_with(sql, 'INSERT INTO busy (id)')";
        InProcessCluster.eventually(() -> rows("SELECT state" + listed).equals("[[running]]"));

        assertThat(rows("DELETE FROM busy WHERE id = 1")).isEqualTo("1");

        cluster.sql(
                0,
                "CANCEL QUERY '%s'"
                        .formatted(cluster.sql(0, "SELECT query_id" + listed)
                                .at("/rows/0/0")
                                .asText()));
        assertThat(insert.join().text()).contains("not_written");
        assertThat(rows("SELECT error" + listed)).contains("cancel").doesNotContain("unknown");
    }

    @Test
    void anEditIsRefusedWhileTheStoreIsDown() {
        createCustomers("waiting");
        cluster.setStoreFaults("{\"down\": true}");
        try {
            cluster.sql(0, "INSERT INTO waiting (id) VALUES (9)");
            for (String edit : List.of("DELETE FROM waiting WHERE id = 9", "UPDATE waiting SET n = 1")) {
                assertThat(send(edit).error(503, "UNAVAILABLE").toString())
                        .contains("object store cannot be reached", "not_written");
            }
        } finally {
            cluster.healStore();
        }
    }

    private static Connection connect() throws SQLException {
        return DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:%d/tidewater?user=tidewater".formatted(cluster.port(2) + 2));
    }

    @Test
    void aDriversBatchAndBlockCommitAsOne() throws SQLException {
        createCustomers("batched");
        try (Connection connection = connect();
                PreparedStatement update =
                        connection.prepareStatement("UPDATE batched SET n = (n + ?) / 2 WHERE id = ? AND n = 0");
                PreparedStatement replace =
                        connection.prepareStatement("INSERT INTO batched (id, n) REPLACE WHERE id >= ? VALUES (?, ?)");
                Statement statement = connection.createStatement()) {
            assertThat(update.getParameterMetaData().getParameterCount()).isEqualTo(2);
            assertThat(replace.getParameterMetaData().getParameterTypeName(3)).isEqualTo("int8");
            for (int id : new int[] {0, 9, 1}) {
                update.setInt(1, 3);
                update.setInt(2, id);
                update.addBatch();
            }
            assertThat(update.executeBatch()).containsExactly(1, 0, 1);

            connection.setAutoCommit(false);
            assertThat(statement.executeUpdate("UPDATE batched SET n = 99")).isEqualTo(4);
            connection.rollback();
            assertThat(statement.executeUpdate("UPDATE batched SET tariff = 'night' WHERE id = 2"))
                    .isOne();
            assertThat(statement.executeUpdate("DELETE FROM batched WHERE id = 0"))
                    .isOne();
            for (String again : List.of(
                    "UPDATE batched SET n = 5 WHERE id = 2",
                    "UPDATE batched SET n = 5 WHERE id = 0",
                    "UPDATE batched SET n = 5 WHERE tariff = 'night'",
                    "UPDATE batched SET n = (SELECT count(*) FROM batched) WHERE id = 3",
                    "DELETE FROM batched WHERE tariff = 'night'",
                    "DELETE FROM batched WHERE id = 2")) {
                Savepoint before = connection.setSavepoint();
                assertThatThrownBy(() -> statement.executeUpdate(again))
                        .as(again)
                        .hasMessageContaining("commit first");
                connection.rollback(before);
            }
            assertThat(rows("SELECT count(*) FROM batched WHERE tariff = 'day'"))
                    .isEqualTo("[[4]]");
            connection.commit();
            assertThat(rows("SELECT id, tariff, n FROM batched ORDER BY id"))
                    .isEqualTo("[[1,day,1],[2,night,0],[3,day,0]]");

            for (boolean autoCommit : new boolean[] {false, true}) {
                connection.setAutoCommit(autoCommit);
                replace.setInt(1, 2);
                replace.setInt(2, autoCommit ? 7 : 3);
                replace.setObject(3, "8", Types.OTHER);
                assertThat(replace.executeUpdate()).isOne();
                connection.setAutoCommit(true);
                assertThat(rows("SELECT id, n FROM batched ORDER BY id"))
                        .isEqualTo(autoCommit ? "[[1,1],[7,8]]" : "[[1,1],[3,8]]");
            }
            assertThat(statement.executeUpdate("UPDATE batched SET n = n / 3")).isEqualTo(2);
            assertThat(rows("SELECT n FROM batched ORDER BY id")).isEqualTo("[[0],[2]]");
        }
    }

    @Test
    void aBlockWhoseRowsHaveChangedFailsAtItsCommit() throws SQLException {
        createCustomers("raced");
        try (Connection connection = connect();
                Statement statement = connection.createStatement()) {
            connection.setAutoCommit(false);
            for (List<String> race : List.of(
                    List.of("UPDATE raced SET n = n + 10 WHERE id = 1", "UPDATE raced SET n = n + 1 WHERE id = 1"),
                    List.of("UPDATE raced SET n = n + 10 WHERE id = 2", "INSERT INTO raced (id, n) VALUES (2, 2)"),
                    List.of("UPDATE raced SET n = n + 10 WHERE id = 3", "DELETE FROM raced WHERE id = 3"),
                    List.of("DELETE FROM raced WHERE id = 1", "UPDATE raced SET n = n + 1 WHERE id = 1"))) {
                statement.executeUpdate(race.getFirst());
                rows(race.getLast());
                assertThatThrownBy(connection::commit).as("%s", race).hasFieldOrPropertyWithValue("SQLState", "40001");
            }
            statement.executeUpdate("UPDATE raced SET n = 7 WHERE id = 0");
            rows("UPDATE raced SET n = n + 1 WHERE id = 1");
            connection.commit();
        }
        assertThat(rows("SELECT n FROM raced ORDER BY id")).isEqualTo("[[7],[3],[2]]");
    }
}
