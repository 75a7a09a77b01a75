package io.tidewater.derived.resolved;

import io.tidewater.columns.filter.PositionSet;
import io.tidewater.core.Deadline;
import io.tidewater.core.Floors;
import io.tidewater.scan.OpenLists;
import io.tidewater.scan.RowList;
import io.tidewater.scan.Scans;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.sql.resolve.ResolveTools;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The dead rows that are listed at the end of a piece in which a cut lies. Those that did not die after the cut are dead at it, so a
 * read may look up the piece's rest in place of its start.
 *
 * @param rest from the cut to that end, with the times of the rows
 */
record ListedAhead(UnresolvedRange rest, PositionSet rows) {
    /**
     * @param known the lists at the cut
     * @param later those at the end, where there must be no gap
     */
    static ListedAhead of(
            ResolvedBoundary cut, ResolvedBoundary end, List<RowList> known, List<RowList> later, OpenLists open) {
        Set<Long> knownIds = known.stream().map(RowList::id).collect(Collectors.toSet());
        PositionSet.Builder rows = new PositionSet.Builder();
        TimeRange times = TimeRange.NONE;
        for (RowList list : later) {
            if (!knownIds.contains(list.id())) {
                rows.addAll(open.open(list));
                times = times.span(new TimeRange(list.firstTime(), list.lastTime()));
            }
        }
        return new ListedAhead(new UnresolvedRange(cut, end, times), rows.build());
    }

    /** The end of the gap's piece among these, if fewer rows lie between the cut and it than in the gap, and no DELETE or edit does. */
    static Optional<ResolvedBoundary> nearerEnd(UnresolvedRange gap, Stream<ResolvedBoundary> ends) {
        ResolvedBoundary cut = gap.to();
        return ends.filter(end -> end.covers(cut))
                .findFirst()
                .filter(end -> end.rowsSince(cut) < cut.rowsSince(gap.from())
                        && end.deletions() == cut.deletions()
                        && end.cut().edits() == cut.cut().edits());
    }

    /** Finds what {@link UnresolvedRange#find} would in the gap. A row that fails a filter may be found though it is live. */
    void find(
            TableDefinition table,
            Floors floors,
            List<ColumnFilter> filters,
            Scans stored,
            ResolveTools tools,
            UnresolvedRange.Found found,
            Deadline deadline) {
        if (!rows.isEmpty()) {
            UnresolvedRange.Found diedLater = new UnresolvedRange.Found();
            rest.findInParts(table, floors, filters, stored, tools, diedLater, deadline);
            found.rows.addAll(new PositionSet.Builder()
                    .addAll(rows)
                    .removeAll(diedLater.rows.build())
                    .build());
            found.times = found.times.span(rest.times());
        }
    }
}
