package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.client.Query;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Level;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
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

/** Which statements {@code follow} takes. Meter 1 has used 600 Wh three times, and only the last is new. */
class IncrementsTest extends ClientFixture {
    private static Token cut;

    @BeforeAll
    static void start(@TempDir Path directory) throws IOException {
        startCluster(directory, Map.of());
        List.of(
                        "CREATE TABLE r (meter INTEGER, wh INTEGER)",
                        "CREATE MATERIALIZED VIEW used AS SELECT meter, sum(wh) AS wh FROM r WHERE wh > 0 GROUP BY 1",
                        "CREATE MATERIALIZED VIEW heavy AS SELECT meter FROM r GROUP BY 1 HAVING sum(wh) > 1000",
                        "CREATE VIEW alerts AS FROM used WHERE wh > 1000",
                        "CREATE VIEW renamed AS SELECT meter AS wh, wh / 1000 AS kwh FROM used",
                        "INSERT INTO r VALUES (1, 600), (1, 600)")
                .forEach(client::query);
        cut = client.query("FROM r").cut();
        client.query("INSERT INTO r VALUES (1, 600)");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            FROM used WHERE wh > 1000                                                             | a condition
            FROM used u WHERE meter = 1 AND U.WH > 1000                                           | a condition
            FROM used u(a, b) WHERE b > 1000                                                      | a condition
            FROM used WHERE #2 > 1000                                                             | a condition
            FROM used WHERE COLUMNS('w.') > 1000                                                  | a condition
            FROM used u WHERE u::TEXT LIKE '%1800%'                                               | a condition
            FROM heavy                                                                            | a condition
            FROM alerts                                                                           | a condition
            FROM renamed WHERE kwh > 1                                                            | a condition
            SELECT meter, wh * 2 AS twice FROM used WHERE twice > 2000                            | a condition
            SELECT meter, wh > 1000 AS alert FROM used                                            | a condition
            SELECT count(*) FILTER (wh > 1000) FROM used                                          | a condition
            SELECT meter FROM r GROUP BY 1 HAVING count(*) > 2                                    | a condition
            SELECT meter, sum(wh) AS wh FROM r GROUP BY 1 HAVING wh > 1000                        | a condition
            FROM (SELECT sum(wh) FROM r) WHERE "sum(wh)" > 1000                                   | a condition
            FROM (SELECT meter AS a, wh AS a FROM used) WHERE a_1 > 1000                          | a condition
            FROM (SELECT * RENAME (wh AS total) FROM used) WHERE total > 1000                     | a condition
            FROM (SELECT * REPLACE (wh AS meter) FROM used) WHERE meter > 1000                    | a condition
            FROM (SELECT 0, 0 AS x UNION ALL FROM used) WHERE x > 1000                            | a condition
            FROM (SELECT 0 AS wh UNION ALL BY NAME FROM used) WHERE wh > 1000                     | a condition
            FROM (SELECT DISTINCT ON (meter) meter, wh FROM r ORDER BY wh) WHERE wh > 1           | a condition
            FROM (FROM r PIVOT (sum(wh) FOR meter IN (1))) WHERE "1" > 1000                       | a condition
            FROM used, unnest([wh]) t(x) WHERE x > 1000                                           | a condition
            WITH t(m, total) AS (FROM used) FROM t WHERE total > 1000                             | a condition
            SELECT 1 WHERE (SELECT sum(wh) FROM r) > 1000                                         | a condition
            FROM used JOIN caps ON wh > cap                                                       | a condition
            FROM used JOIN (SELECT 1800 AS wh) USING (wh)                                         | a condition
            FROM used NATURAL JOIN (SELECT 1800 AS wh)                                            | a condition
            FROM used WHERE EXISTS (FROM caps WHERE cap < wh)                                     | a condition
            FROM caps WHERE cap IN (SELECT wh FROM used)                                          | a condition
            FROM used INTERSECT SELECT 1, 1800                                                    | a condition
            SELECT wh // 1000, count(*) FROM used GROUP BY 1                                      | grouping by
            SELECT wh, count(*) FROM used GROUP BY ALL                                            | grouping by
            SELECT wh - lag(wh) OVER (ORDER BY _position) FROM r                                  | a window
            FROM r QUALIFY row_number() OVER (PARTITION BY meter) = 3                             | a window
            FROM r a JOIN r b USING (meter)                                                       | joining new
            FROM r JOIN used USING (meter)                                                        | joining new
            FROM r WHERE wh > (SELECT avg(wh) FROM r)                                             | joining new
            SELECT meter FROM r EXCEPT SELECT meter FROM r WHERE wh > 1                           | joining new
            FROM caps LEFT JOIN r USING (meter)                                                   | no match
            FROM r RIGHT JOIN caps USING (meter)                                                  | no match
            FROM caps ANTI JOIN r USING (meter)                                                   | no match
            FROM caps WHERE meter NOT IN (SELECT meter FROM r)                                    | no match
            FROM caps WHERE NOT EXISTS (FROM r WHERE r.meter = caps.meter)                        | no match
            SELECT meter FROM caps EXCEPT SELECT meter FROM r                                     | no match
            FROM caps ASOF JOIN r ON wh >= cap                                                    | ASOF JOIN
            WITH RECURSIVE t(n) AS (SELECT 1 UNION SELECT wh FROM t JOIN r ON meter = n) FROM t   | a recursive
            """)
    void whatIsWrongOnIncrementsIsRefused(String sql, String reason) {
        client.query(withCaps(sql).since(cut)).close();

        assertRefused(withCaps(sql).since(cut).follow(Level.REPLICATED), reason);
    }

    @Test
    void aReadBetweenTwoCutsTakesItsRowsForTheWholeTable() {
        Query query = Query.of("SELECT meter, sum(wh) FROM r GROUP BY 1 HAVING count(*) = 1");

        assertThat(Answer.of(client.query(query.since(cut))).rows()).hasToString("[[1, 600]]");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            FROM used WHERE meter = 1 ORDER BY wh                                                 | [[1, 600]]
            SELECT wh FROM renamed WHERE wh = 1                                                   | [[1]]
            SELECT b FROM used u(a, b) WHERE a = 1                                                | [[600]]
            SELECT coalesce(sum(wh), 0) FROM used                                                 | [[600]]
            SELECT meter, sum(wh) AS wh FROM r WHERE wh > 5 GROUP BY ALL HAVING meter = 1         | [[1, 600]]
            SELECT count(*) FILTER (wh > 5), sum(if(wh > 5, 2, 0)) FROM r WHERE _position > 0     | [[1, 2]]
            SELECT DISTINCT meter FROM r                                                          | [[1]]
            FROM (FROM used UNION ALL FROM used) WHERE meter = 1                                  | [[1, 600], [1, 600]]
            SELECT (SELECT count(*) FROM r), (SELECT sum(wh) FROM used)                           | [[1, 600]]
            FROM (SELECT count(*) FROM r), (SELECT sum(wh) FROM used)                             | [[1, 600]]
            SELECT wh FROM used LEFT JOIN caps USING (meter) WHERE cap > 1                        | [[600]]
            SELECT wh FROM r JOIN highest USING (meter) WHERE wh > cap                            | [[600]]
            SELECT wh FROM r ASOF JOIN highest h ON r.meter = h.meter AND wh >= cap               | [[600]]
            SELECT wh FROM r WHERE wh > (SELECT avg(cap) FROM caps WHERE caps.meter = r.meter)    | [[600]]
            SELECT wh FROM r WHERE wh > (SELECT max(meter) FROM caps)                             | [[600]]
            SELECT wh FROM r WHERE wh > (SELECT max(range) FROM range(5))                         | [[600]]
            SELECT wh FROM r WHERE wh NOT IN (SELECT cap FROM caps)                               | [[600]]
            SELECT meter FROM caps WHERE meter IN (SELECT meter FROM used)                        | [[1]]
            SELECT n FROM r JOIN (SELECT meter, rank() OVER (ORDER BY meter) AS n FROM caps) USING (meter) | [[1]]
            """)
    void theRestIsAnsweredFromTheNewRows(String sql, String rows) {
        assertThat(Answer.of(client.query(withCaps(sql).since(cut).follow(Level.REPLICATED)))
                        .rows())
                .hasToString(rows);
    }

    @Test
    void aPlanThatIsKeptFromPlainReadsDoesNotAnswerAFollower() {
        Query alert = Query.of("SELECT wh FROM used WHERE meter = $1 AND wh > 1000", 1);
        for (int run = 0; run < 200; run++) {
            client.query(alert).close();
        }

        assertRefused(alert.follow(Level.REPLICATED), "a condition");
    }

    private static Query withCaps(String sql) {
        return Query.of(!sql.matches(".*(caps|highest).*") ? sql : """
                WITH caps(meter, cap) AS (VALUES (1, 500), (2, 500)),
                  highest AS (SELECT meter, max(cap) AS cap FROM caps GROUP BY 1)
                """ + sql);
    }

    private static void assertRefused(Query query, String reason) {
        assertThatThrownBy(() -> client.query(query))
                .hasMessageContaining(reason)
                .isInstanceOfSatisfying(
                        TidewaterException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.INVALID_REQUEST));
    }
}
