package io.tidewater.scan.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.peers.testing.LoopbackNode;
import io.tidewater.spi.log.HotBatch;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DuckEngineTest {
    private static final String ENDLESS = "SELECT sum(hash(range)) FROM range(1000000000000000)";
    private static final String UNSTORED_TYPES = """
            SELECT 1::TINYINT a, 4000000000::UINTEGER b, 18446744073709551615::UBIGINT c,
              170141183460469231731687303715884105727::HUGEINT d, INTERVAL 90 MINUTE e, TIME '01:02:03' f,
              [1, NULL] g, {'x': 'NaN', 'y': 'nan'::DOUBLE} h, MAP {1: 'one'} i, 'b'::ENUM('a', 'b') j,
              '{"k":1}'::JSON k, NULL l, '2020-01-01'::TIMESTAMP_S m, '101'::BIT n""";

    private static LoopbackNode node;
    private static DuckEngine engine;

    @BeforeAll
    static void start(@TempDir Path directory) {
        node = new LoopbackNode("n1", directory, Map.of());
        engine = new DuckEngine(node.context());
    }

    @AfterAll
    static void stop() {
        engine.close();
        node.close();
    }

    @Test
    void parametersOfEveryTypeComeBackUnchanged() {
        List<Object> values = Arrays.asList(
                true,
                -1,
                1L << 40,
                1.5f,
                -2.25,
                new BigDecimal("-1.25"),
                new BigDecimal("1234567.5"),
                new BigDecimal("-12345678901234567890.123"),
                LocalDate.of(1960, 2, 29),
                LocalDateTime.of(2024, 1, 2, 3, 4, 5, 6000),
                Instant.ofEpochSecond(-5),
                "short",
                "a text that is too long to be inlined, ünïcode \0 too",
                UUID.fromString("f0000000-0000-0001-8000-000000000002"),
                null);
        String sql = "SELECT $1, $2, $3, $4, $5, $6, $7, $8, $9, $10, $11, $12, $13, $14, $15";
        try (Engine.Spool spool = engine.materialize(engine.run(new EngineStatement(sql, values, Map.of()), soon()))) {
            assertThat(rows("FROM t", Map.of("T", spool.input()))).containsExactly(values);
        }
    }

    /** Below the join, each key's product would overflow before it meets a zero. */
    @Test
    void anAggregateIsNotMovedBelowAJoin(@TempDir Path directory) {
        Path file = directory.resolve("rows.parquet");
        rows(
                "COPY (SELECT i %% 150 AS k, k %% 7 AS n, k %% 2 AS g FROM range(6000) t(i)) TO '%s'".formatted(file),
                Map.of());

        assertThat(rows(
                        "SELECT product(b.n) FROM read_parquet('%1$s') a JOIN read_parquet('%1$s') b USING (k) GROUP BY a.g"
                                .formatted(file),
                        Map.of()))
                .containsExactly(List.of(0.0), List.of(0.0));
    }

    @Test
    void theTopRowsOfAPartOfAFileAreFound(@TempDir Path directory) {
        Path file = directory.resolve("rows.parquet");
        rows(
                "COPY (SELECT range AS id, -range AS wh FROM range(1000)) TO '%s' (FIELD_IDS {id: 11, wh: 12})"
                        .formatted(file),
                Map.of());
        Input part = new Input.TableRows(
                List.of(new Column(11, "id", ColumnType.BIGINT, true), new Column(12, "wh", ColumnType.BIGINT, true)),
                List.of(),
                List.of(new Input.Files(List.of(file), null, new Input.RowSpan(100, 500))));

        assertThat(rows("SELECT id, wh FROM t ORDER BY wh DESC LIMIT 2", Map.of("t", part)))
                .hasToString("[[100, -100], [101, -101]]");
    }

    @Test
    void unusedParametersAreIgnoredAndTextIsALiteral() {
        EngineStatement statement = new EngineStatement(
                "SELECT length('$1') = 2 AND DATE '2020-01-02' > $3", List.of(1, 2, "2020-01-01"), Map.of());
        assertThat(Results.rowsOf(engine.run(statement, soon()).drain())).containsExactly(List.of(true));
    }

    @Test
    void typesThatAreNotStoredRideInCarriersAndComeBack() {
        assertThat(rows(UNSTORED_TYPES + ";", Map.of()).getFirst())
                .map(String::valueOf)
                .containsExactly(
                        "1",
                        "4000000000",
                        "18446744073709551615",
                        "170141183460469231731687303715884105727",
                        "01:30:00",
                        "01:02:03",
                        "[1,null]",
                        "{\"x\":\"NaN\",\"y\":\"NaN\"}",
                        "{\"1\":\"one\"}",
                        "b",
                        "{\"k\":1}",
                        "null",
                        "2020-01-01T00:00",
                        "101");
        try (Engine.Spool spool = engine.materialize(engine.run(EngineStatement.of(UNSTORED_TYPES), soon()))) {
            assertThat(rows("FROM t EXCEPT " + UNSTORED_TYPES, Map.of("t", spool.input())))
                    .isEmpty();
        }
    }

    @Test
    void variantsAndJsonKeepTheirDigitsAtAnyDepth() {
        String sql = """
                SELECT v, [v], union_value(k := j), MAP {[1]: {'j': j}}
                FROM (SELECT {'n': 1234567890.123456789}::VARIANT AS v, '[12345678901234567.89]'::JSON AS j)""";

        assertThat(rows(sql, Map.of()).getFirst())
                .containsExactly(
                        "{\"n\":1234567890.123456789}",
                        "[{\"n\":1234567890.123456789}]",
                        "{\"k\":[12345678901234567.89]}",
                        "{\"[1]\":{\"j\":[12345678901234567.89]}}");
    }

    @Test
    void castsKeepOrderAndRepeatedNames() {
        BatchStream result =
                engine.run(EngineStatement.of("SELECT range a, [range] a FROM range(300000) ORDER BY 1 DESC"), soon());
        assertThat(result.columns()).map(ResultColumn::name).containsExactly("a", "a");
        assertThat(Results.rowsOf(result.drain()).stream()
                        .map(row -> -(Long) row.getFirst())
                        .toList())
                .hasSize(300_000)
                .isSorted();
    }

    @Test
    void describesParametersAndColumns() {
        Input stub = new Input.Batches(List.of(ResultColumn.of("id", ColumnType.BIGINT)), List.of());
        Engine.Description description = engine.describe(
                new EngineStatement(
                        "SELECT id, list(id) FROM t WHERE id = $2 GROUP BY 1", List.of(), Map.of("t", stub)),
                soon());
        assertThat(description.parameters())
                .map(ResultColumn::sqlType)
                .containsExactly(ResultColumn.UNKNOWN_TYPE, "BIGINT");
        assertThat(description.columns()).map(ResultColumn::sqlType).containsExactly("BIGINT", "BIGINT[]");
    }

    @Test
    void hotRowsAreMatchedByFieldAndWidened() {
        ColumnBatch old = new BatchBuilder(List.of(new Column(3, "was", ColumnType.INTEGER, true)))
                .addRow(1)
                .addRow((Object) null)
                .addRow(3)
                .build();
        List<Column> columns = List.of(
                Column.PARTITION,
                Column.POSITION,
                new Column(3, "it's \"now\"", ColumnType.BIGINT, true),
                new Column(4, "added", ColumnType.TEXT, true));
        Input input = new Input.TableRows(columns, List.of(new HotBatch(7, 100, old, 1, 3)), List.of());
        assertThat(rows("SELECT t.* FROM t", Map.of("t", input)))
                .containsExactly(Arrays.asList(7, 101L, null, null), Arrays.asList(7, 102L, 3L, null));
        assertThat(rows("SELECT count(*) FROM t a, t b", Map.of("t", input))).containsExactly(List.of(4L));
    }

    @Test
    void rowsThatSpanManyInputChunksArriveWhole() {
        String rows =
                "SELECT range id, repeat('x', range % 40) || range note, nullif(range % 7, 0)::TEXT gap FROM range(200000)";
        BatchStream made = engine.run(EngineStatement.of(rows), soon());
        Input input = new Input.Batches(made.columns(), made.drain());
        String digest = "SELECT count(*), sum(hash(id, note, gap)) FROM ";
        assertThat(rows(digest + "t", Map.of("t", input))).isEqualTo(rows(digest + "(" + rows + ")", Map.of()));
    }

    @Test
    void aReusedPlanReadsTheNewRows() {
        for (int rows = 0; rows < 5; rows++) {
            try (Engine.Spool spool =
                    engine.materialize(engine.run(EngineStatement.of("FROM range(" + rows + ")"), soon()))) {
                assertThat(rows("SELECT count(*) FROM t a JOIN t b USING (range)", Map.of("t", spool.input())))
                        .containsExactly(List.of((long) rows));
            }
        }
    }

    @Test
    void aSpilledStreamCanBeReadTwice() {
        try (Engine.Spool spool = engine.materialize(engine.run(EngineStatement.of("FROM range(4000000)"), soon()))) {
            assertThat(spool.input()).isInstanceOf(Input.Reopened.class);
            assertThat(rows(
                            "SELECT count(*) FROM t WHERE range < (SELECT avg(range) FROM t)",
                            Map.of("t", spool.input())))
                    .containsExactly(List.of(2_000_000L));
        }
    }

    @Test
    void aFailureInMidStreamIsNeverTakenForTheEnd() {
        EngineStatement failing =
                EngineStatement.of("SELECT if(range < 5000000, range, error('late')) FROM range(6000000)");
        Input input = new Input.Stream(engine.run(failing, soon()));
        TidewaterException failure = failureOf(() -> rows("SELECT count(#1) FROM t", Map.of("t", input)));
        assertThat(failure.code()).isEqualTo(ErrorCode.INVALID_SQL);
        assertThat(failure).hasMessageContaining("late");
    }

    @Test
    void javaFunctionsSeeNullsAndKeepTheirErrorCodes() {
        assertThat(rows("SELECT shout(x) FROM (VALUES ('hey'), (NULL)) v(x)", Map.of()))
                .containsExactly(List.of("hey!"), Arrays.asList((Object) null));
        assertThat(failureOf(() -> rows("SELECT shout('no')", Map.of())).code()).isEqualTo(ErrorCode.FORBIDDEN);
    }

    @Test
    void deadlinesAndClosingStopTheWork() {
        assertThat(failureOf(() -> engine.run(EngineStatement.of(ENDLESS), Deadline.afterMillis(100))
                                .drain())
                        .code())
                .isEqualTo(ErrorCode.TIMEOUT);
        BatchStream endless = engine.run(EngineStatement.of(ENDLESS), soon());
        CompletableFuture.runAsync(endless::close);
        assertThat(failureOf(endless::next)).hasMessageContaining("cancelled");
        Deadline deadline = soon();
        while (node.context()
                        .metrics()
                        .all()
                        .get("engine_statements_running")
                        .value()
                        .getAsDouble()
                > 0) {
            assertThat(deadline.hasPassed()).isFalse();
            Thread.onSpinWait();
        }
    }

    @Test
    void badStatementsHarmNothing() {
        for (String sql : List.of(
                "SELEC 1",
                "",
                "FROM missing",
                "SELECT $1",
                "SELECT $name",
                "SELECT 1; SELECT 2",
                "SELECT 1\0",
                "SELECT 1" + "+1".repeat(5_000),
                "SELECT " + "(SELECT ".repeat(2_000) + "1" + ")".repeat(2_000))) {
            assertThat(failureOf(() -> rows(sql, Map.of())).code()).isEqualTo(ErrorCode.INVALID_SQL);
        }
        assertThat(failureOf(() -> rows("SELECT repeat('x', 40000000)", Map.of()))
                        .code())
                .isEqualTo(ErrorCode.TOO_LARGE);
        assertThat(failureOf(() -> rows("SELECT len(list(range)) FROM range(200000000)", Map.of()))
                        .code())
                .isEqualTo(ErrorCode.TOO_LARGE);
        assertThat(rows("SELECT 1" + "+1".repeat(300), Map.of())).containsExactly(List.of(301));
    }

    private static TidewaterException failureOf(Runnable work) {
        return catchThrowableOfType(TidewaterException.class, work::run);
    }

    private static List<List<Object>> rows(String sql, Map<String, Input> inputs) {
        return Results.rowsOf(
                engine.run(new EngineStatement(sql, List.of(), inputs), soon()).drain());
    }

    private static Deadline soon() {
        return Deadline.afterMillis(60_000);
    }
}
