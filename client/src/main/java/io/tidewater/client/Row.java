package io.tidewater.client;

import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.Identifiers;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One row of a result. Columns count from 0, and values have the classes of {@link ColumnVector#valueAt}. */
public final class Row {
    private final List<ResultColumn> columns;
    private final List<ColumnVector> vectors;
    private final int row;

    Row(List<ResultColumn> columns, List<ColumnVector> vectors, int row) {
        this.columns = columns;
        this.vectors = vectors;
        this.row = row;
    }

    public @Nullable Object get(int column) {
        return vectors.get(column).valueAt(row);
    }

    public @Nullable Object get(String column) {
        return get(indexOf(column));
    }

    public boolean isNull(int column) {
        return vectors.get(column).isNull(row);
    }

    /** A whole number of any type, such as a count or a sum. It throws if the value is null or does not fit. */
    public long getLong(int column) {
        ColumnVector vector = vectors.get(column);
        if (vector.isNull(row)) {
            throw new IllegalStateException(
                    "Column %s is null".formatted(columns.get(column).name()));
        }
        return switch (vector.type().kind()) {
            case INTEGER -> vector.intAt(row);
            case BIGINT -> vector.longAt(row);
            case DECIMAL -> vector.decimalAt(row).longValueExact();
            case BOOLEAN, REAL, DOUBLE, DATE, TIMESTAMP, TIMESTAMPTZ, TEXT, BLOB, UUID ->
                throw new IllegalStateException("Column %s is a %s, not a whole number"
                        .formatted(columns.get(column).name(), vector.type()));
        };
    }

    public long getLong(String column) {
        return getLong(indexOf(column));
    }

    public List<@Nullable Object> values() {
        List<@Nullable Object> values = new ArrayList<>(vectors.size());
        vectors.forEach(vector -> values.add(vector.valueAt(row)));
        return values;
    }

    @Override
    public String toString() {
        return values().toString();
    }

    private int indexOf(String name) {
        int alike = -1;
        for (int index = 0; index < columns.size(); index++) {
            String other = columns.get(index).name();
            if (other.equals(name)) {
                return index;
            }
            alike = alike < 0 && Identifiers.same(other, name) ? index : alike;
        }
        if (alike >= 0) {
            return alike;
        }
        throw new IllegalArgumentException("The result has no column %s, only %s"
                .formatted(name, columns.stream().map(ResultColumn::name).toList()));
    }
}
