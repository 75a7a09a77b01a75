package io.tidewater.cuts;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Position;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.protocol.Watermarks;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.lake.Catalog;
import io.tidewater.spi.stage.DerivedStages;
import io.tidewater.spi.stage.DerivedStages.Added;
import io.tidewater.spi.table.TableDefinition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * How far views and indexes have got with the rows that edits have added. Their partition has no leader, so the table's committer is
 * asked, and only while this node has not heard that a stage has the rows in question. Nothing here blocks.
 */
final class StagesOfAddedRows {
    private static final long PATIENCE_MILLIS = 1_000;
    private static final Added UNHEARD =
            new Added(Position.NONE, false, 0, "its committer cannot say which rows of edits it has taken in");

    private record Key(long tableId, long stageId) {}

    private final Cluster cluster;
    private final Catalog catalog;
    private final DerivedStages derived;
    private final AnnouncedEdits announced;
    private final Executor executor;

    /** The furthest that this node has heard of each stage. That stays so when the stage is made again. */
    private final Map<Key, Long> heard = new ConcurrentHashMap<>();

    StagesOfAddedRows(Cluster cluster, StageSources sources, AnnouncedEdits announced, Executor executor) {
        this.cluster = cluster;
        this.catalog = sources.catalog();
        this.derived = sources.derived();
        this.announced = announced;
        this.executor = executor;
        cluster.subscribe(
                state -> heard.keySet().removeIf(key -> !state.tables().containsKey(key.tableId())));
    }

    /** The same figures, with each view's and index's cut held before the first edit whose rows it lacks. */
    CompletableFuture<TableProgress> hold(TableProgress progress, Deadline deadline) {
        long tableId = progress.table().definition().id();
        long end = catalog.edits().known(tableId).log().added().through();
        Deadline patience = deadline.atMostMillis(PATIENCE_MILLIS);
        List<Stage> stages =
                progress.stages().stream().map(TableProgress.OfStage::stage).toList();
        return lacking(tableId, stages, end, patience).thenCompose(lacking -> {
            CompletableFuture<TableProgress> held = CompletableFuture.completedFuture(progress);
            for (TableProgress.OfStage stage : progress.stages()) {
                Added added = lacking.get(stage.stage());
                if (added != null) {
                    held = held.thenCombine(
                            editsPassed(tableId, stage, added, deadline.atMostMillis(PATIENCE_MILLIS)),
                            (figures, count) -> figures.with(
                                    stage.stage(), same -> same.withEdits(count).lacking(lagOf(added))));
                }
            }
            return held;
        });
    }

    private CompletableFuture<Integer> editsPassed(
            long tableId, TableProgress.OfStage stage, Added added, Deadline deadline) {
        return !added.isProven() || stage.edits() == TableProgress.OfStage.UNKNOWN_EDITS
                ? CompletableFuture.completedFuture(TableProgress.OfStage.UNKNOWN_EDITS)
                : announced
                        .countWhile(
                                tableId,
                                edit -> hasPassed(
                                        tableId, added.through(), edit.added().through()),
                                stage.edits(),
                                deadline)
                        .exceptionally(_ -> TableProgress.OfStage.UNKNOWN_EDITS);
    }

    private static TableProgress.EditLag lagOf(Added added) {
        return new TableProgress.EditLag(
                added.isProven() ? added.through() : Watermarks.UNPROVEN,
                added.lagMillis(),
                added.reason().isEmpty() ? "it has yet to take in the rows of an edit" : added.reason());
    }

    /** What this position of added rows changes in a token's progress. */
    CompletableFuture<UnaryOperator<TokenProgress>> progressOf(
            TableDefinition table, long position, Deadline deadline) {
        return lacking(table.id(), Stage.allOf(table), position, deadline.atMostMillis(PATIENCE_MILLIS))
                .thenApply(lacking -> progress -> {
                    TokenProgress changed = progress;
                    for (Map.Entry<Stage, Added> stage : lacking.entrySet()) {
                        changed = changed.alsoWaiting(
                                stage.getKey(),
                                List.of(table.partitionCount()),
                                stage.getValue().isProven());
                    }
                    return changed;
                });
    }

    /** @param stage fails once it has been dropped */
    CompletableFuture<Void> await(TableDefinition table, Supplier<Stage> stage, long position, Deadline deadline) {
        CompletableFuture<Void> reached = new CompletableFuture<>();
        poll(table, stage, position, deadline, reached);
        return reached;
    }

    private void poll(
            TableDefinition table,
            Supplier<Stage> stage,
            long position,
            Deadline deadline,
            CompletableFuture<Void> reached) {
        CompletableFuture.completedFuture(null)
                .thenCompose(_ -> lacking(table.id(), List.of(stage.get()), position, deadline))
                .thenAccept(lacking -> {
                    if (lacking.isEmpty()) {
                        reached.complete(null);
                    } else if (deadline.hasPassed()) {
                        throw new TidewaterException(
                                ErrorCode.TIMEOUT,
                                "Stage %s of table %s did not reach the token in time; it has yet to take in the rows of an edit"
                                        .formatted(stage.get().name(), table.name()));
                    } else {
                        CompletableFuture.delayedExecutor(LeaderWatermarks.TICK_MILLIS, TimeUnit.MILLISECONDS, executor)
                                .execute(() -> poll(table, stage, position, deadline, reached));
                    }
                })
                .exceptionally(failure -> {
                    reached.completeExceptionally(failure);
                    return null;
                });
    }

    /** Those of the stages that are views or indexes, and are not known to have passed the position. */
    private CompletableFuture<Map<Stage, Added>> lacking(
            long tableId, List<Stage> stages, long position, Deadline deadline) {
        List<Stage> doubtful = stages.stream()
                .filter(stage -> stage.isViewOrIndex() && !hasPassed(tableId, heardOf(tableId, stage), position))
                .toList();
        if (doubtful.isEmpty() || cluster.featureLevel() < Added.FEATURE_LEVEL) {
            return CompletableFuture.completedFuture(Map.of());
        }
        return derived.askAboutAddedRows(tableId, deadline)
                .exceptionally(_ -> Map.of())
                .thenApply(told -> {
                    told.forEach((id, added) -> heard.merge(new Key(tableId, id), added.through(), Math::max));
                    Map<Stage, Added> lacking = new HashMap<>();
                    for (Stage stage : doubtful) {
                        long through = heardOf(tableId, stage);
                        Added added = told.getOrDefault(stage.derivedId(), UNHEARD);
                        if (!hasPassed(tableId, through, position)) {
                            lacking.put(stage, new Added(through, added.isProven(), added.lagMillis(), added.reason()));
                        }
                    }
                    return lacking;
                });
    }

    private long heardOf(long tableId, Stage stage) {
        return heard.getOrDefault(new Key(tableId, stage.derivedId()), Position.NONE);
    }

    /** After a restore, positions leap over no row. */
    private boolean hasPassed(long tableId, long through, long position) {
        return through >= position
                || catalog.edits().known(tableId).log().added().count(through, position) == 0;
    }
}
