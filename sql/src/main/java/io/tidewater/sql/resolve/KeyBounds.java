package io.tidewater.sql.resolve;

import io.tidewater.columns.vector.Values;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.engine.Input;
import io.tidewater.scan.engine.Results;
import io.tidewater.scan.engine.Statement;
import io.tidewater.spi.lake.ColumnFilter;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Narrows a scan to the rows that share their primary key with one of some rows, and few others. One thread uses it. */
final class KeyBounds {
    /** The heap that a column's list of values may take. It is sent to every node. */
    private static final long MAX_LIST_BYTES = 1 << 20;

    private static final int VALUE_BYTES = 64;

    /** The keys themselves are sent to every node, too. */
    private static final long MAX_KEY_BYTES = 4 << 20;

    /** The filters pass every combination of these keys' values, but for so few that costs less than DuckDB on each node. */
    private static final int FEW_KEYS = 256;

    private static final String KEYS = "wanted_keys";

    private final List<Bounds> columns;
    private final List<Column> key;

    /** Null once they are too many. */
    private @Nullable BatchBuilder keys;

    private long rowCount;

    KeyBounds(List<Column> key) {
        this.key = key.stream().map(DeadRows::plainlyNamed).toList();
        keys = new BatchBuilder(this.key);
        columns = key.stream().map(Bounds::new).toList();
    }

    /** The batch starts with the key's columns. */
    void add(ColumnBatch batch) {
        rowCount += batch.rowCount();
        if (keys != null && keys.sizeBytes() + batch.sizeBytes() > MAX_KEY_BYTES) {
            keys = null;
        }
        for (int index = 0; index < columns.size(); index++) {
            columns.get(index).add(batch.column(index));
            if (keys != null) {
                keys.column(index).addRows(batch.column(index), 0, batch.rowCount());
            }
        }
    }

    long rowCount() {
        return rowCount;
    }

    /** It takes at least one row. */
    List<ColumnFilter> filters() {
        return columns.stream().flatMap(bounds -> bounds.filter().stream()).toList();
    }

    /** What leaves out the other keys that the filters pass, where the rows are. Null if that is not worth it. Call it once. */
    ScanRequest.@Nullable Fragment semiJoin() {
        if (keys == null || rowCount <= FEW_KEYS) {
            return null;
        }
        String sql = "FROM %s SEMI JOIN %s USING (%s)".formatted(DeadRows.STORED, KEYS, Fragments.namesOf(key));
        Input wanted = new Input.Batches(Results.columnsOf(key), List.of(keys.build()));
        return new ScanRequest.Fragment(
                DeadRows.STORED, new Statement(sql, List.of(), Map.of(KEYS, wanted)), null, true);
    }

    private static final class Bounds {
        private final Column column;
        private final boolean isIntegral;
        private long least = Long.MAX_VALUE;
        private long greatest = Long.MIN_VALUE;
        private long listBytes;

        /** Null if they are too many, or of a type that no filter takes. */
        private @Nullable Set<Object> values;

        Bounds(Column column) {
            this.column = column;
            isIntegral = Values.isIntegral(column.type());
            values = isIntegral
                            || column.type().equals(ColumnType.TEXT)
                            || column.type().equals(ColumnType.UUID)
                    ? new HashSet<>()
                    : null;
        }

        void add(ColumnVector vector) {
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
                values = listBytes > MAX_LIST_BYTES ? null : values;
            }
        }

        Optional<ColumnFilter> filter() {
            List<Object> anyOf = values == null ? List.of() : List.copyOf(values);
            if (isIntegral) {
                return Optional.of(new ColumnFilter(column.fieldId(), least, greatest, anyOf));
            }
            return anyOf.isEmpty()
                    ? Optional.empty()
                    : Optional.of(new ColumnFilter(column.fieldId(), null, null, anyOf));
        }
    }
}
