package io.tidewater.query.stage;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * This node's share of one read. It decides at once which ranges it answers for, and then opens saved pieces one at a time,
 * so a read of a long history need not fit in the file cache.
 */
final class PieceCursor implements AutoCloseable {
    private static final int PAGE_BYTES = 1 << 20;

    /** @param only null for the whole piece */
    private record Part(Supplier<Piece> open, @Nullable PositionRanges only) {}

    private final Stage stage;
    private final ReadProtocol.Open request;
    private final Function<Manifest.Entry, Piece> openSaved;
    private final Function<Piece, Candidates> finder;
    private final boolean divisible;
    private final Manifest manifest;
    private final List<Piece> unsaved;
    private final Deque<Part> parts = new ArrayDeque<>();

    private PositionRanges savedLeftOut = PositionRanges.EMPTY;
    private @Nullable Piece current;
    private @Nullable PieceScan scan;
    private boolean closed;

    /** @param pieceColumns those that the stage's pieces have */
    PieceCursor(Stage stage, List<Column> pieceColumns, SavedPieces saved, ReadProtocol.Open request) {
        Deadline deadline = Deadline.afterMillis(request.timeoutMillis());
        this.stage = stage;
        this.request = request;
        this.openSaved = entry -> open(stage, saved, entry, deadline);
        this.finder = stage.kind().finder(request.selection());
        this.divisible = pieceColumns.contains(Column.POSITION);
        StageState.Snapshot snapshot = stage.state().snapshot();
        this.manifest = snapshot.manifest();
        this.unsaved = new ArrayList<>(snapshot.unsaved());
    }

    private static Piece open(Stage stage, SavedPieces saved, Manifest.Entry entry, Deadline deadline) {
        try {
            return saved.open(entry, deadline);
        } catch (TidewaterException e) {
            if (e.code() != ErrorCode.NOT_FOUND) {
                throw e;
            }
            // Usually it was merged away and the reader's manifest is old. Then this edit does not apply.
            stage.commit(new Edit.Lose(entry.key()));
            throw new TidewaterException(ErrorCode.UNAVAILABLE, "A piece was replaced while it was being read", e);
        }
    }

    /** Chooses the pieces and reads the first page. */
    synchronized ReadProtocol.Opened begin(long cursorId) {
        long[] after = new long[manifest.boundary().length];
        long[] through = new long[after.length];
        PositionRanges tail = request.tail();
        for (int range = 0; range < tail.size(); range++) {
            after[tail.partition(range)] = tail.after(range);
            through[tail.partition(range)] = tail.through(range);
        }
        boolean boundaryDiffers = IntStream.range(0, tail.size())
                .anyMatch(range -> manifest.boundary()[tail.partition(range)] != tail.after(range));
        if (manifest.version() < request.manifestVersion() && boundaryDiffers) {
            // A leader without new rows commits nothing, so this is how it hears that its pieces must be made again.
            stage.reloadSoon();
        }
        if (manifest.version() > request.manifestVersion() && (boundaryDiffers || hasMergedSince())) {
            ReadProtocol.Page nothing = new ReadProtocol.Page(null, ReadProtocol.NO_MORE);
            return new ReadProtocol.Opened(PositionRanges.EMPTY, PositionRanges.EMPTY, manifest, nothing);
        }
        request.saved().forEach(this::planSaved);
        long[] reached = after.clone();
        unsaved.forEach(piece -> planUnsaved(piece, reached, through));
        return new ReadProtocol.Opened(savedLeftOut, PositionRanges.between(after, reached), null, next(cursorId));
    }

    /** Replaced pieces have left the cache, and fetching them back would stall the read. */
    private boolean hasMergedSince() {
        Set<String> keys = manifest.keys();
        return !request.saved().stream().allMatch(piece -> keys.contains(piece.key()));
    }

    private void planSaved(Manifest.Entry entry) {
        long[] cut = request.cut();
        PositionRanges only = null;
        if (cut != null) {
            try (Piece piece = openSaved.apply(entry)) {
                if (!piece.ranges().liesWithin(cut)) {
                    only = piece.ranges().intersect(PositionRanges.between(new long[cut.length], cut));
                }
            }
        }
        if (only == null || (divisible && !only.isEmpty())) {
            parts.add(new Part(() -> openSaved.apply(entry), only));
        } else {
            savedLeftOut = savedLeftOut.plus(only);
        }
    }

    /** A piece is used only if it goes on exactly from what is covered so far, so there can be no gap or overlap. */
    private void planUnsaved(Piece piece, long[] reached, long[] through) {
        PositionRanges used = piece.ranges();
        if (divisible) {
            used = used.intersect(PositionRanges.between(reached, through));
        }
        if (piece.floorMicros() <= request.floorMicros()
                && !used.isEmpty()
                && used.liesWithin(through)
                && Chain.advance(reached, used)
                && request.selection().mayMatch(piece.bounds())) {
            parts.add(new Part(piece::retain, used.equals(piece.ranges()) ? null : used));
        }
    }

    synchronized ReadProtocol.Page next(long cursorId) {
        if (closed) {
            throw new TidewaterException(ErrorCode.UNAVAILABLE, "The read was cancelled");
        }
        BatchBuilder page = new BatchBuilder(request.selection().columns());
        boolean more = true;
        while (more && page.sizeBytes() < PAGE_BYTES) {
            more = (scan != null && scan.addNextBlockTo(page)) || openNextPart();
        }
        ColumnBatch rows = page.rowCount() == 0 ? null : page.build();
        return new ReadProtocol.Page(rows, more ? cursorId : ReadProtocol.NO_MORE);
    }

    private boolean openNextPart() {
        closeCurrent();
        Part part = parts.poll();
        if (part == null) {
            return false;
        }
        Piece piece = part.open.get();
        current = piece;
        if (piece.rowCount() > 0) {
            scan = new PieceScan(piece, request.selection(), finder.apply(piece), part.only);
        }
        return true;
    }

    private void closeCurrent() {
        scan = null;
        if (current != null) {
            current.close();
            current = null;
        }
    }

    @Override
    public synchronized void close() {
        closed = true;
        closeCurrent();
        unsaved.forEach(Piece::close);
        unsaved.clear();
    }
}
