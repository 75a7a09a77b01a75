package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.client.Query;
import io.tidewater.client.QueryResult;
import io.tidewater.core.Deadline;
import io.tidewater.core.Level;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Reading on from a cut, once or for ever. */
class SinceTest extends ClientFixture {

    @BeforeAll
    static void start(@TempDir Path directory) throws IOException {
        startCluster(directory, Map.of());
    }

    @Test
    void tablesViewsAndSearchesGiveJustTheRowsBetweenTwoCutsFromEitherTier() {
        client.query("CREATE TABLE r (id BIGINT, note TEXT) WITH (partitions = 4, key = 'id')");
        client.query("CREATE TABLE tariff (price BIGINT)");
        client.query("CREATE MATERIALIZED VIEW v AS SELECT note, count(*) AS n FROM r GROUP BY 1");
        client.query("CREATE SEARCH INDEX words ON r (note)");
        client.query("INSERT INTO tariff VALUES (10)");
        client.query(
                Query.of("INSERT INTO r SELECT range, 'oil' FROM range(100000)").level(Level.DURABLE));
        Token first = client.query("SELECT count(*) FROM r").cut();
        client.query("INSERT INTO r VALUES (1, 'oil'), (2, 'oil')");
        Token second = client.query("SELECT count(*) FROM r").cut();
        client.query("INSERT INTO r VALUES (1, 'oil')");

        for (String stage : List.of("replicated", "durable")) {
            client.whenReached(stage, List.of(second)).join();
            Map.of(
                            "SELECT count(*) FROM r", "[[2]]",
                            "SELECT id FROM r WHERE id = 1", "[[1]]",
                            "SELECT n FROM v", "[[2]]",
                            "SELECT count(*) FROM r WHERE matches(note, 'oil')", "[[2]]",
                            "SELECT sum(id * price) FROM r, tariff", "[[30]]")
                    .forEach((sql, rows) -> {
                        Token tariffs = client.query("FROM tariff").cut();
                        assertThat(rows(Query.of(sql).since(first).at(second, tariffs)))
                                .as(sql)
                                .isEqualTo(rows);
                    });
        }
        assertThat(rows(Query.of("SELECT count(*) FROM r").since(second))).isEqualTo("[[1]]");
        assertThatThrownBy(() -> rows(Query.of("FROM r").since(second).at(first)))
                .hasMessageContaining("beyond");
        assertThatThrownBy(() -> rows(Query.of("FROM tariff").since(second))).hasMessageContaining("does not read");
        assertThat(rows(Query.of("SELECT 1").since(second))).isEqualTo("[[1]]");
        client.query("CREATE VIEW page AS FROM r LIMIT 10");
        for (String sql : List.of("FROM page", "FROM (FROM r OFFSET 1)", "WITH p AS (FROM r LIMIT 1) FROM p")) {
            assertThatThrownBy(() -> rows(Query.of(sql).follow(Level.REPLICATED)))
                    .hasMessageContaining("takes no LIMIT");
        }
        assertThatThrownBy(() -> rows(Query.of("FROM r LIMIT 10").follow(Level.REPLICATED)))
                .hasMessageContaining("no LIMIT");
        Token ofBoth = client.query("SELECT count(*) FROM r, tariff").cut();
        assertThatThrownBy(() -> rows(Query.of("FROM r, tariff").since(ofBoth))).hasMessageContaining("one table");
    }

    @ParameterizedTest
    @EnumSource(names = {"REPLICATED", "DURABLE"})
    void aFollowerGetsEachRowOnce(Level level) {
        String table = "followed_" + level.label();
        client.query("CREATE TABLE %s (id BIGINT) WITH (partitions = 4)".formatted(table));
        Query next = Query.of("SELECT id FROM " + table).follow(level);
        QueryResult idle = waitOut(next.timeout(Duration.ofSeconds(4)));
        assertThat(idle.toList()).isEmpty();

        CompletableFuture<Void> writing = CompletableFuture.runAsync(() -> LongStream.range(0, 20)
                .forEach(id -> client.query(Query.of("INSERT INTO %s VALUES ($1)".formatted(table), id)
                        .level(level))));
        List<Long> seen = new ArrayList<>();
        for (Token cut = idle.cut(); seen.size() < 20; ) {
            QueryResult rows = client.query(next.since(cut));
            rows.forEach(row -> seen.add(row.getLong(0)));
            cut = rows.cut();
        }
        writing.join();

        assertThat(seen)
                .containsExactlyInAnyOrderElementsOf(
                        LongStream.range(0, 20).boxed().toList());
    }

    /** The timeout is short so that an idle follower ends soon. On a starved machine it can end before any position is proved. */
    private static QueryResult waitOut(Query idle) {
        Deadline patience = Deadline.afterMillis(60_000);
        while (true) {
            try {
                return client.query(idle);
            } catch (TidewaterException e) {
                if (!e.code().isTransient() || patience.hasPassed()) {
                    throw e;
                }
            }
        }
    }
}
