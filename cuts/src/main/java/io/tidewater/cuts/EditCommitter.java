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
import io.tidewater.spi.stage.Cuts;
import io.tidewater.spi.stage.EditCommits;
import io.tidewater.spi.table.Edit;
import io.tidewater.spi.table.EditLog;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.task.Background;
import io.tidewater.spi.task.Task;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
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

    /** How a log says that a sequence is not the caller's, and never will be. */
    private static final Set<ErrorCode> REFUSALS =
            Set.of(ErrorCode.FENCED, ErrorCode.ALREADY_WRITTEN, ErrorCode.SEQUENCE_REUSED, ErrorCode.SEQUENCE_GAP);

    private final String self;
    private final Cluster cluster;
    private final Catalog catalog;
    private final ProducerLogs calls;
    private final Receipts receipts;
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
        this.receipts = new Receipts(calls);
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
                    return new Earlier.Committed(editOf(tableId, origin, deadline));
                }
            } catch (TidewaterException e) {
                if (!isTaken(e, origin) || !tookNoRows(tableId, origin, e, deadline)) {
                    throw e;
                }
                noteNoRows(tableId, origin, deadline);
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
            Receipts.Receipt receipt =
                    deadline.await(receipts.read(tableId, origin.producer(), origin.sequence(), deadline));
            if (receipt.isNoted()) {
                confirmIfPossible(tableId, receipt.edit(), deadline);
            } else if (receipt.hasCopy()) {
                settle(tableId, deadline);
            }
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
        noteNoRows(tableId, origin, deadline);
    }

    private void noteNoRows(long tableId, Edit.Origin origin, Deadline deadline) {
        deadline.await(receipts.note(tableId, origin.producer(), origin.sequence(), Receipts.NO_EDIT, deadline));
    }

    @Override
    public Optional<Edit> commit(long tableId, TableEdits.Pending proposed, List<String> uploads, Deadline deadline) {
        Edit edit = proposed.edit();
        TableEdits.Verdict first = edit.origin() == null ? TableEdits.Verdict.COMMIT : TableEdits.Verdict.HOLD;
        EditLog log = finishPending(tableId, change(tableId, proposed, first, historyId(), uploads, deadline), deadline)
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
        if (pending == null) {
            return edits;
        }
        Edit.Origin origin = Objects.requireNonNull(pending.edit().origin());
        boolean isRestored = pending.incarnation() != cluster.state().incarnation();
        if (!hasSequence(tableId, origin, isRestored, deadline)) {
            return change(tableId, pending, TableEdits.Verdict.DROP, historyId(), List.of(), deadline);
        }
        long madeIn = isRestored ? historyOfRecord(tableId, origin, deadline) : historyId();
        return change(tableId, pending, TableEdits.Verdict.COMMIT, madeIn, List.of(), deadline);
    }

    /** True only if the log durably has this statement's record, or its copy. The answer is final. After a restore nothing is written. */
    private boolean hasSequence(long tableId, Edit.Origin origin, boolean isRestored, Deadline deadline) {
        return takes(tableId, origin, isRestored, deadline) || takes(tableId, Receipts.copyOf(origin), true, deadline);
    }

    private boolean takes(long tableId, Edit.Origin origin, boolean onlyLooks, Deadline deadline) {
        try {
            return deadline.await(calls.take(tableId, origin, 0, onlyLooks, deadline));
        } catch (TidewaterException e) {
            if (!REFUSALS.contains(e.code())) {
                throw e;
            }
            return false;
        }
    }

    /** The record decided the edit, so the history that wrote it has the edit too, and may have given out its token. */
    private long historyOfRecord(long tableId, Edit.Origin origin, Deadline deadline) {
        Token token = deadline.await(calls.status(tableId, origin.producer(), origin.sequence(), null, deadline))
                .token();
        return Objects.requireNonNull(token).byHistory().keySet().stream()
                .filter(id -> id != Token.NO_HISTORY)
                .findAny()
                .orElse(historyId());
    }

    private long historyId() {
        return cluster.state().history().id();
    }

    private TableEdits change(
            long tableId,
            TableEdits.Pending edit,
            TableEdits.Verdict verdict,
            long historyId,
            List<String> uploads,
            Deadline deadline) {
        return catalog.edits().change(tableId, new TableEdits.Change(edit, verdict, historyId), uploads, deadline);
    }

    /** Receipts come first, so that every confirmed edit has one. */
    @Override
    public void confirm(long tableId, int count, Deadline deadline) {
        TableEdits known = catalog.edits().known(tableId);
        if (known.announced() >= count) {
            return;
        }
        List<CompletableFuture<?>> notes = new ArrayList<>(List.of(announced.count(tableId, deadline)));
        for (int number = known.announced() + 1; number <= known.count(); number++) {
            Edit.Origin origin =
                    known.log().get(number, catalog.edits().pages(deadline)).origin();
            if (origin != null) {
                notes.add(receipts.note(tableId, origin.producer(), origin.sequence(), number, deadline));
            }
        }
        notes.forEach(deadline::await);
        var all = new TableEdits.Pending(known.log(), cluster.state().incarnation(), List.of(), 0);
        TableEdits after = change(tableId, all, TableEdits.Verdict.ANNOUNCED, historyId(), List.of(), deadline);
        if (after.announced() < count) {
            throw new TidewaterException(ErrorCode.UNAVAILABLE, "The catalog lacks the table's last edit");
        }
    }

    /** For a committed edit. While the store is down, it is enough that the edit is announced. */
    private void confirmIfPossible(long tableId, int number, Deadline deadline) {
        boolean isConfirmed = catalog.edits().known(tableId).announced() >= number;
        if (!isConfirmed && !(catalog.isStoreDown() && deadline.await(announced.count(tableId, deadline)) >= number)) {
            catalog.edits().require(tableId, number, deadline);
            confirm(tableId, number, deadline);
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

    private Edit editOf(long tableId, Edit.Origin origin, Deadline deadline) {
        Receipts.Receipt receipt =
                deadline.await(receipts.read(tableId, origin.producer(), origin.sequence(), deadline));
        int number = receipt.isNoted()
                ? receipt.edit()
                : search(tableId, settle(tableId, deadline), origin.producer(), origin.sequence(), deadline);
        if (number == Receipts.NO_EDIT) {
            throw new TidewaterException(ErrorCode.UNAVAILABLE, "The catalog lacks the edit of this sequence");
        }
        EditLog log = catalog.edits().require(tableId, number, deadline);
        confirm(tableId, number, deadline);
        return log.get(number, catalog.edits().pages(deadline));
    }

    /**
     * Finds a statement's edit without a receipt, and leaves one. Release 0.6.0 wrote none, and a restore can lose the latest.
     *
     * @param settled the edits after the statement took its sequence
     */
    private int search(long tableId, EditLog settled, String producer, long sequence, Deadline deadline) {
        int number = settled.find(
                        edit -> edit.isOf(producer, sequence), catalog.edits().pages(deadline))
                .map(Edit::number)
                .orElse(Receipts.NO_EDIT);
        // Without it, the next call searches again.
        var _ = receipts.note(tableId, producer, sequence, number, Deadline.afterMillis(FINISH_MILLIS));
        return number;
    }

    @Override
    public CompletableFuture<WriteStatus> complete(TableDefinition table, StatusRequest request, WriteStatus status) {
        long tableId = table.id();
        if (!status.written()
                || !cluster.state().table(tableId).definition().isEdited()
                || !request.settlesAttempts()) {
            return CompletableFuture.completedFuture(status);
        }
        Deadline deadline = Deadline.afterMillis(request.timeoutMillis());
        return calls.recall(tableId, request.producer(), request.sequence(), deadline)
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
                            Receipts.Receipt receipt = deadline.await(
                                    receipts.read(tableId, request.producer(), request.sequence(), deadline));
                            if (receipt.isNoted()) {
                                return statusOf(tableId, receipt.edit(), status, deadline);
                            }
                            boolean isStatement = failure == null || receipt.hasCopy();
                            return isStatement ? withoutReceipt(tableId, request, status, deadline) : status;
                        },
                        blocking);
    }

    private WriteStatus withoutReceipt(long tableId, StatusRequest request, WriteStatus status, Deadline deadline) {
        Optional<Edit> recent = catalog.edits().known(tableId).log().recent().stream()
                .filter(edit -> edit.isOf(request.producer(), request.sequence()))
                .findAny();
        if (recent.isPresent()) {
            return statusOf(tableId, recent.get().number(), status, deadline);
        }
        EditLog settled = settle(tableId, deadline);
        return fromPages(
                        patience -> search(tableId, settled, request.producer(), request.sequence(), patience),
                        deadline)
                .map(number -> statusOf(tableId, number, status, deadline))
                .orElseGet(() -> covering(tableId, status, deadline));
    }

    private WriteStatus statusOf(long tableId, int number, WriteStatus status, Deadline deadline) {
        if (number == Receipts.NO_EDIT) {
            return status;
        }
        confirmIfPossible(tableId, number, deadline);
        EditLog log = catalog.edits().known(tableId).log();
        return (log.count() < number
                        ? Optional.<Edit>empty()
                        : fromPages(patience -> log.get(number, catalog.edits().pages(patience)), deadline))
                .map(edit -> status.withToken(tokenOf(tableId, edit, deadline)))
                .orElseGet(() -> covering(tableId, status, deadline))
                .withLevel(Level.DURABLE);
    }

    /** Empty if the store does not give the pages in time. They only make a token exact, and so must not fail a status call. */
    private <T> Optional<T> fromPages(Function<Deadline, T> lookUp, Deadline deadline) {
        try {
            return Optional.of(
                    lookUp.apply(deadline.atMostMillis(catalog.isStoreDown() ? 0 : deadline.remainingMillis() / 2)));
        } catch (TidewaterException e) {
            if (!e.code().isTransient()) {
                throw e;
            }
            return Optional.empty();
        }
    }

    /** With the token of the last edit that this node knows. Every read has the announced ones, whichever its token names. */
    private WriteStatus covering(long tableId, WriteStatus status, Deadline deadline) {
        List<Edit> recent = catalog.edits().known(tableId).log().recent();
        Token token = recent.isEmpty()
                ? Objects.requireNonNull(status.token())
                : tokenOf(tableId, recent.getLast(), deadline);
        return status.withToken(token.asCovering());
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
