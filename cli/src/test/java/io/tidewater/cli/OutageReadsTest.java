package io.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.cli.api.ApiException;
import io.tidewater.client.TidewaterClient;
import io.tidewater.core.Token;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Reads while the store is down and the only node that had the table's file is dead, on nodes that are real processes. */
@Timeout(300)
class OutageReadsTest {
    private static final String RECENT = "TIMESTAMP '2026-01-01 12:00:00'";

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
    void recentRowsStayReadableAndOlderOnesFailNamingTheStore() throws Exception {
        client.query(
                "CREATE TABLE t (ts TIMESTAMP NOT NULL, n BIGINT, note TEXT, filler TEXT) WITH (partitions = 6, time = 'ts')");
        client.query(
                "CREATE MATERIALIZED VIEW v AS SELECT date_trunc('minute', ts) AS m, sum(n) AS total FROM t GROUP BY 1");
        client.query("CREATE SEARCH INDEX i ON t (note)");
        for (int batch = 0; batch < 24; batch++) {
            awaitDurable(insert("TIMESTAMP '2026-01-01'", 1_000_000));
        }
        for (int batch = 0; batch < 6; batch++) {
            awaitDurable(insert(RECENT, 10));
        }
        String writer = awaitOneFile();

        cluster.setStoreFaults("{\"down\": true}");
        insert(RECENT, 10);
        cluster.processes().kill(List.of(writer));

        assertThat(first("SELECT sum(n)::BIGINT FROM t WHERE ts >= " + RECENT)).isEqualTo(7);
        assertThat(first("SELECT sum(total)::BIGINT FROM v WHERE m >= " + RECENT))
                .isEqualTo(7);
        assertThat(first("SELECT count(*) FROM t WHERE matches(note, 'fuse') AND ts >= " + RECENT))
                .isEqualTo(7);
        assertThatThrownBy(() -> cluster.sql("SELECT sum(length(filler)) FROM t"))
                .isInstanceOfSatisfying(ApiException.class, refusal -> {
                    assertThat(refusal.error().get("code").asText()).isEqualTo("UNAVAILABLE");
                    assertThat(refusal.error().get("message").asText()).contains("store");
                });

        cluster.setStoreFaults("{}");
        assertThat(first("SELECT sum(length(filler))::BIGINT FROM t")).isEqualTo(24_000_070);
    }

    private Token insert(String time, int fillerBytes) {
        String sql = "INSERT INTO t VALUES (%s, 1, 'blown fuse', repeat('x', %d))".formatted(time, fillerBytes);
        return client.query(sql).write().orElseThrow().token();
    }

    private void awaitDurable(Token token) {
        client.whenReached("durable", List.of(token)).join();
    }

    /** Returns the node that merged it. */
    private String awaitOneFile() throws InterruptedException {
        while (first("SELECT count(*) FROM system.files") > 1) {
            Thread.sleep(100);
        }
        return (String) client.query("SELECT writer FROM system.files")
                .toList()
                .getFirst()
                .values()
                .getFirst();
    }

    private long first(String sql) {
        return client.query(sql).toList().getFirst().getLong(0);
    }
}
