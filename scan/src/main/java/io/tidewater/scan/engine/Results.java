package io.tidewater.scan.engine;

import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.Column;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Small conversions between a table's terms and a result's. */
public final class Results {
    private Results() {}

    public static List<ResultColumn> columnsOf(List<Column> columns) {
        return columns.stream()
                .map(column ->
                        new ResultColumn(column.name(), column.sqlType(), column.type(), column.syntax() != null))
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

    /** The same rows in batches of at most this size, or of one row. They are made as they are read. */
    public static Stream<ColumnBatch> slices(ColumnBatch batch, int maxBytes) {
        int rows = batch.rowCount();
        if (batch.sizeBytes() <= maxBytes || rows <= 1) {
            return Stream.of(batch);
        }
        int step = Math.ceilDiv(rows, batch.sizeBytes() / (maxBytes / 4 * 3) + 1);
        return IntStream.range(0, Math.ceilDiv(rows, step))
                .mapToObj(part -> rowsOf(batch, part * step, Math.min(rows, (part + 1) * step)))
                .flatMap(part -> slices(part, maxBytes));
    }

    static ColumnBatch rowsOf(ColumnBatch batch, int fromRow, int toRow) {
        BatchBuilder part = new BatchBuilder(storedColumnsOf(batch));
        for (int index = 0; index < batch.columnCount(); index++) {
            part.column(index).addRows(batch.column(index), fromRow, toRow);
        }
        return part.build();
    }
}
