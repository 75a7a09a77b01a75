package io.tidewater.query;

import static io.tidewater.query.StageCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Position;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.spi.stage.DerivedStages;
import io.tidewater.spi.table.ViewDefinition;
import io.tidewater.spi.testing.MemoryObjectStore;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An index takes one batch in several steps, and its watermark is read after each. */
class StageWatermarksTest {
    private final Set<Long> seen = ConcurrentHashMap.newKeySet();

    @TempDir
    Path directory;

    private StageCluster cluster;

    @BeforeEach
    void start() {
        cluster = new StageCluster(directory, Readings.table(1, 0, List.of(), List.of()), new MemoryObjectStore());
        DerivedStages stages = cluster.node(cluster.table.leader(0)).derived().stages();
        stages.onProgress(tableId -> {
            DerivedStages.Progress progress = stages.progress(tableId, Readings.INDEX.id());
            if (progress != null) {
                seen.add(progress.positions()[0]);
            }
        });
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void noWatermarkLiesInsideANewBatch() {
        createIndex();
        cluster.awaitCaughtUp(Readings.INDEX.id());
        write(1_000_000);
        assertOnlyWholeBatchesUpTo(1_000_000);
    }

    @Test
    void noWatermarkLiesInsideABatchFromFiles() {
        write(60_000);
        cluster.table.seal();
        cluster.table.seal();
        createIndex();
        assertOnlyWholeBatchesUpTo(60_000);
    }

    @Test
    void aViewThatFailsInANewLeadersFirstStepRestsAtItsStartRecord() {
        ViewDefinition fragile = Readings.view(105, "SELECT sum(CAST(note AS INTEGER)) AS total FROM readings");
        write(10);
        cluster.table.move(0, "n2");
        cluster.table.write(
                0, new BatchBuilder(List.of(Readings.NOTE)).addRow("many").build());
        cluster.table.define(Readings.table(2, 0, List.of(fragile), List.of()));

        await("it fails", () -> cluster.progress(0, fragile.id()).reason().contains("partition 0"));
        assertThat(cluster.watermarks(fragile.id())[0]).isEqualTo(Position.of(2, 0));
    }

    private void createIndex() {
        cluster.table.define(Readings.table(2, 0, List.of(), List.of(Readings.INDEX)));
    }

    private void write(int rowCount) {
        BatchBuilder batch = new BatchBuilder(List.of(Readings.FEEDER));
        for (int row = 0; row < rowCount; row++) {
            batch.addRow(1);
        }
        cluster.table.write(0, batch.build());
    }

    private void assertOnlyWholeBatchesUpTo(int rowCount) {
        long end = Position.of(1, rowCount);
        await("the end of the batch is announced", () -> seen.contains(end));
        assertThat(seen).isSubsetOf(Position.NONE, Position.of(1, 0), end);
    }
}
