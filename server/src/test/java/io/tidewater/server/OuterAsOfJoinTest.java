package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.server.sql.Answer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The right side has keys that the left lacks. */
class OuterAsOfJoinTest extends ClientFixture {

    @BeforeAll
    static void start(@TempDir Path directory) throws IOException {
        startCluster(directory, Map.of("query.threads", "1"));
        client.query("CREATE TABLE readings (k BIGINT, t INTEGER) WITH (partitions = 1)");
        client.query("CREATE TABLE tariffs (k BIGINT, t INTEGER) WITH (partitions = 1)");
        client.query("INSERT INTO readings VALUES (2, 5)");
        client.query("INSERT INTO tariffs VALUES (1, 1), (2, 1), (3, 1)");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT r.k FROM %s",
                "SELECT r.* FROM %s LIMIT 5",
                "SELECT r.k FROM %s ORDER BY r.t",
                "SELECT r.k FROM %s ORDER BY 1 + 1",
                "SELECT k FROM (SELECT 7 AS lot, r.k FROM %s)",
                "SELECT DISTINCT r.k FROM %s",
                "SELECT r.k, count(*) FROM %s GROUP BY ALL",
                "SELECT row_number() OVER () FROM %s",
                "SELECT row_number() OVER () FROM (SELECT r.k FROM %s)",
                "WITH j AS (SELECT r.k FROM %s) FROM j WHERE k < 2 UNION ALL FROM j WHERE k > 1",
                "SELECT k FROM tariffs WHERE k IN (SELECT r.k FROM %s)"
            })
    void itEndsWhateverTakesItsRows(String statement) {
        for (String join : List.of(
                "readings l ASOF FULL", "(FROM readings WHERE t % 2 = 0) l ASOF FULL", "readings l ASOF RIGHT")) {
            String sql = statement.formatted(join + " JOIN tariffs r ON l.k = r.k AND l.t >= r.t");

            assertThat(client.query(sql).toList())
                    .as(sql)
                    .map(row -> row.get(0))
                    .containsExactlyInAnyOrder(1L, 2L, 3L);
        }
    }

    /** Each left row has one earlier right row, so a plain join gives the same. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT r.k FROM (FROM readings WHERE t % 2 = 0) l @ tariffs r ON l.k = r.k AND l.t >= r.t POSITIONAL JOIN range(2) z",
                "SELECT r.k FROM (FROM readings WHERE t % 2 = 0) l @ tariffs r ON l.k = r.k AND l.t >= r.t USING SAMPLE reservoir(3 ROWS) REPEATABLE (1)",
                "FROM readings l @ tariffs r ON l.k = r.k AND l.t >= r.t @ tariffs s ON l.k = s.k AND l.t >= s.t",
                "FROM readings l @ tariffs r ON r.k = (l.k + 1)::TEXT AND r.t <= coalesce(l.t, 9)",
                "FROM readings l @ (tariffs r JOIN tariffs s USING (k)) ON l.k = r.k AND l.t >= s.t",
                "SELECT l, r, #3, COLUMNS('k') FROM readings l @ tariffs r ON l.k = r.k AND l.t > r.t",
                "FROM readings l JOIN range(2) z ON true @ (tariffs r JOIN tariffs s ON r.k = s.k) ON l.k = r.k AND l.t >= s.t",
                "SELECT *, m.k FROM readings l JOIN readings m USING (k) @ tariffs r ON l.k = r.k AND l.t >= r.t",
                "FROM (VALUES (2, 5), (NULL, 5), (9, NULL)) @ (FROM tariffs UNION ALL SELECT NULL, NULL) ON col0 = k AND col1 >= t",
                "WITH c AS (FROM tariffs) SELECT (SELECT count(l.t) FROM readings l @ c ON l.k = c.k AND l.t >= c.t WHERE c.k = o.k) FROM c o",
                "SELECT sum(hash(a, b)), count(*) FROM range(0, 900000, 3) l(a) @ range(0, 600000, 2) r(b) ON a = b AND a + 1 >= b"
            })
    void itGivesTheRowsOfAPlainJoin(String statement) {
        for (String join : List.of("FULL JOIN", "RIGHT JOIN")) {
            assertThat(Answer.of(client.query(statement.replace("@", "ASOF " + join)))
                            .differenceFrom(Answer.of(client.query(statement.replace("@", join))), false))
                    .as(join)
                    .isEmpty();
        }
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "*                                 | FULL  | [(1, 1), (2, 5), (3, 1)]",
                "*                                 | RIGHT | [(1, 1), (2, 1), (3, 1)]",
                "*, l.t, t.t                       | FULL  | [(1, 1, NULL, 1), (2, 5, 5, 1), (3, 1, NULL, 1)]",
                "k, l.*                            | RIGHT | [(1, NULL, NULL), (2, 2, 5), (3, NULL, NULL)]",
                "COLUMNS('k'), l['t'], (SELECT l.k) | FULL  | [(1, NULL, NULL), (2, 5, 2), (3, NULL, NULL)]"
            })
    void usingMergesColumnsAndEachSideKeepsItsOwn(String items, String type, String rows) {
        String join = "SELECT %s FROM readings l ASOF %s JOIN tariffs t USING (k, t)".formatted(items, type);

        assertThat(client.query("SELECT list_sort(list(row(*COLUMNS(*))))::TEXT FROM (" + join + ")")
                        .toList()
                        .getFirst()
                        .get(0))
                .isEqualTo(rows);
    }

    /** With equal times a plain join gives the same. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(r.*) FROM %s",
                "SELECT COLUMNS('^t$'), COLUMNS('k|s') FROM %s",
                "SELECT * EXCLUDE (l.k) FROM %s",
                "SELECT * EXCLUDE (r.k), #1, #3 FROM %s",
                "SELECT r.*, count(*) FROM %s GROUP BY r.k, r.t",
                "SELECT to_json(x)::TEXT FROM (SELECT max(r.t) FROM %s) x",
                "SELECT (SELECT count(*) FROM range(3) r WHERE r.range < r.k) FROM %s",
                "FROM (%s) PIVOT (count(*) FOR k IN (1, 2))"
            })
    void namesBesideUsingMeanWhatTheyDoInAPlainJoin(String statement) {
        String sql = statement.formatted("(SELECT k, 1 AS t FROM readings) l @ tariffs r USING (k, t)");

        itGivesTheRowsOfAPlainJoin(sql);
    }

    @Test
    void afterARightJoinTheMergedTimeIsTheRightSides() {
        assertThat(client.query("SELECT l.k FROM readings l ASOF RIGHT JOIN tariffs USING (k, t) "
                                + "ASOF RIGHT JOIN (VALUES (2, 3)) v(k, t) USING (k, t)")
                        .toList())
                .map(row -> row.get(0))
                .containsOnlyNulls();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT COLUMNS('.*') FROM readings ASOF FULL JOIN tariffs USING (k, t) ORDER BY 1",
                "SELECT COLUMNS('^(k|t)$'), l._position FROM readings l FULL JOIN tariffs USING (k) ORDER BY 1",
                "SELECT COLUMNS('^k$'), l._position FROM readings l ASOF FULL JOIN tariffs USING (k, t) ORDER BY 1",
                "SELECT r.k FROM readings ASOF RIGHT JOIN tariffs r USING (k, t) UNION SELECT 1 ORDER BY r.k"
            })
    void patternsAndAUnionsOrderFindTheKey(String sql) {
        assertThat(client.query(sql).toList()).map(row -> row.get(0)).containsExactly(1L, 2L, 3L);
    }

    @Test
    void aRandomKeyMustBeComputedInASubquery() {
        String join = "FROM readings l ASOF RIGHT JOIN %s r ON l.k = %s AND l.t >= r.t";

        assertThatThrownBy(() -> client.query(join.formatted("tariffs", "r.k + floor(random())"))
                        .toList())
                .hasMessageContaining("compute it in a subquery");
        assertThat(client.query(join.formatted("(SELECT random() AS k, t FROM tariffs)", "r.k"))
                        .toList())
                .hasSize(3);
    }

    /** A known issue: DuckDB alone takes these. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "SELECT k FROM readings l ASOF FULL JOIN tariffs r USING (k, t) GROUP BY l.k, r.k | must appear in the GROUP BY",
                "FROM (SELECT k::TEXT AS k, t FROM readings) ASOF RIGHT JOIN tariffs USING (k, t) | explicit cast",
                "SELECT (SELECT count(*) FROM (FROM readings WHERE k = o.k) ASOF RIGHT JOIN tariffs USING (t)) FROM tariffs o | enclosing query"
            })
    void expectedFailureOfRareForms(String sql, String message) {
        assertThatThrownBy(() -> client.query(sql).toList()).hasMessageContaining(message);
    }

    @Test
    void ofEqualRightRowsOnlyOneIsTaken() {
        assertThat(client.query("SELECT l.k FROM readings l ASOF FULL JOIN (VALUES (1), (1)) r(t) ON l.t >= r.t")
                        .toList())
                .map(row -> row.get(0))
                .containsExactlyInAnyOrder(2L, null);
    }
}
