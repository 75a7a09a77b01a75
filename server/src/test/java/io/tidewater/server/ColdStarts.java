package io.tidewater.server;

import static io.tidewater.server.InProcessCluster.NODES;
import static io.tidewater.server.InProcessCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** What an operator does after most voters have restarted in an outage of the store. */
final class ColdStarts {
    private ColdStarts() {}

    static void trustDisks(InProcessCluster cluster) {
        trustDisks(cluster, IntStream.range(0, NODES).boxed().toList());
    }

    /** Shows that no restarted node serves and that each names the command, gives that, and waits until they serve. */
    static void trustDisks(InProcessCluster cluster, List<Integer> restarted) {
        restarted.forEach(node -> eventually(() -> {
            var health = cluster.send(cluster.request(node, "/health"));
            assertThat(health.status()).isEqualTo(503);
            return health.text().contains("tidewater cluster trust-disks --confirm");
        }));
        cluster.post(0, "/v1/cluster/trust-disks", Map.of("confirm", true)).ok();
        restarted.forEach(cluster::awaitServing);
    }
}
