package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whole nodes, and a table that is too large for one mirror. Row N has the key N modulo their number. */
class DividedMirrorsTest {
    private static final int NODES = 13;
    private static final int KEYS = 500;
    private static final int ROWS = 40_000;
    private static final int STEP_ROWS = 1_000;
    private static final int READS = 60;
    private static final Map<String, String> SETTINGS =
            Map.of("query.direct_nodes", "1", "node.cores", "1", "node.memory", "512MiB");

    private int rowCount;

    @Test
    void itsShardsShareAScanAndEveryReadHasEveryRowOnce(@TempDir Path directory) throws IOException {

        try (InProcessCluster cluster = new InProcessCluster(directory, SETTINGS, Interposer.NONE, NODES)) {
            cluster.sql(0, "CREATE TABLE t (id BIGINT, k TEXT, filler TEXT) WITH (partitions = 26, key = 'k')");
            addRows(cluster, ROWS);
            readUntilMirrored(cluster);

            assertThat(sum(cluster, "mirrors")).isGreaterThanOrEqualTo(4);
            assertThat(sum(cluster, "mirror_scans_total"))
                    .as("one that finds it too large, and one for all shards")
                    .isLessThanOrEqualTo(2);
        }
    }

    @Test
    void aMirrorThatHasGrownIsDividedByCopies(@TempDir Path directory) throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, SETTINGS, Interposer.NONE, NODES)) {
            cluster.sql(0, "CREATE TABLE t (id BIGINT, k TEXT, filler TEXT) WITH (partitions = 4, key = 'k')");
            addRows(cluster, STEP_ROWS);
            readUntilMirrored(cluster);
            long scans = sum(cluster, "mirror_scans_total");

            addRows(cluster, 9 * STEP_ROWS);
            InProcessCluster.eventually(() -> {
                writeAndRead(cluster);
                return sum(cluster, "mirrors") >= 4;
            });
            readUntilMirrored(cluster);

            assertThat(sum(cluster, "mirror_scans_total")).isEqualTo(scans);
        }
    }

    private void addRows(InProcessCluster cluster, int count) {
        for (int end = rowCount + count; rowCount < end; rowCount += STEP_ROWS) {
            cluster.sql(
                    0,
                    "INSERT INTO t SELECT range, 'k' || range %% %d, repeat('x', 1000) FROM range(%d, %d)"
                            .formatted(KEYS, rowCount, rowCount + STEP_ROWS));
        }
    }

    private void readUntilMirrored(InProcessCluster cluster) {
        InProcessCluster.eventually(() -> {
            long before = sum(cluster, "short_reads_total");
            IntStream.range(0, READS).forEach(_ -> writeAndRead(cluster));
            return sum(cluster, "short_reads_total") == before + READS;
        });
    }

    /** The read carries no token, so only its cut makes it see the write. */
    private void writeAndRead(InProcessCluster cluster) {
        int id = rowCount++;
        int key = id % KEYS;
        cluster.write(
                        0,
                        "t",
                        "producer=p%d&sequence=0".formatted(id),
                        "{\"id\":%d,\"k\":\"k%d\",\"filler\":\"\"}".formatted(id, key))
                .ok();
        long count = id / KEYS + 1L;
        assertThat(cluster.sql(1, "SELECT count(filler), sum(id)::BIGINT FROM t WHERE k = 'k%d'".formatted(key))
                        .get("rows"))
                .hasToString("[[%d,%d]]".formatted(count, count * (key + id) / 2));
    }

    private static long sum(InProcessCluster cluster, String metric) {
        return IntStream.range(0, NODES)
                .mapToLong(node -> cluster.metric(node, metric))
                .sum();
    }
}
