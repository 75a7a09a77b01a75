package io.tidewater.sql.direct;

import io.tidewater.columns.filter.RowFilter;
import io.tidewater.columns.vector.ColumnValues;
import io.tidewater.columns.vector.Columns;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.sql.plan.Step;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** The rows {@code rows[0..count)} of some columns, in that order. A step may reorder or overwrite {@code rows}. */
public record Frame(List<ColumnValues> columns, int[] rows, int count) implements Columns<RuntimeException> {
    /** Batches match the types by order. */
    static Frame of(List<ColumnType> types, List<ColumnBatch> batches) {
        int count = batches.stream().mapToInt(ColumnBatch::rowCount).sum();
        List<ColumnValues> columns = new ArrayList<>();
        for (ColumnType type : types) {
            ColumnValues values = new ColumnValues(true).reset(type);
            values.reserve(count);
            for (ColumnBatch batch : batches) {
                values.add(batch.column(columns.size()), 0, batch.rowCount());
            }
            columns.add(values);
        }
        return of(columns, count);
    }

    /** All rows of the columns, in order. */
    public static Frame of(List<ColumnValues> columns, int count) {
        int[] rows = new int[count];
        Arrays.setAll(rows, row -> row);
        return new Frame(columns, rows, count);
    }

    @Override
    public ColumnValues load(Column column) {
        return columns.get(Step.indexOf(column));
    }

    Frame filter(RowFilter filter) {
        return new Frame(columns, rows, filter.narrow(this, rows, count));
    }

    Frame project(List<Column> wanted) {
        List<ColumnValues> picked = new ArrayList<>(wanted.size());
        for (Column column : wanted) {
            picked.add(load(column));
        }
        return new Frame(picked, rows, count);
    }

    Frame withBuckets(Step.Bucket bucket) {
        ColumnValues times = load(bucket.time().column());
        ColumnValues starts = new ColumnValues(true).reset(times.type);
        starts.add(times, 0, times.size);
        for (int index = 0; index < count; index++) {
            long time = times.words[rows[index]];
            starts.words[rows[index]] = time - Math.floorMod(time, bucket.time().step());
        }
        List<ColumnValues> all = new ArrayList<>(columns.subList(0, bucket.place()));
        all.add(starts);
        return new Frame(all, rows, count);
    }

    Frame slice(int from, int to) {
        return new Frame(columns, Arrays.copyOfRange(rows, from, to), to - from);
    }

    /** With {@code firstOnly} it finds the first row, and leaves out the others. */
    Frame sort(List<Step.SortKey> keys, boolean firstOnly) {
        Comparator<Integer> order = keys.stream()
                .map(this::orderOf)
                .reduce(Comparator::thenComparing)
                .orElseThrow();
        if (firstOnly && count > 0) {
            int first = rows[0];
            for (int index = 1; index < count; index++) {
                first = order.compare(rows[index], first) < 0 ? rows[index] : first;
            }
            return new Frame(columns, new int[] {first}, 1);
        }
        int[] sorted = Arrays.stream(rows, 0, count)
                .boxed()
                .sorted(order)
                .mapToInt(Integer::intValue)
                .toArray();
        return new Frame(columns, sorted, count);
    }

    /** Field IDs count from 0, as in the engine's results. */
    public ColumnBatch toBatch() {
        List<Column> numbered = new ArrayList<>(columns.size());
        for (ColumnValues values : columns) {
            numbered.add(new Column(numbered.size(), "", values.type, true));
        }
        BatchBuilder batch = new BatchBuilder(numbered);
        for (int index = 0; index < columns.size(); index++) {
            columns.get(index).copyTo(batch.column(index), rows, count);
        }
        return batch.build();
    }

    private Comparator<Integer> orderOf(Step.SortKey key) {
        ColumnValues values = load(key.column());
        return (left, right) -> {
            if (values.nulls[left] || values.nulls[right]) {
                return Boolean.compare(values.nulls[left] != key.nullsFirst(), values.nulls[right] != key.nullsFirst());
            }
            return key.descending()
                    ? compare(values, values.words[right], values.words[left])
                    : compare(values, values.words[left], values.words[right]);
        };
    }

    /** As in DuckDB, NaN is the greatest number. Adding zero makes both zeros equal. */
    private static int compare(ColumnValues values, long left, long right) {
        if (!ColumnValues.isBinary(values.type)) {
            return switch (values.type.kind()) {
                case REAL ->
                    Float.compare(Float.intBitsToFloat((int) left) + 0f, Float.intBitsToFloat((int) right) + 0f);
                case DOUBLE -> Double.compare(Double.longBitsToDouble(left) + 0d, Double.longBitsToDouble(right) + 0d);
                case BOOLEAN, INTEGER, BIGINT, DECIMAL, DATE, TIMESTAMP, TIMESTAMPTZ, TEXT, BLOB, UUID ->
                    Long.compare(left, right);
            };
        }
        int bySign = values.type.kind() == ColumnType.Kind.DECIMAL
                ? Byte.compare(
                        values.heap.array[ColumnValues.offsetOf(left)], values.heap.array[ColumnValues.offsetOf(right)])
                : 0;
        return bySign != 0 ? bySign : values.compareSpans(left, right);
    }
}
