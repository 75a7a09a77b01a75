package io.tidewater.lake;

import static io.tidewater.lake.testing.LakeCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.lake.testing.FakeFiles;
import io.tidewater.lake.testing.LakeCluster;
import io.tidewater.lake.testing.Tables;
import java.nio.file.Path;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FailingDiskTest {
    @Test
    void aBacklogDrainsThroughADiskWithRoomForLittleOfIt(@TempDir Path directory) {
        try (LakeCluster cluster = new LakeCluster(directory, 1, Tables.readings(1), "compaction.enabled", "false")) {
            cluster.node(0).files().freeBytes = 300_000;
            for (int batch = 0; batch < 16; batch++) {
                cluster.log.write(0, new long[1_000]);
            }
            cluster.writeDurably(0, 1);
            cluster.assertAllDurable();
        }
    }

    @Test
    void oneBatchWhoseFileIsLargerThanTheDiskIsSealedInParts(@TempDir Path directory) {
        try (LakeCluster cluster = new LakeCluster(directory, 1, Tables.readings(2), "compaction.enabled", "false")) {
            cluster.node(0).files().freeBytes = 30_000;
            cluster.log.write(1, 1, 2, 3);
            cluster.writeDurably(0, LongStream.range(0, 10_001).toArray());
            cluster.assertAllDurable();
            assertThat(cluster.currentFiles()).hasSizeBetween(8, 40);
        }
    }

    @Test
    void aSealIsHalvedDownToOneRow(@TempDir Path directory) {
        try (LakeCluster cluster = new LakeCluster(directory, 1, Tables.readings(1), "compaction.enabled", "false")) {
            cluster.writeDurably(0, 1);
            cluster.node(0).files().freeBytes =
                    cluster.currentFiles().getFirst().sizeBytes();
            cluster.writeDurably(0, 2, 3, 4, 5, 6);
            cluster.assertAllDurable();
            assertThat(cluster.currentFiles()).hasSize(6);
        }
    }

    @Test
    void aSealGetsTheRoomThatTheCacheHasTaken(@TempDir Path directory) {
        try (LakeCluster cluster = new LakeCluster(directory, 1, Tables.readings(1), "compaction.enabled", "false")) {
            FakeFiles files = cluster.node(0).files();
            files.freeBytes = 300_000;
            files.cachedBytes.set(files.freeBytes);
            cluster.writeDurably(0, 1);
            cluster.assertAllDurable();
        }
    }

    @Test
    void aSealOrMergeThatTheDiskDamagesIsMadeAgain(@TempDir Path directory) {
        try (LakeCluster cluster = new LakeCluster(directory, 1, Tables.readings(1))) {
            FakeFiles files = cluster.node(0).files();
            files.mergesFail = true;
            files.writesToDamage.set(1);
            cluster.writeDurably(0, 1);
            cluster.writeDurably(0, 2);
            cluster.assertAllDurable();
            assertThat(files.writesToDamage).hasValue(0);

            files.writesToDamage.set(1);
            files.mergesFail = false;
            await("the files are merged", () -> cluster.currentFiles().size() == 1);
            cluster.assertAllDurable();
            assertThat(files.writesToDamage).hasValue(0);
        }
    }
}
