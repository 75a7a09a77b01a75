package io.tidewater.scan.engine;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.peers.testing.LoopbackNode;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** What becomes of statements when the engine's process crashes, grows, hangs or is killed. */
class EngineProcessTest {
    private static final List<ResultColumn> TEXT = List.of(ResultColumn.of("text", ColumnType.TEXT));

    @TempDir
    private static Path directory;

    private static LoopbackNode node;
    private static DuckEngine engine;

    /** A node that says its engine's process ID and waits. */
    static final class Parent {
        public static void main(String[] arguments) throws IOException {
            try (LoopbackNode own = new LoopbackNode("n2", Path.of(arguments[0]), Map.of());
                    DuckEngine child = new DuckEngine(own.context())) {
                System.out.println(child.pid(Deadline.afterMillis(60_000)));
                System.in.transferTo(OutputStream.nullOutputStream());
            }
        }
    }

    @BeforeAll
    static void start() {
        node = new LoopbackNode("n1", directory, Map.of("query.memory_bytes", "64MiB"));
        engine = new DuckEngine(node.context());
    }

    @AfterAll
    static void stop() {
        ProcessHandle process = process();
        engine.close();
        node.close();
        assertThat(process.isAlive()).isFalse();
    }

    @Test
    void aCrashFailsItsStatementForGoodAndSparesAnother() {
        BatchStream innocent = hanging("beside-a-crash");

        assertThat(failureOf("SELECT crash('now')", Map.of()).code()).isEqualTo(ErrorCode.INTERNAL);
        assertThat(Results.rowsOf(innocent.drain())).containsExactly(List.of("again"));
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void whatCanNeverFitIsNotRetryable() {
        ColumnBatch megabyte = textRow("x".repeat(1 << 20));
        Map<String, Input> cells = Map.of("t", new Input.Batches(TEXT, Collections.nCopies(1_000, megabyte)));
        long first = process().pid();

        for (String sql : List.of(
                "SELECT len(repeat(repeat('x', 40000), 40000))",
                "SELECT len(list_transform(range(30000), lambda x: list_transform(range(30000), lambda y: x * y)))",
                "SELECT len(list(text)) FROM t")) {
            assertThat(failureOf(sql, cells).code()).as(sql).isEqualTo(ErrorCode.TOO_LARGE);
        }
        assertThat(process().pid()).isNotEqualTo(first);
        assertThat(rows("SELECT sum(strlen(text))::BIGINT FROM t", cells)).containsExactly(List.of(1_000L << 20));
    }

    /** DuckDB's own way makes room for over 10,000 rows of each column, which is more than the 64 MiB here. */
    @Test
    void theFirstOfFewWideRowsAreFound() {
        String columns =
                IntStream.range(0, 400).mapToObj("'x' || i AS c%d"::formatted).collect(joining(", "));
        EngineStatement first = new EngineStatement(
                "SELECT i, 'LIMIT 1', %s FROM range(100) r(i) ORDER BY i DESC LIMIT ($1) OFFSET 1".formatted(columns),
                List.of(2),
                Map.of());

        assertThat(Results.rowsOf(engine.run(first, soon()).drain()))
                .extracting(row -> row.subList(0, 3))
                .containsExactly(List.of(98L, "LIMIT 1", "x98"), List.of(97L, "LIMIT 1", "x97"));
    }

    /** The process may take 192 MiB, and the rows come to more. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void largeRowsLeaveNothingBehindInTheProcess() {
        ColumnBatch row = textRow("x".repeat(14_000_000));
        Map<String, Input> cells = Map.of("t", new Input.Batches(TEXT, Collections.nCopies(16, row)));

        assertThat(rows("SELECT length(text) FROM t", cells)).hasSize(16).containsOnly(List.of(14_000_000L));
        assertThat(rows("SELECT max(text) > '' FROM t", cells)).containsExactly(List.of(true));
    }

    @Test
    void aCancelledStatementThatWillNotStopIsKilled() {
        ProcessHandle process = process();
        BatchStream innocent = hanging("innocent");

        hanging("cancelled").close();

        assertThat(Results.rowsOf(innocent.drain())).containsExactly(List.of("again"));
        assertThat(process.isAlive()).isFalse();
    }

    /** A known issue: the result should go on, but only a process of its own could let it. */
    @Test
    void expectedFailureOfAResultWhoseRowsComeOtherwiseTheSecondTime() {
        BatchStream result = engine.run(EngineStatement.of("SELECT random() FROM range(100000000)"), soon());
        assertThat(result.next()).isNotNull();

        process().destroyForcibly();

        TidewaterException failure = catchThrowableOfType(TidewaterException.class, result::drain);
        assertThat(failure.code()).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(failure.problem().retryAfterMillis()).isPositive();
    }

    @Test
    void aResultGoesOnWhenTheProcessIsLost() {
        ProcessHandle shared = process();
        BatchStream innocent = engine.runForClient(EngineStatement.of("FROM range(3000000)"), soon());
        ColumnBatch first = innocent.next();

        shared.destroyForcibly();

        assertThat(Stream.concat(Stream.of(first), innocent.drain().stream())
                        .flatMapToLong(
                                batch -> IntStream.range(0, batch.rowCount()).mapToLong(batch.column(0)::longAt))
                        .toArray())
                .isEqualTo(LongStream.range(0, 3_000_000).toArray());
        assertThat(process().pid()).isNotEqualTo(shared.pid());
    }

    /** This result could not be run again. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void aQueryThatHasEndedTheProcessIsKeptAwayFromResultsUnderWay() {
        EngineStatement bomb = EngineStatement.of("SELECT len(repeat(repeat('z', 40000), 40000))");
        assertThat(failureOf(bomb.sql(), Map.of()).code()).isEqualTo(ErrorCode.TOO_LARGE);
        BatchStream innocent = engine.runForClient(EngineStatement.of("SELECT random() FROM range(3000000)"), soon());
        int rows = innocent.next().rowCount();
        ProcessHandle shared = process();

        assertThat(catchThrowableOfType(
                                TidewaterException.class,
                                () -> engine.run(bomb, Deadline.afterMillis(4_000))
                                        .drain())
                        .code())
                .isIn(ErrorCode.OVERLOADED, ErrorCode.TIMEOUT);

        assertThat(rows
                        + innocent.drain().stream()
                                .mapToInt(ColumnBatch::rowCount)
                                .sum())
                .isEqualTo(3_000_000);
        assertThat(shared.isAlive()).isTrue();
        assertThat(failureOf(bomb.sql(), Map.of()).code()).isEqualTo(ErrorCode.TOO_LARGE);
    }

    @Test
    void aStatementIsNotExcusedByTheOneThatFeedsIt() {
        Deadline ofQuery = soon();
        Input scanned = new Input.Reopened(
                List.of(ResultColumn.of("id", ColumnType.BIGINT)),
                () -> engine.run(EngineStatement.of("FROM range(1000000000)"), ofQuery));
        EngineStatement last = new EngineStatement("SELECT len(list(id)) FROM t", List.of(), Map.of("t", scanned));

        assertThat(catchThrowableOfType(
                                TidewaterException.class,
                                () -> engine.run(last, ofQuery).drain())
                        .code())
                .isEqualTo(ErrorCode.TOO_LARGE);
    }

    /** This result could not be run again. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void aQueryThatNeverFitsFailsAloneWhileAResultIsUnderWay() {
        ProcessHandle shared = process();
        BatchStream innocent = engine.runForClient(EngineStatement.of("SELECT random() FROM range(3000000)"), soon());
        int rows = 0;
        while (rows < 20_000) {
            rows += innocent.next().rowCount();
        }

        TidewaterException ofCulprit = failureOf("SELECT len(repeat(repeat('w', 40000), 40000))", Map.of());

        assertThat(ofCulprit.code()).isIn(ErrorCode.TOO_LARGE, ErrorCode.OVERLOADED);
        assertThat(rows
                        + innocent.drain().stream()
                                .mapToInt(ColumnBatch::rowCount)
                                .sum())
                .isEqualTo(3_000_000);
        assertThat(shared.isAlive()).isTrue();
    }

    @Test
    void manyLightStatementsWithLargeRowsAreRivalsToo() {
        List<EngineAttempt> light =
                Stream.generate(EngineProcessTest::newAttempt).limit(20).toList();
        assertThat(EngineAttempt.areHeavy(light)).isFalse();

        light.forEach(attempt -> attempt.count(textRow("x".repeat(1 << 20))));

        assertThat(EngineAttempt.areHeavy(light)).isTrue();
    }

    @Test
    void aStatementThatWasSlowToPlanIsNoRivalWhileItWaitsForItsFirstRows() throws IOException {
        EngineAttempt slow = newAttempt();
        slow.await(() -> {
            while (!slow.isHeavy()) {
                slow.tick();
            }
            return slow;
        });
        assertThat(EngineAttempt.areHeavy(List.of(slow))).isTrue();

        assertThat(slow.awaitInput(() -> EngineAttempt.areHeavy(List.of(slow)))).isFalse();

        slow.count(textRow("x"));
        assertThat(slow.awaitInput(() -> EngineAttempt.areHeavy(List.of(slow)))).isTrue();
    }

    @Test
    void aStatementThatHasReadAStreamIsNotRunAgain() {
        Path file = directory.resolve("stream");
        try (Engine.Spool spool = engine.newSpool(TEXT)) {
            spool.add(textRow(file.toString()));
            Map<String, Input> inputs = Map.of("t", new Input.Stream(spool.read()));
            BatchStream result =
                    engine.run(new EngineStatement("SELECT hang_once(text) FROM t", List.of(), inputs), soon());
            await(() -> Files.exists(file));

            process().destroyForcibly();

            assertThat(catchThrowableOfType(TidewaterException.class, result::drain)
                            .code())
                    .isEqualTo(ErrorCode.UNAVAILABLE);
        }
    }

    @Test
    void theProcessEndsWithAKilledNode() throws IOException {
        Process parent = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-XX:TieredStopAtLevel=1",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Parent.class.getName(),
                        directory.resolve("n2").toString())
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        try {
            ProcessHandle child = ProcessHandle.of(
                            Long.parseLong(parent.inputReader().readLine()))
                    .orElseThrow();

            parent.toHandle().destroyForcibly();

            // An orphan that nothing has reaped has no command.
            await(() -> !child.isAlive() || child.info().command().isEmpty());
        } finally {
            parent.destroyForcibly();
        }
    }

    @Test
    void onlyAStatementWithoutRivalsIsBlamedForMemory() {
        assertThat(codeOf(true, EngineFailure.Company.LIGHT)).isEqualTo(ErrorCode.TOO_LARGE);
        assertThat(codeOf(false, EngineFailure.Company.NONE)).isEqualTo(ErrorCode.TOO_LARGE);
        assertThat(codeOf(true, EngineFailure.Company.HEAVY)).isEqualTo(ErrorCode.OVERLOADED);
        assertThat(new EngineFailure(EngineFailure.Cause.MEMORY, true, EngineFailure.Company.HEAVY).deservesRerun())
                .isFalse();
        assertThat(new EngineFailure(EngineFailure.Cause.MEMORY, false, EngineFailure.Company.HEAVY).deservesRerun())
                .isTrue();
    }

    @Test
    void aStatementIsNotBlamedForWhatEndedOnesLeftBehind() {
        AtomicLong resident = new AtomicLong(60);
        Leftovers leftovers = new Leftovers(resident::get, 160);
        leftovers.begin();
        resident.set(150);
        leftovers.measure();

        resident.set(110);
        assertThat(leftovers.areLarge()).isTrue();
        resident.set(80);
        assertThat(leftovers.areLarge()).isFalse();
        assertThat(codeOf(true, EngineFailure.Company.LEFTOVERS)).isEqualTo(ErrorCode.OVERLOADED);
        assertThat(new EngineFailure(EngineFailure.Cause.MEMORY, true, EngineFailure.Company.LEFTOVERS).deservesRerun())
                .isTrue();
    }

    private static EngineAttempt newAttempt() {
        return new EngineAttempt(new StatementOrigin(soon(), null, false), false);
    }

    private static ErrorCode codeOf(boolean isHeavy, EngineFailure.Company company) {
        return new EngineFailure(EngineFailure.Cause.MEMORY, isHeavy, company)
                .toException()
                .code();
    }

    /** A statement that is stuck in the engine, and that will finish if it is run again. */
    private static BatchStream hanging(String name) {
        Path file = directory.resolve(name);
        Input input = new Input.Batches(TEXT, List.of(textRow(file.toString())));
        BatchStream result =
                engine.run(new EngineStatement("SELECT hang_once(text) FROM t", List.of(), Map.of("t", input)), soon());
        await(() -> Files.exists(file));
        return result;
    }

    private static ColumnBatch textRow(String text) {
        return new BatchBuilder(Results.carriersOf(TEXT)).addRow(text).build();
    }

    private static ProcessHandle process() {
        return ProcessHandle.of(engine.pid(soon())).orElseThrow();
    }

    private static TidewaterException failureOf(String sql, Map<String, Input> inputs) {
        return catchThrowableOfType(TidewaterException.class, () -> rows(sql, inputs));
    }

    private static List<List<Object>> rows(String sql, Map<String, Input> inputs) {
        return Results.rowsOf(
                engine.run(new EngineStatement(sql, List.of(), inputs), soon()).drain());
    }

    private static void await(BooleanSupplier condition) {
        for (Deadline deadline = soon(); !condition.getAsBoolean(); LockSupport.parkNanos(5_000_000)) {
            assertThat(deadline.hasPassed()).isFalse();
        }
    }

    private static Deadline soon() {
        return Deadline.afterMillis(60_000);
    }
}
