package io.tidewater.scan.engine;

import io.tidewater.columns.filter.PositionLookup;
import io.tidewater.columns.filter.PositionSet;
import io.tidewater.columns.filter.RowFilter;
import io.tidewater.core.Deadline;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.schema.Column;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Tests rows against those {@link StoredConditions} that are not inline. It takes a few MiB of rows and one condition at a time, and
 * gives a condition no row beyond its boundary.
 *
 * @param columns of the rows, under the names that conditions use, and with the partition and the position. The rows may have an
 *     INTEGER more, which is the number of the first condition that no longer concerns the row
 */
public record ConditionTester(
        StoredConditions conditions, List<Column> columns, Engine engine, boolean isLong, Deadline deadline) {

    /** The rows, with all that the conditions' SQL needs. */
    public Input tested(Supplier<BatchStream> rows) {
        return input(rows, ConditionRun.OnFailure.SPLIT);
    }

    /** Quicker than {@link #tested} where a condition fails, but some rows may seem to meet one that do not. */
    public Input screened(Supplier<BatchStream> rows) {
        return input(rows, ConditionRun.OnFailure.PASS_ALL);
    }

    private Input input(Supplier<BatchStream> rows, ConditionRun.OnFailure onFailure) {
        if (conditions.areInline()) {
            return new Input.Reopened(Results.columnsOf(columns), rows);
        }
        List<Column> all = Stream.concat(columns.stream(), Stream.of(StoredConditions.FIRST_MET))
                .toList();
        List<PositionSet> sets = conditions.sets();
        return new Input.Reopened(Results.columnsOf(all), () -> {
            PositionLookup inAnySet = new PositionLookup(sets, List.of(), true);
            return new SteppedRows(
                    Results.columnsOf(all),
                    rows.get(),
                    engine.deadRowsBudget(),
                    (step, requireOpen) -> List.of(test(step, all, inAnySet, onFailure, requireOpen)));
        });
    }

    private ColumnBatch test(
            List<ColumnBatch> step,
            List<Column> all,
            PositionLookup inAnySet,
            ConditionRun.OnFailure onFailure,
            Runnable requireOpen) {
        int last = columns.size();
        BatchBuilder joined = new BatchBuilder(columns);
        step.forEach(batch -> copy(batch, joined));
        ColumnBatch rows = joined.lend();
        int[] ends = step.stream()
                .flatMapToInt(batch -> batch.columnCount() > last
                        ? IntStream.range(0, batch.rowCount()).map(batch.column(last)::intAt)
                        : IntStream.generate(() -> Integer.MAX_VALUE).limit(batch.rowCount()))
                .toArray();
        int[] firstMet;
        try {
            firstMet = firstMet(
                    conditions.numbersApart(), rows, ends, inAnySet, ConditionRun.OnFailure.THROW, requireOpen);
        } catch (TidewaterException e) {
            if (!QueryErrors.isDueToSql(e)) {
                throw e;
            }
            // Splitting is slow, and the rows that fail have most likely been taken by an earlier condition.
            int lastApart = conditions.numbersApart().max().orElseThrow();
            firstMet = firstMet(IntStream.rangeClosed(1, lastApart), rows, ends, inAnySet, onFailure, requireOpen);
        }
        BatchBuilder result = new BatchBuilder(all);
        copy(rows, result);
        Arrays.stream(firstMet).forEach(result.column(last)::addInt);
        return result.build();
    }

    private void copy(ColumnBatch rows, BatchBuilder into) {
        for (int index = 0; index < columns.size(); index++) {
            into.column(index).addRows(rows.column(index), 0, rows.rowCount());
        }
    }

    private int[] firstMet(
            IntStream numbers,
            ColumnBatch rows,
            int[] ends,
            PositionLookup inAnySet,
            ConditionRun.OnFailure onFailure,
            Runnable requireOpen) {
        Function<EngineStatement, BatchStream> run = statement -> {
            requireOpen.run();
            return engine.run(statement.asLong(isLong), deadline);
        };
        ColumnVector partitions = rows.column(rows.indexOf(Column.PARTITION.fieldId()));
        ColumnVector positions = rows.column(rows.indexOf(Column.POSITION.fieldId()));
        int[] firstMet = new int[rows.rowCount()];
        int[] listed = IntStream.range(0, firstMet.length)
                .filter(row -> inAnySet.contains(partitions.intAt(row), positions.longAt(row)))
                .toArray();
        numbers.forEach(number -> {
            IntPredicate isOpen = row -> firstMet[row] == 0 && number < ends[row];
            IntStream met = switch (conditions.get(number)) {
                case StoredConditions.Listed(PositionSet set) -> {
                    RowFilter.Positions own = set.newTest();
                    yield IntStream.of(listed)
                            .filter(isOpen)
                            .filter(row -> own.contains(partitions.intAt(row), positions.longAt(row)));
                }
                case StoredConditions.Text condition -> {
                    BitSet open = new BitSet();
                    IntStream.range(0, firstMet.length)
                            .filter(isOpen)
                            .filter(row ->
                                    partitions.intAt(row) < condition.boundary().size()
                                            && positions.longAt(row)
                                                    <= condition.boundary().get(partitions.intAt(row)))
                            .forEach(open::set);
                    List<Column> named = columns.stream()
                            .filter(column -> condition.fieldIds().contains(column.fieldId()))
                            .toList();
                    yield new ConditionRun(rows, named, onFailure, run).rowsMeeting(condition.text(), open).stream();
                }
            };
            met.forEach(row -> firstMet[row] = number);
        });
        return firstMet;
    }
}
