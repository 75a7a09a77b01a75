package io.tidewater.sql.resolve;

import io.tidewater.core.Cut;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.schema.Column;
import io.tidewater.spi.lake.ColumnFilter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** How a statement tells one table's live rows at a cut. {@link LiveScans#livenessOf} decides it, and plans and readers go by it. */
public sealed interface Liveness {
    /** Rows are only ever added, which mirrors, batched reads, pieces and kept rollups all rely on. */
    record AppendOnly() implements Liveness {}

    /** The stage {@code resolved} is likely to have its dead rows listed. */
    record Listed(LiveScans.Start start, Cut cut, ResolveTools tools) implements Liveness {}

    /**
     * Each read finds the dead rows by itself, since no list is served or it reads changes.
     *
     * @param added for changes, the rows that the cut has and the earlier one lacks
     */
    record Unlisted(
            LiveScans.Start start, Cut cut, @Nullable PositionRanges added, ResolveTools tools) implements Liveness {}

    /** Whether the rows as they were written are all that such a read needs. */
    default boolean isAsStored(List<Column> columns, List<ColumnFilter> filters) {
        return !columns.contains(Column.SIGN)
                && switch (this) {
                    case AppendOnly _ -> true;
                    case Listed listed ->
                        new DeadRows(listed.start, listed.cut, null, filters, roughEdits(listed.tools, listed.cut))
                                .areNone();
                    case Unlisted unlisted ->
                        new DeadRows(
                                        unlisted.start,
                                        unlisted.cut,
                                        unlisted.added,
                                        filters,
                                        roughEdits(unlisted.tools, unlisted.cut))
                                .areNone();
                };
    }

    private static ResolveTools.Edited roughEdits(ResolveTools tools, Cut cut) {
        return cut.edits() == 0 ? ResolveTools.Edited.NONE : tools.roughEditsOf(cut.tableId());
    }
}
