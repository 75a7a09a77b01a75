package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.client.Query;
import io.tidewater.core.Level;
import io.tidewater.core.Token;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each group's rows tie, and lie in both tiers of all nodes. In every row, {@code up + down} is 0. */
class TiedRowsTest extends ClientFixture {
    private static final String LATEST = """
            SELECT g, arg_max(up, ts) AS up, max_by(down, ts) AS down, arg_min(up, -ts) AS least,
              argmax(sparse, ts) AS sparse, arg_max(up, (ts, version)) AS newest, min_by(down, (-ts, version)) AS oldest,
              count(DISTINCT version) AS versions
            FROM reads GROUP BY g""";
    private static final String FIRST_ROWS = """
            SELECT g, first(up ORDER BY ts DESC, _partition, _position), first(down ORDER BY ts DESC, _partition, _position),
              first(up ORDER BY ts DESC, _partition, _position), any_value(sparse ORDER BY ts DESC, _partition, _position),
              first(up ORDER BY ts DESC, version DESC NULLS FIRST, _partition, _position),
              first(down ORDER BY ts DESC, version NULLS LAST, _partition, _position), count(DISTINCT version)
            FROM reads GROUP BY g ORDER BY g""";

    private static Token firstHalf;

    @BeforeAll
    static void load(@TempDir Path directory) throws IOException {
        startCluster(directory, Map.of("seal.interval", "1h", "query.small_table_rows", "100"));
        client.query("""
                CREATE TABLE reads (id BIGINT, g INTEGER, ts INTEGER, version INTEGER, up BIGINT, down BIGINT, sparse BIGINT)
                WITH (partitions = 6, key = 'id')""");
        client.query("CREATE TABLE signs (sign INTEGER)");
        client.query("INSERT INTO signs VALUES (1), (-1)");
        client.query("CREATE MATERIALIZED VIEW early AS " + LATEST);
        for (int part = 0; part < 4; part++) {
            client.query(Query.of("""
                            INSERT INTO reads SELECT id, id %% 20, hash(id) %% 3, nullif(hash(id, 1) %% 30, 0), up, -up, if(id %% 7 = 0, up, NULL)
                            FROM (SELECT range AS id, (hash(range, 2) %% 1000000)::BIGINT AS up FROM range(%d, %d))""".formatted(500 * part, 500 * part + 500))
                    .level(part < 2 ? Level.DURABLE : Level.REPLICATED));
            if (part == 1) {
                firstHalf = client.query("SELECT count(*) FROM reads").cut();
            }
        }
        client.query("CREATE MATERIALIZED VIEW late AS " + LATEST);
        for (String stage : List.of("view:early", "view:late")) {
            client.whenReached(stage, List.of(firstHalf)).join();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {LATEST, "FROM early", "FROM late"})
    void theFirstOfTheTiedRowsGivesAllValues(String sql) {
        Query sorted = Query.of(sql + " ORDER BY g");

        assertThat(rows(sorted)).isEqualTo(rows(Query.of(FIRST_ROWS)));
        assertThat(rows(sorted.at(firstHalf)))
                .isEqualTo(rows(Query.of(FIRST_ROWS).at(firstHalf)));
        assertThat(rows(sorted.since(firstHalf)))
                .isEqualTo(rows(Query.of(FIRST_ROWS).since(firstHalf)));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "arg_max(up, ts) + arg_max(down, ts) AS d FROM reads WHERE id > 5 GROUP BY ROLLUP (g, version)",
                "arg_max(up, g) + arg_min(down, g) AS d FROM reads r GROUP BY g",
                "arg_max(up, ts) + arg_max(down, ts) AS d FROM reads WHERE id IN (1, 2, 3, 4, 5, 6, 7, 8, 9)",
                "arg_max(up * sign, ts) + arg_max(down * sign, ts) AS d FROM reads, signs GROUP BY g",
                "arg_min(up * sign, (ts, g)) + arg_min(down * sign, (ts, g)) AS d, count(DISTINCT sign) FROM reads, signs",
                "arg_max_null(up, ts) + arg_max(down, ts) AS d FROM reads GROUP BY g",
                "first(up ORDER BY ts) + any_value(down ORDER BY ts) AS d FROM reads GROUP BY g",
                "last(up ORDER BY ts) + last(down ORDER BY ts) AS d FROM reads GROUP BY g",
                "any_value(up) + any_value(down) AS d FROM reads GROUP BY g"
            })
    void noAnswerMixesTwoRows(String select) {
        assertThat(rows(Query.of("SELECT DISTINCT d FROM (SELECT %s)".formatted(select))))
                .isEqualTo("[[0]]");
    }

    @Test
    void theNodesStillAggregateTheirOwnRows() {
        for (String sql : List.of(LATEST, "SELECT arg_max(up * sign, (ts, version)) FROM reads, signs")) {
            assertThat(rows(Query.of("EXPLAIN " + sql))).contains("partial aggregate");
        }
    }
}
