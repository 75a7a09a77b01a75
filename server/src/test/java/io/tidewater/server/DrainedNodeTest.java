package io.tidewater.server;

import static io.tidewater.server.InProcessCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DrainedNodeTest {
    private final MarkerSearch marker = new MarkerSearch("zqdrained");

    @Test
    void aNodeKeepsNoRowsOnceItIsDrainedAndStoppedAndCanStillComeBack(@TempDir Path folder) throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(
                folder, Map.of("hot.max_bytes", "64MiB", "cluster.steady_after", "200ms"), Interposer.NONE, 4)) {
            cluster.createTable(0, "people (id BIGINT, name TEXT) WITH (partitions = 1)");
            cluster.sql(0, "INSERT INTO people SELECT range, 'zqdrained' FROM range(100)");
            int node = IntStream.range(0, 4)
                    .filter(each -> !marker.filesIn(folder.resolve("n" + (each + 1) + "/log"))
                            .isEmpty())
                    .max()
                    .orElseThrow();
            String id = "n" + (node + 1);
            cluster.stopAfterClients(node);
            assertThat(marker.filesIn(folder.resolve(id + "/log"))).isNotEmpty();
            cluster.start(node);
            assertReadsAll(cluster, node);

            cluster.post(node, "/v1/cluster/drain", Map.of("node", id)).ok();
            eventually(() ->
                    !cluster.sql(node, "FROM system.partitions").toString().contains('"' + id + '"'));
            cluster.stopAfterClients(node);

            assertThat(marker.filesIn(folder.resolve(id))).isEmpty();
            cluster.start(node);
            assertReadsAll(cluster, node);
        }
    }

    private static void assertReadsAll(InProcessCluster cluster, int node) {
        cluster.awaitServing(node);
        assertThat(cluster.sql(node, "SELECT count(*) || max(name) FROM people").toString())
                .contains("\"100zqdrained\"");
    }
}
