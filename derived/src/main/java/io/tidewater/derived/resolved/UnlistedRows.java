package io.tidewater.derived.resolved;

import io.tidewater.columns.filter.PositionSet;
import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.Floors;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.scan.RowList;
import io.tidewater.scan.RowMask;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.Scans;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.sql.resolve.ResolveTools;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one read had to find out for itself about dead rows, because the resolver's lists did not cover it.
 *
 * @param dead some of them may be listed too
 * @param times those of the dead
 * @param spared live rows that may be listed: below a retention floor, a row wins once those that beat it are removed
 */
record UnlistedRows(int timeFieldId, List<RowList> dead, TimeRange times, List<RowList> spared) {
    /** A read of few rows would rather resolve their keys than look up those of more new rows than this. */
    private static final long FEW_ROWS = 1_000_000;

    /**
     * Null if the read had better do without the lists.
     *
     * @param ahead if given, it stands in for the gap
     * @param floorMicros the lists say nothing about rows before this retention floor
     */
    static @Nullable UnlistedRows find(
            TableDefinition table,
            Cut cut,
            List<ColumnFilter> filters,
            @Nullable UnresolvedRange gap,
            @Nullable ListedAhead ahead,
            long floorMicros,
            boolean isNarrow,
            Scans stored,
            ResolveTools tools,
            Deadline deadline) {
        Floors floors = cut.floors();
        TimeRange wanted = TimeRange.of(table, filters);
        TimeRange old =
                wanted.intersect(TimeRange.before(TimeRange.at(table, Math.max(floorMicros, floors.highest()))));
        if (floorMicros > floors.highest() && !old.isEmpty()) {
            return null;
        }
        UnresolvedRange range = ahead == null ? gap : ahead.rest();
        // Without a primary key, testing the DELETEs' conditions is all that either way would do.
        if (range != null
                && (table.primaryKey() == null || (isNarrow && range.to().rowsSince(range.from()) > FEW_ROWS))) {
            return null;
        }
        UnresolvedRange.Found found = new UnresolvedRange.Found();
        PositionSet.Builder late = new PositionSet.Builder();
        PositionRanges afterFloor = floors.keepingBefore(floors.highest(), PositionRanges.upTo(cut.positions()));
        if (!old.isEmpty() && table.primaryKey() != null && !afterFloor.isEmpty()) {
            ScanRequest request = new ScanRequest(
                    cut, afterFloor, List.of(Column.PARTITION, Column.POSITION), old.filters(table, filters), null);
            boolean hasAny = false;
            try (BatchStream rows = stored.scan(request, deadline)) {
                for (ColumnBatch batch = rows.next(); batch != null; batch = rows.next()) {
                    UnresolvedRange.addPositions(batch, late);
                    hasAny = true;
                }
            }
            if (hasAny) {
                new UnresolvedRange(
                                ResolvedBoundary.startOf(table), ResolvedBoundary.of(table, cut, tools, deadline), old)
                        .find(table, floors, filters, stored, tools, found, deadline);
            }
        }
        // What is listed ahead says nothing about the old times either.
        List<RowList> spared = old.lists(late.removeAll(found.rows.build()).build());
        if (ahead != null) {
            ahead.find(table, floors, filters, stored, tools, found, deadline);
        } else if (gap != null) {
            gap.findInParts(table, floors, filters, stored, tools, found, deadline);
        }
        return new UnlistedRows(table.timeFieldId(), found.times.lists(found.rows.build()), found.times, spared);
    }

    RowMask deadRowsBeyond(List<RowList> listed) {
        return new RowMask(timeFieldId, dead, listed, true);
    }

    RowMask liveRows(List<RowList> listed) {
        return new RowMask(
                timeFieldId, Stream.concat(listed.stream(), dead.stream()).toList(), spared, false);
    }
}
