package io.tidewater.columns.rollup;

import io.tidewater.columns.vector.ColumnValues;
import io.tidewater.columns.vector.Columns;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A GROUP BY plain enough to be computed straight from batches and pages, several times faster than DuckDB can. Its partial
 * rows have the keys and then the measures. {@link Groups} may give a group in more than one, and a {@link SortedRollup} does not.
 */
public record Rollup(List<Key> keys, List<Measure> measures) {
    /**
     * A column's values, in its own type.
     *
     * @param step values are rounded down to a multiple of this, in the column's own unit; 1 keeps them
     */
    public record Key(Column column, long step) {}

    /** For {@code count(*)}, the column is {@link Column#POSITION}, which is then not read. */
    public record Measure(Function function, Column column) {
        boolean countsRows() {
            return function == Function.COUNT && column.fieldId() == Column.POSITION.fieldId();
        }

        boolean isFloating() {
            return column.type().equals(ColumnType.REAL) || column.type().equals(ColumnType.DOUBLE);
        }

        public ColumnType resultType() {
            return switch (function) {
                case COUNT, SUM_OF_COUNTS -> ColumnType.BIGINT;
                case SUM ->
                    isFloating()
                            ? ColumnType.DOUBLE
                            : ColumnType.decimal(38, column.type().scale());
                case MIN, MAX -> column.type();
            };
        }
    }

    public enum Function {
        /** A BIGINT. */
        COUNT,
        /** A DOUBLE for REAL and DOUBLE, and else a DECIMAL of 38 digits with the column's scale. */
        SUM,
        /** Merges counts, so it is a BIGINT and never null. */
        SUM_OF_COUNTS,
        MIN,
        MAX
    }

    /** Keys, MIN and MAX need whole numbers, short decimals, dates or timestamps. SUM also takes floating point. */
    public boolean isSupported() {
        return keys.stream().allMatch(key -> ColumnValues.isWhole(key.column().type()))
                && measures.stream()
                        .allMatch(measure -> measure.function() == Function.COUNT
                                || ColumnValues.isWhole(measure.column().type())
                                || (measure.function() == Function.SUM && measure.isFloating()));
    }

    public List<Column> columnsRead() {
        return Stream.concat(
                        keys.stream().map(Key::column),
                        measures.stream()
                                .filter(measure -> !measure.countsRows())
                                .map(Measure::column))
                .toList();
    }

    /** Merges a few thousand partial rows into one for each group. Their columns are taken by order. */
    public List<ColumnBatch> merge(List<ColumnBatch> partials) {
        List<Column> columns = resultColumns();
        List<Key> sameKeys = columns.stream()
                .limit(keys.size())
                .map(column -> new Key(column, 1))
                .toList();
        List<Measure> merges = new ArrayList<>();
        for (Measure measure : measures) {
            Function function = measure.function() == Function.COUNT ? Function.SUM_OF_COUNTS : measure.function();
            merges.add(new Measure(function, columns.get(keys.size() + merges.size())));
        }
        Groups groups = new Groups(new Rollup(sameKeys, merges));
        int count = partials.stream().mapToInt(ColumnBatch::rowCount).sum();
        Columns.Loader<RuntimeException> rows =
                (index, into) -> partials.forEach(batch -> into.add(batch.column(index), 0, batch.rowCount()));
        groups.add(
                Columns.of(rows, new ColumnValues(false)),
                IntStream.range(0, count).toArray(),
                count);
        BatchBuilder merged = new BatchBuilder(columns);
        groups.drainTo(merged, () -> {});
        return count == 0 ? List.of() : List.of(merged.build());
    }

    public List<Column> resultColumns() {
        List<Column> columns = new ArrayList<>();
        keys.forEach(
                key -> columns.add(new Column(columns.size(), "", key.column().type(), true)));
        measures.forEach(measure -> columns.add(new Column(columns.size(), "", measure.resultType(), true)));
        return columns;
    }
}
