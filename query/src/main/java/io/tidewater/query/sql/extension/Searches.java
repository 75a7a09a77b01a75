package io.tidewater.query.sql.extension;

import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.schema.Column;
import io.tidewater.query.engine.BatchStream;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.table.IndexDefinition;
import io.tidewater.spi.table.TableDefinition;
import java.util.List;

/**
 * Answers {@code matches(column, text)} from an index, where it is a condition that every row must meet. Anywhere else,
 * {@code matches} is a scalar function of the engine.
 */
public interface Searches {
    /**
     * One search.
     *
     * @param columns at least one, from the cut's schema version, {@link Column#PARTITION} and {@link Column#POSITION}
     * @param filters rows that fail one may be left out, or may not
     */
    record Read(
            TableDefinition table,
            IndexDefinition index,
            String query,
            Cut cut,
            List<Column> columns,
            List<ColumnFilter> filters) {}

    /** The rows within the cut that match, each once, as the columns in order. */
    BatchStream matches(Read read, Deadline deadline);
}
