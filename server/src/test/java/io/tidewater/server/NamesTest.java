package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.client.TidewaterClient;
import io.tidewater.server.sql.Answer;
import io.tidewater.server.sql.PlainDuck;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A name means what it does to one DuckDB, whatever else has that name, or the statement is refused. */
class NamesTest {
    private static InProcessCluster cluster;
    private static TidewaterClient client;
    private static PlainDuck plain;

    @BeforeAll
    static void start(@TempDir Path directory) throws IOException, SQLException {
        cluster = new InProcessCluster(directory, Map.of("query.small_table_rows", "10"));
        client = cluster.client().build();
        plain = new PlainDuck();
        both(
                "CREATE TABLE readings (meter INTEGER, region INTEGER, day INTEGER, wh INTEGER, \"ZÄHLER\" INTEGER) WITH (partitions = 1)",
                "CREATE TABLE meters (meter INTEGER, region INTEGER, day INTEGER, \"zähler\" INTEGER) WITH (partitions = 1)",
                "CREATE TABLE tariffs (region INTEGER, price INTEGER) WITH (partitions = 1)",
                "INSERT INTO readings SELECT range % 3, range % 2, range // 3, range, range % 3 FROM range(30)",
                "INSERT INTO meters VALUES (0, 2, 9, 1), (1, 1, 5, 2), (2, 2, 1, 0)",
                "INSERT INTO tariffs VALUES (1, 3), (1, 4), (2, 7)",
                "CREATE VIEW last_reading AS SELECT *, row_number() OVER (PARTITION BY meter ORDER BY day DESC) AS rn FROM readings QUALIFY rn = 1",
                "CREATE VIEW last_tariff AS SELECT *, row_number() OVER (PARTITION BY region ORDER BY price DESC) AS rn FROM tariffs QUALIFY rn = 1",
                "CREATE VIEW usage AS SELECT meter, day, wh FROM readings",
                "CREATE VIEW over_tariff AS SELECT * FROM last_tariff");
        rows("CREATE VIEW first_meter AS SELECT meter FROM readings ORDER BY _partition, _position LIMIT 1");
        plain.execute("CREATE VIEW first_meter AS SELECT meter FROM readings ORDER BY wh LIMIT 1");
    }

    @AfterAll
    static void stop() throws SQLException {
        client.close();
        cluster.close();
        plain.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT meter, wh * price FROM last_reading JOIN last_tariff USING (region)",
                "SELECT meter, price FROM last_reading JOIN (FROM over_tariff) USING (region)",
                "SELECT meter, (WITH t AS (FROM over_tariff) SELECT count(*) FROM t) AS n FROM last_reading",
                "SELECT r.day AS read_on, m.day, sum(wh) FROM readings r JOIN meters m USING (meter) GROUP BY ALL ORDER BY day, 1 LIMIT 3",
                "SELECT DISTINCT r.day AS read_on, m.day FROM readings r JOIN meters m USING (meter) ORDER BY day, 1 LIMIT 3",
                "SELECT sum(wh) FROM readings r, meters m JOIN tariffs t USING (region) WHERE r.meter = m.meter AND region = 2",
                "SELECT region, count(*) FROM readings r, meters m NATURAL JOIN tariffs t GROUP BY region",
                "SELECT wh FROM readings r JOIN meters m USING (meter) WHERE \"zähler\" = 2",
                "SELECT wh, -wh AS \"zähler\" FROM readings ORDER BY \"ZÄHLER\", wh LIMIT 2",
                "WITH \"é\" AS (SELECT 1 AS x), \"É\" AS (SELECT 2 AS x) FROM \"é\"",
                "SELECT wh, price FROM readings t, tariffs t WHERE wh = 1 AND price = 3",
                "SELECT main.readings.wh FROM main.readings WHERE main.readings.meter = 1",
                "PIVOT (SELECT meter, chr(97 + region) AS phase, wh FROM readings) ON phase IN (a, b) USING sum(wh)",
                "PIVOT (SELECT meter, 'a' AS x, 'b' AS y, wh FROM readings) ON (x, y) IN ((a, b)) USING sum(wh)",
                "SELECT min(wh) FROM readings UNION ALL SELECT max(price) FROM tariffs ORDER BY min(wh) DESC LIMIT 1",
                "SELECT day FROM readings r GROUP BY day UNION ALL SELECT price FROM tariffs ORDER BY r.day LIMIT 2",
                "SELECT day + 1 FROM readings GROUP BY day UNION ALL SELECT price FROM tariffs ORDER BY day + 1 LIMIT 2"
            })
    void aNameThatOthersHaveToo(String sql) throws SQLException {
        assertSame(sql, sql);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT (SELECT sum(wh) FROM usage WHERE day > 7) AS n",
                "SELECT (SELECT sum(wh) FROM usage u WHERE day > 7 AND u.meter = m.meter AND region = 2) AS n FROM meters m",
                "SELECT meter, n FROM meters JOIN (SELECT meter, sum(wh) AS n FROM usage WHERE day > 7 GROUP BY meter) USING (meter)"
            })
    void aConditionReachesAPlainViewInASubquery(String sql) throws SQLException {
        assertSame(sql, sql);
        assertThat(Answer.of(client.query("EXPLAIN " + sql)).rows().toString()).contains("prunes by: day");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT to_json(r)::TEXT AS x FROM readings r ORDER BY %s LIMIT 2",
                "SELECT (SELECT r::TEXT) AS x FROM readings r ORDER BY %s LIMIT 2",
                "SELECT to_json(r)::TEXT AS r FROM readings r ORDER BY %s LIMIT 2",
                "SELECT -wh AS r, r::TEXT FROM readings r WHERE %s >= 0 ORDER BY r LIMIT 2",
                "SELECT sum(wh) AS r, max(r)::TEXT FROM readings r WHERE %s >= 0 GROUP BY meter HAVING r > 140",
                "SELECT price::TEXT, (SELECT max(price) FROM tariffs) FROM readings price ORDER BY %s LIMIT 2",
                "SELECT day::TEXT FROM readings day ORDER BY %s LIMIT 2",
                "SELECT list_transform([wh], lambda r: r + 1)[1], r::TEXT FROM readings r ORDER BY %s LIMIT 2",
                "WITH c AS (SELECT 7 AS r) FROM (SELECT r::TEXT FROM readings r, c ORDER BY %s LIMIT 2)",
                "SELECT s.r FROM readings r, LATERAL (SELECT x AS r FROM (SELECT r::TEXT AS x)) s ORDER BY %s LIMIT 2",
                "SELECT COLUMNS('^[^m]') FROM readings ORDER BY %s LIMIT 2",
                "SELECT COLUMNS('^m(.*)') AS '\\1' FROM readings ORDER BY %s LIMIT 2",
                "SELECT COLUMNS(lambda c: c <> 'day') FROM readings ORDER BY %s LIMIT 2",
                "SELECT max(COLUMNS('[a-z]')) FROM readings r JOIN tariffs USING (region) WHERE r.%s >= 0",
                "SELECT * LIKE '%%i%%' FROM readings ORDER BY %s LIMIT 2",
                "SELECT s.* FROM readings t, LATERAL (SELECT t.*) s ORDER BY t.%s LIMIT 2",
                "SELECT #2 FROM readings ORDER BY %s LIMIT 2",
                "SELECT * FROM readings PIVOT (sum(wh) FOR day IN (1, 2)) WHERE meter IN (FROM first_meter)",
                "SELECT * FROM readings UNPIVOT (v FOR k IN (wh, day)) WHERE meter = (SELECT meter FROM readings ORDER BY %s LIMIT 1)",
                "SELECT k, v FROM readings UNPIVOT (v FOR k IN (region, day)) ORDER BY %s, k LIMIT 3"
            })
    void hiddenColumnsStayHidden(String sql) throws SQLException {
        assertSame(sql.formatted("_position"), sql.formatted("wh"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT #6 FROM readings r, tariffs ORDER BY r._position",
                "SELECT * FROM readings UNPIVOT (v FOR k IN (wh, day)) ORDER BY _position",
                "SELECT COLUMNS('(.*)') AS 'my_\\1' FROM readings ORDER BY _position"
            })
    void hiddenColumnsThatCannotStayHiddenAreRefused(String sql) {
        assertThatThrownBy(() -> rows(sql)).hasMessageContaining("select them in a subquery");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT localtime FROM (SELECT unnest({'localtime': wh}) FROM readings)",
                "SELECT (SELECT localtime) FROM (SELECT COLUMNS('wh') AS 'local\\1', unnest({'localtime': wh}) FROM readings)",
                "SELECT localtime FROM readings UNPIVOT (localtime FOR kind IN (wh))",
                "SELECT unnest({'localtime': wh}) FROM readings ORDER BY localtime"
            })
    void aMadeColumnIsNotReplacedByTheClock(String sql) {
        assertThatThrownBy(() -> rows(sql)).hasMessageContaining("the column or the clock");
        assertThat(rows("SELECT current_date + x > DATE '2026-01-01' FROM unnest([1]) t(x)"))
                .isEqualTo("[[true]]");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "COLUMNS(*) <> 1",
                "COLUMNS('^[dr]') > 0 AND wh < 20",
                "COLUMNS(* EXCLUDE (wh) REPLACE (2 * day AS day)) < 7 OR wh = 29",
                "greatest(*COLUMNS(['day', 'region'])) > 1",
                "#3 > 4"
            })
    void aStarInAMaterializedViewsWhereMeansTheTablesColumns(String where) throws SQLException {
        String select = "SELECT meter, sum(wh) AS total FROM readings WHERE " + where + " GROUP BY meter";
        rows("CREATE MATERIALIZED VIEW starred AS " + select);
        try {
            assertSame("FROM starred", select);
        } finally {
            rows("DROP MATERIALIZED VIEW starred");
        }
    }

    @Test
    void aPlainViewFailsWhileItsColumnIsGone() {
        rows("CREATE TABLE bills (price INTEGER)");
        rows("CREATE VIEW dues AS SELECT price AS due FROM bills");
        rows("ALTER TABLE bills RENAME COLUMN price TO cents");
        assertThatThrownBy(() -> rows("SELECT due FROM tariffs, dues")).hasMessageContaining("price");
    }

    @Test
    void aPlainViewBelongsToTheFirstTableOfItsFrom() {
        rows("CREATE VIEW own_1 AS SELECT * FROM meters WHERE region IN (SELECT region FROM tariffs)");
        rows("CREATE VIEW own_2 AS SELECT * FROM meters JOIN (FROM tariffs) USING (region)");
        rows("CREATE VIEW own_3 AS SELECT * FROM (FROM meters) JOIN tariffs USING (region)");
        assertThat(rows("SELECT #3, count(*) FROM system.tables WHERE #1 LIKE 'own%' GROUP BY ALL"))
                .isEqualTo("[[meters, 3]]");
    }

    @Test
    void anInsertTellsADotlessLetterFromItsTwin() {
        rows("CREATE TABLE turns (sıra INTEGER, sira INTEGER)");
        rows("INSERT INTO turns (sira) VALUES (1)");
        assertThat(rows("FROM turns")).isEqualTo("[[null, 1]]");
    }

    @Test
    void aSharedPlanEndsWithItsColumnsTypes() throws SQLException {
        String lookup = "SELECT meter FROM lookups WHERE meter = 1 AND taken >= '2027-01-05 1%d:00'";
        for (String type : List.of("TIMESTAMP", "DATE")) {
            both(
                    "CREATE TABLE lookups (meter INTEGER, taken " + type + ") WITH (key = 'meter')",
                    "INSERT INTO lookups VALUES (1, '2027-01-05')");
            for (int hour = 0; hour < 9; hour++) {
                assertSame(lookup.formatted(hour), lookup.formatted(hour));
            }
            both("DROP TABLE lookups");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "(1, 1) -- north\r, (2, 2) -- south\r, (3, 3)",
                "(1, 1) /* a /* b */ , (2, 2) -- */ , (3, 3)",
                "(1.2345678901234567e18, 1.2345678901234567e18)"
            })
    void aPlainInsertStoresWhatDuckDbDoes(String values) throws SQLException {
        both(
                "DROP TABLE IF EXISTS inserted",
                "CREATE TABLE inserted (a BIGINT, b DECIMAL(20,0))",
                "INSERT INTO inserted VALUES " + values);
        assertSame("FROM inserted", "FROM inserted");
        assertThatThrownBy(() -> rows("INSERT INTO inserted VALUES (1, 1) /* , (2, 2)"))
                .hasMessageContaining("unterminated");
    }

    @Test
    void jsonsNullIsInsertedAsNull() {
        rows("CREATE TABLE volts (v INTEGER)");
        rows("INSERT INTO volts SELECT unnest(['230', 'null'])::JSON");
        assertThatThrownBy(() -> rows("INSERT INTO volts SELECT '\"high\"'::JSON"))
                .hasMessageContaining("not a valid");
        assertThat(rows("FROM volts ORDER BY v")).isEqualTo("[[230], [null]]");
    }

    @Test
    void zerosHaveNoSignInListsOrOnASideOfAUnion() {
        rows("CREATE TABLE zeros (x FLOAT(53))");
        rows("INSERT INTO zeros VALUES ('-0.0')");
        for (String sql : List.of(
                "SELECT min(x) OVER () FROM zeros UNION ALL SELECT x FROM zeros WHERE false",
                "SELECT #1[1] FROM (SELECT min(x, 1) FROM zeros)",
                "SELECT #1[1] FROM (SELECT DISTINCT [x] FROM zeros)")) {
            assertThat(rows(sql)).as(sql).isEqualTo("[[0.0]]");
        }
    }

    /** Which of two equal zeros is kept would depend on where the rows lie. */
    @Test
    void zerosHaveNoSignInStructsMapsOrCorrelatedSubqueries() {
        rows("CREATE TABLE signed (k INTEGER, x DOUBLE)");
        rows("INSERT INTO signed VALUES (1, '-0.0')");
        for (String sql : List.of(
                "SELECT s.x FROM (SELECT DISTINCT {'x': x} AS s FROM signed)",
                "SELECT s.l[1][2] FROM (SELECT DISTINCT {'a, \"b': k, 'l': [(k, x)]} AS s FROM signed)",
                "SELECT m['x'] FROM (SELECT DISTINCT MAP {'x': x} AS m FROM signed)",
                "SELECT map_keys(m)[1][1] FROM (SELECT DISTINCT map([[x]::DOUBLE[1]], [k]) AS m FROM signed)",
                "SELECT (SELECT min(x) FROM signed i WHERE i.k = o.k) FROM signed o",
                "SELECT (SELECT (SELECT DISTINCT x FROM signed i WHERE i.k = o.k)) FROM signed o",
                "SELECT l.x FROM signed o, LATERAL (SELECT x FROM signed i WHERE i.k = o.k GROUP BY x) l",
                "SELECT 2 * x FROM (FROM signed LIMIT 5) GROUP BY x")) {
            assertThat(rows(sql)).as(sql).isEqualTo("[[0.0]]");
        }
        assertThat(rows("SELECT s IS NULL FROM (SELECT DISTINCT if(k = 0, {'x': x}, NULL) AS s FROM signed)"))
                .isEqualTo("[[true]]");
    }

    @Test
    void zerosHaveNoSignInHaving() {
        rows("CREATE TABLE minus (k INTEGER, x DOUBLE)");
        rows("INSERT INTO minus VALUES (1, '-0.0')");
        for (String from : List.of("minus", "(FROM minus LIMIT 5)")) {
            for (String sql : List.of(
                    "SELECT min(x) FROM %s GROUP BY k HAVING NOT signbit(min(x))",
                    "SELECT max(x) AS top FROM %s HAVING 1 / top > 0",
                    "SELECT x FROM %s GROUP BY x HAVING x::TEXT = '0.0'")) {
                assertThat(rows(sql.formatted(from))).as(sql, from).isEqualTo("[[0.0]]");
            }
        }
    }

    @Test
    void validStatementsOfRareFormsAreTaken() throws SQLException {
        both("CREATE TABLE amps (a INTEGER)", "INSERT INTO amps VALUES ('null'::JSON), ('{\"a\": null}' -> 'a'), (1)");
        for (String sql :
                List.of("FROM amps", "FROM tariffs t(price)", "SELECT price_1 FROM tariffs t(price) WHERE price = 1")) {
            assertSame(sql, sql);
        }

        String any = "SELECT count(*) FROM tariffs WHERE region == ANY($1)";
        assertThat(cluster.post(0, "/v1/sql", Map.of("sql", any, "params", List.of(List.of(1, 3))))
                        .ok()
                        .get("rows"))
                .hasToString("[[2]]");
    }

    @Test
    void aLongInsertCastsDoublesAsDuckDbDoesTheirText() throws SQLException {
        Random random = new Random(1);
        String values = Stream.generate(() -> random.nextBoolean()
                        ? random.nextGaussian() * Math.pow(10, random.nextInt(-4, 15))
                        : random.nextInt(-9_999, 9_999) / 1e3)
                .limit(200)
                .map(value ->
                        "(%1$s, %1$s, %1$s)".formatted(value + (value.toString().contains("E") ? "" : "e0")))
                .collect(Collectors.joining(", "));
        both("CREATE TABLE measured (a DECIMAL(18,2), b DECIMAL(38,9), c DECIMAL(38,22))");
        // A computed value sends all the rows through DuckDB.
        for (String rest : List.of("", ", (0 + 0, 0, 0)")) {
            rows("INSERT INTO measured VALUES " + values + rest);
            plain.execute("INSERT INTO measured VALUES " + values.replaceAll("[-\\d.eE]+", "'$0'") + rest);
        }
        assertSame("FROM measured", "FROM measured");

        // DuckDB would not take so many terms.
        rows("CREATE TABLE thirds (a DECIMAL(20,6), b DECIMAL(20,6))");
        client.query("INSERT INTO thirds VALUES ($1, $1)" + ", ($1, $1)".repeat(49_999), 1e12 / 3)
                .close();
        assertThat(rows("SELECT a, count(*) FROM thirds GROUP BY a")).isEqualTo("[[333333333333.333300, 50000]]");
    }

    private static void assertSame(String sql, String plainSql) throws SQLException {
        assertThat(Answer.of(client.query(sql)).differenceFrom(plain.query(plainSql), false))
                .as(sql)
                .isEmpty();
    }

    private static void both(String... statements) throws SQLException {
        for (String sql : statements) {
            rows(sql);
            plain.execute(sql.replaceFirst(" WITH \\(.*\\)$", ""));
        }
    }

    private static String rows(String sql) {
        return Answer.of(client.query(sql)).rows().toString();
    }
}
