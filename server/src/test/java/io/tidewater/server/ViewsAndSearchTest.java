package io.tidewater.server;

import static io.tidewater.server.InProcessCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Views and search through SQL, on whole nodes. */
class ViewsAndSearchTest {
    private static final List<String> WORDS = List.of("oil", "leak", "Transformér", "pole", "fuse", "变压器");
    private static final String PER_MINUTE =
            "SELECT date_trunc('minute', ts) AS minute, feeder, sum(wh) AS wh, count(*) AS n FROM %s GROUP BY 1, 2";

    @TempDir
    static Path directory;

    private static InProcessCluster cluster;

    private final Random random = new Random(1);

    @BeforeAll
    static void start() throws IOException {
        cluster = new InProcessCluster(directory, Map.of("view.step", "10ms", "view.save_interval", "100ms"));
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void viewsAndIndexesOfHistoryStayExactThroughARestart() {
        createTable("readings", "");
        await(write("readings", "durable"), "durable");
        cluster.sql(0, "CREATE MATERIALIZED VIEW load AS " + PER_MINUTE.formatted("readings"));
        cluster.sql(1, "CREATE SEARCH INDEX words ON readings (note)");
        String first =
                cluster.sql(2, "SELECT count(*) FROM readings").get("cut").asText();
        JsonNode viewAtFirst = rowsAt(first, "FROM load ORDER BY ALL");
        for (int round = 0; round < 6; round++) {
            if (round == 2) {
                cluster.stop(2);
            } else if (round == 4) {
                cluster.start(2);
                cluster.awaitServing(2);
            }
            List<String> tokens = write("readings", round % 2 == 0 ? "durable" : "replicated");
            assertExact("readings", "load");
            await(tokens, "view:load");
            await(tokens, "index:words");
            assertExact("readings", "load");
        }
        assertThat(rowsAt(first, "FROM load ORDER BY ALL"))
                .isEqualTo(viewAtFirst)
                .isNotEmpty();
    }

    /** Each group has rows on several nodes, and the view is too large to be read in one go. */
    @ParameterizedTest
    @ValueSource(strings = {"", ", retention = '100 years'"})
    void totalsAndFirstRowsOfAViewReadLessAndStayExact(String options) {
        String table = "wide" + options.length();
        String view = table + "_load";
        cluster.sql(
                0,
                "CREATE TABLE %s (ts TIMESTAMP, meter INTEGER, zone TEXT, wh BIGINT) WITH (time = 'ts'%s)"
                        .formatted(table, options));
        String definition = """
        SELECT nullif(meter, 7) AS meter, zone, sum(wh) AS wh, count(*) AS n, max(wh) AS peak, avg(wh) AS mean,
            count(DISTINCT wh %% 2) AS kinds
        FROM %s GROUP BY 1, 2""".formatted(table);
        cluster.sql(0, "CREATE MATERIALIZED VIEW %s AS %s".formatted(view, definition));
        for (int node = 0; node < 3; node++) {
            String rows = "SELECT TIMESTAMP '2027-01-05', i // 2, 'z' || i %% 2, (i + %d) %% 97 FROM range(30000) t(i)"
                    .formatted(node);
            await(
                    List.of(cluster.sql(node, "INSERT INTO %s %s".formatted(table, rows))
                            .get("token")
                            .asText()),
                    "view:" + view);
        }
        Map<String, Boolean> isTotalled = Map.of(
                "SELECT sum(wh), sum(n), max(peak) FROM %s v", true,
                "SELECT zone, sum(v.wh) AS wh FROM %s v GROUP BY zone HAVING sum(n) > 1 ORDER BY wh", true,
                "SELECT meter %% 3 AS kind, sum(n), min(meter) FROM %s v WHERE meter > 5 GROUP BY kind ORDER BY 1",
                        true,
                "SELECT DISTINCT zone FROM %s v ORDER BY 1", true,
                "SELECT sum(wh) FROM %s v WHERE meter < 0", true,
                "SELECT count(*), sum(wh) FROM %s v", false,
                "SELECT min(peak), max(wh) FROM %s v", false,
                "SELECT sum(kinds) FROM %s v", false,
                "SELECT sum(wh) AS wh FROM %s v WHERE wh > 100", false,
                "SELECT peak, sum(n) FROM %s v GROUP BY peak ORDER BY peak", false);
        isTotalled.forEach((query, expected) -> {
            // The second time, pieces have kept their totals.
            for (int time = 0; time < 2; time++) {
                assertSame(query.formatted(view), query.formatted("(" + definition + ")"));
            }
            assertThat(rows("EXPLAIN " + query.formatted(view)).contains("totalled on each node"))
                    .as(query)
                    .isEqualTo(expected);
        });
        Map.of(
                        "LIMIT 3",
                        3,
                        "LIMIT 500 OFFSET 20",
                        500,
                        "WHERE zone = 'z1' LIMIT 9",
                        9,
                        "WHERE meter > 14997 LIMIT 9",
                        4)
                .forEach((end, count) -> {
                    String first = "FROM %s %s".formatted(view, end);
                    assertThat(rows("EXPLAIN " + first)).contains("of its first groups");
                    assertThat(rows("SELECT count(*) FROM ((%s) INTERSECT (%s))".formatted(first, definition)))
                            .as(first)
                            .isEqualTo("[[%d]]".formatted(count));
                });
    }

    /** Some blocks of the index lie within one hour, one filter or one crew, and others do not. */
    @Test
    void totalsOfASearchAreExactWhereBlocksAreAlike() {
        cluster.sql(
                0, "CREATE TABLE calls (ts TIMESTAMP, crew INTEGER, minutes BIGINT, note TEXT) WITH (partitions = 1)");
        cluster.sql(0, "CREATE SEARCH INDEX calls_text ON calls (note)");
        String insert = """
        INSERT INTO calls SELECT TIMESTAMP '2027-01-05' + to_seconds(i), nullif(i // 5000, 2), nullif(i, 9000),
            if(i % 3 = 0, 'oil', 'fuse')
        FROM range(20000) t(i)""";
        await(List.of(cluster.sql(0, insert).get("token").asText()), "index:calls_text");
        for (String query : List.of(
                "SELECT date_trunc('hour', ts), count(*), sum(minutes) FROM calls WHERE %s AND ts >= '2027-01-05 00:50' GROUP BY 1",
                "SELECT crew, count(minutes), max(ts) FROM calls WHERE %s AND minutes BETWEEN 100 AND 17000 GROUP BY 1",
                "SELECT count(minutes), count(crew) FROM calls WHERE %s",
                "SELECT count(*), min(minutes) FROM calls WHERE %s AND crew IN (0, 3)")) {
            String indexed = query.formatted("matches(note, 'oil')");
            assertThat(rows("EXPLAIN " + indexed)).contains("calls_text", "partial aggregate");
            assertSame(indexed, query.formatted("note = 'oil'"));
        }
    }

    @Test
    void noStageSticksOnARecordWithoutRowsOrOnRowsThatItLeavesOut() {
        cluster.sql(0, "CREATE TABLE sparse (id INTEGER, note TEXT) WITH (partitions = 1)");
        cluster.sql(
                0,
                "CREATE MATERIALIZED VIEW negatives AS SELECT id, count(*) AS n FROM sparse WHERE id < 0 GROUP BY 1");
        cluster.sql(0, "CREATE SEARCH INDEX no_words ON sparse (note)");
        cluster.write(0, "sparse", "producer=p&sequence=0", "{\"id\": 1}").ok();
        JsonNode fenced = cluster.post(0, "/v1/tables/sparse/status", Map.of("producer", "p", "sequence", 1))
                .ok();
        assertThat(fenced.get("state").asText()).isEqualTo("not_written");

        List<String> end = List.of(cluster.sql(0, "FROM sparse").get("cut").asText());
        List.of("durable", "view:negatives", "index:no_words").forEach(stage -> await(end, stage));
        assertThat(rows("FROM negatives")).isEqualTo("[]");
    }

    @Test
    void viewsAndIndexesApplyAFloorOnlyToTheRowsBeforeIt() {
        createTable("recent", ", retention = '20 days'");
        cluster.sql(0, "CREATE MATERIALIZED VIEW recent_load AS " + PER_MINUTE.formatted("recent"));
        String latest = "SELECT feeder, count(*) AS n, max(ts) AS latest FROM recent GROUP BY feeder";
        cluster.sql(0, "CREATE MATERIALIZED VIEW latest AS " + latest);
        cluster.sql(0, "CREATE SEARCH INDEX recent_words ON recent (note)");
        List<String> tokens = write("recent", "durable");
        List.of("durable", "view:recent_load", "view:latest", "index:recent_words")
                .forEach(stage -> await(tokens, stage));
        String old = "SELECT count(*) FROM recent WHERE ts < (SELECT max(ts) FROM recent) - INTERVAL 22 DAY";
        // A query that the new floor overtakes is told to run again.
        eventually(() -> {
            InProcessCluster.Answer answer = cluster.post(0, "/v1/sql", Map.of("sql", old));
            return !answer.text().contains("Retention removed rows")
                    && answer.ok().get("rows").toString().equals("[[0]]");
        });
        assertExact("recent", "recent_load");
        assertSame("FROM latest", latest);
        int kept = cluster.sql(0, "SELECT sum(n) FROM latest").at("/rows/0/0").asInt();
        assertThat(kept).isBetween(400, 799);

        cluster.sql(0, "ALTER TABLE recent SET (retention = '1 year')");
        int before =
                cluster.sql(0, "SELECT count(*) FROM recent").at("/rows/0/0").asInt();
        List<String> backfill = write("recent", "durable");
        List.of("view:recent_load", "view:latest", "index:recent_words").forEach(stage -> await(backfill, stage));
        assertThat(rows("SELECT count(*) FROM recent")).isEqualTo("[[%d]]".formatted(before + 800));
        assertExact("recent", "recent_load");
        assertSame("FROM latest", latest);
    }

    @Test
    void matchesWorksAnywhereAndResultsCanBeRankedAndHighlighted() {
        cluster.sql(0, "CREATE TABLE notes (id INTEGER, note TEXT) WITH (partitions = 2)");
        cluster.sql(0, "CREATE SEARCH INDEX notes_text ON notes (note)");
        cluster.sql(
                0,
                "INSERT INTO notes VALUES (1, 'Oil on a <pole>'), (2, 'oil leak, more oil'), (3, NULL), (4, 'fuse')");

        assertThat(
                        rows(
                                "SELECT id, snippet(note, 'oil') FROM notes WHERE matches(note, 'oil') ORDER BY score(note, 'oil') DESC"))
                .isEqualTo(
                        "[[2,\"<mark>oil</mark> leak, more <mark>oil</mark>\"],[1,\"<mark>Oil</mark> on a &lt;pole&gt;\"]]");
        assertThat(rows("SELECT id FROM notes WHERE NOT matches(note, 'oil')")).isEqualTo("[[4]]");
        assertThat(rows("SELECT id FROM notes WHERE matches(note, 'leak') OR id = 3 ORDER BY 1"))
                .isEqualTo("[[2],[3]]");
        assertThat(rows("SELECT matches(note, 'fuse') FROM notes ORDER BY id"))
                .isEqualTo("[[false],[false],[null],[true]]");
        assertThat(
                        rows(
                                "SELECT w, id FROM (VALUES ('pol*'), ('fuze~1')) s(w) JOIN notes ON matches(note, w) ORDER BY id"))
                .isEqualTo("[[\"pol*\",1],[\"fuze~1\",4]]");
        assertThat(rows("SELECT id FROM notes WHERE matches(note, NULL)")).isEqualTo("[]");
        JsonNode error = cluster.post(
                        0, "/v1/sql", Map.of("sql", "FROM notes WHERE matches(note, $1)", "params", List.of("oil (")))
                .error(400, "INVALID_SQL");
        assertThat(error.get("message").asText()).contains("position 6");
    }

    @Test
    void stemsAreComparedAlikeWithAndWithoutTheirIndex() {
        cluster.sql(0, "CREATE TABLE faults (id INTEGER, note TEXT) WITH (partitions = 2)");
        cluster.sql(0, "CREATE SEARCH INDEX exact ON faults (note)");
        cluster.sql(
                0, "INSERT INTO faults VALUES (1, 'Leaking valves'), (2, 'a valve leaks'), (3, 'leak'), (4, 'lean')");
        String best =
                "SELECT id, snippet(note, 'leaked', 'english') FROM faults WHERE matches(note, 'leaked', 'english')"
                        + " ORDER BY score(note, 'leaked', 'english') DESC LIMIT 2";
        String expected = "[[3,\"<mark>leak</mark>\"],[1,\"<mark>Leaking</mark> valves\"]]";
        assertThat(rows("EXPLAIN " + best)).doesNotContain("in index");
        assertThat(rows(best)).isEqualTo(expected);

        cluster.sql(0, "CREATE SEARCH INDEX stems ON faults (note) WITH (stemming = 'english')");

        assertThat(rows("EXPLAIN " + best)).contains("in index stems, best hits");
        assertThat(rows(best)).isEqualTo(expected);
        String cut = cluster.sql(0, "SELECT count(*) FROM faults").get("cut").asText();
        cluster.post(0, "/v1/wait", Map.of("tokens", List.of(cut), "stage", "index:stems"))
                .ok();
        assertThat(rows(best)).isEqualTo(expected);
        assertThat(rows("SELECT id FROM faults WHERE matches(note, '\"leak valve\"', 'english')"))
                .isEqualTo("[[1]]");
        assertThat(rows("SELECT id FROM faults WHERE matches(note, 'leak')")).isEqualTo("[[3]]");
        cluster.post(0, "/v1/sql", Map.of("sql", "FROM faults WHERE matches(note, 'leak', 'latin')"))
                .error(400, "INVALID_SQL");
    }

    /** Adding an empty string to the column keeps the index out of a query. */
    @Test
    void hitsThatNodesSumUpOrRankGiveTheAnswerOfEveryRow() {
        createTable("logs", "");
        cluster.sql(0, "CREATE SEARCH INDEX log_words ON logs (note)");
        String insert = """
                INSERT INTO logs SELECT
                    CASE WHEN hash(i) % 50 > 0 THEN TIMESTAMP '2027-01-01' + to_seconds((hash(i, 1) % 900)::INTEGER) END,
                    nullif(i % 7, 6), i,
                    repeat('oil ', (hash(i, 2) % 6)::INTEGER) || repeat('leak oily ', (hash(i, 3) % 4)::INTEGER)
                        || repeat('pole ', (hash(i, 4) % 40)::INTEGER)
                FROM range($1, $1 + 6000) r(i)""";
        List<String> queries = List.of(
                "SELECT date_trunc('minute', ts), count(*), sum(wh), max(feeder) FROM logs WHERE @ GROUP BY 1",
                "SELECT feeder, min(wh), avg(feeder) FROM logs WHERE @ AND ts > '2027-01-01 00:05' AND feeder IN (1, 2) GROUP BY 1",
                "SELECT count(*) FROM logs WHERE @",
                "SELECT count(*), min(ts) FROM logs WHERE @ AND feeder < 0",
                "SELECT count(*) FROM logs WHERE @ AND wh < 99.5",
                "SELECT wh, snippet(note, ?) FROM logs WHERE @ ORDER BY score(note, ?) DESC, wh LIMIT 10",
                "SELECT wh, score(note, ?) s FROM logs WHERE @ AND feeder = 3 ORDER BY s DESC, wh DESC LIMIT 5 OFFSET 70",
                "SELECT wh FROM logs WHERE @ AND wh % 100 = 7 ORDER BY score(note, ?) DESC, wh LIMIT 5",
                "SELECT wh FROM logs WHERE @ ORDER BY score(note, 'pole') DESC, wh LIMIT 5",
                "SELECT wh FROM logs WHERE @ ORDER BY score(note, ?), wh LIMIT 5",
                "SELECT wh FROM logs WHERE @ AND feeder > 1 ORDER BY ts DESC, wh LIMIT 20",
                "SELECT score(note, ?) FROM logs WHERE @ ORDER BY 1 DESC LIMIT 900",
                "SELECT ts FROM logs WHERE @ ORDER BY ts DESC LIMIT 40 OFFSET 3",
                "SELECT wh FROM logs WHERE @ ORDER BY ts NULLS FIRST, wh LIMIT 300");
        List<String> searches = List.of("oil", "\"oil leak\" OR pole", "oil* -pole", "oyl~1 leak", "NOT leak");
        for (int round = 0; round < searches.size(); round++) {
            cluster.sql(round % 3, insert.replace("$1", Integer.toString(6_000 * round)));
            if (round % 2 == 1) {
                await(write("logs", "durable"), "index:log_words");
            }
            for (String query : queries) {
                String search = "'" + searches.get(round) + "'";
                String indexed = query.replace("@", "matches(note, ?)").replace("?", search);
                assertSame(indexed, indexed.replace("matches(note,", "matches(note || '',"));
            }
        }
        assertThat(rows("EXPLAIN " + queries.getFirst().replace("@", "matches(note, 'oil')")))
                .contains("log_words, partial aggregate");
        assertThat(rows("EXPLAIN FROM logs WHERE matches(note, 'oil') ORDER BY score(note, 'oil') DESC LIMIT 3"))
                .contains("log_words, best hits");
    }

    private void createTable(String name, String options) {
        cluster.sql(
                0,
                "CREATE TABLE %s (ts TIMESTAMP, feeder INTEGER, wh BIGINT, note TEXT) WITH (partitions = 8, time = 'ts'%s)"
                        .formatted(name, options));
    }

    /** 800 rows of the last 30 days, over several partitions. */
    private List<String> write(String table, String level) {
        List<String> tokens = new ArrayList<>();
        LocalDateTime now = LocalDateTime.now(ZoneOffset.UTC).withNano(0);
        for (int batch = 0; batch < 8; batch++) {
            String lines = IntStream.range(0, 100)
                    .mapToObj(_ -> "{\"ts\": \"%s\", \"feeder\": %d, \"wh\": %d, \"note\": \"%s %s\"}"
                            .formatted(
                                    now.minusSeconds(random.nextInt(random.nextBoolean() ? 600 : 30 * 86_400)),
                                    random.nextInt(5),
                                    random.nextLong(),
                                    WORDS.get(random.nextInt(WORDS.size())),
                                    WORDS.get(random.nextInt(WORDS.size()))))
                    .collect(Collectors.joining("\n"));
            String query =
                    "producer=p%d&sequence=0&level=%s".formatted(random.nextLong(), batch == 7 ? level : "replicated");
            tokens.add(cluster.write(0, table, query, lines).ok().get("token").asText());
        }
        return tokens;
    }

    private static void await(List<String> tokens, String stage) {
        eventually(() -> cluster.post(0, "/v1/wait", Map.of("tokens", tokens, "stage", stage))
                        .status()
                == 200);
    }

    private static void assertExact(String table, String view) {
        String definition = PER_MINUTE.formatted(table);
        assertSame("FROM " + view, definition);
        String lately = " WHERE feeder = 3 AND minute >= (SELECT max(ts) FROM %s) - INTERVAL 5 MINUTE".formatted(table);
        assertSame("FROM " + view + lately, "FROM (" + definition + ")" + lately);
        assertSame("FROM " + view + " WHERE feeder IN (1, 4)", "FROM (" + definition + ") WHERE feeder IN (1, 4)");
        String rows = "SELECT _partition, _position, * FROM " + table + " WHERE feeder < 4 AND ";
        assertSame(
                rows + "matches(note, 'transformer -oil')",
                rows + "note LIKE '%Transformér%' AND note NOT LIKE '%oil%'");
    }

    /** In one query, so at one cut. */
    private static void assertSame(String left, String right) {
        JsonNode counts = cluster.sql(1, """
                        WITH l AS (%s), r AS (%s)
                        SELECT (SELECT count(*) FROM (FROM l EXCEPT ALL FROM r)), (SELECT count(*) FROM l), (SELECT count(*) FROM r)
                        """.formatted(left, right)).at("/rows/0");
        assertThat(counts.get(0).asInt()).as(left).isZero();
        assertThat(counts.get(1).asInt())
                .as(left)
                .isPositive()
                .isEqualTo(counts.get(2).asInt());
    }

    private static String rows(String sql) {
        return cluster.sql(1, sql).get("rows").toString();
    }

    private static JsonNode rowsAt(String cut, String sql) {
        return cluster.post(0, "/v1/sql", Map.of("sql", sql, "at", List.of(cut)))
                .ok()
                .get("rows");
    }
}
