package io.tidewater.server;

import static io.tidewater.server.InProcessCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.client.TidewaterClient;
import io.tidewater.core.Deadline;
import io.tidewater.core.Token;
import io.tidewater.objects.s3.StoreClient;
import io.tidewater.spi.node.Metrics;
import io.tidewater.spi.node.Settings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the Iceberg catalog hands out for tables with dead rows. Each row has its own {@code n}. */
class PublishedTest {
    private static final String KEYED =
            "CREATE TABLE %s (meter BIGINT, ts TIMESTAMP, n BIGINT, note TEXT, PRIMARY KEY (meter, ts)) WITH (version = n, partitions = 3, key = meter, time = ts)";

    private static Path directory;
    private static InProcessCluster cluster;
    private static TidewaterClient client;
    private static StoreClient storeClient;

    @TempDir
    Path scratch;

    @BeforeAll
    static void start(@TempDir Path folder) throws IOException {
        directory = folder;
        cluster = new InProcessCluster(
                folder,
                Map.of(
                        "seal.interval",
                        "1s",
                        "gc.grace",
                        "300ms",
                        "gc.down_node_grace",
                        "300ms",
                        "catalog.snapshot_retention",
                        "3s",
                        "hot.max_bytes",
                        "64MiB"));
        client = cluster.client().build();
        storeClient = new StoreClient(
                new Settings(Map.of(
                        "store.url", cluster.storeUrl(), "store.access_key", "access", "store.secret_key", "secret")),
                new Metrics());
    }

    @AfterAll
    static void stop() {
        client.close();
        storeClient.close();
        cluster.close();
    }

    @Test
    void aCorrectionRewritesOnlyItsOwnDeleteFileAlsoAfterAFailover() throws Exception {
        cluster.sql(0, KEYED.formatted("days"));
        // The last 2,000 rows replace the first.
        write(
                0,
                "INSERT INTO days SELECT range % 120000, DATE '2027-01-01' + (range % 2)::INT, range, '' FROM range(122000)",
                "durable");
        eventually(() -> count("FROM system.files WHERE table_name = 'days'") == 2);
        assertThat(publishedKeys("days")).isEmpty();
        List<String> first =
                assertOutside(1, "days", LongStream.range(2_000, 122_000)).deleteFiles();
        assertThat(first).hasSize(2);

        long[] readBefore = IntStream.range(0, InProcessCluster.NODES)
                .mapToLong(PublishedTest::filesRead)
                .toArray();
        write(0, "INSERT INTO days VALUES (2000, '2027-01-01', 122000, '')", "published");
        List<String> second =
                assertOutside(2, "days", LongStream.range(2_001, 122_001)).deleteFiles();
        assertThat(second).hasSize(2).filteredOn(first::contains).hasSize(1);

        int committer = IntStream.range(0, InProcessCluster.NODES)
                .filter(node -> filesRead(node) > readBefore[node])
                .findFirst()
                .orElseThrow();
        int other = (committer + 1) % InProcessCluster.NODES;
        cluster.stop(committer);
        try {
            write(other, "INSERT INTO days VALUES (2002, '2027-01-01', -1, '')", "published");
            assertThat(assertOutside(other, "days", LongStream.range(2_001, 122_001))
                            .deleteFiles())
                    .filteredOn(first::contains)
                    .hasSize(1);
        } finally {
            cluster.start(committer);
            cluster.awaitServing(committer);
        }
        eventually(() -> publishedKeys("days").stream().filter(first::contains).count() == 1);
        assertOutside(committer, "days", LongStream.range(2_001, 122_001));
    }

    @Test
    void aPlainTableIsPublishedAsItIsUntilItsFirstDelete() throws Exception {
        cluster.sql(0, "CREATE TABLE plain (n BIGINT, ts DATE) WITH (time = ts)");
        write(
                0,
                "INSERT INTO plain SELECT range, if(range % 2 = 0, DATE '2027-01-01', NULL) FROM range(-300000, 100)",
                "published");
        assertOutside(1, "plain", LongStream.range(-300_000, 100));
        assertThat(publishedKeys("plain")).isEmpty();

        write(0, "DELETE FROM plain WHERE n < 10", "published");
        assertThat(publishedKeys("plain")).anyMatch(key -> key.endsWith("deletes.parquet"));
        assertOutside(1, "plain", LongStream.range(10, 100));
        assertThat(count("FROM system.watermarks WHERE table_name = 'plain' AND stage = 'published' AND position > 0"))
                .isPositive();

        write(0, "INSERT INTO plain VALUES (9, NULL)", "durable");
        assertOutside(2, "plain", LongStream.range(9, 100));
    }

    @Test
    void aRowThatComesAfterRetentionWinsWhateverItsVersion() throws Exception {
        cluster.sql(0, KEYED.formatted("aging"));
        write(
                0,
                "INSERT INTO aging VALUES (1, '2001-01-01', 8, ''), (1, '2001-01-01', 9, ''), (1, '2999-01-01', 1, ''), (1, '2999-01-01', 2, '')",
                "published");
        assertOutside(0, "aging", LongStream.of(2, 9));

        cluster.sql(0, "ALTER TABLE aging SET (retention = '30 days')");
        eventually(() -> count("FROM aging") == 1);
        assertOutside(0, "aging", LongStream.of(2));
        cluster.sql(0, "ALTER TABLE aging RESET (retention)");
        write(0, "INSERT INTO aging VALUES (1, '2001-01-01', 3, '')", "published");
        assertOutside(0, "aging", LongStream.of(2, 3));
    }

    @Test
    void anEraseAndAPurgeLeaveNothingThatWasPublished() throws Exception {
        cluster.sql(0, KEYED.formatted("people"));
        write(
                0,
                "INSERT INTO people SELECT range % 10, '2027-01-01', range, if(range % 10 = 0, 'zqlentmark', '') FROM range(20)",
                "published");
        assertOutside(0, "people", LongStream.range(10, 20));
        String folder = folderOf("people");

        String holder = RewriteHolder.start(cluster, "people");
        Token erased = write(1, "ERASE FROM people WHERE meter = 0", "published");
        assertOutside(2, "people", LongStream.range(11, 20));
        cluster.sql(0, "CANCEL QUERY '%s'".formatted(holder));
        client.whenReached("erased", List.of(erased)).join();
        assertThat(new MarkerSearch("zqlentmark").filesIn(directory)).isEmpty();
        assertOutside(0, "people", LongStream.range(11, 20));

        assertThat(locationsIn(folder)).isNotEmpty();
        cluster.sql(0, "DROP TABLE people PURGE");
        client.whenReached("erased", List.of(erased)).join();
        assertThat(locationsIn(folder)).isEmpty();
    }

    @Test
    void aRowThatLostOnlyToAnErasedOneIsLiveBeforeTheRewrite() throws Exception {
        cluster.sql(0, KEYED.formatted("back"));
        write(0, "INSERT INTO back SELECT range % 3, '2027-01-01', 100 + range, '' FROM range(6)", "published");
        String holder = RewriteHolder.start(cluster, "back");

        cluster.sql(1, "ERASE FROM back WHERE meter = 0");
        assertOutside(2, "back", LongStream.of(104, 105));
        write(0, "INSERT INTO back SELECT range % 3, '2027-01-01', range, '' FROM range(6)", "durable");
        assertOutside(1, "back", LongStream.of(3, 104, 105));
        Token erased = write(1, "ERASE FROM back WHERE meter = 1", "published");
        assertOutside(0, "back", LongStream.of(3, 105));

        cluster.sql(0, "CANCEL QUERY '%s'".formatted(holder));
        client.whenReached("erased", List.of(erased)).join();
        assertOutside(0, "back", LongStream.of(3, 105));
    }

    /** The larger ERASE has too many positions to store, so it keeps its condition. */
    @ParameterizedTest
    @ValueSource(ints = {100, 2_400_000})
    void aPlainTableHidesErasedRowsUntilItsFilesLackThem(int rows) throws Exception {
        String table = "plain" + rows;
        cluster.sql(
                0,
                "CREATE TABLE %s (meter INTEGER, n INTEGER, ts DATE) WITH (partitions = 1, key = meter, time = ts)"
                        .formatted(table));
        write(
                0,
                "INSERT INTO %s SELECT range %% 16, range, if(range < 50, NULL, DATE '2999-01-01') FROM range(%s)"
                        .formatted(table, rows),
                "durable");
        String holder = RewriteHolder.start(cluster, table);

        Token erased = write(1, "ERASE FROM %s WHERE meter = 3".formatted(table), "durable");
        write(0, "INSERT INTO %s VALUES (3, -1, NULL)".formatted(table), "durable");
        assertThat(assertOutside(2, table, LongStream.range(-1, rows).filter(n -> n % 16 != 3))
                        .deleteFiles())
                .isNotEmpty();

        cluster.sql(0, "CANCEL QUERY '%s'".formatted(holder));
        client.whenReached("erased", List.of(erased)).join();
        assertThat(OutsideTable.load(cluster, PublishedTest::bytesAt, 0, table).deleteFiles())
                .isEmpty();
    }

    private static Token write(int node, String sql, String stage) {
        Token token = Token.parse(cluster.sql(node, sql).get("token").asText());
        client.whenReached(stage, List.of(token)).join();
        return token;
    }

    private OutsideTable assertOutside(int node, String table, LongStream expected) throws Exception {
        OutsideTable loaded = OutsideTable.load(cluster, PublishedTest::bytesAt, node, table);
        assertThat(loaded.values("n", scratch)).isEqualTo(expected.boxed().toList());
        return loaded;
    }

    private static long count(String from) {
        return first("SELECT count(*) " + from).asLong();
    }

    private static JsonNode first(String sql) {
        return cluster.sql(0, sql).at("/rows/0/0");
    }

    private static List<String> publishedKeys(String table) {
        return locationsIn(folderOf(table));
    }

    private static long filesRead(int node) {
        return cluster.metric(node, "lake_published_files_read_total");
    }

    private static String folderOf(String table) {
        return keyOf(first("SELECT path FROM system.files WHERE table_name = '%s'".formatted(table))
                        .asText())
                .replaceFirst("/data/.*", "/published/");
    }

    private static List<String> locationsIn(String folder) {
        return storeClient.store().list(folder, "", Deadline.afterMillis(10_000)).stream()
                .map(object -> storeClient.store().locationOf(object.key()))
                .toList();
    }

    private static byte[] bytesAt(String location) {
        return storeClient
                .store()
                .get(keyOf(location), Deadline.afterMillis(10_000))
                .orElseThrow()
                .bytes();
    }

    private static String keyOf(String location) {
        return location.substring(storeClient.store().locationOf("").length());
    }
}
