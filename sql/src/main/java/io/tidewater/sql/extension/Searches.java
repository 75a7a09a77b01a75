package io.tidewater.sql.extension;

import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.schema.Column;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.batch.ReadRequest;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.table.IndexDefinition;
import io.tidewater.spi.table.TableDefinition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Answers {@code matches(column, text)} from an index, where it is a condition that every row must meet. Anywhere else,
 * {@code matches} is a scalar function of the engine.
 */
public interface Searches {
    /**
     * One search.
     *
     * @param only if given, just the rows in these ranges
     * @param columns at least one, from the cut's schema version, {@link Column#PARTITION} and {@link Column#POSITION}
     * @param filters rows that fail one may be left out, or may not
     * @param summary if given, the result is that of this statement on disjoint sets of the hits. It has a rollup only if
     *     the filters are the query's whole condition
     * @param ranking given only if the filters are the query's whole condition
     */
    record Read(
            TableDefinition table,
            IndexDefinition index,
            String query,
            Cut cut,
            @Nullable PositionRanges only,
            List<Column> columns,
            List<ColumnFilter> filters,
            ScanRequest.@Nullable Fragment summary,
            @Nullable Ranking ranking) {}

    /**
     * The query wants only so many hits, in this order. Others may be left out.
     *
     * @param fieldId one of the columns: the indexed text for its score, or else a whole number, date or time
     * @param keepsTies whether further sort keys need all that tie with the last of them
     */
    record Ranking(int count, int fieldId, boolean descending, boolean keepsTies) {}

    /** The rows within the cut that match, each once, as the columns in order. */
    BatchStream matches(Read read, Deadline deadline);

    /** The same read for a batch, or null if it does not suit one. The read's cut has no positions yet. */
    @Nullable
    ReadRequest<?, ?> batchRequest(Read read);
}
