package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.client.Producer;
import io.tidewater.client.Query;
import io.tidewater.client.Table;
import io.tidewater.core.Level;
import io.tidewater.core.Token;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.protocol.WriteAck;
import io.tidewater.server.sql.Answer;
import io.tidewater.server.sql.PlainDuck;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Primary keys and DELETE, against a plain DuckDB that is given the live ones among the rows that were acknowledged. */
class CorrectionsTest extends ClientFixture {
    private static final String COLUMNS = "meter BIGINT, day DATE, feeder INTEGER, wh BIGINT, note TEXT, v INTEGER";
    private static final String LOAD =
            "SELECT feeder, day, sum(wh) AS wh, count(*) AS n, max(wh) AS peak FROM %s WHERE wh > 9 GROUP BY 1, 2";

    /** DuckDB has {@code matches} as a macro. */
    private static final List<String> QUERIES = List.of(
            "FROM r",
            "FROM r WHERE meter = 3",
            "SELECT wh FROM r WHERE meter IN (1, 2) AND feeder = 1 AND day >= '2027-01-02'",
            "SELECT count(*) FROM r",
            "SELECT feeder, sum(wh), min(wh) FROM r WHERE day < '2027-01-04' GROUP BY 1",
            "SELECT meter, v FROM r WHERE feeder = 2",
            "SELECT count(*) FROM r WHERE v = 0 AND meter BETWEEN 2 AND 7",
            "SELECT wh FROM r WHERE meter = 3 ORDER BY wh DESC LIMIT 2",
            "SELECT wh FROM r ORDER BY wh LIMIT 5",
            "SELECT count(*) FROM (FROM r WHERE meter = 4 LIMIT 9)",
            "SELECT sum(wh * price) FROM r JOIN (VALUES (0, 2), (1, 3)) p(feeder, price) USING (feeder)",
            "SELECT count(*) FROM r a JOIN r b USING (meter)",
            "FROM load",
            "FROM load WHERE feeder = 1 LIMIT 50",
            "SELECT sum(wh), max(peak) FROM load WHERE day = '2027-01-02'",
            "FROM r WHERE matches(note, 'oil')",
            "SELECT feeder, count(*) FROM r WHERE matches(note, 'fuse') AND wh > 500 GROUP BY 1",
            "SELECT wh FROM r WHERE matches(note, 'oil') ORDER BY wh LIMIT 3");

    private record Written(List<Object> values, int partition, long position) {
        static final Comparator<Written> RANK = Comparator.<Written>comparingInt(row -> (Integer) row.values.getLast())
                .thenComparingInt(Written::partition)
                .thenComparingLong(Written::position);
    }

    /** The definition, with the live rows that it gave at each cut. */
    private static final class Model {
        final List<Written> written = new ArrayList<>();
        final List<Map.Entry<Token, Set<Written>>> cuts = new ArrayList<>();
        private final Set<List<Object>> deletedVersions = new HashSet<>();
        private final Function<Written, Object> key;

        Model(boolean hasKey) {
            key = row -> hasKey ? row.values.subList(0, 2) : row;
        }

        Set<Written> live() {
            return written.stream()
                    .collect(Collectors.toMap(key, row -> row, BinaryOperator.maxBy(Written.RANK)))
                    .values()
                    .stream()
                    .filter(row -> !deletedVersions.contains(List.of(key.apply(row), row.values.getLast())))
                    .collect(Collectors.toSet());
        }

        void delete(String condition, Predicate<List<Object>> isMet) {
            List<Written> marked =
                    live().stream().filter(row -> isMet.test(row.values)).toList();
            assertThat(deleted("DELETE FROM r WHERE " + condition))
                    .isEqualTo(marked.size())
                    .isPositive();
            marked.forEach(row -> deletedVersions.add(List.of(key.apply(row), row.values.getLast())));
        }
    }

    @BeforeAll
    static void start(@TempDir Path directory) throws IOException {
        startCluster(directory, Map.of());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void tablesViewsSearchesAndChangesAgreeWithTheDefinitionAtEveryCut(boolean hasKey) throws SQLException {
        run(
                "DROP TABLE IF EXISTS r PURGE",
                "CREATE TABLE r (%s%s partitions = 3, key = meter, time = day)"
                        .formatted(COLUMNS, hasKey ? ", PRIMARY KEY (day, meter)) WITH (version = v," : ") WITH ("),
                "CREATE MATERIALIZED VIEW load AS " + LOAD.formatted("r"),
                "CREATE SEARCH INDEX notes ON r (note)");
        Random random = new Random(1);
        Model model = new Model(hasKey);
        for (int batch = 0; batch < 12; batch++) {
            model.written.addAll(write(batch, random));
            switch (batch) {
                case 6 ->
                    model.delete(
                            "feeder = 1 AND day < '2027-01-02'",
                            row -> row.get(2).equals(1) && row.get(1).equals(LocalDate.of(2027, 1, 1)));
                case 7 -> model.delete("wh % 3 = 0", row -> (Long) row.get(3) % 3 == 0);
                case 8 ->
                    model.delete(
                            "matches(note, 'oil') AND v = 2",
                            row -> row.get(4).equals("oil leak") && row.get(5).equals(2));
                default -> {}
            }
            if (Set.of(1, 5, 6, 9, 11).contains(batch)) {
                model.cuts.add(Map.entry(cutOf("r"), model.live()));
            }
        }
        try (PlainDuck duck = new PlainDuck()) {
            duck.execute("CREATE MACRO matches(text, word) AS contains(text, word)");
            for (int end = 1; end < model.cuts.size(); end++) {
                Token at = model.cuts.get(end).getKey();
                Token since = model.cuts.get(end - 1).getKey();
                Set<Written> live = model.cuts.get(end).getValue();
                expect(duck, live, Set.of());
                for (String sql : QUERIES) {
                    compare(Query.of(sql).at(at), duck.query(sql));
                }
                expect(duck, live, model.cuts.get(end - 1).getValue());
                for (String sql : QUERIES) {
                    compare(Query.of(sql).since(since).at(at).changes(), duck.query(sql));
                }
                for (String from : List.of(
                        "r",
                        "r WHERE feeder = 1",
                        "r WHERE _sign = -1 AND matches(note, 'oil')",
                        "load",
                        "load WHERE _sign = 1")) {
                    compare(
                            Query.of("SELECT *, _sign FROM " + from)
                                    .since(since)
                                    .at(at)
                                    .changes(),
                            duck.query("FROM signed_" + from));
                }
            }
        }
    }

    /** The first batches are in files. */
    private static List<Written> write(int batch, Random random) {
        Table table = client.table("r");
        List<List<Object>> rows = Stream.generate(() -> List.<Object>of(
                        random.nextLong(10),
                        LocalDate.of(2027, 1, 1 + random.nextInt(5)),
                        random.nextInt(3),
                        random.nextLong(1_000),
                        random.nextBoolean() ? "oil leak" : "blown fuse",
                        random.nextInt(3)))
                .limit(15)
                .toList();
        BatchBuilder builder = table.newBatch();
        rows.forEach(row -> builder.addRow(row.toArray()));
        try (Producer producer = table.producer("head-end-" + batch)) {
            WriteAck ack = producer.send(builder.build()).join();
            if (batch == 6) {
                client.whenReached("durable", List.of(cutOf("r"))).join();
            }
            return IntStream.range(0, rows.size())
                    .mapToObj(
                            row -> new Written(rows.get(row), ack.partition(), ack.position() - rows.size() + 1 + row))
                    .toList();
        }
    }

    private static void expect(PlainDuck duck, Set<Written> now, Set<Written> before) throws SQLException {
        duck.execute("CREATE OR REPLACE TABLE signed_r (%s, _sign INTEGER)".formatted(COLUMNS));
        duck.execute("CREATE OR REPLACE VIEW r AS SELECT * EXCLUDE (_sign) FROM signed_r");
        for (Map.Entry<String, Set<Written>> cut :
                Map.of("later", now, "earlier", before).entrySet()) {
            duck.execute("CREATE OR REPLACE TABLE %s_r (%s)".formatted(cut.getKey(), COLUMNS));
            duck.execute(
                    "CREATE OR REPLACE VIEW %s AS %s".formatted(cut.getKey(), LOAD.formatted(cut.getKey() + "_r")));
            for (Written row : cut.getValue()) {
                duck.insert(cut.getKey() + "_r", row.values);
            }
        }
        duck.execute("CREATE OR REPLACE VIEW signed_load AS SELECT *, 1 AS _sign FROM (FROM later EXCEPT FROM earlier)"
                + " UNION ALL SELECT *, -1 FROM (FROM earlier EXCEPT FROM later)");
        duck.execute("CREATE OR REPLACE VIEW load AS SELECT * EXCLUDE (_sign) FROM signed_load");
        for (Written row : Stream.concat(now.stream(), before.stream()).toList()) {
            if (now.contains(row) != before.contains(row)) {
                duck.insert(
                        "signed_r",
                        Stream.concat(row.values.stream(), Stream.of(now.contains(row) ? 1 : -1))
                                .toList());
            }
        }
    }

    private static void compare(Query query, Answer expected) {
        assertThat(Answer.of(client.query(query)).differenceFrom(expected, false))
                .as(query.sql())
                .isEmpty();
    }

    @Test
    void manyRowsAreResolvedLikeFewAndNoConditionSeesADeadOne() {
        run(
                "CREATE TABLE big (f4 TEXT, f3 INTEGER, text TEXT, v BIGINT, PRIMARY KEY (f4, f3)) WITH (version = v, partitions = 4)",
                "CREATE TABLE prices (f3 INTEGER PRIMARY KEY, price INTEGER) WITH (partitions = 1)",
                "CREATE MATERIALIZED VIEW total AS SELECT sum(TRY_CAST(text AS INTEGER)) AS amount FROM big",
                "CREATE SEARCH INDEX texts ON big (text)",
                "INSERT INTO prices VALUES (0, 100), (1, 100), (0, 1), (1, 2)",
                "INSERT INTO big SELECT 'k' || range // 2, range % 2, 'unread', 0 FROM range(40000)",
                "INSERT INTO big SELECT 'k' || range // 2, range % 2, '1', 2 FROM range(60000)");
        Token first = cutOf("big");
        run("INSERT INTO big SELECT 'k' || range // 2, range % 2, '5', 1 + 2 * (range % 2) FROM range(20000, 70000)");

        assertThat(rows(Query.of("SELECT count(*) FROM big WHERE text::INTEGER = 1")
                        .at(first)))
                .isEqualTo("[[60000]]");
        assertThat(rows("SELECT text, count(*) FROM big GROUP BY 1 ORDER BY 1")).isEqualTo("[[1, 40000], [5, 30000]]");
        assertThat(rows("FROM total")).isEqualTo("[[190000]]");
        assertThat(rows("SELECT sum(text::INTEGER * price) FROM big JOIN prices USING (f3)"))
                .isEqualTo("[[325000]]");
        assertThat(rows("SELECT count(*) FROM big WHERE matches(text, 'unread')"))
                .isEqualTo("[[0]]");
        assertThat(rows("FROM big WHERE text LIKE 'un%' LIMIT 1")).isEqualTo("[]");
        assertThat(client.query("FROM big").toList()).hasSize(70_000);
        assertThat(rows(Query.of(
                                "SELECT _sign, text, count(*) FROM big WHERE text::INTEGER > $1 GROUP BY ALL ORDER BY 1",
                                0)
                        .since(first)
                        .changes()))
                .isEqualTo("[[-1, 1, 20000], [1, 5, 30000]]");
        assertThat(rows(Query.of("SELECT sum(_sign * amount) FROM total")
                        .since(first)
                        .changes()))
                .isEqualTo("[[130000]]");
        assertThat(rows(Query.of("SELECT sum(_sign * price) FROM big JOIN prices USING (f3)")
                        .since(first)
                        .changes()))
                .isEqualTo("[[15000]]");
    }

    @Test
    void aKeyCanHaveAnyExactType() {
        String key = "'%s'::UUID, 'x'::BLOB, true, -1.5, TIMESTAMPTZ '2027-01-01', 'é'".formatted(new UUID(-1, 7));
        run(
                "CREATE TABLE types (a UUID, b BLOB, c BOOLEAN, d DECIMAL(30, 2), e TIMESTAMPTZ, f TEXT, n INTEGER, v TIMESTAMP,"
                        + " PRIMARY KEY (a, b, c, d, e, f)) WITH (version = v, key = a, partitions = 2)",
                "INSERT INTO types VALUES (%1$s, 1, '1970-01-02'), (%1$s, 2, '1969-01-01'), (%2$s, 3, '1960-01-01')"
                        .formatted(key, key.replace("é", "É")));

        assertThat(rows("SELECT n FROM types WHERE n > 0 ORDER BY n")).isEqualTo("[[1], [3]]");
    }

    @Test
    void aStatementThatIsRepeatedTakesNoShortcut() {
        run(
                "CREATE TABLE often (k BIGINT, ts TIMESTAMP, wh BIGINT, PRIMARY KEY (k, ts)) WITH (key = k, time = ts, partitions = 1)",
                "CREATE MATERIALIZED VIEW sums AS SELECT date_trunc('minute', ts) AS minute, k, sum(wh) AS wh FROM often GROUP BY 1, 2");
        LocalDateTime now = LocalDateTime.now(ZoneOffset.UTC).truncatedTo(ChronoUnit.MINUTES);
        for (int wh = 1; wh <= 12; wh++) {
            client.query("INSERT INTO often VALUES (1, $1, $2)", now, wh);
            for (String sql : List.of(
                    "SELECT wh FROM often WHERE k = 1 AND ts >= $1",
                    "SELECT wh FROM often WHERE k = 1 AND ts >= $1 ORDER BY ts DESC LIMIT 3",
                    "SELECT sum(wh) FROM often WHERE ts >= $1",
                    "SELECT wh FROM sums WHERE k = 1 AND minute >= $1")) {
                for (int repeat = 0; repeat < 3; repeat++) {
                    assertThat(rows(Query.of(sql, now))).as(sql).isEqualTo("[[%d]]", wh);
                }
            }
        }
    }

    @Test
    void theKeyOutlivesChangesToItsColumnsAndADrop() {
        run(
                "CREATE TABLE narrow (k INTEGER PRIMARY KEY, wh INTEGER, v INTEGER) WITH (version = v, key = k, partitions = 2)",
                "CREATE MATERIALIZED VIEW narrow_sum AS SELECT sum(wh) FROM narrow",
                "INSERT INTO narrow VALUES (1, 10, 1), (1, 20, 2), (2, 5, 1)");
        Token before = cutOf("narrow");
        run(
                "ALTER TABLE narrow ALTER k TYPE BIGINT",
                "ALTER TABLE narrow ALTER v TYPE BIGINT",
                "ALTER TABLE narrow RENAME wh TO used",
                "ALTER TABLE narrow RENAME v TO wh",
                "DROP TABLE narrow",
                "UNDROP TABLE narrow",
                "INSERT INTO narrow VALUES (1, 30, 4294967296), (4294967298, 1, 9)");

        assertThat(rows(Query.of("SELECT k, wh FROM narrow ORDER BY k").at(before)))
                .isEqualTo("[[1, 20], [2, 5]]");
        assertThat(rows("SELECT k, used FROM narrow ORDER BY k")).isEqualTo("[[1, 30], [2, 5], [4294967298, 1]]");
        assertThat(rows("FROM narrow_sum")).isEqualTo("[[36]]");
    }

    @Test
    void retentionRemovesAKeyWithAllItsVersions() {
        run("CREATE TABLE aging (ts DATE PRIMARY KEY, v INTEGER) WITH (version = v, time = ts, partitions = 2)");
        for (int version : List.of(2, 1)) {
            client.query(Query.of("INSERT INTO aging VALUES (current_date - 40, $1), (current_date - 1, $1)", version)
                    .level(Level.DURABLE));
        }
        Token before = cutOf("aging");
        run("ALTER TABLE aging SET (retention = '30 days')");

        InProcessCluster.eventually(() -> {
            String versions = rows("SELECT v FROM aging");
            assertThat(versions).isIn("[[2], [2]]", "[[2]]");
            return versions.equals("[[2]]");
        });
        assertThatThrownBy(() -> rows(Query.of("FROM aging WHERE v = 2").at(before)))
                .hasMessageContaining("Retention has removed");
        assertThat(rows(Query.of("SELECT v FROM aging WHERE ts > current_date - 9")
                        .at(before)))
                .isEqualTo("[[2]]");
        assertThat(rows(Query.of("FROM aging").since(before).changes())).isEqualTo("[]");
    }

    @Test
    void everyInterfaceMustAskForChanges() throws SQLException {
        run(
                "CREATE TABLE asked (k INTEGER PRIMARY KEY, wh INTEGER) WITH (partitions = 1)",
                "CREATE TABLE ledger (k INTEGER, _sign INTEGER) WITH (partitions = 1)",
                "INSERT INTO asked VALUES (1, 11)");
        Token cut = cutOf("asked");
        run("INSERT INTO asked VALUES (1, 15)");
        String sql = "SELECT sum(_sign * wh) FROM asked";

        for (Query query : List.of(
                Query.of("FROM asked").since(cut), Query.of("FROM asked").follow(Level.REPLICATED))) {
            assertThatThrownBy(() -> rows(query)).hasMessageContaining("ask for 'changes'");
        }
        assertThat(rows(Query.of(sql).since(cut).follow(Level.REPLICATED).changes()))
                .isEqualTo("[[4]]");
        assertThat(rows(Query.of(sql).follow(Level.REPLICATED).changes())).isEqualTo("[[15]]");
        assertThat(cluster.post(1, "/v1/sql", Map.of("sql", sql, "since", cut.toString(), "changes", true))
                        .ok()
                        .get("rows"))
                .hasToString("[[4]]");
        try (Connection connection = DriverManager.getConnection(
                        "jdbc:postgresql://127.0.0.1:%d/tidewater?user=tidewater".formatted(cluster.port(0) + 2));
                Statement statement = connection.createStatement()) {
            try (ResultSet key = connection.getMetaData().getPrimaryKeys(null, "public", "asked")) {
                key.next();
                assertThat(key.getString("COLUMN_NAME")).isEqualTo("k");
            }
            statement.execute("CREATE MATERIALIZED VIEW asked_peak AS SELECT max(wh) AS wh FROM asked");
            statement.execute("SET tidewater.since = '%s'".formatted(cut));
            assertThatThrownBy(() -> statement.execute("SELECT * FROM asked"))
                    .hasMessageContaining("ask for 'changes'");
            statement.execute("SET tidewater.changes = on");
            for (String relation : List.of("asked", "asked_peak")) {
                // PostgreSQL's division of whole numbers: 7 - 5.
                try (ResultSet halves =
                        statement.executeQuery("SELECT sum(_sign * wh / 2), min(_sign / 2) FROM " + relation)) {
                    halves.next();
                    assertThat(List.of(halves.getString(1), halves.getString(2)))
                            .containsExactly("2", "0");
                }
            }
            try (PreparedStatement insert =
                    connection.prepareStatement("INSERT INTO ledger SELECT k, _sign FROM asked WHERE k = ?")) {
                assertThat(insert.getParameterMetaData().getParameterCount()).isOne();
                insert.setInt(1, 1);
                assertThat(insert.executeUpdate()).isEqualTo(2);
            }
        }
        assertThat(rows("SELECT _sign FROM ledger ORDER BY 1")).isEqualTo("[[-1], [1]]");
        assertThatThrownBy(() -> rows(Query.of("FROM ledger").changes()))
                .hasMessageContaining("has a column named _sign");
    }

    @Test
    void theChangesOfATableWithoutAKeyAreItsNewRows() {
        run(
                "CREATE TABLE plain (k INTEGER, note TEXT) WITH (key = k, partitions = 2)",
                "CREATE SEARCH INDEX plain_notes ON plain (note)",
                "CREATE MATERIALIZED VIEW plain_counts AS SELECT k, count(*) AS n FROM plain GROUP BY ALL",
                "INSERT INTO plain VALUES (1, 'oil')");
        Token cut = cutOf("plain");
        run("INSERT INTO plain VALUES (1, 'oil')");

        for (String from : List.of("plain", "plain WHERE k = 1 AND _sign = 1", "plain WHERE matches(note, 'oil')")) {
            assertThat(rows(Query.of("SELECT *, _sign FROM " + from).since(cut).changes()))
                    .isEqualTo("[[1, oil, 1]]");
            assertThat(rows(Query.of("SELECT sum(_sign) FROM " + from).changes()))
                    .isEqualTo("[[2]]");
        }
        assertThat(rows(Query.of("SELECT *, _sign FROM plain_counts").changes()))
                .isEqualTo("[[1, 2, 1]]");
    }

    @Test
    void aDeleteKeepsTheMeaningThatItHadWhateverChangesAfterward() {
        run(
                "CREATE TABLE kept (id INTEGER, text TEXT, share REAL, ts TIMESTAMPTZ) WITH (partitions = 2)",
                "CREATE TABLE leavers (id BIGINT) WITH (partitions = 1)",
                "INSERT INTO leavers VALUES (1), (2), (NULL)",
                "INSERT INTO kept SELECT range, if(range = 3, 'unread', range::TEXT), range / 10, now() FROM range(10)");

        assertThat(deleted("DELETE FROM kept k WHERE k.id IN (FROM leavers) AND ts <= now()"))
                .isEqualTo(2);
        assertThat(deleted("DELETE FROM kept WHERE id NOT IN (FROM leavers) OR id IN (FROM leavers WHERE id > $1)", 5))
                .isZero();
        assertThat(deleted("DELETE FROM kept WHERE text = $1 OR text::INTEGER = $2", "unread", 4))
                .isEqualTo(2);
        assertThat(deleted("DELETE FROM kept WHERE share::TEXT = '0.7' OR id >= ALL (SELECT id FROM kept)"))
                .isEqualTo(2);
        assertThat(rows("SELECT sum(text::INTEGER) FROM kept WHERE text::INTEGER > 0"))
                .isEqualTo("[[19]]");
        run(
                "INSERT INTO leavers VALUES (5)",
                "INSERT INTO kept (id) VALUES (1)",
                "ALTER TABLE kept ALTER share TYPE DOUBLE",
                "ALTER TABLE kept DROP text",
                "ALTER TABLE kept RENAME id TO text");

        assertThat(rows("SELECT text FROM kept ORDER BY 1")).isEqualTo("[[0], [1], [5], [6], [8]]");
        Map.of(
                        "WHERE random() < 2", "random functions",
                        "WHERE EXISTS (FROM leavers WHERE id = text)", "cannot name the columns")
                .forEach((rest, reason) ->
                        assertThatThrownBy(() -> run("ERASE FROM kept " + rest)).hasMessageContaining(reason));
        Map.of(
                        "JOIN leavers ON id = text", "one table and a WHERE",
                        "LIMIT 1", "one table and a WHERE",
                        "USING SAMPLE 1", "one table and a WHERE",
                        "WHERE ('x' || text)::INTEGER = 1", "Could not convert")
                .forEach((rest, reason) -> assertThatThrownBy(() -> run("DELETE FROM kept " + rest))
                        .hasMessageContaining(reason));
        assertThat(deleted("DELETE FROM kept;")).isEqualTo(5);
        assertThat(rows("FROM kept")).isEqualTo("[]");
    }

    @Test
    void aDeleteCountsOnlyAtCutsThatCameAfterIt() {
        run("CREATE TABLE cuts (id INTEGER) WITH (partitions = 1)");
        Token written = Token.parse(
                cluster.sql(0, "INSERT INTO cuts VALUES (1), (2)").get("token").asText());
        Token before = cutOf("cuts");
        Token deleted = Token.parse(
                cluster.sql(1, "DELETE FROM cuts WHERE id = 1").get("token").asText());

        for (Token at : List.of(
                before, written, client.query(Query.of("FROM cuts").at(written)).cut())) {
            assertThat(rows(Query.of("SELECT count(*) FROM cuts").at(at))).isEqualTo("[[2]]");
        }
        assertThat(rows(Query.of("FROM cuts").at(before, deleted))).isEqualTo("[[2]]");
        assertThat(rows(Query.of("FROM cuts")
                        .at(client.table("cuts")
                                .watermarks()
                                .stages()
                                .get("durable")
                                .token())))
                .isEqualTo("[[2]]");
        assertThatThrownBy(() -> rows(Query.of("FROM cuts").after(deleted).at(before)))
                .hasMessageContaining("beyond");
        assertThatThrownBy(() -> rows(Query.of("FROM cuts").since(before))).hasMessageContaining("ask for 'changes'");
        assertThat(rows(Query.of("FROM cuts").since(deleted))).isEqualTo("[]");
        assertThat(cluster.send(cluster.request(0, "/iceberg/v1/namespaces/default/tables/cuts"))
                        .ok()
                        .findValuesAsText("total-position-deletes"))
                .as("the made-up parent, and the snapshot")
                .containsExactly("0", "1");
        Query follow = Query.of("SELECT id, _sign FROM cuts")
                .since(before)
                .follow(Level.DURABLE)
                .changes()
                .timeout(Duration.ofMinutes(5));
        assertThat(CompletableFuture.supplyAsync(() -> rows(follow)))
                .succeedsWithin(Duration.ofSeconds(20))
                .isEqualTo("[[1, -1]]");
    }

    @Test
    void postgresDeletesInItsOwnDialect() throws SQLException {
        run(
                "CREATE TABLE halves (id INTEGER PRIMARY KEY, ts TIMESTAMP) WITH (partitions = 1)",
                "INSERT INTO halves SELECT range, '2027-01-01' FROM range(6)");
        try (Connection connection = DriverManager.getConnection(
                        "jdbc:postgresql://127.0.0.1:%d/tidewater?user=tidewater".formatted(cluster.port(0) + 2));
                PreparedStatement delete = connection.prepareStatement(
                        "DELETE FROM halves WHERE id <> 0 AND 7 / id = ? AND ts = '2027-01-01'")) {
            delete.setInt(1, 1);
            assertThat(delete.executeUpdate()).isEqualTo(2);
            connection.setAutoCommit(false);
            delete.setInt(1, 2);
            assertThat(delete.executeUpdate()).isOne();
            connection.rollback();
        }
        run("INSERT INTO halves VALUES (5, NULL)");

        assertThat(rows("SELECT id FROM halves WHERE id > 2 ORDER BY 1")).isEqualTo("[[3], [5]]");
    }

    @Test
    void aKeyTakesNoNull() {
        run("CREATE TABLE closed (k INTEGER PRIMARY KEY) WITH (partitions = 1)");

        assertThatThrownBy(() -> run("INSERT INTO closed VALUES (NULL)")).hasMessageContaining("NULL");
    }

    private static long deleted(String sql, Object... params) {
        return client.query(sql, params).toList().getFirst().getLong(0);
    }
}
