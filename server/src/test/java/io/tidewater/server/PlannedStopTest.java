package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PlannedStopTest {
    private static final String COUNT = "SELECT count(*) FROM t";

    @Test
    void openCallsFinishAndNewOnesAreSentElsewhere(@TempDir Path directory) throws IOException, SQLException {
        try (InProcessCluster cluster = new InProcessCluster(directory, Map.of());
                Connection inBlock = connect(cluster);
                Connection idle = connect(cluster)) {
            cluster.createTable(0, "t (id BIGINT) WITH (partitions = 3)");
            cluster.sql(0, "INSERT INTO t VALUES (1)");
            inBlock.setAutoCommit(false);
            PostgresFixture.run(inBlock, COUNT);

            CompletableFuture<Void> stopped =
                    CompletableFuture.runAsync(() -> cluster.stopAfterClients(2), Thread.ofPlatform()::start);
            InProcessCluster.eventually(
                    () -> cluster.post(2, "/v1/sql", Map.of("sql", COUNT)).status() != 200);
            assertThat(cluster.post(2, "/v1/sql", Map.of("sql", COUNT))
                            .error(503, "UNAVAILABLE")
                            .toString())
                    .contains("stopping", "retry_after_ms", "not_written");
            assertThat(cluster.send(cluster.request(2, "/ready")).status()).isEqualTo(503);
            assertThat(catchThrowableOfType(SQLException.class, () -> PostgresFixture.run(idle, COUNT))
                            .getSQLState())
                    .isEqualTo("57P01");

            assertThat(PostgresFixture.run(inBlock, COUNT)).containsExactly("1");
            inBlock.commit();
            stopped.join();
        }
    }

    private static Connection connect(InProcessCluster cluster) throws SQLException {
        return DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:%s/tidewater?user=tidewater".formatted(cluster.port(2) + 2));
    }
}
