package io.tidewater.server;

import static io.tidewater.server.InProcessCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;

/** What a node of the least memory takes and refuses, where one request can outgrow its share. */
class SmallNodeRequestsTest {
    private static InProcessCluster cluster;

    @BeforeAll
    static void start(@TempDir Path directory) throws IOException {
        cluster = new InProcessCluster(directory, Map.of("node.memory", "384MiB"));
        cluster.createTable(0, "notes (s TEXT) WITH (partitions = 1)");
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void aSecondLargeBlockIsRefusedUntilTheFirstHasEnded() throws Exception {
        try (Connection first = beginBlock();
                Connection second = beginBlock()) {
            copy28Megabytes(first);
            assertThatThrownBy(() -> copy28Megabytes(second)).hasFieldOrPropertyWithValue("SQLState", "53200");
            second.rollback();
            first.rollback();

            assertThat(copy28Megabytes(second)).isEqualTo(28_000);
            second.rollback();
        }
    }

    @Test
    void aValueThatTheHeapCouldNeverHoldIsTooLargeThoughAsManyBytesInShortRowsPass() {
        assertThat(cluster.write(0, "notes", "", row(30_000_000)).status()).isEqualTo(413);
        cluster.write(0, "notes", "", row(1_000).repeat(30_000)).ok();
    }

    @Test
    void aBodyThatLeavesNoBuffersToReplicateItsRowsIsTooLarge() {
        assertThat(cluster.write(0, "notes", "", (row(1_000) + " ".repeat(700)).repeat(30_000))
                        .text())
                .contains("TOO_LARGE", "not_written");
    }

    @Test
    void anInsertDoesNotWaitForTheMemoryOfItsOwnParameter() throws SQLException {
        try (Connection connection = beginBlock();
                PreparedStatement insert = connection.prepareStatement("INSERT INTO notes VALUES (?)")) {
            insert.setString(1, "x".repeat(15_000_000));
            assertThat(insert.executeUpdate()).isOne();
            connection.rollback();
            insert.setString(1, "x".repeat(20_000_000));
            assertThatThrownBy(insert::executeUpdate).hasFieldOrPropertyWithValue("SQLState", "54000");
            connection.rollback();
        }
        cluster.post(
                        0,
                        "/v1/sql",
                        Map.of("sql", "INSERT INTO notes VALUES ($1)", "params", List.of("x".repeat(15_000_000))))
                .ok();
    }

    @Test
    void followersAreRefusedByTheirBytesAndLeaveOtherRequestsTheirMemory() {
        cluster.createTable(0, "quiet (s TEXT) WITH (partitions = 1)");
        String cut = cluster.sql(0, "FROM quiet").get("cut").asText();
        List<String> params = List.of("x".repeat(400_000));
        Map<String, ?> follow = Map.of(
                "sql",
                "FROM quiet WHERE s <> $1",
                "params",
                params,
                "follow",
                "replicated",
                "since",
                cut,
                "timeout_ms",
                600_000);
        List<CompletableFuture<InProcessCluster.Answer>> followers = new ArrayList<>();
        do {
            followers.add(CompletableFuture.supplyAsync(
                    () -> cluster.post(0, "/v1/sql", follow), Thread::startVirtualThread));
            eventually(() -> followers.stream().anyMatch(CompletableFuture::isDone)
                    || cluster.metric(0, "queries_running") >= followers.size());
        } while (followers.stream().noneMatch(CompletableFuture::isDone));

        cluster.post(0, "/v1/sql", Map.of("sql", "SELECT length($1)", "params", params))
                .ok();
        cluster.sql(0, "INSERT INTO quiet VALUES ('new')");

        assertThat(followers.stream().map(CompletableFuture::join))
                .anyMatch(answer -> answer.text().contains("[[\"new\"]]"))
                .filteredOn(answer -> answer.status() != 200)
                .isNotEmpty()
                .allSatisfy(answer -> assertThat(answer.text()).contains("OVERLOADED", "retry_after_ms"));
    }

    private static String row(int length) {
        return "{\"s\":\"%s\"}\n".formatted("x".repeat(length));
    }

    private static Connection beginBlock() throws SQLException {
        Connection connection = DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:%s/tidewater?user=tidewater".formatted(cluster.port(0) + 2));
        connection.setAutoCommit(false);
        return connection;
    }

    private static long copy28Megabytes(Connection connection) throws SQLException, IOException {
        return connection
                .unwrap(PGConnection.class)
                .getCopyAPI()
                .copyIn("COPY notes FROM STDIN", new StringReader(("x".repeat(1_000) + "\n").repeat(28_000)));
    }
}
