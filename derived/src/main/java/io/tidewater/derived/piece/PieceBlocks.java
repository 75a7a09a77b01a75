package io.tidewater.derived.piece;

import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.Column;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.engine.Results;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The rows of some blocks of pieces, under columns that may be of a later schema. The caller holds the pieces meanwhile. */
public final class PieceBlocks implements BatchStream {
    private final Iterator<Piece> pieces;
    private final List<Column> columns;
    private final RowCopier copier;
    private final PieceFinder finder;
    private final BatchBuilder rows;
    private @Nullable PieceScan scan;

    /** @param isWanted tells by a block's bounds */
    public PieceBlocks(List<Piece> pieces, List<Column> columns, Predicate<RowBounds> isWanted) {
        this.pieces = pieces.iterator();
        this.columns = columns;
        this.copier = new RowCopier(new PieceSelection(columns, List.of(), List.of(), PieceExpiry.NONE, null));
        this.rows = new BatchBuilder(columns);
        this.finder = new PieceFinder() {
            @Override
            public Candidates find(Piece piece) {
                PieceKind.requireKnownTypes(piece.read(0), columns);
                return Candidates.ALL;
            }

            @Override
            public boolean mayWant(RowBounds bounds) {
                return isWanted.test(bounds);
            }
        };
    }

    @Override
    public List<ResultColumn> columns() {
        return Results.columnsOf(columns);
    }

    @Override
    public @Nullable ColumnBatch next() {
        while (scan == null || !scan.addNextBlockTo(rows)) {
            if (!pieces.hasNext()) {
                return null;
            }
            scan = new PieceScan(pieces.next(), 0, null, copier, finder);
        }
        return rows.build();
    }

    @Override
    public void close() {}
}
