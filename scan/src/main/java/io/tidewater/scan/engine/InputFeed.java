package io.tidewater.scan.engine;

import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.scan.engine.wire.EngineReply;
import io.tidewater.scan.engine.wire.InputChunk;
import io.tidewater.spi.log.HotBatch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One scan of a source, which packs the wanted columns of pieces of any size into input chunks for the engine. */
final class InputFeed {
    /** Large enough that a message costs little beside its rows, and small enough to stay in the processor's cache. */
    private static final int INPUT_CHUNK_BYTES = 256 << 10;

    private static final int MAX_INPUT_CHUNK_ROWS = 1 << 20;

    /** With this many rows DuckDB can work, so a stream is not kept waiting for more. */
    private static final int ENOUGH_ROWS = 2048;

    private final EngineReply.Wanted wanted;
    private final RowSource source;
    private final RowSource.Pieces pieces;
    private BatchBuilder builder;

    /** A batch leaves out its null columns, so its own size does not bound this. */
    private final int mostRows;

    private @Nullable HotBatch piece;
    private int nextRow;

    InputFeed(EngineReply.Wanted wanted, RowSource source) {
        this.wanted = wanted;
        this.source = source;
        pieces = source.open().get();
        mostRows = Math.min(
                ENOUGH_ROWS,
                INPUT_CHUNK_BYTES / (Long.BYTES * Math.max(1, wanted.columns().size())));
        builder = newBuilder();
    }

    InputChunk next() {
        List<Integer> columns = wanted.columns();
        int rows = 0;
        while (rows == 0 || (rows < MAX_INPUT_CHUNK_ROWS && builder.sizeBytes() < INPUT_CHUNK_BYTES)) {
            if (piece == null || nextRow == piece.toRow()) {
                if (rows >= ENOUGH_ROWS && !source.isAtHand()) {
                    break;
                }
                piece = pieces.next();
                if (piece == null) {
                    return new InputChunk(wanted.scan(), rows, builder.build(), true);
                }
                nextRow = piece.fromRow();
                continue;
            }
            long rowsThatFit = (long) INPUT_CHUNK_BYTES
                    * piece.batch().rowCount()
                    / piece.batch().widenedBytes();
            int count = Math.clamp(Math.min(rowsThatFit, mostRows), 1, piece.toRow() - nextRow);
            for (int index = 0; index < columns.size(); index++) {
                source.copy(columns.get(index), piece, nextRow, count, builder.column(index));
            }
            nextRow += count;
            rows += count;
        }
        // DuckDB may never ask for more, and does not say so. Large rows are dropped as soon as they have been copied.
        boolean isSpent = piece != null && nextRow == piece.toRow();
        if (isSpent) {
            piece = null;
        }
        InputChunk inputChunk = new InputChunk(wanted.scan(), rows, builder.build(), false);
        if (inputChunk.batch().sizeBytes() > 3 * INPUT_CHUNK_BYTES) {
            builder = newBuilder();
        }
        if (isSpent) {
            pieces.letGo();
        }
        return inputChunk;
    }

    private BatchBuilder newBuilder() {
        return new BatchBuilder(Results.carriersOf(
                wanted.columns().stream().map(source.columns()::get).toList()));
    }
}
