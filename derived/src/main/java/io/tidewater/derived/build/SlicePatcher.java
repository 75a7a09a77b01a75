package io.tidewater.derived.build;

import io.tidewater.columns.filter.PositionSet;
import io.tidewater.columns.filter.RowFilter;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Floors;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.Since;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.Column;
import io.tidewater.core.wire.Method;
import io.tidewater.derived.node.StageDependencies;
import io.tidewater.derived.piece.Piece;
import io.tidewater.derived.piece.PieceBlocks;
import io.tidewater.derived.piece.PieceExpiry;
import io.tidewater.derived.piece.PieceKind;
import io.tidewater.derived.piece.PieceSelection;
import io.tidewater.derived.piece.RangeFilter;
import io.tidewater.derived.piece.RowBounds;
import io.tidewater.derived.store.Manifest;
import io.tidewater.derived.store.SavedPieces;
import io.tidewater.derived.store.Slice;
import io.tidewater.derived.store.StageId;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.engine.Input;
import io.tidewater.scan.engine.Results;
import io.tidewater.spi.table.TableDefinition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Does one job of a {@link Bequest} on this node: takes erased rows out of one slice's pieces, while the files still have them. Calls block. */
public final class SlicePatcher {

    /**
     * @param erasure the schema version of the last ERASE whose rows go, with those of all earlier ones that are pending
     * @param ranges of the slice's layer
     */
    public record Job(StageId stage, int erasure, PositionRanges ranges, Slice slice, Floors floors) {}

    /** @param pieces null if the slice must be made again */
    public record Patched(@Nullable List<Manifest.Entry> pieces) {}

    @Since(7)
    public static final Method<Job, Patched> PATCH = Method.of(
                    607, "patch slice", Method.Lane.BULK, Job.class, Patched.class)
            .withDetours();

    private final PieceKind kind;
    private final PieceMaker maker;
    private final StageDependencies parts;
    private final SavedPieces saved;
    private final SliceMaker uploader;

    SlicePatcher(PieceKind kind, PieceMaker maker, PieceMaintenance.Shared shared, SliceMaker uploader) {
        this.kind = kind;
        this.maker = maker;
        this.parts = shared.parts();
        this.saved = shared.saved();
        this.uploader = uploader;
    }

    public Patched patch(Job job) {
        try {
            TableDefinition table = tableWith(job.erasure);
            ErasedRows erased = ErasedRows.find(
                    parts,
                    table,
                    job.erasure,
                    new ErasedRows.Among(job.ranges, job.slice.days(), job.floors, null),
                    isDivisible(table) ? List.of() : kind.inputColumns(table));
            if (erased.positions().isEmpty()) {
                return new Patched(job.slice.pieces());
            }
            List<Manifest.Entry> patched = new ArrayList<>();
            if (isDivisible(table) || job.slice.state() == Slice.State.GATHERED) {
                for (Manifest.Entry piece : job.slice.pieces()) {
                    patched.addAll(patch(List.of(piece), true, erased, table, job));
                }
            } else {
                patched.addAll(patch(job.slice.pieces(), false, erased, table, job));
            }
            return new Patched(patched);
        } catch (IOException | RuntimeException e) {
            TidewaterException failure = TidewaterException.from(e);
            if (failure.code().isTransient()) {
                throw failure;
            }
            // A piece is lost, the rows are too many, or the view fails on them or cannot subtract them.
            return new Patched(null);
        }
    }

    private TableDefinition tableWith(int erasure) {
        if (maker.table().erasures().latest() < erasure) {
            Deadline deadline = PieceMaker.workDeadline();
            deadline.await(parts.cluster().refresh(deadline));
        }
        TableDefinition table = maker.table();
        if (table.erasures().pending().stream().noneMatch(pending -> pending.schemaVersion() == erasure)) {
            throw new TidewaterException(ErrorCode.UNAVAILABLE, "The ERASE is not pending on this node");
        }
        return table;
    }

    private boolean isDivisible(TableDefinition table) {
        return kind.pieceColumns(table).contains(Column.POSITION);
    }

    /** @param isAlone whether the one piece has all the stage's rows of its own ranges and days, or names each of them */
    private List<Manifest.Entry> patch(
            List<Manifest.Entry> entries, boolean isAlone, ErasedRows erased, TableDefinition table, Job job)
            throws IOException {
        if (isDivisible(table) && !mayHaveAny(entries.getFirst().bounds(), erased, table, job)) {
            return entries;
        }
        List<Piece> pieces = new ArrayList<>();
        try {
            entries.forEach(entry -> pieces.add(saved.open(entry, PieceMaker.workDeadline())));
            PositionRanges ranges = isAlone ? pieces.getFirst().ranges() : job.ranges;
            if (pieces.stream().anyMatch(piece -> !piece.uncomputed().isEmpty())) {
                throw new TidewaterException(ErrorCode.TOO_LARGE, "A piece may lack some of the erased rows");
            }
            BatchStream left = isDivisible(table)
                    ? withoutPositions(pieces, erased.positions(), table)
                    : withoutPartials(pieces, ranges, erased, table);
            return left == null ? entries : write(pieces, left, ranges, isAlone, table, job);
        } finally {
            pieces.forEach(Piece::close);
        }
    }

    /** An index's piece has bounds for the table's own columns, so the conditions' filters spare most pieces a fetch. */
    private boolean mayHaveAny(RowBounds bounds, ErasedRows erased, TableDefinition table, Job job) {
        return table.erasures().pending().stream()
                .filter(erasure -> erasure.schemaVersion() <= job.erasure)
                .map(erasure -> parts.catalog()
                        .conditionOf(erasure, PieceMaker.workDeadline())
                        .filters())
                .anyMatch(filters -> new RangeFilter(
                                new PieceSelection(erased.columns(), filters, List.of(), PieceExpiry.NONE, null))
                        .mayMatch(bounds));
    }

    /** Null if the pieces have none of them. */
    private @Nullable BatchStream withoutPositions(List<Piece> pieces, PositionSet erased, TableDefinition table) {
        List<Column> places = List.of(Column.PARTITION, Column.POSITION);
        RowFilter.Positions isErased = erased.newTest();
        BatchBuilder hits = new BatchBuilder(places);
        try (BatchStream all = new PieceBlocks(pieces, places, _ -> true)) {
            for (ColumnBatch block = all.next(); block != null && hits.rowCount() == 0; block = all.next()) {
                ErasedRows.addWhere(block, places, isErased, hits);
            }
        }
        if (hits.rowCount() == 0) {
            return null;
        }
        List<Column> columns = kind.pieceColumns(table);
        BatchStream all = new PieceBlocks(pieces, columns, _ -> true);
        BatchBuilder kept = new BatchBuilder(columns);
        return new BatchStream() {
            @Override
            public List<ResultColumn> columns() {
                return all.columns();
            }

            @Override
            public @Nullable ColumnBatch next() {
                for (ColumnBatch block; kept.rowCount() == 0 && (block = all.next()) != null; ) {
                    ErasedRows.addWhere(
                            block, columns, (partition, position) -> !isErased.contains(partition, position), kept);
                }
                return kept.rowCount() == 0 ? null : kept.build();
            }

            @Override
            public void close() {}
        };
    }

    /** Null if none of the erased rows counts in these ranges. */
    private @Nullable BatchStream withoutPartials(
            List<Piece> pieces, PositionRanges ranges, ErasedRows erased, TableDefinition table) throws IOException {
        List<Column> inputs = kind.inputColumns(table);
        List<ColumnBatch> own = erased.within(ranges, inputs);
        if (own.isEmpty()) {
            return null;
        }
        Input rows = new Input.Batches(Results.columnsOf(inputs), own);
        List<Column> columns = kind.pieceColumns(table);
        try (Piece gone = maker.build(rows, ranges, Floors.NO_TIME, table, false)) {
            return gone.rowCount() == 0
                    ? null
                    : kind.subtract(
                            new PieceBlocks(pieces, columns, _ -> true),
                            new PieceBlocks(List.of(gone), columns, _ -> true));
        }
    }

    /** @param isAlone whether the rows must stay in one piece, since that stands for its ranges */
    private List<Manifest.Entry> write(
            List<Piece> pieces,
            BatchStream left,
            PositionRanges ranges,
            boolean isAlone,
            TableDefinition table,
            Job job)
            throws IOException {
        List<Manifest.Entry> written = new ArrayList<>();
        try (left) {
            Portions portions = new Portions(
                    left,
                    isAlone ? Long.MAX_VALUE : kind.limits().fullBytes() / 2,
                    parts.node().background().pacer());
            for (BatchStream portion = portions.next(); portion != null; portion = portions.next()) {
                // A view's patched groups come last, and the merge puts them in their places.
                try (Piece part = maker.part(pieces, portion, ranges, table);
                        Piece ordered =
                                isDivisible(table) ? part.retain() : maker.merge(List.of(part), Floors.NO_TIME, true)) {
                    written.add(uploader.upload(
                            ordered, StageId.ofPatches(table.id(), job.erasure).newPieceKey(0)));
                }
            }
        }
        return written;
    }
}
