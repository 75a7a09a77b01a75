package io.tidewater.derived.view;

import io.tidewater.columns.rollup.Rollup;
import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.derived.piece.PieceExpiry;
import io.tidewater.derived.piece.PieceSelection;
import io.tidewater.derived.read.Concatenation;
import io.tidewater.derived.read.OldRows;
import io.tidewater.derived.read.PieceReader;
import io.tidewater.derived.read.PieceRoute;
import io.tidewater.derived.read.RawRows;
import io.tidewater.scan.batch.ReadRequest;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.engine.EngineStatement;
import io.tidewater.scan.engine.Results;
import io.tidewater.sql.extension.Views;
import io.tidewater.sql.plan.Read;
import io.tidewater.sql.plan.ViewPlan;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gives a view's partial rows at a cut: from its pieces, and from the table's rows for whatever those do not cover. */
public final class ViewReads implements Views {
    private static final long MAX_ROWS_WITHOUT_TURN = 1_000_000;

    private final PieceReader pieces;
    private final PieceRoute batched;
    private final RawRows raw;

    public ViewReads(PieceReader pieces, PieceRoute batched, RawRows raw) {
        this.batched = batched;
        this.pieces = pieces;
        this.raw = raw;
    }

    @Override
    public BatchStream partials(Read read, Deadline deadline) {
        Cut cut = read.cut();
        long storageId = ViewKind.storageId(read.view());
        List<ResultColumn> columns = Results.columnsOf(read.plan().partialColumns());
        PieceReader.Rest fromRows = ranges -> fromRows(read, cut, ranges, deadline);
        PositionRanges only = read.only();
        if (only != null) {
            return new Concatenation(columns).add(() -> fromRows.open(only));
        }
        if (!(pieces.kindOf(cut.tableId(), storageId) instanceof ViewKind kind)) {
            return PieceReader.withoutPieces(cut, columns, fromRows);
        }
        ViewLayout layout = kind.layout();
        ViewLayout.TimeKey key = layout.timeKey();
        boolean hasFloor = !cut.floors().isEmpty() && read.table().timeColumn().isPresent();
        if (hasFloor && key == null) {
            return PieceReader.withoutPieces(cut, columns, fromRows);
        }
        PieceReader.Rest rest = hasFloor && key != null
                ? ranges -> new Concatenation(columns)
                        .add(() -> fromRows.open(ranges))
                        .add(() -> bucketsBeforeFloor(read, layout, key, ranges, deadline))
                : fromRows;
        PieceReader.Unmade unmade = (ranges, days) -> {
            RawRows.Work work = new RawRows.Work(
                    new Buckets(read, layout).partials(false), layout.stored().tableColumns(), read.rowFilters());
            Concatenation rows = new Concatenation(columns);
            work.avoidingDeadRows(read.table())
                    .within(days, read.table())
                    .forEach(part -> rows.add(() -> compute(read, part, cut, ranges, deadline)));
            return rows;
        };
        return pieces.read(
                new PieceReader.Request(storageId, cut, selectionOf(read, layout), columns, rest, unmade), deadline);
    }

    @Override
    public @Nullable ReadRequest<?, ?> batchRequest(Read read) {
        long storageId = ViewKind.storageId(read.view());
        if (!(pieces.kindOf(read.table().id(), storageId) instanceof ViewKind kind)) {
            return null;
        }
        ViewLayout.TimeKey key = kind.layout().timeKey();
        // Without a key of time, pieces are of no use under any floor.
        boolean needsRows = key == null
                ? OldRows.mayBeWanted(read.table(), read.cut(), List.of(), 0)
                : OldRows.mayBeWanted(read.table(), read.cut(), read.rowFilters(), key.widthMicros());
        return needsRows
                ? null
                : batched.request(
                        storageId,
                        read.cut(),
                        selectionOf(read, kind.layout()),
                        (cut, ranges, deadline) -> fromRows(read, cut, ranges, deadline));
    }

    /** Null if the read cannot use pieces. */
    public @Nullable Buckets bucketsOf(Read read) {
        if (!(pieces.kindOf(read.table().id(), ViewKind.storageId(read.view())) instanceof ViewKind kind)) {
            return null;
        }
        boolean hasFloor =
                !read.cut().floors().isEmpty() && read.table().timeColumn().isPresent();
        return hasFloor && kind.layout().timeKey() == null ? null : new Buckets(read, kind.layout());
    }

    static PieceSelection selectionOf(Read read, ViewLayout layout) {
        ViewLayout.TimeKey key = layout.timeKey();
        PieceExpiry expiry = PieceExpiry.of(
                key == null ? null : key.column(), read.cut().floors().highest());
        Rollup totals = read.totals() == null ? null : layout.asStored(read.totals());
        return new PieceSelection(
                totals == null ? layout.shown() : totals.columnsRead(),
                read.keyFilters(),
                read.rowFilters(),
                expiry,
                null,
                totals);
    }

    private @Nullable BatchStream fromRows(Read read, Cut cut, PositionRanges ranges, Deadline deadline) {
        if (ranges.isEmpty()) {
            return null;
        }
        ViewPlan plan = read.plan();
        RawRows.Work work = new RawRows.Work(
                EngineStatement.of(plan.partialSql(RawRows.INPUT)), plan.tableColumns(), read.rowFilters());
        return compute(read, work.avoidingDeadRows(read.table()), cut, ranges, deadline);
    }

    private BatchStream compute(Read read, RawRows.Work work, Cut cut, PositionRanges ranges, Deadline deadline) {
        boolean isLookup =
                read.rowFilters().stream().anyMatch(filter -> !filter.anyOf().isEmpty());
        return isLookup
                ? raw.computeInTurn(read.view().id(), MAX_ROWS_WITHOUT_TURN, work, cut, ranges, deadline)
                : raw.compute(work, cut, ranges, deadline);
    }

    /** Pieces give only the buckets that start at the highest floor or later. These are the kept rows of the others. */
    private @Nullable BatchStream bucketsBeforeFloor(
            Read read, ViewLayout layout, ViewLayout.TimeKey key, PositionRanges uncovered, Deadline deadline) {
        Cut cut = read.cut();
        OldRows old = OldRows.of(read.table(), cut, read.rowFilters(), uncovered, key.widthMicros());
        if (old == null) {
            return null;
        }
        RawRows.Work work = new RawRows.Work(
                new Buckets(read, layout).partials(true), layout.stored().tableColumns(), old.filters());
        return raw.compute(work.avoidingDeadRows(read.table()), cut, old.ranges(), deadline);
    }
}
