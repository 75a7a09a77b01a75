package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.core.Token;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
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

    @BeforeAll
    static void start() throws IOException {
        cluster = new InProcessCluster(directory, Map.of());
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

    private static InProcessCluster.Answer askForFirst(String table) {
        return cluster.post(1, "/v1/tables/" + table + "/status", Map.of("producer", "job", "sequence", 0));
    }

    @Test
    void aStatusForANameThatNoTableHasSettlesNothing() {
        cluster.createTable(0, "away (n BIGINT) WITH (partitions = 1)");
        cluster.sql(1, "ALTER TABLE away RENAME TO away_old");
        askForFirst("away").error(404, "NOT_FOUND");

        once("CREATE TABLE public.purged AS FROM range(3)", "job");
        askForFirst("public.purged").error(404, "NOT_FOUND");
        cluster.sql(1, "DROP TABLE purged PURGE");
        askForFirst("purged").error(404, "NOT_FOUND");
    }

    /** No log can fence it yet. Once one can, the status is {@code not_written} and the statement gets FENCED. */
    @Test
    void expectedFailureAStatusSettlesACreateTableAsThatHasNotBegun() {
        askForFirst("late").error(404, "NOT_FOUND");
        create("CREATE TABLE late AS FROM range(3)", "job", 0).ok();
    }

    /** The call fences only the table that has the name. The statement should get FENCED. */
    @Test
    void expectedFailureAStatusForAnOlderTableFencesACreateTableAs() {
        cluster.createTable(0, "older (n BIGINT) WITH (partitions = 1)");
        assertThat(status(1, "older", "job").get("state").asText()).isEqualTo("not_written");
        cluster.sql(0, "DROP TABLE older");
        create("CREATE TABLE older AS FROM range(3)", "job", 0).ok();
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
