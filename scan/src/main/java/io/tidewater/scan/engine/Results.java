package io.tidewater.scan.engine;

import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.Column;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Small conversions between a table's terms and a result's. */
public final class Results {
    private Results() {}

    public static List<ResultColumn> columnsOf(List<Column> columns) {
        return columns.stream()
                .map(column -> ResultColumn.of(column.name(), column.type()))
                .toList();
    }

    /** Columns for building batches of a result. Their field IDs count from 0. */
    public static List<Column> carriersOf(List<ResultColumn> columns) {
        return IntStream.range(0, columns.size())
                .mapToObj(index -> new Column(
                        index, columns.get(index).name(), columns.get(index).carrier(), true))
                .toList();
    }

    /** Every row as a list of Java values. */
    public static List<List<@Nullable Object>> rowsOf(List<ColumnBatch> batches) {
        List<List<@Nullable Object>> rows = new ArrayList<>();
        for (ColumnBatch batch : batches) {
            for (int row = 0; row < batch.rowCount(); row++) {
                List<@Nullable Object> values = new ArrayList<>();
                for (int column = 0; column < batch.columnCount(); column++) {
                    values.add(batch.column(column).valueAt(row));
                }
                rows.add(values);
            }
        }
        return rows;
    }

    /** A batch's own field IDs and types, without names. */
    public static List<Column> storedColumnsOf(ColumnBatch batch) {
        return IntStream.range(0, batch.columnCount())
                .mapToObj(index ->
                        new Column(batch.fieldId(index), "", batch.column(index).type(), true))
                .toList();
    }
}
