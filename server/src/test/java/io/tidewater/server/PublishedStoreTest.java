package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.core.Deadline;
import io.tidewater.lake.format.Pointer;
import io.tidewater.objects.s3.StoreClient;
import io.tidewater.spi.node.Metrics;
import io.tidewater.spi.node.Settings;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.iceberg.TableMetadataParser;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a reader of a table with a primary key finds in the store. */
class PublishedStoreTest {
    @TempDir
    Path directory;

    private InProcessCluster cluster;
    private StoreClient client;

    @BeforeEach
    void start() throws IOException {
        cluster = new InProcessCluster(
                directory,
                Map.of("gc.grace", "100ms", "gc.down_node_grace", "100ms", "catalog.snapshot_retention", "1h"));
        client = new StoreClient(
                new Settings(Map.of(
                        "store.url", cluster.storeUrl(), "store.access_key", "access", "store.secret_key", "secret")),
                new Metrics());
    }

    @AfterEach
    void stop() {
        client.close();
        cluster.close();
    }

    @Test
    void aMovedStoreShowsNoDeadRowThroughTheCatalogOrThePointer() throws Exception {
        create("t");
        IntStream.range(0, InProcessCluster.NODES).forEach(cluster::stop);
        List<String> keys = client.store().list("", "", soon()).stream()
                .map(entry -> entry.key())
                .toList();
        keys.forEach(key -> client.store().put("moved/" + key, bytesOf(key), soon()));
        IntStream.range(0, InProcessCluster.NODES)
                .forEach(node -> cluster.start(node, Map.of("store.prefix", "moved", "seal.interval", "1h")));
        IntStream.range(0, InProcessCluster.NODES).forEach(cluster::awaitServing);

        assertThat(load(0, "t").values("n", directory)).containsExactly(2L);
        String pointer = "moved/"
                + keys.stream()
                        .filter(key -> key.endsWith("/pointer"))
                        .findFirst()
                        .orElseThrow();
        byte[] metadata = bytesAt(Pointer.fromBytes(bytesOf(pointer)).metadataLocation());
        assertThatThrownBy(() -> TableMetadataParser.fromJson(new String(metadata, StandardCharsets.UTF_8)))
                .hasMessageContaining("REST catalog");
    }

    @Test
    void aLoadedTableStaysForTheRetentionOfTheNodeThatHandedItOut() throws Exception {
        for (int node = 1; node < InProcessCluster.NODES; node++) {
            cluster.stop(node);
            cluster.start(node, Map.of("catalog.snapshot_retention", "200ms"));
            cluster.awaitServing(node);
        }
        // Their committers differ.
        List<OutsideTable> loaded = new ArrayList<>();
        for (String table : List.of("a", "b", "c")) {
            create(table);
            loaded.add(load(0, table));
            write(table, 3, "published");
        }

        // Nothing shows that a file will not be deleted, so this waits ten times as long as a committer would keep it.
        Thread.sleep(3_000);

        for (OutsideTable table : loaded) {
            assertThat(table.values("n", directory)).containsExactly(2L);
        }
    }

    private void create(String table) {
        cluster.createTable(0, table + " (id INTEGER PRIMARY KEY, n BIGINT) WITH (partitions = 1)");
        cluster.sql(0, "INSERT INTO %s VALUES (1, 1)".formatted(table));
        write(table, 2, "durable");
    }

    private void write(String table, int value, String stage) {
        String token = cluster.sql(0, "INSERT INTO %s VALUES (1, %s)".formatted(table, value))
                .get("token")
                .asText();
        cluster.post(0, "/v1/wait", Map.of("tokens", token, "stage", stage, "timeout_ms", 120_000))
                .ok();
    }

    private OutsideTable load(int node, String table) {
        return OutsideTable.load(cluster, this::bytesAt, node, table);
    }

    private byte[] bytesAt(String location) {
        return bytesOf(location.substring(client.store().locationOf("").length()));
    }

    private byte[] bytesOf(String key) {
        return client.store().get(key, soon()).orElseThrow().bytes();
    }

    private static Deadline soon() {
        return Deadline.afterMillis(60_000);
    }
}
