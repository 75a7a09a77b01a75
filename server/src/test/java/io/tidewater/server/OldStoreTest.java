package io.tidewater.server;

import static io.tidewater.server.InProcessCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.core.Deadline;
import io.tidewater.objects.s3.StoreClient;
import io.tidewater.spi.node.Metrics;
import io.tidewater.spi.node.Settings;
import io.tidewater.spi.objects.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OldStoreTest {
    @Test
    void failuresOfATableThatIsKeptForUndropAreListed(@TempDir Path directory) throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, Map.of());
                StoreClient client = storeOf(cluster)) {
            ObjectStore store = client.store();
            cluster.sql(0, "CREATE TABLE t (id BIGINT) WITH (partitions = 1)");
            write(cluster, "durable");
            cluster.sql(0, "DROP TABLE t");
            IntStream.range(0, 3).forEach(cluster::stop);
            store.delete(List.copyOf(objectsIn(store, "/pointer").keySet()), soon());

            IntStream.range(0, 3).forEach(cluster::start);
            cluster.awaitServing(0);

            eventually(() -> !cluster.sql(0, "FROM system.failures WHERE table_name = 't'")
                    .get("rows")
                    .isEmpty());
        }
    }

    @Test
    void writesAreRefusedWhileTheStoreHasGoneBack(@TempDir Path directory) throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, Map.of());
                StoreClient client = storeOf(cluster)) {
            ObjectStore store = client.store();
            cluster.sql(0, "CREATE TABLE t (id BIGINT) WITH (partitions = 1)");
            write(cluster, "durable");
            Map<String, byte[]> old = objectsIn(store, "/pointer");
            write(cluster, "durable");
            // Their folders must have the newest version.
            IntStream.range(0, 3)
                    .forEach(node -> cluster.send(cluster.request(node, "/iceberg/v1/namespaces/default/tables/t"))
                            .ok());
            IntStream.range(0, 3).forEach(cluster::stop);
            Map<String, byte[]> current = objectsIn(store, "/pointer");
            old.forEach((key, bytes) -> store.put(key, bytes, soon()));
            IntStream.range(0, 3).forEach(cluster::start);
            IntStream.range(0, 3).forEach(cluster::awaitServing);
            for (int node = 0; node < 3; node++) {
                assertThat(durableOn(cluster, node).isNull()).isTrue();
                assertThat(cluster.send(cluster.request(node, "/iceberg/v1/namespaces/default/tables/t"))
                                .text())
                        .contains("old copy");
            }
            // The seal of the new epoch's start record finds the gap too, and may come before this write.
            InProcessCluster.Answer first = cluster.write(0, "t", "timeout_ms=120000", "{\"id\": 1}");
            boolean isTaken = first.status() == 200;
            if (!isTaken) {
                assertRefused(first);
            }
            eventually(() -> cluster.sql(0, "SELECT error FROM system.failures")
                    .toString()
                    .contains("lacks rows that were durable"));

            assertRefused(cluster.write(0, "t", "timeout_ms=120000", "{\"id\": 1}"));

            IntStream.range(0, 3).forEach(cluster::stop);
            current.forEach((key, bytes) -> store.put(key, bytes, soon()));
            IntStream.range(0, 3).forEach(cluster::start);
            IntStream.range(0, 3).forEach(cluster::awaitServing);
            assertThat(write(cluster, "durable")).isEqualTo("durable");
            eventually(() -> durableOn(cluster, 0).isNumber());
            assertThat(cluster.sql(0, "SELECT count(*) FROM t").get("rows")).hasToString(isTaken ? "[[4]]" : "[[3]]");
        }
    }

    @Test
    void aRestoreGoesOnFromFilesThatLackAnEraseAndCallsItsTokenLost(@TempDir Path directory) throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, Map.of("gc.grace", "300ms"));
                StoreClient client = storeOf(cluster)) {
            ObjectStore store = client.store();
            cluster.sql(0, "CREATE TABLE t (id BIGINT) WITH (partitions = 1)");
            cluster.write(0, "t", "timeout_ms=120000&level=durable", "{\"id\": 1}\n{\"id\": 2}\n{\"id\": 3}")
                    .ok();
            Map<String, byte[]> copy = new HashMap<>();
            whileStopped(cluster, () -> copy.putAll(objectsIn(store, "")));
            String erased =
                    cluster.sql(0, "ERASE FROM t WHERE id = 1").get("token").asText();
            String deleted =
                    cluster.sql(0, "DELETE FROM t WHERE id = 2").get("token").asText();
            awaitErased(cluster, erased).ok();
            assertThat(partitionsNotErased(cluster, erased)).isEqualTo("[]");

            whileStopped(cluster, () -> copy.forEach((key, bytes) -> store.put(key, bytes, soon())));
            assertThat(awaitErased(cluster, erased).text()).contains("has rows that were erased");
            assertThat(partitionsNotErased(cluster, erased)).isEqualTo("[0]");
            whileStopped(cluster, () -> loseDisks(directory));

            assertThat(cluster.sql(0, "SELECT id FROM t ORDER BY id").get("rows"))
                    .hasToString("[[1],[2],[3]]");
            cluster.post(0, "/v1/sql", Map.of("sql", "FROM t", "after", List.of(deleted)))
                    .error(410, "POSITION_LOST");
            assertThat(awaitErased(cluster, erased).text()).contains("POSITION_LOST");
            assertThat(write(cluster, "durable")).isEqualTo("durable");
            awaitErased(
                            cluster,
                            cluster.sql(0, "ERASE FROM t WHERE id = 1")
                                    .get("token")
                                    .asText())
                    .ok();
            // The lost DELETE's number is given out again, and its token must stay lost.
            cluster.sql(0, "DELETE FROM t WHERE id = 2");
            cluster.post(0, "/v1/sql", Map.of("sql", "FROM t", "after", List.of(deleted)))
                    .error(410, "POSITION_LOST");
            assertThat(cluster.sql(0, "SELECT id FROM t").get("rows")).hasToString("[[3]]");
        }
    }

    @Test
    void rowsThatEditsAddAfterARestoreGetNoPositionOfLostOnes(@TempDir Path directory) throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, Map.of());
                StoreClient client = storeOf(cluster)) {
            ObjectStore store = client.store();
            cluster.sql(0, "CREATE TABLE kept WITH (partitions = 1) AS SELECT 1 AS id");
            cluster.sql(0, "CREATE TABLE bare (id INT) WITH (partitions = 1)");
            Map<String, byte[]> copy = objectsIn(store, "/pointer");
            Function<String, Long> add = table -> {
                cluster.post(
                                0,
                                "/v1/sql",
                                Map.of(
                                        "sql",
                                        "INSERT INTO %s VALUES (2)".formatted(table),
                                        "producer",
                                        "p",
                                        "sequence",
                                        0,
                                        "timeout_ms",
                                        120_000))
                        .ok();
                return cluster.sql(0, "SELECT _position FROM %s WHERE id = 2".formatted(table))
                        .at("/rows/0/0")
                        .asLong();
            };
            String surviving = cluster.sql(0, "FROM kept").get("cut").asText();
            List<Long> lost = Stream.of("kept", "bare").map(add).toList();

            whileStopped(cluster, () -> {
                copy.forEach((key, bytes) -> store.put(key, bytes, soon()));
                loseDisks(directory);
            });

            assertThat(Stream.of("kept", "bare").map(add)).doesNotContainAnyElementsOf(lost);
            assertThat(cluster.post(0, "/v1/sql", Map.of("sql", "FROM kept", "since", List.of(surviving)))
                            .ok()
                            .get("rows"))
                    .hasToString("[[2]]");
        }
    }

    private static void loseDisks(Path directory) {
        for (String node : List.of("n1", "n2", "n3")) {
            assertThat(directory
                            .resolve(node)
                            .toFile()
                            .renameTo(directory.resolve("lost-" + node).toFile()))
                    .isTrue();
        }
    }

    private static InProcessCluster.Answer awaitErased(InProcessCluster cluster, String token) {
        return cluster.post(0, "/v1/wait", Map.of("tokens", List.of(token), "stage", "erased", "timeout_ms", 120_000));
    }

    private static String partitionsNotErased(InProcessCluster cluster, String token) {
        return cluster.post(0, "/v1/progress", Map.of("tokens", List.of(token)))
                .ok()
                .at("/tables/0/stages/erased/waiting")
                .toString();
    }

    private static void whileStopped(InProcessCluster cluster, Runnable change) {
        IntStream.range(0, 3).forEach(cluster::stop);
        change.run();
        IntStream.range(0, 3).forEach(cluster::start);
        IntStream.range(0, 3).forEach(cluster::awaitServing);
    }

    private static StoreClient storeOf(InProcessCluster cluster) {
        return new StoreClient(
                new Settings(Map.of(
                        "store.url", cluster.storeUrl(), "store.access_key", "access", "store.secret_key", "secret")),
                new Metrics());
    }

    private static JsonNode durableOn(InProcessCluster cluster, int node) {
        return cluster.send(cluster.request(node, "/v1/tables/t/watermarks"))
                .ok()
                .at("/stages/durable/positions/0");
    }

    private static void assertRefused(InProcessCluster.Answer write) {
        JsonNode refusal = write.error(503, "UNAVAILABLE");
        assertThat(refusal.get("message").asText()).contains("lacks rows");
        assertThat(refusal.get("outcome").asText()).isEqualTo("not_written");
    }

    private static Map<String, byte[]> objectsIn(ObjectStore store, String suffix) {
        Map<String, byte[]> objects = new HashMap<>();
        for (ObjectStore.Entry entry : store.list("tables/", "", soon())) {
            if (entry.key().endsWith(suffix)) {
                objects.put(
                        entry.key(),
                        store.get(entry.key(), soon()).orElseThrow().bytes());
            }
        }
        return objects;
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
