package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Deadline;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoreOutageTest {
    private static final String DURABLE =
            "SELECT partition_id, position FROM system.watermarks WHERE stage = 'durable' ORDER BY 1";

    @TempDir
    Path directory;

    /** Only the controller's leader, which reads the cluster record, has a reason to try the store. */
    @Test
    void aNodeThatSeesAnOutageFirstKeepsItsPartitions() throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, Map.of())) {
            cluster.createTable(0, "t (id BIGINT) WITH (partitions = 6)");
            cluster.setStoreFaults("{\"down\": true}");

            Deadline end = Deadline.afterMillis(26_000);
            InProcessCluster.eventually(() -> {
                assertThat(rows(cluster, "SELECT node_id FROM system.nodes WHERE state <> 'up'"))
                        .isEqualTo("[]");
                return end.hasPassed();
            });
        }
    }

    @Test
    void aNewLeaderGivesDurableInAnOutage() throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, Map.of())) {
            cluster.createTable(0, "t (id BIGINT) WITH (partitions = 6)");
            for (int producer = 0; producer < 12; producer++) {
                cluster.write(0, "t", "level=durable&sequence=0&producer=p" + producer, "{\"id\":1}")
                        .ok();
            }
            String lagging = "SELECT * FROM system.watermarks WHERE stage = 'durable' AND (behind OR position IS NULL)";
            InProcessCluster.eventually(() -> rows(cluster, lagging).equals("[]"));
            cluster.setStoreFaults("{\"down\": true}");
            String before = rows(cluster, DURABLE);
            assertThat(before).doesNotContain("null");

            cluster.stop(2);

            InProcessCluster.eventually(() -> rows(cluster, DURABLE).equals(before));
        }
    }

    private static String rows(InProcessCluster cluster, String sql) {
        return cluster.sql(0, sql).get("rows").toString();
    }
}
