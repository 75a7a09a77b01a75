package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.client.Query;
import io.tidewater.client.QueryResult;
import io.tidewater.client.TidewaterClient;
import io.tidewater.core.Level;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.server.sql.Answer;
import io.tidewater.server.sql.JoinedQueries;
import io.tidewater.server.sql.PlainDuck;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Plans that pass filters on, or are split among nodes, must answer as one plain DuckDB does. The limits are so low that a few hundred
 * rows count as many. {@code -Dtidewater.queries} and {@code -Dtidewater.seed} are as in {@link DifferentialSqlTest}.
 */
class SplitQueriesTest {
    private static final int QUERIES = Integer.getInteger("tidewater.queries", 80);
    private static final long FIRST_SEED = Long.getLong("tidewater.seed", 1);
    private static final List<String> STRATEGIES =
            List.of("by ranges of", "by hashes of", "keys from", "read in place");

    private static InProcessCluster cluster;
    private static TidewaterClient client;
    private static PlainDuck plain;

    @BeforeAll
    static void load(@TempDir Path directory) throws IOException, SQLException {
        cluster = new InProcessCluster(
                directory,
                Map.of(
                        "seal.interval",
                        "1h",
                        "compaction.enabled",
                        "false",
                        "query.small_table_rows",
                        "50",
                        "query.part_bytes",
                        "16KiB"));
        client = cluster.client().build();
        plain = new PlainDuck();
        new JoinedQueries(1).load(client, plain);
    }

    @AfterAll
    static void stop() throws SQLException {
        client.close();
        cluster.close();
        plain.close();
    }

    @Test
    void generatedQueriesGetThePlainAnswer() throws SQLException {
        List<String> failures = new ArrayList<>();
        Map<String, Integer> uses = new TreeMap<>();
        for (long seed = FIRST_SEED; seed < FIRST_SEED + QUERIES && failures.size() < 10; seed++) {
            String sql = new JoinedQueries(seed).query();
            String where = "-Dtidewater.seed=" + seed;
            difference(sql)
                    .ifPresentOrElse(
                            found -> failures.add("%s: %s%n  %s%n".formatted(where, found, sql)),
                            () -> STRATEGIES.stream()
                                    .filter(explain(sql)::contains)
                                    .forEach(used -> uses.merge(used, 1, Integer::sum)));
        }
        System.out.printf("%d queries used %s%n", QUERIES, uses);
        assertThat(String.join("", failures)).isEmpty();
        assertThat(uses).containsOnlyKeys(STRATEGIES);
    }

    /** An INSERT of few rows takes them from its parts as they are, without the coordinator's own SQL. */
    @Test
    void insertedQueriesGetThePlainAnswer() throws SQLException {
        client.query("CREATE TABLE inserted (seed BIGINT, shown TEXT) WITH (partitions = 1)")
                .close();
        for (long seed = FIRST_SEED; seed < FIRST_SEED + QUERIES / 4; seed++) {
            String select = "SELECT %s::BIGINT AS seed, concat_ws(',', *COLUMNS(*)) AS shown FROM (%s)"
                    .formatted(seed, new JoinedQueries(seed).query());
            client.query("INSERT INTO inserted " + select).close();

            assertThat(Answer.of(client.query("FROM inserted WHERE seed = " + seed))
                            .differenceFrom(Answer.of(client.query(select)), false))
                    .as("-Dtidewater.seed=%s: %s", seed, select)
                    .isEmpty();
        }
    }

    @Test
    void noFilterReachesASideThatItsJoinKeeps() throws SQLException {
        for (String type : List.of("INNER", "LEFT", "RIGHT", "FULL", "SEMI", "ANTI")) {
            for (String sides :
                    List.of("large %s JOIN (FROM medium WHERE k < 9) m", "(FROM medium WHERE n = 3) m %s JOIN large")) {
                String sql = "SELECT count(*), sum(k) FROM %s USING (k)".formatted(sides.formatted(type));
                assertThat(difference(sql)).as(sql).isEmpty();
            }
        }
    }

    @Test
    void aKeyIsCountedOnceThoughSeveralPartialRowsHaveIt() throws SQLException {
        assertPlainAnswers(
                "SELECT count(DISTINCT k), count(DISTINCT n) FROM large",
                "SELECT m.n, count(DISTINCT l.k), sum(DISTINCT l.n) FROM large l JOIN medium m USING (k) GROUP BY 1",
                "SELECT l.n, count(DISTINCT l.k) FROM large l LEFT JOIN medium m USING (k) GROUP BY ROLLUP (l.n)");
    }

    @Test
    void aMergedColumnComesBeforeAnotherOfItsName() throws SQLException {
        assertPlainAnswers(
                "SELECT count(*) FROM tiny a JOIN medium b USING (k) JOIN large c ON k < 90 AND c.n = a.n",
                "SELECT count(*) FROM tiny a SEMI JOIN medium b USING (k) JOIN large c ON k < 90 AND c.n = a.n",
                "SELECT count(*) FROM large c JOIN (tiny a JOIN medium b USING (k)) ON k < 90 AND c.n = a.n",
                "SELECT count(*) FROM (SELECT k FROM medium) a NATURAL JOIN timed b, large c WHERE k = 7",
                "SELECT k, count(*) FROM (VALUES (7), (8)) a(k) JOIN (VALUES (7)) b(k) USING (k), large c GROUP BY k");
    }

    @Test
    void aPositionalItemTakesItsColumnsName() throws SQLException {
        assertPlainAnswers(
                "SELECT count(*) FROM (SELECT #3, k AS n FROM large) WHERE n = 7",
                "SELECT count(*) FROM (SELECT #3, k AS n FROM large) x JOIN medium m USING (n) WHERE m.n = 7");
    }

    @Test
    void aStarsColumnComesFirstInOrderByAndDistinctOn() throws SQLException {
        String from = " FROM large l LEFT JOIN (SELECT k FROM medium) m USING (k)";
        assertPlainAnswers(
                "SELECT m.*, l.n" + from + " ORDER BY k NULLS FIRST, l.n LIMIT 7",
                "SELECT DISTINCT ON (k) m.*" + from,
                "SELECT DISTINCT ON (k) #6" + from);
        assertThat(explain("SELECT DISTINCT ON (k) l.*" + from + " ORDER BY k")).contains("by ranges of");
    }

    @Test
    void rowsKeepTheOrderOfADistinctOn() throws SQLException {
        String latest = "(SELECT DISTINCT ON (k) k, n FROM large ORDER BY k DESC, n)";
        assertPlainAnswers("FROM " + latest + " LIMIT 7", "WITH c AS " + latest + " FROM (FROM c WHERE n > 2) LIMIT 7");
        assertThat(explain("FROM " + latest)).contains("by ranges of");
    }

    @Test
    void aRecursiveStepReadsALargeTable() throws SQLException {
        assertPlainAnswers(
                "WITH RECURSIVE r AS (SELECT k, g, 0 AS depth FROM tiny UNION ALL"
                        + " SELECT l.k, l.g, depth + 1 FROM r JOIN large l ON l.k = r.g WHERE depth < 2) SELECT count(*) FROM r");
    }

    @Test
    void theTotalsOfOneGroupsKeysAreSummedUpWhereTheRowsAre() {
        String totals = "SELECT k, count(*), sum(n) FROM large %s GROUP BY 1";

        assertThat(explain(totals.formatted(""))).contains("by ranges of");
        assertThat(explain(totals.formatted("WHERE g = 7")))
                .contains("partial aggregate")
                .doesNotContain("by ranges of");
        assertThat(explain(totals.formatted("WHERE s = 'key 7'"))).doesNotContain("by ranges of");
    }

    @Test
    void oneCustomersBillIsALookup() throws SQLException {
        String latest = "SELECT * FROM large QUALIFY row_number() OVER (PARTITION BY k, g ORDER BY n) = 1";
        run("CREATE VIEW latest AS " + latest);
        for (String sql : List.of(
                "SELECT sum(n) FROM latest WHERE k = 7",
                "SELECT sum(l.n) FROM medium m JOIN latest l USING (k) WHERE m.k = 7",
                "SELECT sum(l.n) FROM medium m LEFT JOIN latest l ON l.k = m.k WHERE m.s = 'key 7'",
                "SELECT sum(n) FROM latest WHERE k IN (SELECT k FROM medium WHERE s = 'key 7')",
                "SELECT (SELECT sum(n) FROM latest l WHERE l.k = m.k) AS due FROM medium m WHERE s = 'key 7'")) {
            assertThat(difference(sql)).as(sql).isEmpty();
            assertThat(explain(sql)).containsPattern("scan of large[^:]+columns:[^:]+prunes by: k in \\(7\\)");
        }
    }

    @Test
    void aStarInASubqueryReadsOnlyWhatIsUsed() {
        assertThat(explain("WITH c AS (FROM large) SELECT median(n) FROM (SELECT * FROM c WHERE g > 0) x"))
                .contains("columns: g, n]");
    }

    /** DuckDB sees the files' own bounds, which are cut to 64 bytes. */
    @Test
    void extremesOfLongTextsAreNotTakenFromTheirBounds() throws SQLException {
        run("CREATE TABLE texts (s TEXT)");
        String insert = "INSERT INTO texts SELECT repeat('a', 70) || i FROM range(100) t(i)";
        write(insert);
        plain.execute(insert);
        assertThat(difference("SELECT min(s), max(s) FROM texts")).isEmpty();
        assertThat(difference("SELECT min(s), max(s) FROM (FROM texts)")).isEmpty();
    }

    @Test
    void partsReadTheirCutAcrossChangesOfSchemaAndRetention() {
        client.query("CREATE TABLE aging (k INTEGER, day DATE, file_row_number INTEGER) WITH (key = k, time = day)")
                .close();
        write("INSERT INTO aging SELECT i // 2, current_date - 40 * (i % 2)::INTEGER, 1 FROM range(400) t(i)");
        String sql =
                "SELECT count(*), sum(n) FROM (SELECT k, sum(file_row_number) OVER (PARTITION BY k) AS n FROM aging)";
        Token before;
        try (QueryResult result = client.query(sql)) {
            before = result.cut();
        }
        client.query("ALTER TABLE aging ALTER COLUMN k TYPE BIGINT").close();
        client.query("ALTER TABLE aging DROP COLUMN file_row_number").close();
        write("INSERT INTO aging SELECT 4294967296 + i, current_date FROM range(100) t(i)");
        client.query("ALTER TABLE aging ADD COLUMN file_row_number INTEGER").close();
        write("INSERT INTO aging VALUES (1, current_date, 5)");

        assertThat(explain(sql)).contains("by ranges of");
        assertThat(rows(Query.of(sql))).isEqualTo("[[501, 15]]");
        assertThat(rows(Query.of(sql).at(before))).isEqualTo("[[400, 800]]");
        client.query("ALTER TABLE aging SET (retention = '30 days')").close();
        InProcessCluster.eventually(
                () -> rows(Query.of("SELECT count(*) FROM aging")).equals("[[301]]"));
        assertThat(rows(Query.of(sql))).isEqualTo("[[301, 10]]");
        assertThatThrownBy(() -> rows(Query.of(sql).at(before))).hasMessageContaining("Retention has removed");
    }

    @Test
    void argMaxTakesTheSameOfTiedRowsWhenItIsSplit() {
        String sql = "SELECT %s, arg_max(g, n // 10), arg_min(s, n // 10) FROM large GROUP BY 1 ORDER BY 1";
        assertThat(explain(sql.formatted("k"))).contains("by ranges of");
        assertThat(rows(Query.of(sql.formatted("k")))).isEqualTo(rows(Query.of(sql.formatted("k + 0"))));
    }

    @Test
    void thePartsOfAStoppedNodeRunAgainElsewhere() throws SQLException {
        String sql = "SELECT count(*) AS n, sum(r)::BIGINT AS total FROM (SELECT rank() OVER (PARTITION BY k"
                + " ORDER BY md5(repeat(s, 50000 + g))) AS r FROM large)";
        long begun = cluster.metric(2, "query_parts_total");
        CompletableFuture<InProcessCluster.Answer> answer = CompletableFuture.supplyAsync(
                () -> cluster.sendOnce(cluster.request(0, "/v1/sql")
                        .header("Content-Type", "application/json")
                        .POST(HttpRequest.BodyPublishers.ofString("{\"sql\": \"%s\"}".formatted(sql)))),
                Thread::startVirtualThread);
        InProcessCluster.eventually(() -> cluster.metric(2, "query_parts_total") > begun);
        assertThat(answer).isNotDone();
        cluster.stop(2);
        try {
            assertThat(answer.join()
                            .ok()
                            .path("rows")
                            .path(0)
                            .valueStream()
                            .map(JsonNode::asText)
                            .toList())
                    .isEqualTo(plain.query(sql).rows().getFirst());
        } finally {
            cluster.start(2);
            cluster.awaitServing(2);
        }
    }

    private static void run(String sql) throws SQLException {
        client.query(sql).close();
        plain.execute(sql);
    }

    private static void write(String sql) {
        client.query(Query.of(sql).level(Level.DURABLE)).close();
    }

    private static String rows(Query query) {
        return Answer.of(client.query(query)).rows().toString();
    }

    private static void assertPlainAnswers(String... queries) throws SQLException {
        for (String sql : queries) {
            assertThat(difference(sql)).as(sql).isEmpty();
        }
    }

    private static Optional<String> difference(String sql) throws SQLException {
        Answer expected = plain.query(sql);
        try {
            Answer actual = Answer.of(client.query(sql));
            return actual.names().equals(expected.names())
                    ? actual.differenceFrom(expected, sql.endsWith("LIMIT 7"))
                    : Optional.of("names are %s, not %s".formatted(actual.names(), expected.names()));
        } catch (TidewaterException e) {
            return Optional.of(e.code() + ": " + e.getMessage());
        }
    }

    private static String explain(String sql) {
        return Answer.of(client.query("EXPLAIN ANALYZE " + sql)).rows().toString();
    }
}
