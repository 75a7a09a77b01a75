package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.core.Deadline;
import io.tidewater.objects.s3.StoreClient;
import io.tidewater.spi.node.Metrics;
import io.tidewater.spi.node.Settings;
import io.tidewater.spi.objects.ObjectStore;
import io.tidewater.spi.task.Threads;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** COPY with an address as an edit. python/tests/test_copy.py has the files of other programs. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class CopyTest {
    private static InProcessCluster cluster;
    private static StoreClient client;
    private static ObjectStore files;

    @BeforeAll
    static void start(@TempDir Path directory) throws IOException {
        cluster = new InProcessCluster(
                directory,
                Map.of(
                        "external.locations", "s3://files/open, s3://tidewater, s3://missing",
                        "external.step_time", "0ms",
                        "gc.sweep_interval", "300ms",
                        "gc.grace", "300ms"));
        client = new StoreClient(
                new Settings(Map.of(
                        "store.url", cluster.storeUrl(),
                        "store.bucket", "files",
                        "store.prefix", "open",
                        "store.access_key", "access",
                        "store.secret_key", "secret")),
                new Metrics());
        files = client.store();
    }

    @AfterAll
    static void stop() {
        client.close();
        cluster.close();
    }

    @Test
    void onlyTheListedLocationsAreReached() {
        cluster.createTable(0, "guarded (n BIGINT) WITH (partitions = 1)");
        for (String direction : List.of("FROM", "TO")) {
            Map.of(
                            "s3://files/opened/", "FORBIDDEN",
                            "s3://files/", "FORBIDDEN",
                            "s3://other/open/", "FORBIDDEN",
                            "s3://tidewater/tables/", "FORBIDDEN",
                            "s3://files/open/../secret/", "INVALID_REQUEST",
                            "s3://files/open//x/", "INVALID_REQUEST",
                            "s3://key:secret@files/open/", "INVALID_REQUEST",
                            "s3://missing/folder/", "INVALID_REQUEST",
                            "/etc/", "INVALID_SQL")
                    .forEach(
                            (address, code) -> assertThat(failure("COPY guarded %s '%s'".formatted(direction, address)))
                                    .as(address)
                                    .contains(code));
        }
        assertThat(failure("COPY guarded FROM 's3://files/open*/x'")).contains("FORBIDDEN");
        assertThat(failure("COPY guarded FROM 's3://files/open/none/'")).contains("NOT_FOUND", "There is no file");
        assertThat(failure("COPY (FROM 'x.csv') TO 's3://files/open/leak/'")).contains("NOT_FOUND");
    }

    @Test
    void aFolderThatHoldsOnlyItsOwnKeyHasNoFile() {
        cluster.createTable(0, "landed (n BIGINT) WITH (partitions = 1)");
        put("landing/", new byte[0]);

        assertThat(failure("COPY landed FROM 's3://files/open/landing/'")).contains("NOT_FOUND", "There is no file");
    }

    /** Each step takes one file here, so the table's first edits have no rows. */
    @Test
    void aStepThatMeetsOnlyFilesWithoutRowsRecordsThem() {
        cluster.createTable(0, "sparse (k BIGINT PRIMARY KEY) WITH (partitions = 1)");
        cluster.sql(0, "CREATE MATERIALIZED VIEW sparse_count AS SELECT count(*) AS n FROM sparse");
        byte[] empty = fileOf("FROM range(0) t(k)");
        List.of("1", "2").forEach(name -> put("sparse/" + name, empty));
        String load = "COPY sparse FROM 's3://files/open/sparse/' (INCREMENTAL)";
        assertThat(cluster.sql(0, load).at("/rows/0/2")).hasToString("2");
        assertThat(rows("SELECT count(*), (FROM sparse_count) FROM sparse")).isEqualTo("[[0,0]]");
        put("sparse/3", fileOf("FROM range(3) t(k)"));
        put("sparse/4", empty);

        JsonNode report = cluster.sql(1, load).at("/rows/0");

        assertThat(List.of(report.get(0), report.get(2), report.get(4)))
                .as("rows, files, and files skipped")
                .hasToString("[3, 2, 2]");
        cluster.post(2, "/v1/wait", Map.of("tokens", List.of(report.get(1).asText()), "stage", "view:sparse_count"))
                .ok();
        assertThat(rows("SELECT count(*), (FROM sparse_count) FROM sparse")).isEqualTo("[[3,3]]");
    }

    @Test
    void aRetryGetsItsAnswerThoughTheFilesHaveGone() {
        cluster.createTable(0, "once (n BIGINT) WITH (partitions = 1)");
        put("once/a", fileOf("FROM range(10) t(n)"));
        Map<String, Object> copy =
                Map.of("sql", "COPY once FROM 's3://files/open/once/'", "producer", "p", "sequence", 0);
        JsonNode first = cluster.post(0, "/v1/sql", copy).ok();
        files.delete(List.of("once/a"), deadline()).requireNone();

        assertThat(cluster.post(1, "/v1/sql", copy).ok().get("rows"))
                .isEqualTo(first.get("rows"))
                .hasToString("10");
        assertThat(rows("SELECT count(*) FROM once")).isEqualTo("[[10]]");
    }

    /** The edits fold into runs, and the first one's record of its files is too large to lie in the edit. */
    @Test
    void importsThatOverlapAddEachFileOnce() {
        cluster.createTable(0, "steps (n BIGINT, part INTEGER) WITH (partitions = 1)");
        byte[] file = fileOf("FROM range(10) t(n)");
        IntStream.range(0, 40).forEach(part -> put("steps/early/part=%s/f".formatted(part), file));
        IntStream.range(40, 60).forEach(part -> put("steps/late/part=%s/f".formatted(part), file));
        cluster.sql(0, "COPY steps FROM 's3://files/open/steps/early/'");
        String load = "COPY steps FROM 's3://files/open/steps/' (INCREMENTAL)";

        List<JsonNode> reports = Threads.inParallel(List.of(1, 2), node -> cluster.sql(node, load));

        assertThat(reports.stream()
                        .mapToLong(report -> report.at("/rows/0/0").asLong())
                        .sum())
                .isEqualTo(200);
        assertThat(rows("SELECT count(*), count(DISTINCT (n, part)), max(_position) FROM steps"))
                .isEqualTo("[[600,600,600]]");
        assertThat(cluster.sql(0, load).at("/rows/0").toString())
                .startsWith("[0,")
                .endsWith(",0,0,60,0,0]");
    }

    @Test
    void anImportKeepsTheFilesBeforeABadOneAndGoesOnOnceThatIsMended() {
        cluster.createTable(0, "keyed (k BIGINT PRIMARY KEY, v BIGINT NOT NULL) WITH (partitions = 1)");
        put("keyed/1", fileOf("SELECT k, 1 AS v FROM range(3) t(k)"));
        put("keyed/2", fileOf("SELECT k, nullif(2, k) AS v FROM range(1, 3) t(k)"));
        String load = "COPY keyed FROM 's3://files/open/keyed/' (INCREMENTAL)";

        assertThat(failure(load))
                .contains("keyed/2, row 2, column v", "1 earlier files are loaded")
                .doesNotContain("not_written");
        put("keyed/2", fileOf("SELECT k, 2 AS v FROM range(1, 3) t(k)"));
        cluster.sql(1, load);

        assertThat(rows("FROM keyed ORDER BY k")).isEqualTo("[[0,1],[1,2],[2,2]]");
    }

    /** Last, since the node stays down. */
    @Test
    @Order(Integer.MAX_VALUE)
    void theNodesShareTheWorkAndEveryRowComesOnceThoughOneStops() {
        cluster.createTable(0, "spread (n BIGINT, noise BIGINT) WITH (partitions = 1, key = 'n')");
        String select = "SELECT n, (hash(n) >> 1)::BIGINT AS noise FROM range(1500000) t(n)";
        put("spread/all", fileOf(select));
        long before = cluster.metric(2, "import_rows_total");
        CompletableFuture<JsonNode> copy = CompletableFuture.supplyAsync(
                () -> cluster.sql(0, "COPY spread FROM 's3://files/open/spread/all'"), Thread::startVirtualThread);
        InProcessCluster.eventually(() -> cluster.metric(2, "import_rows_total") > before);
        cluster.stop(2);

        assertThat(copy.join().get("rows")).hasToString("1500000");
        assertThat(rows("SELECT count(*), sum(hash(n, noise)), count(*) FILTER (_position = n + 1) FROM spread"))
                .isEqualTo(rows("SELECT count(*), sum(hash(n, noise)), count(*) FROM (%s)".formatted(select)));
    }

    private static byte[] fileOf(String select) {
        String folder = "made/" + UUID.randomUUID() + "/";
        cluster.sql(0, "COPY (%s) TO 's3://files/open/%s'".formatted(select, folder));
        String key = files.list(folder, "", deadline()).stream()
                .map(ObjectStore.Entry::key)
                .filter(name -> name.endsWith(".parquet"))
                .findFirst()
                .orElseThrow();
        return files.get(key, deadline()).orElseThrow().bytes();
    }

    private static void put(String key, byte[] bytes) {
        files.put(key, bytes, deadline());
    }

    private static Deadline deadline() {
        return Deadline.afterMillis(30_000);
    }

    private static String failure(String sql) {
        return cluster.post(0, "/v1/sql", Map.of("sql", sql))
                .json()
                .path("error")
                .toString();
    }

    private static String rows(String sql) {
        return cluster.sql(0, sql).get("rows").toString();
    }
}
