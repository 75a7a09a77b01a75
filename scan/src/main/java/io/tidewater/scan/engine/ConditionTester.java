package io.tidewater.scan.engine;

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
        return new Input.Reopened(
                Results.columnsOf(all),
                () -> new SteppedRows(
                        Results.columnsOf(all),
                        rows.get(),
                        (step, requireOpen) -> List.of(test(step, all, onFailure, requireOpen))));
    }

    private ColumnBatch test(
            List<ColumnBatch> step, List<Column> all, ConditionRun.OnFailure onFailure, Runnable requireOpen) {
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
            firstMet = firstMet(conditions.numbersApart(), rows, ends, ConditionRun.OnFailure.THROW, requireOpen);
        } catch (TidewaterException e) {
            if (!QueryErrors.isDueToSql(e)) {
                throw e;
            }
            // Splitting is slow, and the rows that fail have most likely been taken by an earlier condition.
            int lastApart = conditions.numbersApart().max().orElseThrow();
            firstMet = firstMet(IntStream.rangeClosed(1, lastApart), rows, ends, onFailure, requireOpen);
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
            IntStream numbers, ColumnBatch rows, int[] ends, ConditionRun.OnFailure onFailure, Runnable requireOpen) {
        Function<EngineStatement, BatchStream> run = statement -> {
            requireOpen.run();
            return engine.run(statement.asLong(isLong), deadline);
        };
        ColumnVector partitions = rows.column(rows.indexOf(Column.PARTITION.fieldId()));
        ColumnVector positions = rows.column(rows.indexOf(Column.POSITION.fieldId()));
        int[] firstMet = new int[rows.rowCount()];
        numbers.forEach(number -> {
            StoredConditions.Condition condition = conditions.get(number);
            BitSet open = new BitSet();
            for (int row = 0; row < firstMet.length; row++) {
                open.set(
                        row,
                        firstMet[row] == 0
                                && number < ends[row]
                                && positions.longAt(row) <= condition.boundary().get(partitions.intAt(row)));
            }
            List<Column> named = columns.stream()
                    .filter(column -> condition.fieldIds().contains(column.fieldId()))
                    .toList();
            new ConditionRun(rows, named, onFailure, run)
                    .rowsMeeting(condition.text(), open).stream().forEach(row -> firstMet[row] = number);
        });
        return firstMet;
    }
}
