package io.tidewater.cuts;

import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Level;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.core.protocol.StatusRequest;
import io.tidewater.core.protocol.WriteStatus;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.ClusterState;
import io.tidewater.spi.cluster.TablePlacement;
import io.tidewater.spi.lake.Catalog;
import io.tidewater.spi.lake.TableEdits;
import io.tidewater.spi.log.ProducerState;
import io.tidewater.spi.stage.Cuts;
import io.tidewater.spi.stage.EditCommits;
import io.tidewater.spi.table.Edit;
import io.tidewater.spi.table.EditLog;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.task.Background;
import io.tidewater.spi.task.Task;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;

/**
 * Takes edits through their steps. One without a producer is committed by one change of the catalog. One with a producer is first held there
 * as the pending edit. It then takes its sequence as a batch would, and that decides: it is committed if the log took it, and else dropped.
 * Every step is safe to repeat, so whoever meets a pending edit finishes it, and so does the committer's node after a while.
 */
final class EditCommitter implements EditCommits {
    /** How long an unfinished edit is left to its own statement. */
    private static final long ABANDONED_MILLIS = 2_000;

    private static final long FINISH_MILLIS = 30_000;

    private final String self;
    private final Cluster cluster;
    private final Catalog catalog;
    private final ProducerLogs calls;
    private final AnnouncedEdits announced;
    private final Cuts cuts;
    private final Executor blocking;

    /** The IDs of the unfinished edits that the last look found. Its task owns them. */
    private Set<Long> seenPending = Set.of();

    private Deadline nextLook = Deadline.afterMillis(0);

    EditCommitter(
            String self,
            Background background,
            Cluster cluster,
            Catalog catalog,
            ProducerLogs calls,
            AnnouncedEdits announced,
            Cuts cuts,
            Executor blocking) {
        this.self = self;
        this.cluster = cluster;
        this.catalog = catalog;
        this.calls = calls;
        this.announced = announced;
        this.cuts = cuts;
        this.blocking = blocking;
        Task finishing = background.task("Finishing edits", Background.NO_TABLE, blocking, this::finishAbandoned);
        cluster.subscribe(state -> {
            if (pendingHere(state).findAny().isPresent()) {
                finishing.wake();
            }
        });
        catalog.onVersion(tableId -> {
            TablePlacement table = cluster.state().tables().get(tableId);
            if (table != null && isPendingHere(table)) {
                finishing.wake();
            }
        });
    }

    @Override
    public Earlier lookUp(TableDefinition table, Edit.Origin origin, long incarnation, Deadline deadline) {
        long tableId = table.id();
        while (true) {
            // The answer rests on committed records, so the sequence can never lie beyond a gap again.
            long next = deadline.await(
                            calls.status(tableId, origin.producer(), StatusRequest.LATEST_SEQUENCE, null, deadline))
                    .nextSequence();
            try {
                if (deadline.await(calls.take(tableId, origin, incarnation, true, deadline))) {
                    return new Earlier.Committed(find(tableId, origin.producer(), origin.sequence(), deadline)
                            .orElseThrow(() -> new TidewaterException(
                                    ErrorCode.UNAVAILABLE, "The catalog lacks the edit of this sequence")));
                }
            } catch (TidewaterException e) {
                if (!isTaken(e, origin) || !tookNoRows(tableId, origin, e, deadline)) {
                    throw e;
                }
                return new Earlier.NoRows();
            }
            if (next == origin.sequence()) {
                return new Earlier.Nothing();
            }
        }
    }

    private static boolean isTaken(TidewaterException refusal, Edit.Origin origin) {
        Long next = refusal.problem().nextSequence();
        return next != null && next > origin.sequence();
    }

    private boolean tookNoRows(long tableId, Edit.Origin origin, TidewaterException refusal, Deadline deadline) {
        if (refusal.code() == ErrorCode.ALREADY_WRITTEN) {
            settleIfAny(tableId, deadline);
            throw refusal;
        }
        return deadline.await(calls.take(tableId, withoutRows(origin), 0, true, deadline));
    }

    /** It has another checksum, so that an attempt which did find rows cannot take the record for its own. */
    private static Edit.Origin withoutRows(Edit.Origin origin) {
        return new Edit.Origin(
                origin.producer(),
                origin.sequence(),
                origin.generation(),
                origin.checksum() == -1 ? 1 : ~origin.checksum());
    }

    @Override
    public void commitNoRows(long tableId, Edit.Origin origin, Deadline deadline) {
        deadline.await(calls.take(tableId, withoutRows(origin), 0, false, deadline));
    }

    @Override
    public Optional<Edit> commit(long tableId, TableEdits.Pending proposed, List<String> uploads, Deadline deadline) {
        Edit edit = proposed.edit();
        TableEdits.Verdict first = edit.origin() == null ? TableEdits.Verdict.COMMIT : TableEdits.Verdict.HOLD;
        EditLog log = finishPending(tableId, change(tableId, proposed, first, uploads, deadline), deadline)
                .log();
        if (log.count() < edit.number()) {
            return Optional.empty();
        }
        deadline.await(announced.count(tableId, deadline));
        return Optional.of(log.get(edit.number(), catalog.edits().pages(deadline)))
                .filter(made -> made.id() == edit.id());
    }

    @Override
    public TableEdits finishPending(long tableId, TableEdits edits, Deadline deadline) {
        TableEdits.Pending pending = edits.pending();
        return pending == null
                ? edits
                : change(
                        tableId,
                        pending,
                        hasSequence(tableId, pending, deadline) ? TableEdits.Verdict.COMMIT : TableEdits.Verdict.DROP,
                        List.of(),
                        deadline);
    }

    /** The answer is final. After a restore, the edit counts only if its record has survived. */
    private boolean hasSequence(long tableId, TableEdits.Pending pending, Deadline deadline) {
        Edit.Origin origin = Objects.requireNonNull(pending.edit().origin());
        boolean isRestored = pending.incarnation() != cluster.state().incarnation();
        try {
            return deadline.await(calls.take(tableId, origin, 0, isRestored, deadline));
        } catch (TidewaterException e) {
            Long next = e.problem().nextSequence();
            if (e.code() != ErrorCode.FENCED
                    && e.code() != ErrorCode.ALREADY_WRITTEN
                    && e.code() != ErrorCode.SEQUENCE_REUSED
                    && e.code() != ErrorCode.SEQUENCE_GAP) {
                throw e;
            }
            // The log has forgotten the record's checksum, but not which generation wrote it.
            return next != null
                    && next - origin.sequence() > ProducerState.REMEMBERED_BATCHES
                    && isOfGeneration(tableId, origin, deadline);
        }
    }

    private boolean isOfGeneration(long tableId, Edit.Origin origin, Deadline deadline) {
        return deadline.await(
                        calls.status(tableId, origin.producer(), origin.sequence(), origin.generation(), deadline))
                .written();
    }

    private TableEdits change(
            long tableId,
            TableEdits.Pending edit,
            TableEdits.Verdict verdict,
            List<String> uploads,
            Deadline deadline) {
        return catalog.edits()
                .change(
                        tableId,
                        new TableEdits.Change(
                                edit, verdict, cluster.state().history().id()),
                        uploads,
                        deadline);
    }

    @Override
    public void confirm(long tableId, int count, Deadline deadline) {
        TableEdits known = catalog.edits().known(tableId);
        if (known.announced() < count) {
            deadline.await(announced.count(tableId, deadline));
            var all = new TableEdits.Pending(known.log(), cluster.state().incarnation(), List.of(), 0);
            if (change(tableId, all, TableEdits.Verdict.ANNOUNCED, List.of(), deadline)
                            .announced()
                    < count) {
                throw new TidewaterException(ErrorCode.UNAVAILABLE, "The catalog lacks the table's last edit");
            }
        }
    }

    @Override
    public EditLog settle(long tableId, Deadline deadline) {
        deadline.await(catalog.whenCurrent(tableId, deadline));
        EditLog log =
                finishPending(tableId, catalog.edits().known(tableId), deadline).log();
        confirm(tableId, log.count(), deadline);
        return log;
    }

    private Optional<Edit> find(long tableId, String producer, long sequence, Deadline deadline) {
        return settle(tableId, deadline)
                .findLast(edit -> edit.isOf(producer, sequence), catalog.edits().pages(deadline));
    }

    @Override
    public CompletableFuture<WriteStatus> complete(TableDefinition table, StatusRequest request, WriteStatus status) {
        Token token = status.token();
        if (token == null || !cluster.state().table(table.id()).definition().isEdited() || !request.settlesAttempts()) {
            return CompletableFuture.completedFuture(status);
        }
        Deadline deadline = Deadline.afterMillis(request.timeoutMillis());
        return calls.recall(table.id(), request.producer(), request.sequence(), deadline)
                .handleAsync(
                        (original, failure) -> {
                            if (failure == null && original.rows() > 0) {
                                return status;
                            }
                            if (failure != null
                                    && TidewaterException.from(failure)
                                                    .problem()
                                                    .nextSequence()
                                            == null) {
                                throw TidewaterException.from(failure);
                            }
                            if (failure != null) {
                                settleIfAny(table.id(), deadline);
                                return status;
                            }
                            return find(table.id(), request.producer(), request.sequence(), deadline)
                                    .map(edit -> status.withToken(tokenOf(table.id(), edit, deadline))
                                            .withLevel(Level.DURABLE))
                                    .orElse(status);
                        },
                        blocking);
    }

    /**
     * For a sequence that is too old to tell whether it was an edit's. A token needs no edit to be read after, since every read has those
     * that are announced. So only an edit that is still pending must be finished, which a batch can do without while the store is down.
     */
    private void settleIfAny(long tableId, Deadline deadline) {
        if (cluster.state().table(tableId).definition().isEdited()
                && (!catalog.isStoreDown() || catalog.edits().known(tableId).pending() != null)) {
            settle(tableId, deadline);
        }
    }

    @Override
    public Token tokenOf(long tableId, Edit edit, Deadline deadline) {
        Cut cut = edit.cutIn(tableId).withFloors(deadline.await(cuts.floors(tableId, deadline)));
        return deadline.await(cuts.forClient(Token.of(List.of(cut))));
    }

    private boolean isPendingHere(TablePlacement table) {
        return table.definition().isEdited()
                && table.committer().equals(self)
                && unfinishedIn(catalog.edits().known(table.definition().id())).isPresent();
    }

    /** The pending edit, or else the last one if that is not confirmed. */
    private static Optional<Edit> unfinishedIn(TableEdits edits) {
        return Optional.ofNullable(edits.pending())
                .map(TableEdits.Pending::edit)
                .or(() -> edits.announced() < edits.count()
                        ? Optional.of(edits.log().recent().getLast())
                        : Optional.empty());
    }

    private Stream<Long> pendingHere(ClusterState state) {
        return state.tables().values().stream()
                .filter(this::isPendingHere)
                .map(table -> table.definition().id());
    }

    private long finishAbandoned() {
        if (!nextLook.hasPassed()) {
            return nextLook.remainingMillis();
        }
        Set<Long> found = new HashSet<>();
        TidewaterException failure = null;
        for (long tableId : pendingHere(cluster.state()).toList()) {
            Edit edit = unfinishedIn(catalog.edits().known(tableId)).orElse(null);
            if (edit != null && found.add(edit.id()) && seenPending.contains(edit.id())) {
                try {
                    settle(tableId, Deadline.afterMillis(FINISH_MILLIS));
                } catch (TidewaterException e) {
                    failure = e;
                }
            }
        }
        seenPending = found;
        nextLook = Deadline.afterMillis(ABANDONED_MILLIS);
        if (failure != null) {
            throw failure;
        }
        return found.isEmpty() ? Task.SLEEP : ABANDONED_MILLIS;
    }
}
