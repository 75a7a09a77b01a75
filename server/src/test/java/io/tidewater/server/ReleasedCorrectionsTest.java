package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.spi.cluster.Cluster;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Like {@link ReleasedDataTest}, for the folders of clusters that were killed. Never change an archive.
 *
 * <p>Their tables {@code keyed} and {@code plain} were given the IDs 0 to 19 in version 1, and 0 to 9 in version 2. An ERASE of 19
 * finished, a cut was taken, and DELETEs took 0 and 1, and 10 and 11. An ERASE of 5 is pending.
 */
class ReleasedCorrectionsTest {
    private static final String TOTALS = "SELECT count(*), sum(id), sum(v), (SELECT sum(n) FROM @_daily),"
            + " (SELECT count(*) FROM @ WHERE matches(note, 'any')) FROM @";

    @TempDir
    Path directory;

    private Cluster controller;

    private final Interposer watcher = new Interposer() {
        @Override
        public Cluster clusterForTables(Cluster real) {
            controller = real;
            return real;
        }
    };

    @ParameterizedTest(name = "{0}, with its disks: {1}")
    @CsvSource({"level-5, true", "level-5, false", "0.5.0, true", "0.5.0, false"})
    void keysDeletesErasesAndTheirTokensAllHold(String release, boolean withDisks) throws IOException {
        try (FileSystem zip = FileSystems.newFileSystem(Path.of("src/test/released", release + "-corrections.zip"))) {
            for (String folder :
                    withDisks ? List.of("store", "tokens", "n1", "n2", "n3") : List.of("store", "tokens")) {
                PathUtils.copyDirectory(zip.getPath(folder), directory.resolve(folder));
            }
        }
        Consumer<InProcessCluster> operator = withDisks ? _ -> {} : started -> started.discardLogs(0);
        try (InProcessCluster cluster = new InProcessCluster(
                directory, Map.of("hot.max_bytes", "4MiB"), watcher, InProcessCluster.NODES, operator)) {
            check(cluster);
            post(cluster, "cluster/raise-level", Map.of("confirm", true)).ok();
            InProcessCluster.eventually(() -> controller.state().tables().values().stream()
                    .flatMap(table -> table.definition().deletions().stream())
                    .allMatch(deletion -> deletion.positions() != null));
            check(cluster);
        }
    }

    private void check(InProcessCluster cluster) throws IOException {
        check(cluster, "keyed", "[[14,144,21,14,14]]", "[[18,166,27,18,18]]");
        check(cluster, "plain", "[[21,183,28,21,21]]", "[[27,206,36,27,27]]");
    }

    private void check(InProcessCluster cluster, String table, String now, String beforeDeletes) throws IOException {
        String sql = TOTALS.replace("@", table);
        List<String> tokens = List.of(
                token(table, "write"),
                token(table, "finished_erase"),
                token(table, "delete"),
                token(table, "pending_erase"));
        String cut = token(table, "cut");

        assertThat(post(cluster, "sql", Map.of("sql", sql, "after", tokens))
                        .ok()
                        .get("rows"))
                .hasToString(now);
        post(cluster, "wait", Map.of("tokens", token(table, "finished_erase"), "stage", "erased"))
                .ok();
        // This waits for the pending ERASE's rewrite.
        post(cluster, "wait", Map.of("tokens", tokens, "stage", "published")).ok();
        assertThat(post(cluster, "sql", Map.of("sql", sql)).ok().get("rows")).hasToString(now);
        post(cluster, "sql", Map.of("sql", sql, "at", cut)).error(410, "CUT_EXPIRED");
        assertThat(post(cluster, "sql", Map.of("sql", sql, "at", cut, "without_erased", true))
                        .ok()
                        .get("rows"))
                .hasToString(beforeDeletes);
    }

    private String token(String table, String name) throws IOException {
        return Files.readString(directory.resolve("tokens").resolve(table + "." + name));
    }

    private static InProcessCluster.Answer post(InProcessCluster cluster, String call, Map<String, ?> terms) {
        Map<String, Object> body = new HashMap<>(terms);
        body.put("timeout_ms", 120_000);
        return cluster.post(0, "/v1/" + call, body);
    }
}
