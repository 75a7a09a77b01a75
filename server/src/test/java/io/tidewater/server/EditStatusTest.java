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
