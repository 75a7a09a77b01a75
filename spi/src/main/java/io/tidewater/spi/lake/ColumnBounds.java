package io.tidewater.spi.lake;

import io.tidewater.core.schema.Column;
import io.tidewater.spi.table.TableDefinition;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * Bounds on one column's values in one file. They need not be tight.
 *
 * @param lower in Iceberg's single-value binary form for the type that the file has; null if unknown
 */
public record ColumnBounds(int fieldId, long nullCount, byte @Nullable [] lower, byte @Nullable [] upper) {
    private static final int LISTED_USER_FIELDS = 32;

    /** With the partition, the position, the key, the time and those of {@code cluster_by}. */
    public static final int MAX_LISTED = LISTED_USER_FIELDS + 4 + Sorting.MAX_CLUSTER_COLUMNS;

    /** A whole number of either width, since a column may have been widened after the file was written. */
    public static long number(byte @Nullable [] bound, long ifUnknown) {
        if (bound == null) {
            return ifUnknown;
        }
        ByteBuffer buffer = ByteBuffer.wrap(bound).order(ByteOrder.LITTLE_ENDIAN);
        return bound.length == Integer.BYTES ? buffer.getInt() : buffer.getLong();
    }

    /**
     * Whether the catalog lists a field's bounds: those of the key, the time, the order and the first few columns. Every node keeps them on
     * its heap for each recent file, so they must not grow with a table's width. A file's own footer has them all.
     */
    public static boolean isListed(TableDefinition table, int fieldId) {
        return fieldId < Column.FIRST_USER_FIELD_ID + LISTED_USER_FIELDS
                || fieldId == table.keyFieldId()
                || fieldId == table.timeFieldId()
                || table.isClusteredBy(fieldId);
    }
}
