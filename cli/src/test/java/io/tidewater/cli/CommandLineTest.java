package io.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidewater.cli.TestCluster.Result;
import io.tidewater.cli.api.Http;
import io.tidewater.core.Token;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** The commands, against a cluster of real processes. */
@Timeout(600)
@ExtendWith(NodeLogs.class)
class CommandLineTest {
    @TempDir
    Path directory;

    @Test
    void writesQueriesWaitsAndKeepsRowsThroughRestarts() throws IOException {
        try (TestCluster cluster = TestCluster.start(directory, 3, Map.of())) {
            succeed(cluster, "sql", "CREATE TABLE notes (id BIGINT, note TEXT) WITH (partitions = 4)");
            String ack = succeed(cluster, "sql", "--format", "json", "INSERT INTO notes VALUES (1, 'a; b'), (2, NULL)");
            String token = Http.JSON.readTree(ack).path("token").asText();
            String select = "SELECT * FROM notes ORDER BY id";
            String rows = "id,note\n1,a; b\n2,\n";
            assertThat(succeed(cluster, "sql", "--after", token, "--format", "csv", select))
                    .isEqualTo(rows);
            assertThat(succeed(cluster, "sql", select)).contains("a; b", "NULL");
            assertThat(succeed(cluster, "wait", token, "--stage", "durable")).contains("true");
            String unnamed = Token.parse(token).inHistory(Token.NO_HISTORY).toString();
            assertThat(succeed(cluster, "token", "adopt", unnamed).strip()).isEqualTo(token);
            assertThat(succeed(cluster, "watermarks", "notes", "--format", "table"))
                    .contains("replicated", "durable");
            assertThat(succeed(cluster, "status")).contains("n3", "serving", "headroom_s", "notes");

            String durable = succeed(cluster, "watermarks", "notes", "--token", "durable")
                    .strip();
            succeed(cluster, "sql", "INSERT INTO notes VALUES (3, 'later')");
            assertThat(succeed(cluster, "sql", "--at", durable, "--format", "csv", select))
                    .isEqualTo(rows);

            Result mistake = cluster.command("sql", "SELEC 1");
            assertThat(mistake.exitCode()).isEqualTo(1);
            assertThat(mistake.err()).contains("INVALID_SQL");

            JsonNode before =
                    Http.JSON.readTree(directory.resolve("cluster.json").toFile());
            cluster.processes().wipe("n2");
            succeed(cluster, "up");
            JsonNode after =
                    Http.JSON.readTree(directory.resolve("cluster.json").toFile());
            assertThat(List.of("/store", "/nodes/0", "/nodes/2", "/nodes/1/native"))
                    .allSatisfy(part -> assertThat(after.at(part).toString())
                            .isNotEmpty()
                            .isEqualTo(before.at(part).toString()));
            assertThat(after.at("/nodes/1/pid").asLong())
                    .isNotEqualTo(before.at("/nodes/1/pid").asLong());

            succeed(cluster, "down");
            assertThat(cluster.command("status").exitCode()).isEqualTo(3);
            succeed(cluster, "up");
            assertThat(succeed(cluster, "sql", "--format", "csv", select)).isEqualTo(rows + "3,later\n");
        }
    }

    private static String succeed(TestCluster cluster, String... arguments) {
        Result result = cluster.command(arguments);
        assertThat(result.exitCode()).as(result.err()).isZero();
        return result.out();
    }
}
