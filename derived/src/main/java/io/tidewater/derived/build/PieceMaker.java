package io.tidewater.derived.build;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Floors;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.derived.node.StageDependencies;
import io.tidewater.derived.piece.HotStep;
import io.tidewater.derived.piece.Piece;
import io.tidewater.derived.piece.PieceExpiry;
import io.tidewater.derived.piece.PieceKind;
import io.tidewater.derived.piece.PieceWriter;
import io.tidewater.derived.piece.SlabAllocator;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.engine.Input;
import io.tidewater.spi.log.HotBatch;
import io.tidewater.spi.log.HotRows;
import io.tidewater.spi.table.TableDefinition;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Makes one stage's pieces, from rows or from other pieces. Any thread may call, and calls block. */
public final class PieceMaker {
    static final long WORK_MILLIS = 600_000;

    /** How much larger than in the log a step's rows may be once they are decoded. */
    private static final int MAX_GROWTH = 4;

    /** Every read carries them. A merge that would have more is left uncomputed as a whole. */
    static final int MAX_UNCOMPUTED_RANGES = 1_024;

    private final long tableId;
    private final PieceKind kind;
    private final StageDependencies parts;
    private final SlabAllocator slabs;
    private final LongAdder builtBytes;
    private final LongAdder mergedBytes;

    PieceMaker(long tableId, PieceKind kind, StageDependencies parts, SlabAllocator slabs) {
        this.slabs = slabs;
        this.tableId = tableId;
        this.kind = kind;
        this.parts = parts;
        String help = "Bytes of the pieces that views and search indexes have made";
        this.builtBytes = parts.node().metrics().counter("piece_bytes_total{from=\"rows\"}", help);
        this.mergedBytes = parts.node().metrics().counter("piece_bytes_total{from=\"pieces\"}", help);
    }

    static Deadline workDeadline() {
        return Deadline.afterMillis(WORK_MILLIS);
    }

    TableDefinition table() {
        return parts.cluster().state().table(tableId).definition();
    }

    /** Of as much of the ranges as the hot tier has and one step takes. Null if that is nothing, or if a row fails. */
    @Nullable
    Piece buildFromHotTier(PositionRanges wanted) throws IOException {
        if (wanted.isEmpty()) {
            return null;
        }
        try (HotRows hot = parts.hotTier().pin(tableId, wanted, kind.limits().liveStepBytes())) {
            // Read after the pin, a leader's schema covers all its rows.
            TableDefinition table = table();
            List<Column> columns = kind.inputColumns(table);
            HotStep step = HotStep.first(
                    hot,
                    columns,
                    MAX_GROWTH * kind.limits().liveStepBytes(),
                    kind.liveStepRows(
                            hot.batches().stream().mapToLong(HotBatch::rowCount).sum()));
            Input rows = step.batches().isEmpty() ? null : new Input.TableRows(columns, step.batches(), List.of());
            return step.ranges().isEmpty() ? null : build(rows, step.ranges(), Floors.NO_TIME, table, false);
        } catch (TidewaterException e) {
            if (e.code().isTransient()) {
                throw e;
            }
            return null;
        }
    }

    /** @param rows all those in the ranges, apart from any below the floor; null if there are none */
    Piece build(
            @Nullable Input rows, PositionRanges ranges, long floorMicros, TableDefinition table, boolean isForStore)
            throws IOException {
        try (PieceWriter out = writer(table, isForStore)) {
            if (rows != null) {
                kind.build(rows, table, out, workDeadline());
            }
            Piece piece = out.finish(ranges, floorMicros, table.schema().lastFieldId());
            builtBytes.add(piece.sizeBytes());
            return piece;
        }
    }

    /** A piece that leaves all these ranges to its readers. */
    Piece uncomputed(PositionRanges ranges, boolean isForStore) throws IOException {
        TableDefinition table = table();
        try (PieceWriter out = writer(table, isForStore)) {
            return out.finish(ranges, ranges, Floors.NO_TIME, table.schema().lastFieldId());
        }
    }

    /** @param floorMicros rows below it may be left out; {@link Floors#NO_TIME} keeps all */
    Piece merge(List<Piece> pieces, long floorMicros, boolean isForStore) throws IOException {
        PositionRanges ranges = pieces.stream().map(Piece::ranges).reduce(PositionRanges.EMPTY, PositionRanges::plus);
        return merge(pieces, ranges, floorMicros, isForStore);
    }

    /** A piece for the store, of some of the rows of others. */
    Piece part(List<Piece> pieces, BatchStream rows, PositionRanges ranges, TableDefinition table) throws IOException {
        pieces.forEach(piece -> PieceKind.requireKnownField(piece.lastFieldId(), table));
        try (PieceWriter out = writer(table, true)) {
            kind.copy(rows, table, out, workDeadline());
            pieces.forEach(piece -> piece.checkAgainAfter(0));
            long floorMicros =
                    pieces.stream().mapToLong(Piece::floorMicros).max().orElseThrow();
            Piece piece = out.finish(ranges, floorMicros, table.schema().lastFieldId());
            mergedBytes.add(piece.sizeBytes());
            return piece;
        }
    }

    /** @param ranges for the new piece's footer. Those of a slice's pieces overlap */
    Piece merge(List<Piece> pieces, PositionRanges ranges, long floorMicros, boolean isForStore) throws IOException {
        TableDefinition table = table();
        PositionRanges uncomputed = PositionRanges.EMPTY;
        long highestFloor = floorMicros;
        for (Piece piece : pieces) {

            uncomputed = uncomputed.plus(piece.uncomputed());
            highestFloor = Math.max(highestFloor, piece.floorMicros());
            PieceKind.requireKnownField(piece.lastFieldId(), table);
        }
        if (uncomputed.size() > ranges.size() + MAX_UNCOMPUTED_RANGES) {
            return uncomputed(ranges, isForStore);
        }
        List<Piece> withRows =
                pieces.stream().filter(piece -> piece.rowCount() > 0).toList();
        try (PieceWriter out = writer(table, isForStore)) {
            if (!withRows.isEmpty()) {
                withRows.forEach(piece -> piece.checkAgainAfter(0));
                kind.merge(withRows, PieceExpiry.of(kind.timeColumn(table), floorMicros), out, workDeadline());
                // The new piece's checksums would vouch for any damage that came while they were read.
                withRows.forEach(piece -> piece.checkAgainAfter(0));
            }
            Piece piece =
                    out.finish(ranges, uncomputed, highestFloor, table.schema().lastFieldId());
            mergedBytes.add(piece.sizeBytes());
            return piece;
        }
    }

    /** The same rows in {@linkplain PieceKind#reorderPast the order for past days}, which may be the same piece. The caller closes it too. */
    Piece inOrderOfPast(Piece piece) throws IOException {
        try (PieceWriter out = writer(table(), true)) {
            if (!kind.reorderPast(
                    piece, (int) TimeUnit.MILLISECONDS.toDays(System.currentTimeMillis()), out, workDeadline())) {
                return piece.retain();
            }
            piece.checkAgainAfter(0);
            return out.finish(piece.ranges(), piece.uncomputed(), piece.floorMicros(), piece.lastFieldId());
        }
    }

    /** A local copy of some of the table's rows, which can be read again in parts. */
    Piece spool(BatchStream rows, List<Column> columns) throws IOException {
        return spool(rows, columns, Long.MAX_VALUE);
    }

    Piece spool(BatchStream rows, List<Column> columns, long maxBytes) throws IOException {
        try (PieceWriter out = new PieceWriter(columns, parts.cache()::scratchFile, null)) {
            for (ColumnBatch batch = rows.next(); batch != null; batch = rows.next()) {
                if (out.sizeBytes() > maxBytes) {
                    throw new TidewaterException(ErrorCode.TOO_LARGE, "These rows are too many for one copy");
                }
                out.addInOrder(batch);
            }
            return out.finish(PositionRanges.EMPTY, Floors.NO_TIME, 0);
        }
    }

    private PieceWriter writer(TableDefinition table, boolean isForStore) {
        return new PieceWriter(kind.pieceColumns(table), parts.cache()::scratchFile, isForStore ? null : slabs);
    }
}
