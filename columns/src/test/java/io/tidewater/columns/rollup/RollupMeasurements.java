package io.tidewater.columns.rollup;

import io.tidewater.columns.filter.RowFilter;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.spi.log.HotBatch;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** Prints the CPU time of both ways of grouping, on the jobs of both. Run its main method with the test class path. */
public final class RollupMeasurements {
    private static final long MINUTE_MICROS = 60_000_000;
    private static final Column TIME = new Column(3, "ts", ColumnType.TIMESTAMP, true);
    private static final Column FEEDER = new Column(4, "feeder", ColumnType.INTEGER, true);
    private static final Column ENERGY = new Column(5, "energy", ColumnType.BIGINT, true);
    private static final Column SUM = new Column(5, "sum", ColumnType.decimal(38, 0), true);
    private static final Column COUNT = new Column(6, "count", ColumnType.BIGINT, true);
    private static final List<Column> PARTIAL = List.of(TIME, FEEDER, SUM, COUNT);

    private RollupMeasurements() {}

    public static void main(String[] arguments) {
        List<Rollup.Key> keys = List.of(new Rollup.Key(TIME, MINUTE_MICROS), new Rollup.Key(FEEDER, 1));
        Rollup build = new Rollup(
                keys,
                List.of(
                        new Rollup.Measure(Rollup.Function.SUM, ENERGY),
                        new Rollup.Measure(Rollup.Function.COUNT, Column.POSITION)));
        Rollup merge = new Rollup(
                keys,
                List.of(
                        new Rollup.Measure(Rollup.Function.SUM, SUM),
                        new Rollup.Measure(Rollup.Function.SUM_OF_COUNTS, COUNT)));
        SortedRollup sortedBuild = new SortedRollup(build, PARTIAL, new SortedRollup.Window(0, 6));
        SortedRollup sortedMerge = new SortedRollup(merge, PARTIAL, new SortedRollup.Window(0, 6));
        BiConsumer<List<HotBatch>, Consumer<ColumnBatch>> hashed = (rows, result) -> {
            RowFilter filter = new RowFilter(List.of(), List.of(), List.of(), result);
            filter.rollUp(build);
            filter.addAll(rows, () -> {});
            filter.flush();
        };
        List<HotBatch> few = readings(1_000_000, 2, 220);
        List<HotBatch> late = readings(85_000, 14 * 1_440, 25);
        List<HotBatch> partials = new ArrayList<>();
        for (int step = 0; step < 10; step++) {
            sortedBuild.run(
                    readings(10_000 + step, 2_000, 25),
                    Long.MAX_VALUE,
                    batch -> partials.add(whole(ColumnBatch.of(batch.asArray().clone()))));
        }
        for (int round = 0; round < 2; round++) {
            print("few groups, hashed", few, hashed);
            print("few groups, sorted", few, (rows, out) -> sortedBuild.run(rows, Long.MAX_VALUE, out));
            print("late rows, hashed and left unordered", late, hashed);
            print("late rows, sorted", late, (rows, out) -> sortedBuild.run(rows, Long.MAX_VALUE, out));
            print("merge of partials, sorted", partials, (rows, out) -> sortedMerge.run(rows, Long.MAX_VALUE, out));
        }
    }

    private static void print(
            String name, List<HotBatch> rows, BiConsumer<List<HotBatch>, Consumer<ColumnBatch>> rollup) {
        long[] nanos = LongStream.range(0, 41)
                .map(_ -> {
                    long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
                    rollup.accept(rows, _ -> {});
                    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start;
                })
                .sorted()
                .toArray();
        System.out.printf(
                "%s: %.1f ns a row%n",
                name,
                (double) nanos[20] / rows.stream().mapToLong(HotBatch::rowCount).sum());
    }

    private static List<HotBatch> readings(int rowCount, int minutes, int feeders) {
        Random random = new Random(rowCount);
        List<HotBatch> batches = new ArrayList<>();
        BatchBuilder batch = new BatchBuilder(List.of(TIME, FEEDER, ENERGY));
        for (int row = 1; row <= rowCount; row++) {
            batch.column(0).addLong(random.nextLong(minutes * MINUTE_MICROS));
            batch.column(1).addInt(random.nextInt(feeders));
            batch.column(2).addLong(random.nextInt(1_000));
            if (row % 1_000 == 0 || row == rowCount) {
                batches.add(whole(batch.build()));
            }
        }
        return batches;
    }

    private static HotBatch whole(ColumnBatch batch) {
        return new HotBatch(0, 1, batch, 0, batch.rowCount());
    }
}
