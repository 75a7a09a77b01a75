package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.client.QueryResult;
import io.tidewater.client.TidewaterClient;
import io.tidewater.core.Token;
import io.tidewater.core.wire.Records;
import io.tidewater.derived.store.Manifest;
import io.tidewater.server.sql.Answer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An ERASE takes its rows out of the pieces of views and indexes, and these are not made again. */
class PatchedPiecesTest {
    private static final String ROWS =
            "INSERT INTO r SELECT range %% 50, if(range %% 997 = 0, NULL, TIMESTAMP '2025-01-01'"
                    + " + to_days(40 * (range // 50 %% 6)::INTEGER) + to_minutes(range // 300)), range %% 7, 1 + range %% 11,"
                    + " if(range %% 50 = 3, 'zqpatchmark leak', 'leak') FROM range(%d, %d)";
    private static final Map<String, String> VIEWS = Map.of(
            "hourly",
                    "SELECT date_trunc('hour', ts) AS hour, feeder, sum(wh) AS wh, count(*) AS n FROM r GROUP BY 1, 2",
            "by_note", "SELECT note, meter, count(*) AS n FROM r GROUP BY 1, 2");

    private static Path directory;
    private static InProcessCluster cluster;
    private static TidewaterClient client;

    @BeforeAll
    static void start(@TempDir Path folder) throws IOException {
        directory = folder;
        cluster = new InProcessCluster(
                folder, Map.of("gc.grace", "300ms", "view.save_interval", "100ms", "hot.max_bytes", "64MiB"));
        client = cluster.client().build();
    }

    @AfterAll
    static void stop() {
        client.close();
        cluster.close();
    }

    @BeforeEach
    void createTable() {
        client.query("DROP TABLE IF EXISTS r PURGE");
        client.query("CREATE TABLE r (meter BIGINT, ts TIMESTAMP, feeder INTEGER, wh BIGINT, note TEXT)"
                + " WITH (partitions = 3, key = meter, time = ts)");
    }

    @Test
    void erasesInTurnLeaveNoTraceAndMakeNoPieceFromTheRowsThatStay() {
        client.query(ROWS.formatted(0, 30_000));
        // Its scrub takes the rows from the logs, so the stages are made from files.
        erase("meter = 49");
        VIEWS.forEach((name, sql) -> client.query("CREATE MATERIALIZED VIEW %s AS %s".formatted(name, sql)));
        client.query("CREATE SEARCH INDEX notes ON r (note)");
        client.query(ROWS.formatted(30_000, 36_000));
        awaitSaved(3);
        assertThat(new MarkerSearch("zqpatchmark").filesIn(directory)).anyMatch(file -> file.contains("derived"));

        for (String condition : List.of("meter = 3", "wh = 5 AND meter % 10 = 1 AND ts >= '2025-06-01'", "meter = 8")) {
            long madeBefore = sum("piece_bytes_total{from=\"rows\"}");
            erase(condition);
            awaitSaved(3);

            // The index alone has over 2 MB.
            assertThat(sum("piece_bytes_total{from=\"rows\"}") - madeBefore)
                    .as(condition)
                    .isLessThan(100_000);
            long scans = sum("piece_read_scans_total");
            assertExact(VIEWS);
            assertThat(sum("piece_read_scans_total")).isEqualTo(scans);
        }
        assertThat(new MarkerSearch("zqpatchmark").filesIn(directory)).isEmpty();
    }

    @Test
    void whatCannotBePatchedIsMadeAgainWithoutTheRowsThatRetentionHidFromTheErase() {
        Map<String, String> views = Map.of(
                "extremes",
                "SELECT date_trunc('day', ts) AS day, max(note) AS note, min(meter) AS meter FROM r GROUP BY 1");
        client.query("CREATE MATERIALIZED VIEW extremes AS " + views.get("extremes"));
        client.query("CREATE SEARCH INDEX notes ON r (note)");

        client.query("INSERT INTO r SELECT range, now()::TIMESTAMP - to_days(if(range < 10, 40, 1)), 1, 1,"
                + " if(range = 3, 'zqpatchmark leak', 'leak') FROM range(20)");
        awaitSaved(2);
        client.query("ALTER TABLE r SET (retention = '30 days')");
        InProcessCluster.eventually(() -> !cut().cuts().getFirst().floors().isEmpty());

        erase("meter IN (3, 10)");

        assertThat(new MarkerSearch("zqpatchmark").filesIn(directory)).isEmpty();
        assertExact(views);
    }

    private static void assertExact(Map<String, String> views) {
        views.forEach((name, sql) -> assertThat(rows("FROM %s ORDER BY ALL".formatted(name)))
                .isEqualTo(rows("FROM (%s) ORDER BY ALL".formatted(sql))));
        assertThat(rows("SELECT count(*), sum(wh) FROM r WHERE matches(note, 'leak')"))
                .isEqualTo(rows("SELECT count(*), sum(wh) FROM r"));
    }

    private static void erase(String condition) {
        var answer = client.query("ERASE FROM r WHERE " + condition).toList().getFirst();
        assertThat(answer.getLong(0)).isPositive();
        client.whenReached("erased", List.of(Token.parse(answer.get(1).toString())))
                .join();
    }

    /** Until every node has heard that each of so many stages has saved all rows, and has all its layers made. */
    private static void awaitSaved(int stages) {
        client.whenReached("durable", List.of(cut())).join();
        InProcessCluster.eventually(() -> Stream.of("n1", "n2", "n3").allMatch(node -> {
            long[] positions = cut().cuts().getFirst().positions();
            try (Stream<Path> files = Files.list(directory.resolve(node).resolve("manifests"))) {
                List<Manifest> copies = new ArrayList<>();
                for (Path file : files.toList()) {
                    copies.add(Records.fromBytes(Files.readAllBytes(file), Manifest.class));
                }
                return copies.size() == stages
                        && copies.stream()
                                .allMatch(one -> Arrays.equals(one.boundary(), positions)
                                        && one.awaited().isEmpty());
            } catch (IOException | UncheckedIOException _) {
                // A copy was being replaced.
                return false;
            }
        }));
    }

    private static long sum(String metric) {
        return IntStream.range(0, 3)
                .mapToLong(node -> cluster.metric(node, metric))
                .sum();
    }

    private static Token cut() {
        try (QueryResult result = client.query("SELECT count(*) FROM r")) {
            return result.cut();
        }
    }

    private static String rows(String sql) {
        return Answer.of(client.query(sql)).rows().toString();
    }
}
