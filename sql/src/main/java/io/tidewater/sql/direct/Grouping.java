package io.tidewater.sql.direct;

import io.tidewater.columns.rollup.Groups;
import io.tidewater.columns.rollup.Rollup;
import io.tidewater.columns.vector.ColumnValues;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.sql.plan.Step;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Runs a GROUP BY on a frame. */
public final class Grouping {
    private Grouping() {}

    /** Null if a sum may be too large for its type, which DuckDB must then judge. */
    public static @Nullable Frame run(Step.Group step, Frame input) {
        List<ColumnValues> columns = new ArrayList<>(input.columns());
        List<Rollup.Key> keys = new ArrayList<>();
        for (Column key : step.keys()) {
            keys.add(new Rollup.Key(Step.columnAt(columns.size(), "", ColumnType.BIGINT), 1));
            columns.add(numbered(input.load(key)));
        }
        Rollup rollup = new Rollup(keys, step.measures());
        Groups groups = new Groups(rollup);
        groups.add(new Frame(columns, input.rows(), input.count()), input.rows(), input.count());
        if (groups.mayHaveOverflowed()) {
            return null;
        }
        BatchBuilder out = new BatchBuilder(rollup.resultColumns());
        groups.drainTo(out, () -> {});
        if (keys.isEmpty() && input.count() == 0) {
            out.addRow(step.measures().stream().map(Grouping::ofNoRows).toArray());
        }
        Frame result =
                Frame.of(rollup.resultColumns().stream().map(Column::type).toList(), List.of(out.build()));
        for (int key = 0; key < keys.size(); key++) {
            restore(result.columns().get(key), input.load(step.keys().get(key)));
        }
        return result;
    }

    private static @Nullable Long ofNoRows(Rollup.Measure measure) {
        return switch (measure.function()) {
            case COUNT, SUM_OF_COUNTS -> 0L;
            case SUM, MIN, MAX -> null;
        };
    }

    /** Words that are equal where the values are. A long value stands as the first span that holds it. */
    private static ColumnValues numbered(ColumnValues key) {
        ColumnValues numbers = new ColumnValues(true);
        numbers.size = key.size;
        numbers.hasNulls = key.hasNulls;
        numbers.nulls = key.nulls;
        numbers.words = key.words;
        if (ColumnValues.isBinary(key.type)) {
            numbers.words = new long[key.size];
            Map<ByteBuffer, Long> firstSpans = new HashMap<>();
            for (int row = 0; row < key.size; row++) {
                long span = key.words[row];
                if (!key.nulls[row]) {
                    numbers.words[row] = firstSpans.computeIfAbsent(
                            ByteBuffer.wrap(key.heap.array, ColumnValues.offsetOf(span), ColumnValues.lengthOf(span)),
                            _ -> span);
                }
            }
        }
        return numbers;
    }

    private static void restore(ColumnValues numbers, ColumnValues key) {
        numbers.type = key.type;
        numbers.heap.array = key.heap.array;
    }
}
