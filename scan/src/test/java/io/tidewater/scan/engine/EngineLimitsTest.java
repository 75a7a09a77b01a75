package io.tidewater.scan.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.peers.testing.LoopbackNode;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** DuckDB takes some settings without obeying them, so these tests look at what it does. */
class EngineLimitsTest {
    private static final String SORT =
            "SELECT max(r) FROM (SELECT row_number() OVER (ORDER BY hash(range)) AS r, range FROM range(%d))";

    @TempDir
    private static Path directory;

    private static LoopbackNode node;
    private static DuckEngine engine;

    @BeforeAll
    static void start() {
        node = new LoopbackNode(
                "n1",
                directory,
                Map.of("query.memory_bytes", "64MiB", "query.spill_bytes", "128MiB", "query.threads", "1"));
        engine = new DuckEngine(node.context());
    }

    @AfterAll
    static void stop() {
        engine.close();
        node.close();
    }

    @Test
    void aSortBeyondTheSpillLimitIsRefusedAndGivesItsSpaceBack() {
        for (int round = 0; round < 2; round++) {
            TidewaterException refusal =
                    catchThrowableOfType(TidewaterException.class, () -> row(SORT.formatted(12_000_000)));

            assertThat(refusal).hasMessageContaining("spill space");
            assertThat(refusal.code()).isEqualTo(ErrorCode.TOO_LARGE);
            assertThat(row(SORT.formatted(2_000_000))).containsExactly(2_000_000L);
        }
    }

    private static List<@Nullable Object> row(String sql) {
        return Results.rowsOf(engine.run(Statement.of(sql), Deadline.afterMillis(60_000))
                        .drain())
                .getFirst();
    }
}
