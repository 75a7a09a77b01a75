package io.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidewater.cli.api.Api;
import io.tidewater.cli.api.Http;
import io.tidewater.client.Query;
import io.tidewater.client.QueryResult;
import io.tidewater.client.TidewaterClient;
import io.tidewater.core.Deadline;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.spi.testing.Waiting;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** Legal but heavy requests, all at once, on the smallest nodes that {@code up} starts. They may be told to try again. */
@Timeout(600)
@ExtendWith(NodeLogs.class)
class LeastNodeTest {
    private static final long SEED = Long.getLong("tidewater.seed", 1);
    private static final Duration TIMEOUT = Duration.ofMinutes(4);
    private static final List<String> NODES = List.of("n1", "n2", "n3");
    private static final Map<String, String> STAGES = Map.of("tall", "view:groups", "skewed", "index:notes");
    private static final int STOPPED_CURSORS = 24;
    private static final List<String> BUDGETS = List.of(
            "memory_reserved_bytes",
            "client_buffer_bytes",
            "queries_running",
            "scan_tasks_running",
            "scan_dead_rows_bytes",
            "engine_statements_running");

    private record Written(String table, String token) {}

    private final Random random = new Random(SEED);
    private final AtomicInteger producers = new AtomicInteger();
    private final Queue<Written> written = new ConcurrentLinkedQueue<>();

    @AutoClose
    private TestCluster cluster;

    @AutoClose
    private TidewaterClient client;

    @Test
    void heavyRequestsEndNoNodeLoseNoRowAndLeaveNothingHeld(@TempDir Path directory) throws IOException {
        start(directory, "512MiB");
        create("tall", "id BIGINT");
        create("sparse", join(400, "c%d TEXT"::formatted, ","));
        create("skewed", "id BIGINT, note TEXT");
        create("huge", "note TEXT");
        rowsOf("CREATE MATERIALIZED VIEW IF NOT EXISTS groups AS SELECT id, count(*) AS n FROM tall GROUP BY id");
        rowsOf("CREATE SEARCH INDEX IF NOT EXISTS notes ON skewed (note)");
        int tallRows = random.nextInt(300_000, 400_000);
        int sparseRows = random.nextInt(5_000, 8_000);
        int skewedRows = random.nextInt(8_000, 12_000);
        int hugeChars = random.nextInt(4_000_000, 6_000_000);
        String tall = "id\n" + join(tallRows, Integer::toString, "\n");
        String sparse = "c%d\n".formatted(random.nextInt(400)) + "x\n".repeat(sparseRows);
        String skewed =
                "id,note\n" + join(skewedRows, row -> row + ",oil " + text(row % 1_000 < 2 ? 200_000 : 200), "\n");
        String huge = "note\n" + text(hugeChars);
        List<Runnable> writes = List.of(
                () -> write("tall", tall),
                () -> write("sparse", sparse),
                () -> write("skewed", skewed),
                () -> write("huge", huge));
        String subqueries = join(30, "EXISTS (FROM skewed WHERE length(note) + random() > %d)"::formatted, " AND ");
        List<Runnable> reads = List.of(
                () -> assertThat(rowsOf("FROM sparse") % sparseRows).isZero(),
                () -> assertThat(rowsOf("FROM skewed") % skewedRows).isZero(),
                () -> assertThat(rowsOf("FROM huge")).isPositive(),
                () -> assertThat(rowsOf("SELECT id, count(*), min(id), sum(id), avg(id) FROM tall GROUP BY id"))
                        .isEqualTo(tallRows),
                () -> assertThat(rowsOf("FROM groups")).isEqualTo(tallRows),
                () -> assertThat(rowsOf("FROM skewed WHERE matches(note, 'oil')") % skewedRows)
                        .isZero(),
                () -> assertThat(rowsOf("SELECT 1 WHERE " + subqueries)).isOne());

        together(writes, writes);
        List<QueryResult> stopped = Stream.generate(() -> insist(() -> query("FROM skewed")))
                .limit(STOPPED_CURSORS)
                .toList();
        together(writes, reads, reads);
        stopped.forEach(QueryResult::close);
        for (Written write : written) {
            await("durable", write);
            if (STAGES.containsKey(write.table())) {
                await(STAGES.get(write.table()), write);
            }
        }
        together(reads);

        assertThat(Stream.of("tall", "sparse", "skewed", "huge").map(table -> rowsOf("SELECT 1 FROM " + table)))
                .containsExactly(3L * tallRows, 3L * sparseRows, 3L * skewedRows, 3L);
        assertThat(rowsOf("FROM huge WHERE length(note) = " + hugeChars)).isEqualTo(3);
        assertAllRunAndHoldNothing();
    }

    @Test
    void floodsOfReadsOfCorrectedViewsEndNoNode(@TempDir Path directory) throws IOException {
        start(directory, "512MiB");
        int meters = 20_000;
        List<Runnable> requests = new ArrayList<>();
        for (String table : List.of("keyed", "plain")) {
            rowsOf("CREATE TABLE IF NOT EXISTS %s (meter BIGINT, hour INTEGER, wh BIGINT%s) WITH (partitions = 1)"
                    .formatted(table, table.equals("keyed") ? ", PRIMARY KEY (meter, hour)" : ""));
            rowsOf("""
                    CREATE MATERIALIZED VIEW IF NOT EXISTS %1$s_sums AS
                    SELECT meter, count(*) AS n, sum(wh) AS wh, sum(hour) AS hours, avg(wh + hour) AS mean FROM %1$s GROUP BY 1""".formatted(table));
            IntFunction<String> hour =
                    number -> "meter,hour,wh\n" + join(meters, meter -> meter + "," + number + ",5", "\n");
            IntStream.of(0, 1, 1).forEach(number -> write(table, hour.apply(number)));
            rowsOf("DELETE FROM %s WHERE hour = 1".formatted(table));
            requests.addAll(Collections.nCopies(4, () -> write(table, hour.apply(2))));
            requests.addAll(Collections.nCopies(
                    16,
                    () -> assertThat(rowsOf("FROM %s_sums WHERE hours %% 2 = 0".formatted(table)))
                            .isEqualTo(meters)));
            requests.addAll(Collections.nCopies(
                    4,
                    () -> assertThat(rowsOf("FROM %s WHERE hour < 2".formatted(table)))
                            .isEqualTo(meters)));
        }

        together(requests);
        together(requests);

        assertAllRunAndHoldNothing();
    }

    @Test
    void theLeastMemoryThatIsAllowedCarriesKeysDeletesViewsAndFloodsTogether(@TempDir Path directory)
            throws IOException {
        start(directory, "384MiB");
        int meters = 40_000;
        rowsOf(
                "CREATE TABLE IF NOT EXISTS readings (meter BIGINT, hour INTEGER, note TEXT, PRIMARY KEY (meter, hour)) WITH (partitions = 1)");
        create("bulk", "note TEXT");
        rowsOf("CREATE MATERIALIZED VIEW IF NOT EXISTS counts AS SELECT meter, count(*) AS n FROM readings GROUP BY 1");
        IntFunction<Runnable> hour = number -> {
            String rows = "meter,hour,note\n" + join(meters, meter -> meter + "," + number + "," + text(40), "\n");
            return () -> write("readings", rows);
        };
        IntStream.of(0, 1, 1).mapToObj(hour).forEach(Runnable::run);
        String manyRows = "note\n" + (text(1_000) + "\n").repeat(20_000);
        String oneRow = "note\n" + text(6_000_000);

        for (String marks : List.of("0-7", "8-9a-f")) {
            together(
                    List.of(
                            () -> rowsOf("DELETE FROM readings WHERE hour = 1 AND regexp_matches(note, '^[%s]')"
                                    .formatted(marks)),
                            () -> write("bulk", manyRows),
                            () -> write("bulk", oneRow)),
                    Collections.nCopies(12, hour.apply(0)),
                    Collections.nCopies(
                            16, () -> assertThat(rowsOf("FROM counts")).isEqualTo(meters)),
                    Collections.nCopies(
                            16,
                            () -> assertThat(rowsOf("FROM readings WHERE hour = 0"))
                                    .isEqualTo(meters)),
                    Collections.nCopies(
                            200,
                            () -> assertThat(rowsOf("FROM readings WHERE meter = 7 AND hour = 0"))
                                    .isOne()));
        }

        assertThat(rowsOf("FROM readings")).isEqualTo(meters);
        assertThat(rowsOf("SELECT 1 FROM bulk")).isEqualTo(40_002);
        assertAllRunAndHoldNothing();
    }

    private void start(Path directory, String memory) throws IOException {
        cluster = TestCluster.start(
                directory,
                NODES.size(),
                Map.of("node.memory", memory, "node.cores", "2", "query.long_concurrency", "64"));
        client =
                TidewaterClient.builder(cluster.nativeAddresses().subList(0, 1)).build();
    }

    private void assertAllRunAndHoldNothing() {
        Waiting.await(
                "every budget is free",
                Deadline.afterMillis(TIMEOUT.toMillis()),
                () -> NODES.stream().allMatch(this::holdsNothing));
        assertThat(allRun()).isTrue();
    }

    /** DDL is refused if the controller takes 2 s to answer, as it may on a starved machine. */
    private void create(String table, String columns) {
        rowsOf("CREATE TABLE IF NOT EXISTS %s (%s) WITH (partitions = 2)".formatted(table, columns));
    }

    @SafeVarargs
    private void together(List<Runnable>... kinds) {
        List<Runnable> all = new ArrayList<>();
        for (List<Runnable> kind : kinds) {
            all.addAll(kind);
        }
        Collections.shuffle(all, random);
        all.stream()
                .map(request -> CompletableFuture.runAsync(request, Thread::startVirtualThread))
                .toList()
                .forEach(CompletableFuture::join);
    }

    private void write(String table, String csv) {
        String path = "%s/rows?producer=p%d&sequence=0&timeout_ms=%d"
                .formatted(Api.tablePath(table), producers.incrementAndGet(), TIMEOUT.toMillis());
        Deadline deadline = Deadline.afterMillis(TIMEOUT.toMillis());
        JsonNode answer = Stream.generate(() -> send(request("n1", path)
                        .header("Content-Type", "text/csv")
                        .POST(HttpRequest.BodyPublishers.ofString(csv))))
                .dropWhile(reply ->
                        (reply.statusCode() == 429 || reply.statusCode() == 503) && !deadline.hasPassed() && allRun())
                .map(reply -> parse(reply.body()))
                .findFirst()
                .orElseThrow();
        assertThat(answer.has("token")).as(answer.toString()).isTrue();
        written.add(new Written(table, answer.get("token").asText()));
    }

    /** An {@link Api} would first probe the nodes' health, and give busy ones too little time for that. */
    private void await(String stage, Written write) {
        ObjectNode request = Api.object().put("stage", stage).put("timeout_ms", 120_000);
        request.putArray("tokens").add(write.token());
        HttpResponse<String> reply = send(request("n1", "/v1/wait")
                .header("Content-Type", "application/json")
                .POST(HttpRequest.BodyPublishers.ofString(request.toString())));
        assertThat(reply.statusCode()).as(reply.body()).isEqualTo(200);
    }

    private QueryResult query(String sql) {
        return client.query(Query.of(sql).timeout(TIMEOUT));
    }

    private long rowsOf(String sql) {
        return insist(() -> {
            long rows = 0;
            try (QueryResult result = query(sql)) {
                for (ColumnBatch batch = result.nextBatch(); batch != null; batch = result.nextBatch()) {
                    rows += batch.rowCount();
                }
            }
            return rows;
        });
    }

    private <T> T insist(Supplier<T> attempt) {
        Deadline deadline = Deadline.afterMillis(TIMEOUT.toMillis());
        while (true) {
            try {
                return attempt.get();
            } catch (TidewaterException e) {
                if (!e.code().isTransient() || deadline.hasPassed() || !allRun()) {
                    throw e;
                }
            }
        }
    }

    private boolean allRun() {
        return NODES.stream().allMatch(node -> cluster.processes().pidOf(node).isPresent());
    }

    private boolean holdsNothing(String node) {
        List<String> metrics = send(request(node, "/metrics")).body().lines().toList();
        return BUDGETS.stream().allMatch(name -> metrics.contains("tidewater_" + name + " 0.0"))
                && isEmpty(cluster.processes().stateOf(node).resolve("engine/spools"));
    }

    private HttpRequest.Builder request(String node, String path) {
        return HttpRequest.newBuilder(cluster.processes().urlOf(node).resolve(path));
    }

    private String text(int chars) {
        byte[] bytes = new byte[chars / 2 + 1];
        random.nextBytes(bytes);
        return HexFormat.of().formatHex(bytes).substring(0, chars);
    }

    private static String join(int count, IntFunction<String> part, String between) {
        return IntStream.range(0, count).mapToObj(part).collect(Collectors.joining(between));
    }

    private static HttpResponse<String> send(HttpRequest.Builder request) {
        try {
            return Http.send(request, null, HttpResponse.BodyHandlers.ofString());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static JsonNode parse(String json) {
        try {
            return Http.JSON.readTree(json);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static boolean isEmpty(Path folder) {
        try (Stream<Path> files = Files.list(folder)) {
            return files.findAny().isEmpty();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
