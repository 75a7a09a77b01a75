package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Build;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Like {@link ReleasedDataTest}, for the edits of 0.6.0. Never change the archive.
 *
 * <p>Its tables {@code keyed} and {@code plain} were given the IDs 0 to 99. The producer {@code job} added 100 to 149, an ERASE took 99,
 * and a cut was taken. The producer then deleted 0 to 9, deleted nothing, and rewrote 95 to 104. It also copied {@code plain}.
 */
class ReleasedEditsTest {
    private static final String TOTALS = "SELECT count(*), sum(id), sum(v), (SELECT sum(n) FROM @_daily),"
            + " (SELECT count(*) FROM @ WHERE matches(note, 'any')), count(attributes ->> 'site') FROM @";

    @TempDir
    Path directory;

    @ParameterizedTest(name = "with its disks: {0}")
    @ValueSource(booleans = {true, false})
    void editsTheirTokensAndTheirRetriesAllHold(boolean withDisks) throws IOException {
        try (FileSystem zip = FileSystems.newFileSystem(Path.of("src/test/released/0.6.0-edits.zip"))) {
            for (String folder :
                    withDisks ? List.of("store", "tokens", "n1", "n2", "n3") : List.of("store", "tokens")) {
                PathUtils.copyDirectory(zip.getPath(folder), directory.resolve(folder));
            }
        }
        Consumer<InProcessCluster> operator = withDisks ? _ -> {} : started -> started.discardLogs(0);
        try (InProcessCluster cluster = new InProcessCluster(
                directory, Map.of("hot.max_bytes", "4MiB"), Interposer.NONE, InProcessCluster.NODES, operator)) {
            check(cluster);
            cluster.post(0, "/v1/cluster/raise-level", Map.of("confirm", true)).ok();
            InProcessCluster.eventually(() -> cluster.sql(0, "SELECT min(feature_level) FROM system.nodes")
                            .at("/rows/0/0")
                            .asInt()
                    == Build.STABLE_LEVEL);
            check(cluster);
        }
    }

    private void check(InProcessCluster cluster) throws IOException {
        for (String table : List.of("keyed", "plain")) {
            assertThat(retriedRows(cluster, "DELETE FROM " + table + " WHERE id < 10", 1))
                    .isEqualTo(10);
            assertThat(retriedRows(cluster, "DELETE FROM " + table + " WHERE id < 0", 2))
                    .isZero();
            String sql = TOTALS.replace("@", table);
            List<String> tokens = List.of(token(table, "insert"), token(table, "delete"), token(table, "rewrite"));
            assertThat(cluster.post(0, "/v1/sql", Map.of("sql", sql, "after", tokens))
                            .ok()
                            .get("rows"))
                    .hasToString("[[139,11031,148,139,139,139]]");
            assertThat(cluster.post(0, "/v1/sql", Map.of("sql", sql, "at", token(table, "cut")))
                            .ok()
                            .get("rows"))
                    .hasToString("[[149,11076,149,149,149,149]]");
        }
        assertThat(retriedRows(cluster, "CREATE TABLE copied AS SELECT id, v FROM plain", 0))
                .isEqualTo(139);
        assertThat(cluster.sql(0, "SELECT count(*), sum(v) FROM copied").get("rows"))
                .hasToString("[[139,148]]");
    }

    private static long retriedRows(InProcessCluster cluster, String sql, int sequence) {
        return cluster.post(0, "/v1/sql", Map.of("sql", sql, "producer", "job", "sequence", sequence))
                .ok()
                .get("rows")
                .asLong();
    }

    private String token(String table, String name) throws IOException {
        return Files.readString(directory.resolve("tokens").resolve(table + "." + name));
    }
}
