package io.tidewater.sql.resolve;

import io.tidewater.columns.filter.PositionSet;
import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.Position;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.Token;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.scan.RowMask;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.Scans;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.engine.EngineStatement;
import io.tidewater.spi.stage.Cuts;
import io.tidewater.spi.table.Deletion;
import io.tidewater.spi.table.EditLog;
import io.tidewater.spi.table.TableDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether retention has taken any of some rows. A floor names all positions that were durable when it was set, whatever their
 * rows' times, so it cannot tell. But positions have no gaps and dead rows stay stored, so a count of the rows that are left can.
 * Rows that an ERASE has removed from the files count as taken too. Its calls block.
 */
public final class ExpiredRows {
    private static final String INPUT = "kept_rows";
    private static final ScanRequest.Fragment COUNT =
            new ScanRequest.Fragment(INPUT, EngineStatement.of("SELECT count(*) FROM " + INPUT));

    private final Scans written;
    private final Supplier<Cuts> cuts;
    private final ResolveTools tools;

    /** @param written gives dead rows too, and erased ones for as long as they are stored */
    public ExpiredRows(Scans written, Supplier<Cuts> cuts, ResolveTools tools) {
        this.written = written;
        this.cuts = cuts;
        this.tools = tools;
    }

    /** Whether the cut's floors have taken a row of these ranges, which lie within the cut. */
    public boolean anyIn(Cut cut, PositionRanges ranges, Deadline deadline) {
        PositionRanges covered = cut.floors().coveredPartOf(ranges);
        return !covered.isEmpty() && countKept(cut, covered, null, deadline) < countWritten(cut, covered, deadline);
    }

    /** Likewise for the rows of the DELETEs between two cuts. It is true if their positions are not known, or are too many to send. */
    public boolean anyDeletedBetween(TableDefinition table, Cut start, Cut cut, Deadline deadline) {
        List<Deletion> deletions =
                tools.deletedBetween(table, table.deleteCountAt(start), table.deleteCountAt(cut), deadline);
        PositionSet deleted = tools.conditionsOf(deletions, deadline)
                .union(LiveScans.MAX_MASK_BYTES)
                .orElse(null);
        return deleted == null || countKept(cut, null, LiveScans.maskOf(table, deleted), deadline) < deleted.count();
    }

    private long countKept(Cut cut, @Nullable PositionRanges only, @Nullable RowMask mask, Deadline deadline) {
        long count = 0;
        try (BatchStream counts = written.scan(
                new ScanRequest(cut, only, List.of(Column.POSITION), List.of(), COUNT).with(mask), deadline)) {
            for (ColumnBatch batch = counts.next(); batch != null; batch = counts.next()) {
                for (int row = 0; row < batch.rowCount(); row++) {
                    count += batch.column(0).longAt(row);
                }
            }
        }
        return count;
    }

    private long countWritten(Cut cut, PositionRanges ranges, Deadline deadline) {
        if (cut.edits() == 0) {
            return countInLogs(cut.tableId(), ranges, deadline);
        }
        EditLog edits = tools.catalog().edits().require(cut.tableId(), cut.edits(), deadline);
        int logs = edits.recent().getLast().basis().size();
        PositionRanges added = ranges.onlyPartitions(partition -> partition == logs);
        return countInLogs(cut.tableId(), ranges.minus(added), deadline)
                + IntStream.range(0, added.size())
                        .mapToLong(range -> edits.added().count(added.after(range), added.through(range)))
                        .sum();
    }

    /** Counts each range's last epoch, and goes on with what is left before that epoch's start record. */
    private long countInLogs(long tableId, PositionRanges ranges, Deadline deadline) {
        long count = 0;
        for (PositionRanges left = ranges; !left.isEmpty(); ) {
            List<Token.Mark> starts = new ArrayList<>();
            List<Long> afters = new ArrayList<>();
            for (int range = 0; range < left.size(); range++) {
                long start = Position.of(Position.epoch(left.through(range)), 0);
                count += left.through(range) - Math.max(start, left.after(range));
                if (left.after(range) < start) {
                    starts.add(new Token.Mark(tableId, left.partition(range), start));
                    afters.add(left.after(range));
                }
            }
            List<Long> lastRows = deadline.await(cuts.get().lastRowsBefore(starts));
            PositionRanges.Builder earlier = new PositionRanges.Builder();
            for (int index = 0; index < starts.size(); index++) {
                long lastRow = lastRows.get(index);
                if (lastRow > afters.get(index)) {
                    earlier.add(starts.get(index).partition(), afters.get(index), lastRow);
                }
            }
            left = earlier.build();
        }
        return count;
    }
}
