package io.tidewater.sql.run;

import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Floors;
import io.tidewater.core.Outcome;
import io.tidewater.core.Problem;
import io.tidewater.core.ProducerNames;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.core.batch.BatchCheck;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.protocol.ProducerSequence;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.FormerNames;
import io.tidewater.spi.lake.EditStore;
import io.tidewater.spi.lake.TableEdits;
import io.tidewater.spi.sql.Access;
import io.tidewater.spi.sql.AuditLog;
import io.tidewater.spi.stage.Cuts;
import io.tidewater.spi.stage.EditCommits;
import io.tidewater.spi.table.Deletion;
import io.tidewater.spi.table.Edit;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.sql.resolve.ResolveTools;
import io.tidewater.sql.statement.ParsedCommand;
import io.tidewater.sql.statement.ParsedCommand.ObjectKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Carries out the statements that are edits: it gives each its turn, its retries and its true outcome. Calls block. */
final class Edits {
    /**
     * What one attempt at a statement has found.
     *
     * @param basis the cut that it read, without start records
     * @param rows the count that it reports
     * @param removesRows whether any go
     * @param removed stores those
     * @param files with the rows that come
     * @param ifNoRows its answer if there are none
     */
    record Found(
            Cut basis,
            long rows,
            boolean removesRows,
            Supplier<List<Deletion>> removed,
            List<TableEdits.AddedFile> files,
            Supplier<Deletes.Done> ifNoRows) {
        static Found adding(Cut basis, List<TableEdits.AddedFile> files, Token seen) {
            return new Found(basis, rowsIn(files), false, List::of, files, () -> new Deletes.Done(0, seen));
        }

        Found removing(long count, Supplier<List<Deletion>> others) {
            return new Found(basis, rows, count > 0, count > 0 ? others : List::of, files, ifNoRows);
        }

        Found reporting(long count) {
            return new Found(basis, count, removesRows, removed, files, ifNoRows);
        }

        private String describe(TableDefinition table) {
            return "%s %s rows of %s"
                    .formatted(
                            files.isEmpty() ? "delete" : removesRows ? "delete rows and insert" : "insert",
                            rows,
                            table.name());
        }
    }

    /** Reads a table for an edit. */
    interface Attempt {
        /** Empty if it must begin again. */
        Optional<EditDraft> make(TableDefinition table, EditTurn turn);

        /** Hears that its draft may not commit. Unless this throws, there is another attempt. */
        default void afterConflict(EditJudge.Conflict conflict, EditTurn turn) {
            // Its files have erased rows, which go only once the statement has ended.
            if (conflict.kind() == EditJudge.Conflict.Kind.ERASURE) {
                throw conflict.toException();
            }
        }
    }

    /** Writes the rows that an attempt adds, on any nodes. That happens in its turn, since files hold positions. */
    interface RowWriting {
        List<TableEdits.AddedFile> write(TableDefinition table, EditTurn turn);
    }

    private final Cluster cluster;
    private final Supplier<Cuts> cuts;
    private final NameResolver names;
    private final Proposals proposals;
    private final Deletes deletes;
    private final ResolveTools tools;
    private final EditJudge judge;

    Edits(Cluster cluster, Supplier<Cuts> cuts, NameResolver names, Deletes deletes, ResolveTools tools) {
        this.cluster = cluster;
        this.cuts = cuts;
        this.names = names;
        this.proposals = new Proposals(cluster, names);
        this.deletes = deletes;
        this.tools = tools;
        this.judge = new EditJudge(cluster, names, deletes.readers(), tools);
    }

    EditJudge judge() {
        return judge;
    }

    boolean areOn() {
        return cluster.featureLevel() >= Edit.LEVEL;
    }

    Deletes.Done delete(ParsedCommand.Delete command, RunningQuery query) {
        return run(command.table(), Access.Right.DELETE, EditTurn.Queues.COMMITS, null, query, (table, turn) -> {
            Deletes.Begun begun = deletes.begin(command, table, query);
            if (begun.cut().edits() != turn.log().count()) {
                return Optional.empty();
            }
            Deletes.Examined examined = deletes.examine(begun, query);
            Cut basis = Deletes.rowsOf(begun);
            return Optional.of(EditDraft.of(
                    EditReading.ofAll(table, List.of(), basis),
                    basis,
                    new Found(
                            basis,
                            examined.rows(),
                            examined.rows() > 0,
                            () -> List.of(removalOf(examined, basis, turn)),
                            List.of(),
                            () -> deletes.doneWithoutRows(begun, query))));
        });
    }

    static Deletion removalOf(Deletes.Examined examined, Cut basis, EditTurn turn) {
        FoundRows found = examined.found();
        return found == null ? examined.deletion().apply(basis) : turn.store(found);
    }

    /** It has the rows that the statement is to come after, even if they were only accepted. */
    Cut freshCut(long tableId, RunningQuery query) {
        return query.await(cuts.get().choose(tableId, query.request().after(), List.of(), false, query.deadline()))
                .cut();
    }

    /** Adds rows that come from no table. An ERASE fails the statement only if that has added rows before. */
    Deletes.Done insert(String name, @Nullable Deadline patience, RowWriting rows, RunningQuery query) {
        return insert(
                name,
                patience,
                rows,
                table -> EditReading.ofOthers(
                        table,
                        List.of(query.once(
                                TableDefinition.class,
                                () -> cluster.state().liveTable(table.id()).definition()))),
                query);
    }

    /**
     * Adds rows, which replace those of their keys as a batch's do.
     *
     * @param reading tells what the rows that were last written for this definition rest on
     */
    Deletes.Done insert(
            String name,
            @Nullable Deadline patience,
            RowWriting rows,
            Function<TableDefinition, EditReading> reading,
            RunningQuery query) {
        Attempt attempt = new Attempt() {
            @Override
            public Optional<EditDraft> make(TableDefinition table, EditTurn turn) {
                EditTurn.Written written = turn.writeOnce(table, rows);
                if ((!written.files().isEmpty() || turn.hasMoreToRecord()) && !turn.mayCommit()) {
                    // The edits before it may need its place among the running queries.
                    query.endReading();
                    return Optional.empty();
                }
                Cut cut = freshCut(table.id(), query);
                Token seen = deletes.tokenOf(cut, query);
                Cut latest = Deletes.rowsOf(cut, seen);
                EditReading read = reading.apply(written.table());
                // Its rows must not outrank any that it could have read and did not.
                Cut basis = read.cut() == null || written.files().isEmpty()
                        ? latest
                        : read.cut().withFloors(latest.floors());
                return Optional.of(EditDraft.of(read, latest, Found.adding(basis, written.files(), seen)));
            }

            @Override
            public void afterConflict(EditJudge.Conflict conflict, EditTurn turn) {
                if (conflict.kind() != EditJudge.Conflict.Kind.ROWS) {
                    throw conflict.toException();
                }
                turn.discardWritten();
            }
        };
        return run(name, Access.Right.WRITE, EditTurn.Queues.POSITIONS_THEN_COMMITS, patience, query, attempt);
    }

    void requireNoErasure(RunningQuery query) {
        judge.findErasure(query.tables()).ifPresent(erasure -> {
            throw erasure.toException();
        });
    }

    /** Gives a staging table its rows, and returns their count. Nobody else can edit it. */
    long fill(TableDefinition staging, RowWriting rows, RunningQuery query) {
        try (EditTurn turn = newTurn(staging, EditTurn.Queues.COMMITS, query)) {
            var _ = turn.beginAttempt(null);
            Edit.Origin origin = originOf(query);
            if (origin != null) {
                var _ = earlierAnswer(staging, origin, query);
            }
            List<TableEdits.AddedFile> files = rows.write(staging, turn);
            Cut basis = new Cut(
                    staging.id(),
                    new long[staging.partitionCount()],
                    staging.schema().version(),
                    Floors.NONE);
            Found found = Found.adding(basis, files, Token.of(List.of(basis)));
            if (files.isEmpty() && !turn.hasMoreToRecord()) {
                if (origin != null) {
                    cuts.get().editCommits().commitNoRows(staging.id(), origin, query.deadline());
                }
                return 0;
            }
            Edit edit = turn.commit(staging, basis, found, origin).orElseThrow(Edits::overtaken);
            cuts.get().editCommits().confirm(staging.id(), edit.number(), query.deadline());
            return edit.rows();
        }
    }

    /** The answer of an earlier attempt at this CREATE TABLE AS, if that made the table which has the name now. */
    Optional<Deletes.Done> earlierCreation(String name, RunningQuery query) {
        Edit.Origin origin = originOf(query);
        try {
            return names.findKnown(name)
                    .filter(entry -> origin != null
                            && entry.kind() == ObjectKind.TABLE
                            && query.access().allows(Access.Right.ADMIN, entry.table()))
                    .flatMap(entry -> earlierAnswer(entry.table(), Objects.requireNonNull(origin), query));
        } catch (TidewaterException e) {
            if (e.code() == ErrorCode.ALREADY_WRITTEN
                    || (e.problem().nextSequence() == null && e.code() != ErrorCode.FENCED)) {
                throw e;
            }
            return Optional.empty();
        }
    }

    private EditTurn newTurn(TableDefinition table, EditTurn.Queues queues, RunningQuery query) {
        return new EditTurn(table, queues, cluster, cuts.get().editCommits(), tools, query);
    }

    /** Runs an ERASE between the table's edits, if one that came meanwhile would make it start again. */
    <T> T betweenEdits(TableDefinition table, RunningQuery query, Supplier<T> erase) {
        if (!table.isEdited()) {
            return erase.get();
        }
        try (EditTurn turn = newTurn(table, EditTurn.Queues.COMMITS, query)) {
            var _ = Proposals.withoutEffect(() -> turn.beginAttempt(null), query);
            return erase.get();
        }
    }

    /** @param source opens the rows for the table, once. This node writes them all */
    RowWriting streamed(Function<TableDefinition, Supplier<@Nullable ColumnBatch>> source, RunningQuery query) {
        return streamed(source, new SpreadWrite(0), query);
    }

    /** The same for the rows that a query's parts leave to this node. */
    RowWriting streamed(
            Function<TableDefinition, Supplier<@Nullable ColumnBatch>> source, SpreadWrite spread, RunningQuery query) {
        AtomicBoolean isRead = new AtomicBoolean();
        return (table, turn) -> {
            if (isRead.getAndSet(true)) {
                throw overtaken();
            }
            Supplier<@Nullable ColumnBatch> rows = source.apply(table);
            spread.aim(table, turn);
            long count = 0;
            try (EditStore.RowFiles files = turn.writeRows(table)) {
                for (ColumnBatch batch = rows.get(); batch != null; batch = rows.get()) {
                    BatchCheck.verify(batch, table.schemas());
                    files.add(batch, spread.rowCount() + count);
                    count += batch.rowCount();
                    query.addRows(batch.rowCount());
                    requireNoErasure(query);
                    requireTime(query);
                }
                query.addRows(spread.rowCount());
                return Stream.concat(spread.files().stream(), files.finish().stream())
                        .toList();
            }
        };
    }

    static long rowsIn(List<TableEdits.AddedFile> files) {
        return files.stream().mapToLong(added -> added.file().rowCount()).sum();
    }

    static TidewaterException overtaken() {
        return Problem.of(
                        ErrorCode.UNAVAILABLE,
                        "The table changed while these rows were written; run the statement again")
                .withRetryHint()
                .toException();
    }

    List<TableDefinition> formerHoldersOf(TableDefinition table) {
        return FormerNames.holdersBefore(table, cluster.state());
    }

    TableDefinition tableNamed(String name, Access.Right right, RunningQuery query) {
        return names.require(name, query.access(), right, query.deadline())
                .require(ObjectKind.TABLE)
                .table();
    }

    /** If the name passes to another table meanwhile, a statement without a sequence starts again on that. */
    Deletes.Done run(
            String name,
            Access.Right right,
            EditTurn.Queues queues,
            @Nullable Deadline patience,
            RunningQuery query,
            Attempt attempt) {
        ProducerSequence sequence = query.request().sequence();
        if (sequence != null) {
            TableDefinition table = Proposals.withoutEffect(
                    () -> sequence.tableId() == 0
                            ? SwappedRetries.admit(
                                    tableNamed(name, right, query),
                                    Objects.requireNonNull(originOf(query)),
                                    cluster.state(),
                                    cuts.get().editCommits(),
                                    query.deadline())
                            : names.requireById(sequence.tableId(), name, query.access(), right, query.deadline()),
                    query);
            Deletes.Done done =
                    runOn(table, () -> names.isNameOf(name, table, query.deadline()), queues, patience, query, attempt);
            return confirmed(done != null ? done : answerWithoutName(name, table, query), query);
        }
        while (true) {
            TableDefinition table = Proposals.withoutEffect(() -> tableNamed(name, right, query), query);
            Deletes.Done done = runOn(
                    table, () -> tableNamed(name, right, query).id() == table.id(), queues, patience, query, attempt);
            if (done != null) {
                return confirmed(done, query);
            }
        }
    }

    /** The next statement has its turn by now. */
    private Deletes.Done confirmed(Deletes.Done done, RunningQuery query) {
        try {
            done.token()
                    .cuts()
                    .forEach(cut -> cuts.get().editCommits().confirm(cut.tableId(), cut.edits(), query.deadline()));
            return done;
        } catch (TidewaterException e) {
            throw withOutcome(e, Outcome.UNKNOWN);
        }
    }

    /** The statement may be a retry, and so must never pass to a table that has not seen its sequence. */
    private Deletes.Done answerWithoutName(String name, TableDefinition table, RunningQuery query) {
        return earlierAnswer(table, Objects.requireNonNull(originOf(query)), query)
                .orElseThrow(() -> Problem.of(
                                ErrorCode.NOT_FOUND,
                                "The table that this statement is meant for no longer has the name %s".formatted(name))
                        .withOutcome(Outcome.NOT_WRITTEN)
                        .toException());
    }

    private Deletes.@Nullable Done runOn(
            TableDefinition table,
            BooleanSupplier hasName,
            EditTurn.Queues queues,
            @Nullable Deadline patience,
            RunningQuery query,
            Attempt attempt) {
        long tableId = table.id();
        Edit.Origin origin = originOf(query);
        try (EditTurn turn = newTurn(table, queues, query)) {
            try {
                while (true) {
                    Optional<Deletes.Done> done = turn.beginAttempt(patience).map(own -> doneBy(tableId, own, query));
                    if (done.isEmpty() && !hasName.getAsBoolean() && !turn.hasProposed()) {
                        return null;
                    }
                    done = done.or(() -> attemptOnce(tableId, hasName, origin, turn, query, attempt));
                    if (done.isPresent()) {
                        return done.get();
                    }
                    requireTime(query);
                }
            } catch (TidewaterException e) {
                throw withOutcome(e, turn.hasProposed() ? Outcome.UNKNOWN : Outcome.NOT_WRITTEN);
            }
        }
    }

    private static void requireTime(RunningQuery query) {
        TidewaterException ended = query.failure();
        if (ended != null || query.deadline().hasPassed()) {
            throw ended != null
                    ? ended
                    : new TidewaterException(ErrorCode.TIMEOUT, "The statement's time ran out before it could commit");
        }
    }

    /** A refusal by the producer's log has its own. */
    private static TidewaterException withOutcome(TidewaterException failure, Outcome outcome) {
        return failure.problem().nextSequence() != null || failure.problem().outcome() == Outcome.UNKNOWN
                ? failure
                : new TidewaterException(failure.problem().withOutcome(outcome), failure);
    }

    private Optional<Deletes.Done> attemptOnce(
            long tableId,
            BooleanSupplier hasName,
            Edit.@Nullable Origin origin,
            EditTurn turn,
            RunningQuery query,
            Attempt attempt) {
        TableDefinition table = cluster.state().liveTable(tableId).definition();
        if (!hasName.getAsBoolean()) {
            throw new TidewaterException(ErrorCode.UNAVAILABLE, "The table lost its name while the statement ran");
        }
        Optional<Deletes.Done> earlier = origin == null ? Optional.empty() : earlierAnswer(table, origin, query);
        if (earlier.isPresent()) {
            return earlier;
        }
        deletes.refuseIfStoreIsDown(tableId, query);
        EditDraft draft;
        try {
            draft = attempt.make(table, turn).orElse(null);
        } catch (TidewaterException e) {
            // Its parts are planned one by one, and may name a column or a table that was altered between two of them.
            boolean isOfNames = e.code() == ErrorCode.INVALID_SQL || e.code() == ErrorCode.INVALID_TOKEN;
            throw isOfNames
                            && (judge.isAnyAltered(List.of(table))
                                    || judge.isAnyAltered(query.listing().tables()))
                    ? overtaken()
                    : e;
        }
        if (draft == null
                || (draft.changesRows()
                        && (draft.latest().edits() != turn.log().count()
                                || isRefused(judge.judge(draft, turn.log(), query), attempt, turn)))) {
            return Optional.empty();
        }
        Found found = draft.found().get();
        // Even if no row matches, since one that could still be lost may be what replaced one that does.
        deletes.awaitDurable(found.basis, query);
        if (found.files.isEmpty() && !found.removesRows && !turn.hasMoreToRecord()) {
            return origin == null || takesSequence(tableId, origin, query)
                    ? Optional.of(found.ifNoRows.get())
                    : Optional.empty();
        }
        Cut basis = turn.log().count() == 0 ? opened(found.basis, query) : found.basis;
        if (basis == null || !hasName.getAsBoolean()) {
            return Optional.empty();
        }
        // The catalog knows of no other table's ERASE, and the waits above may have been long.
        if (draft.addsRows() && isRefused(judge.findErasure(draft.read().sources()), attempt, turn)) {
            return Optional.empty();
        }
        List<Edit> made = new ArrayList<>();
        AuditLog.run(
                query.access(),
                "%s as its edit %s".formatted(found.describe(table), turn.log().count() + 1),
                () -> turn.commit(table, basis, found, origin).ifPresent(made::add));
        return made.stream()
                .findFirst()
                .map(edit -> new Deletes.Done(
                        edit.rows(), deletes.tokenOf(edit.cutIn(tableId).withFloors(basis.floors()), query)));
    }

    private static boolean isRefused(Optional<EditJudge.Conflict> conflict, Attempt attempt, EditTurn turn) {
        conflict.ifPresent(found -> attempt.afterConflict(found, turn));
        return conflict.isPresent();
    }

    /** False if another attempt has taken it, whose answer then counts. */
    private boolean takesSequence(long tableId, Edit.Origin origin, RunningQuery query) {
        try {
            cuts.get().editCommits().commitNoRows(tableId, origin, query.deadline());
            return true;
        } catch (TidewaterException e) {
            if (e.problem().nextSequence() != null) {
                return false;
            }
            throw Proposals.ofUnknownOutcome(e);
        }
    }

    private Optional<Deletes.Done> earlierAnswer(TableDefinition table, Edit.Origin origin, RunningQuery query) {
        long incarnation = Objects.requireNonNull(query.request().sequence()).incarnation();
        return switch (lookUp(table, origin, incarnation, query)) {
            case EditCommits.Earlier.Nothing _ -> Optional.empty();
            case EditCommits.Earlier.Committed(Edit edit) -> {
                // This attempt may have read further than the one that counts.
                query.noteSource(Edit.Source.NONE);
                yield Optional.of(doneBy(table.id(), edit, query));
            }
            case EditCommits.Earlier.NoRows _ -> {
                // The first answer's cut is not kept. This one has all of it, and must be durable as that was.
                Cut cut = freshCut(table.id(), query);
                Token token = deletes.tokenOf(cut, query);
                deletes.awaitDurable(Deletes.rowsOf(cut, token), query);
                // It has copied nothing, so whoever goes on from its start misses nothing.
                List<Token> since = query.request().since();
                query.noteSource(since.size() == 1 ? new Edit.Source(since.getFirst(), List.of()) : Edit.Source.NONE);
                yield Optional.of(new Deletes.Done(0, token));
            }
        };
    }

    /** Another attempt may have run at another feature level, and so with the statement's other checksum. */
    private EditCommits.Earlier lookUp(
            TableDefinition table, Edit.Origin origin, long incarnation, RunningQuery query) {
        try {
            return cuts.get().editCommits().lookUp(table, origin, incarnation, query.deadline());
        } catch (TidewaterException e) {
            int plain = nonZero(query.request().checksum());
            int other = origin.checksum() == plain ? nonZero(query.request().checksumWithCuts()) : plain;
            if (e.code() != ErrorCode.SEQUENCE_REUSED || other == origin.checksum()) {
                throw e;
            }
            Edit.Origin former = new Edit.Origin(origin.producer(), origin.sequence(), origin.generation(), other);
            return cuts.get().editCommits().lookUp(table, former, incarnation, query.deadline());
        }
    }

    private Deletes.Done doneBy(long tableId, Edit edit, RunningQuery query) {
        Optional.ofNullable(edit.source()).ifPresent(query::noteSource);
        return new Deletes.Done(edit.rows(), cuts.get().editCommits().tokenOf(tableId, edit, query.deadline()));
    }

    /**
     * Before a table's first edit, every node must know that it can have some. It gives the basis under the schema version that says so,
     * or null if a DELETE from below feature level 7 has come between.
     */
    private @Nullable Cut opened(Cut basis, RunningQuery query) {
        try {
            proposals.runUntilJudged(
                    () -> {
                        TableDefinition table =
                                cluster.state().liveTable(basis.tableId()).definition();
                        if (!table.isEdited()) {
                            Proposals.propose(
                                    () -> cluster.alterTable(
                                            table.openedToEdits().packed(), query.deadline()),
                                    query);
                        }
                    },
                    query);
        } catch (TidewaterException e) {
            throw new TidewaterException(e.problem().withOutcome(Outcome.NOT_WRITTEN), e);
        }
        TableDefinition table =
                names.refresh(query.deadline()).liveTable(basis.tableId()).definition();
        boolean lacksDelete =
                table.deletionsAt(basis).size() < table.deletions().size();
        return lacksDelete ? null : basis.withSchemaVersion(Math.max(basis.schemaVersion(), table.editedFrom()));
    }

    private Edit.@Nullable Origin originOf(RunningQuery query) {
        ProducerSequence given = query.request().sequence();
        if (given == null) {
            return null;
        }
        int checksum = cluster.featureLevel() >= Edit.Source.LEVEL
                ? query.request().checksumWithCuts()
                : query.request().checksum();
        return new Edit.Origin(
                ProducerNames.of(query.access().principal(), given.producer()),
                given.sequence(),
                given.generation(),
                nonZero(checksum));
    }

    private static int nonZero(int checksum) {
        return checksum == 0 ? 1 : checksum;
    }
}
