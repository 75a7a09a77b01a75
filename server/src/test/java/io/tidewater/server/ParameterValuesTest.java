package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Parameters and names mean what their writer meant, wherever they stand, or the statement is refused. */
class ParameterValuesTest extends ClientFixture {
    private static final String NOON_UTC = "2026-03-01T17:30:00+05:30";

    @BeforeAll
    static void start(@TempDir Path directory) throws IOException {
        startCluster(directory, Map.of());
        rows("CREATE TABLE t (ts TIMESTAMP, tz TIMESTAMPTZ, note TEXT, wh BIGINT, price DECIMAL(6,1))");
        rows("INSERT INTO t VALUES ('2026-03-01 12:00', '2026-03-01 12:00', '" + NOON_UTC + "', 500, 2.5)");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ts = $1",
                "$1 IS NULL OR ts = $1",
                "ts = $1 AND tz = $1 AND note = $1",
                "ts BETWEEN $1 AND $1",
                "ts IN ($1, TIMESTAMP '2020-01-01')",
                "ts = coalesce($1, ts)",
                "ts = coalesce($1, '2020-01-01')",
                "ts = coalesce($1, $1)::TIMESTAMP",
                "ts = nullif($1, '')::TIMESTAMP",
                "ts = upper(trim($1))::TIMESTAMP",
                "ts = CASE WHEN wh > 0 THEN $1 ELSE '2020-01-01' END",
                "ts = greatest($1, '2026-03-01 11:00')::TIMESTAMP",
                "ts = least($1, '2026-03-01 13:00')",
                "list_contains([$1, $1]::TIMESTAMP[], ts)",
                "ts IN (SELECT unnest([$1, $1]))",
                "ts IN (SELECT x FROM (VALUES ($1), ($1)) v(x))",
                "date_diff('minute', ts, $1) = 0",
                "note = coalesce($1, 'x') AND note LIKE $1 AND contains(note, $1) AND list_contains([$1, $1], note)",
                "EXISTS (SELECT $1 AS since FROM t WHERE ts = since)",
                "EXISTS (SELECT $1 AS \"Ä\", \"Ä\" AS b FROM t GROUP BY wh HAVING max(ts) = b)",
                "EXISTS (SELECT ts FROM t INTERSECT SELECT $1)",
                "ts = (SELECT min(g) FROM generate_series($1, TIMESTAMP '2026-03-02', INTERVAL 1 HOUR) s(g))",
                "ts IN (FROM unnest([$1, TIMESTAMP '2020-01-01']))",
                "ts = ({'a': coalesce($1, TIMESTAMP '2020-01-01')}).a",
                "ts IN (VALUES (greatest(list_transform([$1], lambda e: e)[1], [$1][1])), ([$1, $1][2]))",
                "ts = if(wh > 0, $1, '2020-01-01')",
                "ts IN (SELECT x FROM unnest([$1, $1]) WITH ORDINALITY v(x))",
                "ts IN (FROM generate_series(coalesce($1, $1)::TIMESTAMP, $1::TIMESTAMP, INTERVAL 1 HOUR))",
                "ts = $1::TIMESTAMP - INTERVAL 0 HOUR",
                "ts = (SELECT max(ts) FROM t WHERE ts <= $1 AND ts >= $1)"
            })
    void anOffsetHoldsWhereverTheTimeStands(String condition) {
        String sql = "SELECT count(*) FROM t WHERE " + condition;
        assertThat(rows(sql, NOON_UTC)).isEqualTo("[[1]]");
        assertThat(cluster.post(1, "/v1/sql", Map.of("sql", sql, "params", List.of(NOON_UTC)))
                        .ok()
                        .get("rows"))
                .hasToString("[[1]]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"2026-03-01 9:00:00-03:00", "2026/3/1 14:00+0200", " 2026-02-28 24:00:00.-12"})
    void anOffsetHoldsInEverySpellingOfATime(String noon) {
        assertThat(rows("SELECT count(*) FROM t WHERE ts = $1", noon)).isEqualTo("[[1]]");
    }

    @Test
    void arraysOfTimesAreInsertedByTheirColumnsTypes() {
        rows("CREATE TABLE w (ts TIMESTAMP, cast_ts TIMESTAMP, note TEXT)");
        String sql = "INSERT INTO w SELECT unnest($1), unnest($1::TIMESTAMP[]), unnest($1)";
        cluster.post(1, "/v1/sql", Map.of("sql", sql, "params", List.of(List.of(NOON_UTC, NOON_UTC))))
                .ok();
        rows("INSERT INTO w VALUES (nullif($1, ''), greatest($1, $2), coalesce($1, $2))", NOON_UTC, NOON_UTC);
        assertThat(rows("SELECT *, count(*) FROM w GROUP BY ALL"))
                .isEqualTo("[[2026-03-01T12:00, 2026-03-01T12:00, %s, 3]]".formatted(NOON_UTC));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "wh * $1 = 140",
                "wh + $1 > 500",
                "(SELECT y FROM (SELECT $1 AS rate, wh * rate AS y FROM t)) = 140",
                "NOT EXISTS (SELECT $1 AS least FROM t WHERE wh - 500 = least)",
                "(SELECT min(x) FROM unnest([$1, 7]) u(x)) = 0.28",
                "(SELECT sum(wh) * $1 FROM t) = 140",
                "wh - 500 < $1 AND wh - 500 <> coalesce($1, '1') AND wh - 500 <> nullif($1, '')",
                "wh - 500 NOT IN (SELECT unnest([$1, $1]))",
                "NOT list_contains([wh - 500], $1)",
                "(SELECT wh * $1 FROM t GROUP BY wh * $1) = 140",
                "length(concat($1, '')) = length($1) AND NOT contains(note, $1) AND note <> coalesce($1, note)"
            })
    void aFractionHoldsWhereverItStands(String condition) {
        for (String fraction : List.of("0.28", "28e-2", "0.028e1", " .28")) {
            assertThat(rows("SELECT count(*) FROM t WHERE " + condition, fraction))
                    .as(fraction)
                    .isEqualTo("[[1]]");
        }
    }

    @Test
    void aFractionThatASubqueryPassesToUsingIsNotRounded() {
        String sql = "SELECT count(*) FROM t JOIN (SELECT $1 AS wh) USING (wh)";
        assertThat(rows(sql, "499.6")).isEqualTo("[[0]]");
        assertThat(rows(sql, "500.0")).isEqualTo("[[1]]");
    }

    @Test
    void aZonesNameHoldsAsAnOffsetDoes() {
        String sql = "SELECT count(*) FROM t WHERE ts = $1";
        assertThat(rows(sql, "2026-03-01 12:00:00 Europe/Berlin")).isEqualTo("[[0]]");
        assertThat(rows(sql, "2026-03-01 13:00:00 Europe/Berlin")).isEqualTo("[[1]]");
        assertThatThrownBy(() -> rows(sql, "2026-03-01 12:00:00 Europe/Bielefeld"))
                .hasMessageContaining("Europe/Bielefeld");

        rows("CREATE TABLE zoned (ts TIMESTAMP, note TEXT)");
        rows("INSERT INTO zoned VALUES ($1, $1)", "2026-07-01 14:00 CET");
        assertThat(rows("FROM zoned")).isEqualTo("[[2026-07-01T12:00, 2026-07-01 14:00 CET]]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"13:00:00 BST", "14:00 cest", "08:00:00 EDT", "12:00:00 PM"})
    void aWordAfterATimeMeansWhatItDoesInPostgres(String noon) {
        assertThat(rows("SELECT count(*) FROM t WHERE ts = $1", "2026-03-01 " + noon))
                .isEqualTo("[[1]]");
    }

    @Test
    void aTimeMayHaveAmOrPm() {
        assertThat(rows(
                        "SELECT $1::TIMESTAMP, $2::TIMESTAMP, $3::TIMESTAMP",
                        "2026-03-01 12:30:00 AM",
                        "2026-03-01 9:30:00 am",
                        "2026-03-01 9:30:00 PM"))
                .isEqualTo("[[2026-03-01T00:30, 2026-03-01T09:30, 2026-03-01T21:30]]");
        assertThat(rows(
                        "SELECT count(*) FROM t WHERE tz = $1 AND tz > $2",
                        "2026-03-01 12:00 PM",
                        "2026-03-01 09:00 AM"))
                .isEqualTo("[[1]]");
    }

    @Test
    void aTimeOfDayKeepsItsAmOrPm() {
        assertThat(rows(
                        "SELECT hour($1::TIME), hour($2::TIME), $2, ts::TIME > $2 FROM t LIMIT 1",
                        "2026-03-01 02:00:00 PM",
                        "12:30:00 AM"))
                .isEqualTo("[[14, 0, 12:30:00 AM, true]]");
    }

    @Test
    void aTimeThatDuckDbComputesWithAsItBindsKeepsItsType() {
        String series =
                "generate_series(coalesce($1, TIMESTAMP '2026-01-01'), TIMESTAMP '2026-03-02', INTERVAL 1 HOUR)";
        assertThat(rows("SELECT min(g) FROM " + series + " s(g)", NOON_UTC)).isEqualTo("[[2026-03-01T12:00]]");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "t WHERE ts = split_part($1, '|', 1)::TIMESTAMP",
                "(SELECT $1 AS a, ({'k': 'x', 'v': a}).v AS b FROM t WHERE ts = b)",
                "t WHERE ts = replace(upper($1), 'T', ' ')::TIMESTAMP",
                "t WHERE ts = replace($1, 'T', ' ') AND ts IN (upper($1) || '', TIMESTAMP '2020-01-01')",
                "t WHERE ts = TRY_CAST(concat($1, '') AS TIMESTAMP) AND TRY_CAST(left($1, 3) AS TIMESTAMP) IS NULL",
                "t WHERE ts + INTERVAL 330 MINUTE = left($1, 19)::TIMESTAMP AND ts::DATE = left($1, 10)",
                "t WHERE tz = string_split($1, '|')[1]::TIMESTAMPTZ AND note = split_part($1, '|', 1)",
                "t WHERE ts + INTERVAL 330 MINUTE = string_split($1::TEXT, '|')[1]::TIMESTAMP",
                "(SELECT replace($1, 'T', ' ')::TIMESTAMP = ts AS hit FROM t GROUP BY replace($1, 'T', ' ')::TIMESTAMP, ts) WHERE hit",
                "(SELECT greatest(({'v': $1}).v, ({'v': $1}).v) AS v, v AS w FROM t WHERE ts = w)"
            })
    void anOffsetHoldsInComputedTextAndInConstantStructs(String rest) {
        assertThat(rows("SELECT count(*) FROM " + rest, NOON_UTC)).isEqualTo("[[1]]");
    }

    @Test
    void twoConstantStructsKeepTheirOffsetsThroughAnAlias() {
        String sql = "SELECT greatest(({'v': $1}).v, ({'v': $2}).v) AS v, v AS w FROM t";
        assertThat(rows("SELECT count(*) FROM (" + sql + " WHERE ts = w)", NOON_UTC, NOON_UTC))
                .isEqualTo("[[1]]");
        assertThat(rows(sql, NOON_UTC, NOON_UTC)).isEqualTo("[[%1$s, %1$s]]".formatted(NOON_UTC));
    }

    @Test
    void aFractionAndATimeOfDayHoldInComputedText() {
        assertThat(rows("SELECT wh = replace($1, ',', ''), wh - 1 = split_part($1, '.', 1) FROM t", "499.5"))
                .isEqualTo("[[false, true]]");
        assertThat(rows("SELECT ts::DATE = replace($1, 'T', ' '), ts::DATE = left($1, 10) FROM t", "2026-03-01T12:00"))
                .isEqualTo("[[false, true]]");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(*) FROM t WHERE ts = string_split($1, '|')[1]::TIMESTAMP",
                "SELECT count(*) FROM t, (SELECT replace($1, 'T', ' ') AS since) WHERE ts = since",
                "SELECT count(*) FROM t WHERE (ts, wh) = (replace($1, 'T', ' '), 500)",
                "SELECT string_split($1, '|')[1] AS since FROM t WHERE ts = since",
                "INSERT INTO t (ts) SELECT replace($1, 'T', ' ')"
            })
    void computedTextThatIsConvertedElsewhereNeedsACast(String sql) {
        assertThatThrownBy(() -> rows(sql, NOON_UTC)).hasMessageContaining("cast that text to TIMESTAMPTZ");
    }

    @Test
    void computedTextWithAWordThatDuckDbMisreadsNeedsACast() {
        String sql = "SELECT count(*) FROM t WHERE ts = split_part($1, '|', 1)::TIMESTAMP";
        assertThat(rows(sql, "2026-03-01 13:00:00 Europe/Berlin")).isEqualTo("[[1]]");
        assertThatThrownBy(() -> rows(sql, "2026-03-01 13:00:00 BST")).hasMessageContaining("$1::TIMESTAMPTZ");
    }

    @Test
    void textStaysTextBesideAFractionThatIsANumber() {
        for (String sql : List.of(
                "SELECT v.code FROM t JOIN (VALUES ($1, $2)) v(code, p) ON price = p",
                "WITH v AS (SELECT $1 AS code, $2 AS p) SELECT code FROM t, v WHERE price = p",
                "WITH v AS (SELECT $2 AS p, $1 AS code, $1 AS q) SELECT code FROM t, v WHERE price = p AND wh > q")) {
            assertThat(rows(sql, "01.10", "2.5")).as(sql).isEqualTo("[[01.10]]");
            assertThat(rows(sql, "01.10", "2.46")).as(sql).isEqualTo("[]");
        }
    }

    @Test
    void aValueMayBeComparedWithTheEmptyStringToo() {
        for (String sql : List.of(
                "SELECT count(*) FROM t WHERE $1 = '' OR %s = $1",
                "WITH p AS (SELECT $1 a) SELECT count(*) FROM t, p WHERE a = '' OR %s = a",
                "WITH p AS (SELECT $1 a) SELECT count(*) FROM t, p WHERE a <> '' AND %s = a")) {
            assertThat(rows(sql.formatted("price"), "2.5")).as(sql).isEqualTo("[[1]]");
            assertThat(rows(sql.formatted("price"), "2.46")).as(sql).isEqualTo("[[0]]");
            assertThat(rows(sql.formatted("ts"), NOON_UTC)).as(sql).isEqualTo("[[1]]");
        }
    }

    @Test
    void aColumnThatIsBothTextAndAValueNeedsACastOnlyIfItWouldLoseSomething() {
        String sql = "WITH p AS (SELECT $1 a) SELECT count(*) FROM t, p WHERE length(a) > 1 AND %s = a";
        assertThat(rows(sql.formatted("price"), "2.50")).isEqualTo("[[1]]");
        assertThat(rows(sql.formatted("tz"), NOON_UTC)).isEqualTo("[[1]]");
        assertThatThrownBy(() -> rows(sql.formatted("price"), "2.46")).hasMessageContaining("$1::DOUBLE");
        assertThatThrownBy(() -> rows(sql.formatted("ts"), NOON_UTC)).hasMessageContaining("$1::TIMESTAMPTZ");
    }

    /** With a binding for each, these would not end in time. */
    @Test
    void manyTimesAreSettledTogether() {
        Object[] times = IntStream.range(0, 3_000).mapToObj(_ -> NOON_UTC).toArray();
        String rows = IntStream.rangeClosed(1, times.length)
                .mapToObj("(%1$d, $%1$d)"::formatted)
                .collect(Collectors.joining(", "));

        assertThat(rows("SELECT count(*) FROM t JOIN (VALUES " + rows + ") v(n, x) ON ts >= x AND ts <= x", times))
                .isEqualTo("[[3000]]");
    }

    @Test
    void aLongListOfRowsIsReadFieldByField() {
        rows("CREATE TABLE bills (meter INTEGER, ts TIMESTAMP, day DATE)");
        rows("INSERT INTO bills VALUES (7, '2026-03-01 12:00', '2026-03-01')");
        String pairs = IntStream.range(0, 500)
                .mapToObj(pair -> "($%d, $%d)".formatted(2 * pair + 1, 2 * pair + 2))
                .collect(Collectors.joining(", ", "(", ")"));
        Object[] values = IntStream.range(0, 1_000)
                .mapToObj(at -> at % 2 == 0 ? (Object) (at / 2) : "2026-03-01 12:00")
                .toArray();

        assertThat(rows("SELECT count(*) FROM bills WHERE (meter, ts) IN " + pairs, values))
                .isEqualTo("[[1]]");
        assertThat(rows("SELECT count(*) FROM bills WHERE (meter, day) IN " + pairs, values))
                .isEqualTo("[[0]]");
    }

    @Test
    void aTimeInARowIsComparedAsATime() {
        for (Object noon : List.of(LocalDateTime.of(2026, 3, 1, 12, 0), "2026-03-01T12:00:00Z", NOON_UTC)) {
            assertThat(rows("SELECT count(*) FROM t WHERE (ts, wh) IN (($1, 500), ($1, 1))", noon))
                    .isEqualTo("[[1]]");
        }
        assertThat(rows("SELECT count(*) FROM t WHERE (ts, wh) > ($1, 500)", "2026-03-01"))
                .isEqualTo("[[1]]");
    }

    @Test
    void aLargeWholeDoubleDoesNotFailALongInsert() {
        rows("CREATE TABLE wide (a BIGINT, b BIGINT, c BIGINT, d BIGINT, e BIGINT)");
        String values =
                IntStream.range(0, 10_000).mapToObj(_ -> "($1, $2, $2, $2, $2)").collect(Collectors.joining(", "));
        rows("INSERT INTO wide VALUES " + values, 0x1p60, 1);

        assertThat(rows("SELECT a, count(*) FROM wide GROUP BY a")).isEqualTo("[[%d, 10000]]".formatted(1L << 60));
    }

    @Test
    void aNullArrayIsEmptyWhateverTheOtherParametersAre() {
        for (Object other : List.of(1, List.of(1))) {
            Map<String, Object> request =
                    Map.of("sql", "SELECT 1 <> ALL($1) AND $2 IS NOT NULL", "params", Arrays.asList(null, other));
            assertThat(cluster.post(0, "/v1/sql", request).ok().get("rows")).hasToString("[[true]]");
        }
    }

    @Test
    void anArrayAfterInActsAsAList() {
        Map.of("wh NOT IN $1", "[[1]]", "wh IN $1", "[[0]]", "wh <> ALL($1)", "[[0]]", "7 IN $1[2:]", "[[1]]")
                .forEach((condition, count) -> {
                    Map<String, Object> request = Map.of(
                            "sql",
                            "SELECT count(*) FROM t WHERE " + condition,
                            "params",
                            List.of(Arrays.asList(null, 7)));
                    assertThat(cluster.post(0, "/v1/sql", request).ok().get("rows"))
                            .as(condition)
                            .hasToString(count);
                });
    }

    @Test
    void aParametersTypeDoesNotDependOnEarlierCalls() {
        // Each node gets both.
        for (Object upper : List.of(1e300, 1000)) {
            for (int node = 0; node < 3; node++) {
                Map<String, Object> request = Map.of(
                        "sql", "SELECT count(*) FROM t WHERE wh BETWEEN $1 AND $2", "params", List.of("500.4", upper));
                assertThat(cluster.post(node, "/v1/sql", request).ok().get("rows"))
                        .hasToString("[[0]]");
            }
        }
    }

    @Test
    void aTimeIsInsertedByItsColumnsTypeAndShownAsItCame() {
        rows("CREATE TABLE u (ts TIMESTAMP, note TEXT)");
        rows("INSERT INTO u SELECT $1, $1", NOON_UTC);
        rows("INSERT INTO u VALUES ($1, $1 || '')", NOON_UTC);

        assertThat(rows("SELECT ts, note, count(*) FROM u GROUP BY ALL"))
                .isEqualTo("[[2026-03-01T12:00, %s, 2]]".formatted(NOON_UTC));
        assertThat(rows("SELECT coalesce($1, ts) FROM t", NOON_UTC)).isEqualTo("[[2026-03-01T12:00]]");
        assertThat(rows("SELECT $1", NOON_UTC)).isEqualTo("[[%s]]".formatted(NOON_UTC));
        assertThat(rows("SELECT x::TIMESTAMP FROM (SELECT $1 AS x)", NOON_UTC)).isEqualTo("[[2026-03-01T12:00]]");
    }

    @Test
    void aFractionThatCameAsTextIsNotRounded() {
        assertThat(rows("SELECT count(*) FROM t WHERE wh > $1", "499.5")).isEqualTo("[[1]]");
        assertThat(rows("SELECT count(*) FROM t WHERE price > $1", "2.46")).isEqualTo("[[1]]");
        assertThat(rows("SELECT wh FROM t WHERE note <> $1 AND wh < $1", "500.4"))
                .isEqualTo("[[500]]");
    }

    @Test
    void aTimeIsNotCutToTheDateThatItIsComparedWith() {
        rows("CREATE TABLE days (day DATE)");
        rows("INSERT INTO days SELECT $1", "2026-03-01T12:00:00");
        Map<String, String> counts = Map.of(
                "days WHERE day < $1", "[[1]]",
                "days WHERE day = $1", "[[0]]",
                "days WHERE day IN ($1, DATE '2020-01-01')", "[[0]]",
                "days WHERE day BETWEEN $1 AND '2030-01-01'", "[[0]]",
                "days WHERE day = $1::DATE", "[[1]]",
                "days WHERE day >= coalesce($1, day)", "[[0]]",
                "days WHERE day = coalesce($1, day)::DATE", "[[1]]",
                "days WHERE $1 <= ANY (SELECT day FROM days)", "[[0]]",
                "t WHERE ts::DATE >= $1", "[[0]]");

        for (Object noon : List.of(LocalDateTime.of(2026, 3, 1, 12, 0), NOON_UTC, "2026-03-01 9:00")) {
            counts.forEach((rest, count) -> assertThat(rows("SELECT count(*) FROM " + rest, noon))
                    .as(rest)
                    .isEqualTo(count));
        }
        assertThat(rows("SELECT count(*) FROM days WHERE day = $1", "2026-03-01T00:00:00+01:00"))
                .isEqualTo("[[1]]");
    }

    @Test
    void aColumnIsNeverReplacedByTheClock() {
        rows("CREATE MATERIALIZED VIEW v AS SELECT ts AS localtime, count(*) AS n FROM t GROUP BY 1");
        for (String sql : List.of(
                "SELECT localtime FROM v",
                "SELECT ts AS LocalTime FROM t ORDER BY localtime",
                "WITH c(\"current_date\") AS (SELECT 1) SELECT current_date FROM c",
                "SELECT localtimestamp FROM (VALUES (1)) x(\"localtimestamp\")")) {
            assertThatThrownBy(() -> rows(sql)).as(sql).hasMessageContaining("the column or the clock");
        }
        assertThat(rows("SELECT v.localtime FROM v")).isEqualTo("[[2026-03-01T12:00]]");
        assertThat(rows("SELECT current_date > DATE '2026-01-01' AS later")).isEqualTo("[[true]]");
    }

    @Test
    void theLargestLimitTakesAnOffset() {
        assertThat(rows("SELECT wh FROM t ORDER BY wh LIMIT 9223372036854775807 OFFSET 1"))
                .isEqualTo("[]");
        assertThat(rows("SELECT wh FROM t LIMIT NULL OFFSET 0")).isEqualTo("[[500]]");
    }
}
