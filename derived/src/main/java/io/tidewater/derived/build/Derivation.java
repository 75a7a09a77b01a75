package io.tidewater.derived.build;

import io.tidewater.core.Deadline;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import io.tidewater.derived.node.StageDependencies;
import io.tidewater.derived.node.StageSettings;
import io.tidewater.derived.node.StageThreads;
import io.tidewater.derived.piece.Piece;
import io.tidewater.derived.piece.PieceKind;
import io.tidewater.derived.store.Edit;
import io.tidewater.derived.store.Layer;
import io.tidewater.derived.store.Manifest;
import io.tidewater.derived.store.ManifestStore;
import io.tidewater.derived.store.PieceCollector;
import io.tidewater.derived.store.SavedPieces;
import io.tidewater.derived.store.StageId;
import io.tidewater.derived.store.StageObjects;
import io.tidewater.spi.cluster.SpareNodes;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.stage.DerivedStages;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.task.Task;
import io.tidewater.spi.task.Threads;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One view or index on this node: its state, and the tasks that work on it. Any thread may call. */
public final class Derivation implements CatchUp.Listener, HandoffPoller.Stage, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Derivation.class);
    private static final long UPKEEP_MILLIS = 500;

    /** A step from files may make a full piece, on a full node. */
    private static final long HUNG_CATCH_UP_MILLIS = 15_000;

    /** A step takes milliseconds, or on a cold or overloaded node some tenths of a second. */
    private static final long STUCK_MILLIS = 2_000;

    /** While some durable rows are not saved, every node asks this often for the latest manifest. */
    private static final long REFRESH_MILLIS = 5_000;

    /** The same for a spare node that has no pieces to save. A read that finds its manifest old fetches the new one. */
    private static final long SPARE_REFRESH_MILLIS = 30_000;

    private static final int REFRESHES_PER_PATIENCE = 8;

    private record OwnPieces(long manifestVersion, List<Manifest.Entry> pieces) {}

    private record LayerKeys(List<Layer> layers, Set<String> keys) {}

    private final StageId id;
    private final String name;
    private final StepTargets marks = new StepTargets(TimeUnit.MILLISECONDS.toNanos(STUCK_MILLIS));
    private final GapFilling filling = new GapFilling(HUNG_CATCH_UP_MILLIS);
    private final PieceKind kind;
    private final StageDependencies parts;
    private final Runnable onAdvance;
    private final DerivationState state;
    private final ManifestStore manifests;
    private final Runnable onSaved;
    private final Runnable onDisowned;
    private final SlicePatcher slicePatcher;
    private final Bequest bequest;
    private final CatchUp catchUp;
    private final LiveBuilder live;
    private final ReadWaits readWaits;
    private final PieceMaintenance maintenance;
    private final SliceRuns runs;
    private final SliceFolder sliceFolder;
    private final SavedPieces saved;
    private final SliceMaker sliceMaker;
    private final LongAdder catchUps;

    /** How far pieces have ever covered the partition of the table's edits. */
    private final AtomicLong editsReached = new AtomicLong();

    private final long deleteAfterMillis;

    private final Task loading;
    private final Task refreshing;
    private final Task handoffPolling;
    private final Task proving;
    private final Task marking;
    private final Task following;
    private final Task catchingUp;
    private final Task shortening;
    private final Task saving;
    private final Task merging;
    private final Task collecting;
    private final Task backfilling;
    private final Task folding;
    private final Threads slicing;

    private volatile boolean isCommitter;

    /** Null unless this node is the committer. */
    private volatile @Nullable AddedRowsProgress addedRows;

    private volatile boolean isClosed;
    private volatile long restMillis;
    private volatile OwnPieces ownPieces = new OwnPieces(0, List.of());
    private volatile LayerKeys layerKeys = new LayerKeys(List.of(), Set.of());
    private volatile List<Handoff> heardHandoffs = List.of();

    /**
     * @param reachedBefore by partition, progress that was reported before and must not be taken back
     * @param onSaved hears of each new manifest
     * @param onDisowned hears when it no longer needs a piece that lies in another stage's folder
     */
    public Derivation(
            long tableId,
            PieceKind.Binding binding,
            long[] reachedBefore,
            PieceMaintenance.Shared shared,
            StageThreads workers,
            Runnable onAdvance,
            Runnable onSaved,
            Runnable onDisowned) {
        this.onDisowned = onDisowned;
        this.id = new StageId(tableId, binding.storageId());
        this.kind = binding.kind();
        this.parts = shared.parts();
        this.onAdvance = onAdvance;
        this.onSaved = onSaved;
        long saveMillis = parts.node().settings().get(StageSettings.SAVE_INTERVAL);
        this.state = new DerivationState(parts.node().nodeId(), reachedBefore, workers::runSoon);
        this.deleteAfterMillis = parts.node().settings().get(StageSettings.DELETE_AFTER);
        this.catchUps = parts.node()
                .metrics()
                .counter("piece_catch_ups_total", "Times that a view or search index had to take rows from files");
        this.manifests = new ManifestStore(id, reachedBefore.length, parts, workers, this::committedHere);
        PieceMaker maker = new PieceMaker(tableId, kind, parts, shared.slabs());
        HistoricalRows history = new HistoricalRows(kind, maker, parts);
        this.catchUp = new CatchUp(state, maker, history, kind, this);
        this.live = new LiveBuilder(
                marks,
                state,
                maker,
                catchUp,
                piece -> append(piece, false),
                this::noteGaps,
                kind.limits().tailRows() / ReadWaits.FREE_TAIL_DIVISOR);
        this.maintenance = new PieceMaintenance(id, kind, shared, state, maker, history, this::commit);
        this.slicing = workers.slicing;
        this.sliceMaker = new SliceMaker(kind, maker, shared, () -> isClosed);
        this.sliceFolder = new SliceFolder(
                this, maker, maintenance, sliceMaker, parts.node().background().pacer());
        this.saved = shared.saved();
        this.runs =
                new SliceRuns(this, workers.waiting, parts.node().background().failureTracker(SliceRuns.WORK, tableId));
        SliceWorkers sliceWorkers = new SliceWorkers(parts, workers);
        this.slicePatcher = new SlicePatcher(kind, maker, shared, sliceMaker);
        this.bequest = new Bequest(this, maker, history, parts, sliceWorkers);
        PieceCollector collector = new PieceCollector(
                id,
                new StageObjects(parts.store()),
                state::manifest,
                this::commit,
                manifests::pageKeys,
                runs::oldestKeyVersion,
                deleteAfterMillis);

        this.name = binding.stageName();
        long stepMillis = parts.node().settings().get(StageSettings.STEP);
        long upkeepMillis = Math.min(UPKEEP_MILLIS, saveMillis);
        this.loading = task("Loading", workers.waiting, this::load).atMostEvery(stepMillis);
        this.handoffPolling =
                task("Taking over", workers.waiting, new HandoffPoller(id, parts, state, this, upkeepMillis));
        this.proving = task(
                "Proving old pieces of",
                workers.waiting,
                new SurvivalChecker(tableId, parts, state, this::coverChanged));
        this.refreshing =
                task("Refreshing", workers.waiting, this::refresh).atMostEvery(Math.min(REFRESH_MILLIS, saveMillis));
        this.marking = task("Marking a step of", workers.marking, this::mark).atMostEvery(stepMillis);
        this.following = task("Updating", workers.following, live);
        this.catchingUp = task("Backfilling", workers.backfilling, this::fillGaps);
        this.readWaits = new ReadWaits(
                state,
                new ReadWaits.Steps(marks, live, following),
                new ReadWaits.Gaps(filling, catchUp, catchingUp),
                kind.limits().tailRows(),
                workers.fallbackBudget,
                parts.node().metrics());
        this.backfilling =
                task("Making the history of", workers.waiting, new Backfill(this, maker, parts, sliceWorkers, runs));
        this.folding = task(
                "Folding the history of",
                workers.waiting,
                new Folding(this, maker, history, parts, sliceWorkers, runs));
        this.shortening = task("Merging new pieces of", workers.shortening, maintenance::shortenChain)
                .atMostEvery(upkeepMillis);
        this.saving = task("Saving", workers.waiting, this::save).atMostEvery(upkeepMillis);
        this.merging = task("Merging saved pieces of", workers.waiting, maintenance::mergeSaved)
                .atMostEvery(upkeepMillis);
        this.collecting = task(
                        "Deleting old pieces of",
                        workers.waiting,
                        // An heir may name what this stage has replaced since. The whole folder is swept after the
                        // ERASE.
                        () -> table().isErasing() ? deleteAfterMillis : collector.run())
                .atMostEvery(deleteAfterMillis);
    }

    private Task task(String work, Threads threads, Task.Step step) {
        return parts.node().background().task(work + " " + name, id.tableId(), threads, step);
    }

    public StageId id() {
        return id;
    }

    public PieceKind kind() {
        return kind;
    }

    public ManifestStore manifests() {
        return manifests;
    }

    public DerivationState state() {
        return state;
    }

    /** Whether this node is to make and fold its layers. */
    boolean isCommitter() {
        return isCommitter && !isClosed;
    }

    public CompletableFuture<SliceMaker.Made> make(SliceMaker.Job job) {
        return slicing.supply(() -> sliceMaker.make(job));
    }

    public CompletableFuture<SliceFolder.Folded> fold(SliceFolder.Job job) {
        return slicing.supply(() -> sliceFolder.fold(job));
    }

    public CompletableFuture<SlicePatcher.Patched> patch(SlicePatcher.Job job) {
        return slicing.supply(() -> slicePatcher.patch(job));
    }

    /** See {@link Bequest}. It blocks. */
    public void bequeath(int erasure, StageId successor) {
        bequest.prepare(erasure, successor);
    }

    void layersChanged() {
        if (isCommitter) {
            backfilling.wake();
            folding.wake();
        } else {
            runs.forgetFailures();
        }
    }

    public TableDefinition table() {
        return parts.cluster().state().table(id.tableId()).definition();
    }

    /** Those that this node wrote, oldest first. Every read may ask, so they are picked out once for each manifest. */
    public List<Manifest.Entry> ownPieces(Manifest manifest) {
        OwnPieces known = ownPieces;
        if (known.manifestVersion != manifest.version()) {
            String self = parts.node().nodeId();
            known = new OwnPieces(
                    manifest.version(),
                    manifest.pieces().stream()
                            .filter(piece -> piece.writer().equals(self))
                            .toList());
            ownPieces = known;
        }
        return known.pieces;
    }

    /** Every read may ask, so they are gathered only when the layers have changed. */
    public Set<String> keysInLayers(Manifest manifest) {
        LayerKeys known = layerKeys;
        if (!known.layers.equals(manifest.allLayers())) {
            known = new LayerKeys(
                    manifest.allLayers(),
                    manifest.allLayers().stream()
                            .flatMap(Layer::pieces)
                            .map(Manifest.Entry::key)
                            .collect(Collectors.toSet()));
            layerKeys = known;
        }
        return known.keys;
    }

    private long mark() {
        if (state.isLoaded()) {
            long[] replicated = parts.hotTier().ledPositions(id.tableId());
            if (state.noteBatchEnds(replicated)) {
                onAdvance.run();
            }
            marks.add(replicated);
            marks.weigh(live::rowsUpTo);
            following.wake();
        }
        return Task.SLEEP;
    }

    /** See {@link DerivedStages#fill}. */
    public double fill() {
        double fill = marks.fill();
        return filling.fill(fill > 0 && following.error().isEmpty() ? fill : 0);
    }

    public ReadWaits readWaits() {
        return readWaits;
    }

    private void noteGaps() {
        filling.begin();
        catchingUp.wake();
    }

    private long fillGaps() throws IOException {
        long againMillis = Task.SLEEP;
        filling.setWorking(true);
        try {
            againMillis = catchUp.run();
        } finally {
            filling.setWorking(againMillis == 0);
        }
        if (!catchUp.hasGapsWorthAwaiting()) {
            filling.end();
        }
        return againMillis;
    }

    /** The handoffs that the nodes reported in this coordinator's last read. */
    public List<Handoff> heardHandoffs() {
        return heardHandoffs;
    }

    public void hearHandoffs(List<Handoff> handoffs) {
        heardHandoffs = handoffs;
    }

    /** Called with each new placement of the table, the first of which starts the stage. */
    public void follow(TablePlacement placement, long incarnation) {
        String self = parts.node().nodeId();
        if (state.follow(placement.assignments(), incarnation)) {
            handoffPolling.wake();
        }
        if (restMillis > 0 && !isSpare(placement)) {
            refreshing.wake();
        }
        boolean wasCommitter = isCommitter;
        isCommitter = placement.committer().equals(self);
        if (isCommitter != wasCommitter) {
            addedRows = isCommitter ? new AddedRowsProgress(parts, id.tableId()) : null;
        }
        if (isCommitter && !wasCommitter) {
            collecting.wakeAfter(deleteAfterMillis);
        }
        if (!state.isLoaded() || (isCommitter && !wasCommitter)) {
            loading.wake();
        }
        proving.wake();
        saving.wake();
        layersChanged();
        marking.wake();
    }

    /** More rows are durable, or the retention floor has risen. */
    public void catalogChanged() {
        refreshing.wakeAfter(restMillis);
        saving.wake();
        merging.wake();
        layersChanged();
    }

    /** Starts the clock of any new ones. */
    void noteAddedRows() {
        addedRows();
    }

    /** Empty unless this node is the committer. */
    public Optional<DerivedStages.Added> addedRows() {
        TablePlacement table = parts.cluster().state().tables().get(id.tableId());
        AddedRowsProgress term = addedRows;
        return table == null || term == null ? Optional.empty() : Optional.of(term.of(table.definition(), progress()));
    }

    public DerivedStages.Progress progress() {
        long[] positions = state.watermark();
        long[] replicated = parts.hotTier().ledPositions(id.tableId());
        for (int partition = 0; partition < Math.min(positions.length, replicated.length); partition++) {
            if (replicated[partition] >= 0) {
                positions[partition] = Math.min(positions[partition], replicated[partition]);
            }
        }
        Manifest manifest = state.manifest();
        long[] durable = parts.catalog().knownBoundary(id.tableId());
        if (durable != null && durable.length > positions.length) {
            int edits = positions.length;
            PositionRanges awaited = manifest.awaited().onlyPartitions(partition -> partition == edits);
            positions = Arrays.copyOf(positions, edits + 1);
            positions[edits] = editsReached.accumulateAndGet(
                    awaited.isEmpty() ? manifest.end(edits) : awaited.after(0), Math::max);
        }
        String reason = Stream.of(
                        state.isLoaded() ? "" : ("Loading its saved pieces. " + loading.error()).strip(),
                        following.error(),
                        Backfill.progressOf(manifest),
                        runs.failure(),
                        backfilling.error(),
                        catchUp.reason(),
                        catchingUp.error(),
                        saving.error())
                .filter(part -> !part.isEmpty())
                .distinct()
                .collect(Collectors.joining("; "));
        return new DerivedStages.Progress(positions, reason);
    }

    void learn(Manifest manifest) {
        Manifest before = state.manifest();
        if (state.learn(manifest)) {
            List<Manifest.Entry> replaced = manifest.replacedInLayersOf(before);
            replaced.forEach(saved::retire);
            if (replaced.stream().anyMatch(piece -> !id.holds(piece.key()))) {
                onDisowned.run();
            }
            merging.wake();
            layersChanged();
            if (!manifest.awaited().isEmpty()) {
                refreshing.wakeAfter(restMillis);
            }
            onSaved.run();
            coverChanged();
        }
    }

    /** There may be new gaps, which the next mark finds, and pieces that can now be saved. */
    @Override
    public void coverChanged() {
        marking.wake();
        catchingUp.wake();
        saving.wake();
        onAdvance.run();
    }

    /** Fetches a node's manifest, which has this version or a later one, unless another read has done so. */
    @Override
    public boolean learnFrom(String node, long version, Deadline deadline) {
        try {
            if (state.manifest().version() < version) {
                learn(manifests.knownBy(node, deadline));
            }
            return true;
        } catch (TidewaterException e) {
            reloadSoon();
            return false;
        }
    }

    public void refreshSoon() {
        refreshing.wake();
    }

    /** The log keeps rows, and pieces wait for those before them, until this node hears that they are saved. */
    private long refresh() {
        reloadManifest();
        long[] durable = parts.catalog().knownBoundary(id.tableId());
        Manifest manifest = state.manifest();
        PositionRanges unsaved = durable == null
                ? PositionRanges.EMPTY
                : PositionRanges.upTo(durable)
                        .minus(PositionRanges.upTo(manifest.ends()).minus(manifest.awaited()));
        TablePlacement placement = parts.cluster().state().tables().get(id.tableId());
        restMillis = placement != null && isSpare(placement) ? SPARE_REFRESH_MILLIS : 0;
        return unsaved.isEmpty()
                ? Task.SLEEP
                : Math.max(restMillis, maintenance.patienceMillis(unsaved) / REFRESHES_PER_PATIENCE);
    }

    private boolean isSpare(TablePlacement placement) {
        return state.links().isEmpty()
                && SpareNodes.isSpare(
                        parts.node().nodeId(), placement, parts.cluster().state());
    }

    public Manifest commit(Edit edit) {
        Manifest result = manifests.commit(edit);
        learn(result);
        return result;
    }

    private void committedHere(Manifest manifest) {
        learn(manifest);
        collecting.wakeAfter(deleteAfterMillis);
    }

    private long save() throws IOException {
        if (state.drop(Piece::isDamaged)) {
            marking.wake();
        }
        long againMillis = maintenance.save();
        if (againMillis > 0 && state.taken().isEmpty() && maintenance.awaitsAnotherNode()) {
            reloadManifest();
        }
        return againMillis;
    }

    /** A read has failed in this saved piece. */
    public void doubt(Manifest.Entry piece) {
        maintenance.doubt(piece);
        merging.wake();
    }

    public void reloadSoon() {
        loading.wake();
    }

    private long load() {
        learn(manifests.load());
        return Task.SLEEP;
    }

    @Override
    public boolean reloadManifest() {
        try {
            learn(manifests.askCommitter());
            return true;
        } catch (TidewaterException e) {
            // An older manifest is as true as the newest, and only saves less work.
            loading.wake();
            return false;
        }
    }

    @Override
    public void fill(Piece piece) {
        filling.notePiece();
        append(piece, true);
    }

    private void append(Piece piece, boolean fillsGaps) {
        state.append(piece, fillsGaps, System.nanoTime());
        onAdvance.run();
        if (state.links().size() > MergePolicy.SHORT_CHAIN) {
            shortening.wake();
        }
        saving.wake();
    }

    @Override
    public void beforeReadingFiles() {
        catchUps.increment();
        filling.noteFiles();
        LOG.info("{} takes from files the rows that have failed or left the hot tier: {}", name, state.gaps());
        reloadManifest();
    }

    @Override
    public boolean leaveToBackfill(PositionRanges ranges) {
        if (parts.cluster().featureLevel() < Layer.FEATURE_LEVEL) {
            return false;
        }
        commit(new Edit.Skip(ranges, System.currentTimeMillis()));
        return true;
    }

    /** There are new rows. */
    public void wake() {
        marking.wake();
    }

    @Override
    public void close() {
        isClosed = true;
        List.of(
                        backfilling,
                        folding,
                        loading,
                        refreshing,
                        handoffPolling,
                        proving,
                        marking,
                        following,
                        catchingUp,
                        shortening,
                        saving,
                        merging,
                        collecting)
                .forEach(Task::close);
        runs.close();
        manifests.close();
        state.close();
    }
}
