package io.tidewater.server;

import static io.tidewater.server.InProcessCluster.eventually;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a node does before it takes its duties again. */
class RestartTest {
    @TempDir
    private Path directory;

    @Test
    void aColdNodeIsHealthyButNotReadyAndCopiesItsMirrorBeforeItOwnsIt() throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, Map.of())) {
            cluster.createTable(0, "t (k INTEGER) WITH (partitions = 6, key = 'k')");
            cluster.write(0, "t", "", "{\"k\":1}").ok();
            eventually(() -> count(cluster, 0) == 1 && owners(cluster).findAny().isPresent());
            int owner = owners(cluster).findAny().orElseThrow();
            String row = "SELECT caught_up, warm, duty, leaders FROM system.nodes WHERE node_id = 'n%d'"
                    .formatted(owner + 1);

            cluster.stop(owner);
            cluster.start(owner, Map.of("node.warm_up", "always"));
            cluster.awaitServing(owner);
            eventually(() -> cluster.sql(owner, row).at("/rows/0/0").asBoolean());
            assertThat(cluster.sql(owner, row).get("rows")).hasToString("[[true,false,\"standby\",0]]");
            assertThat(isReady(cluster, owner)).isFalse();

            cluster.stop(owner);
            assertThat(directory.resolve("n" + (owner + 1)).resolve("warm-up")).doesNotExist();
            int other = (owner + 1) % InProcessCluster.NODES;
            long mirrored = cluster.metric(other, "short_reads_total");
            eventually(() -> count(cluster, other) == 1 && cluster.metric(other, "short_reads_total") > mirrored);
            cluster.start(owner, Map.of("node.warm_up", "if_busy"));
            eventually(() -> isReady(cluster, owner));
            assertThat(cluster.metric(owner, "mirror_copies_total")).isOne();

            cluster.write(other, "t", "", "{\"k\":1}").ok();
            assertThat(count(cluster, owner)).isEqualTo(2);
            assertThat(cluster.metric(owner, "mirror_scans_total")).isZero();
            eventually(() -> cluster.metric(other, "peer_answer_micros") > 0);
        }
    }

    /** Nothing else runs a statement for an empty table. */
    @Test
    void aNodeThatSkipsItsWarmUpIsReadyOnlyOnceItsEngineHasAnswered() throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, Map.of())) {
            restartWithoutWarmUp(cluster);

            assertThat(cluster.metric(2, "engine_statements_total")).isPositive();
        }
    }

    /** Its clients' first reads then load and run all of that code cold, which takes a starved node longer than their timeout. */
    @Test
    void expectedFailureANodeThatSkipsItsWarmUpIsReadyBeforeItHasRunAnyRead() throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, Map.of())) {
            restartWithoutWarmUp(cluster);

            assertThat(cluster.metric(2, "queries_total")).isZero();
            assertThat(count(cluster, 2)).isZero();
            assertThat(cluster.metric(2, "queries_total")).isPositive();
        }
    }

    @Test
    void aNodeThatIsLeavingIsNotReady() throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, Map.of(), Interposer.NONE, 4)) {
            eventually(() -> isReady(cluster, 3));

            cluster.post(0, "/v1/cluster/drain", Map.of("node", "n4")).ok();

            eventually(() -> !isReady(cluster, 3));
        }
    }

    /** The load throws at any statement or write that the product refuses. */
    @Test
    void thePracticeLoadRunsAndLeavesNothing() throws IOException {
        WarmUpCluster.warmUp(directory.resolve("practice"), Duration.ofSeconds(4));

        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void aViewGoesOnAfterAllNodesRestartWhileTheStoreIsDown() throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, Map.of("view.save_interval", "100ms"))) {
            cluster.createTable(0, "t (k INTEGER) WITH (partitions = 6)");
            cluster.sql(0, "CREATE MATERIALIZED VIEW v AS SELECT k, count(*) AS n FROM t GROUP BY 1");
            cluster.write(0, "t", "level=durable", "{\"k\":1}").ok();
            eventually(() -> hasCopyThatNamesAPiece(directory.resolve("n1").resolve("manifests")));
            cluster.setStoreFaults("{\"down\": true}");
            cluster.write(0, "t", "", "{\"k\":1}").ok();

            IntStream.range(0, InProcessCluster.NODES).parallel().forEach(cluster::stop);
            WarmUpCluster.erase(directory.resolve("n2").resolve("manifests"));
            IntStream.range(0, InProcessCluster.NODES).forEach(cluster::start);
            ColdStarts.trustDisks(cluster);
            cluster.write(0, "t", "", "{\"k\":1}").ok();

            String cut =
                    cluster.sql(0, "SELECT * FROM t WHERE false").get("cut").asText();
            cluster.post(0, "/v1/wait", Map.of("tokens", List.of(cut), "stage", "view:v", "timeout_ms", 30_000))
                    .ok();
            assertThat(cluster.sql(0, "SELECT k, n FROM v").get("rows")).hasToString("[[1,3]]");
        }
    }

    /** A node saves a table's version less often than a manifest, so after a crash its disk has an older one, or none. */
    @Test
    void aViewGoesOnFromACopyThatIsNewerThanTheSavedCatalog() throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, Map.of("view.save_interval", "100ms"))) {
            cluster.createTable(0, "t (k INTEGER) WITH (partitions = 6)");
            cluster.sql(0, "CREATE MATERIALIZED VIEW v AS SELECT k, count(*) AS n FROM t GROUP BY 1");
            cluster.write(0, "t", "level=durable", "{\"k\":1}").ok();
            eventually(() -> hasCopyThatNamesAPiece(directory.resolve("n1").resolve("manifests")));
            cluster.setStoreFaults("{\"down\": true}");

            IntStream.range(0, InProcessCluster.NODES).parallel().forEach(cluster::stop);
            for (int node = 0; node < InProcessCluster.NODES; node++) {
                WarmUpCluster.erase(directory.resolve("n" + (node + 1)).resolve("catalog"));
                cluster.start(node);
            }
            ColdStarts.trustDisks(cluster);
            String token =
                    cluster.write(0, "t", "", "{\"k\":1}").ok().get("token").asText();

            cluster.post(0, "/v1/wait", Map.of("tokens", List.of(token), "stage", "view:v", "timeout_ms", 15_000))
                    .ok();
            cluster.setStoreFaults("{}");
            assertThat(cluster.sql(0, "SELECT k, n FROM v").get("rows")).hasToString("[[1,2]]");
        }
    }

    private static void restartWithoutWarmUp(InProcessCluster cluster) {
        cluster.createTable(0, "t (k INTEGER) WITH (partitions = 3)");
        cluster.stop(2);
        cluster.start(2, Map.of("node.warm_up", "if_busy"));
        eventually(() -> isReady(cluster, 2));
    }

    private static boolean hasCopyThatNamesAPiece(Path folder) {
        try (Stream<Path> files = Files.list(folder)) {
            Optional<Path> copy = files.filter(file -> !file.endsWith("next")).findAny();
            return copy.isPresent() && Files.readString(copy.get(), ISO_8859_1).contains(".piece");
        } catch (IOException _) {
            return false;
        }
    }

    private static IntStream owners(InProcessCluster cluster) {
        return IntStream.range(0, InProcessCluster.NODES)
                .filter(node -> cluster.metric(node, "mirror_scans_total") > 0);
    }

    private static long count(InProcessCluster cluster, int node) {
        return cluster.sql(node, "SELECT count(*) FROM t WHERE k = 1")
                .at("/rows/0/0")
                .asLong();
    }

    private static boolean isReady(InProcessCluster cluster, int node) {
        return cluster.send(cluster.request(node, "/ready")).status() == 200;
    }
}
