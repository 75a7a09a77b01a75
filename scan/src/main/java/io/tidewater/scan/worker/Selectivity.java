package io.tidewater.scan.worker;

import io.tidewater.spi.lake.ColumnBounds;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.lake.DataFile;
import java.util.List;

/** Estimates the share of a file's rows that pass its {@code =} and {@code IN} filters. No answer depends on it. */
final class Selectivity {
    /** PostgreSQL's guess for a column without statistics. */
    private static final int DEFAULT_DISTINCT_VALUES = 200;

    private Selectivity() {}

    static double of(List<ColumnFilter> filters, DataFile file) {
        double share = 1;
        for (ColumnFilter filter : filters) {
            if (!filter.anyOf().isEmpty()) {
                share *= Math.min(1, filter.anyOf().size() / distinctValues(filter, file));
            }
        }
        return share;
    }

    /** Whole numbers are taken to fill their bounds evenly. */
    private static double distinctValues(ColumnFilter filter, DataFile file) {
        return file.bounds().stream()
                .filter(bounds -> bounds.fieldId() == filter.fieldId()
                        && bounds.lower() != null
                        && bounds.upper() != null
                        && filter.anyOf().getFirst() instanceof Long)
                .mapToDouble(bounds -> 1
                        + ((double) ColumnBounds.number(bounds.upper(), 0)
                                - (double) ColumnBounds.number(bounds.lower(), 0)))
                .findAny()
                .orElse(DEFAULT_DISTINCT_VALUES);
    }
}
