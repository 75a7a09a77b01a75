package io.tidewater.derived.resolved;

import io.tidewater.columns.filter.PositionSet;
import io.tidewater.columns.vector.ColumnValues;
import io.tidewater.core.Deadline;
import io.tidewater.core.Floors;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.schema.Column;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.Scans;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.sql.resolve.LiveScans;
import io.tidewater.sql.resolve.ResolveTools;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * A stretch of a table for which the resolver's lists may be incomplete: the rows of some times that die between two
 * boundaries. A read must look them up itself.
 */
record UnresolvedRange(ResolvedBoundary from, ResolvedBoundary to, TimeRange times) {
    /** Dead rows that have been found. One thread uses it. */
    static final class Found {
        final PositionSet.Builder rows = new PositionSet.Builder();
        TimeRange times = TimeRange.NONE;
    }

    /**
     * Looks them up in the table, as a read without lists would.
     *
     * @param filters rows that fail one may be left out
     */
    void find(
            TableDefinition table,
            Floors floors,
            List<ColumnFilter> filters,
            Scans stored,
            ResolveTools tools,
            Found found,
            Deadline deadline) {
        List<Column> columns = Stream.concat(Stream.of(Column.PARTITION, Column.POSITION), table.timeColumn().stream())
                .toList();
        ScanRequest request = new ScanRequest(
                to.cut().withFloors(floors), to.since(from), columns, times.filters(table, filters), null);
        LiveScans scans = new LiveScans(stored, tools, List.of(new LiveScans.Start(table, from.deletions())));
        try (BatchStream dead = scans.newlyDead(request, deadline)) {
            ColumnValues rowTimes = new ColumnValues(false);
            for (ColumnBatch batch = dead.next(); batch != null; batch = dead.next()) {
                addPositions(batch, found.rows);
                if (batch.columnCount() == 2 || batch.column(2).hasNulls()) {
                    found.times = TimeRange.ALL;
                } else {
                    rowTimes.reset(batch.column(2).type()).add(batch.column(2), 0, batch.rowCount());
                    Arrays.stream(rowTimes.words, 0, rowTimes.size)
                            .forEach(time -> found.times = found.times.with(time));
                }
            }
        }
    }

    /** Shorter gaps that follow one another, each with about so many new rows. It stays whole if they would be too many. */
    List<UnresolvedRange> slices(TableDefinition table, long rowsEach, int maxCount) {
        if (table.primaryKey() == null || to.rowsSince(from) > rowsEach * maxCount) {
            return List.of(this);
        }
        List<UnresolvedRange> slices = new ArrayList<>();
        for (ResolvedBoundary start = from; !start.covers(to); start = slices.getLast().to) {
            slices.add(new UnresolvedRange(start, start.toward(to, table, rowsEach), times));
        }
        return slices;
    }

    /** @param batch it starts with the partition and the position */
    static void addPositions(ColumnBatch batch, PositionSet.Builder into) {
        ColumnVector partitions = batch.column(0);
        ColumnVector positions = batch.column(1);
        for (int row = 0; row < batch.rowCount(); row++) {
            into.add(partitions.intAt(row), positions.longAt(row));
        }
    }
}
