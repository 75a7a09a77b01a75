package io.tidewater.sql.run;

import io.tidewater.columns.filter.PositionSet;
import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Floors;
import io.tidewater.core.Level;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.protocol.QueryRequest;
import io.tidewater.core.schema.Column;
import io.tidewater.scan.engine.Engine;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.lake.TableEdits;
import io.tidewater.spi.node.HeapBudget;
import io.tidewater.spi.sql.Access;
import io.tidewater.spi.sql.SqlDialect;
import io.tidewater.spi.sql.SqlService;
import io.tidewater.spi.table.DeletedPositions;
import io.tidewater.spi.table.Deletion;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.sql.bulk.ConvertedRows;
import io.tidewater.sql.plan.ClosedCondition;
import io.tidewater.sql.plan.ParsedSelect;
import io.tidewater.sql.resolve.DeadRows;
import io.tidewater.sql.resolve.KeyBounds;
import io.tidewater.sql.resolve.ResolveTools;
import io.tidewater.sql.statement.ParsedCommand;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.SqlErrors;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The DELETEs and UPDATEs of one transaction, or its one REPLACE WHERE. They find their rows one by one, and commit as one edit. None sees the
 * rows that an earlier one has written, so one that would is refused. One thread uses it, and its calls block.
 */
final class TransactionEdits implements SqlService.HeldEdits {
    /** Runs some work as a statement of its own. */
    interface Statements {
        <T> T run(QueryRequest request, Access access, CompletableFuture<?> cancel, Function<RunningQuery, T> work);
    }

    /** What all transactions share. */
    record Services(
            Statements statements,
            Function<String, ParsedCommand> parser,
            NameResolver names,
            Inserts inserts,
            Rewrites rewrites,
            Edits edits,
            Deletes deletes,
            QueryReaders readers,
            Engine engine) {}

    /**
     * What one statement does. No earlier one has any of its old rows.
     *
     * @param marked the old rows that go, or null if there are none
     * @param replaced those that have the key of one of its new rows
     * @param changed the field IDs of the columns in which a new row can differ from its old form
     * @param isAlone whether nothing may follow it
     * @param scans as in an {@link EditReading}
     * @param sources likewise
     */
    private record Part(
            Cut basis,
            long count,
            @Nullable Deletion marked,
            PositionSet replaced,
            List<ColumnBatch> rows,
            Set<Integer> changed,
            boolean isAlone,
            List<EditReading.Scan> scans,
            List<TableDefinition> sources) {
        Part sharing(Cut equalBasis) {
            return new Part(equalBasis, count, marked, replaced, rows, changed, isAlone, scans, sources);
        }

        /** The heap that it takes beside its basis and its rows. */
        long heldBytes() {
            return (marked == null ? 0 : ResolveTools.sizeOf(marked))
                    + replaced.toBytes().length
                    + scans.stream()
                            .mapToLong(scan -> scan.filters().toString().length()
                                    + (scan.recheck() == null
                                            ? 0
                                            : scan.recheck().sizeBytes()))
                            .sum();
        }

        long rowBytes() {
            return rows.stream().mapToLong(ColumnBatch::sizeBytes).sum();
        }
    }

    private static final List<Column> PLACES = List.of(Column.PARTITION, Column.POSITION);
    private static final PositionSet NO_ROWS = new PositionSet.Builder().build();

    private final Services services;
    private final Edits edits;
    private final Deletes deletes;
    private final Rewrites rewrites;
    private final ResolveTools tools;
    private final HeapBudget.Claim memory;
    private final List<Part> parts = new ArrayList<>();
    private final Set<Integer> changed = new HashSet<>();
    private PositionSet.Builder marked = new PositionSet.Builder();
    private PositionSet.Builder replaced = new PositionSet.Builder();

    /** Those of the rows that it marks, or did before a rollback to a savepoint. */
    private @Nullable KeyBounds markedKeys;

    private long heldBytes;
    private long rowBytes;
    private @Nullable TableDefinition table;

    TransactionEdits(Services services) {
        this.services = services;
        this.edits = services.edits;
        this.deletes = services.deletes;
        this.rewrites = services.rewrites;
        this.tools = new ResolveTools(services.engine, services.readers.catalog());
        this.memory = deletes.newClaim();
    }

    @Override
    public OptionalLong add(QueryRequest request, Access access, CompletableFuture<?> cancel) {
        return services.statements.run(request, access, cancel, query -> {
            try {
                long count = add(services.parser.apply(request.sql()), query);
                query.addRows(count);
                query.end(null);
                return OptionalLong.of(count);
            } catch (Overtaken _) {
                query.end(Edits.overtaken());
                return OptionalLong.empty();
            }
        });
    }

    private long add(ParsedCommand command, RunningQuery query) {
        Runnable requireSameNames = edits.judge().watchNames();
        TableDefinition target = switch (command) {
            case ParsedCommand.Delete delete
            when !delete.erases() -> edits.tableNamed(delete.table(), Access.Right.DELETE, query);
            case ParsedCommand.Rewrite rewrite -> rewrites.target(rewrite, query.access(), query.deadline());
            default -> throw SqlErrors.invalid("Expected a DELETE, an UPDATE or a REPLACE WHERE");
        };
        if (!parts.isEmpty()
                && (target().id() != target.id()
                        || parts.getFirst().isAlone
                        || command instanceof ParsedCommand.Replace)) {
            throw refusal("change no other table, and a REPLACE WHERE must be its only change");
        }
        query.request().at().stream()
                .flatMap(token -> token.cuts().stream())
                .filter(cut -> cut.tableId() == target.id())
                .forEach(cut -> requireColumnsAt(cut, target, command instanceof ParsedCommand.Delete, query));
        if (!parts.isEmpty()
                && !target.schema().columns().equals(target().schema().columns())) {
            requireColumnsAt(
                    parts.getFirst().basis, target, rowBytes == 0 && command instanceof ParsedCommand.Delete, query);
        }
        Part part = switch (command) {
            case ParsedCommand.Update update ->
                update(rewrites.sourceOf(update, target, query.sql(), query.deadline()), requireSameNames, query);
            case ParsedCommand.Replace replace ->
                replace(rewrites.partsOf(replace, target, query.sql(), query.deadline()), requireSameNames, query);
            default -> delete((ParsedCommand.Delete) command, target, requireSameNames, query);
        };
        if (part.count > 0 || part.marked != null) {
            keep(part);
            table = target;
        }
        return part.count;
    }

    /** A statement reads by the names that the columns had at its cut, and writes by today's. One that was only added hinders no DELETE. */
    private void requireColumnsAt(Cut cut, TableDefinition target, boolean onlyDeletes, RunningQuery query) {
        List<Column> then = edits.judge().columnsAt(target, cut, query.deadline());
        List<Column> now = target.schema().columns();
        if (onlyDeletes ? Collections.indexOfSubList(now, then) != 0 : !now.equals(then)) {
            throw new Overtaken();
        }
    }

    private TidewaterException refusal(String what) {
        return SqlErrors.invalid(
                "This transaction has changed rows of %s, so it can %s; commit first", target().name(), what);
    }

    private Part delete(
            ParsedCommand.Delete delete, TableDefinition target, Runnable requireSameNames, RunningQuery query) {
        Deletes.Begun begun = deletes.beginHeld(delete, target, query);
        if (!parts.isEmpty() && begun.plan().readsOwnTable()) {
            throw refusal("neither delete from another table nor read that one");
        }
        if (rowBytes > 0) {
            requireNoNewRow(begun.plan().closed(), query);
        }
        FoundRows found = newFound(target).skipping(marked);
        long count = forEachOld(begun, query, batch -> {
            requireNone(replaced, batch);
            found.add(batch);
            return found.hasPositions();
        });
        return new Part(
                Deletes.rowsOf(begun),
                found.count(),
                marksOf(found),
                NO_ROWS,
                List.of(),
                Set.of(),
                false,
                scansOf(begun, count, requireSameNames, query),
                List.of());
    }

    private List<EditReading.Scan> scansOf(
            Deletes.Begun begun, long count, Runnable requireSameNames, RunningQuery query) {
        return EditReading.Scan.of(
                begun.scans().get(),
                begun.plan().readsOwnTable()
                        ? null
                        : HeldCondition.of(services, begun.table(), begun.at(), count, requireSameNames, query));
    }

    /** Gives the rows that meet the condition while the reader wants more, notes their keys, and counts them. */
    private long forEachOld(Deletes.Begun begun, RunningQuery query, Predicate<ColumnBatch> reader) {
        List<Column> key = DeadRows.keyOf(begun.table());
        KeyBounds keys = markedKeys == null || parts.isEmpty() ? new KeyBounds(key) : markedKeys;
        markedKeys = keys;
        int first = FoundRows.columnsOf(begun.table()).size();
        long[] count = {0};
        deletes.forEachFound(begun, key, query, rows -> {
            for (ColumnBatch batch = rows.next(); batch != null; batch = rows.next()) {
                keys.add(batch, first);
                count[0] += batch.rowCount();
                if (!reader.test(batch)) {
                    return;
                }
            }
        });
        return count[0];
    }

    private Part update(UpdateSource update, Runnable requireSameNames, RunningQuery query) {
        TableDefinition target = update.table();
        List<Column> columns = target.schema().columns();
        List<Column> withPlaces =
                Stream.concat(columns.stream(), PLACES.stream()).toList();
        Query select = update.selecting(withPlaces);
        if (!parts.isEmpty()) {
            requireUnseen(update, select, query);
        }
        return deletes.asPartOf(query, query.request().at(), part -> {
            Inserts.Source source = services.inserts.plan(select, 0, target, withPlaces, part);
            List<List<ColumnFilter>> scans = EditReading.scansOf(source.planned(), target.id());
            boolean readsAgain = readsOwnTableAgain(namesIn(select, query), target);
            if (readsAgain && !parts.isEmpty()) {
                throw readAgain();
            }
            PositionSet.Builder old = new PositionSet.Builder();
            List<ColumnBatch> rows = gather(source, batch -> {
                ColumnBatch places = NewRows.copy(batch, PLACES).build();
                requireNone(marked, places);
                requireNone(replaced, places);
                IntStream.range(0, places.rowCount())
                        .forEach(row -> old.add(
                                places.column(0).intAt(row), places.column(1).longAt(row)));
                return NewRows.copy(batch, columns).buildForWrite();
            });
            StatementSnapshot snapshot = source.planned().snapshot();
            Cut cut = snapshot.cut(target.id());
            NewRows checked = newRows(target, rows, part);
            Rewrites.check(update, checked, cut);
            Set<Integer> set =
                    update.values().keySet().stream().map(Column::fieldId).collect(Collectors.toSet());
            return new Part(
                    Deletes.rowsOf(cut, snapshot.token()),
                    checked.count(),
                    null,
                    old.build(),
                    rows,
                    set,
                    false,
                    EditReading.Scan.of(
                            scans,
                            readsAgain
                                    ? null
                                    : HeldCondition.of(
                                            services,
                                            target,
                                            snapshot.token(),
                                            checked.count(),
                                            requireSameNames,
                                            query)),
                    part.tables());
        });
    }

    private static List<String> namesIn(Query select, RunningQuery query) {
        return new ParsedSelect(select, SqlDialect.of(query.sql()))
                .references().values().stream().map(List::getLast).toList();
    }

    private boolean readsOwnTableAgain(List<String> named, TableDefinition target) {
        return named.stream()
                        .filter(name -> leadsTo(target, name, new HashSet<>()))
                        .count()
                > 1;
    }

    /** Whether a name is the table's, or that of a view which reads it at any depth. */
    private boolean leadsTo(TableDefinition target, String name, Set<String> seen) {
        return seen.add(name)
                && services.names
                        .findKnown(name)
                        .filter(entry -> entry.kind() == ParsedCommand.ObjectKind.PLAIN_VIEW
                                ? entry.plainView().sources().stream().anyMatch(source -> leadsTo(target, source, seen))
                                : entry.table().id() == target.id())
                        .isPresent();
    }

    private TidewaterException readAgain() {
        return refusal("not read that table or a plain view of it");
    }

    /** Refuses an UPDATE that would do otherwise if it saw the earlier statements' work. */
    private void requireUnseen(UpdateSource update, Query select, RunningQuery query) {
        if (readsOwnTableAgain(namesIn(select, query), target())) {
            throw readAgain();
        }
        if (update.mayTest(changed)) {
            Query oldRows = update.oldRows();
            if (oldRows == null) {
                throw refusal("not join by a column that it has set");
            }
            requireNoNewRow(
                    rewrites.begin(
                                    update.table(),
                                    oldRows,
                                    ParsedSelect.parameterCountOf(select),
                                    query.request().at(),
                                    query)
                            .plan()
                            .closed(),
                    query);
        }
    }

    /** A condition on other columns meets a new row only if it meets the old form too. */
    private void requireNoNewRow(ClosedCondition condition, RunningQuery query) {
        if (condition.fieldIds().stream().anyMatch(changed::contains)
                && allNewRows(query).countMeeting(condition) > 0) {
            throw changedTwice();
        }
    }

    private void requireNone(PositionSet.Builder earlier, ColumnBatch batch) {
        if (FoundRows.hasAny(earlier, batch)) {
            throw changedTwice();
        }
    }

    private TidewaterException changedTwice() {
        return refusal("not change one of those again");
    }

    private Part replace(Rewrites.Replacing replace, Runnable requireSameNames, RunningQuery query) {
        TableDefinition target = replace.table();
        Rewrites.Bound bound = rewrites.bind(replace, query.request().at(), query);
        Deletes.Begun begun = bound.begun();
        List<EditReading.Scan> scans = new ArrayList<>();
        List<ColumnBatch> rows = rewrites.readNewRows(bound, query, (source, part) -> {
            scans.addAll(EditReading.Scan.of(EditReading.scansOf(source.planned(), target.id()), null));
            query.addTables(part.tables());
            return gather(source, batch -> batch);
        });
        NewRows checked = newRows(target, rows, query);
        Rewrites.check(checked, begun.plan().closed(), begun.cut());
        PositionSet rivals = checked.rivalsAt(begun.cut());
        FoundRows unreplaced = newFound(target).skipping(new PositionSet.Builder().addAll(rivals));
        long count = forEachOld(begun, query, batch -> {
            unreplaced.add(batch);
            return unreplaced.hasPositions();
        });
        scans.addAll(scansOf(begun, count, requireSameNames, query));
        return new Part(
                Deletes.rowsOf(begun),
                checked.count(),
                marksOf(unreplaced),
                rivals,
                rows,
                Set.of(),
                true,
                scans,
                query.tables());
    }

    private List<ColumnBatch> gather(Inserts.Source source, UnaryOperator<ColumnBatch> stored) {
        ConvertedRows rows = source.start();
        List<ColumnBatch> all = new ArrayList<>();
        long bytes = rowBytes;
        for (ColumnBatch batch = rows.next(); batch != null; batch = rows.next()) {
            all.add(stored.apply(batch));
            bytes += all.getLast().sizeBytes();
            if (bytes > ColumnBatch.MAX_WRITE_BYTES) {
                throw new TidewaterException(
                        ErrorCode.TOO_LARGE,
                        "A transaction holds at most %s MiB of new rows; send the statement by itself, with autocommit on"
                                .formatted(ColumnBatch.MAX_WRITE_BYTES >> 20));
            }
            memory.resize(2 * heldBytes + bytes);
        }
        return all;
    }

    private FoundRows newFound(TableDefinition target) {
        return new FoundRows(
                target,
                Floors.NONE,
                FoundRows.MAX_BYTES - heldBytes,
                bytes -> memory.resize(2 * heldBytes + rowBytes + bytes));
    }

    private static @Nullable Deletion marksOf(FoundRows found) {
        return found.count() == 0
                ? null
                : found.asEdited(new DeletedPositions(found.requirePositions().toBytes(), null));
    }

    private NewRows newRows(TableDefinition target, List<ColumnBatch> rows, RunningQuery query) {
        return NewRows.inBatches(target, rows, services.readers, services.engine, query);
    }

    private NewRows allNewRows(RunningQuery query) {
        return newRows(
                target(), parts.stream().flatMap(part -> part.rows.stream()).toList(), query);
    }

    private void keep(Part found) {
        // All statements of a block read at one cut.
        boolean isSameCut = !parts.isEmpty() && parts.getLast().basis.equals(found.basis);
        Part part = isSameCut ? found.sharing(parts.getLast().basis) : found;
        memory.resize(2 * (heldBytes + bytesOf(part, parts.size())) + rowBytes + part.rowBytes());
        parts.add(part);
        count(parts.size() - 1);
    }

    private long bytesOf(Part part, int index) {
        boolean sharesBasis = index > 0 && parts.get(index - 1).basis.equals(part.basis);
        return part.heldBytes() + (sharesBasis ? 0 : (long) Long.BYTES * part.basis.partitionCount());
    }

    private void count(int index) {
        Part part = parts.get(index);
        heldBytes += bytesOf(part, index);
        if (part.marked != null) {
            marked.addAll(tools.positionsOf(part.marked, Deadline.afterMillis(0)));
        }
        replaced.addAll(part.replaced);
        changed.addAll(part.changed);
        rowBytes += part.rowBytes();
    }

    private TableDefinition target() {
        return Objects.requireNonNull(table);
    }

    @Override
    public @Nullable TableDefinition table() {
        return table;
    }

    @Override
    public int count() {
        return parts.size();
    }

    @Override
    public void keepFirst(int count) {
        parts.subList(count, parts.size()).clear();
        marked = new PositionSet.Builder();
        replaced = new PositionSet.Builder();
        changed.clear();
        rowBytes = 0;
        heldBytes = 0;
        IntStream.range(0, count).forEach(this::count);
        memory.resize(2 * heldBytes + rowBytes);
    }

    @Override
    public Optional<Token> commit(Access access, Deadline deadline, CompletableFuture<?> cancel) {
        QueryRequest request = new QueryRequest(
                "COMMIT", List.of(), List.of(), List.of(), false, Level.DURABLE, deadline.remainingMillis());
        return services.statements.run(request, access, cancel, query -> {
            query.noteChange();
            // An ERASE of a source then waits for this statement, and finds its files by their notes.
            query.addTables(
                    parts.stream().flatMap(part -> part.sources.stream()).toList());
            EditTurn.Queues queues = rowBytes > 0 ? EditTurn.Queues.BOTH : EditTurn.Queues.COMMITS;
            try {
                Deletes.Done done =
                        edits.run(target().name(), Access.Right.DELETE, queues, null, query, new Commit(query));
                query.addRows(done.rows());
                query.end(null);
                return Optional.of(done.token());
            } catch (Overtaken _) {
                query.end(new TidewaterException(
                        ErrorCode.UNAVAILABLE, "Another statement has changed these rows first"));
                return Optional.empty();
            }
        });
    }

    /** Its rows were counted long ago, so it cannot read again. */
    private final class Commit implements Edits.Attempt {
        private final RunningQuery query;

        Commit(RunningQuery query) {
            this.query = query;
        }

        @Override
        public Optional<EditDraft> make(TableDefinition now, EditTurn turn) {
            if (now.id() != target().id()) {
                throw new Overtaken();
            }
            Cut cut = edits.freshCut(now.id(), query);
            Token seen = deletes.tokenOf(cut, query);
            Cut latest = Deletes.rowsOf(cut, seen);
            PositionSet gone = marked.build();
            NewRows rows = allNewRows(query);
            EditReading read = new EditReading(
                    target(),
                    query.tables(),
                    parts.getFirst().basis,
                    parts.stream()
                            .flatMap(part -> part.scans.stream().map(scan -> scan.notBefore(part.basis)))
                            .toList(),
                    new EditReading.Held(
                            gone,
                            gone.isEmpty()
                                    ? List.of()
                                    : Objects.requireNonNull(markedKeys).filters(),
                            replaced.build(),
                            rows));
            return Optional.of(new EditDraft(
                    read,
                    latest,
                    rowBytes > 0,
                    rows.leastTime(),
                    true,
                    () -> Edits.Found.adding(latest, rowBytes == 0 ? List.of() : write(now, turn), seen)
                            .reporting(parts.stream().mapToLong(Part::count).sum())
                            .removing(gone.count(), () -> List.of(allMarks(turn)))));
        }

        @Override
        public void afterConflict(EditJudge.Conflict conflict, EditTurn turn) {
            throw new Overtaken();
        }

        private Deletion allMarks(EditTurn turn) {
            return tools.union(
                    parts.stream()
                            .flatMap(part -> Stream.ofNullable(part.marked))
                            .toList(),
                    turn::storePositions,
                    query.deadline());
        }

        private List<TableEdits.AddedFile> write(TableDefinition now, EditTurn turn) {
            query.access().require(Access.Right.WRITE, now);
            Iterator<ColumnBatch> batches =
                    parts.stream().flatMap(part -> part.rows.stream()).iterator();
            return edits.streamed(_ -> () -> batches.hasNext() ? batches.next() : null, query)
                    .write(now, turn);
        }
    }

    private static final class Overtaken extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    @Override
    public void close() {
        memory.close();
    }
}
