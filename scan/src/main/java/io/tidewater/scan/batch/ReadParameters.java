package io.tidewater.scan.batch;

import io.tidewater.spi.lake.ColumnFilter;
import java.util.List;

/**
 * The values in which reads of one shape differ.
 *
 * @param rowFilters for a view, what its filters imply for the table's own rows
 * @param text for a search, what is sought
 */
public record ReadParameters(List<ColumnFilter> filters, List<ColumnFilter> rowFilters, String text) {
    public ReadParameters(List<ColumnFilter> filters) {
        this(filters, List.of(), "");
    }
}
