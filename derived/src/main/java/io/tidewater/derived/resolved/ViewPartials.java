package io.tidewater.derived.resolved;

import io.tidewater.columns.filter.RowFilter;
import io.tidewater.core.Deadline;
import io.tidewater.core.Floors;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.derived.node.StageDependencies;
import io.tidewater.derived.piece.Piece;
import io.tidewater.derived.piece.PieceBlocks;
import io.tidewater.derived.piece.PieceExpiry;
import io.tidewater.derived.piece.PieceFinder;
import io.tidewater.derived.piece.PieceKind;
import io.tidewater.derived.piece.PieceScan;
import io.tidewater.derived.piece.PieceSelection;
import io.tidewater.derived.piece.PieceWriter;
import io.tidewater.derived.piece.RowCopier;
import io.tidewater.derived.piece.SlabAllocator;
import io.tidewater.derived.store.SavedPieces;
import io.tidewater.derived.view.ViewKind;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.engine.Input;
import io.tidewater.scan.engine.QueryErrors;
import io.tidewater.scan.engine.Results;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.table.ViewDefinition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Makes and reads the partial rows that a table's views have for dead rows. Any thread may call, and calls block. */
final class ViewPartials {
    /** With no room in these, small pieces lie on the heap and others in files. */
    private static final SlabAllocator NO_SLABS = new SlabAllocator(0);

    private static final long BATCH_BYTES = 1 << 20;

    private final StageDependencies parts;
    private final BiFunction<Long, Long, @Nullable PieceKind> kindOf;
    private final SavedPieces saved;

    /** @param kindOf by table and storage ID */
    ViewPartials(StageDependencies parts, BiFunction<Long, Long, @Nullable PieceKind> kindOf, SavedPieces saved) {
        this.parts = parts;
        this.kindOf = kindOf;
        this.saved = saved;
    }

    /** By storage ID. */
    Map<Long, PieceKind> viewsOf(TableDefinition table) {
        Map<Long, PieceKind> kinds = new HashMap<>();
        for (ViewDefinition view : table.views()) {
            kinds.computeIfAbsent(ViewKind.storageId(view), id -> kindOf.apply(table.id(), id));
        }
        kinds.values().removeIf(kind -> !compiles(kind, table));
        return kinds;
    }

    /** A view that does not reports that in its own stage. */
    private static boolean compiles(PieceKind view, TableDefinition table) {
        try {
            view.inputColumns(table);
            return true;
        } catch (TidewaterException e) {
            if (QueryErrors.isDueToSql(e)) {
                return false;
            }
            throw e;
        }
    }

    /** @param rows they have the view's input columns in order */
    Piece build(PieceKind view, TableDefinition table, BatchStream rows, Deadline deadline) throws IOException {
        try (rows;
                PieceWriter out = writer(view, table, false)) {
            view.build(new Input.Stream(rows), table, out, deadline);
            return finish(out, table);
        }
    }

    /** Of those rows that meet the filters. Null if they were packed without the view's columns. */
    @Nullable
    Piece build(
            PieceKind view,
            TableDefinition table,
            RowPacker packer,
            PackedRows rows,
            List<ColumnFilter> filters,
            Deadline deadline)
            throws IOException {
        List<Column> columns = view.inputColumns(table);
        if (!packer.canUnpack(columns)) {
            return null;
        }
        List<ColumnBatch> wanted = new ArrayList<>();
        RowFilter filter = new RowFilter(columns, filters, columns, wanted::add);
        filter.add(packer.unpack(rows, columns));
        filter.flush();
        return wanted.isEmpty()
                ? merge(view, table, List.of(), false, deadline)
                : build(view, table, BatchStream.of(Results.columnsOf(columns), wanted), deadline);
    }

    Piece merge(PieceKind view, TableDefinition table, List<Piece> pieces, boolean isForStore, Deadline deadline)
            throws IOException {
        List<Piece> withRows =
                pieces.stream().filter(piece -> piece.rowCount() > 0).toList();
        try (PieceWriter out = writer(view, table, isForStore)) {
            if (!withRows.isEmpty()) {
                view.merge(withRows, PieceExpiry.NONE, out, deadline);
                // The new piece's checksums would vouch for any damage that came since they were first read.
                withRows.forEach(piece -> piece.checkAgainAfter(0));
            }
            return finish(out, table);
        }
    }

    /** A piece for the store with the partials of one, less those of some of its rows. It fails with TOO_LARGE if the states cannot tell. */
    Piece without(PieceKind view, TableDefinition table, Piece all, List<ColumnBatch> rows, Deadline deadline)
            throws IOException {
        if (rows.isEmpty()) {
            return merge(view, table, List.of(all), true, deadline);
        }
        List<Column> columns = view.pieceColumns(table);
        try (Piece gone = build(
                        view, table, BatchStream.of(Results.columnsOf(view.inputColumns(table)), rows), deadline);
                BatchStream left = view.subtract(
                        new PieceBlocks(List.of(all), columns, _ -> true),
                        new PieceBlocks(List.of(gone), columns, _ -> true));
                PieceWriter out = writer(view, table, false)) {
            view.copy(left, table, out, deadline);
            all.checkAgainAfter(0);
            try (Piece unordered = finish(out, table)) {
                return merge(view, table, List.of(unordered), true, deadline);
            }
        }
    }

    /** The caller closes it. */
    Piece open(ResolvedPiece.Partials partials, Deadline deadline) {
        return partials.unsaved() != null
                ? partials.unsaved().retain()
                : saved.open(Objects.requireNonNull(partials.saved()), deadline);
    }

    /** Gathers what one read wants of some pieces. One thread uses it. */
    final class Selected {
        private final RowCopier copier;
        private final BatchBuilder next;
        private final List<ColumnBatch> batches = new ArrayList<>();
        private long bytesLeft;

        Selected(PieceSelection selection, long maxBytes) {
            copier = new RowCopier(selection);
            next = new BatchBuilder(selection.columns());
            bytesLeft = maxBytes;
        }

        /** False once the rows are too many. */
        boolean add(Piece piece) {
            piece.checkAgainAfter(parts.cache().verifyIntervalNanos());
            PieceScan scan = new PieceScan(piece, 0, null, copier, PieceFinder.ALL);
            while (bytesLeft > 0 && scan.addNextBlockTo(next)) {
                if (next.sizeBytes() >= BATCH_BYTES) {
                    bytesLeft -= next.sizeBytes();
                    batches.add(next.build());
                }
            }
            return bytesLeft > 0;
        }

        List<ColumnBatch> finish() {
            if (next.rowCount() > 0) {
                batches.add(next.build());
            }
            return batches;
        }
    }

    private PieceWriter writer(PieceKind view, TableDefinition table, boolean isForStore) {
        return new PieceWriter(view.pieceColumns(table), parts.cache()::scratchFile, isForStore ? null : NO_SLABS);
    }

    private static Piece finish(PieceWriter out, TableDefinition table) throws IOException {
        return out.finish(PositionRanges.EMPTY, Floors.NO_TIME, table.schema().lastFieldId());
    }
}
