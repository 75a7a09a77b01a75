package io.tidewater.derived.build;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Floors;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import io.tidewater.derived.node.StageDependencies;
import io.tidewater.derived.node.StageSettings;
import io.tidewater.derived.node.StageThreads;
import io.tidewater.derived.piece.Piece;
import io.tidewater.derived.piece.PieceExpiry;
import io.tidewater.derived.piece.PieceKind;
import io.tidewater.derived.piece.SlabAllocator;
import io.tidewater.derived.store.Edit;
import io.tidewater.derived.store.Manifest;
import io.tidewater.derived.store.PieceOwners;
import io.tidewater.derived.store.SavedPieces;
import io.tidewater.derived.store.StageId;
import io.tidewater.scan.engine.QueryErrors;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.task.Task;
import io.tidewater.spi.task.Threads;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Merges and saves one stage's pieces on this node. Its three tasks run apart, so a slow store or a long merge of saved
 * pieces does not keep the chain from being shortened.
 *
 * <p>A piece is uploaded before the manifest names it, and nothing is deleted here: after a crash or an unknown outcome,
 * the {@code PieceCollector} finds what was left over.
 */
public final class PieceMaintenance {
    private static final long SETTLE_MILLIS = 1_000;

    /** So a successor makes again in a fraction of a second what a node of a large cluster had not saved. */
    private static final int SAVES_PER_BACKFILL_STEP = 8;

    /** What the maintenance of all stages on a node shares, and how many stages there are. */
    public record Shared(
            StageDependencies parts,
            SavedPieces saved,
            SlabAllocator slabs,
            StageThreads workers,
            IntSupplier stageCount) {}

    private final StageId id;
    private final PieceKind kind;
    private final StageDependencies parts;
    private final SavedPieces saved;
    private final StageThreads workers;
    private final IntSupplier stageCount;
    private final DerivationState state;
    private final PieceMaker maker;
    private final HistoricalRows history;
    private final Consumer<Edit> commit;
    private final long settleMillis;
    private final MergePolicy policy;

    /** Only the latest, since reads go on failing until a faulty one is found. */
    private final AtomicReference<Manifest.@Nullable Entry> doubted = new AtomicReference<>();

    /** The keys of saved pieces that began a merge which overflowed. Only the task that merges those uses it. */
    private final Set<String> keptApart = new HashSet<>();

    /** The links that are being saved, which must not be merged with others meanwhile. Guarded by this. */
    private List<UnsavedChain.Link> saving = List.of();

    PieceMaintenance(
            StageId id,
            PieceKind kind,
            Shared shared,
            DerivationState state,
            PieceMaker maker,
            HistoricalRows history,
            Consumer<Edit> commit) {
        this.id = id;
        this.kind = kind;
        this.parts = shared.parts;
        this.saved = shared.saved;
        this.workers = shared.workers;
        this.stageCount = shared.stageCount;
        this.state = state;
        this.maker = maker;
        this.history = history;
        this.commit = commit;
        long saveMillis = parts.node().settings().get(StageSettings.SAVE_INTERVAL);
        this.settleMillis = Math.min(SETTLE_MILLIS, saveMillis);
        this.policy = new MergePolicy(
                TimeUnit.MILLISECONDS.toNanos(settleMillis),
                TimeUnit.MILLISECONDS.toNanos(saveMillis),
                kind.limits().backfillStepRows() / SAVES_PER_BACKFILL_STEP,
                kind.limits().fullBytes(),
                kind.limits().longChain());
    }

    synchronized long shortenChain() throws IOException {
        while (true) {
            List<UnsavedChain.Link> links = new ArrayList<>(state.links());
            links.removeAll(saving);
            List<UnsavedChain.Link> run = policy.toMergeUnsaved(links, durable(), System.nanoTime());
            Piece merged = run.isEmpty() ? null : merge(run, false);
            if (merged == null) {
                return Task.SLEEP;
            }
            state.replace(run, merged);
        }
    }

    /** Saves only durable rows: a restore from the store loses the others, and a piece could not give them up. */
    long save() throws IOException {
        long putOffNanos = policy.nanosToPutOff(durableLinks(), state.era(), stageCount.getAsInt(), System.nanoTime());
        if (putOffNanos > 0) {
            return TimeUnit.NANOSECONDS.toMillis(putOffNanos) + 1;
        }
        List<UnsavedChain.Link> run = beginSaving();
        try {
            if (run.isEmpty()) {
                // Rows that are not durable yet need no polling: a new catalog version wakes this.
                return durableLinks().isEmpty() ? Task.SLEEP : settleMillis;
            }
            saveFrom(run);
            return 0;
        } finally {
            endSaving();
        }
    }

    /** Whether pieces from before a move could be saved but for earlier ones. After many moves, each save lets the next go ahead. */
    boolean awaitsAnotherNode() {
        long era = state.era();
        return !parts.store().isKnownDown()
                && durableLinks().stream().anyMatch(link -> link.series().era() != era);
    }

    /** Pieces count dead rows too, so a sum can overflow in their merge that no read would. Then fewer are saved at once. */
    private void saveFrom(List<UnsavedChain.Link> run) throws IOException {
        try (Piece piece = merge(run, true)) {
            if (piece != null) {
                commit.accept(new Edit.Append(piece.ranges(), upload(piece), piece.floorMicros()));
            }
        } catch (RuntimeException e) {
            List<UnsavedChain.Link> half = UnsavedChain.followingOn(
                    run.subList(0, run.size() / 2), state.manifest().boundary());
            if (!callsForFewerPieces(e) || half.isEmpty()) {
                throw e;
            }
            saveFrom(half);
        }
    }

    private static boolean callsForFewerPieces(RuntimeException failure) {
        TidewaterException known = TidewaterException.from(failure);
        return QueryErrors.isDueToSql(known) || known.code() == ErrorCode.TOO_LARGE;
    }

    /** How long the nodes may put off saving these rows, beyond the usual time. */
    long patienceMillis(PositionRanges unsaved) {
        return CatchUpRanges.rowsAtLeast(unsaved) > MergePolicy.FEW_ROWS
                ? 0
                : TimeUnit.NANOSECONDS.toMillis(policy.patienceNanos(stageCount.getAsInt()));
    }

    private synchronized List<UnsavedChain.Link> beginSaving() {
        ClusterState cluster = parts.cluster().state();
        long logNodes = cluster.members().values().stream()
                .filter(member -> member.roles().contains(Member.Role.INGEST))
                .count();
        int leaders = (int) Math.min(logNodes, maker.table().partitionCount());
        saving = parts.store().isKnownDown()
                ? List.of()
                : policy.toSave(durableLinks(), state.manifest().boundary(), state.era(), leaders, System.nanoTime());
        return saving;
    }

    private List<UnsavedChain.Link> durableLinks() {
        long[] durable = durable();
        return state.links().stream()
                .filter(link -> durable != null
                        && link.piece().ranges().liesWithin(durable)
                        && state.isProven(link.piece().ranges(), durable))
                .toList();
    }

    private synchronized void endSaving() {
        saving = List.of();
    }

    /** Null if some of the links have left the chain. */
    private @Nullable Piece merge(List<UnsavedChain.Link> run, boolean isForStore) throws IOException {
        List<Piece> pieces = state.retain(run);
        if (pieces == null) {
            return null;
        }
        try {
            return pieces.size() == 1 && pieces.getFirst().isStorable()
                    ? pieces.getFirst().retain()
                    : isForStore
                            ? mergeOn(workers.saving, pieces, Floors.NO_TIME)
                            : maker.merge(pieces, Floors.NO_TIME, false);
        } finally {
            pieces.forEach(Piece::close);
        }
    }

    /** Has the next {@link #mergeSaved} check a piece, which may never be merged. Any thread may call. */
    void doubt(Manifest.Entry piece) {
        doubted.set(piece);
    }

    private void checkDoubted() {
        Manifest.Entry entry = doubted.getAndSet(null);
        if (entry != null && state.manifest().keys().contains(entry.key())) {
            try (Piece piece = saved.open(entry, PieceMaker.workDeadline())) {
                if (isOfAnotherHistory(piece)) {
                    commit.accept(new Edit.Lose(entry.key()));
                }
            }
        }
    }

    /** Drops this node's saved pieces that have expired, or else merges some. */
    long mergeSaved() throws IOException {
        checkDoubted();
        String self = parts.node().nodeId();
        PieceOwners owners = PieceOwners.of(parts.cluster().state(), Set.of(), self);
        List<Manifest.Entry> mine = state.manifest().pieces().stream()
                .filter(piece -> owners.of(piece).equals(self))
                .toList();
        if (mine.isEmpty()) {
            return Task.SLEEP;
        }
        boolean expires = maker.table().retentionMillis() > 0;
        long floorMicros = expires ? history.floors(id.tableId()).highest() : Floors.NO_TIME;
        PieceExpiry expiry = PieceExpiry.of(kind.timeColumn(maker.table()), floorMicros);
        List<Manifest.Entry> expired =
                mine.stream().filter(piece -> expiry.removesAll(piece.bounds())).toList();
        if (!expired.isEmpty()) {
            replace(expired, null, floorMicros);
            return 0;
        }
        for (Manifest.Entry entry : mine) {
            if (hidesExpiredRows(entry, expiry, floorMicros)) {
                mergeSaved(List.of(entry), floorMicros);
                return 0;
            }
        }
        keptApart.retainAll(mine.stream().map(Manifest.Entry::key).toList());
        List<Manifest.Entry> inputs = policy.toMergeSaved(
                mine.stream().filter(piece -> !keptApart.contains(piece.key())).toList());
        if (inputs.isEmpty()) {
            return Task.SLEEP;
        }
        try {
            mergeSaved(inputs, floorMicros);
        } catch (RuntimeException e) {
            if (!callsForFewerPieces(e)) {
                throw e;
            }
            int apart = PortionHalving.doesNotFit(e) ? Math.ceilDiv(inputs.size(), 2) : 1;
            inputs.subList(0, apart).forEach(piece -> keptApart.add(piece.key()));
        }
        return 0;
    }

    /** A piece with uncomputed ranges has no bounds in the manifest. It must go on naming them, but not keep its own rows for ever. */
    private boolean hidesExpiredRows(Manifest.Entry entry, PieceExpiry expiry, long floorMicros) {
        if (expiry.equals(PieceExpiry.NONE) || entry.bounds().high(expiry.fieldId()) != Long.MAX_VALUE) {
            return false;
        }
        try (Piece piece = saved.open(entry, PieceMaker.workDeadline())) {
            return piece.floorMicros() < floorMicros && expiry.removesAll(piece.bounds());
        } catch (TidewaterException e) {
            if (e.code() != ErrorCode.NOT_FOUND) {
                throw e;
            }
            // The merge reports it as lost.
            return true;
        }
    }

    private void mergeSaved(List<Manifest.Entry> inputs, long floorMicros) throws IOException {
        List<Piece> pieces = new ArrayList<>();
        try {
            for (Manifest.Entry input : inputs) {
                Piece piece = openOrLose(input);
                if (piece == null) {
                    return;
                }
                pieces.add(piece);
            }
            try (Piece merged = mergeOn(workers.merging, pieces, floorMicros)) {
                replace(inputs, upload(merged), merged.floorMicros());
            }
        } finally {
            pieces.forEach(Piece::close);
        }
    }

    /** Null if it cannot be used. Whether it was lost or another node replaced it, the manifest then no longer names it. */
    @Nullable
    Piece openOrLose(Manifest.Entry entry) {
        Piece piece = null;
        try {
            piece = saved.open(entry, PieceMaker.workDeadline());
            if (!isOfAnotherHistory(piece)) {
                return piece.retain();
            }
        } catch (TidewaterException e) {
            if (e.code() != ErrorCode.NOT_FOUND) {
                throw e;
            }
        } finally {
            if (piece != null) {
                piece.close();
            }
        }
        commit.accept(new Edit.Lose(entry.key()));
        return null;
    }

    /** Whether it was made after a DROP COLUMN that the table lacks, as an old copy does, and not one that is on its way here. */
    private boolean isOfAnotherHistory(Piece piece) {
        if (!piece.lacksAnyOf(kind.pieceColumns(maker.table()))) {
            return false;
        }
        Deadline deadline = PieceMaker.workDeadline();
        deadline.await(parts.cluster().refresh(deadline));
        return piece.lacksAnyOf(kind.pieceColumns(maker.table()));
    }

    /** Makes a piece for the store. An interrupt does not end the wait, since the caller lets go of the pieces next. */
    private Piece mergeOn(Threads threads, List<Piece> pieces, long floorMicros) {
        return threads.supply(() -> {
                    try {
                        return maker.merge(pieces, floorMicros, true);
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                })
                .join();
    }

    private Manifest.Entry upload(Piece piece) throws IOException {
        Manifest.Entry entry =
                saved.upload(piece, id.newPieceKey(state.manifest().version()));
        try (Piece cached = saved.open(entry, PieceMaker.workDeadline())) {
            kind.prepare(cached);
        } catch (TidewaterException _) {
            // The cache has no room just now, and the first read will ask again.
        }
        return entry;
    }

    private long @Nullable [] durable() {
        return parts.catalog().knownBoundary(id.tableId());
    }

    private void replace(List<Manifest.Entry> inputs, Manifest.@Nullable Entry merged, long floorMicros) {
        commit.accept(new Edit.Replace(inputs.stream().map(Manifest.Entry::key).toList(), merged, floorMicros));
        inputs.stream()
                .filter(input -> !state.manifest().keys().contains(input.key()))
                .forEach(saved::retire);
    }
}
