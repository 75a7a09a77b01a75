package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Seven whole nodes that ask one another through the four that are no voters. The last of those stops. Row N has the ID N. */
class RelayedReadsTest {
    private static final int NODES = 7;
    private static final int PARTITIONS = 32;

    private InProcessCluster cluster;
    private int rowCount;

    @Test
    void everyReadSeesAllEarlierWritesAndWatermarksNeverFall(@TempDir Path directory) throws IOException {
        Map<String, String> settings = Map.of("query.direct_nodes", "1", "node.cores", "1", "node.memory", "512MiB");
        try (InProcessCluster started = new InProcessCluster(directory, settings, Interposer.NONE, NODES)) {
            cluster = started;
            cluster.sql(0, "CREATE TABLE t (id BIGINT, kind INTEGER) WITH (partitions = %d)".formatted(PARTITIONS));
            cluster.sql(0, "CREATE MATERIALIZED VIEW kinds AS SELECT kind, count(*) AS n FROM t GROUP BY kind");
            AtomicBoolean over = new AtomicBoolean();
            CompletableFuture<Void> watcher =
                    CompletableFuture.runAsync(() -> watchWatermarks(over), Thread::startVirtualThread);
            List<String> tokens = new ArrayList<>();
            IntStream.range(0, NODES).forEach(_ -> tokens.add(writeAndRead()));
            CompletableFuture<Void> stopped =
                    CompletableFuture.runAsync(() -> cluster.stop(NODES - 1), Thread::startVirtualThread);
            while (!stopped.isDone()) {
                tokens.add(writeAndRead());
            }
            IntStream.range(0, NODES).forEach(_ -> tokens.add(writeAndRead()));
            for (String stage : List.of("view:kinds", "durable")) {
                cluster.post(1, "/v1/wait", Map.of("tokens", tokens, "stage", stage, "timeout_ms", 60_000))
                        .ok();
            }
            writeAndRead();
            over.set(true);
            watcher.join();
        }
    }

    /** The reads carry no token, so only their cuts make them see the write. Returns its token. */
    private String writeAndRead() {
        int id = ++rowCount;
        JsonNode ack = cluster.write(
                        nodeFor(id),
                        "t",
                        "producer=p%d&sequence=0".formatted(id),
                        "{\"id\":%d,\"kind\":1}".formatted(id))
                .ok();
        assertThat(cluster.sql(nodeFor(id + 1), "SELECT count(*), max(id), count(DISTINCT id) FROM t")
                        .get("rows"))
                .hasToString("[[%1$d,%1$d,%1$d]]".formatted(id));
        assertThat(cluster.sql(nodeFor(id + 2), "SELECT n FROM kinds").get("rows"))
                .hasToString("[[%d]]".formatted(id));
        return ack.get("token").asText();
    }

    private void watchWatermarks(AtomicBoolean over) {
        List<String> stages = List.of("replicated", "durable", "view:kinds");
        long[][] highest = new long[stages.size()][PARTITIONS];
        for (int turn = 0; !over.get(); turn++) {
            JsonNode marks = cluster.send(cluster.request(nodeFor(turn), "/v1/tables/t/watermarks"))
                    .ok()
                    .get("stages");
            for (int stage = 0; stage < stages.size(); stage++) {
                for (int partition = 0; partition < PARTITIONS; partition++) {
                    JsonNode position = marks.path(stages.get(stage)).at("/positions/" + partition);
                    if (position.isNumber()) {
                        assertThat(position.asLong()).isGreaterThanOrEqualTo(highest[stage][partition]);
                        highest[stage][partition] = position.asLong();
                    }
                }
            }
        }
        assertThat(IntStream.range(0, PARTITIONS)).anyMatch(partition -> highest[0][partition] > 0);
    }

    private static int nodeFor(int turn) {
        return turn % (NODES - 1);
    }
}
