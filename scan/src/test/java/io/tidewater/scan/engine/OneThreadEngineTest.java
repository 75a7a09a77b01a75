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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A small node gives a statement one thread, and some of DuckDB's operators count on another. */
class OneThreadEngineTest {
    private static final String AS_OF = """
            (FROM (VALUES (12, 5)) WHERE %s) l(k, t)
            ASOF FULL JOIN (VALUES (10, 1), (11, 1), (12, 1), (13, 1)) r(k, t) ON l.k = r.k AND l.t >= r.t""";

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

    @ParameterizedTest
    @ValueSource(strings = {"true", "random() > 2"})
    void anOuterAsOfJoinGivesTheKeysThatItsLeftSideLacks(String filter) {
        assertThat(rows("SELECT r.k FROM %s ORDER BY 1".formatted(AS_OF.formatted(filter)), 30_000))
                .hasToString("[[10], [11], [12], [13]]");
    }

    /** A known issue: DuckDB makes only one task of a join whose rows are numbered as they come, so it stalls on any machine. */
    @Test
    void expectedFailureOfAnOuterAsOfJoinUnderAWindowWithoutOrder() {
        String numbered = "SELECT row_number() OVER (%s) FROM " + AS_OF.formatted("true");

        assertThat(rows(numbered.formatted("ORDER BY r.k"), 30_000)).hasSize(4);
        assertThat(catchThrowableOfType(TidewaterException.class, () -> rows(numbered.formatted(""), 1_000))
                        .code())
                .isEqualTo(ErrorCode.TIMEOUT);
    }

    @Test
    void aRecursiveStepReadsAFile() {
        Path file = directory.resolve("links.parquet");
        rows("COPY (SELECT range AS id, range + 1 AS next FROM range(300000)) TO '%s'".formatted(file), 30_000);

        assertThat(rows("""
                WITH RECURSIVE walk(id) AS (SELECT 0::BIGINT UNION ALL SELECT next FROM '%s' JOIN walk USING (id) WHERE next < 5)
                SELECT count(*) FROM walk""".formatted(file), 30_000)).hasToString("[[5]]");
    }

    private static List<List<@Nullable Object>> rows(String sql, long timeoutMillis) {
        return Results.rowsOf(engine.run(EngineStatement.of(sql), Deadline.afterMillis(timeoutMillis))
                .drain());
    }
}
