package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.spi.log.HotRows;
import io.tidewater.spi.log.HotTier;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Leaders stop giving rows for a while, and have then trimmed those that became durable meanwhile. */
class MirrorGapsTest implements Interposer {
    private static final int PARTITIONS = 4;
    private static final String LOOKUP = "SELECT count(wh), sum(wh)::BIGINT FROM t WHERE k = 1";
    private static final String VIEW = "SELECT n, total::BIGINT FROM v WHERE k = 1";

    private volatile boolean isStalled;
    private volatile long[] trimmed = new long[PARTITIONS];
    private int batches;

    @Test
    void mirrorsReadWhatTheyMissedFromFilesAndAreNotMadeAgain(@TempDir Path directory) throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, Map.of(), this)) {
            cluster.createTable(0, "t (k BIGINT, wh BIGINT) WITH (partitions = %d, key = 'k')".formatted(PARTITIONS));
            cluster.sql(0, "CREATE MATERIALIZED VIEW v AS SELECT k, count(*) AS n, sum(wh) AS total FROM t GROUP BY k");
            write(cluster, "replicated");
            readUntilMirrored(cluster);
            long scans = sum(cluster, "mirror_scans_total");

            isStalled = true;
            long[] durable = new long[PARTITIONS];
            for (int each = 0; each < 8; each++) {
                write(cluster, "durable").allMarks().forEach(mark -> durable[mark.partition()] = mark.position());
            }
            trimmed = durable;
            isStalled = false;
            write(cluster, "replicated");

            readUntilMirrored(cluster);
            assertThat(sum(cluster, "mirror_gaps_total")).isGreaterThanOrEqualTo(2);
            assertThat(sum(cluster, "mirror_scans_total")).isEqualTo(scans);
        }
    }

    private Token write(InProcessCluster cluster, String level) {
        String rows = IntStream.range(0, 100)
                .mapToObj(row -> "{\"k\":%d,\"wh\":%d}".formatted(row % 2, batches))
                .collect(Collectors.joining("\n"));
        return Token.parse(cluster.write(0, "t", "producer=p%d&sequence=0&level=%s".formatted(batches++, level), rows)
                .ok()
                .get("token")
                .asText());
    }

    private void readUntilMirrored(InProcessCluster cluster) {
        String expected = "[[%d,%d]]".formatted(50 * batches, 25 * batches * (batches - 1));
        InProcessCluster.eventually(() -> {
            long before = sum(cluster, "short_reads_total");
            assertThat(cluster.sql(0, LOOKUP).get("rows")).hasToString(expected);
            assertThat(cluster.sql(0, VIEW).get("rows")).hasToString(expected);
            return sum(cluster, "short_reads_total") == before + 2;
        });
    }

    private static long sum(InProcessCluster cluster, String metric) {
        return IntStream.range(0, 3)
                .mapToLong(node -> cluster.metric(node, metric))
                .sum();
    }

    @Override
    public HotTier hotTierForQueries(HotTier real) {
        return new HotTier() {
            @Override
            public HotRows pin(long tableId, PositionRanges wanted) {
                if (isStalled) {
                    throw new TidewaterException(ErrorCode.UNAVAILABLE, "The leader is stalled");
                }
                return real.pin(tableId, wanted.minus(PositionRanges.upTo(trimmed)));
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
