package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.client.Query;
import io.tidewater.client.QueryResult;
import io.tidewater.client.TidewaterClient;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.server.sql.Answer;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** ERASE and PURGE, against a twin table that never had the rows, and against the bytes in every file of the nodes and the store. */
class ErasureTest {
    private static final List<String> QUERIES = List.of(
            "FROM @",
            "FROM @ WHERE meter = 3",
            "FROM @ WHERE meter IN (2, 3) AND ts >= '2027-01-02'",
            "SELECT count(*), sum(wh) FROM @",
            "SELECT feeder, min(wh) FROM @ WHERE wh > 100 GROUP BY 1",
            "SELECT wh FROM @ ORDER BY wh LIMIT 25",
            "SELECT count(*) FROM @ a JOIN @ b USING (meter)",
            "FROM @_load",
            "SELECT sum(wh) FROM @_load WHERE feeder = 0",
            "FROM @ WHERE matches(note, 'leak')",
            "SELECT feeder, count(*) FROM @ WHERE matches(note, 'leak') GROUP BY 1",
            "SELECT wh FROM @ WHERE matches(note, 'leak') ORDER BY wh LIMIT 9");

    private static Path directory;
    private static InProcessCluster cluster;
    private static TidewaterClient client;

    @BeforeAll
    static void start(@TempDir Path folder) throws IOException {
        directory = folder;
        cluster = new InProcessCluster(
                folder, Map.of("gc.grace", "300ms", "gc.down_node_grace", "300ms", "hot.max_bytes", "64MiB"));
        client = cluster.client().build();
    }

    /** A scrub takes every table's durable rows from the logs, where the next test expects to find its own. */
    @AfterEach
    void finishScrubbing() {
        List<Token> cuts = client.query("SELECT DISTINCT table_name FROM system.partitions").toList().stream()
                .map(row -> cutOf(row.get(0).toString()))
                .toList();
        client.whenReached("erased", cuts).join();
    }

    @AfterAll
    static void stop() {
        client.close();
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void everyReadAtEveryCutIsAsIfTheRowsHadNeverBeenWrittenAndNoFileKeepsThem(boolean hasKey) {
        String table = hasKey ? "keyed" : "plain";
        String twin = table + "_twin";
        String marker = "zq" + table + "mark";
        for (String name : List.of(table, twin)) {
            run(
                    "CREATE TABLE %s (meter BIGINT, ts TIMESTAMP, feeder INTEGER, wh BIGINT, note TEXT, old TEXT, v INTEGER%s partitions = 3, key = meter, time = ts)"
                            .formatted(name, hasKey ? ", PRIMARY KEY (meter, ts)) WITH (version = v," : ") WITH ("),
                    "CREATE MATERIALIZED VIEW %s_load AS SELECT feeder, sum(wh) AS wh, max(note) AS note FROM %<s GROUP BY 1"
                            .formatted(name),
                    "CREATE SEARCH INDEX %s_notes ON %<s (note)".formatted(name));
        }
        String rows =
                "SELECT range %% 10 AS meter, TIMESTAMP '2027-01-01' + to_hours(range // 10), range %% 3, range + %d,"
                        + " if(meter = 3, '" + marker + " leak', 'leak') AS note, note, %<d FROM range(400)";
        IntConsumer write = version -> run(
                "INSERT INTO %s %s".formatted(table, rows.formatted(version)),
                "INSERT INTO %s %s WHERE meter <> 3"
                        .formatted(twin, rows.formatted(version).replace(marker, "")));
        write.accept(1);
        Map<String, Token> early = Map.of(table, cutOf(table), twin, cutOf(twin));
        for (String name : List.of(table, twin)) {
            run("DELETE FROM %s WHERE wh %% 7 = 0 AND %s".formatted(name, hasKey));
        }
        write.accept(2);
        run("ALTER TABLE %s DROP old".formatted(table), "ALTER TABLE %s DROP old".formatted(twin));
        assertThat(new MarkerSearch(marker).filesIn(directory)).anyMatch(file -> file.startsWith("n2/log/"));
        Runnable compare = () -> {
            for (String sql : QUERIES) {
                for (BiFunction<Query, Token, Query> how : List.<BiFunction<Query, Token, Query>>of(
                        (query, _) -> query,
                        (query, cut) -> query.at(cut).withoutErased(),
                        (query, cut) -> query.since(cut).changes().withoutErased())) {
                    Function<String, Answer> answer = name ->
                            Answer.of(client.query(how.apply(Query.of(sql.replace("@", name)), early.get(name))));
                    assertThat(answer.apply(table).differenceFrom(answer.apply(twin), false))
                            .as(sql)
                            .isEmpty();
                }
                assertExpired(Query.of(sql.replace("@", table)).at(early.get(table)));
                assertExpired(Query.of(sql.replace("@", table))
                        .since(early.get(table))
                        .changes());
            }
        };

        String holder = RewriteHolder.start(cluster, table);
        Token erased = erase(80, "ERASE FROM %s WHERE meter = $1".formatted(table), 3);
        compare.run();
        assertThat(waitingFor(erased)).contains("finish query " + holder);
        run("CANCEL QUERY '%s'".formatted(holder));
        client.whenReached("erased", List.of(erased)).join();

        assertThat(new MarkerSearch(marker).filesIn(directory)).isEmpty();
        assertThat(rows("SELECT sql, error FROM system.queries")).doesNotContain(marker);
        compare.run();
    }

    @ParameterizedTest
    @ValueSource(strings = {", PRIMARY KEY (meter)) WITH (", ") WITH (", ") WITH (time = ts,"})
    void aViewSubtractsNoDeadRowThatIsBeingErasedThoughItHasNoTime(String options) {
        String table = "timeless" + options.length();
        run(
                "CREATE TABLE %s (meter BIGINT, wh BIGINT, ts TIMESTAMP%s partitions = 1)".formatted(table, options),
                "CREATE MATERIALIZED VIEW %s_load AS SELECT meter %% 2 AS odd, sum(wh) AS wh FROM %<s GROUP BY 1"
                        .formatted(table),
                "INSERT INTO %s VALUES (1, 1, NULL), (3, 20, NULL), (5, 300, '2027-01-01')".formatted(table),
                "DELETE FROM %s WHERE wh = 1".formatted(table));
        String total = "SELECT wh FROM %s_load".formatted(table);
        String before = rows(total);
        assertThat(before).contains("320");
        client.whenReached("published", List.of(cutOf(table))).join();

        String holder = RewriteHolder.start(cluster, table);
        Token erased = erase(1, "ERASE FROM %s WHERE meter = 1".formatted(table));
        String pending = rows(total);
        run("CANCEL QUERY '%s'".formatted(holder));
        client.whenReached("erased", List.of(erased)).join();

        assertThat(List.of(pending, rows(total))).containsOnly(before);
    }

    @Test
    void aLargeKeyedTableIsResolvedDayByDayWithEachRowOnce() {
        run(
                "CREATE TABLE large (meter INTEGER, day DATE, v INTEGER, PRIMARY KEY (meter, day)) WITH (partitions = 1, time = day, version = v)",
                "CREATE MATERIALIZED VIEW large_total AS SELECT count(*) AS n, sum(v) AS v FROM large");
        for (int day = 1; day <= 2; day++) {
            run("INSERT INTO large SELECT range, DATE '2026-01-0%s', 1 FROM range(1000000)".formatted(day));
            client.whenReached("durable", List.of(cutOf("large"))).join();
        }
        // These rows lie in one file or batch that both days' scans meet.
        run("INSERT INTO large SELECT range // 4, DATE '2025-12-31' + (range % 4)::INTEGER, 2 FROM range(400)");

        String holder = RewriteHolder.start(cluster, "large");
        erase(6, "ERASE FROM large WHERE meter = 7");
        String total = rows("FROM large_total");
        run("CANCEL QUERY '%s'".formatted(holder));

        assertThat(total).isEqualTo("[[%s, %s]]".formatted(2 * 999_999 + 2 * 99, 2 * 999_999 + 6 * 99));
    }

    @Test
    void aNodeThatIsDownHoldsItBackByNameWhileTheOthersAreScrubbed() {
        MarkerSearch marker = new MarkerSearch("zqdownmark");
        run(
                "CREATE TABLE people (name TEXT, n BIGINT) WITH (partitions = 2, key = name)",
                "CREATE TABLE purged (name TEXT) WITH (partitions = 1)",
                "CREATE SEARCH INDEX purged_names ON purged (name)",
                "INSERT INTO purged VALUES ('zqdownmark')",
                "INSERT INTO people SELECT if(range % 2 = 0, 'zqdownmark', 'other') || range, range FROM range(40000)");
        Token ofPurged = cutOf("purged");
        client.whenReached("durable", List.of(cutOf("people"), ofPurged)).join();
        assertThat(marker.filesIn(directory)).anyMatch(file -> file.startsWith("store/"));
        InProcessCluster.eventually(
                () -> !marker.filesIn(directory.resolve("n3/log")).isEmpty());
        cluster.stop(2);
        run("DROP TABLE purged PURGE");
        Token erased = erase(20_000, "ERASE FROM people WHERE name LIKE 'zqdownmark%'");

        InProcessCluster.eventually(() -> marker.filesIn(directory).stream().allMatch(file -> file.startsWith("n3/")));
        assertThat(marker.filesIn(directory)).isNotEmpty();
        assertThat(List.of(waitingFor(erased), waitingFor(ofPurged)))
                .allMatch(text -> text.contains("node n3 to come back"));
        cluster.start(2);
        cluster.awaitServing(2);
        client.whenReached("erased", List.of(erased, ofPurged)).join();

        assertThat(marker.filesIn(directory)).isEmpty();
        assertThat(cluster.sql(2, "SELECT count(*), min(n) FROM people").get("rows"))
                .hasToString("[[20000,1]]");
        assertThat(cluster.send(cluster.request(0, "/iceberg/v1/namespaces/default/tables/people"))
                        .ok()
                        .findValuesAsText("total-records"))
                .containsOnly("20000");
    }

    @Test
    void onlyReadsThatCouldTouchErasedRowsExpireOnEveryInterface() throws SQLException {
        run("CREATE TABLE days (id INTEGER, day DATE) WITH (partitions = 1, time = day)");
        String batch = "{\"id\": 1, \"day\": \"2027-01-01\"}\n{\"id\": 2, \"day\": \"2027-01-02\"}";
        Supplier<JsonNode> write =
                () -> cluster.write(0, "days", "producer=p&sequence=0", batch).ok();
        erase(0, "ERASE FROM days");
        Token empty = cutOf("days");
        Token written = Token.parse(write.get().get("token").asText());
        Token before = cutOf("days");
        erase(0, "ERASE FROM days WHERE id = 9");
        assertThat(rows(Query.of("SELECT count(*) FROM days").at(before))).isEqualTo("[[2]]");

        try (Connection connection = DriverManager.getConnection(
                        "jdbc:postgresql://127.0.0.1:%d/tidewater?user=tidewater".formatted(cluster.port(0) + 2));
                Statement statement = connection.createStatement()) {
            assertThat(statement.executeUpdate("ERASE FROM days WHERE 3 / (id + 2) = 1"))
                    .isOne();
            statement.execute("SET tidewater.at = '%s'".formatted(before));
            assertThatThrownBy(() -> statement.execute("SELECT id FROM days")).hasMessageContaining("without_erased");
            statement.execute("SET tidewater.without_erased = on");
            try (ResultSet ids = statement.executeQuery("SELECT sum(id) FROM days")) {
                ids.next();
                assertThat(ids.getInt(1)).isEqualTo(2);
            }
        }
        assertThat(write.get().get("duplicate").asBoolean()).isTrue();
        Token later = Token.parse(cluster.sql(1, "INSERT INTO days VALUES (1, '2027-01-01')")
                .get("token")
                .asText());

        assertExpired(Query.of("FROM days").at(written));
        assertThat(rows(Query.of("FROM days").at(empty))).isEqualTo("[]");
        assertThat(rows(Query.of("SELECT id FROM days WHERE day > '2027-01-01'").at(before)))
                .isEqualTo("[[2]]");
        assertThat(rows(Query.of("SELECT id FROM days ORDER BY 1").at(later))).isEqualTo("[[1], [2]]");
        assertThat(cluster.post(
                                1,
                                "/v1/sql",
                                Map.of("sql", "SELECT id FROM days", "at", before.toString(), "without_erased", true))
                        .ok()
                        .get("rows"))
                .hasToString("[[2]]");
    }

    @Test
    void aTableWithAPrimaryKeyIsErasedByThatKeyAlone() {
        run(
                "CREATE TABLE owners (id INTEGER PRIMARY KEY, name TEXT) WITH (partitions = 1)",
                "INSERT INTO owners VALUES (1, 'a'), (1, 'b'), (2, 'c')");

        assertThatThrownBy(() -> run("ERASE FROM owners WHERE name = 'b'"))
                .hasMessageContaining("only that key's columns");
        assertThatThrownBy(() -> run("/* why */ erase FROM owners WHERE id = 'zqlogged'"))
                .hasMessageContaining("zqlogged");
        assertThat(rows("SELECT sql, error FROM system.queries"))
                .contains("ERASE ...")
                .doesNotContain("zqlogged");
        erase(2, "ERASE FROM owners WHERE id IN (SELECT id FROM owners WHERE name = 'b')");
        assertThat(rows("FROM owners")).isEqualTo("[[2, c]]");
    }

    @Test
    void manyErasesAndDeletesAtOnceAllTakeEffect() {
        run("CREATE TABLE crowd (id BIGINT) WITH (partitions = 1)", "INSERT INTO crowd FROM range(41)");
        try (ExecutorService callers = Executors.newVirtualThreadPerTaskExecutor()) {
            IntStream.range(0, 40)
                    .mapToObj(id -> CompletableFuture.runAsync(
                            () -> cluster.sql(
                                    id % 3, (id % 4 == 0 ? "DELETE" : "ERASE") + " FROM crowd WHERE id = " + id),
                            callers))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
        assertThat(rows("FROM crowd")).isEqualTo("[[40]]");
    }

    @Test
    void aCopyOfABacklogHoldsItBackUntilItIsDeleted() throws IOException {
        run("CREATE TABLE copied (id BIGINT) WITH (partitions = 1)", "INSERT INTO copied VALUES (1)");
        Token erased;
        try (Closeable _ = holdCopy("n2")) {
            erased = erase(1, "ERASE FROM copied");
            InProcessCluster.eventually(() -> waitingFor(erased).contains("backlog-copies/held"));
        }
        client.whenReached("erased", List.of(erased)).join();
    }

    @Test
    void aNodeThatRestartsIsScrubbedAgainSinceItsDiskMayBeOld() throws IOException {
        run("CREATE TABLE rejoined (id BIGINT) WITH (partitions = 1)", "INSERT INTO rejoined VALUES (1)");
        try (Closeable _ = holdCopy("n1")) {
            Token erased = erase(1, "ERASE FROM rejoined");
            // The first restart may be the committer's, whose successor asks all nodes anyway.
            for (int restart = 0; restart < 2; restart++) {
                InProcessCluster.eventually(
                        () -> waitingFor(erased).endsWith("waiting for node n1 to finish with backlog-copies/held"));
                cluster.stop(1);
                try (Closeable _ = holdCopy("n2")) {
                    cluster.start(1);
                    cluster.awaitServing(1);
                    InProcessCluster.eventually(() -> waitingFor(erased).contains("node n2 to finish with"));
                }
            }
        }
    }

    /**
     * It stands for a copy of a backlog that a read still holds. A real one takes an outage and many megabytes. Nodes delete stray
     * files once after their start, but no folder that has files.
     */
    private static Closeable holdCopy(String node) throws IOException {
        Path copy = directory.resolve(node).resolve("backlog-copies/held");
        Path content = Files.createFile(Files.createDirectories(copy).resolve("rows"));
        return () -> {
            Files.delete(content);
            Files.deleteIfExists(copy);
        };
    }

    @Test
    void noValueInTheConditionOfADeleteOutlastsAnErase() {
        run(
                "CREATE TABLE leavers (id BIGINT, name TEXT) WITH (partitions = 1)",
                "INSERT INTO leavers VALUES (1, 'zqnamed one'), (2, 'zqnamed by a subquery'), (987654321012, '')",
                "INSERT INTO leavers SELECT if(range % 3 = 0, 987654321013, 0), if(range % 3 = 1, 'zqnamed often', '') FROM range(300000)",
                "DELETE FROM leavers WHERE name = 'zqnamed one'",
                "DELETE FROM leavers WHERE name = 'zqnamed often'",
                "DELETE FROM leavers WHERE id = 987654321012",
                "DELETE FROM leavers WHERE id BETWEEN 987654321013 AND 987654321013");
        client.query(
                "DELETE FROM leavers WHERE id IN (SELECT id FROM leavers WHERE name = $1)", "zqnamed by a subquery");
        client.whenReached("erased", List.of(erase(200_003, "ERASE FROM leavers WHERE id > 0 OR name <> ''")))
                .join();
        assertThat(new MarkerSearch("zqnamed").filesIn(directory)).isEmpty();
        assertThat(new MarkerSearch("98765432101").filesIn(directory)).isEmpty();
        assertThat(rows("SELECT count(*) FROM leavers")).isEqualTo("[[100000]]");
    }

    private static String waitingFor(Token token) {
        return cluster.post(
                        0,
                        "/v1/wait",
                        Map.of("tokens", List.of(token.toString()), "stage", "erased", "timeout_ms", 400))
                .error(504, "TIMEOUT")
                .get("message")
                .asText();
    }

    private static void assertExpired(Query query) {
        assertThatThrownBy(() -> rows(query))
                .as(query.sql())
                .isInstanceOfSatisfying(
                        TidewaterException.class,
                        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.CUT_EXPIRED));
    }

    private static Token erase(long expectedRows, String sql, Object... params) {
        var answer = client.query(sql, params).toList().getFirst();
        assertThat(answer.getLong(0)).isEqualTo(expectedRows);
        return Token.parse(answer.get(1).toString());
    }

    private static void run(String... statements) {
        Stream.of(statements).forEach(client::query);
    }

    private static Token cutOf(String table) {
        try (QueryResult result = client.query("SELECT count(*) FROM " + table)) {
            return result.cut();
        }
    }

    private static String rows(String sql) {
        return rows(Query.of(sql));
    }

    private static String rows(Query query) {
        return Answer.of(client.query(query)).rows().toString();
    }
}
