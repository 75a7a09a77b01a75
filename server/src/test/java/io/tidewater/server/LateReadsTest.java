package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.core.PositionRanges;
import io.tidewater.spi.log.HotRows;
import io.tidewater.spi.log.HotTier;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What becomes of many short reads when all nodes are slow. */
class LateReadsTest {
    private static final String LOOKUP = "SELECT wh FROM t WHERE id = $1";

    /** The parentheses keep mirrors from taking it. */
    private static final String BATCHED = "(" + LOOKUP + ")";

    private static final int READS = 40;

    private final CompletableFuture<Void> held = new CompletableFuture<>();
    private volatile Predicate<String> isHeld = _ -> true;
    private volatile CompletableFuture<Void> released = CompletableFuture.completedFuture(null);

    @Test
    void thoseThatHaveWaitedInVainAreRefusedAndDoNotRunByThemselves(@TempDir Path directory) throws IOException {
        try (InProcessCluster cluster = start(directory, new Holder())) {
            InProcessCluster.eventually(() -> {
                askMany(cluster, BATCHED, 30_000);
                return cluster.metric(0, "trip_reads_total") >= READS;
            });
            released = new CompletableFuture<>();
            try {
                assertThat(askMany(cluster, BATCHED, 8_000))
                        .allMatch(answer ->
                                answer.json().at("/error/retry_after_ms").isNumber());
            } finally {
                released.complete(null);
            }
            long batched = cluster.metric(0, "trip_reads_total");
            askMany(cluster, BATCHED, 30_000).forEach(InProcessCluster.Answer::ok);
            assertThat(cluster.metric(0, "trip_reads_total")).isGreaterThan(batched);
        }
    }

    @Test
    void aLookupWhoseTimeRunsOutInAWaitIsToldWhenToRetry(@TempDir Path directory) throws IOException {
        try (InProcessCluster cluster = start(directory, new Holder())) {
            String costly = "SELECT count(*) FROM t, range(1000000000000) r(n) WHERE id = 1 AND hash(n + wh) = 0";
            InProcessCluster.eventually(() -> {
                cluster.post(0, "/v1/sql", Map.of("sql", BATCHED, "params", List.of(1)));
                return cluster.metric(0, "trip_reads_total") > 0;
            });
            cluster.post(0, "/v1/sql", Map.of("sql", costly, "timeout_ms", 1_500))
                    .error(504, "TIMEOUT");
            released = new CompletableFuture<>();
            try {
                Map<String, ?> lookup = Map.of("sql", BATCHED, "params", List.of(1), "timeout_ms", 1_500);
                assertThat(cluster.post(0, "/v1/sql", lookup)
                                .error(503, "UNAVAILABLE")
                                .path("retry_after_ms")
                                .asLong())
                        .isPositive();
            } finally {
                released.complete(null);
            }
        }
    }

    @Test
    void whileTheMirrorsThreadIsStuckABatchAnswersOrTheReadEndsAtItsDeadline(@TempDir Path directory)
            throws IOException {
        try (InProcessCluster cluster = start(directory, new Holder())) {
            InProcessCluster.eventually(() -> {
                askMany(cluster, LOOKUP, 30_000);
                return cluster.metric(0, "short_reads_total") >= READS;
            });
            isHeld = thread -> thread.startsWith("reads");
            released = new CompletableFuture<>();
            try {
                cluster.sql(0, "INSERT INTO t VALUES (-1, 7)");
                InProcessCluster.eventually(held::isDone);
                for (int node = 0; node < 3; node++) {
                    assertThat(cluster.post(node, "/v1/sql", Map.of("sql", LOOKUP, "params", List.of(-1)))
                                    .ok()
                                    .get("rows"))
                            .hasToString("[[7]]");
                }

                isHeld = _ -> true;
                for (int node = 0; node < 3; node++) {
                    Map<String, ?> lookup = Map.of("sql", LOOKUP, "params", List.of(-1), "timeout_ms", 1_000);
                    assertThat(cluster.post(node, "/v1/sql", lookup)
                                    .json()
                                    .at("/error/retry_after_ms")
                                    .isNumber())
                            .isTrue();
                }
            } finally {
                released.complete(null);
            }
        }
    }

    @Test
    void aMirrorIsMadeThoughItsCutTakesSeconds(@TempDir Path directory) throws IOException {
        Freezer freezer = new Freezer(0);
        try (InProcessCluster cluster = start(directory, freezer)) {
            freezer.freezeWholly();
            assertThat(askMany(cluster, LOOKUP, 8_000))
                    .allMatch(
                            answer -> answer.json().at("/error/retry_after_ms").isNumber())
                    .anyMatch(answer -> answer.text().contains("partition 0"));
            freezer.thaw();
            InProcessCluster.eventually(
                    () -> IntStream.range(0, 3).anyMatch(node -> cluster.metric(node, "mirrors") > 0));
        }
    }

    /** The call has ample time, and the row is durable, as a wait shows. */
    @Test
    void watermarksAreAwaitedWhileEveryLeaderTakesOverASecond(@TempDir Path directory) throws IOException {
        Freezer freezer = new Freezer(0);
        try (InProcessCluster cluster = start(directory, freezer)) {
            JsonNode token =
                    cluster.write(0, "t", "level=durable", "{\"id\": 1}").ok().get("token");
            Supplier<JsonNode> durable =
                    () -> cluster.send(cluster.request(0, "/v1/tables/t/watermarks?timeout_ms=30000"))
                            .ok()
                            .at("/stages/durable/positions");
            InProcessCluster.eventually(() -> durable.get().valueStream().allMatch(JsonNode::isNumber));

            freezer.slowProofs(3_000);
            assertThat(durable.get()).hasSize(3).allMatch(JsonNode::isNumber);
            cluster.post(0, "/v1/wait", Map.of("tokens", List.of(token), "stage", "durable"))
                    .ok();
        }
    }

    private static InProcessCluster start(Path directory, Interposer interposer) throws IOException {
        InProcessCluster cluster = new InProcessCluster(directory, Map.of("seal.interval", "1h"), interposer);
        cluster.createTable(0, "t (id BIGINT, wh BIGINT) WITH (partitions = 3, key = 'id')");
        cluster.sql(
                0,
                "INSERT INTO t VALUES "
                        + IntStream.range(0, READS)
                                .mapToObj("(%s, 1)"::formatted)
                                .collect(Collectors.joining(", ")));
        return cluster;
    }

    private static List<InProcessCluster.Answer> askMany(InProcessCluster cluster, String sql, int timeoutMillis) {
        return IntStream.range(0, READS)
                .mapToObj(key -> CompletableFuture.supplyAsync(
                        () -> cluster.post(
                                0, "/v1/sql", Map.of("sql", sql, "params", List.of(key), "timeout_ms", timeoutMillis)),
                        Thread::startVirtualThread))
                .toList()
                .stream()
                .map(CompletableFuture::join)
                .toList();
    }

    private final class Holder implements Interposer {
        @Override
        public HotTier hotTierForQueries(HotTier real) {
            return new HotTier() {
                @Override
                public HotRows pin(long tableId, PositionRanges wanted) {
                    if (isHeld.test(Thread.currentThread().getName()) && !released.isDone()) {
                        held.complete(null);
                        released.join();
                    }
                    return real.pin(tableId, wanted);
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
