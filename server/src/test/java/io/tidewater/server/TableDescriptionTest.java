package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TableDescriptionTest {
    @Test
    void aRestartedNodeReportsNoLossUnderAnUnchangedRetention(@TempDir Path directory) throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, Map.of())) {
            cluster.sql(0, "CREATE TABLE t (day DATE) WITH (partitions = 1, time = day, retention = '30 days')");
            cluster.write(0, "t", "level=durable", "{\"day\": \"2020-01-01\"}").ok();
            InProcessCluster.eventually(
                    () -> cluster.sql(0, "FROM t").get("rows").isEmpty());

            cluster.stop(1);
            cluster.start(1);
            cluster.awaitServing(1);

            assertThat(cluster.send(cluster.request(1, "/v1/tables/t")).text()).contains("\"last_expiry\":0");
        }
    }
}
