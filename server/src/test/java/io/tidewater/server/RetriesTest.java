package io.tidewater.server;

import static io.tidewater.server.InProcessCluster.NODES;
import static io.tidewater.server.InProcessCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.client.Producer;
import io.tidewater.client.ProducerOptions;
import io.tidewater.client.Table;
import io.tidewater.client.TidewaterClient;
import io.tidewater.core.Level;
import io.tidewater.core.Outcome;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.protocol.StatusRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A batch is known by its producer and sequence, never by its content, wherever its rows have gone since. */
class RetriesTest {
    private static final String BATCH = "{\"id\":1,\"note\":\"same\"}";
    private static final int BATCHES = 5;

    private final List<JsonNode> acks = new ArrayList<>();

    @AutoClose
    private InProcessCluster cluster;

    @Test
    void equalBatchesAllCountAndRetriesNeverDoThroughTieringTrimmingRestartAndRestore(@TempDir Path directory)
            throws IOException {
        cluster = new InProcessCluster(directory, Map.of("hot.max_bytes", "8MiB", "hot.window_bytes", "0"));
        cluster.sql(0, "CREATE TABLE t (id BIGINT, note TEXT) WITH (partitions = 1)");
        cluster.sql(0, "CREATE MATERIALIZED VIEW counts AS SELECT id, count(*) AS n FROM t GROUP BY id");
        cluster.sql(0, "CREATE SEARCH INDEX notes ON t (note)");
        for (int sequence = 0; sequence < BATCHES; sequence++) {
            acks.add(write("level=replicated&producer=p&sequence=" + sequence, BATCH));
        }
        // The log now ends with a record that has no rows.
        Map<String, ?> fence = Map.of("producer", "other", "sequence", 0, "generation", 0);
        answer(() -> cluster.post(0, "/v1/tables/t/status", fence));
        assertRetriesAreDuplicates();

        await("durable");
        assertRetriesAreDuplicates();

        String filler = "{\"id\":2,\"note\":\"%s\"}".formatted("x".repeat(500_000));
        for (int sequence = 0; sequence < 12; sequence++) {
            write("level=durable&producer=filler&sequence=" + sequence, filler);
        }
        assertRetriesAreDuplicates();

        IntStream.range(0, NODES).forEach(cluster::stop);
        startAll();
        assertRetriesAreDuplicates();

        loseAllDisks(directory);
        startAll();
        assertRetriesAreDuplicates();

        acks.add(write("level=replicated&producer=p&sequence=" + BATCHES, BATCH));
        assertRetriesAreDuplicates();
    }

    @Test
    void aFenceOutlivesEveryDisk(@TempDir Path directory) throws IOException {
        cluster = new InProcessCluster(directory, Map.of());
        cluster.sql(0, "CREATE TABLE t (id BIGINT, note TEXT) WITH (partitions = 1)");
        Map<String, ?> fence = Map.of("producer", "p", "sequence", 0, "generation", 0, "level", "replicated");
        Supplier<String> level = () -> answer(() -> cluster.post(0, "/v1/tables/t/status", fence))
                .path("fence")
                .asText();
        cluster.setStoreFaults("{\"down\": true}");
        assertThat(level.get()).isEqualTo("replicated");
        cluster.setStoreFaults("{}");
        eventually(() -> level.get().equals("durable"));

        cluster.setStoreFaults("{\"down\": true}");
        loseAllDisks(directory);
        cluster.setStoreFaults("{}");
        startAll();
        assertThat(settled(() -> cluster.write(0, "t", "producer=p&sequence=0", BATCH))
                        .text())
                .contains("FENCED");
    }

    @Test
    void aCallerThatNamesNoIncarnationHearsNotWrittenOnlyBehindADurableFence(@TempDir Path directory)
            throws IOException {
        cluster = new InProcessCluster(directory, Map.of());
        cluster.sql(0, "CREATE TABLE t (id BIGINT, note TEXT) WITH (partitions = 1)");
        cluster.setStoreFaults("{\"down\": true}");
        write("producer=p&sequence=0", BATCH);

        // Until the leader has noticed the outage, it fences first, and its refusal names the new generation.
        Map<String, ?> early = Map.of("producer", "early", "sequence", 0, "timeout_ms", 1_500);
        eventually(() -> {
            JsonNode refusal = cluster.post(0, "/v1/tables/t/status", early).error(503, "UNAVAILABLE");
            assertThat(refusal.path("outcome").asText()).isEqualTo("unknown");
            assertThat(refusal.path("retry_after_ms").asLong()).isPositive();
            return refusal.path("message").asText().contains("nothing was fenced");
        });
        try (TidewaterClient client =
                cluster.client().timeout(Duration.ofSeconds(3)).build()) {
            Table table = client.table("t");
            List.of(table.status("p", 1), table.status("p", 1, 0))
                    .forEach(call -> assertThatThrownBy(call::join).hasCauseInstanceOf(TidewaterException.class));
        }
        write("producer=p&sequence=1", BATCH);
        assertThat(status(Map.of("producer", "p", "sequence", 1)).get("state").asText())
                .isEqualTo("written");
        JsonNode opened = status(Map.of("producer", "q", "sequence", Long.MAX_VALUE, "generation", 0, "holder", 7));
        JsonNode held = status(Map.of(
                "producer",
                "q",
                "sequence",
                0,
                "generation",
                1,
                "holder",
                7,
                "incarnation",
                opened.get("incarnation").asLong()));
        assertThat(held.get("fence").asText()).isEqualTo("replicated");

        cluster.setStoreFaults("{}");
        assertThat(status(Map.of("producer", "p", "sequence", 2, "generation", 0))
                        .get("fence")
                        .asText())
                .isEqualTo("durable");

        // A holder that gives up costs no seal.
        Map<String, ?> givenUp = Map.of(
                "producer",
                "q",
                "sequence",
                0,
                "generation",
                2,
                "holder",
                7,
                "level",
                "replicated",
                "incarnation",
                opened.get("incarnation").asLong());
        assertThat(status(givenUp).get("fence").asText()).isEqualTo("replicated");
    }

    @Test
    void aDurableFenceDoesNotWaitForOtherProducersRows(@TempDir Path directory) throws IOException {
        cluster = new InProcessCluster(directory, Map.of());
        cluster.sql(0, "CREATE TABLE t (id BIGINT, note TEXT) WITH (partitions = 1)");
        status(Map.of("producer", "p", "sequence", 0, "generation", 0));
        cluster.setStoreFaults("{\"down\": true}");
        write("producer=other&sequence=0", BATCH);

        // It is asked again both before and after the leader has noticed the outage.
        Map<String, ?> unfenced = Map.of("producer", "other", "sequence", 1, "timeout_ms", 1_500);
        Map<String, ?> again = Map.of("producer", "p", "sequence", 0, "generation", 0);
        assertThat(status(again).get("fence").asText()).isEqualTo("durable");
        eventually(() -> cluster.post(0, "/v1/tables/t/status", unfenced).text().contains("nothing was fenced"));
        assertThat(status(again).get("fence").asText()).isEqualTo("durable");

        status(Map.of("producer", "p", "sequence", 0, "generation", 1, "level", "replicated"));
        cluster.post(0, "/v1/tables/t/status", Map.of("producer", "p", "sequence", 0, "generation", 1))
                .error(503, "UNAVAILABLE");
    }

    @Test
    void aStatusCallThatAsksForDurableGivesNoAnswerThatLostDisksCouldUndo(@TempDir Path directory) throws IOException {
        cluster = new InProcessCluster(directory, Map.of());
        cluster.sql(0, "CREATE TABLE t (id BIGINT, note TEXT) WITH (partitions = 1)");
        LongFunction<Map<String, ?>> call = sequence ->
                Map.of("producer", "p", "sequence", sequence, "generation", 0, "level", "durable", "timeout_ms", 1_500);
        cluster.setStoreFaults("{\"down\": true}");
        write("producer=p&sequence=0", BATCH);
        List<String> outcomes = LongStream.of(0, 1)
                .mapToObj(sequence -> cluster.post(0, "/v1/tables/t/status", call.apply(sequence)))
                .map(answer -> answer.error(503, "UNAVAILABLE").path("outcome").asText())
                .toList();
        assertThat(outcomes).containsExactly("written", "unknown");

        cluster.setStoreFaults("{}");
        assertThat(status(call.apply(1)).get("fence").asText()).isEqualTo("durable");
        write("producer=p&sequence=1&generation=1", BATCH);
        try (TidewaterClient client = cluster.client().build()) {
            assertThat(client.table("t").status("p", 1, Level.DURABLE).join().level())
                    .isEqualTo(Level.DURABLE);
        }
    }

    @Test
    void aStatusCallThatFailsNeverSaysNotWritten(@TempDir Path directory) throws IOException {
        cluster = new InProcessCluster(directory, Map.of());
        cluster.sql(0, "CREATE TABLE t (id BIGINT, note TEXT) WITH (partitions = 1)");
        write("producer=p&sequence=0", BATCH);
        int implausible = Integer.MAX_VALUE - 1;
        Map<String, ?> call = Map.of("producer", "p", "sequence", 0, "generation", implausible);

        JsonNode refusal =
                settled(() -> cluster.post(0, "/v1/tables/t/status", call)).error(400, "INVALID_REQUEST");

        assertThat(refusal.get("outcome").asText()).isEqualTo("unknown");
        try (TidewaterClient client = cluster.client().build()) {
            assertThatThrownBy(client.table("t").status("p", 0, implausible)::join)
                    .extracting(failure ->
                            TidewaterException.from(failure).problem().outcome())
                    .isEqualTo(Outcome.UNKNOWN);
        }
    }

    @Test
    void anAttemptThatNamesItsIncarnationStaysFencedThoughARestoreLosesTheFence(@TempDir Path directory)
            throws IOException {
        cluster = new InProcessCluster(directory, Map.of());
        cluster.sql(0, "CREATE TABLE t (id BIGINT, note TEXT) WITH (partitions = 1)");
        try (TidewaterClient client = cluster.client().build();
                Producer survivor =
                        client.table("t").producer(ProducerOptions.named("java").level(Level.DURABLE))) {
            survivor.add(0L, "before").join();
            cluster.setStoreFaults("{\"down\": true}");
            JsonNode opened = status(Map.of("producer", "p", "sequence", Long.MAX_VALUE, "generation", 0, "holder", 7));
            long incarnation = opened.get("incarnation").asLong();
            JsonNode settled = status(
                    Map.of("producer", "p", "sequence", 0, "generation", 1, "holder", 7, "incarnation", incarnation));
            assertThat(settled.get("state").asText()).isEqualTo("not_written");
            assertThat(settled.get("held").asBoolean()).isTrue();
            status(Map.of("producer", "plain", "sequence", 0, "generation", 0, "level", "replicated"));

            loseAllDisks(directory);
            cluster.setStoreFaults("{}");
            startAll();

            String late = "producer=p&sequence=0&generation=1&incarnation=" + incarnation;
            settled(() -> cluster.write(0, "t", late, BATCH)).error(409, "FENCED");
            survivor.add(2L, "after").join();
            limitALateAttemptThatNamesNoIncarnationPassesALostFence();
        }
    }

    /** Its status call settled for a replicated fence, and the restored cluster cannot tell it from the producer's first. */
    private void limitALateAttemptThatNamesNoIncarnationPassesALostFence() {
        InProcessCluster.Answer late = settled(() -> cluster.write(0, "t", "producer=plain&sequence=0", BATCH));
        assertThatThrownBy(() -> late.error(409, "FENCED")).isInstanceOf(AssertionError.class);
    }

    @Test
    void aJavaCallerHearsOfAnyBatchUnderGenerationZeroAndReadsAtNoCoveringToken(@TempDir Path directory)
            throws IOException {
        cluster = new InProcessCluster(directory, Map.of());
        cluster.sql(0, "CREATE TABLE t (id BIGINT, note TEXT) WITH (partitions = 1)");
        try (TidewaterClient client = cluster.client().build();
                Producer producer = client.table("t").producer("java")) {
            var ack = producer.add(0L, "first").join();

            assertThat(client.table("t").status("java", 0, 0).join().token()).isEqualTo(ack.token());
            assertThat(client.table("t").status("java", 1, 0).join().written()).isFalse();
            assertThat(client.table("t")
                            .status("java", StatusRequest.LATEST_SEQUENCE)
                            .join()
                            .token())
                    .isEqualTo(ack.token());
            assertThat(client.table("t")
                            .status("new", StatusRequest.LATEST_SEQUENCE)
                            .join()
                            .generation())
                    .isZero();
            assertThat(producer.add(1L, "not fenced").join().duplicate()).isFalse();

            List<String> covering = List.of(ack.token().asCovering().toString());
            cluster.post(0, "/v1/sql", Map.of("sql", "FROM t", "after", covering))
                    .ok();
            cluster.post(0, "/v1/sql", Map.of("sql", "FROM t", "at", covering)).error(400, "INVALID_TOKEN");
        }
    }

    @Test
    void mirroredRowsNeverPassForARetryAfterColumnsSwapNames(@TempDir Path directory) throws IOException {
        cluster = new InProcessCluster(directory, Map.of());
        cluster.sql(0, "CREATE TABLE t (a BIGINT, b BIGINT) WITH (partitions = 1)");
        write("producer=http&sequence=0", "{\"a\":2,\"b\":3}");
        for (String rename : List.of("a TO x", "b TO a", "x TO b")) {
            cluster.sql(0, "ALTER TABLE t RENAME COLUMN " + rename);
        }
        try (TidewaterClient client = cluster.client().build();
                Producer producer = client.table("t").producer("java")) {
            producer.send(new BatchBuilder(client.table("t").schema().columns())
                    .addRow(3L, 2L)
                    .build());
        }

        Map.of("http", "unknown", "java", "not_written").forEach((producer, outcome) -> {
            String query = "generation=1&sequence=0&producer=" + producer;
            assertThat(write(query, "{\"a\":2,\"b\":3}").get("duplicate").asBoolean())
                    .isTrue();
            JsonNode refusal = settled(() -> cluster.write(0, "t", query, "{\"a\":3,\"b\":2}"))
                    .error(409, "SEQUENCE_REUSED");
            assertThat(refusal.get("outcome").asText()).isEqualTo(outcome);
        });
    }

    private JsonNode status(Map<String, ?> request) {
        return answer(() -> cluster.post(0, "/v1/tables/t/status", request));
    }

    private void loseAllDisks(Path directory) throws IOException {
        IntStream.range(0, NODES).forEach(cluster::stop);
        for (int node = 1; node <= NODES; node++) {
            Files.move(directory.resolve("n" + node), directory.resolve("lost" + node));
        }
    }

    private void assertRetriesAreDuplicates() {
        for (int sequence = 0; sequence < acks.size(); sequence++) {
            JsonNode retry = write("level=replicated&producer=p&sequence=" + sequence, BATCH);
            assertThat(retry.get("duplicate").asBoolean()).isTrue();
            assertThat(retry.get("position")).isEqualTo(acks.get(sequence).get("position"));
        }
        await("view:counts");
        await("index:notes");
        for (String sql : List.of(
                "SELECT count(*) FROM t WHERE id = 1",
                "SELECT n FROM counts WHERE id = 1",
                "SELECT count(*) FROM t WHERE matches(note, 'same')")) {
            JsonNode result = answer(() -> cluster.post(1, "/v1/sql", Map.of("sql", sql)));
            assertThat(result.get("rows")).as(sql).hasToString("[[" + acks.size() + "]]");
        }
    }

    private void startAll() {
        IntStream.range(0, NODES).forEach(cluster::start);
        IntStream.range(0, NODES).forEach(cluster::awaitServing);
    }

    private JsonNode write(String query, String rows) {
        return answer(() -> cluster.write(0, "t", query, rows));
    }

    private void await(String stage) {
        List<String> tokens = List.of(acks.getLast().get("token").asText());
        answer(() -> cluster.post(2, "/v1/wait", Map.of("tokens", tokens, "stage", stage)));
    }

    private static JsonNode answer(Supplier<InProcessCluster.Answer> request) {
        return settled(request).ok();
    }

    /** Repeats a request for as long as the answer says to. */
    private static InProcessCluster.Answer settled(Supplier<InProcessCluster.Answer> request) {
        AtomicReference<InProcessCluster.Answer> last = new AtomicReference<>();
        eventually(() -> {
            last.set(request.get());
            return !List.of(429, 503, 504).contains(last.get().status());
        });
        return last.get();
    }
}
