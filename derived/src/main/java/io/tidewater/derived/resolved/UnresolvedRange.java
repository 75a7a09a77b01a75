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
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A stretch of a table for which the resolver's lists may be incomplete: the rows of some times that die between two
 * boundaries. A read must look them up itself.
 */
record UnresolvedRange(ResolvedBoundary from, ResolvedBoundary to, TimeRange times) {
    /** Each slice by position costs a pass over the keys of its times, and a hundred passes as much as sorting those. */
    private static final int MAX_SLICES = 100;
    /** A sample can be this far off. */
    private static final double SAMPLED_FILL = 0.8;

    /** Rows that have been found. One thread uses it. */
    static final class Found {
        final PositionSet.Builder rows = new PositionSet.Builder();
        TimeRange times = TimeRange.NONE;

        static List<Column> columnsIn(TableDefinition table) {
            return Stream.concat(Stream.of(Column.PARTITION, Column.POSITION), table.timeColumn().stream())
                    .toList();
        }

        /** Reads rows of {@linkplain #columnsIn those columns}, and closes them. */
        void addAll(BatchStream found) {
            try (found) {
                ColumnValues rowTimes = new ColumnValues(false);
                for (ColumnBatch batch = found.next(); batch != null; batch = found.next()) {
                    addPositions(batch, rows);
                    if (batch.columnCount() == 2 || batch.column(2).hasNulls()) {
                        times = TimeRange.ALL;
                    } else {
                        rowTimes.reset(batch.column(2).type()).add(batch.column(2), 0, batch.rowCount());
                        Arrays.stream(rowTimes.words, 0, rowTimes.size).forEach(time -> times = times.with(time));
                    }
                }
            }
        }
    }

    /** One of the lookups into which a large one is divided. */
    record Part(UnresolvedRange range, List<ColumnFilter> filters) {}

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
        ScanRequest request = new ScanRequest(
                to.cut().withFloors(floors),
                to.since(from),
                Found.columnsIn(table),
                times.filters(table, filters),
                null);
        LiveScans scans = new LiveScans(stored, tools, List.of(new LiveScans.Start(table, from.deletions())));
        found.addAll(scans.newlyDead(request, deadline));
    }

    /** The same, in parts whose keys each fit one filter. Otherwise all rows of its times would be ranked. */
    void findInParts(
            TableDefinition table,
            Floors floors,
            List<ColumnFilter> filters,
            Scans stored,
            ResolveTools tools,
            Found found,
            Deadline deadline) {
        // Dividing reads all new rows, of which a filter on the key may leave few.
        boolean isWide = filters.stream().allMatch(filter -> filter.fieldId() == table.timeFieldId());
        List<Part> parts = isWide
                ? divide(table, floors, LateLookups.SLICE_ROWS, Map.of(), stored, deadline)
                : List.of(new Part(this, List.of()));
        for (Part part : parts) {
            List<ColumnFilter> all =
                    Stream.concat(filters.stream(), part.filters.stream()).toList();
            part.range.find(table, floors, all, stored, tools, found, deadline);
        }
    }

    /**
     * Lookups of about so many new rows each, which together {@linkplain #find find} all that this one would.
     *
     * @param byDay about how many of the new rows each day has, if that is known. Unless one has too many, they need not be sampled
     */
    List<Part> divide(
            TableDefinition table,
            Floors floors,
            long rowsEach,
            Map<Integer, Long> byDay,
            Scans stored,
            Deadline deadline) {
        long rows = to.rowsSince(from);
        KeySlices spread = new KeySlices(table, (long) (rowsEach * SAMPLED_FILL));
        List<KeySlices.Slice> parts = List.of(new KeySlices.Slice(List.of(), rows));
        boolean isDivided = table.primaryKey() != null
                && rows > rowsEach
                && !spread.columns().isEmpty();
        if (isDivided && !byDay.isEmpty() && Collections.max(byDay.values()) <= rowsEach * SAMPLED_FILL) {
            byDay.forEach(spread::addDay);
            parts = spread.slices();
        } else if (isDivided) {
            ScanRequest request = new ScanRequest(
                    to.cut().withFloors(floors),
                    to.since(from),
                    spread.columns(),
                    times.filters(table, List.of()),
                    null);
            try (BatchStream added = stored.scan(request, deadline)) {
                for (ColumnBatch batch = added.next(); batch != null; batch = added.next()) {
                    spread.add(batch);
                }
            }
            parts = spread.slices();
        }
        List<Part> all = new ArrayList<>();
        for (KeySlices.Slice part : parts) {
            long count = Math.max(1, Math.ceilDiv(part.rows(), rowsEach));
            for (UnresolvedRange slice :
                    count == 1 ? List.of(this) : slices(table, Math.ceilDiv(rows, count), MAX_SLICES)) {
                all.add(new Part(slice, part.filters()));
            }
        }
        return all;
    }

    /** Shorter gaps that follow one another, each with about so many new rows. It stays whole if they would be too many. */
    private List<UnresolvedRange> slices(TableDefinition table, long rowsEach, int maxCount) {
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
