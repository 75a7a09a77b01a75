package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** Statements whose rows are written by the nodes that compute them. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class SpreadWritesTest {
    private static final String WRITTEN = "query_part_written_rows_total";
    private static final String BILL = "SELECT k, sum(wh)::BIGINT AS wh FROM readings GROUP BY k";
    private static InProcessCluster cluster;

    @BeforeAll
    static void start(@TempDir Path directory) throws IOException {
        cluster = new InProcessCluster(
                directory, Map.of("external.locations", "s3://files", "query.small_table_rows", "1000"));
        cluster.sql(
                0,
                "CREATE TABLE readings WITH (key = 'k', partitions = 1) AS SELECT n // 2 AS k, n AS wh FROM range(450000) t(n)");
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void aNewTableIsWrittenByAllNodes() {
        assertThat(writtenBy("CREATE TABLE bill WITH (key = 'k', partitions = 1) AS " + BILL))
                .allMatch(rows -> rows > 0);

        assertHolds("bill", BILL);
    }

    @Test
    void anInsertIsAnEditOnlyIfItOutgrowsABatch() {
        cluster.createTable(0, "lines (k BIGINT, wh BIGINT, note TEXT) WITH (partitions = 1)");
        String wide = "SELECT k, wh, repeat('x', 100) FROM readings";

        assertThat(writtenBy("INSERT INTO lines " + wide)).anyMatch(rows -> rows > 0);
        assertHolds("lines", "FROM readings");
        assertThat(writtenBy("INSERT INTO lines (k, wh) " + BILL)).containsOnly(0L);
        assertThat(rows("SELECT count(*) FROM lines WHERE _partition = 0")).isEqualTo("[[225000]]");
    }

    /** Its 31.8 MiB come from the parts with 3 MiB of flags. */
    @Test
    void anInsertJustUnderTheLimitIsOneBatch() {
        cluster.createTable(
                0, "brim (k BIGINT, a UUID, b UUID, c UUID, d UUID, e BOOLEAN, f BOOLEAN) WITH (partitions = 1)");
        String id = "'00112233-4455-6677-8899-aabbccddeeff'::UUID, ";

        assertThat(writtenBy("INSERT INTO brim SELECT k, %s true, false FROM readings".formatted(id.repeat(4))))
                .containsOnly(0L);
        assertThat(rows("SELECT count(*) FROM brim WHERE _partition = 0")).isEqualTo("[[450000]]");
    }

    @Test
    void aPartsBadValueFailsTheStatement() {
        cluster.createTable(0, "strict (k BIGINT, wh BIGINT NOT NULL) WITH (partitions = 1)");
        String insert = "INSERT INTO strict SELECT k, nullif(wh, 377777) FROM readings";

        assertThat(cluster.post(0, "/v1/sql", Map.of("sql", insert, "producer", "p", "sequence", 0))
                        .error(400, "INVALID_ROW")
                        .toString())
                .contains("column wh", "not_written");
        assertThat(rows("FROM strict")).isEqualTo("[]");
    }

    @Test
    void rowsAreReplacedAndExportedInParts() {
        cluster.createTable(0, "restated (k BIGINT, wh BIGINT) WITH (partitions = 1)");
        cluster.sql(0, "INSERT INTO restated VALUES (1, 1)");
        assertThat(writtenBy("INSERT INTO restated REPLACE WHERE k >= 0 " + BILL))
                .anyMatch(rows -> rows > 0);
        assertHolds("restated", BILL);

        cluster.createTable(0, "back (k BIGINT, wh BIGINT) WITH (partitions = 1)");
        assertThat(writtenBy("COPY (SELECT *, wh AS again FROM readings) TO 's3://files/all/'"))
                .anyMatch(rows -> rows > 0);
        cluster.sql(1, "COPY back (k, wh) FROM 's3://files/all/'");
        assertHolds("back", "FROM readings");
    }

    @Test
    void aLimitOrAnOrderKeepsTheRowsWithTheCoordinator() {
        assertThat(writtenBy("CREATE TABLE ordered WITH (partitions = 1) AS %s ORDER BY k".formatted(BILL)))
                .containsOnly(0L);
        assertThat(writtenBy("CREATE TABLE skipped WITH (partitions = 1) AS %s OFFSET 5".formatted(BILL)))
                .containsOnly(0L);

        assertThat(rows("SELECT count(*) FROM ordered WHERE _position = k + 1")).isEqualTo("[[225000]]");
        assertThat(rows("SELECT count(*) FROM skipped")).isEqualTo("[[224995]]");
    }

    /** Last, since the node stays down. The store is slow meanwhile, so that the node has not finished. */
    @Test
    @Order(Integer.MAX_VALUE)
    void thePositionsOfALostPartAreGivenAgain() {
        long before = cluster.metric(2, WRITTEN);
        cluster.setStoreFaults("{\"bytes_per_second\": 200000}");
        String select = "SELECT k, (hash(wh) >> 1)::BIGINT AS wh FROM readings";
        CompletableFuture<JsonNode> stored = CompletableFuture.supplyAsync(
                () -> cluster.sql(0, "CREATE TABLE survivor WITH (partitions = 1) AS " + select),
                Thread::startVirtualThread);
        InProcessCluster.eventually(() -> cluster.metric(2, WRITTEN) > before);
        cluster.stop(2);
        cluster.setStoreFaults("{}");

        assertThat(stored.join().get("rows")).hasToString("450000");
        assertHolds("survivor", select);
    }

    private static void assertHolds(String table, String select) {
        assertThat(rows("SELECT count(*), sum(hash(k, wh)), count(DISTINCT _position), max(_position) FROM " + table))
                .isEqualTo(rows("SELECT count(*), sum(hash(k, wh)), count(*), count(*) FROM (%s)".formatted(select)));
    }

    /** How many rows each node's parts have written for it. */
    private static List<Long> writtenBy(String sql) {
        long[] before = IntStream.range(0, InProcessCluster.NODES)
                .mapToLong(node -> cluster.metric(node, WRITTEN))
                .toArray();
        cluster.sql(0, sql);
        return IntStream.range(0, before.length)
                .mapToObj(node -> cluster.metric(node, WRITTEN) - before[node])
                .toList();
    }

    private static String rows(String sql) {
        return cluster.sql(0, sql).get("rows").toString();
    }
}
