package io.tidewater.lake;

import static io.tidewater.lake.testing.LakeCluster.deadline;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.lake.catalog.TableStore;
import io.tidewater.lake.commit.TableImages;
import io.tidewater.lake.format.Root;
import io.tidewater.lake.testing.LakeCluster;
import io.tidewater.lake.testing.Tables;
import io.tidewater.spi.node.Settings;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TableImagesTest {
    @Test
    void laterRecordsDoNotMakeUpForThoseOfABackupThatAnOldCopyLacked(@TempDir Path directory) {
        try (LakeCluster cluster = new LakeCluster(directory, 1, Tables.readings(1), "compaction.enabled", "false")) {
            TableImages images = new TableImages(cluster.store, new Settings(Map.of()));
            cluster.writeDurably(0, 6);
            Root before = new TableStore(cluster.store)
                    .root(Tables.ID, images.lease(Tables.ID).pointer().commit(), deadline());
            cluster.log.startEpoch(0);
            cluster.writeDurably(0, 7, 8);
            TableImages.Image later = images.lease(Tables.ID);
            assertThat(images.lacksRecordsOf(later, before)).isFalse();

            // As if the backup had one more row of the epoch that has been closed.
            before.boundary()[0]++;
            before.recordNumbers()[0]++;

            assertThat(images.lacksRecordsOf(later, before)).isTrue();
        }
    }
}
