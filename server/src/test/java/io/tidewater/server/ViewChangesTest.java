package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.client.Query;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Level;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.server.sql.Answer;
import io.tidewater.server.sql.PlainDuck;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The changes of a table or view lead from one cut's rows to the next's, or are refused. */
class ViewChangesTest extends ClientFixture {
    private static final long SEED = Long.getLong("tidewater.seed", 1);
    private static final String COLUMNS = "meter BIGINT, day DATE, feeder INTEGER, tag TEXT, wh BIGINT, v INTEGER";
    private static final List<String> VIEWS = List.of(
            "SELECT feeder, sum(wh) AS wh FROM r GROUP BY 1 HAVING sum(wh) > 20",
            "SELECT feeder, day, count(*) AS n FROM r WHERE wh > 1 GROUP BY ALL HAVING count(*) >= 2",
            "SELECT feeder, tag, sum(DISTINCT wh) AS wh, count(DISTINCT meter) AS n FROM r GROUP BY ALL",
            "SELECT feeder, date_trunc('month', day) AS month, max(wh) AS peak FROM r GROUP BY ALL",
            "SELECT meter % 3 AS feeder, avg(wh) AS mean, sum(wh / 4) AS wh FROM r GROUP BY 1",
            "SELECT min(feeder) AS feeder, count(*) AS n FROM r WHERE wh > 6",
            "SELECT count(*) AS feeder FROM r GROUP BY meter",
            "SELECT DISTINCT max(feeder) AS feeder FROM r GROUP BY meter",
            "SELECT DISTINCT feeder, tag FROM r");

    @BeforeAll
    static void start(@TempDir Path directory) throws IOException {
        startCluster(directory, Map.of());
    }

    @BeforeEach
    void dropTable() {
        run("DROP TABLE IF EXISTS r PURGE");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void changesAreTheDifferenceOfTwoCutsInARandomHistory(boolean hasKey) throws SQLException {
        run("CREATE TABLE r (%s%s partitions = 2, key = meter, time = day, retention = '90 days')"
                .formatted(COLUMNS, hasKey ? ", PRIMARY KEY (meter, day)) WITH (version = v," : ") WITH ("));
        for (int view = 0; view < VIEWS.size(); view++) {
            run("CREATE MATERIALIZED VIEW v" + view + " AS " + VIEWS.get(view));
        }
        try (PlainDuck duck = new PlainDuck()) {
            History history = new History(duck, hasKey);
            for (int step = 0; step < 10; step++) {
                history.write(step == 0 ? 30 : 1 + history.random.nextInt(5));
                switch (step) {
                    case 2, 6 -> history.delete();
                    case 4, 8 -> history.erase();
                    case 5 -> history.expire();
                    default -> {}
                }
                history.cut();
                history.compare("r", "FROM r");
                for (int view = 0; view < VIEWS.size(); view++) {
                    history.compare("v" + view, VIEWS.get(view));
                }
            }
        }
    }

    /** Does the same to the table and to a plain DuckDB, which has the live rows in {@code live}, and a copy for each cut. */
    private static final class History {
        final Random random = new Random(SEED);
        private final LocalDate today = LocalDate.now(ZoneOffset.UTC);
        private final List<Token> cuts = new ArrayList<>();
        private final PlainDuck duck;
        private final boolean hasKey;
        private List<Integer> ages = List.of(1, 2, 40);
        private final Set<Integer> erasedFrom = new HashSet<>();
        private int cutsBeforeRemoval;
        private int version;

        History(PlainDuck duck, boolean hasKey) throws SQLException {
            this.duck = duck;
            this.hasKey = hasKey;
            duck.execute("CREATE TABLE live (" + COLUMNS + ")");
            cut();
        }

        void write(int count) throws SQLException {
            insert(Stream.generate(() -> row(random.nextInt(10), ages.get(random.nextInt(ages.size()))))
                    .limit(count)
                    .collect(Collectors.joining(", ")));
        }

        private String row(int meter, int age) {
            return "(%s, '%s', nullif(%s, 4), '%s', %s, %s)"
                    .formatted(
                            meter,
                            today.minusDays(age),
                            random.nextInt(5),
                            random.nextBoolean() ? "day" : "night",
                            random.nextInt(9),
                            ++version);
        }

        private void insert(String rows) throws SQLException {
            run("INSERT INTO r VALUES " + rows);
            duck.execute("INSERT INTO live VALUES " + rows);
            if (hasKey) {
                duck.execute("DELETE FROM live WHERE v NOT IN (SELECT max(v) FROM live GROUP BY meter, day)");
            }
        }

        void delete() throws SQLException {
            String where = " WHERE wh % 4 = " + random.nextInt(4);
            run("DELETE FROM r" + where);
            duck.execute("DELETE FROM live" + where);
        }

        void erase() throws SQLException {
            String where = " WHERE meter = " + random.nextInt(10);
            run("ERASE FROM r" + where);
            for (int cut = 0; cut < cuts.size(); cut++) {
                if (!duck.query("FROM cut" + cut + where).rows().isEmpty()) {
                    erasedFrom.add(cut);
                }
            }
            removeFromEveryCut(where);
        }

        void expire() throws SQLException {
            insert(row(99, 40));
            client.whenReached("durable", List.of(cutOf("r"))).join();
            run("ALTER TABLE r SET (retention = '30 days')");
            InProcessCluster.eventually(
                    () -> rows(Query.of("FROM r WHERE meter = 99")).equals("[]"));
            ages = List.of(1, 2);
            removeFromEveryCut(" WHERE day < '" + today.minusDays(30) + "'");
        }

        private void removeFromEveryCut(String where) throws SQLException {
            duck.execute("DELETE FROM live" + where);
            cutsBeforeRemoval = cuts.size();
            for (int cut = 0; cut < cuts.size(); cut++) {
                duck.execute("DELETE FROM cut" + cut + where);
            }
        }

        void cut() throws SQLException {
            duck.execute("CREATE TABLE cut" + cuts.size() + " AS FROM live");
            cuts.add(cutOf("r"));
        }

        /** Mostly since the last cut but one. */
        void compare(String name, String select) throws SQLException {
            int end = cuts.size() - 1;
            int start = random.nextInt(3) > 0 ? end - 1 : random.nextInt(end);
            String difference = ("(SELECT *, 1 AS _sign FROM (%1$s EXCEPT ALL %2$s)"
                            + " UNION ALL SELECT *, -1 FROM (%2$s EXCEPT ALL %1$s))")
                    .formatted(
                            select.replace("FROM r", "FROM cut" + end), select.replace("FROM r", "FROM cut" + start));
            String where = List.of("", "", " WHERE feeder = 1", " WHERE feeder >= 2", " WHERE _sign = -1")
                    .get(random.nextInt(5));
            Query changes = Query.of("SELECT *, _sign FROM " + name + where)
                    .since(cuts.get(start))
                    .changes();
            Query query = switch (random.nextInt(3)) {
                case 0 -> changes.at(cuts.get(end));
                case 1 -> changes.follow(Level.REPLICATED);
                default -> changes;
            };
            assertThat(read(query, start).differenceFrom(duck.query("FROM " + difference + where), false))
                    .as("-Dtidewater.seed=%s, cuts %s to %s: (%s)%s", SEED, start, end, select, where)
                    .isEmpty();
        }

        /** Only a removal after the start excuses an error, and an ERASE of a row of that cut demands one. */
        private Answer read(Query query, int start) {
            if (erasedFrom.contains(start)) {
                assertRefused(query.withoutExpired(), ErrorCode.CUT_EXPIRED, "without_erased");
            }
            return Answer.of(client.query(
                    start < cutsBeforeRemoval ? query.withoutErased().withoutExpired() : query));
        }
    }

    @Test
    void aViewOfAllRowsHasItsRowFromTheStart() {
        run(
                "CREATE TABLE r (wh INTEGER) WITH (partitions = 1)",
                "CREATE MATERIALIZED VIEW total AS SELECT count(*) AS n FROM r");
        Token empty = cutOf("r");
        String sql = "SELECT n, _sign FROM total ORDER BY _sign";
        assertThat(rows(Query.of(sql).changes())).isEqualTo("[[0, 1]]");
        assertThat(rows(Query.of(sql).since(empty).changes())).isEqualTo("[]");

        run("INSERT INTO r VALUES (5)");

        assertThat(rows(Query.of(sql).since(empty).changes())).isEqualTo("[[0, -1], [1, 1]]");
    }

    @Test
    void aViewAndItsColumnMayBeNewerThanTheEarlierCut() {
        run("CREATE TABLE r (feeder INTEGER) WITH (partitions = 1)", "INSERT INTO r VALUES (1), (2)");
        Token start = cutOf("r");
        run(
                "DELETE FROM r WHERE feeder = 2",
                "ALTER TABLE r ADD COLUMN wh INTEGER",
                "ALTER TABLE r ALTER COLUMN feeder TYPE BIGINT",
                "CREATE MATERIALIZED VIEW peaks AS SELECT feeder, max(wh) AS wh FROM r GROUP BY 1",
                "INSERT INTO r VALUES (1, 5)");

        assertThat(rows(Query.of("SELECT *, _sign FROM peaks ORDER BY feeder, _sign")
                        .since(start)
                        .changes()))
                .isEqualTo("[[1, null, -1], [1, 5, 1], [2, null, -1]]");
    }

    @Test
    void aViewsChangesExpireOnceAnEarlierRowOfTheirGroupIsErased() {
        run(
                "CREATE TABLE r (wh INTEGER) WITH (partitions = 1)",
                "CREATE MATERIALIZED VIEW total AS SELECT sum(wh) AS wh FROM r",
                "INSERT INTO r VALUES (1), (2)");
        Token start = cutOf("r");
        run("INSERT INTO r VALUES (4)");
        Query changes = Query.of("SELECT wh FROM total ORDER BY _sign")
                .since(start)
                .at(cutOf("r"))
                .changes();
        assertThat(rows(changes)).isEqualTo("[[3], [7]]");

        run("ERASE FROM r WHERE wh = 1");

        assertRefused(changes, ErrorCode.CUT_EXPIRED, "erased");
    }

    @Test
    void aPlainViewGivesItsChangesOnlyIfTheyAreItsNewRows() {
        run(
                "CREATE TABLE r (id INTEGER, wh INTEGER) WITH (partitions = 1)",
                "CREATE MATERIALIZED VIEW total AS SELECT sum(wh) AS wh FROM r",
                "CREATE VIEW dues AS WITH large AS (FROM r WHERE wh > 1) SELECT wh * p AS due FROM large, (VALUES (3)) t(p)",
                "INSERT INTO r VALUES (1, 5)");
        Token start = cutOf("r");
        run("INSERT INTO r VALUES (2, 5)");
        assertThat(rows(Query.of("SELECT sum(due) FROM dues").since(start).changes()))
                .isEqualTo("[[15]]");

        for (String select : List.of(
                "SELECT max(wh) FROM r",
                "SELECT (SELECT max(r.wh)) FROM r",
                "SELECT DISTINCT due FROM dues",
                "SELECT rank() OVER (ORDER BY id) FROM r",
                "FROM r LIMIT 1",
                "FROM r a JOIN r b USING (wh)",
                "FROM range(9) LEFT JOIN r ON range = id",
                "FROM range(9) WHERE range IN (SELECT wh FROM r)",
                "SELECT wh FROM r UNION ALL SELECT 1",
                "SELECT wh FROM r UNION SELECT id FROM r",
                "FROM total")) {
            run("CREATE OR REPLACE VIEW other AS " + select);
            assertRefused(Query.of("FROM other").since(start).changes(), ErrorCode.INVALID_REQUEST, "plain view");
        }
        run("DELETE FROM r WHERE id = 1");
        assertRefused(Query.of("FROM dues").since(start).changes(), ErrorCode.INVALID_REQUEST, "plain view");
    }

    @Test
    void aPlainViewOfAKeyedTableIsOnlyReadWhole() {
        run(
                "CREATE TABLE r (id INTEGER PRIMARY KEY, wh INTEGER) WITH (partitions = 1)",
                "CREATE TABLE prices (price INTEGER PRIMARY KEY) WITH (partitions = 1)",
                "CREATE VIEW dues AS SELECT wh * 3 AS due FROM r",
                "CREATE VIEW top_price AS SELECT max(price) AS price FROM prices",
                "INSERT INTO prices VALUES (2)",
                "INSERT INTO r VALUES (1, 5)");
        Token start = cutOf("r");
        run("INSERT INTO r VALUES (1, 4)");

        assertRefused(Query.of("FROM dues").since(start).changes(), ErrorCode.INVALID_REQUEST, "plain view");
        assertRefused(
                Query.of("FROM dues").follow(Level.REPLICATED).changes(), ErrorCode.INVALID_REQUEST, "plain view");
        assertThat(rows(Query.of("FROM dues").changes())).isEqualTo("[[12]]");
        assertThat(rows(Query.of("SELECT sum(_sign * wh * price) FROM r, top_price")
                        .since(start)
                        .changes()))
                .isEqualTo("[[-2]]");
    }

    @Test
    void followRefusesAConditionOnAnAggregateInASubquery() {
        run("CREATE TABLE r (id INTEGER, wh INTEGER) WITH (partitions = 1)", "INSERT INTO r VALUES (1, 600)");

        assertRefused(
                Query.of("SELECT id FROM r GROUP BY id HAVING (SELECT sum(r.wh)) > 1000")
                        .follow(Level.REPLICATED),
                ErrorCode.INVALID_REQUEST,
                "a condition on an aggregate");
    }

    private static void assertRefused(Query query, ErrorCode code, String reason) {
        assertThatThrownBy(() -> rows(query))
                .hasMessageContaining(reason)
                .isInstanceOfSatisfying(
                        TidewaterException.class, e -> assertThat(e.code()).isEqualTo(code));
    }
}
