package io.tidewater.derived.resolved;

import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.Floors;
import io.tidewater.core.Position;
import io.tidewater.core.PositionRanges;
import io.tidewater.spi.lake.EditStore;
import io.tidewater.spi.table.Edit;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.sql.resolve.ResolveTools;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * A cut, and how many DELETEs count at it. A row that is dead at one boundary is dead at all that cover it.
 *
 * @param splitsBatches whether it may lie inside a batch, which no watermark does
 */
record ResolvedBoundary(Cut cut, int deletions, boolean splitsBatches) {
    ResolvedBoundary(Cut cut, int deletions) {
        this(cut, deletions, false);
    }

    static ResolvedBoundary startOf(TableDefinition table) {
        return new ResolvedBoundary(
                new Cut(
                        table.id(),
                        new long[table.partitionCount()],
                        table.schemas().getFirst().version(),
                        Floors.NONE),
                0);
    }

    /** Without a primary key, no row beyond the last DELETE makes any difference. */
    static ResolvedBoundary of(TableDefinition table, Cut cut, ResolveTools tools, Deadline deadline) {
        int count = table.deleteCountAt(cut);
        if (table.primaryKey() != null) {
            return new ResolvedBoundary(cut, count);
        }
        if (cut.edits() > 0) {
            EditStore edits = tools.catalog().edits();
            Edit last = edits.require(table.id(), cut.edits(), deadline).get(cut.edits(), edits.pages(deadline));
            return new ResolvedBoundary(cut.withPositions(last.cutIn(table.id()).positions()), count);
        }
        long[] seen = count == 0
                ? new long[cut.partitionCount()]
                : table.deletions().get(count - 1).boundary().stream()
                        .mapToLong(Long::longValue)
                        .toArray();
        return new ResolvedBoundary(cut.withPositions(seen), count);
    }

    /**
     * A later boundary, or one on the way to it if that has far more new rows than these. Each log gets its share. Added rows come only once
     * the logs are through, since they rank by the rows that came before them.
     */
    ResolvedBoundary toward(ResolvedBoundary later, TableDefinition table, long maxRows) {
        int logs = table.partitionCount();
        long addedRows = later.cut.partitionCount() > logs ? later.rowsSince(this, logs) : 0;
        long logRows = later.rowsSince(this) - addedRows;
        long parts = Math.ceilDiv(logRows, maxRows);
        long[] positions = later.positions().clone();
        for (int partition = 0; parts > 1 && partition < logs; partition++) {
            long rows = later.rowsSince(this, partition);
            positions[partition] -= rows - Math.ceilDiv(rows, parts);
        }
        if (addedRows > 0) {
            boolean areLogsThrough = Arrays.equals(positions, 0, logs, later.positions(), 0, logs);
            positions[logs] = areLogsThrough
                    ? positions[logs] - addedRows + Math.clamp(maxRows - logRows, 1, addedRows)
                    : cut.position(logs);
        }
        Cut between = later.cut.withPositions(positions);
        if (between.equals(later.cut)) {
            return later;
        }
        // The later edits may have read rows beyond it.
        Cut reached = between.withEdits(cut.edits());
        return new ResolvedBoundary(reached, table.deleteCountAt(reached), true);
    }

    long[] positions() {
        return cut.positions();
    }

    boolean covers(ResolvedBoundary other) {
        return deletions >= other.deletions && cut.covers(other.positions());
    }

    PositionRanges since(ResolvedBoundary earlier) {
        return PositionRanges.between(earlier.positions(), positions());
    }

    /** Where a partition has changed its epoch, only the rows of the last are counted. */
    long rowsSince(ResolvedBoundary earlier) {
        return IntStream.range(0, cut.partitionCount())
                .mapToLong(partition -> rowsSince(earlier, partition))
                .sum();
    }

    private long rowsSince(ResolvedBoundary earlier, int partition) {
        return Math.min(
                cut.position(partition) - earlier.cut.position(partition), Position.index(cut.position(partition)));
    }

    /** The earlier one's positions in the partitions that have changed their epoch since, and none in the others. */
    long[] positionsOfEndedEpochs(ResolvedBoundary earlier) {
        return IntStream.range(0, cut.partitionCount())
                .mapToLong(
                        partition -> hasEpochOf(earlier, partition) ? Position.NONE : earlier.cut.position(partition))
                .toArray();
    }

    private boolean hasEpochOf(ResolvedBoundary earlier, int partition) {
        return Position.epoch(cut.position(partition)) == Position.epoch(earlier.cut.position(partition));
    }

    /** If so, no row of the earlier one has been lost, and {@link #rowsSince} is exact. */
    boolean hasEpochsOf(ResolvedBoundary earlier) {
        return IntStream.range(0, cut.partitionCount()).allMatch(partition -> hasEpochOf(earlier, partition));
    }
}
