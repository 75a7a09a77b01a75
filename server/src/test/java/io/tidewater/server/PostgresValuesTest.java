package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.StringReader;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/** No value changes between a PostgreSQL driver and a table. */
class PostgresValuesTest extends PostgresFixture {
    @ParameterizedTest
    @ValueSource(strings = {"binaryTransfer=false", "prepareThreshold=-1"})
    void anInsertKeepsTheOffsetOfADeclaredTime(String mode) throws SQLException {
        String table = "zoned_" + mode.substring(0, 5);
        run("CREATE TABLE " + table + " (ts TIMESTAMP, day DATE)");
        OffsetDateTime time = OffsetDateTime.parse("2027-01-05T01:00+02:00");
        try (Connection typed = open(2, mode)) {
            for (String rows : List.of(
                    "VALUES (?, ?)",
                    "VALUES (coalesce(?, NULL), (?))",
                    "SELECT ?, day FROM " + table + " WHERE ts >= ? LIMIT 1")) {
                try (PreparedStatement insert = typed.prepareStatement("INSERT INTO " + table + " " + rows)) {
                    insert.setObject(1, time);
                    insert.setObject(2, time);
                    assertThat(insert.executeUpdate()).as(rows).isOne();
                }
            }
        }
        assertThat(run("SELECT *, count(*) FROM " + table + " GROUP BY ALL"))
                .containsExactly("2027-01-04 23:00:00|2027-01-04|3");
    }

    @ParameterizedTest
    @CsvSource({
        "REAL, DOUBLE, 123456789.125",
        "DOUBLE, BIGINT, 9007199254740993",
        "BLOB, TEXT, abcd",
        "'DECIMAL(9,2)', 'DECIMAL(9,4)', 0.1249",
        "INTEGER, TEXT, 007",
        "BOOLEAN, INTEGER, 1",
        "BIGINT, REAL, 123456792",
        "TIMESTAMP, TEXT, 2027-01-05T10:00:00+02:00",
    })
    void aPreparedSelectNeverRoundsAColumnWhoseTypeHasChanged(String before, String after, String value)
            throws SQLException {
        String table = "retyped_" + before.replaceAll("\\W", "");
        run("CREATE TABLE %s (x %s)".formatted(table, before));
        try (Connection prepared = open(2, "prepareThreshold=-1");
                PreparedStatement select = prepared.prepareStatement("SELECT x FROM " + table);
                PreparedStatement filtered = prepared.prepareStatement("SELECT x FROM " + table + " WHERE 1 = ?")) {
            filtered.setInt(1, 1);
            assertThat(rows(select.executeQuery())).isEmpty();
            assertThat(rows(filtered.executeQuery())).isEmpty();
            run("DROP TABLE " + table);
            run("CREATE TABLE %s (x %s)".formatted(table, after));
            run("INSERT INTO %s VALUES ('%s')".formatted(table, value));

            // The driver prepares them again by itself.
            try (PreparedStatement fresh = prepared.prepareStatement("SELECT x AS again FROM " + table)) {
                assertThat(List.of(firstValue(select), firstValue(filtered))).containsOnly(firstValue(fresh));
            }
        }
    }

    @Test
    void floatAndNumericMeanWhatTheyDoInPostgres() throws SQLException {
        run("CREATE TABLE floats (a FLOAT, float FLOAT NOT NULL, fine DECIMAL(20,8))");
        run("ALTER TABLE floats ADD COLUMN b float");
        try (PreparedStatement insert =
                connection.prepareStatement("INSERT INTO floats VALUES (?::FLOAT, CAST(? AS float), ?::NUMERIC, ?)")) {
            for (int index = 1; index <= 4; index++) {
                insert.setObject(index, index == 3 ? "0.00012" : "123456789.125", Types.OTHER);
            }
            insert.executeUpdate();
        }
        assertThat(run("SELECT * FROM (SELECT a, b, fine, floats.float AS float FROM floats)"))
                .containsExactly("123456789.125|123456789.125|0.00012000|123456789.125");
    }

    @ParameterizedTest
    @ValueSource(strings = {"\u3000INSERT INTO %s VALUES (1)", "\u2003insert\u00A0INTO %s VALUES (1)"})
    void noSpellingOfAWriteEscapesItsBlock(String insert) throws SQLException {
        String table = "spaced_" + (int) insert.charAt(0);
        run("CREATE TABLE " + table + " (n INTEGER)");
        run("BEGIN");
        run(insert.formatted(table));
        run("ROLLBACK");
        run("BEGIN READ ONLY");
        run("RESET ALL");
        assertThat(stateOf(() -> run("INSERT INTO " + table + " VALUES (1)"))).isEqualTo("25006");
        run("ROLLBACK");
        assertThat(stateOf(() -> run("ınsert INTO " + table + " VALUES (1)"))).isEqualTo("42601");
        assertThat(run("SELECT count(*) FROM " + table)).containsExactly("0");
    }

    @Test
    void aNumericParameterIsDescribedAsItRuns() throws SQLException {
        try (Connection prepared = open(2, "prepareThreshold=-1");
                PreparedStatement select = prepared.prepareStatement("SELECT 2 * ?::numeric")) {
            assertThat(select.getMetaData().getColumnType(1)).isEqualTo(Types.NUMERIC);
            select.setObject(1, "0.00012", Types.OTHER);
            assertThat(rows(select.executeQuery())).containsExactly("0.00024");
        }
    }

    @Test
    void aNumericParameterKeepsAllTheDigitsOfADouble() throws SQLException {
        try (PreparedStatement select = connection.prepareStatement("SELECT 0.1 >= ?")) {
            select.setBigDecimal(1, new BigDecimal("0.1000000000000000055511151231257827021181583404541015625"));
            assertThat(rows(select.executeQuery())).containsExactly("f");
        }
    }

    @Test
    void aChoiceAmongDecimalsIsStoredAsText() throws SQLException {
        run("CREATE TABLE labels (label TEXT) WITH (partitions = 1)");
        run("INSERT INTO labels SELECT coalesce(price, 0) FROM (VALUES (1.50), (NULL)) q(price)");
        assertThat(run("SELECT label FROM labels ORDER BY 1")).containsExactly("0", "1.50");
    }

    @Test
    void aViewOfAChoiceIsDescribedAsItIsRead() throws SQLException {
        run("CREATE TABLE offers (price NUMERIC(12,2)) WITH (partitions = 1)");
        run("CREATE VIEW priced AS SELECT coalesce(price, 0) AS amount FROM offers");
        assertThat(run("DESCRIBE priced").getFirst()).startsWith("amount|DECIMAL(12,2)");
    }

    @Test
    void aChoiceAmongTheKeysLeavesTheScaleOfTheValue() throws SQLException {
        assertThat(run("SELECT (max(price) OVER (ORDER BY coalesce(price, 0)))::text FROM (VALUES (1.50)) q(price)"))
                .containsExactly("1.50");
    }

    @Test
    void aParameterWithoutATypeIsAddedExactly() throws SQLException {
        try (PreparedStatement select = connection.prepareStatement(
                "SELECT price + ?, (price - '-3.3')::text FROM (VALUES (-3.33)) q(price)")) {
            select.setObject(1, "3.3", Types.OTHER);
            assertThat(rows(select.executeQuery())).containsExactly("-0.03|-0.03");
        }
    }

    @Test
    void aChoiceKeepsItsScaleBesideAParameter() throws SQLException {
        try (PreparedStatement select = connection.prepareStatement(
                "SELECT (coalesce(price, 0) + ?)::text FROM (SELECT NULL::numeric(10,2) AS price) q")) {
            select.setBigDecimal(1, new BigDecimal("1.5"));
            assertThat(rows(select.executeQuery())).containsExactly("1.5");
        }
    }

    @Test
    void aNumericInJsonKeepsItsLastZeros() throws SQLException {
        assertThat(run("SELECT to_json(10.50)::text, json_build_object('a', 10.50) ->> 'a'"))
                .containsExactly("10.50|10.50");
    }

    @Test
    void aTieWithAQuotientHasTheScaleOfTheFirst() throws SQLException {
        assertThat(run("SELECT greatest(0.5, 1 / 2.0)::text, least(1 / 2.0, 0.5)::text"))
                .containsExactly("0.5|0.50000000000000000000");
    }

    @Test
    void theTextOfAFractionStartsWithZero() throws SQLException {
        assertThat(run("SELECT 0.125::numeric(4,4)::text")).containsExactly("0.1250");
    }

    @Test
    void aChoiceAmongDecimalsKeepsTheChosenScale() throws SQLException {
        try (PreparedStatement select = connection.prepareStatement(
                "SELECT coalesce(price, 0)::text, coalesce(price, 7) / 3 FROM (SELECT NULL::numeric(38,18) AS price) q")) {
            assertThat(rows(select.executeQuery())).containsExactly("0|2.3333333333333333");
        }
    }

    @Test
    void anInsertThatReadsGivesItsCutInABlockAndOverHttp() throws SQLException {
        run("CREATE TABLE metered (id INTEGER); CREATE TABLE billed (id INTEGER); SELECT * FROM metered");
        String copy = "INSERT INTO billed SELECT id FROM metered";
        for (int id = 0; id < 2; id++) {
            run("SET tidewater.since = '%s'".formatted(run("SHOW tidewater.cut").getFirst()));
            run(other, "INSERT INTO metered VALUES (%d)".formatted(id));
            run("BEGIN; " + copy + "; COMMIT");
        }
        assertThat(run(other, "SELECT id FROM billed ORDER BY id")).containsExactly("0", "1");

        var answer = cluster.post(0, "/v1/sql", Map.of("sql", copy)).ok();
        assertThat(answer.get("behind")).hasToString("[]");
        Map<String, Object> readOn =
                Map.of("sql", "FROM metered", "since", List.of(answer.get("cut").asText()));
        assertThat(cluster.post(0, "/v1/sql", readOn).ok().get("rows")).hasToString("[]");
    }

    @Test
    void copyReadsNumericEscapesInItsOptionsAndSplitsNoRowAtAStrayReturn() throws SQLException, IOException {
        run("CREATE TABLE notes (note TEXT)");
        CopyManager copies = connection.unwrap(PGConnection.class).getCopyAPI();
        assertThat(stateOf(() -> copies.copyIn("COPY notes FROM STDIN", new StringReader("one\rrow\n"))))
                .isEqualTo("22P04");
        copies.copyIn("COPY notes FROM STDIN (NULL E'\\001')", new StringReader("001\r\001\r"));
        assertThat(run("SELECT note FROM notes ORDER BY note")).containsExactly("001", "null");
    }

    @Test
    void anArraysElementsKeepTheirUnicodeSpaces() throws SQLException {
        assertThat(run("SELECT length(unnest('{ \u2003a\u3000 , b }'::text[]))"))
                .containsExactly("3", "1");
    }

    @Test
    void aPreparedSelectIsNotRoundedToAnEarlierRunsScale() throws SQLException {
        try (Connection prepared = open(2, "prepareThreshold=1");
                PreparedStatement select = prepared.prepareStatement("SELECT round(12.345, ?)")) {
            for (int places : List.of(0, 0, 2)) {
                select.setInt(1, places);
                assertThat(firstValue(select)).hasToString(places == 0 ? "12" : "12.35");
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"numeric", "DECIMAL", "timestamp(0)", "timestamptz(3)", "char(3)", "character(3)"})
    void aColumnThatWouldHoldOtherValuesThanInPostgresIsRefused(String type) throws SQLException {
        run("CREATE TABLE IF NOT EXISTS declared (a numeric(9), b timestamp(6), c character varying(3), numeric int)");

        for (String sql : List.of("CREATE TABLE undeclared (id int, x %s)", "ALTER TABLE declared ADD x %s")) {
            assertThat(stateOf(() -> run(sql.formatted(type)))).isEqualTo("0A000");
        }
    }

    private static Object firstValue(PreparedStatement select) throws SQLException {
        try (ResultSet result = select.executeQuery()) {
            assertThat(result.next()).isTrue();
            return result.getObject(1);
        }
    }
}
