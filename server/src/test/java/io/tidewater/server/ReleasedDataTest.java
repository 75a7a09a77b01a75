package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.core.Level;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * What a release stored must open whole in every later one. Each archive is a stopped cluster's folders, as that release
 * left them. Never change one; add another with {@code -DrecordRelease=VERSION}.
 */
class ReleasedDataTest {
    private static final Path ARCHIVES = Path.of("src/test/released");
    /** Rows stay in the logs until someone waits for them, and the log's files are small. */
    private static final Map<String, String> SETTINGS = Map.of("hot.max_bytes", "4MiB", "seal.interval", "1h");

    private static final int DURABLE_ROWS = 40;
    private static final int ALL_ROWS = 45;

    @TempDir
    Path directory;

    @ParameterizedTest(name = "{0}, with its disks: {1}")
    @CsvSource({
        "0.1.0, true",
        "0.1.0, false",
        "0.2.0, true",
        "0.2.0, false",
        "0.3.0, true",
        "0.3.0, false",
        "0.4.0, true",
        "0.4.0, false",
        "level-5, true",
        "level-5, false",
        "0.5.0, true",
        "0.5.0, false",
        "0.6.0, true",
        "0.6.0, false"
    })
    void tablesViewsIndexesProducersAndTokensAreAllThere(String release, boolean withDisks) throws IOException {
        Path archive = ARCHIVES.resolve(release + ".zip");
        if (release.equals(System.getProperty("recordRelease")) && !Files.exists(archive)) {
            record(directory.resolve("recording"), archive);
        }
        Path folder = directory.resolve("opened");
        unpack(archive, folder, name -> withDisks || !name.matches("n\\d/.*"));
        String durableCut = Files.readString(folder.resolve("cut"));
        int rows = withDisks ? ALL_ROWS : DURABLE_ROWS;

        // Nothing in an earlier release's store proves that its cluster has stopped.
        Consumer<InProcessCluster> operator = withDisks ? _ -> {} : started -> started.discardLogs(0);

        try (InProcessCluster cluster =
                new InProcessCluster(folder, SETTINGS, Interposer.NONE, InProcessCluster.NODES, operator)) {
            assertThat(rowsOf(cluster, "SELECT count(*), sum(id), sum(price), max(ts), count(label) FROM t"))
                    .isEqualTo("[[%d,%d,%s,\"2027-01-03T10:00:00\",%d]]"
                            .formatted(rows, rows * (rows - 1) / 2, withDisks ? "56.25" : "50.00", rows));
            assertThat(rowsOf(cluster, "SELECT sum(n) FROM daily")).isEqualTo("[[" + rows + "]]");
            assertThat(rowsOf(cluster, "SELECT id FROM t WHERE matches(label, 'word7')"))
                    .isEqualTo("[[7]]");
            assertThat(cluster.post(
                                    1,
                                    "/v1/sql",
                                    Map.of(
                                            "sql",
                                            "SELECT count(note) FROM t",
                                            "at",
                                            List.of(cluster.adopt(durableCut))))
                            .ok()
                            .get("rows")
                            .toString())
                    .isEqualTo("[[" + DURABLE_ROWS + "]]");
            assertThat(write(cluster, rows - 1, Level.REPLICATED)
                            .get("duplicate")
                            .asBoolean())
                    .isTrue();
            assertThat(write(cluster, rows, Level.DURABLE).get("duplicate").asBoolean())
                    .isFalse();

            // The cluster has been given an ID, and it has reached the nodes' folders.
            cluster.stop(2);
            cluster.start(2, Map.of("store.prefix", "other"));
            InProcessCluster.eventually(
                    () -> cluster.send(cluster.request(2, "/health")).text().contains("its folder belongs to cluster"));
        }
    }

    /**
     * The store of an early build of level 5, which could read none of its tables. In four, a condition fails on the row 9. Then come
     * 44 DELETEs that fill a definition, and 50 pending ERASEs of 250 kB.
     */
    @Test
    void tablesThatStoredConditionsHadMadeUnreadableCanBeReadAndErasedFrom() throws IOException {
        unpack(ARCHIVES.resolve("unreadable-conditions.zip"), directory, _ -> true);
        Map<String, String> settings = Map.of("gc.grace", "300ms", "hot.max_bytes", "64MiB");

        try (InProcessCluster cluster = new InProcessCluster(
                directory, settings, Interposer.NONE, InProcessCluster.NODES, started -> started.discardLogs(0))) {
            for (String table : List.of("guarded", "later", "listed", "erasing")) {
                assertThat(rowsOf(cluster, "SELECT id FROM " + table + " ORDER BY id"))
                        .isEqualTo("[[2],[3],[9]]");
            }
            assertThat(rowsOf(cluster, "SELECT count(*), min(id) FROM waiting")).isEqualTo("[[50,50]]");
            assertThat(rowsOf(cluster, "SELECT count(*) FROM crowded WHERE id = 249"))
                    .isEqualTo("[[16]]");
            for (String table : List.of("erasing", "waiting", "crowded")) {
                String token = cluster.sql(0, "ERASE FROM " + table + " WHERE id IN (9, 252)")
                        .get("token")
                        .asText();
                cluster.post(0, "/v1/wait", Map.of("tokens", List.of(token), "stage", "erased", "timeout_ms", 240_000))
                        .ok();
            }
            assertThat(rowsOf(cluster, "SELECT id FROM erasing ORDER BY id")).isEqualTo("[[2],[3]]");
            assertThat(rowsOf(cluster, "SELECT count(*), min(id) FROM waiting")).isEqualTo("[[50,50]]");
            assertThat(rowsOf(cluster, "SELECT count(*) FROM crowded")).isEqualTo("[[152]]");
        }
    }

    private static void record(Path folder, Path archive) throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(folder, SETTINGS)) {
            cluster.sql(
                    0,
                    "CREATE TABLE t (id BIGINT NOT NULL, ts TIMESTAMP, price DECIMAL(9,2), note TEXT) WITH (partitions = 4, time = 'ts', key = 'id')");
            cluster.sql(0, "CREATE MATERIALIZED VIEW daily AS SELECT ts::DATE AS day, count(*) AS n FROM t GROUP BY 1");
            cluster.sql(0, "CREATE SEARCH INDEX words ON t (note)");
            IntStream.range(0, DURABLE_ROWS).forEach(id -> write(cluster, id, Level.DURABLE));
            String cut = cluster.sql(0, "SELECT count(*) FROM t").get("cut").asText();
            cluster.post(0, "/v1/wait", Map.of("tokens", List.of(cut), "stage", "durable"))
                    .ok();
            Files.writeString(folder.resolve("cut"), cut);
            InProcessCluster.eventually(() -> !rowsOf(cluster, "SELECT count(*) FROM system.files WHERE level > 0")
                    .equals("[[0]]"));
            cluster.sql(0, "ALTER TABLE t RENAME COLUMN note TO label");
            // Long enough for the view's and the index's pieces to be saved.
            LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(40));
            cluster.setStoreFaults("{\"down\": true}");
            IntStream.range(DURABLE_ROWS, ALL_ROWS).forEach(id -> write(cluster, id, Level.REPLICATED));
        }
        try (ZipOutputStream zip = new ZipOutputStream(
                        Files.newOutputStream(Files.createDirectories(ARCHIVES).resolve(archive.getFileName())));
                Stream<Path> files = Files.walk(folder)) {
            for (Path file : files.filter(Files::isRegularFile)
                    .filter(file -> !file.toString().contains("duckdb"))
                    .sorted()
                    .toList()) {
                zip.putNextEntry(new ZipEntry(folder.relativize(file).toString()));
                Files.copy(file, zip);
            }
        }
    }

    private static JsonNode write(InProcessCluster cluster, int id, Level level) {
        // The retry of a row from before the rename names the same field, so it has the same bytes.
        String column = cluster.send(cluster.request(0, "/v1/tables/t"))
                .ok()
                .at("/columns/3/name")
                .asText();
        return cluster.write(
                        0,
                        "t",
                        "producer=p&sequence=%d&level=%s".formatted(id, level.label()),
                        "{\"id\": %d, \"ts\": \"2027-01-0%dT10:00:00\", \"price\": 1.25, \"%s\": \"word%d\"}"
                                .formatted(id, 1 + id % 3, column, id))
                .ok();
    }

    private static String rowsOf(InProcessCluster cluster, String sql) {
        return cluster.sql(0, sql).get("rows").toString();
    }

    private static void unpack(Path archive, Path folder, Predicate<String> wanted) throws IOException {
        try (ZipInputStream zip = new ZipInputStream(Files.newInputStream(archive))) {
            for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
                if (wanted.test(entry.getName())) {
                    Path file = folder.resolve(entry.getName());
                    Files.createDirectories(file.getParent());
                    Files.copy(zip, file);
                }
            }
        }
    }
}
