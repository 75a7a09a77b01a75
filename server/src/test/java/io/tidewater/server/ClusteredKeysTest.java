package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.client.TidewaterClient;
import io.tidewater.core.Deadline;
import io.tidewater.core.Token;
import io.tidewater.lake.catalog.TableStore;
import io.tidewater.lake.format.KeyDirectory;
import io.tidewater.objects.s3.StoreClient;
import io.tidewater.spi.node.Metrics;
import io.tidewater.spi.node.Settings;
import io.tidewater.spi.objects.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A table that is clustered by another column than its key has a directory of keys for each past day. */
class ClusteredKeysTest {
    private static final int ROWS = 600_000;

    @Test
    void aLookupReadsOneRowGroupAndNeitherAnEraseNorAPurgeLeavesTheKey(@TempDir Path directory) throws IOException {
        Map<String, String> settings =
                Map.of("compaction.target_bytes", "512KiB", "seal.interval", "300ms", "gc.grace", "300ms");
        try (InProcessCluster cluster = new InProcessCluster(directory, settings);
                TidewaterClient client = cluster.client().build();
                StoreClient objects = new StoreClient(
                        new Settings(Map.of(
                                "store.url",
                                cluster.storeUrl(),
                                "store.access_key",
                                "access",
                                "store.secret_key",
                                "secret")),
                        new Metrics())) {
            cluster.createTable(
                    0,
                    "r (meter BIGINT, ts TIMESTAMP, feeder BIGINT) WITH (partitions = 1, key = meter, time = ts, cluster_by = 'feeder')");
            client.query(
                    "INSERT INTO r SELECT range % 30000, TIMESTAMP '2025-01-01' + to_hours(range // 30000), range % 50 FROM range("
                            + ROWS + ")");
            String lookup = "SELECT count(*), sum(feeder) FROM r WHERE meter = 12345";
            InProcessCluster.eventually(() -> entriesOf(objects.store(), 12_345) > 0);
            InProcessCluster.eventually(() -> {
                long before = rowsRead(cluster);
                assertThat(cluster.sql(0, lookup).get("rows")).hasToString("[[20,900]]");
                return rowsRead(cluster) - before < 50_000;
            });

            Token erased = Token.parse(cluster.sql(0, "ERASE FROM r WHERE meter = 12345")
                    .get("token")
                    .asText());
            client.whenReached("erased", List.of(erased)).join();
            assertThat(entriesOf(objects.store(), 12_345)).isZero();
            assertThat(entriesOf(objects.store(), 12_346)).isPositive();
            assertThat(cluster.sql(1, lookup.replace("12345", "12346")).get("rows"))
                    .hasToString("[[20,920]]");

            cluster.sql(0, "DROP TABLE r PURGE");
            InProcessCluster.eventually(() -> directories(objects.store()).isEmpty());
        }
    }

    private static long rowsRead(InProcessCluster cluster) {
        return IntStream.range(0, InProcessCluster.NODES)
                .mapToLong(node -> cluster.metric(node, "scan_rows_total"))
                .sum();
    }

    private static List<String> directories(ObjectStore store) {
        List<String> keys = new ArrayList<>();
        new TableStore(store).forEachPage("tables/", 30_000, keys::addAll);
        return keys.stream().filter(key -> key.contains("/keys/")).toList();
    }

    private static long entriesOf(ObjectStore store, long meter) {
        long hash = KeyDirectory.hashOf(meter);
        return directories(store).stream()
                .flatMap(key -> store.get(key, Deadline.afterMillis(30_000)).stream())
                .flatMapToLong(object -> {
                    KeyDirectory head = KeyDirectory.parse(object.bytes()).orElseThrow();
                    return head.blocksOf(hash)
                            .boxed()
                            .flatMapToLong(block ->
                                    Arrays.stream(head.entriesOf(block, object.bytes(), head.offsetOf(block))));
                })
                .filter(entry -> (entry & ~KeyDirectory.PLACE_MASK) == hash)
                .count();
    }
}
