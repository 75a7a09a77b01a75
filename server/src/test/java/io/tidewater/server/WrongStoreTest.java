package io.tidewater.server;

import static io.tidewater.server.InProcessCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WrongStoreTest {
    @Test
    void aNodeJoinsOnlyOnTheOthersPrefixAndIfConditionsAreEnforced(@TempDir Path directory) throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, Map.of("store.prefix", "prod"))) {
            String empty = directory.resolve("empty").toString();
            cluster.stop(2);
            cluster.start(2, Map.of("node.dir", empty, "store.prefix", "prdo"));
            awaitRefusal(cluster, "do not see what this node wrote to s3://tidewater/prdo/");

            cluster.stop(2);
            cluster.setStoreFaults("{\"ignore_conditions\": true}");
            cluster.start(2, Map.of("node.dir", empty));
            awaitRefusal(cluster, "does not enforce If-Match");

            cluster.setStoreFaults("{}");
            cluster.awaitServing(2);
        }
    }

    private static void awaitRefusal(InProcessCluster cluster, String reason) {
        eventually(() -> cluster.send(cluster.request(2, "/health")).text().contains(reason));
        assertThat(cluster.send(cluster.request(2, "/health")).status()).isEqualTo(503);
    }
}
