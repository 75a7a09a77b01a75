package io.tidewater.cuts;

import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Problem;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.History;
import io.tidewater.spi.lake.Catalog;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;

/** Gives each cut the count of edits that belongs to it, and checks the counts in tokens. Nothing here blocks. */
final class CountedEdits {
    /** How long a watermark waits for the count. */
    private static final long WATERMARK_MILLIS = 2_000;

    private final Cluster cluster;
    private final Catalog catalog;
    private final AnnouncedEdits announced;
    private final ScheduledExecutorService timer;
    private final Map<Long, SharedRounds<Integer>> rounds = new ConcurrentHashMap<>();

    CountedEdits(Cluster cluster, Catalog catalog, AnnouncedEdits announced, ScheduledExecutorService timer) {
        this.cluster = cluster;
        this.catalog = catalog;
        this.announced = announced;
        this.timer = timer;
        cluster.subscribe(state -> rounds.keySet().retainAll(state.tables().keySet()));
    }

    /**
     * Completes a fresh cut. The count is asked for after the positions, so a cut that has a producer's batch has its earlier edits too.
     *
     * @param patience given for a read that may be stale. See {@link AnnouncedEdits#countOrStored}
     */
    CompletableFuture<Cut> fresh(Cut cut, @Nullable Deadline patience, boolean isBehind, Deadline deadline) {
        return (patience == null
                        ? announced.count(cut.tableId(), deadline)
                        : announced.countOrStored(cut.tableId(), patience, isBehind, deadline))
                .thenCompose(edits -> announced.including(cut, edits, deadline));
    }

    CompletableFuture<Integer> count(long tableId, Deadline patience, Deadline deadline) {
        return announced.countOrStored(tableId, patience, true, deadline);
    }

    /** A stale cut can lack an edit that is in a token, and so is announced, but that the catalog does not yet have as such. */
    CompletableFuture<Cut> atLeast(Cut cut, List<Token> after, Deadline deadline) {
        int count = highestIn(after, cut.tableId());
        return count <= cut.edits()
                ? CompletableFuture.completedFuture(cut)
                : announced.including(cut, count, deadline);
    }

    /**
     * The cut of a short read with all its edits' added rows, if that is a fresh one. The read has the edits that its node knew of, and
     * may lack added rows that it cannot meet.
     */
    CompletableFuture<Optional<Cut>> ifFresh(Cut cut, Deadline deadline) {
        long tableId = cut.tableId();
        int logs = cluster.state().table(tableId).definition().partitionCount();
        Problem late = Problem.of(ErrorCode.UNAVAILABLE, "The count of the table's edits did not come in time");
        return rounds.computeIfAbsent(tableId, _ -> new SharedRounds<>())
                .join(
                        limit -> new SharedRounds.Round<>(announced.count(tableId, limit), late::toException),
                        deadline,
                        timer)
                .thenCompose(count -> count != cut.edits()
                        ? CompletableFuture.completedFuture(Optional.<Cut>empty())
                        : announced
                                .including(cut, count, deadline)
                                .thenCombine(
                                        announced.extend(
                                                tableId, cut.ofLogs(logs).positions(), count, deadline),
                                        (whole, positions) ->
                                                Optional.of(whole).filter(cut.withPositions(positions)::equals)))
                .exceptionally(_ -> Optional.empty());
    }

    /** The same figures, each stage with the rows that its edits have added. */
    CompletableFuture<TableProgress> withAddedRows(TableProgress progress, Deadline deadline) {
        long tableId = progress.table().definition().id();
        CompletableFuture<TableProgress> all = CompletableFuture.completedFuture(progress);
        for (TableProgress.OfStage stage : progress.stages()) {
            if (stage.edits() > 0) {
                all = all.thenCombine(
                        announced
                                .get(tableId, stage.edits(), deadline.atMostMillis(WATERMARK_MILLIS))
                                .handle((last, _) -> Optional.ofNullable(last)),
                        (figures, last) -> figures.with(
                                stage.stage(),
                                same -> last.map(same::through)
                                        .orElseGet(() -> same.withEdits(TableProgress.OfStage.UNKNOWN_EDITS))));
            }
        }
        return all;
    }

    /** The same figures, each stage with the edits whose rows it has passed. One for which that cannot be told has no token. */
    CompletableFuture<TableProgress> count(TableProgress progress, Deadline deadline) {
        long tableId = progress.table().definition().id();
        Deadline patience = deadline.atMostMillis(WATERMARK_MILLIS);
        CompletableFuture<Integer> all = progress.stages().stream().anyMatch(TableProgress.OfStage::isProven)
                ? announced.count(tableId, patience)
                : CompletableFuture.completedFuture(0);
        CompletableFuture<TableProgress> counted = CompletableFuture.completedFuture(progress);
        for (TableProgress.OfStage stage : progress.stages()) {
            CompletableFuture<Integer> own = !stage.isProven()
                    ? CompletableFuture.completedFuture(0)
                    : all.thenCompose(count -> announced.within(
                                    tableId,
                                    stage.positions(),
                                    Math.min(progress.schemaVersion(), stage.maxSchemaVersion()),
                                    count,
                                    patience))
                            .exceptionally(_ -> TableProgress.OfStage.UNKNOWN_EDITS);
            counted = counted.thenCombine(
                    own, (figures, count) -> figures.with(stage.stage(), same -> same.withEdits(count)));
        }
        return counted;
    }

    /** Whether this node can tell at once that the tokens' edits are the tables'. They must be of this history. */
    boolean knowsAll(List<Token> tokens) {
        for (Token token : tokens) {
            for (Cut cut : token.cuts()) {
                if (cut.edits() > 0
                        && cut.edits() > catalog.edits().known(cut.tableId()).count()) {
                    return false;
                }
            }
        }
        return true;
    }

    /** Fails with POSITION_LOST if a token has an edit that the table lacks. Afterwards this node knows of all the others. */
    CompletableFuture<?> admit(List<Token> tokens, long tableId, Deadline deadline) {
        int highest = highestIn(tokens, tableId);
        if (highest == 0 || !cluster.state().tables().containsKey(tableId)) {
            return CompletableFuture.completedFuture(null);
        }
        return catalog.edits().atLeast(tableId, highest, deadline).thenAccept(edits -> {
            History history = cluster.state().history();
            tokens.forEach(token -> token.byHistory().forEach((historyId, part) -> {
                if (!edits.shares(highestIn(List.of(part), tableId), historyId, history)) {
                    throw new TidewaterException(
                            ErrorCode.POSITION_LOST,
                            "The token is from after a DELETE or INSERT that the table has not had here: it is not in the backup"
                                    + " or copy that this cluster was restored from. Run that statement again");
                }
            }));
        });
    }

    /**
     * Holds an exact cut to what its tokens ask for. An edit counts only if the cut has the rows that it read. A write's token counts no edit, and one beyond an edit's basis may have come before
     * that took effect or after, so the caller must say which is meant.
     */
    CompletableFuture<Cut> exact(Cut given, List<Token> after, List<Token> at, Deadline deadline) {
        return announced
                .within(given.tableId(), given.positions(), Integer.MAX_VALUE, given.edits(), deadline)
                .thenCompose(count -> announced
                        .extend(given.tableId(), given.positions(), count, deadline)
                        .thenApply(given.withEdits(count)::withPositions))
                .thenCompose(cut -> requireNamed(cut, after, at, deadline).thenApply(_ -> cut));
    }

    private CompletableFuture<?> requireNamed(Cut cut, List<Token> after, List<Token> at, Deadline deadline) {
        long tableId = cut.tableId();
        if (highestIn(after, tableId) > cut.edits()) {
            throw CountedDeletions.beyondAt();
        }
        List<Token.Mark> writes = at.stream()
                .flatMap(token -> token.marks().stream())
                .filter(mark -> mark.tableId() == tableId)
                .toList();
        if (writes.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        return announced
                .count(tableId, deadline)
                .thenCompose(count -> count <= cut.edits()
                        ? CompletableFuture.<Void>completedFuture(null)
                        : announced.get(tableId, cut.edits() + 1, deadline).thenAccept(next -> {
                            if (writes.stream()
                                    .anyMatch(mark -> mark.partition()
                                                    < next.basis().size()
                                            && mark.position() > next.basis().get(mark.partition()))) {
                                throw CountedDeletions.unnamed();
                            }
                        }));
    }

    static int highestIn(List<Token> tokens, long tableId) {
        int highest = 0;
        for (Token token : tokens) {
            for (Cut cut : token.cuts()) {
                highest = cut.tableId() == tableId ? Math.max(highest, cut.edits()) : highest;
            }
        }
        return highest;
    }
}
