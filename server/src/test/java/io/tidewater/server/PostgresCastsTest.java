package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigDecimal;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.Date;
import java.sql.ParameterMetaData;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Types;
import java.time.OffsetDateTime;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** Parameters that the statement casts. */
class PostgresCastsTest extends PostgresFixture {
    @Test
    void aCastToNumericChangesOnlyItsOwnUse() throws SQLException {
        run("CREATE TABLE prices (raw TEXT, price DECIMAL(10,5))");
        for (String price : List.of("007", "0.00012")) {
            withText("INSERT INTO prices VALUES (?::text, $1::numeric)", price);
        }
        assertThat(run("SELECT raw, price FROM prices ORDER BY price"))
                .containsExactly("0.00012|0.00012", "007|7.00000");
        for (String price : List.of("7", "0.00012")) {
            assertThat(withText("SELECT count(*) FROM prices WHERE ? = '' OR price = $1::numeric", price))
                    .containsExactly("1");
        }
    }

    /** asyncpg encodes a value by the type that it is told. */
    @Test
    void aParameterIsDescribedByItsCast() throws SQLException {
        try (PreparedStatement select = connection.prepareStatement("SELECT ?::interval, ?::time, ?::smallint")) {
            ParameterMetaData types = select.getParameterMetaData();
            assertThat(List.of(
                            types.getParameterTypeName(1),
                            types.getParameterTypeName(2),
                            types.getParameterTypeName(3)))
                    .containsExactly("interval", "time", "int2");
        }
    }

    @Test
    void aNumericMayHaveMoreDigitsThanADecimal() throws SQLException {
        try (Connection prepared = open(2, "prepareThreshold=-1");
                PreparedStatement select = prepared.prepareStatement("SELECT 2 * ?::numeric")) {
            for (String digits : List.of("0." + "3".repeat(45), "1" + "0".repeat(39) + "1")) {
                select.setBigDecimal(1, new BigDecimal(digits));
                assertThat(rows(select.executeQuery()))
                        .containsExactly(
                                new BigDecimal(digits).multiply(BigDecimal.TWO).toPlainString());
            }
        }
    }

    /** DuckDB would not take so many terms. */
    @Test
    void aLongInsertOfTimesWithOffsetsNeedsNoCasts() throws SQLException {
        run("CREATE TABLE stamped (ts TIMESTAMP, tz TIMESTAMPTZ)");
        int rows = 20_000;
        try (Connection text = open(2, "binaryTransfer=false");
                PreparedStatement insert =
                        text.prepareStatement("INSERT INTO stamped VALUES (?, ?)" + ", (?, ?)".repeat(rows - 1))) {
            for (int number = 1; number <= 2 * rows; number++) {
                insert.setObject(number, OffsetDateTime.parse("2027-01-05T01:00+02:00"));
            }
            insert.execute();
        }
        assertThat(run("SELECT ts, tz = ts, count(*) FROM stamped GROUP BY ALL"))
                .containsExactly("2027-01-04 23:00:00|t|" + rows);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "b = '\\x0102' AND s = '\\x0102'",
                "b = CAST('\\x0102' AS bytea) AND b = bytea '\\x0102' AND b IN ('\\x03', '\\x0102')",
                "b = ANY('{\"\\\\x0102\",NULL}'::bytea[])",
                "price = ANY('{0.00012,70000}'::numeric[]) AND len('{}'::numeric[]) = 0",
                "price = '.00012'::numeric AND price = '+0.00012'::decimal AND price = 0.00012::numeric",
                "price = CAST('0.00012' AS numeric) AND price = numeric '0.00012'",
                "price = '0.00012'::numeric::numeric AND price = ('{0.00012}'::numeric[]::numeric[])[1]",
                "-price = CAST(-0.00012 AS numeric) AND -price = (-0.00012)::numeric AND price = ('0.00012')::numeric",
                "b = '\\x0102'::pg_catalog.bytea AND abs(-0.00012)::numeric = price",
                "100000 * CAST('100000' AS numeric) = 10000000000 AND 7 // decimal '2' = 3.5",
                "float '0.1234567890123' = 0.1234567890123e0",
                "E'Z\\u00fcrich \\U0001F600\\u0027\\\\u0041' = 'Zürich \uD83D\uDE00''\\u0041'"
            })
    void aConstantMeansWhatItDoesInPostgres(String condition) throws SQLException {
        run("CREATE TABLE IF NOT EXISTS spelled (b BLOB, s TEXT, price DECIMAL(20,8))");
        run("INSERT INTO spelled VALUES ('\\x0102', '\\x0102', 0.00012)");
        assertThat(run("SELECT DISTINCT octet_length(b), length(s) FROM spelled WHERE " + condition))
                .containsExactly("2|6");
    }

    @Test
    void aParameterKeepsItsScaleInEverySpellingOfItsCast() throws SQLException {
        assertThat(withText("SELECT CAST(? AS numeric)", "0.00012")).containsExactly("0.00012");
        run("CREATE TABLE rates (rate DECIMAL(20,8))");
        withText("INSERT INTO rates SELECT unnest(?::numeric[])", "{0.00012,7}");
        withText("INSERT INTO rates SELECT unnest(?::float[])", "{1234567.125}");
        assertThat(run("FROM rates ORDER BY 1")).containsExactly("0.00012000", "7.00000000", "1234567.12500000");
    }

    @Test
    void anArraysLengthDoesNotChangeTheResultThatWasDescribed() throws SQLException {
        try (Connection prepared = open(2, "prepareThreshold=-1");
                PreparedStatement select = prepared.prepareStatement("SELECT unnest(?::int[])")) {
            select.setObject(1, new int[] {4, 5});
            assertThat(rows(select.executeQuery())).containsExactly("4", "5");
        }
    }

    @Test
    void bareBytesAreFoundInALongInsertAndBesideAnyParameter() throws SQLException {
        run("CREATE TABLE frames (k INTEGER, s TEXT, b BLOB)");
        run("INSERT INTO frames VALUES (1, '\\x41', '\\x0102')" + ", (0, 'a', '\\x41')".repeat(20_000));
        assertThat(withText("SELECT s FROM frames WHERE k * ? >= 0 AND b = '\\x0102'", "2"))
                .containsExactly("\\x41");
        assertThat(withText("SELECT (?)::numeric", "0.00012")).containsExactly("0.00012");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "FROM bare WHERE (b, s) = ('\\x0102', '\\x0102')",
                "FROM bare WHERE (b, 1) IN (('\\x03', 1), ('\\x0102', 1)) AND [b] = ['\\x0102']",
                "FROM bare WHERE coalesce(nullif(b, b), '\\x0102') = b AND coalesce(nullif(s, s), '\\x0102') = s",
                "FROM bare WHERE b = CASE WHEN s = '\\x0102' THEN '\\x0102' ELSE '\\x' END",
                "FROM bare WHERE b = ANY(ARRAY['\\x0102']) AND b || '\\x0304' = '\\x01020304'",
                "FROM (SELECT b = '\\x0102' AS hit FROM bare GROUP BY b = '\\x0102') WHERE hit",
                "FROM bare WHERE b = '\\x0102' AND s = text '\\x0102' AND b = blob '\\x01\\x02'",
                "FROM (SELECT b FROM bare UNION SELECT '\\x0102')",
                "FROM bare WHERE b = '\\x0102' AND s IN (SELECT '\\x0102' FROM pg_catalog.pg_database)"
            })
    void bareBytesAreBytesWhereverTheyMeetABlob(String rest) throws SQLException {
        run("DROP TABLE IF EXISTS bare");
        run("CREATE TABLE bare (b BLOB, s TEXT)");
        run("INSERT INTO bare VALUES (from_hex('0102'), '\\x0102'::text)");
        assertThat(run("SELECT count(*) " + rest)).containsExactly("1");
    }

    @Test
    void bareBytesAreBytesInWhatIsInsertedAndInAView() throws SQLException {
        run("CREATE TABLE packets (b BLOB, s TEXT)");
        run("INSERT INTO packets SELECT '\\x0102', '\\x0102'");
        run("INSERT INTO packets (s, b) VALUES (coalesce(NULL, '\\x0102'), coalesce(NULL, '\\x0102'))");
        withText("INSERT INTO packets SELECT '\\x0102', '\\x0102' WHERE 2 * ? = 5", "2.5");
        run("CREATE VIEW pings AS SELECT * FROM packets WHERE b = '\\x0102'");
        assertThat(run("SELECT hex(b), s, count(*) FROM pings GROUP BY ALL")).containsExactly("0102|\\x0102|3");
        assertThat(stateOf(() -> run("SELECT nothing FROM packets WHERE b = '\\x0102'")))
                .isEqualTo("42703");
    }

    @Test
    void anUntypedParameterIsBytesWhereverItMeetsABlob() throws SQLException {
        run("CREATE TABLE loose (b BLOB, s TEXT)");
        withText("INSERT INTO loose SELECT * FROM (VALUES (?, $1))", "\\x0102");
        withText("INSERT INTO loose SELECT coalesce(?, NULL), $1", "\\x0102");
        assertThat(withText("SELECT hex(b), s, count(*) FROM loose WHERE (b, 1) = (?, 1) GROUP BY ALL", "\\x0102"))
                .containsExactly("0102|\\x0102|2");
    }

    @Test
    void anArrayThatADriverWritesIntoTheStatementNeedsNoCast() throws SQLException {
        try (Connection simple = open(2, "preferQueryMode=simple");
                PreparedStatement select =
                        simple.prepareStatement("SELECT 10 = ANY(?), 'a,''b' = ANY(?), 1 <> ALL(?), 1 <> ALL(?)")) {
            select.setObject(1, new int[] {3, 10});
            select.setObject(2, new String[] {"x", "a,'b"});
            select.setObject(3, new long[] {});
            select.setObject(4, new Integer[] {2, null});
            assertThat(rows(select.executeQuery())).containsExactly("t|t|t|null");
        }
    }

    @Test
    void anIntervalHasPostgresText() throws SQLException {
        assertThat(run("SELECT INTERVAL '14 months 20 days'")).containsExactly("1 year 2 mons 20 days");
    }

    @Test
    void copyWritesIntervalsAndJsonAsAQueryDoes() throws SQLException, IOException {
        StringWriter lines = new StringWriter();
        connection
                .unwrap(PGConnection.class)
                .getCopyAPI()
                .copyOut("COPY (SELECT INTERVAL 2 MONTH, TRY_CAST('[1,]' AS JSON)) TO STDOUT", lines);
        assertThat(lines).hasToString("2 mons\t[1]\n");
    }

    @Test
    void jsonIsValidAndKeepsItsSpacesIfItWas() throws SQLException {
        assertThat(run("SELECT TRY_CAST('[1, 2,]' AS JSON), '[1, \"ä,]\"]'::JSON"))
                .containsExactly("[1,2]|[1, \"ä,]\"]");
    }

    @Test
    void aParameterThatIsSelectedIntoAColumnHasItsType() throws SQLException {
        run("CREATE TABLE dated (n INTEGER, day DATE)");
        try (PreparedStatement insert = connection.prepareStatement("INSERT INTO dated SELECT 1, ?")) {
            insert.setDate(1, Date.valueOf("2027-01-05"));
            insert.execute();
        }
        assertThat(run("FROM dated")).containsExactly("1|2027-01-05");
    }

    @Test
    void aWordAfterAParametersTimeMeansWhatItDoesInPostgres() throws SQLException {
        run("CREATE TABLE worded (ts TIMESTAMP, tz TIMESTAMPTZ, note TEXT)");
        withText("INSERT INTO worded (ts) VALUES (?)", "2027-07-05 02:00:00 PM");
        withText("INSERT INTO worded (tz) VALUES (?)", "2027-07-05 11:00:00 BST");
        withText("INSERT INTO worded (note) VALUES (?)", "2027-07-05 02:00:00 PM");
        assertThat(run("SELECT max(ts), max(tz), max(note) FROM worded"))
                .containsExactly("2027-07-05 14:00:00|2027-07-05 10:00:00+00|2027-07-05 02:00:00 PM");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            ts::TIME = ?::TIME                  | 2027-07-05 02:00:00 PM
            ts::TIME = ?                        | 02:00:00 PM
            (ts, 1) = (?, 1)                    | 2027-07-05 2:00 pm
            tz = ?::TIMESTAMPTZ - INTERVAL 3 HOUR AND ts > $1 | 2027-07-05 02:00 PM BST
            tz = ?                              | 2027-07-05 02:00:00 PST
            tz = ?                              | 2027-07-05 07:00:00 UTC+3
            year(?::TIMESTAMP) = -43            | 0044-03-15 12:00:00 BC
            (tz, 1) = (?, 1)                    | 2027-07-05 12:00:00+02
            (tz, 1) = (?, 1)                    | 2027-07-05 00:00:00-10
            (ts, 1) = (?, 1)                    | 2027-07-05 14:00:00 CEST
            (day, 1) = (?, 1)                   | 2027-07-05 +02
            tz = (SELECT ?) AND tz IN (VALUES ($1)) AND tz = greatest($1, $1) | 2027-07-05 12:00:00+02
            ts = (SELECT ?) AND ts IN (VALUES ($1)) AND ts = greatest($1, $1) | 2027-07-05 14:00:00+02
            EXISTS (FROM moments m JOIN (SELECT ? AS lo) ON m.ts = lo) | 2027-07-05 14:00:00+02
            (ts, 2) > (?, 1) AND (ts, 0) < ($1, 1) | 2027-07-05 14:00:00-05
            (tz, 2) > (?, 1) AND (tz, 0) < ($1, 1) | 2027-07-05 05:00:00-05
            (ts, tz - INTERVAL 1 HOUR) <= (?, $1) | 2027-07-05 14:00:00+05
            (day, 2) > (?, 1) AND (day, 0) < ($1, 1) | 2027-07-05 +02
            (1, ts::DATE) >= (1, ?) AND (1, day) <= (1, $1) | 2027-07-05 -05
            ts BETWEEN ? AND tz + INTERVAL 1 DAY | 2027-07-05 14:00:00-05
            ts NOT BETWEEN tz AND ?             | 2027-07-05 13:00:00-05
            ts BETWEEN tz AND ?                 | 2027-07-05 14:00:00 CEST
            day BETWEEN ? AND tz                | 2027-07-05 -05
            ? BETWEEN ts AND tz + INTERVAL 4 HOUR | 2027-07-05 14:00:00+02
            ? BETWEEN tz AND ts                 | 2027-07-05 05:00:00-05
            tz BETWEEN day AND ?                | 2027-07-05 05:00:00-05
            ts BETWEEN tz AND ?::TIMESTAMPTZ    | 2027-07-05 09:00:00-05
            ts BETWEEN tz AND coalesce(?, tz)   | 2027-07-05 09:00:00-05
            tz = nullif(?, TIMESTAMPTZ '2020-01-01') | 2027-07-05 12:00:00+02
            ? IS NULL OR ts = $1                | 2027-07-05 02:00:00 PM
            tz - ? = INTERVAL 1 HOUR            | 2027-07-05 11:00:00+02
            ts - ? = INTERVAL 3 HOUR            | 2027-07-05 11:00:00 CEST
            """)
    void aParametersWordOrZoneMeansWhatItDoesInPostgresWhereverItStands(String condition, String value)
            throws SQLException {
        createMoments();
        assertThat(withText("SELECT count(*) FROM moments WHERE " + condition, value))
                .containsExactly("1");
    }

    @Test
    void aStringThatIsCastKeepsItsPm() throws SQLException {
        try (PreparedStatement select = connection.prepareStatement("SELECT ?::TIMESTAMP, $1")) {
            select.setString(1, "2027-07-05 02:00:00 PM");
            assertThat(rows(select.executeQuery())).containsExactly("2027-07-05 14:00:00|2027-07-05 02:00:00 PM");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ts = '2027-07-05 02:00:00 PM' AND length('2027-07-05 02:00:00 PM') = 22",
                "tz = '2027-07-05 11:00:00 BST' AND tz = TIMESTAMP WITH TIME ZONE '2027-07-05 11:00 AM BST'",
                "ts = TIMESTAMP(3) '2027-07-05 02:00:00 PM' AND ts::TIME = '02:00:00 PM'::TIME",
                "ts = ANY('{\"2027-07-05 02:00:00 PM\"}'::timestamp[])",
                "(1, tz) IN ((1, '2027-07-05 12:00 CEST')) AND (1, tz) = (1, '2027-07-05 10:00:00 AM')",
                "(1, ts) IN ((1, '2027-07-05 14:00 CEST')) AND (1, ts::TIME) = (1, '02:00:00.0 PM')",
                "(ts, 1) = ('2027-07-05 02:00 PM', 1) AND day = '2027-07-05 02:00:00 PM'"
            })
    void aLiteralsWordMeansWhatItDoesInPostgres(String condition) throws SQLException {
        createMoments();
        assertThat(run("SELECT count(*) FROM moments WHERE " + condition)).containsExactly("1");
    }

    @Test
    void aLiteralsWordCountsInATimesColumnAndStaysInText() throws SQLException {
        run("CREATE TABLE said (ts TIMESTAMP, note TEXT, b BLOB)");
        String values = "'2027-07-05 02:00:00 PM', '2027-07-05 02:00:00 PM', '\\x01'";
        run("INSERT INTO said VALUES (%s)".formatted(values));
        run("INSERT INTO said SELECT " + values);
        assertThat(run("SELECT ts, note, hex(b), count(*) FROM said GROUP BY ALL"))
                .containsExactly("2027-07-05 14:00:00|2027-07-05 02:00:00 PM|01|2");
        assertThat(run("SELECT x, x::TIME FROM (SELECT '02:00:00 PM' AS x)")).containsExactly("02:00:00 PM|14:00:00");
    }

    @Test
    void aColumnsTextIsCastAsInPostgres() throws SQLException {
        run("CREATE TABLE raw (clock TEXT, bytes TEXT)");
        run("INSERT INTO raw VALUES ('02:00:00 PM', '\\x0105')");
        assertThat(run("SELECT clock::time, hex(bytes::bytea) FROM raw")).containsExactly("14:00:00|0105");
        for (String text : List.of("coalesce(clock, ?)", "coalesce(nullif(clock, clock), ?)", "trim(?)")) {
            assertThat(withText("SELECT %s::time FROM raw".formatted(text), "02:00:00 PM"))
                    .containsExactly("14:00:00");
        }
    }

    @Test
    void roundingKeepsTheDigitsOfWhatIsComputed() throws SQLException {
        for (String condition : List.of(
                "round((x * 1.5)::numeric, 2) = 81481.88",
                "round(CAST(x * 100 AS numeric)) = 5432125",
                "round(r.y::numeric, 2) = 1.01",
                "(SELECT round(cost::numeric, 2) FROM (SELECT x * 1.5 AS cost FROM r)) = 81481.88",
                "round(f::float8::numeric, 5) = 1.79012",
                "round(f::float::numeric, 9) = 1.790123457",
                "(SELECT round(percentile_cont(0.5) WITHIN GROUP (ORDER BY f)::numeric, 5) FROM r) = 1.79012")) {
            assertThat(run("WITH r AS (SELECT 54321.25::REAL AS x, 1.005::REAL AS y, 1.7901234568::DOUBLE AS f)"
                            + " SELECT count(*) FROM r WHERE " + condition))
                    .as(condition)
                    .containsExactly("1");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "coalesce(price::numeric, rate) = 0.12345678 FROM r",
                "f::numeric * f::numeric * f::numeric * f::numeric = 10000 FROM r",
                "sum(x)::numeric = 2.6 FROM r",
                "r.f::numeric = 10 FROM r GROUP BY f::numeric"
            })
    void aCastOfAColumnLeavesItsStatementAsItIs(String rest) throws SQLException {
        assertThat(run(
                        "WITH r AS (SELECT NULL::NUMERIC(12,4) AS price, 0.12345678 AS rate, 10::DOUBLE AS f, 2.6::REAL AS x) SELECT "
                                + rest))
                .containsExactly("t");
    }

    @Test
    void aColumnThatIsCastToABareNumericKeepsItsScale() throws SQLException {
        assertThat(run("SELECT x::numeric FROM (SELECT 1.23456 AS x)")).containsExactly("1.23456");
    }

    @ParameterizedTest
    @ValueSource(strings = {"day IN (?, tz)", "day = ?"})
    void anUntypedTimeThatIsComparedWithADateIsADate(String condition) throws SQLException {
        createMoments();
        String sql = "SELECT count(*) FROM moments WHERE " + condition;
        assertThat(withText(sql, "2027-07-05")).containsExactly("1");
        assertThat(withText(sql, "2027-07-05 01:00:00 CET")).containsExactly("1");
        assertThat(withText(sql, "2027-07-05 10:00:00")).containsExactly("1");
    }

    @Test
    void aCastHasTheTypeOfItsOwnOperand() throws SQLException {
        run("CREATE TABLE namesakes (x DECIMAL(10,5), t TEXT)");
        run("INSERT INTO namesakes VALUES (0.10001, '2027-07-05 01:00 PM'), (0.2, '2027-07-05 11:00 AM')");
        assertThat(run("SELECT sum(x::numeric), (SELECT x::numeric > 0 FROM (SELECT 1e-9::float AS x)) FROM namesakes"))
                .containsExactly("0.30001|t");
        assertThat(run("SELECT e.t::timestamp FROM namesakes e GROUP BY t::timestamp ORDER BY t::timestamp"))
                .containsExactly("2027-07-05 11:00:00", "2027-07-05 13:00:00");
        assertThat(
                        run(
                                "SELECT x::numeric, NULL::numeric, list_sum([n::numeric FOR n IN [1]]) FROM namesakes ORDER BY 1 LIMIT 1"))
                .containsExactly("0.10001|null|1.000");
    }

    @Test
    void aLongInsertCanCastEveryValue() throws SQLException {
        run("CREATE TABLE casting (x DECIMAL(10,5), ts TIMESTAMP)");
        String row = "((1.5::float + 1)::numeric, trim(' 2027-07-05 01:00 PM')::timestamp)";
        run("INSERT INTO casting VALUES " + row + (", " + row).repeat(999));
        assertThat(run("SELECT sum(x), min(ts) FROM casting")).containsExactly("2500.00000|2027-07-05 13:00:00");
    }

    @Test
    void aCastToNumericIsRoundedOnlyOnce() throws SQLException {
        assertThat(
                        run(
                                "SELECT round(q.x::numeric, 2), round(CAST(x AS numeric), 4), trunc(max(x + 0.765)::numeric),"
                                        + " round((y)::numeric, 2) FROM (SELECT 1.2349::float8 AS x, 2.675::float8 AS y) q GROUP BY x, y"))
                .containsExactly("1.23|1.2349|1|2.68");
    }

    @Test
    void aDoubleThatIsCastToNumericKeepsFifteenDigits() throws SQLException {
        assertThat(run("SELECT trunc((x * 100)::numeric), round(CAST(y * 100 AS numeric)), round((x > y)::numeric),"
                        + " round(CASE WHEN x > 0 THEN round((x / 7)::numeric, 6) END::numeric, 5),"
                        + " round(avg(x / 7) FILTER (WHERE x > 0)::numeric, 5)"
                        + " FROM (SELECT 4.35::float8 AS x, 0.285::float8 AS y) GROUP BY x, y"))
                .containsExactly("435|29|1|0.62143|0.62143");
    }

    @Test
    void aConstantThatIsCastByWayOfTextKeepsItsMeaning() throws SQLException {
        assertThat(run("SELECT '02:00:00 PM'::TEXT::TIME")).containsExactly("14:00:00");
        assertThat(withText("SELECT hex((?::text)::bytea), $1::text", "\\x0105"))
                .containsExactly("0105|\\x0105");
    }

    private void createMoments() throws SQLException {
        run("DROP TABLE IF EXISTS moments");
        run("CREATE TABLE moments (ts TIMESTAMP, tz TIMESTAMPTZ, day DATE)");
        run("INSERT INTO moments VALUES ('2027-07-05 14:00', '2027-07-05 10:00', '2027-07-05')");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT max(n) FROM (SELECT 10 AS n UNION ALL SELECT ?)                          | 9          | 10
            SELECT sum(n) FROM (SELECT ? AS n UNION SELECT 10)                              | 010        | 10
            WITH c AS (SELECT 10 AS n) SELECT count(*) FROM (FROM c EXCEPT SELECT ?)        | 010        | 0
            SELECT max(n) FROM (SELECT 1, 2, 10 AS n UNION SELECT *, ? FROM (SELECT 1, 2))  | 9          | 10
            SELECT 2.5 UNION SELECT ? ORDER BY 1 DESC LIMIT 1                               | 10.123456  | 10.123456
            SELECT make_date(2027, 7, 5) UNION SELECT ?                                     | 2027-07-05 +02 | 2027-07-05
            SELECT max(s) FROM (SELECT NULL AS s UNION SELECT ?)                            | 007        | 007
            """)
    void aParameterInASetOperationHasTheOtherSidesType(String sql, String value, String result) throws SQLException {
        assertThat(withText(sql, value)).containsExactly(result);
    }

    @Test
    void aStringInASetOperationStaysTextWhenItIsDescribed() throws SQLException {
        try (Connection prepared = open(2, "prepareThreshold=-1");
                PreparedStatement select = prepared.prepareStatement("SELECT 1 UNION SELECT ? ORDER BY 1")) {
            select.setString(1, "total");
            assertThat(rows(select.executeQuery())).containsExactly("1", "total");
        }
    }

    @Test
    void aNumberInParenthesesKeepsItsScaleAfterDistinct() throws SQLException {
        assertThat(run("SELECT DISTINCT (1.23456)::numeric")).containsExactly("1.23456");
        assertThat(run("SELECT ALL (1.23456)::numeric")).containsExactly("1.23456");
    }

    @Test
    void bareBytesAreFoundBesideArithmeticOnAParameter() throws SQLException {
        String sql = "SELECT from_hex('0102') = '\\x0102' AND now() > ? - interval '1 day'";
        try (PreparedStatement select = connection.prepareStatement(sql)) {
            select.setObject(1, OffsetDateTime.parse("2020-01-05T01:00+02:00"));
            assertThat(rows(select.executeQuery())).containsExactly("t");
        }
    }

    /** These are the queries of psql's command that shows a view. */
    @Test
    void aViewsDefinitionIsFoundAsPsqlAsksForIt() throws SQLException {
        run("CREATE TABLE viewed (n INTEGER)");
        run("CREATE VIEW viewing AS FROM viewed");
        String oid =
                run("SELECT 'viewing'::pg_catalog.regclass::pg_catalog.oid").getFirst();
        assertThat(run(
                        "SELECT nspname, relname, relkind, pg_catalog.pg_get_viewdef(c.oid, true), pg_catalog.array_remove("
                                + "pg_catalog.array_remove(c.reloptions,'check_option=local'),'check_option=cascaded') AS reloptions,"
                                + " CASE WHEN 'check_option=local' = ANY (c.reloptions) THEN 'LOCAL'::text ELSE NULL END AS checkoption"
                                + " FROM pg_catalog.pg_class c LEFT JOIN pg_catalog.pg_namespace n ON c.relnamespace = n.oid WHERE c.oid = "
                                + oid))
                .containsExactly("public|viewing|v|FROM viewed|null|null");
    }

    /** Like asyncpg, this client asks for the types once. */
    @Test
    void aStatementMustBePreparedAgainOnceItsParametersTypeHasChanged() throws SQLException, IOException {
        run("CREATE TABLE widened (n INTEGER, wh REAL)");
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), cluster.port(0) + 2)) {
            DataOutputStream out = new DataOutputStream(socket.getOutputStream());
            DataInputStream in = new DataInputStream(socket.getInputStream());
            exchange(in, out, "\0\0\3\0\0user\0tidewater\0\0");
            exchange(in, out, "Ps\0INSERT INTO widened VALUES ($1, $2)\0\0\0", "DSs\0", "S");
            String[] insert = {"B\0s\0\0\0\0\2\0\0\0\0011\0\0\0\0012\0\0", "E\0\0\0\0\0", "S"};

            run("ALTER TABLE widened ALTER COLUMN n TYPE BIGINT");
            assertThat(exchange(in, out, insert)).contains("INSERT 0 1");
            run("ALTER TABLE widened ALTER COLUMN wh TYPE DOUBLE");
            assertThat(exchange(in, out, insert)).contains("RevalidateCachedQuery");
        }
    }

    /** Each message starts with its type, which is zero for the first. Returns the answers up to ReadyForQuery. */
    private static String exchange(DataInputStream in, DataOutputStream out, String... messages) throws IOException {
        for (String message : messages) {
            out.writeBytes(message.startsWith("\0") ? "" : message.substring(0, 1));
            out.writeInt(message.length() + 3);
            out.writeBytes(message.substring(1));
        }
        StringBuilder answers = new StringBuilder();
        for (int type = 0; type != 'Z'; ) {
            type = in.readByte();
            answers.append(new String(in.readNBytes(in.readInt() - 4), StandardCharsets.ISO_8859_1));
        }
        return answers.toString();
    }

    /** pgJDBC sends its first question mark as {@code $1}, so the statement can use that again. */
    private List<String> withText(String sql, String value) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            statement.setObject(1, value, Types.OTHER);
            return statement.execute() ? rows(statement.getResultSet()) : List.of();
        }
    }
}
