package io.tidewater.derived;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Position;
import io.tidewater.core.Since;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.wire.Empty;
import io.tidewater.core.wire.Method;
import io.tidewater.derived.build.Derivation;
import io.tidewater.derived.build.Handoff;
import io.tidewater.derived.build.PieceMaintenance;
import io.tidewater.derived.build.SliceFolder;
import io.tidewater.derived.build.SliceMaker;
import io.tidewater.derived.build.SlicePatcher;
import io.tidewater.derived.build.SurvivalChecker;
import io.tidewater.derived.node.StageDependencies;
import io.tidewater.derived.node.StageSettings;
import io.tidewater.derived.node.StageThreads;
import io.tidewater.derived.piece.PieceKind;
import io.tidewater.derived.piece.SlabAllocator;
import io.tidewater.derived.read.PieceReader;
import io.tidewater.derived.read.PieceRoute;
import io.tidewater.derived.read.PieceServer;
import io.tidewater.derived.store.DroppedStageSweeper;
import io.tidewater.derived.store.Layer;
import io.tidewater.derived.store.ManifestFiles;
import io.tidewater.derived.store.ManifestStore;
import io.tidewater.derived.store.PieceOwners;
import io.tidewater.derived.store.SavedPieces;
import io.tidewater.derived.store.StageId;
import io.tidewater.derived.store.StageObjects;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.node.MemoryShare;
import io.tidewater.spi.node.Peers;
import io.tidewater.spi.stage.DerivedStages;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.task.Background;
import io.tidewater.spi.task.Task;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Runs a {@link Derivation} on this node for each view and index that the cluster defines. */
public final class StageService implements DerivedStages, AutoCloseable {
    private static final long SWEEP_DELAY_MILLIS = 1_000;
    private static final long TRIM_MILLIS = 60_000;
    private static final long COPY_MILLIS = 3_000;

    @Since(Added.FEATURE_LEVEL)
    record AddedRows(Map<Long, Added> byStage) {}

    @Since(Added.FEATURE_LEVEL)
    static final Method<Long, AddedRows> ADDED_ROWS = Method.of(
                    645, "added rows", Method.Lane.CONTROL, Long.class, AddedRows.class)
            .withDetours();

    /** @param stages by the ID of their definition */
    private record Table(TablePlacement placement, Map<Long, Derivation> stages) {}

    private final StageDependencies parts;
    private final Function<TableDefinition, List<PieceKind.Binding>> bindings;
    private final Function<TableDefinition, List<StageId>> otherFolders;
    private final StageThreads workers;
    private final PieceMaintenance.Shared shared;
    private final PieceReader reader;
    private final PieceRoute route;
    private final DroppedStageSweeper sweeper;
    private final ManifestFiles files;
    private final Task sweeping;
    private final Task trimming;
    private final Task copying;
    private final List<LongConsumer> listeners = new CopyOnWriteArrayList<>();

    private final Object keeping = new Object();

    private volatile Map<Long, Table> tables = Map.of();
    private volatile int stageCount;
    private ClusterState applied = ClusterState.UNKNOWN;
    private volatile boolean isSweeper;
    private boolean closed;

    /**
     * @param bindings names a table's views and indexes. It must not block
     * @param otherFolders names folders of the table that lie among theirs, and must not be swept. The first is replaced along with their own
     */
    public StageService(
            StageDependencies parts,
            Function<TableDefinition, List<PieceKind.Binding>> bindings,
            Function<TableDefinition, List<StageId>> otherFolders) {
        this.otherFolders = otherFolders;
        this.parts = parts;
        this.bindings = bindings;
        this.workers = new StageThreads(parts.node());
        Background background = parts.node().background();

        SlabAllocator slabs = new SlabAllocator(parts.node().bytesFor(MemoryShare.UNSAVED_PIECES));
        this.shared =
                new PieceMaintenance.Shared(parts, new SavedPieces(parts, workers), slabs, workers, () -> stageCount);
        this.trimming = background
                .task(
                        "Freeing the memory of pieces",
                        Background.NO_TABLE,
                        workers.shortening,
                        () -> slabs.trim() ? 0 : Task.SLEEP)
                .atMostEvery(TRIM_MILLIS);
        this.reader = new PieceReader(parts, this::find);
        this.route = new PieceRoute(parts, this::find, shared.saved());
        long deleteAfterMillis = parts.node().settings().get(StageSettings.DELETE_AFTER);
        this.sweeper = new DroppedStageSweeper(
                parts.cluster(),
                new StageObjects(parts.store()),
                this::isDefined,
                this::inheritedKeys,
                deleteAfterMillis);
        this.sweeping =
                background.task("Deleting dropped views and indexes", Background.NO_TABLE, workers.waiting, sweeper);
        this.files = new ManifestFiles(parts.node().directory(), parts.cluster());
        this.copying = background
                .task(
                        "Copying the manifests of views and indexes to the disk",
                        Background.NO_TABLE,
                        workers.waiting,
                        this::copyManifests)
                .atMostEvery(COPY_MILLIS);
    }

    /** Begins to serve and to follow the cluster. It does not wait. */
    public void start() {
        Peers peers = parts.node().peers();
        peers.serve(
                ManifestStore.COMMIT,
                (commit, _) -> require(commit.stage()).manifests().accept(commit));
        peers.serve(
                ManifestStore.KNOWN,
                (question, _) -> CompletableFuture.completedFuture(
                        require(question.stage()).manifests().answer(question)));
        peers.serve(ManifestStore.EMPTIED, (stage, _) -> {
            require(stage).reloadSoon();
            require(stage).refreshSoon();
            return CompletableFuture.completedFuture(Empty.VALUE);
        });
        peers.serve(
                Handoff.ASK,
                (inquiry, _) -> CompletableFuture.completedFuture(new Handoff.Answer(
                        require(inquiry.stage()).state().giveHandoff(inquiry.epochs(), inquiry.asker()))));
        peers.serve(
                ADDED_ROWS, (tableId, _) -> CompletableFuture.completedFuture(new AddedRows(addedRowsHere(tableId))));
        peers.serve(SliceFolder.FOLD, (job, _) -> require(job.stage()).fold(job));
        peers.serve(SlicePatcher.PATCH, (job, _) -> require(job.stage()).patch(job));
        peers.serve(SliceMaker.MAKE, (job, _) -> require(job.stage()).make(job));
        peers.serve(SurvivalChecker.ASK, (question, _) -> SurvivalChecker.answer(question, parts));
        new PieceServer(parts, this::require, shared.saved(), workers).serve();
        parts.hotTier().onProgress(tableId -> eachStage(tableId, Derivation::wake));
        parts.catalog().onVersion(tableId -> eachStage(tableId, Derivation::catalogChanged));
        parts.cluster().subscribe(this::apply);
    }

    public PieceReader reader() {
        return reader;
    }

    public PieceMaintenance.Shared shared() {
        return shared;
    }

    public PieceRoute route() {
        return route;
    }

    @Override
    public @Nullable Progress progress(long tableId, long stageId) {
        Derivation stage = stagesOf(tableId).get(stageId);
        return stage == null ? null : stage.progress();
    }

    @Override
    public double fill(long tableId) {
        double fill = 0;
        for (Derivation stage : stagesOf(tableId).values()) {
            fill = Math.max(fill, stage.fill());
        }
        return fill;
    }

    @Override
    public Map<Long, Added> addedRowsHere(long tableId) {
        Map<Long, Added> byStage = new HashMap<>();
        stagesOf(tableId).forEach((id, stage) -> stage.addedRows().ifPresent(added -> byStage.put(id, added)));
        return byStage;
    }

    @Override
    public CompletableFuture<Map<Long, Added>> askAboutAddedRows(long tableId, Deadline deadline) {
        String committer = parts.cluster().state().table(tableId).committer();
        return parts.node()
                .peers()
                .call(committer, ADDED_ROWS, tableId, deadline.remainingMillis())
                .thenApply(AddedRows::byStage);
    }

    @Override
    public void onProgress(LongConsumer listener) {
        listeners.add(listener);
    }

    @SuppressWarnings("ReferenceEquality") // An unchanged table is the same object.
    private synchronized void apply(ClusterState state) {
        if (closed) {
            return;
        }
        Map<Long, Table> before = tables;
        Map<Long, Table> now = new HashMap<>();
        state.tables().forEach((id, placement) -> now.put(id, update(before.get(id), placement)));
        tables = now;
        stageCount =
                now.values().stream().mapToInt(table -> table.stages.size()).sum();
        boolean dropped = false;
        for (Table old : before.values()) {
            TableDefinition former = old.placement.definition();
            if (!former.isAppendOnly()
                    && !isDefined(state, otherFolders.apply(former).getFirst())) {
                sweeper.expectLateUploads();
                dropped = true;
            }
            Map<Long, Derivation> kept = stagesOf(old.placement.definition().id());
            for (Derivation stage : old.stages.values()) {
                if (!kept.containsValue(stage)) {
                    stage.close();
                    keepUnsavedRows(stage.id().tableId());
                    workers.runSoon(() -> stage.state().manifest().allPieces().forEach(shared.saved()::forget));
                    sweeper.expectLateUploads();
                    dropped = true;
                }
            }
        }
        now.forEach((id, table) -> {
            if (table != before.get(id) || state.incarnation() != applied.incarnation()) {
                table.stages.values().forEach(stage -> stage.follow(table.placement, state.incarnation()));
            }
        });
        if (dropped || state.incarnation() != applied.incarnation()) {
            copying.wake();
        }
        applied = state;
        sweepIfDue(state, dropped);
    }

    @SuppressWarnings("ReferenceEquality") // States share the parts that have not changed.
    private Table update(@Nullable Table old, TablePlacement placement) {
        if (old != null && old.placement == placement) {
            return old;
        }
        TableDefinition table = placement.definition();
        if (old != null && old.placement.definition().revision() == table.revision()) {
            return new Table(placement, old.stages);
        }
        Map<Long, Derivation> stages = new HashMap<>();
        for (PieceKind.Binding binding : bindings.apply(table)) {
            Derivation stage = old == null ? null : old.stages.get(binding.id());
            if (stage == null || stage.id().storageId() != binding.storageId()) {
                long[] reached = stage == null
                        ? new long[table.partitionCount()]
                        : stage.state().handOverWatermark();
                Runnable announce = () -> {
                    trimming.wake();
                    listeners.forEach(listener -> listener.accept(table.id()));
                };
                stage = new Derivation(
                        table.id(),
                        binding,
                        reached,
                        shared,
                        workers,
                        announce,
                        () -> {
                            keepUnsavedRows(table.id());
                            copying.wake();
                        },
                        this::sweepLater);
            }
            stages.put(binding.id(), stage);
        }
        return new Table(placement, stages);
    }

    /** Asks the log to keep the rows that some stage has not saved, as any replica may have to make their pieces again. */
    private void keepUnsavedRows(long tableId) {
        synchronized (keeping) {
            long[] saved = null;
            for (Derivation stage : stagesOf(tableId).values()) {
                long[] boundary = stage.state().manifest().boundary();
                long[] least = saved == null ? boundary.clone() : saved;
                Arrays.setAll(least, partition -> Math.min(least[partition], boundary[partition]));
                saved = least;
            }
            parts.hotTier().keepAfter(tableId, saved);
        }
    }

    @Override
    public void patchPieces(long tableId, int erasure) {
        TableDefinition table = parts.cluster().state().table(tableId).definition();
        if (parts.cluster().featureLevel() >= Layer.FEATURE_LEVEL) {
            successorsOf(table, erasure).forEach((stage, successor) -> {
                if (!stage.equals(successor)) {
                    try {
                        require(stage).bequeath(erasure, successor);
                    } catch (TidewaterException e) {
                        // A view whose SQL is refused must not hold an ERASE back. It only starts from nothing.
                        if (e.code().isTransient()) {
                            throw e;
                        }
                    }
                }
            });
        }
    }

    @Override
    public void discardPatches(long tableId, int erasure) {
        StageObjects objects = new StageObjects(parts.store());
        objects.delete(objects.keys(StageId.ofPatches(tableId, erasure))).requireNone();
    }

    /** For each of a table's stages, the one that takes its place once the ERASEs up to this one have been removed. */
    private Map<StageId, StageId> successorsOf(TableDefinition table, int erasure) {
        TableDefinition next =
                table.withErasures(table.erasures().rewritingThrough(erasure)).afterRewrite(List.of(Position.NONE));
        Map<Long, Long> nextIds = bindings.apply(next).stream()
                .collect(Collectors.toMap(PieceKind.Binding::id, PieceKind.Binding::storageId));
        return bindings.apply(table).stream()
                .collect(Collectors.toMap(
                        stage -> new StageId(table.id(), stage.storageId()),
                        stage -> new StageId(table.id(), Objects.requireNonNull(nextIds.get(stage.id())))));
    }

    private Set<String> inheritedKeys(ClusterState state, long tableId) {
        TablePlacement placement = state.tables().get(tableId);
        Set<String> keys = new HashSet<>();
        if (placement != null && placement.definition().erasures().latest() > 0) {
            TableDefinition table = placement.definition();
            successorsOf(table, table.erasures().rewriting())
                    .forEach((stage, successor) ->
                            keys.addAll(require(stage).manifests().neededKeys(successor)));
        }
        return keys;
    }

    /** A stage has replaced a piece that it had inherited. */
    private void sweepLater() {
        if (isSweeper) {
            sweeping.wakeAfter(parts.node().settings().get(StageSettings.DELETE_AFTER));
        }
    }

    @Override
    public void deleteFormerPieces(long tableId) {
        sweeper.sweep(tableId);
    }

    @Override
    public void deleteFormerManifests() throws IOException {
        copyManifests();
    }

    private long copyManifests() throws IOException {
        synchronized (files) {
            return updateFiles();
        }
    }

    private long updateFiles() throws IOException {
        List<Derivation> stages;
        synchronized (this) {
            if (closed) {
                return Task.SLEEP;
            }
            stages = tables.values().stream()
                    .flatMap(table -> table.stages.values().stream())
                    .toList();
        }
        boolean isComplete = files.update(
                stages.stream().map(Derivation::id).toList(),
                stages.stream()
                        .filter(stage -> stage.state().isLoaded())
                        .collect(Collectors.toMap(
                                Derivation::id, stage -> stage.state().manifest())));
        return isComplete ? Task.SLEEP : COPY_MILLIS;
    }

    /** One node sweeps: after a drop, and when it takes the duty over, since its predecessor may not have finished. */
    private void sweepIfDue(ClusterState state, boolean dropped) {
        String self = parts.node().nodeId();
        boolean wasSweeper = isSweeper;
        isSweeper = PieceOwners.of(state, Set.of(), self).running().stream()
                .min(String::compareTo)
                .equals(Optional.of(self));
        if (isSweeper && (dropped || !wasSweeper)) {
            sweeping.wakeAfter(SWEEP_DELAY_MILLIS);
        }
    }

    private boolean isDefined(ClusterState state, StageId id) {
        TablePlacement table = state.tables().get(id.tableId());
        return table != null
                && (otherFolders.apply(table.definition()).contains(id)
                        || table.definition().erasures().pending().stream()
                                .anyMatch(erasure -> StageId.ofPatches(id.tableId(), erasure.schemaVersion())
                                        .equals(id))
                        || bindings.apply(table.definition()).stream()
                                .anyMatch(stage -> stage.storageId() == id.storageId()));
    }

    private Map<Long, Derivation> stagesOf(long tableId) {
        Table table = tables.get(tableId);
        return table == null ? Map.of() : table.stages;
    }

    private void eachStage(long tableId, Consumer<Derivation> action) {
        stagesOf(tableId).values().forEach(action);
    }

    private @Nullable Derivation find(StageId id) {
        for (Derivation stage : stagesOf(id.tableId()).values()) {
            if (stage.id().equals(id)) {
                return stage;
            }
        }
        return null;
    }

    private Derivation require(StageId id) {
        Derivation stage = find(id);
        if (stage == null) {
            throw new TidewaterException(
                    ErrorCode.UNAVAILABLE,
                    "Node %s has not loaded this view or index"
                            .formatted(parts.node().nodeId()));
        }
        return stage;
    }

    /** Unsaved pieces are let go: the partitions' next leaders make them again. */
    @Override
    public void close() {
        synchronized (this) {
            closed = true;
            tables.values().forEach(table -> table.stages.values().forEach(Derivation::close));
            tables = Map.of();
        }
        sweeping.close();
        trimming.close();
        copying.close();
        workers.close();
        shared.saved().close();
        shared.slabs().close();
    }
}
