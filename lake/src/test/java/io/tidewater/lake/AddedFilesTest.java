package io.tidewater.lake;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Position;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.lake.testing.LakeCluster;
import io.tidewater.lake.testing.Row;
import io.tidewater.lake.testing.Tables;
import io.tidewater.spi.lake.EditStore;
import io.tidewater.spi.table.TableDefinition;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AddedFilesTest {
    @Test
    void aBatchThatPassesTheEndOfAnEpochSkipsTheNextOnesStart(@TempDir Path directory) {
        TableDefinition table = Tables.readings(1);
        BatchBuilder rows = new BatchBuilder(List.of(Tables.KEY));
        LongStream.range(0, 5).forEach(rows.column(0)::addLong);
        long lastOfEpoch = Position.of(6, 0xFFFF_FFFFL);
        try (LakeCluster cluster = new LakeCluster(directory, 1, table);
                EditStore.RowFiles files =
                        cluster.node(0).lake().catalog().edits().writeRows(table, 1, lastOfEpoch - 3, null)) {
            files.add(rows.build(), 1);

            assertThat(Row.fromBytes(
                            cluster.store.bytes(files.finish().getFirst().file().key())))
                    .extracting(Row::position)
                    .containsExactlyInAnyOrder(
                            lastOfEpoch - 1, lastOfEpoch, Position.of(7, 1), Position.of(7, 2), Position.of(7, 3));
        }
    }
}
