package io.tidewater.derived.build;

import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Floors;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.Since;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.schema.Column;
import io.tidewater.core.wire.Method;
import io.tidewater.derived.node.StageDependencies;
import io.tidewater.derived.piece.Piece;
import io.tidewater.derived.piece.PieceKind;
import io.tidewater.derived.store.Manifest;
import io.tidewater.derived.store.SavedPieces;
import io.tidewater.derived.store.StageId;
import io.tidewater.scan.FileRange;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.engine.Input;
import io.tidewater.scan.engine.QueryErrors;
import io.tidewater.scan.engine.Results;
import io.tidewater.scan.task.DayRows;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.lake.Days;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.task.FailureTracker;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes and uploads the pieces of one job of a {@link Backfill}, from files that it reads on this node. Calls block. */
public final class SliceMaker {
    /** Beyond so many in one job, the slice counts as failing. */
    private static final int MAX_FAILING_ROWS = 64;

    /**
     * @param keyVersion for the pieces' keys. The committer goes on admitting it while the slice is under way
     * @param days {@link Days#ALL} if the files have no other days than the slice's
     * @param floors and {@code schemaVersion} are those of the table's version that has the files
     */
    public record Job(
            StageId stage,
            long keyVersion,
            PositionRanges ranges,
            Days days,
            Floors floors,
            int schemaVersion,
            List<FileRange> files) {}

    /** @param pieces null if the view fails on rows that cannot be named */
    public record Made(@Nullable List<Manifest.Entry> pieces) {}

    @Since(7)
    public static final Method<Job, Made> MAKE = Method.of(605, "make slice", Method.Lane.BULK, Job.class, Made.class)
            .withDetours();

    private final PieceKind kind;
    private final PieceMaker maker;
    private final StageDependencies parts;
    private final SavedPieces saved;
    private final BooleanSupplier isClosed;
    private final PortionHalving halving;

    SliceMaker(PieceKind kind, PieceMaker maker, PieceMaintenance.Shared shared, BooleanSupplier isClosed) {
        this.kind = kind;
        this.maker = maker;
        this.parts = shared.parts();
        this.saved = shared.saved();
        this.isClosed = isClosed;
        this.halving = new PortionHalving(kind.limits().backfillStepRows());
    }

    public Made make(Job job) {
        if (maker.table().schema().version() < job.schemaVersion) {
            Deadline deadline = PieceMaker.workDeadline();
            deadline.await(parts.cluster().refresh(deadline));
        }
        TableDefinition table = maker.table();
        if (table.schema().version() < job.schemaVersion) {
            throw new TidewaterException(ErrorCode.UNAVAILABLE, "This node has not yet heard of a new schema");
        }
        List<Manifest.Entry> pieces = unlessFailing(() -> build(job, table, PositionRanges.EMPTY));
        if (pieces == null) {
            PositionRanges failing = failingRows(job, table);
            pieces = failing.isEmpty() ? null : unlessFailing(() -> build(job, table, failing));
        }
        return new Made(pieces);
    }

    /** Null if the view's SQL fails. */
    private <T> @Nullable T unlessFailing(Callable<T> work) {
        try {
            return work.call();
        } catch (Exception e) {
            TidewaterException failure = TidewaterException.from(e);
            if (QueryErrors.isDueToSql(failure) && kind.passesFailingRows()) {
                return null;
            }
            throw failure;
        }
    }

    private List<Manifest.Entry> build(Job job, TableDefinition table, PositionRanges failing) throws IOException {
        List<Manifest.Entry> pieces;
        try (FailureTracker misfits =
                parts.node().background().failureTracker(SliceRuns.WORK + " in smaller parts", table.id())) {
            // The pieces of a try that was given up are never entered, and are collected.
            do {
                pieces = tryBuild(job, table, job.ranges.minus(failing), misfits);
            } while (pieces == null);
        }
        if (!failing.isEmpty()) {
            try (Piece piece = maker.uncomputed(failing, true)) {
                pieces.add(upload(piece, job));
            }
        }
        return pieces;
    }

    /** Null if a portion did not fit. The next try then keeps each on disk, so that it can be halved. */
    private @Nullable List<Manifest.Entry> tryBuild(
            Job job, TableDefinition table, PositionRanges ranges, FailureTracker misfits) throws IOException {
        List<Manifest.Entry> pieces = new ArrayList<>();
        PortionHalving.Work work = portion -> {
            try (Piece piece = maker.build(new Input.Stream(portion), job.ranges, job.floors.highest(), table, true)) {
                if (piece.rowCount() > 0) {
                    pieces.add(upload(piece, job));
                }
            }
        };
        List<Column> columns = kind.inputColumns(table);
        boolean isHalved = halving.isHalved();
        Deadline deadline = PieceMaker.workDeadline();
        try (BatchStream rows = read(job, table, ranges, columns)) {
            Portions portions = new Portions(
                    rows,
                    kind.limits().fullBytes() / 2,
                    parts.node().background().pacer());
            for (BatchStream portion = portions.next(); portion != null; portion = portions.next()) {
                if (isHalved) {
                    try (Piece spooled = maker.spool(portion, columns)) {
                        halving.run(spooled, columns, work, misfits::failedLastingly);
                    }
                    continue;
                }
                try {
                    work.run(portion);
                } catch (IOException | RuntimeException e) {
                    if (columns.isEmpty()
                            || !(PortionHalving.doesNotFit(e) || PortionHalving.ranOutOfTime(e, deadline))
                            || !halving.halve(portions.portionRows())) {
                        throw e;
                    }
                    misfits.failedLastingly(e);
                    return null;
                }
            }
        }
        return pieces;
    }

    private Manifest.Entry upload(Piece piece, Job job) throws IOException {
        return upload(piece, job.stage.newPieceKey(job.keyVersion));
    }

    Manifest.Entry upload(Piece piece, String key) throws IOException {
        if (isClosed.getAsBoolean()) {
            throw new TidewaterException(ErrorCode.UNAVAILABLE, "The view or index has been dropped or replaced");
        }
        try (Piece ordered = maker.inOrderOfPast(piece)) {
            return saved.upload(ordered, key);
        }
    }

    private BatchStream read(Job job, TableDefinition table, PositionRanges ranges, List<Column> wanted) {
        Cut cut = HistoricalRows.cutThrough(job.ranges, table, job.floors);
        Column time = table.timeColumn()
                .map(own -> new Column(own.fieldId(), "_time", own.type(), true))
                .orElse(null);
        if (time == null || job.days.equals(Days.ALL)) {
            return scan(new ScanRequest(cut, ranges, wanted, List.of(), null), job);
        }
        List<Column> columns = with(wanted, time);
        List<ColumnFilter> filters = job.days.contains(Days.NO_TIME) ? List.of() : job.days.filtersOn(time);
        BatchStream rows = scan(new ScanRequest(cut, ranges, columns, filters, null), job);
        return new DayRows(rows, wanted, time, indexOf(time, columns), job.days);
    }

    private BatchStream scan(ScanRequest request, Job job) {
        return parts.scans().scanHere(request.asLong(true), job.files, PieceMaker.workDeadline());
    }

    /** The positions of the rows on which the view fails alone. Empty if they are too many. */
    private PositionRanges failingRows(Job job, TableDefinition table) {
        List<Column> columns = with(with(kind.inputColumns(table), Column.PARTITION), Column.POSITION);
        List<PositionRanges> found = new ArrayList<>();
        try (BatchStream rows = read(job, table, job.ranges, columns)) {
            for (ColumnBatch batch = rows.next(); batch != null; batch = rows.next()) {
                ColumnVector partitions = batch.column(indexOf(Column.PARTITION, columns));
                ColumnVector positions = batch.column(indexOf(Column.POSITION, columns));
                List<Integer> failing = new ArrayList<>();
                findFailing(batch, 0, batch.rowCount(), table, failing);
                failing.forEach(row -> found.add(
                        PositionRanges.of(partitions.intAt(row), positions.longAt(row) - 1, positions.longAt(row))));
                if (found.size() > MAX_FAILING_ROWS) {
                    return PositionRanges.EMPTY;
                }
            }
        }
        return found.stream().reduce(PositionRanges.EMPTY, PositionRanges::plus);
    }

    private void findFailing(ColumnBatch batch, int from, int to, TableDefinition table, List<Integer> failing) {
        if (failing.size() > MAX_FAILING_ROWS || unlessFailing(() -> tryRows(batch, from, to, table)) != null) {
            return;
        }
        if (to - from == 1) {
            failing.add(from);
        } else {
            findFailing(batch, from, (from + to) / 2, table, failing);
            findFailing(batch, (from + to) / 2, to, table, failing);
        }
    }

    private int tryRows(ColumnBatch batch, int from, int to, TableDefinition table) throws IOException {
        List<Column> columns = kind.inputColumns(table);
        BatchBuilder some = new BatchBuilder(columns);
        for (int index = 0; index < columns.size(); index++) {
            some.column(index).addRows(batch.column(index), from, to);
        }
        Input rows = new Input.Batches(Results.columnsOf(columns), List.of(some.build()));
        try (Piece piece = maker.build(rows, PositionRanges.EMPTY, Floors.NO_TIME, table, false)) {
            return piece.rowCount();
        }
    }

    static List<Column> with(List<Column> columns, Column more) {
        return indexOf(more, columns) >= 0
                ? columns
                : Stream.concat(columns.stream(), Stream.of(more)).toList();
    }

    static int indexOf(Column column, List<Column> columns) {
        return columns.stream().map(Column::fieldId).toList().indexOf(column.fieldId());
    }
}
