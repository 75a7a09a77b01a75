package io.tidewater.lake;

import static io.tidewater.lake.testing.LakeCluster.deadline;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Position;
import io.tidewater.core.Token;
import io.tidewater.lake.testing.LakeCluster;
import io.tidewater.lake.testing.Tables;
import io.tidewater.spi.lake.Catalog;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DurablePositionsTest {
    @TempDir
    Path directory;

    @Test
    void aPositionBeyondItsEpochsEndIsNeverDurable() {
        try (LakeCluster cluster = new LakeCluster(directory, 1, Tables.readings(2))) {
            Catalog catalog = cluster.node(0).lake().catalog();
            cluster.writeDurably(1, 5, 6);
            long end = cluster.log.ends().get(1).position();

            for (int epoch = 0; epoch < 3; epoch++) {
                for (long position : new long[] {Position.NONE, end - 2, end - 1, end, end + 1}) {
                    assertThat(catalog.isDurable(Tables.ID, new long[] {Position.NONE, position}, deadline()))
                            .as("%s, %d epochs later", Position.describe(position), epoch)
                            .isEqualTo(position <= end);
                }
                cluster.log.startEpoch(1);
                cluster.writeDurably(1, 7, 8, 9);
            }
        }
    }

    @Test
    void theLastRowBeforeAStartRecordIsFoundBehindEpochsWithoutRows() {
        try (LakeCluster cluster = new LakeCluster(directory, 1, Tables.readings(2))) {
            Catalog catalog = cluster.node(0).lake().catalog();
            cluster.writeDurably(1, 5, 6);
            long end = cluster.log.ends().get(1).position();
            cluster.log.startEpoch(1);
            cluster.log.startEpoch(1);
            cluster.writeDurably(1, 7);
            int epoch = Position.epoch(cluster.log.ends().get(1).position());
            Token.Mark start = new Token.Mark(Tables.ID, 1, Position.of(epoch, 0));
            Token.Mark notDurable = new Token.Mark(Tables.ID, 1, Position.of(epoch + 1, 0));

            assertThat(catalog.lastRowsBefore(Tables.ID, List.of(start, notDurable), deadline()))
                    .isEqualTo(Map.of(start, end));
        }
    }

    @Test
    void theLastRowBeforeAStartRecordAtTheBoundaryIsKnownWithoutTheStore() {
        try (LakeCluster cluster = new LakeCluster(directory, 1, Tables.readings(2))) {
            Catalog catalog = cluster.node(0).lake().catalog();
            cluster.writeDurably(1, 5, 6);
            long lastRow = cluster.log.ends().get(1).position();
            for (int epochs = 0; epochs < 2; epochs++) {
                cluster.log.startEpoch(1);
                cluster.writeDurably(0, 7);
            }
            Token.Mark start =
                    new Token.Mark(Tables.ID, 1, cluster.log.ends().get(1).position());
            cluster.store.setDown(true);

            assertThat(catalog.lastRowsBefore(Tables.ID, List.of(start), deadline()))
                    .isEqualTo(Map.of(start, lastRow));
        }
    }
}
