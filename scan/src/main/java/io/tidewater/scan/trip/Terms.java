package io.tidewater.scan.trip;

import io.tidewater.spi.lake.ColumnFilter;
import java.util.List;

/**
 * The values in which reads of one shape differ.
 *
 * @param rowFilters for a view, what its filters imply for the table's own rows
 * @param text for a search, what is sought
 */
public record Terms(List<ColumnFilter> filters, List<ColumnFilter> rowFilters, String text) {
    public Terms(List<ColumnFilter> filters) {
        this(filters, List.of(), "");
    }
}
