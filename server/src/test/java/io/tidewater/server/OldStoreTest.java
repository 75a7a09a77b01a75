package io.tidewater.server;

import static io.tidewater.server.InProcessCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Deadline;
import io.tidewater.objects.s3.StoreClient;
import io.tidewater.spi.node.Metrics;
import io.tidewater.spi.node.Settings;
import io.tidewater.spi.objects.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OldStoreTest {
    /** A known issue: the write should be refused, since the node has found that no row of its partition can become durable. */
    @Test
    void expectedFailureOfAWriteToAPartitionWhoseStoreHasGoneBack(@TempDir Path directory) throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, Map.of());
                StoreClient client = new StoreClient(
                        new Settings(Map.of(
                                "store.url",
                                cluster.storeUrl(),
                                "store.access_key",
                                "access",
                                "store.secret_key",
                                "secret")),
                        new Metrics())) {
            ObjectStore store = client.store();
            cluster.sql(0, "CREATE TABLE t (id BIGINT) WITH (partitions = 1)");
            write(cluster, "durable");
            Map<String, byte[]> old = new HashMap<>();
            for (ObjectStore.Entry entry : store.list("", "", soon())) {
                if (entry.key().endsWith("/pointer")) {
                    old.put(
                            entry.key(),
                            store.get(entry.key(), soon()).orElseThrow().bytes());
                }
            }
            write(cluster, "durable");
            IntStream.range(0, 3).forEach(cluster::stop);
            old.forEach((key, bytes) -> store.put(key, bytes, soon()));
            IntStream.range(0, 3).forEach(cluster::start);
            IntStream.range(0, 3).forEach(cluster::awaitServing);
            write(cluster, "replicated");
            eventually(() -> cluster.sql(0, "SELECT error FROM system.failures")
                    .toString()
                    .contains("lacks rows that were durable"));

            assertThat(write(cluster, "replicated")).isEqualTo("replicated");
        }
    }

    private static String write(InProcessCluster cluster, String level) {
        return cluster.write(0, "t", "timeout_ms=120000&level=" + level, "{\"id\": 1}")
                .ok()
                .get("level")
                .asText();
    }

    private static Deadline soon() {
        return Deadline.afterMillis(60_000);
    }
}
