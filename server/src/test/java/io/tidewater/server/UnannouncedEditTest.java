package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.protocol.StatusRequest;
import io.tidewater.spi.log.PartitionLogs;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An edit is in the catalog, but the count that tells reads of it cannot be raised. */
class UnannouncedEditTest implements Interposer {
    private volatile boolean refusesRaises = true;

    @Override
    public PartitionLogs logsForStages(PartitionLogs real) {
        return StandIn.overridden(
                PartitionLogs.class,
                real,
                Map.of(
                        "status",
                        (arguments, call) -> refusesRaises && ((StatusRequest) arguments[0]).generation() != null
                                ? CompletableFuture.failedFuture(
                                        new TidewaterException(ErrorCode.INVALID_REQUEST, "The count stays"))
                                : call.get()));
    }

    @Test
    void anOutsideReaderGetsItOnlyOnceEveryReadWill(@TempDir Path directory) throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, Map.of(), this)) {
            String load = "/iceberg/v1/namespaces/default/tables/t";
            cluster.createTable(0, "t (n BIGINT) WITH (partitions = 1)");
            cluster.sql(0, "INSERT INTO t VALUES (1), (2)");
            assertThat(cluster.post(0, "/v1/sql", Map.of("sql", "DELETE FROM t WHERE n = 1", "timeout_ms", 120_000))
                            .text())
                    .contains("The count stays", "unknown");

            assertThat(cluster.send(cluster.request(1, load)).text()).contains("The count stays");

            refusesRaises = false;
            cluster.send(cluster.request(1, load)).ok();
            assertThat(cluster.sql(2, "FROM t").get("rows")).hasToString("[[2]]");
        }
    }
}
