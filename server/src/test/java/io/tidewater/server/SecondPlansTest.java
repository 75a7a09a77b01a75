package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.client.TidewaterClient;
import io.tidewater.server.sql.Answer;
import io.tidewater.server.sql.PlainDuck;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements that their ordinary plan fails on. */
class SecondPlansTest {
    private static InProcessCluster cluster;
    private static TidewaterClient client;
    private static PlainDuck plain;

    @BeforeAll
    static void start(@TempDir Path directory) throws IOException, SQLException {
        cluster = new InProcessCluster(directory, Map.of("query.memory_bytes", "64MiB"));
        client = cluster.client().build();
        plain = new PlainDuck();
        for (String sql : List.of(
                "CREATE TABLE cells (kind INTEGER, s TEXT, n INTEGER)",
                "INSERT INTO cells VALUES (1, '2010', 2010), (1, '2009', 1), (2, 'red', 1)",
                "CREATE TABLE kinds (kind INTEGER, name TEXT, least INTEGER, family INTEGER)",
                "INSERT INTO kinds VALUES (1, 'Year', 2010, 1), (2, 'Color', 0, 2)",
                "CREATE TABLE numeric_families (family INTEGER)",
                "INSERT INTO numeric_families VALUES (1)",
                "CREATE TABLE notes (id BIGINT, g INTEGER, body TEXT)",
                "INSERT INTO notes SELECT i, nullif(i % 7, 0), md5(i::TEXT) FROM range(30000) r(i)")) {
            client.query(sql).close();
            plain.execute(sql);
        }
    }

    @AfterAll
    static void stop() throws SQLException {
        client.close();
        cluster.close();
        plain.close();
    }

    /** Plain DuckDB gets the form that cannot fail, since it answers the other only if its scan happens to skip the rows. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "FROM cells c JOIN kinds k ON c.kind = k.kind AND CAST(s AS INTEGER) > 2009 WHERE name = 'Year'",
                "FROM kinds k LEFT JOIN cells c ON c.kind = k.kind AND CAST(s AS INTEGER) > 2009 WHERE lower(name) = 'year'",
                "FROM cells c JOIN kinds k ON c.kind = k.kind AND CAST(s AS INTEGER) = k.least WHERE name = 'Year'",
                "FROM cells JOIN kinds USING (kind) WHERE name = 'Year' AND CAST(s AS INTEGER) = n",
                "FROM cells JOIN kinds USING (kind) WHERE name = 'Year' AND strptime(s, '%Y') > DATE '2009-06-01'",
                "SELECT sum(v) FROM (SELECT kind, CAST(s AS INTEGER) AS v FROM cells) JOIN kinds USING (kind) JOIN numeric_families USING (family)",
                "WITH c AS (FROM cells WHERE CAST(s AS INTEGER) > 2009) FROM c JOIN kinds USING (kind) WHERE name = 'Year'",
                "FROM kinds k WHERE name = 'Year' AND EXISTS (FROM cells c WHERE c.kind = k.kind AND CAST(s AS INTEGER) > 2009)",
                "FROM kinds WHERE name = 'Year' AND kind IN (SELECT kind FROM cells WHERE CAST(s AS INTEGER) > 2009)",
                "SELECT (SELECT max(CAST(s AS INTEGER)) FROM cells c WHERE c.kind = k.kind AND CAST(s AS INTEGER) > n) FROM kinds k WHERE name = 'Year'",
                "FROM cells c JOIN (VALUES (1)) v(k) ON kind = k AND CAST(s AS INTEGER) > 2009",
                "FROM cells, (SELECT min(kind) AS k FROM kinds) WHERE kind = k AND CAST(s AS INTEGER) = n"
            })
    void aConversionIsSparedTheRowsThatAJoinLeavesOut(String sql) throws SQLException {
        Answer expected = plain.query(sql.replace("CAST", "TRY_CAST").replace("strptime", "try_strptime"));

        assertThat(expected.rows()).isNotEmpty();
        assertThat(Answer.of(client.query(sql)).differenceFrom(expected, false)).isEmpty();
    }

    @Test
    void soIsOneForAParameterOrAnInsert() {
        String joined = "FROM cells JOIN kinds USING (kind) WHERE name = $1 AND s = $2";
        client.query("CREATE TABLE years (s TEXT)").close();

        client.query("INSERT INTO years SELECT s " + joined, "Year", 2010).close();

        assertThat(client.query("FROM years").toList()).map(row -> row.get(0)).containsExactly("2010");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "FROM cells c JOIN kinds k ON c.kind = k.kind AND s::INTEGER > 2009",
                "FROM cells c JOIN kinds k ON s::INTEGER = k.least",
                "FROM cells JOIN kinds USING (kind) WHERE s::INTEGER = n",
                "FROM cells WHERE s::INTEGER = n"
            })
    void aConversionStillFailsOnARowThatReachesIt(String sql) {
        assertThatThrownBy(() -> client.query(sql).toList()).hasMessageContaining("Could not convert string 'red'");
    }

    /** A known issue: a result that has begun gets no second plan. */
    @Test
    void expectedFailureOfAConversionAfterTheFirstRows() {
        String sql = "SELECT 1 FROM range(3000000) UNION ALL "
                + "SELECT v FROM (SELECT kind, s::INTEGER AS v FROM cells) JOIN numeric_families ON kind = family";
        AtomicInteger given = new AtomicInteger();

        assertThatThrownBy(() -> client.query(sql).forEach(_ -> given.incrementAndGet()))
                .hasMessageContaining("Could not convert");
        assertThat(given).hasPositiveValue();
    }

    /** A known issue: DuckDB sorts for a window itself. */
    @Test
    void expectedFailureOfAWindowOverManyWideRows() {
        String sql = "SELECT max(text || place) FROM (SELECT text, row_number() OVER (ORDER BY hash(id)) AS place "
                + "FROM (SELECT id, repeat(body, 125) AS text FROM notes))";

        assertThatThrownBy(() -> client.query(sql).toList()).hasMessageContaining("more memory than a node has");
    }

    /** A known issue. A sort of its own would draw the sample again, and so give wrong rows. */
    @ParameterizedTest
    @ValueSource(strings = {"ORDER BY random() LIMIT 500", "USING SAMPLE 500", "TABLESAMPLE (500 ROWS)"})
    void expectedFailureOfAWideSortThatSharesASample(String draw) {
        String sql =
                "WITH test AS MATERIALIZED (SELECT id FROM notes " + draw + ") SELECT count(DISTINCT id), max(text) "
                        + "FROM (SELECT id, '' AS text FROM test UNION ALL "
                        + "(SELECT id, repeat(body, 125) FROM notes WHERE id NOT IN (FROM test) ORDER BY hash(id)))";

        assertThatThrownBy(() -> client.query(sql).toList()).hasMessageContaining("more memory than a node has");
    }

    @ParameterizedTest
    @ValueSource(strings = {"RIGHT", "FULL"})
    void theRowsOfAnOuterAsOfJoinNeedNotFit(String type) {
        String sql = "SELECT sum(length(terms))::BIGINT FROM range(200000) l(t) ASOF " + type
                + " JOIN (SELECT id, repeat(body, 64) AS terms FROM notes WHERE id < 200) ON t % 100 = id % 100 AND t >= id";

        assertThat(client.query(sql).toList()).map(row -> row.get(0)).containsExactly(200_000L * 2048);
    }

    /** The rows come to 120 MB. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id, repeat(body, 125) AS text FROM notes ORDER BY g DESC NULLS FIRST, hash(id)",
                "SELECT id, repeat(body, 125) FROM notes ORDER BY -id::INTEGER LIMIT 20000",
                "SELECT id, g AS body, repeat(body, 125) FROM notes ORDER BY body, 1 DESC LIMIT 5 OFFSET 29000",
                "WITH n AS (FROM notes ORDER BY id LIMIT 29000) SELECT id, length(text) FROM (SELECT -id AS id, repeat(body, 125) AS text FROM n ORDER BY ALL OFFSET 1)",
                "WITH n AS (SELECT id FROM notes ORDER BY id LIMIT 1) SELECT id + (FROM n), length(text) FROM (SELECT -id AS id, repeat(body, 125) AS text FROM notes ORDER BY ALL OFFSET 1)",
                "WITH n AS (FROM notes) SELECT id, length(text) FROM (SELECT -id AS id, repeat(body, 125) AS text FROM n ORDER BY ALL OFFSET 1)"
            })
    void manyWideRowsAreSorted(String sql) throws SQLException {
        List<String> ids = new ArrayList<>();

        client.query(sql).forEach(row -> ids.add(String.valueOf(row.get(0))));

        assertThat(ids)
                .isEqualTo(plain.query(sql.replace("125", "1")).rows().stream()
                        .map(row -> String.valueOf(row.getFirst()))
                        .toList());
    }
}
