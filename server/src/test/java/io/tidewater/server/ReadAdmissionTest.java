package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.client.Query;
import io.tidewater.client.QueryResult;
import io.tidewater.client.TidewaterClient;
import io.tidewater.server.InProcessCluster.Answer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReadAdmissionTest {
    private static final String TABLE =
            "(id BIGINT, ts TIMESTAMP, wh BIGINT) WITH (partitions = 6, key = 'id', time = 'ts')";
    private static final String ROWS =
            "INSERT INTO t SELECT i % 1000, TIMESTAMP '2026-01-01', i FROM range(20000) r(i)";

    @TempDir
    private Path directory;

    @Test
    void aQueryIsLongByWhatItsStartTimeLeavesToReadUnlessItHasFoundItsValuesQuickly() throws IOException {
        Map<String, String> settings =
                Map.of("query.long_bytes", "100KiB", "query.long_concurrency", "1", "query.short_time", "1h");
        try (InProcessCluster cluster = new InProcessCluster(directory, settings);
                TidewaterClient client = cluster.client().build()) {
            fill(client);
            String scan = "EXPLAIN SELECT median(wh) FROM t WHERE ";

            assertThat(cluster.sql(0, scan + "ts >= '2020-01-01'").toString()).contains("as a long query");
            assertThat(cluster.sql(0, scan + "ts >= '2020-01-01' AND id = 1").toString())
                    .contains("as a short query");
            InProcessCluster.eventually(
                    () -> cluster.sql(0, scan + "ts >= '2026-06-01'").toString().contains("as a short query"));

            // The parameter keeps batches from taking it.
            String panel = "SELECT median(id) + $1::BIGINT FROM t WHERE wh = 7 AND ts >= '2020-01-01'";
            Map<String, ?> explained = Map.of("sql", "EXPLAIN " + panel, "params", List.of(1));
            assertThat(cluster.post(0, "/v1/sql", explained).text()).contains("as a long query");
            send(cluster, panel, 1).join().ok();
            CompletableFuture<Answer> endless =
                    send(cluster, "SELECT sum(i + wh) FROM t, range($1::BIGINT) r(i)", 1L << 50);
            String running = "SELECT query_id FROM system.queries WHERE state = 'running' AND sql LIKE 'SELECT sum%'";
            InProcessCluster.eventually(
                    () -> !cluster.sql(1, running).get("rows").isEmpty());
            assertThat(send(cluster, panel, 1).join().ok().get("rows").toString())
                    .contains("8");
            assertThat(endless).isNotDone();
            cluster.sql(
                    1,
                    "CANCEL QUERY '%s'"
                            .formatted(cluster.sql(1, running)
                                    .get("rows")
                                    .get(0)
                                    .get(0)
                                    .asText()));
            endless.join();
        }
    }

    @Test
    void hotRowsFromBeforeItsStartTimeDoNotMakeAQueryLong() throws IOException {
        Map<String, String> settings = Map.of("query.long_bytes", "100KiB", "seal.interval", "1h");
        try (InProcessCluster cluster = new InProcessCluster(directory, settings);
                TidewaterClient client = cluster.client().build()) {
            fill(client);
            String scan = "EXPLAIN SELECT median(wh) FROM t WHERE ts >= '2026-06-01'";
            InProcessCluster.eventually(() -> cluster.sql(0, scan).toString().contains("as a short query"));

            client.query(ROWS);

            assertThat(cluster.sql(0, scan).toString()).contains("as a short query");
        }
    }

    @Test
    void aKnownStatementWaitsAndIsRefusedBeforeItIsPlanned() throws IOException {
        Map<String, String> settings =
                Map.of("query.short_concurrency", "1", "query.queue_length", "1", "query.short_time", "1h");
        try (InProcessCluster cluster = new InProcessCluster(directory, settings);
                TidewaterClient client = cluster.client().build()) {
            fill(client);
            String sql = "SELECT sum(i + wh) FROM t, range($1::BIGINT) r(i) WHERE id = 1";
            cluster.post(0, "/v1/sql", Map.of("sql", sql, "params", List.of(1))).ok();
            CompletableFuture<Answer> endless = send(cluster, sql, 1L << 50);
            String running = "SELECT query_id FROM system.queries WHERE state = 'running' AND sql LIKE 'SELECT sum%'";
            InProcessCluster.eventually(
                    () -> !cluster.sql(1, running).get("rows").isEmpty());
            CompletableFuture<Answer> waiting = send(cluster, sql, 1);
            InProcessCluster.eventually(() -> cluster.metric(0, "queries_waiting") == 1);
            long begun = cluster.metric(0, "queries_total");

            send(cluster, sql, 1).join().error(429, "OVERLOADED");

            assertThat(cluster.metric(0, "queries_total")).isEqualTo(begun);
            String id = cluster.sql(1, running).get("rows").get(0).get(0).asText();
            cluster.sql(1, "CANCEL QUERY '%s'".formatted(id));
            assertThat(endless.join().text()).contains("cancelled");
            assertThat(waiting.join().ok().get("rows").toString()).contains("190020");
        }
    }

    /** The parentheses keep mirrors from taking the statement. */
    @Test
    void aCrowdOfLookupsGetsExactAnswersThroughARestartThatLosesTheCache() throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, Map.of("node.cores", "1"));
                TidewaterClient client = cluster.client().build()) {
            fill(client);
            InProcessCluster.eventually(() -> {
                askCrowd(client);
                return cluster.metric(0, "trip_reads_total") > 1_000;
            });
            CompletableFuture<Void> restarted = CompletableFuture.runAsync(() -> {
                cluster.stop(2);
                dropCache("n3");
                cluster.start(2);
                cluster.awaitServing(2);
            });
            do {
                askCrowd(client);
            } while (!restarted.isDone());
            restarted.join();
            long before = cluster.metric(0, "trip_reads_total");

            InProcessCluster.eventually(() -> {
                askCrowd(client);
                return cluster.metric(0, "trip_reads_total") > before + 1_000;
            });
        }
    }

    private void dropCache(String node) {
        try {
            PathUtils.deleteDirectory(directory.resolve(node).resolve("cache").toRealPath());
        } catch (IOException e) {
            throw new IllegalStateException(e);
        }
    }

    private static void askCrowd(TidewaterClient client) {
        List<CompletableFuture<QueryResult>> answers = new ArrayList<>();
        IntStream.range(0, 300)
                .forEach(id -> answers.add(
                        client.queryAsync(Query.of("(SELECT count(*), min(wh) FROM t WHERE id = $1)", id))));
        for (int id = 0; id < answers.size(); id++) {
            assertThat(answers.get(id).join().toList())
                    .map(row -> List.of(row.get(0), row.get(1)))
                    .containsExactly(List.of(20L, (long) id));
        }
    }

    private static void fill(TidewaterClient client) {
        client.query("CREATE TABLE t " + TABLE);
        client.whenReached(
                        "durable",
                        List.of(client.query(ROWS).write().orElseThrow().token()))
                .join();
    }

    private static CompletableFuture<Answer> send(InProcessCluster cluster, String sql, long count) {
        return CompletableFuture.supplyAsync(
                () -> cluster.post(0, "/v1/sql", Map.of("sql", sql, "params", List.of(count))),
                Thread::startVirtualThread);
    }
}
