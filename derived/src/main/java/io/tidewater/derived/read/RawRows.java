package io.tidewater.derived.read;

import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.derived.node.StageDependencies;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.Scans;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.engine.EngineStatement;
import io.tidewater.scan.engine.ResumedStream;
import io.tidewater.scan.task.ExactFilters;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.lake.Days;
import io.tidewater.spi.table.TableDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Computes from a table's own rows what pieces do not cover. Any thread may call, and calls block. */
public final class RawRows {
    /** The name by which a statement reads the rows. */
    public static final String INPUT = "raw";

    private static final int TURNS = 16;

    /** Many coordinators add up on each node, so there even this share of the rows needs a turn. */
    private static final int FREE_DIVISOR = 16;

    private static final long MAX_READ_AHEAD_BYTES = 4 << 20;

    private final Scans scans;
    private final LongAdder scanCount;
    private final List<Semaphore> turns =
            Stream.generate(() -> new Semaphore(1, true)).limit(TURNS).toList();

    public RawRows(StageDependencies parts) {
        this.scans = parts.scans();
        this.scanCount = parts.node()
                .metrics()
                .counter("piece_read_scans_total", "Reads of views and search indexes that had to scan the table");
    }

    /**
     * @param columns what the statement reads, of the rows that the filters do not rule out
     * @param exactly what it changes in the scan, so that the statement meets no other rows
     */
    public record Work(
            EngineStatement statement,
            List<Column> columns,
            List<ColumnFilter> filters,
            UnaryOperator<ScanRequest> exactly) {

        public Work(EngineStatement statement, List<Column> columns, List<ColumnFilter> filters) {
            this(statement, columns, filters, UnaryOperator.identity());
        }

        /** A read passes over the DELETEs and ERASEs that its filters rule out, and a view's SQL may fail on their rows. */
        public Work avoidingDeadRows(TableDefinition table) {
            return table.isAppendOnly() && !table.isErasing()
                    ? this
                    : new Work(statement, columns, filters, scan -> ExactFilters.apply(scan, filters, null, true));
        }

        /** The same for exactly the rows in some days, as none, one or two works. */
        public List<Work> within(Days days, TableDefinition table) {
            Column time = table.timeColumn().orElse(null);
            if (time == null || days.equals(Days.ALL)) {
                return List.of(this);
            }
            return days.filtersOn(time).stream()
                    .filter(own -> filters.stream()
                            .noneMatch(other -> own.onlyNulls()
                                    ? other.fieldId() == own.fieldId() && !other.onlyNulls()
                                    : own.excludes(other)))
                    .map(own -> new Work(
                            statement,
                            columns,
                            Stream.concat(filters.stream(), Stream.of(own)).toList(),
                            scan -> ExactFilters.apply(exactly.apply(scan), List.of(own), time, false)))
                    .toList();
        }
    }

    /**
     * Runs a statement on disjoint sets of the rows in the ranges, and gives its results one after another.
     */
    public BatchStream compute(Work work, Cut cut, PositionRanges ranges, Deadline deadline) {
        return compute(work, cut, ranges, false, deadline);
    }

    private BatchStream compute(Work work, Cut cut, PositionRanges ranges, boolean yields, Deadline deadline) {
        scanCount.increment();
        ScanRequest.Fragment fragment = new ScanRequest.Fragment(INPUT, work.statement, null, false, null, yields, 0);
        return scans.scan(
                work.exactly.apply(new ScanRequest(cut, ranges, work.columns, work.filters, fragment)), deadline);
    }

    /**
     * The same for reads that come in numbers. While their stage is backfilling or stuck, they take turns at ranges of
     * more than {@code maxRows}, so that it keeps the CPU that it needs to catch up.
     */
    public BatchStream computeInTurn(
            long stageId, long maxRows, Work work, Cut cut, PositionRanges ranges, Deadline deadline) {
        if (areWithin(ranges, maxRows)) {
            return compute(work, cut, ranges, !areWithin(ranges, maxRows / FREE_DIVISOR), deadline);
        }
        Semaphore turn = turns.get(Math.floorMod(Long.hashCode(stageId), TURNS));
        deadline.acquire(turn, "a view or index was far behind");
        try {
            return readAhead(compute(work, cut, ranges, true, deadline));
        } finally {
            turn.release();
        }
    }

    private static boolean areWithin(PositionRanges ranges, long maxRows) {
        return HotTail.atMost(ranges, maxRows).size() == ranges.size();
    }

    /** It usually reads to the end, so that a slow reader does not keep the turn. */
    private static BatchStream readAhead(BatchStream rows) {
        try {
            List<ColumnBatch> first = new ArrayList<>();
            for (long bytes = 0;
                    bytes < MAX_READ_AHEAD_BYTES;
                    bytes += first.getLast().sizeBytes()) {
                ColumnBatch batch = rows.next();
                if (batch == null) {
                    return new ResumedStream(first, rows, true);
                }
                first.add(batch);
            }
            return new ResumedStream(first, rows, false);
        } catch (RuntimeException e) {
            rows.close();
            throw e;
        }
    }
}
