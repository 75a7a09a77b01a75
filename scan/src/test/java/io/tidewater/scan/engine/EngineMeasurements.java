package io.tidewater.scan.engine;

import io.tidewater.core.Deadline;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.spi.log.HotBatch;
import io.tidewater.spi.node.Metrics;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.node.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;

/** Prints what statements cost in time and in CPU, the engine's process included. journal/engine-process.md runs it. */
public final class EngineMeasurements {
    private static final List<Column> COLUMNS = List.of(
            new Column(11, "meter", ColumnType.BIGINT, true),
            new Column(12, "wh", ColumnType.INTEGER, true),
            new Column(13, "note", ColumnType.TEXT, true));

    private static final int ROWS = 2_000_000;
    private static final long WARM_UP_MILLIS = 6_000;
    private static final long MILLIS = 2_000;

    private EngineMeasurements() {}

    public static void main(String[] arguments) throws IOException {
        Path directory = Files.createTempDirectory("engine");
        NodeContext node =
                new NodeContext("n1", 1, directory, 2, 8L << 30, new Settings(Map.of()), new Metrics(), null);
        long startNanos = System.nanoTime();
        try (DuckEngine engine = new DuckEngine(node)) {
            run(engine, EngineStatement.of("SELECT 1"));
            System.out.printf("first statement: %d ms%n", (System.nanoTime() - startNanos) / 1_000_000);
            Input hot = hotRows(ROWS);
            Path file = directory.resolve("rows.parquet");
            run(engine, over(hot, "COPY (FROM t) TO '%s' (FIELD_IDS {meter: 11, wh: 12, note: 13})".formatted(file)));
            Input cold = new Input.TableRows(COLUMNS, List.of(), List.of(new Input.Files(List.of(file), null)));
            String sums = "SELECT meter % 100, sum(wh) FROM t GROUP BY 1";

            measure(engine, "constant", new EngineStatement("SELECT $1 + 1", List.of(1), Map.of()));
            measure(engine, "30 rows", over(hotRows(30), "SELECT meter, sum(wh) FROM t GROUP BY 1 ORDER BY 2"));
            measure(engine, "hot numbers", over(hot, sums));
            measure(engine, "hot text", over(hot, "SELECT count(*) FROM t WHERE note LIKE '%77%'"));
            measure(engine, "file", over(cold, sums));
            measure(engine, "large result", over(cold, "FROM t"));
        } finally {
            PathUtils.deleteDirectory(directory);
        }
    }

    private static void measure(Engine engine, String name, EngineStatement statement) {
        repeat(engine, statement, WARM_UP_MILLIS);
        long startNanos = System.nanoTime();
        long startCpuNanos = cpuNanos();
        int runs = repeat(engine, statement, MILLIS);
        System.out.printf(
                "%s: %.3f ms, %.3f ms of CPU%n",
                name, (System.nanoTime() - startNanos) / 1e6 / runs, (cpuNanos() - startCpuNanos) / 1e6 / runs);
    }

    private static int repeat(Engine engine, EngineStatement statement, long millis) {
        int runs = 0;
        for (Deadline end = Deadline.afterMillis(millis); !end.hasPassed(); runs++) {
            run(engine, statement);
        }
        return runs;
    }

    private static void run(Engine engine, EngineStatement statement) {
        try (BatchStream result = engine.run(statement, Deadline.afterMillis(60_000))) {
            while (result.next() != null) {
                // Only its cost matters.
            }
        }
    }

    private static long cpuNanos() {
        return Stream.concat(
                        Stream.of(ProcessHandle.current()),
                        ProcessHandle.current().children())
                .mapToLong(process ->
                        process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos())
                .sum();
    }

    private static EngineStatement over(Input rows, String sql) {
        return new EngineStatement(sql, List.of(), Map.of("t", rows));
    }

    private static Input hotRows(int count) {
        List<HotBatch> batches = new ArrayList<>();
        BatchBuilder builder = new BatchBuilder(COLUMNS);
        for (int row = 1; row <= count; row++) {
            builder.addRow(row * 7919L % 1_000_000, row % 1_000, "a note about meter " + row);
            if (row % 500 == 0 || row == count) {
                int rows = builder.rowCount();
                batches.add(new HotBatch(0, row - rows + 1, builder.build(), 0, rows));
            }
        }
        return new Input.TableRows(COLUMNS, batches, List.of());
    }
}
