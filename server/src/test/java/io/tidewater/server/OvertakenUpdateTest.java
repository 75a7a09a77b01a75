package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.spi.lake.Catalog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A column is dropped after an UPDATE has looked its table up, and before it has planned its rows. */
class OvertakenUpdateTest implements Interposer {
    private final AtomicReference<Runnable> meanwhile = new AtomicReference<>(() -> {});

    @Override
    public Catalog catalogForQueries(Catalog real) {
        return StandIn.overridden(Catalog.class, real, Map.of("isStoreDown", (_, call) -> {
            if (StackWalker.getInstance()
                    .walk(frames ->
                            frames.anyMatch(frame -> frame.getMethodName().equals("attemptOnce")))) {
                meanwhile.getAndSet(() -> {}).run();
            }
            return call.get();
        }));
    }

    @Test
    void itIsNotBlamedForAColumnThatItDoesNotName(@TempDir Path directory) throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory, Map.of(), this)) {
            Map<String, Object> update = Map.of("sql", "UPDATE t SET n = n + 1", "timeout_ms", 120_000);
            cluster.createTable(0, "t (id INT PRIMARY KEY, n BIGINT, spare INT) WITH (partitions = 1)");
            cluster.sql(0, "INSERT INTO t VALUES (1, 1, 1)");
            meanwhile.set(() -> cluster.sql(0, "ALTER TABLE t DROP COLUMN spare"));

            assertThat(cluster.post(1, "/v1/sql", update)
                            .error(503, "UNAVAILABLE")
                            .toString())
                    .contains("not_written", "retry_after_ms");

            cluster.post(1, "/v1/sql", update).ok();
            assertThat(cluster.sql(2, "FROM t").get("rows")).hasToString("[[1,2]]");
        }
    }
}
