package io.tidewater.lake;

import static io.tidewater.lake.testing.LakeCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.PositionRanges;
import io.tidewater.lake.testing.LakeCluster;
import io.tidewater.lake.testing.Tables;
import io.tidewater.spi.lake.DataFile;
import io.tidewater.spi.lake.TableVersion;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestartInOutageTest {
    @TempDir
    Path directory;

    @Test
    void olderVersionsAreRememberedThroughRestarts() {
        try (LakeCluster cluster = start()) {
            IntStream.range(0, 4).forEach(file -> cluster.writeDurably(0, file));
            PositionRanges early = PositionRanges.between(new long[1], boundary(cluster));
            IntStream.range(0, 12).forEach(file -> cluster.writeDurably(0, file));
            List<String> before = oldestFiles(cluster, early);
            assertThat(before).hasSizeBetween(4, 15);

            cluster.store.setDown(true);
            for (int restart = 0; restart < 2; restart++) {
                cluster.kill(0);
                cluster.launch(0);
                cluster.publish();
                await("the node has a version", () -> boundary(cluster) != null);

                assertThat(oldestFiles(cluster, early)).containsExactlyInAnyOrderElementsOf(before);
            }
        }
    }

    @Test
    void aSavedVersionIsSyncedBeforeItReplacesTheLast() throws IOException {
        Path events = directory.resolve("events.jfr");
        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            try (LakeCluster cluster = start()) {
                cluster.writeDurably(0, 1);
            }
            recording.dump(events);
        }

        assertThat(RecordingFile.readAllEvents(events))
                .extracting(event -> event.getString("path"))
                .contains(directory.resolve("n0/catalog/" + Tables.ID + ".next").toString());
    }

    private LakeCluster start() {
        return new LakeCluster(directory, 1, Tables.readings(1), "compaction.enabled", "false");
    }

    private static long[] boundary(LakeCluster cluster) {
        return cluster.node(0).lake().catalog().knownBoundary(Tables.ID);
    }

    private static List<String> oldestFiles(LakeCluster cluster, PositionRanges ranges) {
        try (TableVersion older = cluster.node(0).lake().catalog().oldestVersionWith(Tables.ID, ranges)) {
            assertThat(older).as("an older version").isNotNull();
            return cluster.files(older).stream().map(DataFile::key).toList();
        }
    }
}
