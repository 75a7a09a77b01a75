package io.tidewater.server;

import static io.tidewater.server.InProcessCluster.NODES;
import static io.tidewater.server.InProcessCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nodes that go on running, with rows in their logs and their memory, while the voters lose their disks. */
class SurvivorsTest {
    private static final int ALL = 5;
    private static final int PRODUCERS = 20;
    private static final String COUNTS =
            "SELECT count(*), count(DISTINCT id), (SELECT sum(n) FROM counts), (SELECT count(*) FROM t WHERE matches(note, 'word')) FROM t";

    @TempDir
    Path directory;

    @Test
    void nothingThatWasDiscardedGetsIntoTheRestoredCluster() throws IOException {
        try (InProcessCluster cluster =
                new InProcessCluster(directory, Map.of("seal.interval", "1h"), Interposer.NONE, ALL)) {
            cluster.sql(0, "CREATE TABLE t (id BIGINT, note TEXT) WITH (partitions = 5)");
            cluster.sql(0, "CREATE MATERIALIZED VIEW counts AS SELECT note, count(*) AS n FROM t GROUP BY note");
            cluster.sql(0, "CREATE SEARCH INDEX words ON t (note)");
            cluster.post(0, "/v1/wait", Map.of("tokens", write(cluster, 0), "stage", "durable", "timeout_ms", 120_000))
                    .ok();
            cluster.setStoreFaults("{\"down\": true}");
            List<String> atRisk = write(cluster, 1);
            IntStream.range(NODES, ALL).forEach(node -> assertCounts(cluster, node, 2 * PRODUCERS));

            for (int voter = 0; voter < NODES; voter++) {
                cluster.stop(voter);
                Files.move(directory.resolve("n" + (voter + 1)), directory.resolve("lost" + voter));
            }
            cluster.setStoreFaults("{}");
            IntStream.range(0, NODES).forEach(cluster::start);
            cluster.discardLogs(0);

            eventually(() -> cluster.sql(0, "FROM system.nodes").get("rows").size() == ALL);
            // The survivors may have made some of their rows durable before the operator's word.
            List<Integer> kept = honoured(cluster, 0, atRisk);
            for (int node = 0; node < ALL; node++) {
                cluster.awaitServing(node);
                assertThat(honoured(cluster, node, atRisk)).isEqualTo(kept);
                assertCounts(cluster, node, PRODUCERS + kept.size());
            }
            cluster.post(0, "/v1/wait", Map.of("tokens", write(cluster, 1), "stage", "durable", "timeout_ms", 120_000))
                    .ok();
            IntStream.range(0, ALL).forEach(node -> assertCounts(cluster, node, 2 * PRODUCERS));
        }
    }

    /** The restore needs this node as its third, so it cannot end before the node has started afresh. */
    @Test
    void aSurvivorAnswersTheOperatorBeforeItStartsAfresh() throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, Map.of(), Interposer.NONE, NODES + 1)) {
            cluster.sql(0, "CREATE TABLE t (id BIGINT, note TEXT) WITH (partitions = 4)");
            cluster.post(0, "/v1/wait", Map.of("tokens", write(cluster, 0), "stage", "durable", "timeout_ms", 120_000))
                    .ok();
            for (int voter = 0; voter < NODES; voter++) {
                cluster.stop(voter);
                Files.move(directory.resolve("n" + (voter + 1)), directory.resolve("lost" + voter));
            }
            cluster.start(0);
            cluster.start(1);
            cluster.start(2, Map.of("node.roles", "controller"));

            cluster.discardLogs(NODES);

            eventually(() -> cluster.sql(0, "FROM system.nodes WHERE caught_up")
                            .get("rows")
                            .size()
                    == NODES + 1);
            assertThat(cluster.sql(0, "FROM t").get("rows")).hasSize(PRODUCERS);
        }
    }

    private static List<String> write(InProcessCluster cluster, int sequence) {
        return IntStream.range(0, PRODUCERS)
                .mapToObj(producer -> cluster.write(
                                0,
                                "t",
                                "producer=p%d&sequence=%d".formatted(producer, sequence),
                                "{\"id\": %d, \"note\": \"word\"}".formatted(sequence * PRODUCERS + producer))
                        .ok()
                        .get("token")
                        .asText())
                .toList();
    }

    /** The producers whose tokens a node takes. It must have their rows, and call the others lost. */
    private static List<Integer> honoured(InProcessCluster cluster, int node, List<String> tokens) {
        List<Integer> producers = new ArrayList<>();
        for (int producer = 0; producer < PRODUCERS; producer++) {
            String sql = "SELECT count(*) FROM t WHERE id = " + (PRODUCERS + producer);
            InProcessCluster.Answer answer =
                    cluster.post(node, "/v1/sql", Map.of("sql", sql, "after", List.of(tokens.get(producer))));
            if (answer.status() == 200) {
                assertThat(answer.json().get("rows")).hasToString("[[1]]");
                producers.add(producer);
            } else {
                answer.error(410, "POSITION_LOST");
            }
        }
        return producers;
    }

    private static void assertCounts(InProcessCluster cluster, int node, int rows) {
        assertThat(cluster.sql(node, COUNTS).get("rows")).hasToString("[[%d,%<d,%<d,%<d]]".formatted(rows));
    }
}
