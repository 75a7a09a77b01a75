package io.tidewater.lake.publish;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.PositionRanges;
import io.tidewater.lake.format.Root;
import io.tidewater.lake.testing.LakeCluster;
import io.tidewater.lake.testing.Tables;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.table.Erasure;
import io.tidewater.spi.table.TableDefinition;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PublishCallsTest {
    @Test
    void belowLevel7AnEraseThatFoundNoRowHoldsBackATableWhoseRetentionMayHideSome(@TempDir Path directory) {
        try (LakeCluster cluster = new LakeCluster(directory, 1, Tables.readings(1))) {
            cluster.node(0).cluster().featureLevel = 6;
            PublishCalls calls = new PublishCalls(null, cluster.node(0).cluster(), null);
            TableDefinition erasing = Tables.readings(1)
                    .withErasure(
                            new Erasure("", 0, 0, new Erasure.Footprint(2, PositionRanges.upTo(new long[1]), 1, 0)));

            assertThat(calls.obstacleTo(Root.beforeFirst(erasing), ClusterState.UNKNOWN))
                    .isEmpty();
            assertThat(calls.obstacleTo(Root.beforeFirst(erasing.withFloors(1, false)), ClusterState.UNKNOWN))
                    .contains("erased rows");
        }
    }
}
