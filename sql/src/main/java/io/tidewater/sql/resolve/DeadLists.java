package io.tidewater.sql.resolve;

import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.scan.RowMask;
import io.tidewater.scan.Scans;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.sql.extension.Views;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What the stage {@code resolved} has stored about dead rows, which spares a read most of the work of finding them. Calls block, and
 * give null whenever it cannot help. The read then finds them by itself.
 */
public interface DeadLists {
    /**
     * Which rows are live at the cut, of those that meet the filters.
     *
     * @param stored for whatever the stage has not worked out yet
     * @param isNarrow whether the read wants so few rows that it would rather resolve their keys than do much of the stage's work
     */
    @Nullable
    RowMask liveRows(
            TableDefinition table,
            Cut cut,
            List<ColumnFilter> filters,
            boolean isNarrow,
            Scans stored,
            Deadline deadline);

    /** Those of the rows that the mask keeps. They have these columns in order, among them their positions. */
    List<ColumnBatch> pick(RowMask mask, List<Column> columns, List<ColumnBatch> rows, Deadline deadline);

    /** Says that a read with this mask has failed, perhaps because the store has lost or damaged a list. */
    void doubt(long tableId, RowMask mask);

    /** Keeps a long statement's lists in the store, by having it {@link #doubt} them now and then. Run the result when it ends. */
    Runnable keep(Runnable doubtAll);

    /**
     * A view's partial rows, less those of its dead rows.
     *
     * @param written opens the partial rows of all that was written
     * @param live opens those of the live rows that meet some more filters
     */
    @Nullable
    BatchStream subtract(
            Views.Read read,
            Supplier<BatchStream> written,
            Function<List<ColumnFilter>, BatchStream> live,
            Scans stored,
            Deadline deadline);

    /** Waits until one more statement may find its dead rows by itself, though it has given up its place. The result ends the turn. */
    Runnable takeTurn(Deadline deadline);

    /** Whether it is likely to help with this table. It does not block. */
    boolean isServing(TableDefinition table);
}
