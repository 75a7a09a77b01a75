package io.tidewater.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.core.Token;
import io.tidewater.server.sql.Answer;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements that some release of DuckDB gets wrong. A plain DuckDB cannot be the judge, so their answers are written down. */
class DuckDbFaultsTest extends ClientFixture {
    private static final String ARROW = "\n=> ";

    /** The rows are made durable, since several faults need the statistics of a file. */
    @BeforeAll
    static void load(@TempDir Path directory) throws IOException {
        startCluster(directory, Map.of());
        List<Token> written = paragraphs("duckdb-faults.txt")
                .filter(paragraph -> !paragraph.contains(ARROW))
                .flatMap(String::lines)
                .flatMap(sql -> client.query(sql).toList().stream())
                .map(ack -> Token.parse((String) ack.get("token")))
                .toList();
        client.whenReached("durable", written).join();
    }

    @ParameterizedTest
    @MethodSource
    void theAnswerIsRight(String sql, String rows) {
        assertThat(rowsOf(sql)).as(sql).isEqualTo(rows);
    }

    /** DuckDB needs a file to go wrong here, and whether a read gives it one depends on the tiers, so the plan is checked too. */
    @Test
    void aRowNumberIsHiddenFromTheOptimizerOnlyBesideAJoinAndAnotherWindow() {
        String latest = "EXPLAIN FROM readings r %s QUALIFY row_number() OVER (PARTITION BY meter ORDER BY hour) = 1";
        String joined = "JOIN (SELECT id, rank() OVER (ORDER BY id) AS place FROM bills) b ON b.id = r.meter";

        assertThat(rowsOf(latest.formatted(joined))).contains("list_last");
        assertThat(rowsOf(latest.formatted(""))).doesNotContain("list_last");
    }

    @Test
    void anIntervalFromAParameterHasItsMonthsTakenFirst() {
        String sql =
                "SELECT day(tz - back), day(tz - $1::INTERVAL) FROM bills, (SELECT $1::INTERVAL AS back) WHERE id = 2";

        assertThat(Answer.of(client.query(sql, "1 month 1 hour")).rows()).hasToString("[[28, 28]]");
    }

    @Test
    void anInsertLosesNoDigitsOfScaledText() {
        String scaled = "'0.0000000001234e10'";
        client.query("CREATE TABLE rates (rate DECIMAL(4,3))").toList();
        client.query("INSERT INTO rates VALUES (%s)".formatted(scaled)).toList();

        client.query("INSERT INTO rates SELECT s FROM (VALUES (%s)) t(s)".formatted(scaled))
                .toList();

        assertThat(rowsOf("FROM rates")).isEqualTo("[[1.234], [1.234]]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.0000000001234e10", "0.0001234e4", "0.123351e1", "12340e-4", " +.000_1234E4 "})
    void scaledTextKeepsItsDigitsAsAConstantAndAsAParameter(String text) {
        String one = "(SELECT 1.234::DECIMAL(4,3) AS d)";
        for (String sql : List.of(
                "SELECT coalesce(NULL::DECIMAL(4,3), $1)::DECIMAL(4,3)",
                "SELECT $1::DECIMAL(4,3)",
                "SELECT TRY_CAST($1::TEXT AS DECIMAL(4,3))",
                "SELECT s::DECIMAL(4,3) FROM (SELECT $1 AS s)",
                "SELECT ([$1]::DECIMAL(4,3)[])[1]",
                "SELECT d FROM %s WHERE d = $1::DECIMAL(4,3)".formatted(one),
                "SELECT least(d + 1, $1)::DECIMAL(4,3) FROM %s GROUP BY least(d + 1, $1)".formatted(one))) {
            assertThat(rowsOf(sql.replace("$1", "'" + text + "'"))).as(sql).isEqualTo("[[1.234]]");
            assertThat(Answer.of(client.query(sql, text)).rows()).as(sql).hasToString("[[1.234]]");
        }
    }

    @Test
    void scaledTextTakesTheTypeOfAParameterBesideIt() {
        String sql = "SELECT count(*) FROM bills WHERE id < coalesce($1, $2)";

        assertThat(Answer.of(client.query(sql, "0.015e2", 9.5)).rows()).hasToString("[[1]]");
    }

    @Test
    void scaledTextInAColumnKeepsItsDigitsBesideADecimal() {
        client.query("CREATE TABLE texts (id INT, s TEXT, j JSON, d DECIMAL(4,3)) WITH (partitions = 1)");
        client.query("CREATE MATERIALIZED VIEW matching AS SELECT sum(id) FROM texts WHERE s = d");
        client.query("INSERT INTO texts VALUES (1, $1, $1, 1.234), (2, '0', '0', 1.234)", "0.00001234e5");

        for (String condition : List.of(
                "s = d",
                "1.234 = lower(s)",
                "s IN (2.000, 3.000, 1.234)",
                "s IS DISTINCT FROM 0.000",
                "j > 1.000",
                "nullif(s, 0.000) = '0.00001234e5'",
                "CASE s WHEN d THEN true END",
                "id IN (SELECT id FROM (SELECT id, s AS d FROM texts) WHERE d = 1.234)",
                "id IN (SELECT id FROM texts QUALIFY lag(d, 5, s) OVER () = 1.234)")) {
            assertThat(rowsOf("SELECT id FROM texts WHERE " + condition))
                    .as(condition)
                    .isEqualTo("[[1]]");
        }
        String byValue = "SELECT id FROM texts WHERE s = $1";
        assertThat(Answer.of(client.query(byValue, "0")).rows()).hasToString("[[2]]");
        assertThat(Answer.of(client.query(byValue, new BigDecimal("1.234"))).rows())
                .hasToString("[[1]]");
        assertThat(rowsOf("FROM matching")).isEqualTo("[[1]]");

        client.query("DELETE FROM texts WHERE s = 0.000");
        assertThat(rowsOf("SELECT id FROM texts")).isEqualTo("[[1]]");
    }

    @Test
    void scaledTextPicksAndSetsTheRightRows() {
        String text = "0.00001234e5";
        client.query("CREATE TABLE fees (id INT PRIMARY KEY, fee DECIMAL(4,3), note TEXT) WITH (partitions = 1)");
        client.query("CREATE MATERIALIZED VIEW due AS SELECT sum(id) FROM fees WHERE fee = '%s'".formatted(text));
        client.query("INSERT INTO fees VALUES (1, 0, ''), (2, $1, $1), (4, 0, '')", text);
        client.query("UPDATE fees SET fee = $1, note = $1 WHERE id = 4", text);
        assertThat(rowsOf("FROM due")).isEqualTo("[[6]]");

        client.query("UPDATE fees SET note = 'seen' WHERE fee IN ('%s', 2) AND id < 4".formatted(text));
        client.query("DELETE FROM fees WHERE fee = '%1$s' AND note = '%1$s'".formatted(text));

        assertThat(rowsOf("FROM fees ORDER BY id")).isEqualTo("[[1, 0.000, ], [2, 1.234, seen]]");
        client.query("ERASE FROM fees WHERE id = (SELECT id FROM fees WHERE fee = '%s')".formatted(text));
        assertThat(rowsOf("SELECT id FROM fees")).isEqualTo("[[1]]");
    }

    @Test
    void aGuardKeepsNoViewFromBeingMaterialized() {
        client.query("""
                        CREATE MATERIALIZED VIEW guarded AS SELECT strip_accents(note) AS plain, list_select([id], [1])[1] AS first,
                          sum(TRY_CAST(note AS DECIMAL(9,2))) AS total, max(date_diff('quarter', issued, tz)) AS quarters,
                          max(json_merge_patch('{}', '{}')::TEXT) AS patched, bool_or(TRY_CAST(issued AS TIMESTAMP) < tz) AS early
                        FROM bills WHERE id = 2 GROUP BY 1, 2""").toList();

        assertThat(rowsOf("FROM guarded")).isEqualTo("[[oil, 2, null, -8, {}, false]]");
    }

    @Test
    void aMaterializedViewHasTheGuardsToo() {
        client.query("CREATE TABLE events (doc JSON, tz TIMESTAMPTZ, back TEXT)")
                .toList();
        client.query("INSERT INTO events VALUES ('{\"0\": 7}', '2024-03-31', '1 month 1 hour')")
                .toList();
        client.query(
                        "CREATE MATERIALIZED VIEW firsts AS SELECT doc['0']::TEXT AS first, max(day(tz - back::INTERVAL)) FROM events GROUP BY 1")
                .toList();

        assertThat(rowsOf("FROM firsts")).isEqualTo("[[7, 28]]");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            1 | attributes['customer'] = 7
            2 | to_json(attributes) ->> 'customer' = '7'
            3 | tz - (CASE WHEN id > 0 THEN INTERVAL '1 month 1 hour' END) < TIMESTAMPTZ '2024-02-29'
            4 | (attributes -> 'rate') = 1.234
            """)
    void anEraseTakesTheDeletedRowThatItsSelectGave(int number, String condition) {
        String table = "gone_" + number;
        rowsOf("CREATE TABLE %s (id INTEGER, attributes JSON, tz TIMESTAMPTZ) WITH (partitions = 1)".formatted(table));
        rowsOf("""
                INSERT INTO %s VALUES (1, '{"customer": 7, "rate": "0.00001234e5"}', '2024-03-31 00:10:00'), (2, '{"customer": 8}', NULL)
                """.formatted(table));

        for (String verb : List.of("DELETE", "ERASE")) {
            assertThat(client.query("%s FROM %s WHERE %s".formatted(verb, table, condition))
                            .toList()
                            .getFirst()
                            .get("rows"))
                    .as(verb)
                    .hasToString("1");
        }
    }

    @Test
    void anEraseFailsIfItsConditionDoesOnADeadRow() {
        rowsOf("CREATE TABLE codes (id INTEGER, code TEXT, zone TEXT) WITH (partitions = 1)");
        rowsOf("INSERT INTO codes VALUES (1, '7', 'UTC'), (2, 'no. 7', 'nowhere'), (3, '7', 'UTC'), (4, NULL, 'UTC')");
        rowsOf("DELETE FROM codes");

        for (String condition : List.of(
                "code::INTEGER = 7",
                "NOT (id > 9 OR code::INTEGER <> 7)",
                "code::INTEGER IN (1, 2, 3, 4, 5, 6, 7)",
                "code IN (1, 2, 3, 4, 5, 6, 7) AND id + 1 > 0",
                "CASE WHEN id > 0 AND code::INTEGER = 7 THEN 1 ELSE 0 END = 1")) {
            assertThatThrownBy(() -> rowsOf("ERASE FROM codes WHERE " + condition))
                    .as(condition)
                    .hasMessageContaining("fails on 1 stored rows");
        }
        assertThatThrownBy(() -> rowsOf("ERASE FROM codes WHERE hour(now() AT TIME ZONE zone) >= 0"))
                .hasMessageContaining("nowhere");
        for (String condition : List.of("code::INTEGER = 7 AND id + 0 = 1", "TRY(code::INTEGER) = 7")) {
            assertThat(client.query("ERASE FROM codes WHERE " + condition)
                            .toList()
                            .getFirst()
                            .get("rows"))
                    .as(condition)
                    .hasToString("1");
        }
    }

    @Test
    void aDeleteTakesTheMonthsOfAViewsIntervalFirst() {
        client.query("CREATE TABLE leases (id INTEGER, ends TIMESTAMPTZ)").toList();
        client.query("INSERT INTO leases VALUES (1, '2024-03-31'), (2, '2024-04-15')")
                .toList();

        client.query("DELETE FROM leases WHERE ends - (SELECT span FROM notices) < TIMESTAMPTZ '2024-02-29'")
                .toList();

        assertThat(rowsOf("SELECT id FROM leases")).isEqualTo("[[2]]");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SELECT false IN (1 IN (SELECT 2))                                                         | Write =
            SELECT false NOT IN (EXISTS (SELECT 1 WHERE false))                                       | Write =
            DELETE FROM contracts WHERE false IN (id > ANY (SELECT 9 WHERE false))                    | Write =
            WITH c AS (SELECT 1 AS x) (WITH c AS (SELECT 2 AS x) SELECT x FROM c)                     | SELECT * FROM (WITH
            SELECT lead(ended, 1, DATE '2030-01-01' ORDER BY id IGNORE NULLS) OVER () FROM contracts  | into OVER
            SELECT 'a' COLLATE en > ANY (SELECT unnest(['Z', 'f']))                                   | EXISTS
            SELECT COLUMNS(lambda c: c IN ('id', 'note')) FROM bills FULL JOIN contracts USING (id)   | subquery
            SELECT median(x) FROM (VALUES (90071992547409.97::DECIMAL(18,2)), (90071992547409.93)) t(x) | DECIMAL(38, s)
            SELECT day(generate_series(TIMESTAMPTZ '2024-03-31', TIMESTAMPTZ '2024-02-01', INTERVAL '-1 month -1 hour')[2]) | Use TIMESTAMP
            WITH words AS (SELECT 'a' COLLATE en AS w) SELECT w > ANY (SELECT unnest(['Z', 'f'])) FROM words | EXISTS
            SELECT regexp_extract('abcd', '(z)', ['g'], 'k').g | number of a group
            SELECT 5 + ~2 & 12 | (~x)
            FROM (SELECT note AS k FROM bills) JOIN (SELECT 1.234 AS k) USING (k) | Cast one
            WITH RECURSIVE r(x) AS (SELECT 1.234 UNION SELECT note FROM bills, r) FROM r | Cast one
            SELECT '[0.00001234e5]'::DECIMAL(4,3)[] | by itself
            SELECT id FROM bills WHERE CASE WHEN random() < 2 THEN note END = 1.234 | Cast one
            SELECT TIMESTAMPTZ '2027-07-05 11:00:00 BST' | several zones
            DELETE FROM bills WHERE tz < '2027-07-05 11:00:00 ast' | several zones
            INSERT INTO bills (tz) VALUES ('2027-07-05 11:00:00'), ('2027-07-05 11:00:00 BST') | several zones
            INSERT INTO bills (tz) SELECT concat(issued, ' 11:00:00 BST') FROM bills | several zones
            SELECT concat(issued, ' 11:00:00 NST')::TIMESTAMPTZ FROM bills | several zones
            SELECT tz = concat(issued, ' 11:00:00 BST') FROM bills | several zones
            SELECT strptime(concat(issued, ' 11:00 BST'), '%Y-%m-%d %H:%M %Z') FROM bills | several zones
            SELECT tz AT TIME ZONE 'BST' FROM bills | several zones
            SELECT strptime('2027-07-05 11:00 AM BST', '%Y-%m-%d %I:%M %p %Z') | several zones
            SELECT strptime(concat('BST ', issued), '%Z %Y-%m-%d') FROM bills | several zones
            SELECT tz AT TIME ZONE place FROM bills, (VALUES ('BST')) sites(place) | several zones
            SELECT make_timestamptz(2027, 7, 5, 11, 0, 0, place) FROM (VALUES ('BST')) sites(place) | several zones
            SELECT time_bucket(INTERVAL 1 DAY, tz, place) FROM bills, (VALUES ('BST')) sites(place) | several zones
            SELECT json_transform('{"a": 0.00001234e5}', '{"a": "DECIMAL(4,3)"}') | by itself
            SELECT json_transform('{"a": "39858e-5"}', '{"a": "DECIMAL(4,3)"}') | by itself
            SELECT '[1.2e-3]'::DECIMAL(3,3)[] | by itself
            SELECT TRY_CAST('[0.002e2]' AS DECIMAL(4,3)[]) | by itself
            SELECT cast_to_type(concat('0.00001234e', 5), 1.234) | by itself
            SELECT s, s = 1.234 FROM (SELECT '0.00001234e5' AS s) | without an exponent
            FROM range(TIMESTAMPTZ '2024-03-31', '2024-02-01', INTERVAL '-1 month -1 hour') | Use TIMESTAMP
            """)
    void aRareFormIsRefusedWithAnotherThatIsRight(String sql, String advice) {
        assertThatThrownBy(() -> rowsOf(sql)).hasMessageContaining(advice);
    }

    private static String rowsOf(String sql) {
        return Answer.of(client.query(sql)).rows().toString();
    }

    static Stream<Arguments> theAnswerIsRight() throws IOException {
        return paragraphs("duckdb-faults.txt")
                .filter(paragraph -> paragraph.contains(ARROW))
                .map(paragraph -> Arguments.of((Object[]) paragraph.split(ARROW, 2)));
    }

    private static Stream<String> paragraphs(String file) throws IOException {
        try (InputStream in = DuckDbFaultsTest.class.getResourceAsStream(file)) {
            String text = new String(in.readAllBytes(), UTF_8).replaceAll("(?m)^--.*\n", "");
            return Stream.of(text.split("\n\n+", -1)).map(String::strip);
        }
    }
}
