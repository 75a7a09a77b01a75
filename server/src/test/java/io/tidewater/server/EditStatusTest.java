package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.core.Token;
import io.tidewater.spi.log.PartitionLogs;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Status calls for statements with a producer. */
@Timeout(300)
class EditStatusTest {
    @TempDir
    private static Path directory;

    private static InProcessCluster cluster;

    /** Runs once, before a statement's sequence is taken. */
    private static volatile @Nullable Runnable beforeTaking;

    @BeforeAll
    static void start() throws IOException {
        cluster = new InProcessCluster(directory, Map.of(), new Interposer() {
            @Override
            public PartitionLogs logsForStages(PartitionLogs real) {
                return StandIn.overridden(PartitionLogs.class, real, Map.of("takeSequence", (arguments, call) -> {
                    Runnable first = (boolean) arguments[3] ? null : beforeTaking;
                    if (first == null) {
                        return call.get();
                    }
                    beforeTaking = null;
                    return CompletableFuture.runAsync(first, Thread::startVirtualThread)
                            .thenCompose(_ -> (CompletableFuture<?>) call.get());
                }));
            }
        });
    }

    @AfterEach
    void heal() {
        cluster.healStore();
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    private static JsonNode once(String sql, String producer) {
        return cluster.post(0, "/v1/sql", Map.of("sql", sql, "producer", producer, "sequence", 0))
                .ok();
    }

    private static JsonNode status(int node, String table, String producer) {
        return cluster.post(node, "/v1/tables/%s/status".formatted(table), Map.of("producer", producer, "sequence", 0))
                .ok();
    }

    private static InProcessCluster.Answer create(String sql, String producer, int generation) {
        return cluster.post(
                0, "/v1/sql", Map.of("sql", sql, "producer", producer, "sequence", 0, "generation", generation));
    }

    @Test
    void aCreateTableAsThatHasNotBegunIsFenced() {
        JsonNode status = status(1, "late", "job");
        assertThat(status.get("state").asText()).isEqualTo("not_written");

        create("CREATE TABLE late AS FROM range(3)", "job", 0).error(409, "FENCED");

        create(
                        "CREATE TABLE late AS FROM range(3)",
                        "job",
                        status.get("generation").asInt())
                .ok();
        assertThat(status(2, "late", "job").get("state").asText()).isEqualTo("written");
    }

    @Test
    void aCreateTableAsThatIsFillingItsTableIsFenced() {
        AtomicReference<JsonNode> status = new AtomicReference<>();
        beforeTaking = () -> status.set(status(1, "filling", "job"));

        create("CREATE TABLE filling AS FROM range(3)", "job", 0).error(409, "FENCED");

        assertThat(status.get().get("state").asText()).isEqualTo("not_written");
        cluster.post(2, "/v1/sql", Map.of("sql", "FROM filling")).error(404, "NOT_FOUND");
    }

    @Test
    void aRetryAfterARenameMakesNoSecondTable() {
        once("CREATE TABLE fresh AS FROM range(3)", "job");
        cluster.sql(0, "ALTER TABLE fresh RENAME TO current_one");

        assertThat(create("CREATE TABLE fresh AS FROM range(3)", "job", 0).error(400, "INVALID_REQUEST"))
                .asString()
                .contains("renamed");
        cluster.post(1, "/v1/tables/fresh/status", Map.of("producer", "job", "sequence", 0))
                .error(404, "NOT_FOUND");
        once("CREATE TABLE fresh AS FROM range(3)", "next-job");
    }

    @Test
    void anEditThatLiesInAPageIsSettledWithoutTheStore() {
        cluster.createTable(0, "paged (n BIGINT) WITH (partitions = 2)");
        cluster.sql(0, "INSERT INTO paged FROM range(20)");
        JsonNode first = once("DELETE FROM paged WHERE n = 0", "early");
        for (int sequence = 1; sequence <= 40; sequence++) {
            cluster.write(0, "paged", "producer=early&sequence=" + sequence, "{\"n\": 100}")
                    .ok();
        }
        for (int n = 1; n <= 10; n++) {
            cluster.sql(0, "DELETE FROM paged WHERE n = " + n);
        }
        once("DELETE FROM paged WHERE n = -1", "idle");

        cluster.setStoreFaults("{\"down\": true}");
        for (String producer : List.of("early", "idle")) {
            JsonNode status = status(1, "paged", producer);
            assertThat(status.get("state").asText()).isEqualTo("written");
            assertThat(status.get("level").asText()).isEqualTo("durable");
        }
        assertThat(Token.parse(status(2, "paged", "early").get("token").asText())
                        .onlyCovers())
                .isTrue();

        assertThat(status(0, "paged", "early").get("token"))
                .as("from the node that has the page")
                .isEqualTo(first.get("token"));
    }
}
