package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.StringWriter;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Types;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** Where PostgreSQL's meanings hold. {@code test_postgres_dialect.py} compares the meanings themselves with PostgreSQL. */
class PostgresDialectTest extends PostgresFixture {
    @BeforeEach
    void createReadings() throws SQLException {
        if (!run("SHOW TABLES").contains("readings|table")) {
            run(
                    "CREATE TABLE readings (id BIGINT NOT NULL, ts TIMESTAMP NOT NULL, wh INTEGER, site TEXT) WITH (key = 'id', time = 'ts')");
            run(
                    "INSERT INTO readings VALUES (1, '2027-01-05', 7, 'tx_1'), (1, '2027-01-06', NULL, 'txa1'), (2, '2027-01-05', 2, NULL)");
        }
    }

    @Test
    void aRepeatedStatementFollowsTheSetting() throws SQLException {
        try (PreparedStatement select =
                connection.prepareStatement("SELECT wh FROM readings WHERE id = ? ORDER BY wh DESC LIMIT 1")) {
            select.setInt(1, 1);
            for (int round = 0; round < 8; round++) {
                run("SET tidewater.dialect = " + (round % 2 == 0 ? "duckdb" : "postgres"));
                assertThat(rows(select.executeQuery())).containsExactly(round % 2 == 0 ? "7" : "null");
                assertThat(run("SELECT 7 / 2")).containsExactly(round % 2 == 0 ? "3.5" : "3");
                assertThat(cluster.sql(0, "SELECT 7 / 2").at("/rows/0/0").asText())
                        .isEqualTo("3.5");
            }
        }
        assertThat(stateOf(() -> run("SET tidewater.dialect = 'oracle'"))).isEqualTo("22023");
    }

    @Test
    void aViewKeepsTheMeaningOfThePortThatMadeIt() throws SQLException {
        String halves = "SELECT id, wh / 2 AS half FROM readings WHERE wh = 7";
        String totals = "SELECT sum(wh) / 2 AS half FROM readings WHERE site LIKE 'tx\\_%' OR site IS NULL";
        run("CREATE VIEW here AS " + halves + "; CREATE MATERIALIZED VIEW kept_here AS " + totals + " -- the end");
        cluster.sql(0, "CREATE VIEW there AS " + halves);
        cluster.sql(0, "CREATE MATERIALIZED VIEW kept_there AS " + totals.replace("sum(wh)", "(1 + sum(wh))"));
        run("CREATE VIEW over_there AS SELECT half, id / 2 AS none FROM there");
        String all =
                "SELECT concat_ws(' ', a.half, b.half, c.half, d.half, e.half, e.none, (SELECT half FROM here), a.half / 2)"
                        + " FROM here a, there b, kept_here c, kept_there d, over_there e";
        assertThat(run(all)).containsExactly("3 3.5 4 1.5 3.5 0 3 1");
        assertThat(cluster.sql(1, all).at("/rows/0/0").asText()).isEqualTo("3 3.5 4 1.5 3.5 0 3 1.5");
    }

    @Test
    void averagesAndExtremesOfIntervalsAreRightInDuckDbsDialectToo() throws SQLException {
        run("SET tidewater.dialect = duckdb");
        run("CREATE TABLE spans (id INTEGER, a TIMESTAMP, b TIMESTAMP)");
        run(
                "CREATE MATERIALIZED VIEW longest AS SELECT id, max(b) - min(a) AS span, max(epoch(least(b - a, INTERVAL 48 HOUR))) AS capped FROM spans GROUP BY id");
        run("CREATE VIEW lengths AS SELECT id, b - a AS span FROM spans");
        run(
                "INSERT INTO spans SELECT n, '2027-01-01', TIMESTAMP '2027-01-02 06:00' + to_microseconds((n < 3)::INTEGER) FROM range(10) r(n)");

        for (String query : List.of(
                "SELECT avg(b - a) FROM spans",
                "SELECT DISTINCT mean(b - a) OVER () FROM spans",
                "SELECT avg(span) FROM lengths",
                "SELECT avg(span) FROM longest",
                "SELECT list_avg(list(span)) FROM lengths",
                "SELECT [least(id, INTERVAL 48 HOUR) FOR id IN [span]][1] FROM lengths WHERE id = 9",
                "SELECT list_reduce([span, INTERVAL 48 HOUR], lambda x, y: least(x, y)) FROM lengths WHERE id = 9",
                "SELECT [x * least(span, span) FOR x IN [1]][1] FROM lengths WHERE id > 5 GROUP BY least(span, span)",
                "SELECT span FROM (SELECT avg(COLUMNS(*)) FROM lengths) WHERE id = 4.5",
                "SELECT span FROM (SELECT avg(COLUMNS(lambda c: c LIKE 's%')) FROM lengths)",
                "SELECT least(*COLUMNS(*)) FROM (SELECT span, INTERVAL 48 HOUR FROM lengths WHERE id = 9)",
                "SELECT avg(span) FROM lengths UNION SELECT INTERVAL 2 DAY ORDER BY avg(span) LIMIT 1",
                "SELECT least(span, '48 hours', NULL) FROM lengths WHERE id = 9",
                "SELECT min(b - a) FROM spans WHERE greatest(b - a, INTERVAL 48 HOUR) = INTERVAL 2 DAY")) {
            assertThat(run(query)).as(query).containsExactly("1 day 06:00:00");
        }
        assertThat(run("SELECT \"avg(span)\" FROM (SELECT avg(span) FROM lengths)"))
                .hasSize(1);
        assertThat(run("SELECT \"CAST(avg(span) AS VARCHAR)\" FROM (SELECT avg(span)::VARCHAR FROM lengths)"))
                .hasSize(1);
        assertThat(run("SELECT capped / 3600 FROM longest WHERE id = 9")).containsExactly("30");
        run("DELETE FROM spans WHERE least(b - a, INTERVAL 48 HOUR) > INTERVAL 40 HOUR");
        assertThat(run("SELECT count(*) FROM spans")).containsExactly("10");
    }

    @ParameterizedTest
    @CsvSource({"duckdb", "postgres"})
    void aPivotAveragesIntervals(String dialect) throws SQLException {
        run("SET tidewater.dialect = " + dialect);
        run(
                ("CREATE VIEW cells_%s AS FROM (SELECT n // 4 AS lot, n %% 2 AS k, to_hours(n) AS span FROM readings, range(8) r(n) WHERE wh = 7)"
                                + " PIVOT (avg(span), count(*) FOR k IN (0, 1, 2))")
                        .formatted(dialect));

        assertThat(run("SELECT lot, \"1_avg(span)\", \"2_avg(span)\" FROM cells_" + dialect + " ORDER BY 1"))
                .containsExactly("0|02:00:00|null", "1|06:00:00|null");
        assertThat(run("SELECT list_avg(list(to_microseconds(n // 7))) FROM range(10) r(n)"))
                .containsExactly("00:00:00");
    }

    @ParameterizedTest
    @CsvSource({"duckdb", "postgres"})
    void thousandsOfValuesArePlannedInTime(String dialect) throws SQLException {
        String rows = IntStream.range(0, 8_000)
                .mapToObj(n -> "(%s, %s)".formatted(2 * n, 2 * n + 1))
                .collect(Collectors.joining(", "));
        run("SET statement_timeout = '20s'; SET tidewater.dialect = " + dialect);

        assertThat(run("SELECT max(least(b - a, 5)) FROM (VALUES " + rows + ") v(a, b)"))
                .containsExactly("1");
    }

    @Test
    void aDivisionDoesNotCopyItsInterval() throws SQLException {
        String spans = "(SELECT 1 AS k, to_days(86400) AS span)";

        assertThat(run("FROM " + spans + " PIVOT (max(span) / 2 FOR k IN (1))")).containsExactly("43200 days");
        assertThat(run("SELECT avg(span) / 60 / 60 / 24 FROM " + spans)).containsExactly("1 day");
    }

    @Test
    void aSortKeyGetsNoLabel() throws SQLException {
        assertThat(run("SELECT 1 ORDER BY 1, current_user::text LIMIT 1")).containsExactly("1");
    }

    @Test
    void aQuotientOfAnIntervalIsExactInViewsAndDeletesToo() throws SQLException {
        run("CREATE TABLE terms (months INTEGER) WITH (partitions = 1); INSERT INTO terms VALUES (49)");
        String quotient = "(to_months(months) / months)::text";
        run("CREATE MATERIALIZED VIEW shares AS SELECT max(%s) FROM terms".formatted(quotient));

        assertThat(run("SELECT %s FROM terms UNION ALL FROM shares".formatted(quotient)))
                .containsExactly("1 mon", "1 mon");
        run("DELETE FROM terms WHERE %s = '1 mon'".formatted(quotient));
        assertThat(run("FROM terms")).isEmpty();
    }

    @Test
    void aDateThatDoesNotStartWithItsYearIsNeitherStoredNorCompared() throws SQLException {
        run("CREATE TABLE dated (day DATE, tz TIMESTAMPTZ, code TEXT) WITH (partitions = 1)");
        run("INSERT INTO dated VALUES ('2020-05-05', '2020-05-05', '12/11/24')");

        for (String sql : List.of(
                "INSERT INTO dated (day) VALUES (?)",
                "INSERT INTO dated (tz) SELECT ?",
                "DELETE FROM dated WHERE day > ?",
                "DELETE FROM dated WHERE tz > ?::timestamptz",
                "DELETE FROM dated WHERE day <> ALL(ARRAY[?]::date[])")) {
            assertThat(stateOf(() -> run(sql.replace("?", "'01/02/24'"))))
                    .as(sql)
                    .isEqualTo("0A000");
            for (int type : new int[] {Types.OTHER, Types.VARCHAR}) {
                try (PreparedStatement statement = connection.prepareStatement(sql)) {
                    statement.setObject(1, "01-02-24", type);
                    assertThat((Throwable) failure(statement::execute))
                            .as(sql)
                            .hasMessageContaining("start with its year");
                }
            }
        }
        assertThat(run("SELECT day FROM dated WHERE code = '12/11/24'")).containsExactly("2020-05-05");
    }

    /** PostgreSQL has infinity and -1. */
    @ParameterizedTest
    @ValueSource(strings = {"concat('in', 'finity')::date", "date '0001-01-01' - 1"})
    void theYearOfAFarTimeFromASubqueryIsRefused(String time) {
        assertThat((Throwable)
                        failure(() -> run("SELECT extract(year FROM d) FROM (SELECT %s AS d) q".formatted(time))))
                .hasMessageContaining("infinite or BC");
    }

    @Test
    void aCastOfTheClockKeepsItsLabel() throws SQLException {
        for (String sql : List.of(
                "SELECT current_date::text, current_date ORDER BY current_date",
                "SELECT *, current_date FROM (SELECT current_date::text) q",
                "SELECT q.\"current_date\" FROM (SELECT current_date::text) q")) {
            try (PreparedStatement select = connection.prepareStatement(sql)) {
                assertThat(select.getMetaData().getColumnLabel(1)).isEqualTo("current_date");
                assertThat(select.getMetaData().getColumnTypeName(1)).isEqualTo("text");
            }
        }
        assertThat((Throwable) failure(() -> run("SELECT \"current_date\" FROM (SELECT current_date::text) q")))
                .hasMessageContaining("the column or the clock");
    }

    @Test
    void aRealInARowHasItsOwnDigits() throws SQLException {
        assertThat(
                        run(
                                "SELECT q FROM (SELECT 0.1::real AS r, 0.1::real::float8 AS \"float\", [0.2::real, NULL] AS l) q"))
                .containsExactly("{\"r\":0.1,\"float\":0.10000000149011612,\"l\":[0.2,null]}");
    }

    @Test
    void insertsCopiesAndCursorsHaveIt() throws SQLException, IOException {
        run("CREATE TABLE halves (x DOUBLE PRECISION)");
        run("INSERT INTO halves VALUES (7 / 2); INSERT INTO halves SELECT wh / 4 FROM readings WHERE wh = 7");
        StringWriter copied = new StringWriter();
        connection
                .unwrap(PGConnection.class)
                .getCopyAPI()
                .copyOut("COPY (SELECT x, 1 / 2 FROM halves ORDER BY x) TO STDOUT", copied);
        assertThat(copied).hasToString("1\t0\n3\t0\n");
        connection.setAutoCommit(false);
        run("DECLARE halving CURSOR FOR SELECT wh / 2 FROM readings ORDER BY wh DESC");
        assertThat(run("FETCH 2 FROM halving")).containsExactly("null", "3");
    }

    @ParameterizedTest
    @CsvSource({"prepareThreshold=0", "prepareThreshold=-1"})
    void aParametersTypeDecidesADivision(String options) throws SQLException {
        try (Connection own = open(2, options);
                PreparedStatement select = own.prepareStatement(
                        "SELECT wh / ?, wh / ?, wh / ?, ? / wh, ? / 2 FROM readings WHERE wh / ? = 3.5")) {
            select.setInt(1, 2);
            select.setBigDecimal(2, BigDecimal.TWO);
            select.setObject(3, "2", Types.OTHER);
            select.setObject(4, "20", Types.OTHER);
            select.setDouble(5, 1);
            select.setBigDecimal(6, BigDecimal.TWO);
            assertThat(rows(select.executeQuery())).containsExactly("3|3.5000000000000000|3|2|0.5");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            SELECT wh / 2 FROM readings QUALIFY row_number() OVER (ORDER BY wh DESC NULLS LAST) = 1 | 3
            SELECT wh AS w, w / 2 FROM readings WHERE wh = 7                                        | "7|3"
            SELECT x / 2 FROM (SELECT * EXCLUDE (id) RENAME (wh AS x) FROM readings) WHERE x = 7    | 3
            SELECT COLUMNS('wh') / 2 FROM readings WHERE wh = 7                                     | 3
            SELECT a / 2 FROM (SELECT id, wh FROM readings) PIVOT (max(wh) FOR id IN (1 AS a, 2))   | 3
            SELECT s.a / 2, list_transform([7], lambda x: x + 0)[1] / 2 FROM (SELECT {'a': 7} AS s) | "3|3"
            SELECT arg_max(wh, ts) / 2, min(_position) / (2 * min(_position)) FROM readings WHERE wh = 7               | "3|0"
            SELECT len(generate_series(1, 3)), round(2.675::float, 1), 7 // 2                       | "3|2.7|3"
            """)
    void whatPostgresLacksStays(String sql, String row) throws SQLException {
        assertThat(run(sql)).containsExactly(row);
    }

    @Test
    void aParameterThatMeetsNoTypeIsText() throws SQLException {
        try (Connection described = open(2, "prepareThreshold=-1");
                PreparedStatement select = described.prepareStatement("SELECT ?")) {
            select.setObject(1, "x", Types.OTHER);
            assertThat(select.getMetaData().getColumnTypeName(1)).isEqualTo("text");
            assertThat(rows(select.executeQuery())).containsExactly("x");
        }
    }

    /** asyncpg encodes a value by the type that it is told. */
    @Test
    void aParameterInArithmeticIsDescribedAsItsNeighbour() throws SQLException {
        try (PreparedStatement select =
                connection.prepareStatement("SELECT wh / ?, ? % id, wh::float * ?, site || ? FROM readings")) {
            for (int number = 1; number <= 4; number++) {
                String type = List.of("int4", "int8", "float8", "text").get(number - 1);
                assertThat(select.getParameterMetaData().getParameterTypeName(number))
                        .isEqualTo(type);
                assertThat(select.getMetaData().getColumnTypeName(number)).isEqualTo(type);
            }
        }
    }

    @Test
    void aDoubleIsStoredByItsFifteenDigits() throws SQLException {
        run("CREATE TABLE prices (price DECIMAL(10,2))");
        try (PreparedStatement insert = connection.prepareStatement("INSERT INTO prices VALUES (?)")) {
            insert.setDouble(1, 1.005);
            insert.execute();
        }
        assertThat(run("FROM prices")).containsExactly("1.01");
    }

    @Test
    void anInvalidStatementHasItsOwnErrorAndARefusalSaysWhatToDo() {
        assertThat(stateOf(() -> run("SELECT missing / 2 FROM readings"))).isEqualTo("42703");
        assertThat(stateOf(() -> run("SELECT to_char(true, 'x')"))).isEqualTo("42883");
        assertThat(stateOf(() -> run("SELECT site::char(3) FROM readings"))).isEqualTo("0A000");
        assertThat(failure(() -> run("SELECT format('{}', 1)")).getMessage()).contains("tidewater.dialect");
        assertThat(failure(() -> run("SELECT " + "substr(".repeat(40) + "'site'" + ", 1 + 1, 1 + 1)".repeat(40)))
                        .getMessage())
                .contains("nested too deeply");
    }

    @Test
    void workIsStillPushedDown() throws SQLException {
        for (String select : List.of(
                "SELECT * FROM readings WHERE id = 1 ORDER BY ts DESC LIMIT 1",
                "SELECT site, sum(wh) FROM readings WHERE ts > now() - interval '1 hour' GROUP BY site")) {
            assertThat(run("EXPLAIN " + select).getFirst())
                    .isEqualTo(
                            cluster.sql(0, "EXPLAIN " + select).at("/rows/0/0").asText());
        }
        assertThat(
                        String.join(
                                "\n",
                                run(
                                        "EXPLAIN SELECT ts::date, sum(wh) / count(*) FROM readings GROUP BY ts::date ORDER BY ts::date DESC")))
                .containsIgnoringCase("partial");
    }

    @Test
    void repeatedLookupsAreShortReads() {
        long before = shortReads();
        int[] id = {0};
        InProcessCluster.eventually(() -> {
            try {
                run("SELECT ts, wh FROM readings WHERE id = %d ORDER BY ts DESC LIMIT 1".formatted(id[0]++ % 5));
            } catch (SQLException e) {
                throw new AssertionError(e);
            }
            return shortReads() >= before + 5;
        });
    }

    private static long shortReads() {
        return cluster.metric(0, "short_reads_total") + cluster.metric(0, "trip_reads_total");
    }

    @Test
    void aViewOfRowsThatExpireKeepsItsMeaningInItsPieces() throws SQLException {
        run("CREATE TABLE expiring (ts TIMESTAMP NOT NULL, wh INTEGER) WITH (time = 'ts', retention = '30d')");
        run("CREATE MATERIALIZED VIEW threes AS SELECT count(*) AS n FROM expiring WHERE wh / 2 = 3");
        run("INSERT INTO expiring VALUES (now(), 6), (now(), 7)");
        run("SELECT tidewater.wait('%s', 'view:threes')"
                .formatted(run("SHOW tidewater.token").getFirst()));

        assertThat(run("FROM threes")).containsExactly("2");
    }

    @Test
    void aSystemSampleOfSoManyRowsHasThem() {
        for (String clause : List.of("TABLESAMPLE", "USING SAMPLE")) {
            assertThat(cluster.sql(0, "FROM readings " + clause + " SYSTEM (2 ROWS)")
                            .get("rows"))
                    .hasSize(2);
        }
    }

    @Test
    void aStoredViewIsReadThoughItsSelectWouldNowBeRefused() throws SQLException {
        String select = "SELECT to_json(ARRAY[x])::text FROM recast";
        run("CREATE TABLE home (n INT); CREATE TABLE recast (x INT); INSERT INTO home VALUES (1)");
        run("CREATE VIEW lasting AS " + select.replace("FROM", "FROM home,"));
        run("DROP TABLE recast; CREATE TABLE recast (x NUMERIC(4,1)); INSERT INTO recast VALUES (1.5)");

        assertThat(run("FROM lasting")).containsExactly("[1.5]");
        for (String start : List.of("", "CREATE VIEW refused AS ", "CREATE MATERIALIZED VIEW refused AS ")) {
            assertThat(stateOf(() -> run(start + select + " GROUP BY x"))).isEqualTo("0A000");
        }
    }
}
