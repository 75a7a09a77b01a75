package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.tidewater.client.Query;
import io.tidewater.client.TidewaterClient;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The right side has keys that the left lacks. */
class OuterAsOfJoinTest {
    private static InProcessCluster cluster;
    private static TidewaterClient client;

    @BeforeAll
    static void start(@TempDir Path directory) throws IOException {
        cluster = new InProcessCluster(directory, Map.of("query.threads", "1"));
        client = cluster.client().build();
        client.query("CREATE TABLE readings (k BIGINT, t INTEGER) WITH (partitions = 1)");
        client.query("CREATE TABLE tariffs (k BIGINT, t INTEGER) WITH (partitions = 1)");
        client.query("INSERT INTO readings VALUES (2, 5)");
        client.query("INSERT INTO tariffs VALUES (1, 1), (2, 1), (3, 1)");
    }

    @AfterAll
    static void stop() {
        client.close();
        cluster.close();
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

    /** A known issue: these steps stand between the join and its sort, and DuckDB stalls again. */
    @ParameterizedTest
    @ValueSource(strings = {"POSITIONAL JOIN range(2) z", "USING SAMPLE reservoir(2 ROWS) REPEATABLE (1)"})
    void expectedFailureBeforeAStepOfOneTask(String step) {
        String join =
                "SELECT r.k FROM (FROM readings WHERE t % 2 = 0) l ASOF FULL JOIN tariffs r ON l.k = r.k AND l.t >= r.t ";
        Query stalled = Query.of(join + step).timeout(Duration.ofSeconds(2));

        assertThat(client.query(join).toList()).hasSize(3);
        assertThat(catchThrowableOfType(
                                TidewaterException.class,
                                () -> client.query(stalled).toList())
                        .code())
                .isEqualTo(ErrorCode.TIMEOUT);
    }
}
