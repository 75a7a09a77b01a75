package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CaughtUpTest {
    @Test
    void aVoterIsNotCaughtUpWhileItCannotCarryTheQuorum(@TempDir Path directory) throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, Map.of())) {
            InProcessCluster.eventually(() -> count(cluster, "system.nodes WHERE caught_up") == 3);
            cluster.stop(2);
            Path log = directory.resolve("n3/control");
            Path away = Files.move(log, directory.resolve("away"));
            Files.createFile(log);
            cluster.start(2);
            cluster.awaitServing(2);

            InProcessCluster.eventually(
                    () -> count(cluster, "system.failures WHERE node_id = 'n3' AND task LIKE 'Following%'") == 1);
            assertThat(count(cluster, "system.nodes WHERE caught_up AND node_id = 'n3'"))
                    .isZero();

            cluster.stop(2);
            Files.delete(log);
            Files.move(away, log);
            cluster.start(2);
            InProcessCluster.eventually(() -> count(cluster, "system.nodes WHERE caught_up") == 3);
        }
    }

    private static long count(InProcessCluster cluster, String rows) {
        return cluster.sql(1, "SELECT count(*) FROM " + rows).at("/rows/0/0").asLong();
    }
}
