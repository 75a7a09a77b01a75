package io.tidewater.server;

import static io.tidewater.server.InProcessCluster.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Requests that are far larger once decoded, or that wait long, and what is left for other clients meanwhile. */
class HeavyRequestsTest {
    private static final long SEED = Long.getLong("tidewater.seed", 1);

    private static InProcessCluster cluster;

    @BeforeAll
    static void start(@TempDir Path directory) throws IOException {
        cluster = new InProcessCluster(directory, Map.of());
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void aPackedBodyIsWrittenWholeOrRefused() throws IOException {
        cluster.sql(0, "CREATE TABLE packed (id BIGINT) WITH (partitions = 1)");
        byte[] first = gzip("id\n1\n2\n");
        byte[] both = Scripts.join(first, gzip("3\n4\n5\n"));

        for (int length = first.length + 1; length < both.length; length++) {
            assertThat(writePacked("packed", "", Arrays.copyOf(both, length)).status())
                    .as("cut at " + length)
                    .isEqualTo(400);
        }
        writePacked("packed", "", both).ok();
        assertThat(count("packed")).isEqualTo(5);
    }

    @Test
    void heavyRequestsAtOnceAreCarriedOutOrRefusedAndLeaveNothingHeld() throws IOException {
        cluster.sql(
                0,
                IntStream.range(0, 200)
                        .mapToObj(column -> "c%d TEXT".formatted(column))
                        .collect(Collectors.joining(", ", "CREATE TABLE forms (", ") WITH (partitions = 1)")));
        Random random = new Random(SEED);
        byte[] oneValue = gzip("c0\n" + "x".repeat(random.nextInt(8_000_000, 12_000_000)));
        byte[] noLineBreak = gzip("c0" + ",1".repeat(random.nextInt(8_000_000, 12_000_000)));
        String everyColumn = "INSERT INTO forms VALUES (" + String.join(",", Collections.nCopies(200, "$1")) + ")";
        String everyItem = "SELECT " + String.join(",", Collections.nCopies(3_000, "$1"));
        String text = "x".repeat(random.nextInt(2_000_000, 4_000_000));
        record Heavy(String expected, Supplier<InProcessCluster.Answer> request) {}
        List<Heavy> kinds = List.of(
                new Heavy("", () -> writePacked("forms", "", oneValue)),
                new Heavy("INVALID_ROW", () -> writePacked("forms", "", noLineBreak)),
                new Heavy("TOO_LARGE", () -> sql(everyColumn, text)),
                new Heavy("TOO_LARGE", () -> sql(everyItem, Collections.nCopies(50_000, 1))),
                new Heavy("TOO_LARGE", () -> sql("SELECT 1 IN $1", Collections.nCopies(600_000, List.of()))));
        List<Heavy> all = new ArrayList<>(
                Collections.nCopies(3, kinds).stream().flatMap(List::stream).toList());
        Collections.shuffle(all, random);

        List<CompletableFuture<String>> codes = all.stream()
                .map(heavy -> inBackground(() -> Stream.generate(heavy.request())
                        .map(answer -> answer.json().at("/error/code").asText())
                        .dropWhile("OVERLOADED"::equals)
                        .findFirst()
                        .orElseThrow()))
                .toList();

        assertThat(codes)
                .map(CompletableFuture::join)
                .isEqualTo(all.stream().map(Heavy::expected).toList());
        assertThat(count("forms")).isEqualTo(3);
        eventually(() -> cluster.metric(0, "memory_reserved_bytes") + cluster.metric(0, "client_buffer_bytes") == 0);
    }

    /** With their nulls the key's rows take 48 MB, and DuckDB is run on each 4 MiB of those that are picked. */
    @Test
    void aLookupEndsOnceItHasEnoughRowsForItsLimit() {
        cluster.sql(
                0,
                IntStream.range(0, 200)
                        .mapToObj("c%d BIGINT"::formatted)
                        .collect(Collectors.joining(
                                ", ", "CREATE TABLE keyed (", ") WITH (partitions = 1, key = 'c0')")));
        cluster.setStoreFaults("{\"down\": true}");
        String token;
        try {
            token = cluster.sql(0, "INSERT INTO keyed (c0, c1) SELECT 7, i FROM range(30000) r(i)")
                    .get("token")
                    .asText();
            assertLimitsOfLookups();
        } finally {
            cluster.healStore();
        }
        cluster.post(0, "/v1/wait", Map.of("tokens", List.of(token), "stage", "durable", "timeout_ms", 120_000))
                .ok();
        assertLimitsOfLookups();
    }

    private static void assertLimitsOfLookups() {
        String plan = cluster.sql(0, "EXPLAIN ANALYZE FROM keyed WHERE c0 = 7 LIMIT 1")
                .toString();
        assertThat(Pattern.compile("(\\d+) runs of DuckDB")
                        .matcher(plan)
                        .results()
                        .map(runs -> runs.group(1)))
                .containsExactlyInAnyOrder("0", "1");
        assertThat(cluster.sql(0, "FROM keyed WHERE c0 = 7 AND c1 % 1000 = 0 LIMIT 9 OFFSET 11")
                        .get("rows"))
                .map(row -> row.get(1).asLong())
                .hasSize(9)
                .doesNotHaveDuplicates()
                .allMatch(value -> value % 1000 == 0);
    }

    @Test
    void writesThatWaitAreCountedUntilTheyAreAnswered() throws IOException {
        cluster.sql(0, "CREATE TABLE waiting (note TEXT) WITH (partitions = 1)");
        byte[] body = gzip("note\n" + ("x".repeat(999) + "\n").repeat(10_000));
        cluster.setStoreFaults("{\"latency_ms\": 4000}");
        CompletableFuture<InProcessCluster.Answer> write =
                inBackground(() -> writePacked("waiting", "level=durable&timeout_ms=120000", body));
        try {
            eventually(() -> count("waiting") == 10_000);
            long reservedBytes = cluster.metric(0, "memory_reserved_bytes");
            assertThat(write.isDone() || reservedBytes >= 10_000_000).isTrue();
            cluster.write(0, "waiting", "", "{}").ok();
        } finally {
            cluster.healStore();
        }
        write.join().ok();
    }

    @Test
    void moreFollowersThanThreadsHoldUpNobodyAndAllGetTheirRows() {
        cluster.sql(0, "CREATE TABLE quiet (id BIGINT) WITH (partitions = 1)");
        String cut = cluster.sql(0, "SELECT * FROM quiet").get("cut").asText();
        Map<String, ?> follow =
                Map.of("sql", "SELECT * FROM quiet", "follow", "replicated", "since", cut, "timeout_ms", 600_000);
        List<CompletableFuture<InProcessCluster.Answer>> followers = new ArrayList<>();
        while (followers.size() < 560) {
            for (int more = 0; more < 140; more++) {
                followers.add(inBackground(() -> Stream.generate(() -> cluster.post(0, "/v1/sql", follow))
                        .dropWhile(answer -> answer.status() == 429
                                || answer.json().path("rows").toString().equals("[]"))
                        .findFirst()
                        .orElseThrow()));
            }
            eventually(() -> cluster.metric(0, "queries_running") >= followers.size());
        }

        cluster.sql(0, "INSERT INTO quiet VALUES (7)");

        assertThat(followers)
                .allSatisfy(
                        follower -> assertThat(follower.join().ok().get("rows")).hasToString("[[7]]"));
    }

    @Test
    void anInsertThatWaitsWithoutAThreadIsWrittenOnce() {
        cluster.sql(0, "CREATE TABLE slow (id BIGINT) WITH (partitions = 1)");
        cluster.setStoreFaults("{\"latency_ms\": 200}");
        try {
            cluster.post(
                            0,
                            "/v1/sql",
                            Map.of("sql", "INSERT INTO slow VALUES (1)", "level", "durable", "timeout_ms", 120_000))
                    .ok();
        } finally {
            cluster.healStore();
        }

        assertThat(count("slow")).isEqualTo(1);
    }

    @Test
    void aBlockRefusesATallSparseBatchBeforeItPadsIt() throws SQLException {
        cluster.sql(
                0,
                IntStream.range(0, 900)
                        .mapToObj(column -> "c%d UUID".formatted(column))
                        .collect(Collectors.joining(
                                ", ", "CREATE TABLE wide (flag BOOLEAN, ", ") WITH (partitions = 1)")));
        cluster.sql(0, "CREATE TABLE few (n INTEGER) WITH (partitions = 1)");
        cluster.write(0, "few", "", "{\"n\":1}".repeat(1_000)).ok();
        String url = "jdbc:postgresql://127.0.0.1:%d/tidewater?user=tidewater".formatted(cluster.port(0) + 2);
        try (Connection connection = DriverManager.getConnection(url)) {
            connection.setAutoCommit(false);

            // Beside a row that has every column, its nulls would take 14 GB.
            String tall = "INSERT INTO wide (flag) SELECT true FROM few a, few b";
            String full = "INSERT INTO wide VALUES (true%s)"
                    .formatted(", '%s'".formatted(new UUID(1, 1)).repeat(900));
            for (List<String> order : List.of(List.of(full, tall), List.of(tall, full))) {
                PostgresFixture.run(connection, order.getFirst());
                assertThat(PostgresFixture.failure(() -> PostgresFixture.run(connection, order.getLast()))
                                .getMessage())
                        .contains("commit more often");
                connection.rollback();
            }
        }
    }

    private static InProcessCluster.Answer sql(String sql, Object parameter) {
        return cluster.post(0, "/v1/sql", Map.of("sql", sql, "params", List.of(parameter), "timeout_ms", 120_000));
    }

    private static long count(String table) {
        return cluster.sql(0, "SELECT count(*) FROM " + table).at("/rows/0/0").asLong();
    }

    private static InProcessCluster.Answer writePacked(String table, String query, byte[] csv) {
        return cluster.send(cluster.request(0, "/v1/tables/" + table + "/rows?" + query)
                .header("Content-Type", "text/csv")
                .header("Content-Encoding", "gzip")
                .POST(HttpRequest.BodyPublishers.ofByteArray(csv)));
    }

    private static byte[] gzip(String text) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (GZIPOutputStream out = new GZIPOutputStream(bytes)) {
            out.write(text.getBytes(UTF_8));
        }
        return bytes.toByteArray();
    }

    private static <T> CompletableFuture<T> inBackground(Supplier<T> work) {
        return CompletableFuture.supplyAsync(work, Thread::startVirtualThread);
    }
}
