package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CutFromStoreTest {
    @Test
    void nodesThatAloneCannotReachTheStoreGiveUpTheirPartitionsAndCommitting(@TempDir Path directory)
            throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, Map.of())) {
            Map<String, String> ownRoute;
            try (Relay relay = new Relay(cluster.storeUrl())) {
                ownRoute = Map.of("store.url", relay.url());
                cluster.stop(0);
                cluster.start(0, ownRoute);
                cluster.awaitServing(0);
                cluster.stop(0);
            }
            cluster.start(0, ownRoute);
            cluster.awaitServing(0);
            InProcessCluster.eventually(() -> count(cluster, "system.nodes WHERE caught_up AND state = 'up'") == 3);

            // Three tables give each node one to commit. None can start on the node that is cut off until it steps
            // back.
            List<String> tables = List.of("a", "b", "c");
            for (String table : tables) {
                InProcessCluster.eventually(() -> cluster.post(
                                        1,
                                        "/v1/sql",
                                        Map.of(
                                                "sql",
                                                "CREATE TABLE IF NOT EXISTS " + table
                                                        + " (id BIGINT) WITH (partitions = 6)",
                                                "timeout_ms",
                                                2_000))
                                .status()
                        == 200);
            }
            for (String table : tables) {
                for (int producer = 0; producer < 12; producer++) {
                    String query = "level=durable&timeout_ms=5000&sequence=0&producer=p" + producer;
                    InProcessCluster.eventually(
                            () -> cluster.write(1, table, query, "{\"id\":1}").status() == 200);
                }
                assertThat(count(cluster, table)).isEqualTo(12);
            }
            assertThat(count(cluster, "system.partitions WHERE leader = 'n1'")).isZero();
            assertThat(count(cluster, "system.nodes WHERE duty = 'slow' AND slow_at = 'store' AND node_id = 'n1'"))
                    .isOne();
        }
    }

    private static long count(InProcessCluster cluster, String rows) {
        return cluster.sql(1, "SELECT count(*) FROM " + rows).at("/rows/0/0").asLong();
    }
}
