package io.tidewater.derived.build;

import io.tidewater.core.Floors;
import io.tidewater.core.schema.Column;
import io.tidewater.derived.node.StageDependencies;
import io.tidewater.derived.node.StageSettings;
import io.tidewater.derived.piece.PieceExpiry;
import io.tidewater.derived.piece.PieceKind;
import io.tidewater.derived.store.Edit;
import io.tidewater.derived.store.Layer;
import io.tidewater.derived.store.Manifest;
import io.tidewater.derived.store.Slice;
import io.tidewater.spi.lake.Days;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.task.Task;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Folds the pieces of all leaders into layers, and keeps those tidy, so that a day of a stage ends up as a few pieces at any size of
 * cluster. It runs on the table's committer, and gives the work to the query nodes. Each step is one edit, and none is needed for
 * a right answer.
 */
final class Folding implements Task.Step {
    /** Reads at a cut inside a gathered layer can still use its pieces one by one. So it stays as it is for this share of the interval. */
    private static final int GRACE_DIVISOR = 6;

    /** A load of past days has ended once a save interval or two have added less than this share to its pieces. */
    private static final int QUIET_DIVISOR = 64;

    private static final long MIN_LOAD_BYTES = 1 << 20;

    /** What the last search for a step has seen. It need not be repeated at each save, which changes none of this. */
    private record Tidied(List<Layer> layers, long floorMicros, long endedRuns) {}

    private final Derivation stage;
    private final PieceKind kind;
    private final StageDependencies parts;
    private final PieceMaker maker;
    private final HistoricalRows history;
    private final SliceWorkers workers;
    private final SliceRuns runs;
    private final long intervalMillis;
    private final long quietMillis;

    /** The keys of pieces whose merge has failed for good, or has not fitted. */
    private final Set<String> keptApart = ConcurrentHashMap.newKeySet();

    private long watchedSinceMillis;
    private long watchedBytes;
    private long grewAtMillis;
    private long loadGatheredAtMillis;
    private long nextMillis;
    private @Nullable Tidied tidied;
    private long tidyAgainMillis;

    Folding(
            Derivation stage,
            PieceMaker maker,
            HistoricalRows history,
            StageDependencies parts,
            SliceWorkers workers,
            SliceRuns runs) {
        this.stage = stage;
        this.kind = stage.kind();
        this.parts = parts;
        this.maker = maker;
        this.history = history;
        this.workers = workers;
        this.runs = runs;
        this.intervalMillis = parts.node().settings().get(StageSettings.FOLD_INTERVAL);
        this.quietMillis = 2 * parts.node().settings().get(StageSettings.SAVE_INTERVAL);
    }

    @Override
    public long run() {
        Manifest manifest = stage.state().manifest();
        if (!stage.isCommitter()
                || (manifest.pieces().isEmpty() && manifest.layers() == null)
                || parts.cluster().featureLevel() < Layer.FEATURE_LEVEL) {
            return Task.SLEEP;
        }
        long nowMillis = System.currentTimeMillis();
        nextMillis = Long.MAX_VALUE;
        if (gather(manifest, nowMillis)) {
            return 0;
        }
        TableDefinition table = maker.table();
        long floorMicros = table.retentionMillis() > 0 && manifest.layers() != null
                ? history.floors(table.id()).highest()
                : Floors.NO_TIME;
        long retryMillis = runs.retryMillis(manifest);
        Tidied now = new Tidied(manifest.allLayers(), floorMicros, runs.endedCount());
        if (!now.equals(tidied) || retryMillis != Task.SLEEP || isDue(tidyAgainMillis, nowMillis)) {
            tidied = null;
            if (tidy(manifest, floorMicros, nowMillis)) {
                return 0;
            }
            tidied = now;
            tidyAgainMillis = nextMillis;
        }
        return retryMillis != Task.SLEEP || nextMillis == Long.MAX_VALUE ? retryMillis : nextMillis - nowMillis;
    }

    /** If it is not, the task runs again then. */
    private boolean isDue(long atMillis, long nowMillis) {
        nextMillis = atMillis > nowMillis ? Math.min(nextMillis, atMillis) : nextMillis;
        return atMillis <= nowMillis;
    }

    /** Makes a layer of the leaders' saved pieces, once in an interval, and after a load of past days. */
    private boolean gather(Manifest manifest, long nowMillis) {
        long bytes =
                manifest.pieces().stream().mapToLong(Manifest.Entry::sizeBytes).sum();
        if (bytes > watchedBytes + watchedBytes / QUIET_DIVISOR) {
            grewAtMillis = nowMillis;
            watchedBytes = bytes;
        }
        watchedBytes = Math.min(watchedBytes, bytes);
        watchedSinceMillis = watchedSinceMillis == 0 || manifest.pieces().size() < 2 ? nowMillis : watchedSinceMillis;
        if (manifest.pieces().size() < 2) {
            return false;
        }
        long sinceMillis = manifest.allLayers().isEmpty()
                ? watchedSinceMillis
                : manifest.allLayers().getLast().untilMillis();
        boolean isLoadOver =
                isLoad(manifest.pieces(), bytes, nowMillis) && isDue(grewAtMillis + quietMillis, nowMillis);
        if (!isLoadOver && !isDue(Math.min(sinceMillis, watchedSinceMillis) + intervalMillis, nowMillis)) {
            return false;
        }
        stage.commit(new Edit.Gather(nowMillis));
        watchedSinceMillis = nowMillis;
        watchedBytes = 0;
        loadGatheredAtMillis = isLoadOver ? nowMillis : loadGatheredAtMillis;
        return true;
    }

    /** An index gains nothing from an early fold, since a search visits all pieces of its days anyway. */
    private boolean isLoad(List<Manifest.Entry> pieces, long bytes, long nowMillis) {
        if (bytes < MIN_LOAD_BYTES || kind.pieceColumns(maker.table()).contains(Column.POSITION)) {
            return false;
        }
        Column time = kind.dayColumn(maker.table());
        long yesterday = TimeUnit.MILLISECONDS.toDays(nowMillis) - 1;
        return time != null
                && 2
                                * pieces.stream()
                                        .filter(piece ->
                                                Days.dayOf(time, piece.bounds().high(time.fieldId())) < yesterday)
                                        .mapToLong(Manifest.Entry::sizeBytes)
                                        .sum()
                        > bytes;
    }

    /** Begins one step, if any is due. */
    private boolean tidy(Manifest manifest, long floorMicros, long nowMillis) {
        List<Layer> layers = manifest.allLayers();
        if (layers.stream()
                .allMatch(layer -> layer.waits() && layer.pieces().findAny().isEmpty())) {
            return false;
        }
        TableDefinition table = maker.table();
        FoldPolicy policy = new FoldPolicy(kind.limits().fullBytes(), kind.dayColumn(table) != null);

        for (int at = layers.size() - 1; at >= 0; at--) {
            Layer layer = layers.get(at);
            Layer older = at == 0 ? null : layers.get(at - 1);
            if (older != null
                    && isSettled(older)
                    && isSettled(layer)
                    && isDue(FoldPolicy.joinMillis(older, layer), nowMillis)) {
                stage.commit(new Edit.Join(older.id(), layer.id()));
                return true;
            }
            List<Slice> small = policy.toJoin(layer, manifest);
            if (!small.isEmpty() && small.stream().allMatch(slice -> runs.isFree(layer, slice))) {
                stage.commit(Edit.Reslice.of(layer, small, List.of(Slice.joined(small)), Floors.NO_TIME));
                return true;
            }
            for (Slice slice : layer.slices().reversed()) {
                if (!slice.waits()
                        && runs.isFree(layer, slice)
                        && tidy(manifest, layer, slice, policy, floorMicros, nowMillis)) {
                    return true;
                }
            }
        }
        return false;
    }

    private boolean isSettled(Layer layer) {
        return layer.settled() && !runs.isBusy(layer);
    }

    private boolean tidy(
            Manifest manifest, Layer layer, Slice slice, FoldPolicy policy, long floorMicros, long nowMillis) {
        if (slice.state() == Slice.State.GATHERED) {
            if (layer.untilMillis() > loadGatheredAtMillis
                    && !isDue(layer.untilMillis() + intervalMillis / GRACE_DIVISOR, nowMillis)) {
                return false;
            }
            boolean isSmall =
                    manifest.allPieces().mapToLong(Manifest.Entry::sizeBytes).sum() <= FoldPolicy.SMALL_BYTES;
            runs.run(
                    layer,
                    slice,
                    version ->
                            divide(layer, slice, policy, isSmall ? FoldPolicy.JOINED_DAYS : 1, floorMicros, version));
            return true;
        }
        List<Slice> unexpired = withoutExpired(slice, floorMicros);
        if (!unexpired.equals(List.of(slice))) {
            stage.commit(Edit.Reslice.of(layer, List.of(slice), unexpired, floorMicros));
            return true;
        }
        List<List<Manifest.Entry>> groups = slice.pieces().size() < 2
                ? List.of()
                : policy.toMerge(slice.pieces().stream()
                        .filter(piece -> !keptApart.contains(piece.key()))
                        .toList());
        if (!groups.isEmpty()) {
            runs.run(layer, slice, version -> merge(layer, slice, groups, floorMicros, version));
        }
        return !groups.isEmpty();
    }

    private List<Slice> withoutExpired(Slice slice, long floorMicros) {
        if (floorMicros == Floors.NO_TIME) {
            return List.of(slice);
        }
        PieceExpiry expiry = PieceExpiry.of(kind.timeColumn(maker.table()), floorMicros);
        if (slice.days().endsBefore(floorMicros)) {
            return List.of();
        }
        List<Manifest.Entry> left = slice.pieces().stream()
                .filter(piece -> !expiry.removesAll(piece.bounds()))
                .toList();
        return List.of(new Slice(slice.days(), slice.state(), slice.rows(), left));
    }

    private CompletableFuture<Edit> divide(
            Layer layer, Slice slice, FoldPolicy policy, int daysPerSlice, long floorMicros, long keyVersion) {
        if (!policy.byDay()) {
            return CompletableFuture.completedFuture(Edit.Reslice.of(
                    layer, List.of(slice), List.of(Slice.made(slice.days(), 0, slice.pieces())), Floors.NO_TIME));
        }
        return fold(layer, policy.toDivide(slice.pieces()), daysPerSlice, floorMicros, keyVersion)
                .thenApply(results -> Edit.Reslice.of(
                        layer,
                        List.of(slice),
                        results.stream().anyMatch(result -> result.slices() == null)
                                ? List.of(Slice.unplanned(slice.days()))
                                : Slice.disjoint(results.stream()
                                        .flatMap(result -> Objects.requireNonNull(result.slices()).stream())
                                        .toList()),
                        floorMicros));
    }

    private CompletableFuture<Edit> merge(
            Layer layer, Slice slice, List<List<Manifest.Entry>> groups, long floorMicros, long keyVersion) {
        return fold(layer, groups, 0, floorMicros, keyVersion).thenApply(results -> {
            List<Manifest.Entry> pieces = new ArrayList<>(slice.pieces());
            for (FoldJobs.Outcome result : results) {
                List<Manifest.Entry> left = result.slices() == null
                        ? result.inputs()
                        : result.slices().stream()
                                .flatMap(one -> one.pieces().stream())
                                .toList();
                if (result.isHalved()) {
                    // Their merge would be the one that did not fit.
                    left.forEach(piece -> keptApart.add(piece.key()));
                } else if (result.slices() == null) {
                    keptApart.add(left.getFirst().key());
                }
                if (result.slices() != null) {
                    pieces.removeAll(result.inputs());
                    pieces.addAll(left);
                }
            }
            return Edit.Reslice.of(
                    layer, List.of(slice), List.of(Slice.made(slice.days(), slice.rows(), pieces)), floorMicros);
        });
    }

    private CompletableFuture<List<FoldJobs.Outcome>> fold(
            Layer layer, List<List<Manifest.Entry>> groups, int daysPerSlice, long floorMicros, long keyVersion) {
        return new FoldJobs(
                        group -> workers.submitWithin(
                                PieceMaker.WORK_MILLIS,
                                SliceFolder.FOLD,
                                new SliceFolder.Job(
                                        stage.id(), keyVersion, layer.ranges(), group, daysPerSlice, floorMicros),
                                group.getLast().writer()),
                        daysPerSlice == 0 ? 2 : 1,
                        workers.waiting(),
                        runs::noteMisfit)
                .run(groups);
    }
}
