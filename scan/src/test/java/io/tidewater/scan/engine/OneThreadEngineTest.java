package io.tidewater.scan.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Deadline;
import io.tidewater.peers.testing.LoopbackNode;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A small node gives a statement one thread, and some of DuckDB's operators count on another. */
class OneThreadEngineTest {
    @TempDir
    private static Path directory;

    private static LoopbackNode node;
    private static DuckEngine engine;

    @BeforeAll
    static void start() {
        node = new LoopbackNode("n1", directory, Map.of("query.threads", "1"));
        engine = new DuckEngine(node.context());
    }

    @AfterAll
    static void stop() {
        engine.close();
        node.close();
    }

    @Test
    void aRecursiveStepReadsAFile() {
        Path file = directory.resolve("links.parquet");
        rows("COPY (SELECT range AS id, range + 1 AS next FROM range(300000)) TO '%s'".formatted(file));

        assertThat(rows("""
                WITH RECURSIVE walk(id) AS (SELECT 0::BIGINT UNION ALL SELECT next FROM '%s' JOIN walk USING (id) WHERE next < 5)
                SELECT count(*) FROM walk""".formatted(file))).hasToString("[[5]]");
    }

    private static List<List<@Nullable Object>> rows(String sql) {
        return Results.rowsOf(engine.run(EngineStatement.of(sql), Deadline.afterMillis(30_000))
                .drain());
    }
}
