package io.tidewater.lake.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.lake.testing.LakeCluster;
import io.tidewater.lake.testing.LoneTable;
import io.tidewater.lake.testing.Tables;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.lake.DataFile;
import io.tidewater.spi.lake.TableVersion;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpreadPlanningTest {
    private static final int DAYS = 24;
    private static final int FILES_PER_DAY = 4_096;

    /** All days but the first and last. */
    private static final List<ColumnFilter> FILTERS =
            List.of(new ColumnFilter(Tables.TIME.fieldId(), Tables.DAY, (DAYS - 1) * Tables.DAY - 1, List.of()));

    private static List<String> plan(TableVersion pinned) {
        try (pinned) {
            return pinned.files(FILTERS, null, LakeCluster.deadline())
                    .map(DataFile::key)
                    .toList();
        }
    }

    private static LoneTable onceSettled(LakeCluster cluster) {
        cluster.awaitDurable();
        // The made-up files are in no log.
        cluster.node(0).leader().led.clear();
        return new LoneTable(Tables.readings(1), cluster.store);
    }

    @Test
    void eachManifestOfAHugeTableIsFetchedByOneNodeAndADeadOneIsStoodInFor(@TempDir Path directory) {
        try (LakeCluster cluster = new LakeCluster(directory, 3, Tables.readings(1), "compaction.enabled", "false");
                LoneTable table = onceSettled(cluster)) {
            IntStream.range(0, DAYS).forEach(day -> table.addHistory(day, FILES_PER_DAY, file -> file));
            List<String> expected = plan(table.pin());
            assertThat(expected).hasSize((DAYS - 2) * FILES_PER_DAY);

            Queue<String> reads = new ConcurrentLinkedQueue<>();
            cluster.store.beforeGet = reads::add;
            for (int node = 0; node < 2; node++) {
                assertThat(plan(cluster.pinCurrent(node))).isEqualTo(expected);
                assertThat(cluster.node(node).metric("lake_unanswered_prunes_total"))
                        .isZero();
            }
            assertThat(reads).filteredOn(key -> key.endsWith(".avro")).hasSize(DAYS - 2);

            // The others have not heard of it.
            cluster.kill(2);
            assertThat(plan(cluster.pinCurrent(0))).isEqualTo(expected);
        }
    }
}
