package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.tidewater.client.Query;
import io.tidewater.client.QueryResult;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Outcome;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.core.protocol.WriteAck;
import io.tidewater.server.sql.Answer;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each kind of statement, as a user of a whole cluster sees it. */
class SqlStatementsTest extends ClientFixture {
    private static final String ENDLESS = "SELECT count(*) FROM range(1000000000000000) WHERE hash(range) = 7";

    @BeforeAll
    static void start(@TempDir Path directory) throws IOException {
        startCluster(directory, Map.of());
    }

    @Test
    void aPlainViewIsReadAsItsSelect() {
        rows("CREATE TABLE uses (tariff INTEGER, wh BIGINT) WITH (partitions = 2)");
        rows("CREATE TABLE prices (tariff INTEGER, cents BIGINT) WITH (partitions = 1)");
        rows("INSERT INTO uses VALUES (1, 10), (1, 20), (2, 5)");
        rows("INSERT INTO prices VALUES (1, 3), (2, 7)");
        rows("CREATE VIEW charges AS SELECT tariff, wh * cents AS due FROM uses JOIN prices USING (tariff);");
        rows(
                "CREATE VIEW owed AS SELECT tariff, max(due) AS due FROM charges WHERE now() > DATE '2000-01-01' GROUP BY 1");
        rows("CREATE VIEW IF NOT EXISTS owed AS FROM prices");
        rows("ALTER TABLE uses ADD COLUMN note TEXT");

        assertThat(rows("SELECT o.due FROM public.owed o WHERE tariff = $1", 1)).isEqualTo("[[60]]");
        assertThat(rows("WITH prices AS (SELECT 2 AS tariff, 0 AS cents) SELECT min(due) FROM charges"))
                .isEqualTo("[[30]]");
        assertThat(rows("WITH charges AS (SELECT 4) FROM charges")).isEqualTo("[[4]]");
        assertThat(rows("SELECT column_name FROM system.columns WHERE table_name = 'owed' ORDER BY ordinal"))
                .isEqualTo("[[tariff], [due]]");
        rows("INSERT INTO uses (tariff, wh) FROM owed WHERE tariff = 2");
        assertThat(rows("SELECT due FROM owed WHERE tariff = 2")).isEqualTo("[[245]]");

        for (String sql : List.of(
                "INSERT INTO charges VALUES (1, 1)",
                "CREATE TABLE owed (n INTEGER)",
                "CREATE VIEW bad AS SELECT absent FROM uses",
                "CREATE VIEW bad AS FROM uses WHERE wh = $1",
                "DROP TABLE uses RESTRICT")) {
            failure(ErrorCode.INVALID_SQL, sql);
        }

        rows("DROP TABLE prices");
        assertThat(failure(ErrorCode.NOT_FOUND, "FROM owed")).hasMessageContaining("prices");
        assertThat(rows("SELECT DISTINCT table_name FROM system.columns WHERE table_name IN ('owed', 'uses')"))
                .isEqualTo("[[uses]]");
        rows("DROP VIEW owed");
        failure(ErrorCode.NOT_FOUND, "DESCRIBE owed");
        rows("DROP TABLE uses");
        failure(ErrorCode.NOT_FOUND, "DESCRIBE charges");
    }

    @Test
    void smallIntegersAreStoredAsIntegers() {
        rows("CREATE TABLE phases (phase SMALLINT NOT NULL, tap int2) WITH (partitions = 1)");
        rows("INSERT INTO phases VALUES (3::SMALLINT, -32768)");
        assertThat(rows("SELECT phase, tap, typeof(tap) FROM phases")).hasToString("[[3, -32768, INTEGER]]");
    }

    @Test
    void plainStatementsAreRightWhenTheirRowsAreManyOrTheirSumsHuge() {
        rows("CREATE TABLE plain (k INTEGER, ts TIMESTAMP, n INTEGER, w DECIMAL(38,0)) WITH (key = 'k', time = 'ts')");
        rows("INSERT INTO plain SELECT 1, TIMESTAMP '2026-01-01', range, 1 FROM range(90000)");
        rows("INSERT INTO plain SELECT 2, TIMESTAMP '2026-01-01', range, repeat('9', 37)::DECIMAL(38,0) FROM range(3)");
        String totals = "SELECT count(*), sum(n), sum(w) FROM plain WHERE k = $1 AND ts >= '2026-01-01'";

        assertThat(rows("EXPLAIN " + totals, 1)).contains("finishes without DuckDB");
        assertThat(rows(totals, 1)).isEqualTo("[[90000, 4049955000, 90000]]");
        assertThat(rows(totals, 2)).isEqualTo("[[3, 3, 2%s7]]".formatted("9".repeat(36)));
        assertThat(rows("SELECT k FROM plain WHERE k = 1 LIMIT 2 OFFSET 89999")).isEqualTo("[[1]]");
        assertThat(rows("SELECT n FROM plain WHERE k = 1 ORDER BY n DESC"))
                .isEqualTo(IntStream.range(0, 90_000)
                        .mapToObj(n -> List.of(89_999 - n))
                        .toList()
                        .toString());
    }

    @Test
    void theFirstRowsOfKeysAreFoundWithoutDuckDb() {
        rows("CREATE TABLE ranked (k TEXT, ts TIMESTAMP, n INTEGER) WITH (key = 'k', time = 'ts', partitions = 5)");
        for (int part = 0; part < 6; part++) {
            rows(
                    "INSERT INTO ranked SELECT 'k' || range %% 3, if(range %% 7 = 0, NULL, make_timestamp((hash(range) %% 50)::BIGINT + %d)), range FROM range(%d, %d)"
                            .formatted(20 * part, 100 * part, 100 * part + 100));
        }
        for (String order : List.of(
                "ts DESC, n LIMIT 1", "ts, n DESC LIMIT 5 OFFSET 3", "ts DESC, n LIMIT 390", "n DESC LIMIT 2")) {
            String sql = "SELECT n, ts FROM ranked WHERE %s IN ('k0', 'k2') AND n > 4 ORDER BY " + order;
            assertThat(rows("EXPLAIN ANALYZE " + sql.formatted("k")))
                    .contains("picks its first rows directly", "finishes without DuckDB")
                    .doesNotContainPattern("[1-9] runs of DuckDB");
            assertThat(rows(sql.formatted("k"))).isEqualTo(rows(sql.formatted("lower(k)")));
        }
    }

    @Test
    void statementsThatDifferInTheirLiteralsKeepTheirOwnAnswersAndErrors() {
        rows("CREATE TABLE alike (k INTEGER, t TEXT) WITH (key = 'k')");
        rows("INSERT INTO alike SELECT range, 'it''s ' || range FROM range(9)");
        for (int key = 0; key < 4; key++) {
            assertThat(rows("SELECT t FROM alike WHERE k = %d AND t = 'it''s %1$d'".formatted(key)))
                    .isEqualTo("[[it's %d]]".formatted(key));
            assertThat(rows("SELECT count(*) FROM alike WHERE k < " + key)).isEqualTo("[[%d]]".formatted(key));
        }
        assertThat(rows("SELECT count(*) FROM alike WHERE k < '2.6'")).isEqualTo("[[3]]");
        assertThat(rows("SELECT count(*) FROM alike WHERE k < 99999999999")).isEqualTo("[[9]]");
        assertThatThrownBy(() -> rows("SELECT count(*) FROM alike WHERE k < 'x'"))
                .hasMessageContaining("'x'");
        assertThatThrownBy(() -> rows("SELECT count(*) FROM alike WHERE k < 3", 1))
                .hasMessageContaining("0 parameters");
    }

    @Test
    void everyTypeSurvivesAnInsertOfLiteralsParametersAndASelect() {
        rows("CREATE TABLE typed (a BOOL, b INT, c INT8, d FLOAT4, e DOUBLE PRECISION, f NUMERIC(20, 2), g DATE,"
                + " h TIMESTAMP, i TIMESTAMP WITH TIME ZONE, j VARCHAR(3), k BYTEA, l UUID);");
        String id = "00000000-0000-0001-8000-000000000002";
        rows("INSERT INTO typed VALUES (true, 1, 9223372036854775807, 0.5, 1e300, 12.34, '2026-01-02',"
                + " '2026-01-02T03:04:05.000006', '2026-01-02T03:04:05+02:00', 'it''s', '\\xFF', '" + id + "')");
        rows(
                "INSERT INTO typed VALUES ($1, $2, $3, $4, $5, $6, $7, $8, $9, $10, $11, $12)",
                true,
                1,
                Long.MAX_VALUE,
                0.5,
                1e300,
                new BigDecimal("12.34"),
                "2026-01-02",
                "2026-01-02T03:04:05.000006",
                "2026-01-02T01:04:05Z",
                "it's",
                new byte[] {-1},
                id);
        rows("INSERT INTO typed SELECT * FROM typed");

        assertThat(rows("SELECT *, count(*) FROM typed GROUP BY ALL"))
                .isEqualTo(
                        "[[true, 1, 9223372036854775807, 0.5, 1.0E300, 12.34, 2026-01-02, 2026-01-02T03:04:05.000006,"
                                + " 2026-01-02T01:04:05Z, it's, ff, " + id + ", 4]]");
    }

    @Test
    void aLiteralIsStoredAsDuckDbWouldConvertIt() {
        rows(
                "CREATE TABLE twice (n INTEGER, a BIGINT, b DECIMAL(6,2), c DOUBLE, d REAL, e DATE, f TIMESTAMPTZ, g TEXT)");
        List<String> tuples = List.of(
                "-9223372036854775808, -1.5, 0.1, 0.1, DATE '1969-12-31', '1969-12-31 23:59:59.5', ''",
                "1e3, 1e-2, -1e-320, 16777217, '2026-01-02T23:00:00Z', '2026-01-02T03:04', 'é''\\n'",
                "2.5, 1.005, '1.5', true, '2026-1-2', TIMESTAMP '2026-01-02', 7",
                "1_000, 7., NULL, -0.0, NULL, '2026-01-02 03:04:05+01', true");
        for (int n = 0; n < tuples.size(); n++) {
            rows("INSERT INTO twice VALUES (%d, %s)".formatted(n, tuples.get(n)));
            rows("INSERT INTO twice SELECT %d, %s".formatted(n, tuples.get(n)));
        }
        assertThat(rows("SELECT count(*) FROM (SELECT DISTINCT * FROM twice)")).isEqualTo("[[4]]");
    }

    @Test
    void parametersWorkInEveryClause() {
        rows("CREATE TABLE given (ts TIMESTAMP, n INTEGER) WITH (time = 'ts')");
        rows("INSERT INTO given SELECT TIMESTAMP '2026-01-01' + INTERVAL (range) HOUR, range FROM range($1)", 10);

        assertThat(rows(
                        "SELECT n + $1 FROM given WHERE $2 IS NULL OR n = $2 ORDER BY n LIMIT $3 OFFSET $1",
                        1,
                        null,
                        2))
                .isEqualTo("[[2], [3]]");
        assertThat(rows(
                        "SELECT count(*) FROM given WHERE ts >= $1::TIMESTAMP - $2::INTERVAL",
                        "2026-01-01T09:00:00Z",
                        "2 hours"))
                .isEqualTo("[[3]]");
        assertThat(rows("SELECT date_trunc($1, ts), sum(n) FROM given GROUP BY 1 HAVING sum(n) > $2", "day", 44))
                .isEqualTo("[[2026-01-01T00:00, 45]]");
    }

    @Test
    void oneBadValueRefusesTheWholeInsertAndIsNamed() {
        rows("CREATE TABLE strict (id INTEGER NOT NULL, ts TIMESTAMP)");

        TidewaterException badTime = failure(ErrorCode.INVALID_ROW, "INSERT INTO strict VALUES (1, NULL), (2, 'noon')");
        assertThat(badTime).hasMessageContaining("Row 2").hasMessageContaining("ts");
        assertThat(badTime.problem().outcome()).isEqualTo(Outcome.NOT_WRITTEN);
        assertThat(failure(ErrorCode.INVALID_ROW, "INSERT INTO strict (id) SELECT 2147480000 + range FROM range(9000)"))
                .hasMessageContaining("Row 3649");
        assertThat(failure(ErrorCode.INVALID_ROW, "INSERT INTO strict (ts) VALUES (now())"))
                .hasMessageContaining("id");
        failure(ErrorCode.INVALID_ROW, "INSERT INTO strict VALUES (NULL, NULL)");
        failure(ErrorCode.INVALID_SQL, "INSERT INTO strict VALUES (1)");
        failure(ErrorCode.INVALID_SQL, "INSERT INTO strict (id, id) VALUES (1, 2)");
        failure(ErrorCode.INVALID_ROW, "INSERT INTO strict (id) SELECT nullif(range, 9999999) FROM range(10000000)");
        rows("INSERT INTO strict SELECT * FROM strict");
        assertThat(rows("SELECT count(*) FROM strict")).isEqualTo("[[0]]");
    }

    @Test
    void positionsAreHiddenFromStarsAlone() {
        rows("CREATE TABLE placed (a INTEGER, b TEXT)");
        WriteAck ack = client.query("INSERT INTO placed (b, a) VALUES ('x', 1), ('y', 2)")
                .write()
                .orElseThrow();

        assertThat(rows("SELECT _partition, _position, * FROM placed ORDER BY _position DESC LIMIT 1"))
                .isEqualTo("[[%d, %d, 2, y]]".formatted(ack.partition(), ack.position()));
        assertThat(rows("SELECT * FROM placed WHERE _position < $1", ack.position()))
                .isEqualTo("[[1, x]]");
        assertThat(rows("SELECT q.* FROM placed p JOIN placed q ON p._position + 1 = q._position"))
                .isEqualTo("[[2, y]]");
        assertThat(rows("SELECT * FROM placed p JOIN placed q USING (_position) WHERE p.a = 1"))
                .isEqualTo("[[1, x, 1, x]]");
        assertThat(rows("SELECT * EXCLUDE (b) FROM (SELECT *, _partition FROM placed) ORDER BY ALL LIMIT 1"))
                .isEqualTo("[[1, %d]]".formatted(ack.partition()));
    }

    @Test
    void aCutIsReadUnderItsOwnSchemaAfterTheTableHasChanged() {
        rows("CREATE TABLE evolving (id INTEGER, old TEXT, gone REAL)");
        Token first = client.query("INSERT INTO evolving VALUES (1, 'a', 1.5)")
                .write()
                .orElseThrow()
                .token();
        client.whenReached("durable", List.of(first)).join();
        rows("INSERT INTO evolving VALUES (2, 'b', 2.5)");
        Token cut = client.query("SELECT * FROM evolving").cut();

        rows("ALTER TABLE evolving RENAME COLUMN old TO fresh");
        rows("ALTER TABLE evolving DROP COLUMN gone");
        rows("ALTER TABLE evolving ADD COLUMN gone TEXT");
        rows("ALTER TABLE evolving ALTER id TYPE BIGINT");
        rows("ALTER TABLE evolving RENAME TO evolved");
        rows("INSERT INTO evolved VALUES (5000000000, 'c', 'back')");

        assertThat(rows("FROM evolved ORDER BY id")).isEqualTo("[[1, a, null], [2, b, null], [5000000000, c, back]]");
        Answer then =
                Answer.of(client.query(Query.of("FROM evolved ORDER BY id").at(cut)));
        assertThat(then.names()).containsExactly("id", "old", "gone");
        assertThat(then.rows()).hasToString("[[1, a, 1.5], [2, b, 2.5]]");
        assertThat(failure(ErrorCode.NOT_FOUND, "FROM evolving")).hasMessageContaining("evolving");
    }

    @Test
    void viewsAndIndexesProtectTheirColumnsAndSurviveRenames() {
        rows("CREATE TABLE notes (ts TIMESTAMP, feeder INTEGER, note TEXT, spare INTEGER) WITH (time = 'ts')");
        rows("CREATE MATERIALIZED VIEW per_feeder AS SELECT notes.feeder, count(*) AS n FROM notes GROUP BY 1;");
        rows("CREATE SEARCH INDEX note_text ON notes (note)");
        rows("INSERT INTO notes (feeder, note) VALUES (1, 'Oil leak'), (1, 'dry'), (2, 'oil'), (2, NULL)");

        assertThat(failure(ErrorCode.INVALID_SQL, "ALTER TABLE notes DROP feeder"))
                .hasMessageContaining("per_feeder");
        assertThat(failure(ErrorCode.INVALID_SQL, "ALTER TABLE notes ALTER feeder TYPE BIGINT"))
                .hasMessageContaining("per_feeder");
        assertThat(failure(ErrorCode.INVALID_SQL, "ALTER TABLE notes DROP note"))
                .hasMessageContaining("note_text");
        failure(ErrorCode.INVALID_SQL, "ALTER TABLE notes DROP ts");
        failure(ErrorCode.INVALID_SQL, "CREATE TABLE per_feeder (a INT)");
        failure(ErrorCode.INVALID_SQL, "DROP TABLE per_feeder");
        failure(ErrorCode.INVALID_SQL, "DROP TABLE notes RESTRICT");
        failure(ErrorCode.INVALID_SQL, "INSERT INTO per_feeder VALUES (1, 1)");
        rows("ALTER TABLE notes DROP spare");
        rows("ALTER TABLE notes RENAME feeder TO line");
        rows("ALTER TABLE notes RENAME note TO body");
        rows("INSERT INTO notes (line, body) VALUES (2, 'more oil')");

        assertThat(rows("FROM per_feeder ORDER BY 1")).isEqualTo("[[1, 2], [2, 3]]");
        assertThat(rows("SELECT count(*) FROM notes WHERE matches(body, $1) AND line = 2", "OIL"))
                .isEqualTo("[[2]]");
        assertThat(rows("SELECT body FROM notes WHERE NOT matches(body, 'oil')"))
                .isEqualTo("[[dry]]");
        assertThat(rows("SELECT count(*) FROM notes WHERE matches(body, $1)", (Object) null))
                .isEqualTo("[[0]]");
        assertThat(rows("EXPLAIN SELECT line FROM notes WHERE matches(body, 'oil')"))
                .contains("index note_text");
        assertThat(rows("SELECT name, kind, time_column FROM system.tables WHERE table_name = 'notes'"))
                .isEqualTo("[[note_text, index, ts], [notes, table, ts], [per_feeder, view, ts]]");
        assertThat(rows("DESCRIBE per_feeder")).isEqualTo("[[feeder, INTEGER, true], [n, BIGINT, true]]");

        rows("DROP SEARCH INDEX note_text");
        rows("DROP TABLE notes");
        rows("DROP MATERIALIZED VIEW IF EXISTS per_feeder");
        assertThat(rows("SHOW TABLES")).doesNotContain("note", "per_feeder");
    }

    @Test
    void racingDefinitionsAllTakeEffect() {
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            IntStream.range(0, 6)
                    .mapToObj(number -> CompletableFuture.runAsync(
                            () -> {
                                cluster.sql(number % 3, "CREATE TABLE IF NOT EXISTS raced (id INT)");
                                cluster.sql(number % 3, "ALTER TABLE raced ADD c" + number + " INT");
                            },
                            threads))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
        assertThat(rows("SELECT count(*) FROM system.columns WHERE table_name = 'raced'"))
                .isEqualTo("[[7]]");
    }

    @Test
    void usersTextStaysText() {
        String column = "\"a\"\"; DROP TABLE odd; --$1\"";
        String value = "'); DROP TABLE odd; -- $2 \\ \0 é";
        rows("CREATE TABLE odd (" + column + " TEXT, \"select\" INT)");
        rows("INSERT INTO odd VALUES ($1, 1)", value);

        assertThat(rows(
                        "SELECT max(%s), $2 = $1, sum(\"select\") FROM odd WHERE %s = $2".formatted(column, column),
                        value,
                        value))
                .isEqualTo("[[" + value + ", true, 1]]");
    }

    @Test
    void explainShowsWhatIsSkippedAndWhatEachTierCost() {
        rows("CREATE TABLE timed (id UUID, ts TIMESTAMP, wh BIGINT) WITH (time = 'ts', key = 'id')");
        String id = "80000000-0000-0000-0000-00000000000a";
        Token old = client.query("INSERT INTO timed VALUES ($1, '2020-01-01', 1)", id)
                .write()
                .orElseThrow()
                .token();
        client.whenReached("durable", List.of(old)).join();
        rows("INSERT INTO timed VALUES ($1, now(), 2)", id);

        String recent = "SELECT sum(wh) FROM timed WHERE ts > now() - INTERVAL 5 HOUR";
        assertThat(rows(recent)).isEqualTo("[[2]]");
        assertThat(rows("EXPLAIN ANALYZE " + recent))
                .contains("partial aggregate", "prunes by: ts >= 20", "hot tier:", "Result: 1 rows");
        String wrapped = "WITH mine AS (SELECT * FROM timed) SELECT sum(wh) FROM mine WHERE id = $1 AND ts < $2";
        assertThat(rows(wrapped, id, "2021-01-01T00:00:00Z")).isEqualTo("[[1]]");
        assertThat(rows("EXPLAIN " + wrapped, id, "2021-01-01T00:00:00Z"))
                .contains("prunes by: id in (" + id + ")", "prunes by: ts <= 2020-12-31T23:59:59.999999Z");
    }

    @Test
    void aJoinIsStillRightWhenItsSmallTableIsTooWideToBroadcast() {
        rows("CREATE TABLE many (k BIGINT)");
        rows("CREATE TABLE wide (k BIGINT, body TEXT)");
        rows("INSERT INTO many SELECT range % 1000 FROM range(150000)");
        rows("INSERT INTO wide SELECT range, repeat('x', 12000) FROM range(1000)");
        String join = "SELECT sum(length(body)) FROM many JOIN wide USING (k)";

        assertThat(rows("EXPLAIN " + join)).contains("broadcast join");
        assertThat(rows("EXPLAIN ANALYZE " + join)).doesNotContain("broadcast join");
        assertThat(rows(join)).isEqualTo("[[1800000000]]");
    }

    @Test
    void aQueryEndsAtItsDeadlineOrWhenAnotherNodeCancelsIt() {
        Query hurried = Query.of(ENDLESS).timeout(Duration.ofMillis(300));
        assertThat(catchThrowableOfType(
                                TidewaterException.class,
                                () -> client.query(hurried).toList())
                        .code())
                .isEqualTo(ErrorCode.TIMEOUT);

        CompletableFuture<InProcessCluster.Answer> doomed = CompletableFuture.supplyAsync(
                () -> cluster.post(0, "/v1/sql", Map.of("sql", ENDLESS + " -- doomed", "timeout_ms", 600_000)),
                task -> new Thread(task).start());
        String find = "SELECT query_id FROM system.queries WHERE state = 'running' AND ends_with(sql, 'doomed')";
        InProcessCluster.eventually(() -> !cluster.sql(1, find).get("rows").isEmpty());
        cluster.sql(
                2,
                "CANCEL QUERY '%s'"
                        .formatted(cluster.sql(1, find).at("/rows/0/0").asText()));

        assertThat(doomed.join().text()).contains("cancelled");
        assertThat(cluster.sql(1, find).get("rows")).isEmpty();
    }

    @Test
    void anEndlessResultStreams() {
        try (QueryResult endless = client.query("FROM range(1000000000000000)")) {
            assertThat(endless.nextBatch().rowCount()).isPositive();
        }
    }

    private static TidewaterException failure(ErrorCode code, String sql) {
        TidewaterException failure = catchThrowableOfType(TidewaterException.class, () -> rows(sql));
        assertThat(failure).as(sql).isNotNull();
        assertThat(failure.code()).as(failure.getMessage()).isEqualTo(code);
        return failure;
    }
}
