package io.tidewater.server;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestoredCutTest {
    /** An open bug: the cut should be read, since it has lost no row. It names start records that were not yet durable. */
    @Test
    void expectedFailureOfACutWhoseRowsAllSurvivedARestore(@TempDir Path directory) throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, Map.of())) {
            cluster.sql(0, "CREATE TABLE t (id BIGINT) WITH (partitions = 6)");
            cluster.setStoreFaults("{\"down\": true}");
            cluster.stop(2);
            cluster.start(2);
            cluster.awaitServing(2);
            String cut = cluster.sql(0, "SELECT count(*) FROM t").get("cut").asText();

            IntStream.range(0, 3).forEach(cluster::stop);
            for (String node : List.of("n1", "n2", "n3")) {
                PathUtils.deleteDirectory(directory.resolve(node));
            }
            cluster.setStoreFaults("{}");
            IntStream.range(0, 3).forEach(cluster::start);
            IntStream.range(0, 3).forEach(cluster::awaitServing);

            cluster.post(
                            0,
                            "/v1/sql",
                            Map.of("sql", "SELECT count(*) FROM t", "at", List.of(cut), "timeout_ms", 120_000))
                    .error(410, "POSITION_LOST");
        }
    }
}
