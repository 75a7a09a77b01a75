package io.tidewater.derived.read;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.derived.build.Derivation;
import io.tidewater.derived.build.DerivationState;
import io.tidewater.derived.node.StageDependencies;
import io.tidewater.derived.piece.Candidates;
import io.tidewater.derived.piece.Piece;
import io.tidewater.derived.piece.PieceFinder;
import io.tidewater.derived.piece.PieceScan;
import io.tidewater.derived.piece.Reduction;
import io.tidewater.derived.piece.RowBounds;
import io.tidewater.derived.piece.RowCopier;
import io.tidewater.derived.store.Edit;
import io.tidewater.derived.store.Manifest;
import io.tidewater.derived.store.SavedPieces;
import io.tidewater.scan.task.FallbackBudget;
import io.tidewater.spi.table.TableDefinition;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * This node's share of one read: its newest hot rows, its unsaved pieces, and then saved pieces. Those are opened one at a
 * time, so a read of a long history need not fit in the file cache.
 */
final class PieceCursor implements AutoCloseable {
    private static final int PAGE_BYTES = 1 << 20;

    /** A coordinator that has missed more of this node's saves than these plans again. */
    private static final int MAX_MISSED_SAVES = 3;

    /** Once a read has had to fetch, so many of its next pieces are fetched side by side. */
    private static final int PREFETCHED_PIECES = 24;

    private final Derivation stage;
    private final StageDependencies parts;
    private final SavedPieces saved;
    private final ReadProtocol.Plan plan;
    private final ReadProtocol.Share share;
    private final Deadline deadline;
    private final Runnable beforeWaiting;
    private final RowCopier copier;
    private final PieceFinder finder;
    private final Reduction reduction;
    private final BatchBuilder selected;
    private final boolean divisible;

    /** The cut's positions in the tail's partitions. */
    private final long[] ends;

    private final List<Piece> held = new ArrayList<>();

    private final Deque<ColumnBatch> hotBlocks = new ArrayDeque<>();
    private final Deque<TailCover.Part> unsaved = new ArrayDeque<>();
    private int hotLastFieldId;
    private int savedDone;
    private int prefetchedUntil;
    private PositionRanges uncovered = PositionRanges.EMPTY;
    private @Nullable Piece openSaved;
    private @Nullable PieceScan scan;
    private boolean isInsideUnsaved;
    private boolean isStale;
    private boolean closed;

    PieceCursor(
            Derivation stage,
            StageDependencies parts,
            SavedPieces saved,
            ReadProtocol.Plan plan,
            ReadProtocol.Share share) {
        this(stage, parts, saved, plan, share, () -> {});
    }

    /** @param beforeWaiting runs before the read waits for a piece that is not on this node, and may throw */
    PieceCursor(
            Derivation stage,
            StageDependencies parts,
            SavedPieces saved,
            ReadProtocol.Plan plan,
            ReadProtocol.Share share,
            Runnable beforeWaiting) {
        this.beforeWaiting = beforeWaiting;
        this.stage = stage;
        this.parts = parts;
        this.saved = saved;
        this.plan = plan;
        this.share = share;
        this.deadline = Deadline.afterMillis(plan.timeoutMillis());
        this.copier = new RowCopier(plan.selection());
        this.finder = stage.kind().finder(plan.selection());
        this.reduction = finder.reduction();
        this.selected = new BatchBuilder(plan.selection().columns());
        this.divisible = stage.kind().pieceColumns(stage.table()).contains(Column.POSITION);
        this.ends = Objects.requireNonNullElseGet(plan.cut(), () -> endsOf(share.tail(), stage.table()));
    }

    private static long[] endsOf(PositionRanges tail, TableDefinition table) {
        long[] positions = new long[table.partitionCount()];
        for (int range = 0; range < tail.size(); range++) {
            positions[tail.partition(range)] = tail.through(range);
        }
        return positions;
    }

    /** Chooses the pieces and reads the first page. */
    ReadProtocol.Opened begin(long cursorId) {
        return begin(cursorId, plan.timeoutMillis() / 2);
    }

    /** @param waitMillis the longest that it waits for the stage */
    synchronized ReadProtocol.Opened begin(long cursorId, long waitMillis) {
        stage.readWaits().awaitSteps(share.tail(), ends, divisible, deadline.atMostMillis(waitMillis));
        ReadProtocol.Opened chosen;
        try (FallbackBudget.Turn _ = stage.readWaits().takeTurn(share.tail(), deadline)) {
            chosen = choose();
        }
        return isStale ? chosen : new ReadProtocol.Opened(chosen.manifestVersion(), next(cursorId), chosen.loans());
    }

    /** Gives the reply without its page. */
    private ReadProtocol.Opened choose() {
        DerivationState.Snapshot snapshot = stage.state().snapshot(share.tail(), ends);
        held.addAll(snapshot.unsaved());
        Manifest manifest = snapshot.manifest();
        TailCover cover = new TailCover(share.tail(), divisible, plan.floorMicros());
        cover.addChain(snapshot.unsaved(), snapshot.unsavedRanges());
        boolean isPlanOld = manifest.version() > plan.manifestVersion()
                && (startsWithin(cover.left(), manifest.boundary())
                        || !replaced(manifest).isEmpty());
        isStale = isPlanOld && !makeUpForOldPlan(manifest, cover);
        if (isStale) {
            return new ReadProtocol.Opened(manifest.version(), null, snapshot.handoffs());
        }
        if (manifest.version() < plan.manifestVersion()
                && !share.tail().advance(manifest.boundary().clone())) {
            // A leader without new rows commits nothing, so this is how it hears that its pieces must be made again.
            stage.reloadSoon();
        }
        for (TailCover.Part part : cover.parts) {
            uncovered = uncovered.plus(part.piece().uncomputed());
            if (part.piece().rowCount() > 0
                    && copier.rangeFilter.mayMatch(part.piece().bounds())) {
                unsaved.add(part);
            }
        }
        HotTail hot = HotTail.of(cover.left(), stage, plan.selection(), parts, deadline);
        hotBlocks.addAll(hot.blocks());
        hotLastFieldId = hot.lastFieldId();
        uncovered = uncovered.plus(cover.left().minus(hot.ranges()));
        return new ReadProtocol.Opened(isPlanOld ? manifest.version() : 0, null, snapshot.handoffs());
    }

    /** In a large cluster some node saves or merges all the time, so a plan that is a few seconds old must still do. */
    private boolean makeUpForOldPlan(Manifest manifest, TailCover cover) {
        List<Manifest.Entry> own = stage.ownPieces(manifest);
        for (int back = 1; back <= Math.min(own.size(), MAX_MISSED_SAVES); back++) {
            if (startsWithin(cover.left(), manifest.boundary())) {
                held.add(open(own.get(own.size() - back)));
                cover.addSaved(held.getLast());
            }
        }
        // Pieces that were replaced a while ago have left the cache, and fetching them back would stall the read.
        return !startsWithin(cover.left(), manifest.boundary())
                && replaced(manifest).stream().allMatch(saved::isRetiring);
    }

    /** The saved pieces of the share that the manifest no longer names. */
    private List<Manifest.Entry> replaced(Manifest manifest) {
        List<Manifest.Entry> replaced = new ArrayList<>(share.saved());
        Set<String> layered = stage.keysInLayers(manifest);
        replaced.removeIf(entry -> layered.contains(entry.key()));
        stage.ownPieces(manifest)
                .forEach(own -> replaced.removeIf(entry -> entry.key().equals(own.key())));

        if (replaced.stream().anyMatch(entry -> !saved.isRetiring(entry))) {
            Set<String> keys =
                    manifest.pieces().stream().map(Manifest.Entry::key).collect(Collectors.toSet());
            replaced.removeIf(entry -> keys.contains(entry.key()));
        }
        return replaced;
    }

    private static boolean startsWithin(PositionRanges ranges, long[] positions) {
        for (int range = 0; range < ranges.size(); range++) {
            if (ranges.after(range) < positions[ranges.partition(range)]) {
                return true;
            }
        }
        return false;
    }

    private void prefetch() {
        int end = divisible ? 0 : Math.min(share.saved().size(), savedDone + 1 + PREFETCHED_PIECES);
        for (prefetchedUntil = Math.max(prefetchedUntil, savedDone + 1); prefetchedUntil < end; prefetchedUntil++) {
            saved.prefetch(share.saved().get(prefetchedUntil), copier.rangeFilter, deadline);
        }
    }

    private Piece open(Manifest.Entry entry) {
        try {

            return saved.open(entry, piece -> finder.blocksOf(piece, copier.rangeFilter), deadline, () -> {
                prefetch();
                beforeWaiting.run();
            });
        } catch (TidewaterException e) {
            if (e.code() == ErrorCode.OVERLOADED) {
                // Its cache has no room. A coordinator would take that code for a busy node, and ask no other.
                throw new TidewaterException(ErrorCode.UNAVAILABLE, e.problem().message(), e);
            }
            if (e.code() != ErrorCode.NOT_FOUND) {
                throw e;
            }
            // Usually it was merged away and the reader's manifest is old. Then this edit does not apply.
            stage.commit(new Edit.Lose(entry.key()));
            throw new TidewaterException(ErrorCode.UNAVAILABLE, "A piece was replaced while it was being read", e);
        }
    }

    synchronized ReadProtocol.Page next(long cursorId) {
        if (closed) {
            throw new TidewaterException(ErrorCode.UNAVAILABLE, "The read was cancelled");
        }
        // The coordinator holds back an unfinished piece, so the page that finishes it ends there.
        boolean endsWithPiece = isInsideUnsaved;
        boolean more;
        do {
            more = advance();
            if (selected.rowCount() >= reduction.batchRows()) {
                reduction.add(selected.build());
            }
        } while (more
                && reduction.sizeBytes() + selected.sizeBytes() < PAGE_BYTES
                && (isInsideUnsaved || !endsWithPiece));
        if (selected.rowCount() > 0) {
            reduction.add(selected.build());
        }
        return new ReadProtocol.Page(
                reduction.take(), isInsideUnsaved ? null : progress(), more ? cursorId : ReadProtocol.NO_MORE);
    }

    private ReadProtocol.Progress progress() {
        PositionRanges left = uncovered;
        for (TailCover.Part part : unsaved) {
            left = left.plus(part.ranges().minus(part.piece().uncomputed()));
        }
        int nextBlock = scan != null ? scan.nextBlock() : savedDone == 0 ? share.firstBlock() : 0;
        return new ReadProtocol.Progress(left, savedDone, nextBlock);
    }

    /** Reads a block, or starts or ends a piece. It returns false when nothing is left. */
    private boolean advance() {
        if (!hotBlocks.isEmpty()) {
            ColumnBatch block = hotBlocks.remove();
            copier.begin(0, block.rowCount(), Candidates.ALL);
            copier.filter(block, RowBounds.UNKNOWN);
            copier.copy(block, RowBounds.UNKNOWN, finder, hotLastFieldId, selected);
            isInsideUnsaved = !hotBlocks.isEmpty();
        } else if (scan != null) {
            if (!readBlock(scan)) {
                // Not before its end, since another node may have to go on in it.
                uncovered = openSaved == null ? uncovered : uncovered.plus(openSaved.uncomputed());
                endPiece();
            }
        } else if (!unsaved.isEmpty()) {
            TailCover.Part part = unsaved.remove();
            scan = scanOf(part.piece(), 0, part.only());
            isInsideUnsaved = true;
        } else if (savedDone < share.saved().size()) {
            beginSaved(share.saved().get(savedDone));
        } else {
            return false;
        }
        return true;
    }

    private boolean readBlock(PieceScan from) {
        try {
            return from.addNextBlockTo(selected);
        } catch (TidewaterException e) {
            if (openSaved != null && e.code() == ErrorCode.UNAVAILABLE) {
                stage.doubt(share.saved().get(savedDone));
            }
            throw e;
        }
    }

    private void beginSaved(Manifest.Entry entry) {
        if (!finder.mayWant(entry.bounds())) {
            savedDone++;
            return;
        }
        if (prefetchedUntil > 0) {
            prefetch();
        }
        Piece piece = open(entry);
        openSaved = piece;
        long[] cut = plan.cut();
        PositionRanges only = cut == null || piece.ranges().liesWithin(cut)
                ? null
                : piece.ranges().intersect(PositionRanges.upTo(cut));
        if (only == null || (divisible && !only.isEmpty())) {
            scan = scanOf(piece, savedDone == 0 ? share.firstBlock() : 0, only);
        } else {
            uncovered = uncovered.plus(only);
            endPiece();
        }
    }

    private PieceScan scanOf(Piece piece, int firstBlock, @Nullable PositionRanges only) {
        piece.checkAgainAfter(parts.cache().verifyIntervalNanos());
        return new PieceScan(piece, firstBlock, only, copier, finder);
    }

    private void endPiece() {
        scan = null;
        isInsideUnsaved = false;
        if (openSaved != null) {
            openSaved.close();
            openSaved = null;
            savedDone++;
        }
    }

    @Override
    public synchronized void close() {
        closed = true;
        endPiece();
        held.forEach(Piece::close);
        held.clear();
    }
}
