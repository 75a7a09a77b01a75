package io.tidewater.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidewater.cli.api.Api;
import io.tidewater.cli.api.ApiException;
import io.tidewater.client.TidewaterClient;
import io.tidewater.core.Rendezvous;
import io.tidewater.core.Token;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.StreamSupport;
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
    private static final List<String> NODES = List.of("n1", "n2", "n3");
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
        deleteCopiesOf(loseTheStoreAndTheWriter());

        assertThat(first("SELECT sum(n)::BIGINT FROM t WHERE ts >= " + RECENT)).isEqualTo(7);
        assertThat(first("SELECT sum(total)::BIGINT FROM v WHERE m >= " + RECENT))
                .isEqualTo(7);
        assertThat(first("SELECT count(*) FROM t WHERE matches(note, 'fuse') AND ts >= " + RECENT))
                .isEqualTo(7);
        // A scan falls back on an earlier version, so the inputs of merges are copies too.
        deleteCopiesOf("tables/*/data/*.parquet");
        assertThatThrownBy(() -> cluster.sql(ALL_ROWS)).isInstanceOfSatisfying(ApiException.class, refusal -> {
            assertThat(refusal.error().get("code").asText()).isEqualTo("UNAVAILABLE");
            assertThat(refusal.error().get("message").asText()).contains("store");
        });

        cluster.setStoreFaults("{}");
        assertThat(first(ALL_ROWS)).isEqualTo(24_000_070);
    }

    /** Returns the key of the table's one file. Another node then has a copy of it, which no query has opened. */
    private String loseTheStoreAndTheWriter() throws IOException, InterruptedException {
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
        JsonNode file = awaitLastFile();
        String writer = file.get(0).asText();
        String path = file.get(1).asText();
        String key = path.substring(path.indexOf("tables/"));
        List<String> others =
                NODES.stream().filter(node -> !node.equals(writer)).toList();
        awaitWholeCopy(key, writer, Rendezvous.first(others, key).orElseThrow());

        cluster.setStoreFaults("{\"down\": true}");
        insert(RECENT, 10);
        cluster.processes().kill(List.of(writer));
        return key;
    }

    private void deleteCopiesOf(String key) throws IOException {
        for (String node : NODES) {
            for (Path copy : copiesOn(node, key)) {
                Files.deleteIfExists(copy);
            }
        }
    }

    private Token insert(String time, int fillerBytes) {
        String sql = "INSERT INTO t VALUES (%s, 1, 'blown fuse', repeat('x', %d))".formatted(time, fillerBytes);
        return client.query(sql).write().orElseThrow().token();
    }

    private void awaitDurable(Token token) {
        client.whenReached("durable", List.of(token)).join();
    }

    /** Returns its writer and path, once every node knows it. A lone file is rewritten until it has its day. */
    private JsonNode awaitLastFile() throws IOException, InterruptedException {
        ObjectNode request = Api.object().put("sql", "SELECT writer, path, day FROM system.files");
        JsonNode files = null;
        for (String node : NODES) {
            do {
                Thread.sleep(100);
                files = cluster.api(node).post("/v1/sql", request).get("rows");
            } while (files.size() != 1 || files.at("/0/2").isNull());
        }
        return files.get(0);
    }

    /** After that, no copy is under way that could arrive later. */
    private void awaitWholeCopy(String key, String writer, String twin) throws IOException, InterruptedException {
        while (true) {
            for (Path original : copiesOn(writer, key)) {
                for (Path copy : copiesOn(twin, key)) {
                    if (Files.mismatch(original, copy) < 0) {
                        return;
                    }
                }
            }
            Thread.sleep(100);
        }
    }

    private List<Path> copiesOn(String node, String key) throws IOException {
        String name = URLEncoder.encode(key, UTF_8);
        Path cache = cluster.processes().stateOf(node).resolve("cache/v1");
        try (DirectoryStream<Path> found = Files.newDirectoryStream(cache, name + "_*.data")) {
            return StreamSupport.stream(found.spliterator(), false).toList();
        }
    }

    private long first(String sql) {
        return client.query(sql).toList().getFirst().getLong(0);
    }
}
