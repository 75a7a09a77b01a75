package io.tidewater.query.stage;

import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.Column;
import io.tidewater.query.engine.BatchStream;
import io.tidewater.query.engine.Engine;
import io.tidewater.query.engine.Input;
import io.tidewater.query.engine.Results;
import io.tidewater.query.engine.Statement;
import io.tidewater.query.scan.ScanRequest;
import io.tidewater.query.scan.Scans;
import io.tidewater.spi.lake.ColumnFilter;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Computes from a table's own rows what pieces do not cover. Any thread may call, and calls block. */
public final class RawRows {
    /** The name by which a statement reads the rows. */
    public static final String INPUT = "raw";

    /** Up to these sizes, sending the rows to one statement here costs less than a statement on every node. */
    private static final long MAX_SENT_ROWS = 2_000;

    private static final long MAX_SENT_ROWS_BEFORE_LOOKUP = 1_000_000;
    private static final long MAX_READ_AHEAD_BYTES = 4 << 20;

    private final Engine engine;
    private final Scans scans;
    private final LongAdder largeScans;

    /** Lookups come in numbers. While a stage is far behind they would take all the CPU that it needs to catch up. */
    private final Semaphore largeLookup = new Semaphore(1, true);

    public RawRows(Neighbours parts) {
        this.engine = parts.engine();
        this.scans = parts.scans();
        this.largeScans = parts.node()
                .metrics()
                .counter(
                        "piece_read_scans_total",
                        "Reads of views and search indexes that ran SQL over raw rows on other nodes");
    }

    /** Gives what a statement would of a few rows, for less than it costs to start DuckDB. */
    public interface Shortcut {
        Shortcut NONE = (_, _) -> false;

        /** The rows' columns stand in order. Returns false, having given nothing, to leave them to the statement. */
        boolean run(List<ColumnBatch> rows, Consumer<ColumnBatch> result);
    }

    /** @param columns what the statement reads, and {@code result} what it gives */
    public record Work(Statement statement, Shortcut shortcut, List<Column> columns, List<ResultColumn> result) {}

    /**
     * Runs a statement on disjoint sets of the rows in the ranges, and gives its results one after another.
     *
     * @return null if there is sure to be no row
     */
    public @Nullable BatchStream compute(
            Work work, Cut cut, PositionRanges ranges, List<ColumnFilter> filters, Deadline deadline) {
        if (ranges.isEmpty()) {
            return null;
        }
        Statement statement = work.statement;
        List<Column> columns = work.columns;
        boolean isLookup = filters.stream().anyMatch(filter -> !filter.anyOf().isEmpty());
        if (!hasAtMost(ranges, isLookup ? MAX_SENT_ROWS_BEFORE_LOOKUP : MAX_SENT_ROWS)) {
            largeScans.increment();
            ScanRequest.Fragment fragment = new ScanRequest.Fragment(INPUT, statement);
            ScanRequest request = new ScanRequest(cut, ranges, columns, filters, fragment);
            return isLookup ? scanInTurn(work, request, deadline) : scans.scan(request, deadline);
        }
        List<ColumnBatch> rows = scans.scan(new ScanRequest(cut, ranges, columns, filters, null), deadline)
                .drain();
        if (rows.isEmpty()) {
            return null;
        }
        List<ColumnBatch> result = new ArrayList<>();
        if (work.shortcut.run(rows, result::add)) {
            return new Computed(work.result, result.iterator(), null);
        }
        Input input = new Input.Batches(Results.columnsOf(columns), rows);
        return engine.run(new Statement(statement.sql(), statement.parameters(), Map.of(INPUT, input)), deadline);
    }

    /** It reads ahead, usually to the end, so that a slow reader does not keep the turn. */
    private BatchStream scanInTurn(Work work, ScanRequest request, Deadline deadline) {
        try {
            if (!largeLookup.tryAcquire(deadline.remainingMillis(), TimeUnit.MILLISECONDS)) {
                throw new TidewaterException(ErrorCode.TIMEOUT, "Time ran out while a view or index was far behind");
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw TidewaterException.from(e);
        }
        BatchStream rest = null;
        try {
            rest = scans.scan(request, deadline);
            List<ColumnBatch> first = new ArrayList<>();
            for (long bytes = 0;
                    bytes < MAX_READ_AHEAD_BYTES;
                    bytes += first.getLast().sizeBytes()) {
                ColumnBatch batch = rest.next();
                if (batch == null) {
                    rest.close();
                    return new Computed(work.result, first.iterator(), null);
                }
                first.add(batch);
            }
            return new Computed(work.result, first.iterator(), rest);
        } catch (RuntimeException e) {
            if (rest != null) {
                rest.close();
            }
            throw e;
        } finally {
            largeLookup.release();
        }
    }

    private record Computed(
            List<ResultColumn> columns,
            Iterator<ColumnBatch> batches,
            @Nullable BatchStream rest) implements BatchStream {
        @Override
        public @Nullable ColumnBatch next() {
            return batches.hasNext() ? batches.next() : rest == null ? null : rest.next();
        }

        @Override
        public void close() {
            if (rest != null) {
                rest.close();
            }
        }
    }

    private static boolean hasAtMost(PositionRanges ranges, long maxRows) {
        long left = maxRows;
        for (int range = 0; range < ranges.size() && left >= 0; range++) {
            left -= ranges.through(range) - ranges.after(range);
        }
        return left >= 0;
    }
}
