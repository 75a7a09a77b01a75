package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.PositionRanges;
import io.tidewater.spi.log.HotRows;
import io.tidewater.spi.log.HotTier;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoadingMirrorTest {
    /** A mirror is loaded by a scan, which waits for this. */
    private volatile CompletableFuture<Void> scansReleased = CompletableFuture.completedFuture(null);

    private InProcessCluster cluster;

    @Test
    void lookupsGoOnInBatchesUntilTheirMirrorIsLoaded(@TempDir Path directory) throws IOException {
        try (InProcessCluster started =
                new InProcessCluster(directory, Map.of("seal.interval", "1h"), new ScanHolder())) {
            cluster = started;
            cluster.createTable(0, "t (id BIGINT, wh BIGINT) WITH (partitions = 3, key = 'id')");
            cluster.write(0, "t", "level=replicated", "{\"id\": 1, \"wh\": 7}").ok();
            InProcessCluster.eventually(() -> lookUp() && sum("trip_reads_total") > 0);

            scansReleased = new CompletableFuture<>();
            try {
                InProcessCluster.eventually(() -> lookUp() && sum("mirror_scans_total") > 0);
                assertThat(CompletableFuture.runAsync(
                                () -> IntStream.range(0, 100).forEach(_ -> lookUp())))
                        .succeedsWithin(Duration.ofSeconds(6));
                assertThat(sum("short_reads_total")).isZero();
            } finally {
                scansReleased.complete(null);
            }
            InProcessCluster.eventually(() -> lookUp() && sum("short_reads_total") > 0);
        }
    }

    private boolean lookUp() {
        Map<String, Object> request = Map.of("sql", "SELECT wh FROM t WHERE id = $1", "params", List.of(1));
        assertThat(cluster.post(0, "/v1/sql", request).ok().get("rows")).hasToString("[[7]]");
        return true;
    }

    private long sum(String metric) {
        return IntStream.range(0, 3)
                .mapToLong(node -> cluster.metric(node, metric))
                .sum();
    }

    private final class ScanHolder implements Interposer {
        @Override
        public HotTier hotTierForQueries(HotTier real) {
            return new HotTier() {
                @Override
                public HotRows pin(long tableId, PositionRanges wanted) {
                    if (Thread.currentThread().getName().startsWith("scan-")) {
                        scansReleased.join();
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
