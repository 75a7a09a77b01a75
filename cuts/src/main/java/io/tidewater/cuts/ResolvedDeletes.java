package io.tidewater.cuts;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Position;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.cuts.route.TableLookup;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.stage.DerivedStages;
import io.tidewater.spi.table.Deletion;
import io.tidewater.spi.table.TableDefinition;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** Whether the stage {@code resolved} has passed the DELETEs of some tokens. They move no position, so only the resolver can say. */
final class ResolvedDeletes {
    private static final long PATIENCE_MILLIS = 1_000;

    private final Cluster cluster;
    private final TableLookup tables;
    private final DerivedStages derived;
    private final AnnouncedEdits announced;
    private final Executor executor;

    /** By table, the last DELETE that this node has heard to be listed. That stays so when the resolver moves or starts again. */
    private final Map<Long, Integer> heard = new ConcurrentHashMap<>();

    private final Map<Long, Stall> stalls = new ConcurrentHashMap<>();

    private record Stall(int edits, long sinceNanos) {}

    ResolvedDeletes(
            Cluster cluster, TableLookup tables, DerivedStages derived, AnnouncedEdits announced, Executor executor) {
        this.announced = announced;
        this.cluster = cluster;
        this.tables = tables;
        this.derived = derived;
        this.executor = executor;
        cluster.subscribe(state -> {
            heard.keySet().retainAll(state.tables().keySet());
            stalls.keySet().retainAll(state.tables().keySet());
        });
    }

    /** Fails if that cannot be proved either way. */
    CompletableFuture<Boolean> areListed(long tableId, List<Token> tokens, Deadline deadline) {
        TableDefinition table = cluster.state().table(tableId).definition();
        int version = table.primaryKey() == null ? 0 : CountedDeletions.lastIn(tokens, table);
        return lastListed(tableId, version, deadline).thenApply(listed -> listed >= version);
    }

    /** The same figures, with the cut of {@code resolved} held before the first DELETE that is not listed. */
    CompletableFuture<TableProgress> hold(TableProgress progress, Deadline deadline) {
        TableDefinition known = progress.table().definition();
        if (known.primaryKey() == null) {
            return CompletableFuture.completedFuture(progress);
        }
        Deadline patience = deadline.atMostMillis(PATIENCE_MILLIS);
        return tables.withSchema(known.id(), progress.schemaVersion(), patience)
                .thenCompose(table -> heldBack(table.definition(), progress, patience))
                .exceptionally(_ -> progress.with(
                        Stage.RESOLVED,
                        stage -> stage.unproven("its resolver cannot say yet which DELETEs are listed")));
    }

    private CompletableFuture<TableProgress> heldBack(
            TableDefinition table, TableProgress progress, Deadline deadline) {
        List<Deletion> deletions = table.deletions();
        int edits = progress.stages().stream()
                .mapToInt(TableProgress.OfStage::edits)
                .reduce(0, Math::max);
        return lastListed(table.id(), table.rankOfDelete(deletions.size() + edits), deadline)
                .thenApply(listed -> progress.with(
                        Stage.RESOLVED,
                        stage -> stage.withEdits(Math.min(
                                        stage.edits(), table.isEdited() ? Math.max(0, listed - table.editedFrom()) : 0))
                                .upToSchema(deletions.stream()
                                        .filter(deletion -> deletion.schemaVersion() > listed)
                                        .findFirst()
                                        .map(deletion -> deletion.schemaVersion() - 1)
                                        .orElse(Integer.MAX_VALUE))))
                .thenCompose(held -> withLag(held, edits, deadline));
    }

    /** The resolver tells no time, so the wait counts from when this node first found it at this edit. */
    private CompletableFuture<TableProgress> withLag(TableProgress progress, int edits, Deadline deadline) {
        long tableId = progress.table().definition().id();
        int listed = Math.max(
                0,
                heard.getOrDefault(tableId, 0) - progress.table().definition().editedFrom());
        if (listed >= edits) {
            stalls.remove(tableId);
            return CompletableFuture.completedFuture(progress);
        }
        Stall stall = stalls.merge(
                tableId, new Stall(listed, System.nanoTime()), (old, now) -> old.edits == now.edits ? old : now);
        int lagMillis =
                Math.clamp(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - stall.sinceNanos), 0, Integer.MAX_VALUE);
        return (listed == 0
                        ? CompletableFuture.completedFuture(Position.NONE)
                        : announced
                                .get(tableId, listed, deadline)
                                .thenApply(edit -> edit.added().through()))
                .thenApply(position -> progress.with(
                        Stage.RESOLVED,
                        stage -> stage.lacking(new TableProgress.EditLag(
                                position, lagMillis, "its resolver has yet to list the rows of an edit"))));
    }

    /** It asks the resolver only if the wanted DELETE is not known to be listed. */
    private CompletableFuture<Integer> lastListed(long tableId, int wanted, Deadline deadline) {
        int known = heard.getOrDefault(tableId, 0);
        return known >= wanted
                ? CompletableFuture.completedFuture(known)
                : derived.lastListedDelete(tableId, deadline).thenApply(told -> heard.merge(tableId, told, Math::max));
    }

    CompletableFuture<Void> await(long tableId, List<Token> tokens, Deadline deadline) {
        return areListed(tableId, tokens, deadline).exceptionally(_ -> false).thenCompose(listed -> {
            if (listed) {
                return CompletableFuture.completedFuture(null);
            }
            if (deadline.hasPassed()) {
                throw new TidewaterException(
                        ErrorCode.TIMEOUT,
                        "Stage resolved did not reach the token in time; it has yet to list the rows of a DELETE");
            }
            Executor later =
                    CompletableFuture.delayedExecutor(LeaderWatermarks.TICK_MILLIS, TimeUnit.MILLISECONDS, executor);
            return CompletableFuture.completedFuture(null)
                    .thenComposeAsync(_ -> await(tableId, tokens, deadline), later);
        });
    }
}
