package io.tidewater.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.client.TidewaterClient;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.spi.log.HotRows;
import io.tidewater.spi.log.HotTier;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Trouble must not take reads out of their batch. The parentheses keep mirrors from taking the statements. */
class BatchRecoveryTest {
    private static final String LOOKUP = "(SELECT count(*), sum(wh) FROM t WHERE id = $1)";
    private static final String VIEW = "(SELECT n, wh FROM v WHERE id = $1)";
    private static final String SEARCH = "(SELECT count(*), sum(wh) FROM t WHERE matches(note, 'word') AND id = $1)";
    private static final int KEYS = 40;

    /** The hot tiers that give their rows to scans alone, numbered as they are made. */
    private final Set<Integer> emptied = ConcurrentHashMap.newKeySet();

    /** Until this is done, the scans of what batches leave are held up, and the emptied tiers are slow enough for reads to share batches. */
    private volatile CompletableFuture<Void> scansReleased = CompletableFuture.completedFuture(null);

    private InProcessCluster cluster;
    private TidewaterClient client;
    private int writes;

    @Test
    void onlyWhatANodeLeavesIsReadElsewhere(@TempDir Path directory) throws IOException {
        try (InProcessCluster started = new InProcessCluster(directory, Map.of("seal.interval", "1h"), new Emptier());
                TidewaterClient connected = started.client().build()) {
            cluster = started;
            client = connected;
            client.query("CREATE TABLE t (id BIGINT, wh BIGINT, note TEXT) WITH (partitions = 6, key = 'id')");
            client.query("CREATE MATERIALIZED VIEW v AS SELECT id, count(*) AS n, sum(wh) AS wh FROM t GROUP BY 1");
            client.query("CREATE SEARCH INDEX notes ON t (note)");
            client.whenReached("durable", write()).join();
            write();
            InProcessCluster.eventually(() -> Stream.of(LOOKUP, VIEW, SEARCH).allMatch(this::isBatched));

            // A leader gives the batch none of its hot rows.
            emptied.add(1);
            long scans = cluster.metric(0, "trip_remainder_scans_total");
            assertThat(isBatched(LOOKUP)).isTrue();
            assertThat(cluster.metric(0, "trip_remainder_scans_total")).isEqualTo(scans + KEYS);

            // Nor can it make pieces of its new rows.
            List<Token> ofFirstEpochs = write();
            assertThat(List.of(VIEW, SEARCH)).allMatch(this::isBatched);
            assertThat(cluster.metric(0, "trip_remainder_scans_total")).isGreaterThan(scans + KEYS);
            aHeldScanKeepsNoReadBeyondItsOwnTimeout();
            emptied.clear();

            cluster.createTable(0, "recent (ts TIMESTAMP, wh BIGINT) WITH (partitions = 6, time = 'ts')");
            IntStream.range(0, 12).forEach(this::writeRecent);
            InProcessCluster.eventually(() -> isTotalBatched(12));

            // The others must fetch its files.
            cluster.stop(2);
            assertThat(isBatched(LOOKUP)).isTrue();

            // The last total is still good, though it ends in earlier epochs.
            IntStream.range(12, 24).forEach(this::writeRecent);
            assertThat(isTotalBatched(24)).isTrue();

            // Its partitions have new epochs, whose positions do not prove the earlier tokens.
            long answered = cluster.metric(0, "trip_reads_total");
            List<String> after = ofFirstEpochs.stream().map(Token::toString).toList();
            JsonNode answer = cluster.post(0, "/v1/sql", Map.of("sql", LOOKUP, "params", List.of(1), "after", after))
                    .ok();
            assertThat(Token.parse(answer.get("cut").asText()).cuts().getFirst().provesAll(ofFirstEpochs))
                    .isFalse();
            assertThat(answer.get("rows").get(0)).map(JsonNode::asInt).containsExactly(writes, writes);
            assertThat(cluster.metric(0, "trip_reads_total")).isEqualTo(answered + 1);
        }
    }

    @Test
    void readsThatFetchPiecesHoldUpNoneThatNeedsOnlyNewRows(@TempDir Path directory) throws IOException {
        try (InProcessCluster started = new InProcessCluster(directory, Map.of("view.save_interval", "100ms"));
                ExecutorService callers = Executors.newVirtualThreadPerTaskExecutor()) {
            cluster = started;
            cluster.createTable(0, "t (ts TIMESTAMP, wh BIGINT, note TEXT) WITH (partitions = 1, time = 'ts')");
            cluster.sql(
                    0,
                    "CREATE MATERIALIZED VIEW v AS SELECT date_trunc('day', ts) AS day, sum(wh) AS wh FROM t GROUP BY 1");
            cluster.sql(0, "CREATE SEARCH INDEX notes ON t (note)");
            String old = "{\"ts\": \"2001-01-01T00:00:00\", \"wh\": 1, \"note\": \"word\"}";
            // Each stage first saves a piece without rows. If the next were not saved, it would be made again in
            // memory.
            InProcessCluster.eventually(() -> piecesOfEachManifest(directory).size() == 2);
            List<Set<String>> withoutRows = piecesOfEachManifest(directory);
            cluster.write(0, "t", "level=durable", old).ok();
            InProcessCluster.eventually(() -> {
                List<Set<String>> saved = piecesOfEachManifest(directory);
                return saved.size() == 2 && Collections.disjoint(saved, withoutRows);
            });
            restartWithoutCaches(directory);
            cluster.write(0, "t", "level=replicated", old.replace("2001", "2020"))
                    .ok();
            List<String> statements = List.of(
                    "(SELECT sum(wh) FROM v WHERE day >= $1)",
                    "(SELECT sum(wh) FROM t WHERE matches(note, 'word') AND ts >= $1)");
            BooleanSupplier newRowsAreBatched = () -> {
                long before = cluster.metric(0, "trip_reads_total");
                statements.forEach(sql -> assertThat(sumSince(sql, 2019)).isEqualTo(1));
                return cluster.metric(0, "trip_reads_total") == before + statements.size();
            };
            InProcessCluster.eventually(newRowsAreBatched);

            // Two batches of a statement run at a time.
            cluster.setStoreFaults("{\"latency_ms\": 4000}");
            List<CompletableFuture<Integer>> fetching = new ArrayList<>();
            for (int read = 0; read < 2 * statements.size(); read++) {
                String sql = statements.get(read / 2);
                long batches = cluster.metric(0, "trips_total");
                fetching.add(CompletableFuture.supplyAsync(() -> sumSince(sql, 2000), callers));
                InProcessCluster.eventually(() -> cluster.metric(0, "trips_total") > batches);
            }

            boolean wereBatched = newRowsAreBatched.getAsBoolean();

            assertThat(fetching).noneMatch(CompletableFuture::isDone);
            assertThat(wereBatched).isTrue();
            cluster.setStoreFaults("{}");
            assertThat(fetching).map(CompletableFuture::join).containsOnly(2);
        }
    }

    private void writeRecent(int producer) {
        cluster.write(
                        0,
                        "recent",
                        "producer=p%d&sequence=0".formatted(producer),
                        "{\"ts\": \"2020-01-01T00:00:00\", \"wh\": 1}")
                .ok();
    }

    private boolean isTotalBatched(int total) {
        long before = cluster.metric(0, "trip_reads_total");
        assertThat(sumSince("(SELECT sum(wh) FROM recent WHERE ts >= $1)", 2019))
                .isEqualTo(total);
        return cluster.metric(0, "trip_reads_total") == before + 1;
    }

    private int sumSince(String sql, int year) {
        return cluster.post(0, "/v1/sql", Map.of("sql", sql, "params", List.of(year + "-01-01T00:00:00")))
                .ok()
                .at("/rows/0/0")
                .asInt();
    }

    private static List<Set<String>> piecesOfEachManifest(Path directory) {
        Pattern piece = Pattern.compile("derived/[-/\\w]+\\.piece");
        while (true) {
            try (Stream<Path> files = Files.list(directory.resolve("store/objects"))) {
                List<Set<String>> manifests = new ArrayList<>();
                for (Path file : files.toList()) {
                    String text = Files.readString(file, ISO_8859_1);
                    Set<String> keys = piece.matcher(text)
                            .results()
                            .map(MatchResult::group)
                            .collect(Collectors.toSet());
                    if (text.contains("/manifest") && !keys.isEmpty()) {
                        manifests.add(keys);
                    }
                }
                return manifests.stream().distinct().toList();
            } catch (NoSuchFileException _) {
                // An object was replaced meanwhile.
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    private void restartWithoutCaches(Path directory) throws IOException {
        IntStream.range(0, 3).forEach(cluster::stop);
        for (int node = 0; node < 3; node++) {
            Files.move(directory.resolve("n" + (node + 1)).resolve("cache"), directory.resolve("lost-cache-" + node));
            cluster.start(node, Map.of("view.save_interval", "1h"));
        }
        IntStream.range(0, 3).forEach(cluster::awaitServing);
    }

    /** Equal reads share one scan, which may take the 10 s that the most patient of them allows. */
    private void aHeldScanKeepsNoReadBeyondItsOwnTimeout() {
        scansReleased = new CompletableFuture<>();
        try (ExecutorService callers = Executors.newVirtualThreadPerTaskExecutor()) {
            IntFunction<CompletableFuture<InProcessCluster.Answer>> lookUp = millis -> CompletableFuture.supplyAsync(
                    () -> cluster.post(0, "/v1/sql", Map.of("sql", VIEW, "params", List.of(1), "timeout_ms", millis)),
                    callers);
            List<CompletableFuture<InProcessCluster.Answer>> patient = new ArrayList<>();
            List<CompletableFuture<InProcessCluster.Answer>> hurried = new ArrayList<>();
            for (int pair = 0; pair < 6; pair++) {
                patient.add(lookUp.apply(30_000));
                hurried.add(lookUp.apply(1_500));
            }
            try {
                assertThat(CompletableFuture.allOf(hurried.toArray(CompletableFuture<?>[]::new)))
                        .succeedsWithin(Duration.ofSeconds(7));
            } finally {
                scansReleased.complete(null);
            }
            patient.forEach(answer -> assertThat(answer.join().ok().at("/rows/0"))
                    .map(JsonNode::asInt)
                    .containsExactly(writes, writes));
        }
    }

    /** Gives every key one more row from each of many producers, so that all leaders get some. */
    private List<Token> write() {
        List<Token> tokens = new ArrayList<>();
        String rows = IntStream.range(0, KEYS)
                .mapToObj(id -> "{\"id\": %d, \"wh\": %<d, \"note\": \"a word\"}".formatted(id))
                .collect(Collectors.joining("\n"));
        for (int producer = 0; producer < 16; producer++) {
            String query = "producer=p%d&sequence=%d".formatted(producer, writes++ / 16);
            tokens.add(Token.parse(
                    cluster.write(0, "t", query, rows).ok().get("token").asText()));
        }
        return tokens;
    }

    /** Checks the answers for all keys, and returns whether batches gave them all. */
    private boolean isBatched(String sql) {
        long before = cluster.metric(0, "trip_reads_total");
        IntStream.range(0, KEYS).parallel().forEach(id -> {
            JsonNode rows = cluster.post(0, "/v1/sql", Map.of("sql", sql, "params", List.of(id)))
                    .ok()
                    .get("rows");
            assertThat(rows).hasSize(1);
            assertThat(rows.get(0)).map(JsonNode::asInt).containsExactly(writes, writes * id);
        });
        return cluster.metric(0, "trip_reads_total") == before + KEYS;
    }

    private final class Emptier implements Interposer {
        private final AtomicInteger made = new AtomicInteger();

        @Override
        public HotTier hotTierForQueries(HotTier real) {
            int number = made.getAndIncrement();
            return new HotTier() {
                @Override
                public HotRows pin(long tableId, PositionRanges wanted) {
                    String thread = Thread.currentThread().getName();
                    if (thread.startsWith("scan-")) {
                        scansReleased.join();
                    }
                    if (!emptied.contains(number) || thread.startsWith("scan-")) {
                        return real.pin(tableId, wanted);
                    }
                    if (thread.startsWith("batch-")) {
                        scansReleased
                                .copy()
                                .completeOnTimeout(null, 50, TimeUnit.MILLISECONDS)
                                .join();
                        return real.pin(tableId, PositionRanges.EMPTY);
                    }
                    throw new TidewaterException(ErrorCode.UNAVAILABLE, "The view and the index are to fall behind");
                }

                @Override
                public long[] ledPositions(long tableId) {
                    return real.ledPositions(tableId);
                }

                @Override
                public void onProgress(LongConsumer listener) {
                    real.onProgress(listener);
                }
            };
        }
    }
}
