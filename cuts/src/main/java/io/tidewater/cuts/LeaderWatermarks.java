package io.tidewater.cuts;

import io.tidewater.core.Deadline;
import io.tidewater.core.Position;
import io.tidewater.core.protocol.Watermarks;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.log.LedPartition;
import io.tidewater.spi.stage.DerivedStages;
import io.tidewater.spi.stage.PositionProver;
import io.tidewater.spi.stage.ProvedPositions;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.task.Background;
import io.tidewater.spi.task.Task;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The watermarks of the partitions that this node leads.
 *
 * <p>Each figure is read first and the lease is checked afterwards, so a figure that a paused node read long ago is
 * never given out. A new leader gives none for a view or index that has not passed all that it recovered, and none for
 * durable until it has learned a catalog version that is newer than its leadership, or in an outage has a {@link DurableBaseline}.
 * Nor does durable pass what the replicas know.
 */
final class LeaderWatermarks {
    static final long TICK_MILLIS = 100;
    private static final long CATALOG_TIMEOUT_MILLIS = 5_000;
    private static final long CATALOG_PATIENCE_MILLIS = 500;

    /** Bounds the reads of the store while many nodes start. */
    private static final long BASELINE_GAP_MILLIS = 5_000;

    private static final class TableState {
        final LagHistory history = new LagHistory();
        final AtomicBoolean confirming = new AtomicBoolean();
        /** By partition, the epoch in which this node last learned the current catalog version. */
        volatile int[] confirmedEpochs;

        /**
         * By partition, the boundary of that version, or what the replicas knew to be durable if the store has gone back behind that.
         * It is written before the epoch, and read after it.
         */
        volatile long[] confirmedBoundary;

        volatile @Nullable DurableBaseline baseline;

        /** The runs for which a baseline has been read, or found needless since this node has no replica. */
        volatile Map<String, Long> baselineRuns = Map.of();

        volatile Deadline nextBaseline = Deadline.afterMillis(0);
        volatile boolean unconfirmed = true;
        volatile boolean progressed = true;

        TableState(int partitionCount) {
            confirmedEpochs = new int[partitionCount];
            confirmedBoundary = new long[partitionCount];
        }

        synchronized void confirm(List<LedPartition> led, long[] boundary) {
            int[] epochs = confirmedEpochs.clone();
            long[] floors = confirmedBoundary.clone();
            for (LedPartition one : led) {
                if (one.epoch() > epochs[one.partition()]) {
                    epochs[one.partition()] = one.epoch();
                    floors[one.partition()] = Math.max(boundary[one.partition()], one.durable());
                }
            }
            confirmedBoundary = floors;
            confirmedEpochs = epochs;
            progressed = true;
        }
    }

    private final String self;
    private final Cluster cluster;
    private final StageSources sources;
    private final StartRecords starts;
    private final PositionProver prover;
    private final Task sampling;
    private final Map<Long, TableState> tables = new ConcurrentHashMap<>();

    /** The members' runs. It is replaced only when they change. */
    private volatile Map<String, Long> runs = Map.of();

    LeaderWatermarks(
            String self,
            Cluster cluster,
            StageSources sources,
            StartRecords starts,
            Background background,
            Executor threads) {
        this.self = self;
        this.starts = starts;
        this.cluster = cluster;
        this.sources = sources;
        this.prover = new PositionProver(self, cluster, sources.logs());
        sampling = background.task("Sampling lag", Background.NO_TABLE, threads, this::tick);
        cluster.subscribe(state -> {
            Map<String, Long> current = DurableBaseline.runsOf(state);
            if (!current.equals(runs)) {
                runs = current;
            }
            sampling.wakeAfter(TICK_MILLIS);
        });
        sampling.wake();
        sources.hotTier().onProgress(tableId -> {
            TableState state = tables.get(tableId);
            if (state != null && !state.progressed) {
                state.progressed = true;
                sampling.wakeAfter(TICK_MILLIS);
            }
        });
    }

    /** Samples lag, and learns the catalog version for partitions that this node has begun to lead. */
    @SuppressWarnings("ReferenceEquality")
    private long tick() {
        Map<Long, TablePlacement> current = cluster.state().tables();
        tables.keySet().retainAll(current.keySet());
        boolean busy = false;
        for (TablePlacement table : current.values()) {
            long tableId = table.definition().id();
            TableState state = stateOf(table.definition());
            busy |= state.progressed || state.unconfirmed;
            if (state.progressed) {
                state.progressed = false;
                long[] led = sources.hotTier().ledPositions(tableId);
                if (led.length == table.definition().partitionCount()) {
                    state.history.record(nowMillis(), led);
                    int[] confirmed = state.confirmedEpochs;
                    state.unconfirmed = IntStream.range(0, led.length)
                            .anyMatch(partition ->
                                    led[partition] > 0 && Position.epoch(led[partition]) != confirmed[partition]);
                }
            }
            if (state.unconfirmed) {
                confirmCatalog(tableId, state);
            } else if (state.baselineRuns != runs) {
                busy = true;
                renewBaseline(table, state);
            }
        }
        return busy ? TICK_MILLIS : Task.SLEEP;
    }

    CompletableFuture<StageProtocol.Replicated> replicated(long tableId) {
        return vouched(tableId, self);
    }

    /** For the partitions that this node follows from a late leader. */
    CompletableFuture<StageProtocol.Replicated> vouched(long tableId, String leaderId) {
        return prover.prove(tableId, leaderId).thenCompose(proof -> answer(tableId, proof));
    }

    private CompletableFuture<StageProtocol.Replicated> answer(long tableId, ProvedPositions proof) {
        StageProtocol.Replicated proved = StageProtocol.Replicated.of(proof.schemaVersion(), proof.byPartition());
        return starts.lastRowsHere(tableId, proved.partitions(), proved.positions())
                .thenApply(proved::withLastRows);
    }

    private CompletableFuture<StageProtocol.Figures> withLastRows(long tableId, StageProtocol.Figures figures) {
        List<CompletableFuture<StageProtocol.StageFigures>> stages = figures.stages().stream()
                .map(stage -> starts.lastRowsHere(tableId, figures.partitions(), stage.positions())
                        .thenApply(stage::withLastRows))
                .toList();
        return CompletableFuture.allOf(stages.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> new StageProtocol.Figures(
                        figures.schemaVersion(),
                        figures.partitions(),
                        stages.stream().map(CompletableFuture::join).toList(),
                        figures.changeCount()));
    }

    /** A leader that has only just begun gets a moment to learn the catalog version, rather than give no durable figure. */
    CompletableFuture<StageProtocol.Figures> all(TableDefinition table, long changeCount, Executor executor) {
        return read(table, changeCount, executor).thenCompose(figures -> {
            boolean lacksDurable = figures.stages().stream()
                    .filter(stage -> stage.stage().isInCatalog())
                    .flatMapToLong(stage -> Arrays.stream(stage.positions()))
                    .anyMatch(position -> position == Watermarks.UNPROVEN);
            if (!lacksDurable || sources.storeKnownDown().getAsBoolean()) {
                return CompletableFuture.completedFuture(figures);
            }
            return learnCatalog(table.id(), stateOf(table), CATALOG_PATIENCE_MILLIS)
                    .orTimeout(CATALOG_PATIENCE_MILLIS, TimeUnit.MILLISECONDS)
                    .handle((_, _) -> figures)
                    .thenCompose(_ -> read(table, changeCount, executor));
        });
    }

    CompletableFuture<StageProtocol.Figures> read(TableDefinition table, long changeCount, Executor executor) {
        TableState state = stateOf(table);
        int[] confirmedEpochs = state.confirmedEpochs;
        Map<Stage, DerivedStages.Progress> read = new HashMap<>();
        for (Stage stage : Stage.allOf(table)) {
            DerivedStages.Progress progress = stage.isInLog() ? null : sources.progress(table.id(), stage);
            if (progress != null) {
                read.put(stage, new DerivedStages.Progress(progress.positions().clone(), progress.reason()));
            }
        }
        return sources.logs()
                .prove(table.id())
                .thenApplyAsync(
                        led -> new StageProtocol.Figures(
                                prover.schemaVersion(table.id()),
                                led.stream().mapToInt(LedPartition::partition).toArray(),
                                Stage.allOf(table).stream()
                                        .map(stage -> stage.isInLog()
                                                ? ofLog(stage, led)
                                                : ofLater(stage, read.get(stage), led, state, confirmedEpochs))
                                        .toList(),
                                changeCount),
                        executor)
                .thenCompose(figures -> withLastRows(table.id(), figures));
    }

    private static StageProtocol.StageFigures ofLog(Stage stage, List<LedPartition> led) {
        boolean accepted = stage.equals(Stage.ACCEPTED);
        return new StageProtocol.StageFigures(
                stage,
                led.stream()
                        .mapToLong(accepted ? LedPartition::accepted : LedPartition::replicated)
                        .toArray(),
                led.stream()
                        .mapToInt(partition -> accepted ? 0 : (int) partition.unreplicatedMillis())
                        .toArray(),
                "its replicas are slow to confirm");
    }

    private static StageProtocol.StageFigures ofLater(
            Stage stage,
            DerivedStages.@Nullable Progress progress,
            List<LedPartition> led,
            TableState state,
            int[] confirmedEpochs) {
        long[] positions = new long[led.size()];
        int[] lags = new int[led.size()];
        long now = nowMillis();
        for (int index = 0; index < led.size(); index++) {
            LedPartition partition = led.get(index);
            long figure = progress == null ? Position.NONE : progress.positions()[partition.partition()];
            boolean durable = stage.isInCatalog();
            figure = durable ? Math.min(figure, partition.durable()) : figure;
            boolean proved = progress != null
                    && (durable
                            ? confirmedEpochs[partition.partition()] == partition.epoch()
                                    && figure >= state.confirmedBoundary[partition.partition()]
                            : figure >= partition.recovered());
            positions[index] = proved ? figure : Watermarks.UNPROVEN;
            lags[index] = state.history.lagMillis(partition.partition(), figure, now);
        }
        return new StageProtocol.StageFigures(stage, positions, lags, progress == null ? "" : progress.reason());
    }

    private void confirmCatalog(long tableId, TableState state) {
        if (!state.confirming.getAndSet(true)) {
            learnCatalog(tableId, state, CATALOG_TIMEOUT_MILLIS).whenComplete((_, _) -> state.confirming.set(false));
        }
    }

    /** A follower needs one too, since it may lead next. */
    private void renewBaseline(TablePlacement table, TableState state) {
        if (table.assignments().stream().noneMatch(each -> each.replicas().contains(self))) {
            state.baselineRuns = runs;
        } else if (state.nextBaseline.hasPassed()
                && !sources.storeKnownDown().getAsBoolean()
                && !state.confirming.getAndSet(true)) {
            state.nextBaseline = Deadline.afterMillis(BASELINE_GAP_MILLIS);
            readBoundary(table.definition().id(), state, CATALOG_TIMEOUT_MILLIS)
                    .whenComplete((_, _) -> state.confirming.set(false));
        }
    }

    private CompletableFuture<Void> learnCatalog(long tableId, TableState state, long timeoutMillis) {
        return sources.logs()
                .prove(tableId)
                .thenComposeAsync(led -> led.isEmpty()
                        ? CompletableFuture.completedFuture(null)
                        : provenBoundary(tableId, state, timeoutMillis).thenAccept(boundary -> {
                            state.confirm(led, boundary);
                            sampling.wakeAfter(TICK_MILLIS);
                        }));
    }

    /** With what the replicas know, it is at least every figure that an earlier leader has given. */
    private CompletableFuture<long[]> provenBoundary(long tableId, TableState state, long timeoutMillis) {
        DurableBaseline baseline = state.baseline;
        return baseline != null
                        && sources.storeKnownDown().getAsBoolean()
                        && baseline.holdsWith(DurableBaseline.runsOf(cluster.state()))
                ? CompletableFuture.completedFuture(baseline.boundary())
                : readBoundary(tableId, state, timeoutMillis);
    }

    private CompletableFuture<long[]> readBoundary(long tableId, TableState state, long timeoutMillis) {
        Map<String, Long> before = runs;
        return sources.catalog()
                .pinCurrent(tableId, Deadline.afterMillis(timeoutMillis))
                .thenApply(version -> {
                    try (version) {
                        long[] boundary = version.boundary();
                        state.baseline = new DurableBaseline(before, boundary);
                        state.baselineRuns = before;
                        return boundary;
                    }
                });
    }

    private TableState stateOf(TableDefinition table) {
        return tables.computeIfAbsent(table.id(), _ -> new TableState(table.partitionCount()));
    }

    private static long nowMillis() {
        return System.nanoTime() / 1_000_000;
    }
}
