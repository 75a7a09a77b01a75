package io.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tidewater.cli.api.ApiException;
import io.tidewater.client.Query;
import io.tidewater.client.TidewaterClient;
import io.tidewater.client.TokenSet;
import io.tidewater.core.Level;
import io.tidewater.core.Token;
import io.tidewater.spi.testing.Waiting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** An object-store outage that fills the hot tier, on nodes that are real processes. */
@Timeout(300)
@ExtendWith(NodeLogs.class)
class OutageTest {
    private static final List<String> NODES = List.of("n1", "n2", "n3");
    private static final String DOWN = "{\"down\": true}";
    private static final String SLOW = "{\"latency_ms\": 500, \"throttle\": 0.5, \"bytes_per_second\": 20000}";

    @AutoClose
    private TestCluster cluster;

    @AutoClose
    private TidewaterClient client;

    @BeforeEach
    void start(@TempDir Path directory) {
        cluster = TestCluster.start(directory, 3, Map.of("hot.max_bytes", "8MiB"));
        client = TidewaterClient.builder(cluster.nativeAddresses())
                .timeout(Duration.ofMinutes(2))
                .build();
    }

    @Test
    void aFullBacklogRefusesWithAHintSurvivesARestartAndDrainsByItself() throws Exception {
        client.query("CREATE TABLE t (n BIGINT, filler TEXT) WITH (partitions = 3)");
        for (String node : NODES) {
            awaitSavedCatalog(node);
        }
        cluster.setStoreFaults(DOWN);

        TokenSet written = new TokenSet();
        long rows = 0;
        JsonNode refusal;
        while (true) {
            try {
                written.add(insert(rows), Level.REPLICATED);
                rows++;
            } catch (ApiException e) {
                refusal = e.error();
                break;
            }
        }
        assertThat(refusal.get("code").asText()).isEqualTo("OVERLOADED");
        assertThat(refusal.get("outcome").asText()).isEqualTo("not_written");
        assertThat(refusal.get("retry_after_ms").asLong()).isPositive();
        assertThat(rows).isPositive();

        cluster.processes().kill(NODES);
        NODES.forEach(cluster.processes()::start);
        String advice = "tidewater cluster trust-disks --confirm";
        for (String node : NODES) {
            Waiting.await(
                    node + " logs the wait",
                    () -> cluster.processes().tailOf(node).contains(advice));
        }
        assertThat(cluster.command("status").out()).contains("waiting: the object store", advice);
        assertThat(cluster.command("cluster", "trust-disks").err()).contains("revoked keys may work again");
        assertThat(cluster.command("cluster", "trust-disks", "--confirm").out()).startsWith("Done.");
        cluster.up();
        Query totals = Query.of("SELECT count(*), count(DISTINCT n), max(n) FROM t");
        assertThat(client.query(totals).toList().getFirst().values()).containsExactly(rows, rows, rows - 1);
        assertThatThrownBy(() -> cluster.sql("CREATE TABLE other (n BIGINT)"))
                .isInstanceOfSatisfying(
                        ApiException.class,
                        failure -> assertThat(failure.error().get("message").asText())
                                .contains("store is down"));

        cluster.setStoreFaults("{}");
        client.whenReached("durable", List.of(written.token())).join();
        client.query("INSERT INTO t VALUES ($1, '')", rows);
        assertThat(client.query(totals).toList().getFirst().values()).containsExactly(rows + 1, rows + 1, rows);
    }

    @Test
    void theAuditFindsEveryAcknowledgedRowAndNoRefusedOneAfterASlowStoreAndAKill() throws Exception {
        String[] command = "bench bulk --scale 0.025 --seconds 25 --give-up 1 --no-reads".split(" ");
        CompletableFuture<TestCluster.Result> bench =
                CompletableFuture.supplyAsync(() -> cluster.command(command), task -> new Thread(task).start());
        awaitRow("SELECT 1 FROM system.nodes WHERE backlog_bytes > 1000000");
        cluster.setStoreFaults(SLOW);
        awaitRow("SELECT 1 FROM system.nodes WHERE headroom_seconds < 1");
        cluster.processes().kill(List.of("n3"));
        cluster.up();
        cluster.setStoreFaults("{}");

        TestCluster.Result result = bench.join();
        assertThat(result.exitCode()).as(result.toString()).isZero();
        JsonNode figures =
                new ObjectMapper().readTree(result.out().lines().toList().getLast());
        assertThat(figures.get("given_up_rows").asLong()).isPositive();
        assertThat(client.query("SELECT count(*) FROM meter_readings")
                        .toList()
                        .getFirst()
                        .getLong(0))
                .isEqualTo(figures.get("rows").asLong());
    }

    /** Over HTTP, which retries nothing. */
    private Token insert(long n) throws IOException {
        JsonNode answer = cluster.sql("INSERT INTO t VALUES (%d, repeat('x', 200000))".formatted(n));
        return Token.parse(answer.get("token").asText());
    }

    private void awaitSavedCatalog(String node) throws InterruptedException {
        while (!Files.isDirectory(cluster.processes().stateOf(node).resolve("catalog"))) {
            Thread.sleep(20);
        }
    }

    private void awaitRow(String sql) throws InterruptedException {
        while (client.query(sql).toList().isEmpty()) {
            Thread.sleep(100);
        }
    }
}
