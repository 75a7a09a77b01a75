package io.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.cli.api.Api;
import io.tidewater.cli.local.LocalCluster;
import io.tidewater.core.Cut;
import io.tidewater.core.Token;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A backup that a release made must restore whole in every later one. Each archive is the folder that {@code backup} wrote. Up to 0.4.0
 * they have 40 durable rows, with a view, an index and a plain view. Never change one.
 */
@ExtendWith(NodeLogs.class)
class ReleasedBackupTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"0.3.0", "0.4.0"})
    @Timeout(600)
    void aBackupOfAnEarlierReleaseHasAllItsRowsAndDefinitions(String release) throws IOException {
        try (TestCluster cluster = TestCluster.start(directory.resolve("cluster"), 3, Map.of())) {
            restore(cluster, release);

            String token =
                    cluster.sql("INSERT INTO t (id) VALUES (40)").get("token").asText();
            assertThat(cluster.sql("""
                                    SELECT count(*), sum(id), sum(price), (SELECT sum(n) FROM daily), (SELECT count(*) FROM ids),
                                        (SELECT max(id) FROM t WHERE matches(note, 'word7'))
                                    FROM t""", token).get("rows")).hasToString("[[41,820,50.0,41,41,7]]");

            // The cluster that was backed up may have gone on to a second schema, and its clients may still have cuts
            // of that.
            Cut cut = Token.parse(
                            cluster.sql("SELECT count(*) FROM t").get("cut").asText())
                    .cuts()
                    .getFirst();
            cluster.sql("ALTER TABLE t ADD COLUMN later BIGINT");
            assertThat(countAt(cluster, cut)).isEqualTo(41);
            assertThatThrownBy(() -> countAt(cluster, new Cut(cut.tableId(), cut.positions(), 2, cut.floors())))
                    .hasMessageContaining("has not had");
        }
    }

    /** Its tables have two versions of some rows, two DELETEs, a finished ERASE and a pending one. */
    @ParameterizedTest
    @ValueSource(strings = {"level-5", "0.5.0"})
    @Timeout(600)
    void aBackupHasItsKeysDeletesAndErases(String release) throws IOException {
        try (TestCluster cluster = TestCluster.start(directory.resolve("cluster"), 3, Map.of())) {
            restore(cluster, release);

            for (Map.Entry<String, String> table : Map.of(
                            "keyed", "[[14,144,21,14,14]]", "plain", "[[21,183,28,21,21]]")
                    .entrySet()) {
                String token =
                        Files.readString(directory.resolve("backup/tokens/" + table.getKey() + ".pending_erase"));
                assertThat(cluster.sql("""
                        SELECT count(*), sum(id), sum(v), (SELECT sum(n) FROM @_daily), (SELECT count(*) FROM @ WHERE matches(note, 'any'))
                        FROM @""".replace("@", table.getKey()), token).get("rows"))
                        .hasToString(table.getValue());
            }
        }
    }

    /** Its tables have JSON, an ERASE, and an INSERT, a DELETE and a rewrite that were edits. */
    @Test
    @Timeout(600)
    void aBackupHasItsEdits() throws IOException {
        try (TestCluster cluster = TestCluster.start(directory.resolve("cluster"), 3, Map.of())) {
            restore(cluster, "0.6.0");

            for (String table : List.of("keyed", "plain")) {
                String token = Files.readString(directory.resolve("backup/tokens/" + table + ".rewrite"));
                assertThat(cluster.sql("""
                        SELECT count(*), sum(id), sum(v), (SELECT sum(n) FROM @_daily), (SELECT count(*) FROM @ WHERE matches(note, 'any')),
                            count(attributes ->> 'site'), (SELECT sum(v) FROM copied)
                        FROM @""".replace("@", table), token).get("rows"))
                        .hasToString("[[139,11031,148,139,139,139,148]]");
            }
        }
    }

    private void restore(TestCluster cluster, String release) throws IOException {
        Path backup = directory.resolve("backup");
        unpack(Path.of("src/test/released", release + "-backup.zip"), backup);
        LocalCluster processes = cluster.processes();
        processes.plan().nodeIds().forEach(processes::wipe);
        String config = directory.resolve("cluster/conf/n1.properties").toString();
        assertThat(TestCluster.run("restore", backup.toString(), "--config", config, "--set", "store.prefix=new")
                        .err())
                .isEmpty();
        processes.replan(3, Map.of("store.prefix", "new"));
        cluster.up();
    }

    private static int countAt(TestCluster cluster, Cut cut) throws IOException {
        String adopted = cluster.api()
                .post(
                        "/v1/tokens/adopt",
                        Api.object().put("token", Token.of(List.of(cut)).toString()))
                .path("token")
                .asText();
        return cluster.api()
                .post(
                        "/v1/sql",
                        Api.object().put("sql", "SELECT count(*) FROM t").put("at", adopted))
                .at("/rows/0/0")
                .asInt();
    }

    private static void unpack(Path archive, Path folder) throws IOException {
        try (FileSystem zip = FileSystems.newFileSystem(archive);
                Stream<Path> entries = Files.walk(zip.getPath("/"))) {
            for (Path entry : entries.toList()) {
                Files.copy(entry, Path.of(folder.toString(), entry.toString()));
            }
        }
    }
}
