package io.tidewater.server;

import static io.tidewater.server.InProcessCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The stage {@code erased} of a purged table. A scrub empties a node's whole log, so each test has a cluster of its own. */
class PurgeTest {
    private final MarkerSearch marker = new MarkerSearch("zqpurged");

    private Path directory;
    private InProcessCluster cluster;
    private String token;

    @BeforeEach
    void start(@TempDir Path folder) throws IOException {
        directory = folder;
        cluster = new InProcessCluster(
                folder, Map.of("gc.grace", "300ms", "gc.down_node_grace", "300ms", "hot.max_bytes", "64MiB"));
        cluster.createTable(0, "people (name TEXT) WITH (partitions = 1)");
        token = cluster.write(0, "people", "level=durable", "{\"name\": \"zqpurged\"}")
                .ok()
                .get("token")
                .asText();
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void aQueryThatHasSpilledAndEndedIsNotWaitedForAndALogThatAVoterHasSetAsideGoes() throws IOException {
        cluster.stop(1);
        cluster.start(1, Map.of("query.memory_bytes", "128MiB"));
        cluster.awaitServing(1);
        cluster.sql(1, "SELECT count(*), sum(n) FROM (SELECT hash(range), count(*) n FROM range(8000000) GROUP BY 1)");
        assertThat(directory.resolve("n2/engine/spill")).isNotEmptyDirectory();
        Path aside = directory.resolve("n3/control-unused-1");
        Files.writeString(Files.createDirectories(aside.resolve("control")).resolve("log_0-9"), "name = 'zqpurged'");

        cluster.sql(0, "DROP TABLE people PURGE");

        awaitErased(120_000).ok();
        assertThat(aside).doesNotExist();
    }

    /** One node has lost the table's mark. The other has no marks at all, as after release 0.4.0. */
    @Test
    void nodesThatHaveNoMarkOfTheTableAreScrubbedAllTheSame() throws IOException {
        List<String> logs = List.of("n2/log", "n3/log");
        eventually(() -> logs.stream()
                .noneMatch(log -> marker.filesIn(directory.resolve(log)).isEmpty()));
        for (int node : List.of(1, 2)) {
            cluster.stop(node);
            cluster.start(node, Map.of("gc.grace", "1h"));
            cluster.awaitServing(node);
        }
        cluster.sql(0, "DROP TABLE people PURGE");
        cluster.stop(1);
        assertThat(marker.filesIn(directory.resolve("n2/log"))).isNotEmpty();
        PathUtils.deleteDirectory(directory.resolve("n2/scrubbed"));
        cluster.start(1);
        cluster.awaitServing(1);
        cluster.stop(2);
        assertThat(marker.filesIn(directory.resolve("n3/log"))).isNotEmpty();
        PathUtils.cleanDirectory(directory.resolve("n3/scrubbed"));
        Path warmUp = Files.createDirectories(directory.resolve("n3/warm-up"));
        cluster.start(2);
        cluster.awaitServing(2);

        // Nobody has asked yet.
        eventually(() -> marker.filesIn(directory.resolve("n2/log")).isEmpty());
        awaitErased(120_000).ok();

        assertThat(marker.filesIn(directory)).isEmpty();
        assertThat(warmUp).doesNotExist();
    }

    @Test
    void anEarlierQueryHoldsItBackByNameThoughItReadsASystemTableToo() throws SQLException {
        try (Connection connection = DriverManager.getConnection(
                        "jdbc:postgresql://127.0.0.1:%d/tidewater?user=tidewater".formatted(cluster.port(0) + 2));
                Statement statement = connection.createStatement()) {
            statement.execute("DECLARE c CURSOR WITH HOLD FOR SELECT name FROM people, system.nodes");
            statement.execute("FETCH 1 FROM c");
            cluster.sql(0, "DROP TABLE people PURGE");

            eventually(() -> awaitErased(400).error(504, "TIMEOUT").toString().contains("node n1 to finish query"));
        }
        awaitErased(120_000).ok();
    }

    private InProcessCluster.Answer awaitErased(long millis) {
        return cluster.post(0, "/v1/wait", Map.of("tokens", List.of(token), "stage", "erased", "timeout_ms", millis));
    }
}
