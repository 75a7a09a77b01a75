package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MissingReplicaTest {
    private static final String COMMAND = "tidewater cluster declare-gone n4 --confirm";

    @Test
    void healthAndErrorsNameTheNodeThatARestartLacksUntilItIsDeclaredGone(@TempDir Path directory) throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, Map.of(), Interposer.NONE, 4)) {
            cluster.createTable(0, "t (id BIGINT) WITH (partitions = 8)");
            for (int producer = 0; producer < 32; producer++) {
                cluster.write(0, "t", "sequence=0&producer=p" + producer, "{\"id\":1}")
                        .ok();
            }
            IntStream.range(0, 4).forEach(cluster::stop);

            IntStream.range(0, 3).forEach(cluster::start);

            InProcessCluster.eventually(() -> health(cluster).contains(COMMAND));
            assertThat(cluster.post(0, "/v1/sql", Map.of("sql", "SELECT count(*) FROM t", "timeout_ms", 1_000))
                            .text())
                    .contains(COMMAND);
            assertThat(cluster.post(0, "/v1/sql", Map.of("sql", "DELETE FROM t WHERE id = 3", "timeout_ms", 1_000))
                            .text())
                    .contains(COMMAND);
            assertThat(IntStream.range(0, 32)
                            .mapToObj(producer -> cluster.write(
                                    0, "t", "timeout_ms=500&sequence=1&producer=p" + producer, "{\"id\":2}"))
                            .filter(answer -> answer.status() != 200)
                            .findFirst()
                            .orElseThrow()
                            .text())
                    .contains(COMMAND);

            cluster.post(0, "/v1/cluster/declare-gone", Map.of("node", "n4", "confirm", true))
                    .ok();
            InProcessCluster.eventually(() -> !health(cluster).contains(COMMAND));
            assertThat(cluster.sql(0, "SELECT count(*) FROM t WHERE id = 1")
                            .at("/rows/0/0")
                            .asLong())
                    .isEqualTo(32);
        }
    }

    private static String health(InProcessCluster cluster) {
        return cluster.send(cluster.request(0, "/health")).text();
    }
}
