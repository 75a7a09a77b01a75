package io.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tidewater.bench.Demo;
import io.tidewater.bench.workload.Target;
import io.tidewater.client.Producer;
import io.tidewater.client.ProducerOptions;
import io.tidewater.client.Query;
import io.tidewater.client.Row;
import io.tidewater.client.Table;
import io.tidewater.client.TidewaterClient;
import io.tidewater.client.TokenSet;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Level;
import io.tidewater.core.TidewaterException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** The Java client, the load generator and the demo, on nodes that are real processes. */
@Timeout(300)
@ExtendWith(NodeLogs.class)
class MainJobTest {
    @AutoClose
    private TestCluster cluster;

    @AutoClose
    private TidewaterClient client;

    @BeforeEach
    void start(@TempDir Path directory) {
        cluster = TestCluster.start(directory, 3, Map.of());
        client = TidewaterClient.builder(cluster.nativeAddresses()).build();
    }

    @Test
    void everyAnswerIsRightThroughTheLossOfANodeAndOneStrayRowVoidsARun() throws Exception {
        CompletableFuture<TestCluster.Result> burst = bench("halyard-burst", "--seed", "1", "--seconds", "8");
        awaitRows("sensor_readings");
        cluster.processes().kill(List.of("n2"));

        JsonNode figures = lastLineOf(burst.join(), 0);
        assertThat(figures.get("wrong_answers").asLong()).isZero();
        assertThat(figures.get("write_to_answer_count").asLong()).isPositive();
        assertThat(figures.get("rows_per_cpu_second").asLong()).isPositive();
        assertThat(figures.get("rows").asLong())
                .isEqualTo(count("sensor_readings") + count("meter_readings") + count("fault_notes"));

        long before = count("meter_readings");
        CompletableFuture<TestCluster.Result> spoiled = bench("small", "--seed", "2", "--seconds", "8");
        awaitRows("meter_readings_2");
        client.query("INSERT INTO meter_readings_2 (meter_id, ts) VALUES (1, '2027-01-01')");

        assertThat(lastLineOf(spoiled.join(), 1).get("wrong_answers").asLong()).isPositive();
        assertThat(count("meter_readings")).as("the earlier run's table").isEqualTo(before);
    }

    @Test
    void acceptedRowsArriveOnceAndInOrderThroughAPauseAndAKill() {
        client.query("CREATE TABLE t (producer INTEGER, n INTEGER) WITH (partitions = 6)");
        Table table = client.table("t");
        List<Producer> producers = IntStream.range(0, 12)
                .mapToObj(index -> table.producer(
                        ProducerOptions.named("p" + index).level(Level.ACCEPTED).batchBytes(200)))
                .toList();

        add(producers, 0, 2_000);
        cluster.processes().pause("n1");
        add(producers, 2_000, 4_000);
        producers.forEach(producer -> producer.flush().join());
        cluster.processes().resume("n1");
        add(producers, 4_000, 6_000);
        cluster.processes().kill(List.of("n2"));
        add(producers, 6_000, 8_000);
        TokenSet written = new TokenSet();
        producers.forEach(producer -> written.add(producer.flush().join(), Level.REPLICATED));

        Row totals = client.query(Query.of("""
                                SELECT count(*), count(*) FILTER (n <> place) FROM (
                                  SELECT n, row_number() OVER (PARTITION BY producer ORDER BY _position) - 1 AS place FROM t)""").after(written.token())).toList().getFirst();
        assertThat(totals.values()).containsExactly(12L * 8_000, 0L);
    }

    @Test
    void theDemoFollowsAWriteAndFindsEveryAnswerRight() throws InterruptedException {
        StringWriter story = new StringWriter();

        int exitCode =
                new Demo(new Target(cluster.nativeAddresses(), null, false, null, null), new PrintWriter(story)).run();

        assertThat(story.toString()).containsSubsequence("accepted", "replicated", "durable", "1250", "matched");
        assertThat(exitCode).as(story.toString()).isZero();
    }

    @Test
    void frequentReadsAreRightOverEveryInterface() throws IOException {
        TestCluster.Result result = cluster.command(
                "bench-reads native literal http postgres postgres_unnamed postgres_simple --read lookup,view --producers 3 --readers 6 --warmup 0 --seconds 1"
                        .split(" "));

        assertThat(lastLineOf(result, 0).get("per_s").asLong()).isPositive();
        assertThat(result.out().lines()).hasSize(12);
    }

    private CompletableFuture<TestCluster.Result> bench(String... arguments) {
        String[] command = Stream.concat(Stream.of("bench", "--scale", "0.004"), Stream.of(arguments))
                .toArray(String[]::new);
        return CompletableFuture.supplyAsync(() -> cluster.command(command), task -> new Thread(task).start());
    }

    private static JsonNode lastLineOf(TestCluster.Result result, int exitCode) throws IOException {
        assertThat(result.exitCode()).as(result.toString()).isEqualTo(exitCode);
        return new ObjectMapper().readTree(result.out().lines().toList().getLast());
    }

    private void awaitRows(String table) throws InterruptedException {
        while (count(table) == 0) {
            Thread.sleep(100);
        }
    }

    private long count(String table) {
        try {
            return client.query("SELECT count(*) FROM " + table)
                    .toList()
                    .getFirst()
                    .getLong(0);
        } catch (TidewaterException e) {
            assertThat(e.code()).isEqualTo(ErrorCode.NOT_FOUND);
            return 0;
        }
    }

    private static void add(List<Producer> producers, int from, int to) {
        for (int n = from; n < to; n++) {
            for (int index = 0; index < producers.size(); index++) {
                producers.get(index).add(index, n);
            }
        }
    }
}
