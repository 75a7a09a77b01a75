package io.tidewater.server.observe;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.spi.cluster.Assignment;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ClusterTablesTest {
    @Test
    void aReplicaThatIsMovingCountsOnBothNodesUntilTheNewSetIsActive() {
        List<String> before = List.of("n1", "n2", "n3");
        List<String> after = List.of("n1", "n2", "n4");

        assertThat(ClusterTables.replicasByNode(List.of(new Assignment(2, "n1", 7, after, before))))
                .isEqualTo(Map.of("n1", 1L, "n2", 1L, "n3", 1L, "n4", 1L));
        assertThat(ClusterTables.replicasByNode(List.of(new Assignment(2, "n1", 7, after, after))))
                .containsOnlyKeys(after);
    }
}
