package io.tidewater.sql.resolve;

import io.tidewater.columns.vector.ColumnValues;
import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.spi.lake.ColumnFilter;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Makes a filter that passes some values of a column: their range, and the values themselves if they are few. One thread uses it. */
public final class ValueBounds {
    /** The heap that the list of values may take. It is sent to every node. */
    private static final long MAX_LIST_BYTES = 1 << 20;

    private static final int VALUE_BYTES = 64;

    private final Column column;
    private final int maxValues;
    private final boolean isIntegral;
    private long least = Long.MAX_VALUE;
    private long greatest = Long.MIN_VALUE;
    private boolean hasNulls;
    private long listBytes;
    /** Null if they are too many, or of a type that no filter takes. */
    private @Nullable Set<Object> values;

    public ValueBounds(Column column, int maxValues) {
        this.column = column;
        this.maxValues = maxValues;
        isIntegral = ColumnValues.isIntegral(column.type());
        values = isIntegral
                        || column.type().equals(ColumnType.TEXT)
                        || column.type().equals(ColumnType.UUID)
                ? new HashSet<>()
                : null;
    }

    public void add(ColumnVector vector) {
        hasNulls |= vector.hasNulls();
        boolean isNarrow = vector.type().widthBytes() == Integer.BYTES;
        for (int row = 0; row < vector.rowCount(); row++) {
            if (isIntegral) {
                long value = isNarrow ? vector.intAt(row) : vector.longAt(row);
                least = Math.min(least, value);
                greatest = Math.max(greatest, value);
                list(value, 0);
            } else if (values != null) {
                String text = String.valueOf(vector.valueAt(row));
                list(text, 2L * text.length());
            }
        }
    }

    private void list(Object value, long textBytes) {
        if (values != null && values.add(value)) {
            listBytes += VALUE_BYTES + textBytes;
            values = listBytes > MAX_LIST_BYTES || values.size() > maxValues ? null : values;
        }
    }

    /** It takes at least one value. No filter passes a null. */
    public Optional<ColumnFilter> filter() {
        List<Object> anyOf = values == null ? List.of() : List.copyOf(values);
        if (hasNulls || (!isIntegral && anyOf.isEmpty())) {
            return Optional.empty();
        }
        return Optional.of(
                isIntegral
                        ? new ColumnFilter(column.fieldId(), least, greatest, anyOf)
                        : new ColumnFilter(column.fieldId(), null, null, anyOf));
    }
}
