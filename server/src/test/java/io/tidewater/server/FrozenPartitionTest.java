package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.core.PartitionId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One partition of 2,000 is frozen: first only the work on its view, then all of it, and last only its leader's part of cuts. */
class FrozenPartitionTest {
    private static final int PARTITIONS = 2_000;
    private static final String VIEW = "view:totals";
    private static final int FROZEN = PartitionId.ofProducer("stuck", PARTITIONS);
    private static final List<String> OTHERS =
            IntStream.range(0, 30).mapToObj(index -> "p" + index).toList();

    private final Freezer freezer = new Freezer(FROZEN);
    private InProcessCluster cluster;
    private int sequence;

    @Test
    void theOthersGoOnAndOnlyTheLaggardIsNamed(@TempDir Path directory) throws IOException {
        assertThat(OTHERS).noneMatch(producer -> PartitionId.ofProducer(producer, PARTITIONS) == FROZEN);
        try (InProcessCluster started = new InProcessCluster(directory, Map.of("seal.interval", "1h"), freezer)) {
            cluster = started;
            cluster.sql(0, "CREATE TABLE t (id BIGINT) WITH (partitions = %d)".formatted(PARTITIONS));
            cluster.createTable(0, "copied (id BIGINT) WITH (partitions = 1)");
            cluster.sql(0, "CREATE MATERIALIZED VIEW totals AS SELECT id, count(*) AS n FROM t GROUP BY id");
            JsonNode first = cluster.write(0, "t", "producer=stuck&sequence=0&level=durable", "{\"id\":1}")
                    .ok();
            await(List.of(first.get("token").asText()), 60_000).ok();

            long viewsFrozenAt = first.get("position").asLong();
            freezer.freezeViewsAt(viewsFrozenAt);
            String stuck = cluster.write(0, "t", "producer=stuck&sequence=1", "{\"id\":1}")
                    .ok()
                    .get("token")
                    .asText();
            List<String> tokens = writeToOthersAndAwaitTheView();

            InProcessCluster.eventually(() -> laggards(VIEW).equals(List.of(FROZEN)));
            assertThat(laggards("replicated")).isEmpty();
            assertThat(stage(VIEW).at("/positions/" + FROZEN).asLong()).isEqualTo(viewsFrozenAt);
            assertThat(await(List.of(stuck), 200)
                            .error(504, "TIMEOUT")
                            .get("message")
                            .asText())
                    .contains("partition " + FROZEN);
            assertThat(total(Map.of("after", tokens)).ok().get("rows").toString())
                    .isEqualTo("[[32]]");

            freezer.freezeWholly();
            tokens = writeToOthersAndAwaitTheView();

            JsonNode stale = total(Map.of("after", tokens, "stale_ok", true)).ok();
            assertThat(stale.get("behind").findValuesAsText("partition")).contains(Integer.toString(FROZEN));
            assertThat(stale.get("rows").toString())
                    .as("the frozen partition is read at its durable position")
                    .isEqualTo("[[61]]");
            assertThat(total(Map.of("after", tokens, "stale_ok", true, "format", "csv"))
                            .response()
                            .headers()
                            .firstValueAsLong("Tidewater-Behind")
                            .orElse(0))
                    .isPositive();
            assertEditsNameTheFrozenPartition();
            assertThat(total(Map.of("timeout_ms", 2_000))
                            .error(503, "UNAVAILABLE")
                            .get("message")
                            .asText())
                    .contains("partition " + FROZEN);
            total(Map.of("after", List.of(stuck), "stale_ok", true, "timeout_ms", 2_000))
                    .error(503, "UNAVAILABLE");
            InProcessCluster.eventually(() -> laggards(VIEW).equals(List.of(FROZEN))
                    && laggards("replicated").equals(List.of(FROZEN)));
            assertThat(stage(VIEW).get("token").isNull()).isTrue();
            assertThat(stage(VIEW).at("/positions/" + FROZEN).isNull()).isTrue();

            freezer.thaw();
            await(List.of(stuck), 60_000).ok();
            assertThat(total(Map.of()).ok().get("rows").toString()).isEqualTo("[[62]]");
            InProcessCluster.eventually(() -> laggards(VIEW).isEmpty());

            freezer.muteLeader();
            cluster.write(0, "t", "producer=stuck&sequence=2", "{\"id\":1}").ok();
            for (int node = 0; node < 3; node++) {
                assertThat(cluster.sql(node, "SELECT (SELECT count(*) FROM t), n FROM totals")
                                .get("rows"))
                        .as("the followers give the cut")
                        .hasToString("[[63,63]]");
            }
        }
    }

    @Test
    void theOthersRowsAreResolved(@TempDir Path directory) throws IOException {
        try (InProcessCluster started = new InProcessCluster(directory, Map.of("seal.interval", "1h"), freezer)) {
            started.sql(
                    0,
                    "CREATE TABLE t (id BIGINT PRIMARY KEY, v INTEGER) WITH (version = v, partitions = " + PARTITIONS
                            + ")");
            started.write(0, "t", "producer=stuck&sequence=0&level=durable", "{\"id\":1,\"v\":1}")
                    .ok();

            freezer.freezeWholly();
            String token = started.write(1, "t", "producer=p0&sequence=0", "{\"id\":1,\"v\":2}")
                    .ok()
                    .get("token")
                    .asText();

            started.post(2, "/v1/wait", Map.of("tokens", List.of(token), "stage", "resolved", "timeout_ms", 40_000))
                    .ok();
            freezer.thaw();
            assertThat(started.sql(2, "FROM t").get("rows")).hasToString("[[1,2]]");
        }
    }

    private void assertEditsNameTheFrozenPartition() {
        int sequence = 0;
        for (String select : List.of("SELECT count(*) FROM t", "FROM t WHERE id = -1")) {
            Map<String, Object> insert = Map.of(
                    "sql",
                    "INSERT INTO copied " + select,
                    "stale_ok",
                    true,
                    "producer",
                    "job",
                    "sequence",
                    sequence++,
                    "timeout_ms",
                    120_000);
            JsonNode first = cluster.post(0, "/v1/sql", insert).ok();
            assertThat(first.path("behind").findValuesAsText("partition")).contains(Integer.toString(FROZEN));
            assertThat(cluster.post(1, "/v1/sql", insert).ok()).as("its retry").isEqualTo(first);
        }
    }

    private List<String> writeToOthersAndAwaitTheView() {
        List<JsonNode> acks = OTHERS.stream()
                .map(producer -> cluster.write(1, "t", "producer=" + producer + "&sequence=" + sequence, "{\"id\":1}")
                        .ok())
                .toList();
        sequence++;
        List<String> tokens =
                acks.stream().map(ack -> ack.get("token").asText()).toList();
        await(tokens, 60_000).ok();
        JsonNode positions = stage(VIEW).get("positions");
        assertThat(acks)
                .allMatch(ack -> positions.get(ack.get("partition").asInt()).asLong()
                        >= ack.get("position").asLong());
        return tokens;
    }

    private InProcessCluster.Answer await(List<String> tokens, int timeoutMillis) {
        return cluster.post(2, "/v1/wait", Map.of("tokens", tokens, "stage", VIEW, "timeout_ms", timeoutMillis));
    }

    private InProcessCluster.Answer total(Map<String, ?> options) {
        Map<String, Object> request = new HashMap<>(options);
        request.put("sql", "SELECT n FROM totals");
        return cluster.post(2, "/v1/sql", request);
    }

    private JsonNode stage(String name) {
        return cluster.send(cluster.request(2, "/v1/tables/t/watermarks"))
                .ok()
                .get("stages")
                .get(name);
    }

    private List<Integer> laggards(String name) {
        return stage(name)
                .get("behind")
                .valueStream()
                .map(laggard -> laggard.get("partition").asInt())
                .toList();
    }
}
