package io.tidewater.sql.resolve;

import io.tidewater.columns.filter.KeyFilter;
import io.tidewater.columns.vector.ColumnValues;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.spi.lake.ColumnFilter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Narrows a scan to the rows that share their primary key with one of some rows, and few others. One thread uses it. */
public final class KeyBounds {
    /** Their filter, of 4 MiB, is sent to every node. */
    private static final long MAX_KEYS = 2 << 20;
    /** With so few values of a column, naming them lets the hot tier's index find their rows. */
    private static final int FEW_VALUES = 64;

    private final List<ValueBounds> columns;
    /** Null once they are too many. */
    private KeyFilter.@Nullable Builder keys;

    private long rowCount;

    public KeyBounds(List<Column> key) {
        keys = new KeyFilter.Builder(key);
        columns = key.stream()
                .map(column -> new ValueBounds(
                        column, ColumnValues.isIntegral(column.type()) ? FEW_VALUES : Integer.MAX_VALUE))
                .toList();
    }

    /** The batch starts with the key's columns. */
    public void add(ColumnBatch batch) {
        add(batch, 0);
    }

    /** Unless the key's columns come first, there is no {@link #keyFilter} afterwards. */
    public void add(ColumnBatch batch, int firstOfKey) {
        rowCount += batch.rowCount();
        keys = rowCount > MAX_KEYS || firstOfKey > 0 ? null : keys;
        if (keys != null) {
            keys.add(batch);
        }
        for (int index = 0; index < columns.size(); index++) {
            columns.get(index).add(batch.column(firstOfKey + index));
        }
    }

    long rowCount() {
        return rowCount;
    }

    /** It takes at least one row. They pass every combination of the keys' values. */
    public List<ColumnFilter> filters() {
        return columns.stream().flatMap(bounds -> bounds.filter().stream()).toList();
    }

    /** What leaves out the other keys that the filters pass. Call it once. */
    public @Nullable KeyFilter keyFilter() {
        return keys == null ? null : keys.build();
    }
}
