package io.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.cli.api.ApiException;
import io.tidewater.client.Row;
import io.tidewater.client.TidewaterClient;
import io.tidewater.core.Token;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** Reads while the store is down and the node that wrote the table's file is dead, on nodes that are real processes. */
@Timeout(300)
@ExtendWith(NodeLogs.class)
class OutageReadsTest {
    private static final String RECENT = "TIMESTAMP '2026-01-01 12:00:00'";
    private static final String ALL_ROWS = "SELECT sum(length(filler))::BIGINT FROM t";

    @AutoClose
    private TestCluster cluster;

    @AutoClose
    private TidewaterClient client;

    @BeforeEach
    void start(@TempDir Path directory) {
        cluster = TestCluster.start(
                directory,
                3,
                Map.of("hot.max_bytes", "16MiB", "hot.window_bytes", "2MiB", "view.save_interval", "500ms"));
        client = TidewaterClient.builder(cluster.nativeAddresses())
                .timeout(Duration.ofMinutes(1))
                .build();
    }

    @Test
    void olderRowsComeFromTheSecondCopy() throws Exception {
        loseTheStoreAndTheWriter();

        assertThat(first(ALL_ROWS)).isEqualTo(24_000_070);
    }

    @Test
    void withNoCopyLeftRecentRowsStayReadableAndOlderOnesFailNamingTheStore() throws Exception {
        for (Path copy : loseTheStoreAndTheWriter()) {
            Files.delete(copy);
        }

        assertThat(first("SELECT sum(n)::BIGINT FROM t WHERE ts >= " + RECENT)).isEqualTo(7);
        assertThat(first("SELECT sum(total)::BIGINT FROM v WHERE m >= " + RECENT))
                .isEqualTo(7);
        assertThat(first("SELECT count(*) FROM t WHERE matches(note, 'fuse') AND ts >= " + RECENT))
                .isEqualTo(7);
        assertThatThrownBy(() -> cluster.sql(ALL_ROWS)).isInstanceOfSatisfying(ApiException.class, refusal -> {
            assertThat(refusal.error().get("code").asText()).isEqualTo("UNAVAILABLE");
            assertThat(refusal.error().get("message").asText()).contains("store");
        });

        cluster.setStoreFaults("{}");
        assertThat(first(ALL_ROWS)).isEqualTo(24_000_070);
    }

    /** Returns the copies of the table's one file that the other nodes have. No query has opened them. */
    private List<Path> loseTheStoreAndTheWriter() throws IOException, InterruptedException {
        client.query(
                "CREATE TABLE t (ts TIMESTAMP NOT NULL, n BIGINT, note TEXT, filler TEXT) WITH (partitions = 6, time = 'ts')");
        client.query(
                "CREATE MATERIALIZED VIEW v AS SELECT date_trunc('minute', ts) AS m, sum(n) AS total FROM t GROUP BY 1");
        client.query("CREATE SEARCH INDEX i ON t (note)");
        for (int batch = 0; batch < 24; batch++) {
            awaitDurable(insert("TIMESTAMP '2026-01-01'", 1_000_000));
        }
        List<Token> recent = new ArrayList<>();
        for (int batch = 0; batch < 6; batch++) {
            recent.add(insert(RECENT, 10));
            awaitDurable(recent.getLast());
        }
        client.whenReached("view:v", recent).join();
        client.whenReached("index:i", recent).join();
        Row file = awaitOneFile();
        String writer = (String) file.values().getFirst();
        long sizeBytes = file.getLong(1);
        List<String> others = new ArrayList<>(cluster.processes().plan().nodeIds());
        others.remove(writer);
        awaitWholeCopy(copiesOn(List.of(writer), sizeBytes).getFirst(), others);

        cluster.setStoreFaults("{\"down\": true}");
        insert(RECENT, 10);
        cluster.processes().kill(List.of(writer));

        return copiesOn(others, sizeBytes);
    }

    private Token insert(String time, int fillerBytes) {
        String sql = "INSERT INTO t VALUES (%s, 1, 'blown fuse', repeat('x', %d))".formatted(time, fillerBytes);
        return client.query(sql).write().orElseThrow().token();
    }

    private void awaitDurable(Token token) {
        client.whenReached("durable", List.of(token)).join();
    }

    /** Returns the node that merged it, and its size. */
    private Row awaitOneFile() throws InterruptedException {
        while (first("SELECT count(*) FROM system.files") > 1) {
            Thread.sleep(100);
        }
        return client.query("SELECT writer, size_bytes FROM system.files")
                .toList()
                .getFirst();
    }

    /** After that, no copy is under way that could arrive later. */
    private void awaitWholeCopy(Path original, List<String> nodes) throws IOException, InterruptedException {
        while (true) {
            for (Path copy : copiesOn(nodes, Files.size(original))) {
                if (Files.mismatch(original, copy) < 0) {
                    return;
                }
            }
            Thread.sleep(100);
        }
    }

    private List<Path> copiesOn(List<String> nodes, long sizeBytes) throws IOException {
        List<Path> copies = new ArrayList<>();
        for (String node : nodes) {
            Path cache = cluster.processes().stateOf(node).resolve("cache/v1");
            try (DirectoryStream<Path> found = Files.newDirectoryStream(cache, "*_" + sizeBytes + "_*.data")) {
                found.forEach(copies::add);
            }
        }
        return copies;
    }

    private long first(String sql) {
        return client.query(sql).toList().getFirst().getLong(0);
    }
}
