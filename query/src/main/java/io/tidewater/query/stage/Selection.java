package io.tidewater.query.stage;

import io.tidewater.core.schema.Column;
import io.tidewater.spi.lake.ColumnFilter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Which rows and columns of pieces are wanted.
 *
 * @param filters rows that fail one may be left out, or may not
 * @param search for an index, the search that the rows match
 */
public record Selection(
        List<Column> columns,
        List<ColumnFilter> filters,
        Expiry expiry,
        @Nullable String search) {
    boolean reads(int fieldId) {
        return fieldId == expiry.fieldId()
                || columns.stream().anyMatch(column -> column.fieldId() == fieldId)
                || filters.stream().anyMatch(filter -> filter.fieldId() == fieldId);
    }

    boolean mayMatch(Bounds bounds) {
        return bounds.mayMatch(filters) && !expiry.removesAll(bounds);
    }
}
