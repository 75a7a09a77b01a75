package io.tidewater.sql.run;

import io.tidewater.columns.filter.PositionSet;
import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Floors;
import io.tidewater.core.Level;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.protocol.QueryRequest;
import io.tidewater.core.schema.Column;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.engine.Engine;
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
import io.tidewater.sql.resolve.LiveScans;
import io.tidewater.sql.resolve.ResolveTools;
import io.tidewater.sql.statement.ParsedCommand;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.SqlErrors;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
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
     * @param replaced those that lose to one of its new rows
     * @param changed the field IDs of the columns in which a new row can differ from its old form
     * @param isAlone whether nothing may follow it
     */
    private record Part(
            Cut basis,
            long count,
            @Nullable Deletion marked,
            PositionSet replaced,
            List<ColumnBatch> rows,
            Set<Integer> changed,
            boolean isAlone) {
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
    public long add(QueryRequest request, Access access, CompletableFuture<?> cancel) {
        return services.statements.run(request, access, cancel, query -> {
            ParsedCommand command = services.parser.apply(request.sql());
            TableDefinition target = switch (command) {
                case ParsedCommand.Delete delete
                when !delete.erases() -> edits.tableNamed(delete.table(), Access.Right.DELETE, query);
                case ParsedCommand.Rewrite rewrite -> rewrites.target(rewrite, access, query.deadline());
                default -> throw SqlErrors.invalid("Expected a DELETE, an UPDATE or a REPLACE WHERE");
            };
            if (!parts.isEmpty()
                    && (target().id() != target.id()
                            || parts.getFirst().isAlone
                            || command instanceof ParsedCommand.Replace)) {
                throw refusal("change no other table, and a REPLACE WHERE must be its only change");
            }
            if (rowBytes > 0
                    && !target.schema().columns().equals(target().schema().columns())) {
                throw refusal("not go on now that its columns have changed");
            }
            Part part = switch (command) {
                case ParsedCommand.Update update ->
                    update(rewrites.sourceOf(update, target, query.sql(), query.deadline()), query);
                case ParsedCommand.Replace replace ->
                    replace(rewrites.partsOf(replace, target, query.sql(), query.deadline()), query);
                default -> delete((ParsedCommand.Delete) command, target, query);
            };
            if (part.count > 0 || part.marked != null) {
                keep(part);
                table = target;
            }
            query.addRows(part.count);
            query.end(null);
            return part.count;
        });
    }

    private TidewaterException refusal(String what) {
        return SqlErrors.invalid(
                "This transaction has changed rows of %s, so it can %s; commit first", target().name(), what);
    }

    private Part delete(ParsedCommand.Delete delete, TableDefinition target, RunningQuery query) {
        Deletes.Begun begun = deletes.beginHeld(delete, target, query);
        if (!parts.isEmpty() && begun.plan().readsOwnTable()) {
            throw refusal("neither delete from another table nor read that one");
        }
        if (rowBytes > 0) {
            requireNoNewRow(begun.plan().closed(), query);
        }
        FoundRows found = newFound(target).skipping(marked);
        deletes.forEachFound(begun, List.of(), query, rows -> {
            for (ColumnBatch batch = rows.next(); batch != null && found.hasPositions(); batch = rows.next()) {
                requireNone(replaced, batch);
                found.add(batch);
            }
        });
        return new Part(Deletes.rowsOf(begun), found.count(), marksOf(found), NO_ROWS, List.of(), Set.of(), false);
    }

    private Part update(UpdateSource update, RunningQuery query) {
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
                    Deletes.rowsOf(cut, snapshot.token()), checked.count(), null, old.build(), rows, set, false);
        });
    }

    /** Refuses an UPDATE that would do otherwise if it saw the earlier statements' work. */
    private void requireUnseen(UpdateSource update, Query select, RunningQuery query) {
        if (new ParsedSelect(select, SqlDialect.of(query.sql()))
                        .references().values().stream()
                                .flatMap(path -> services.names.findKnown(path.getLast()).stream())
                                .filter(entry -> entry.kind() == ParsedCommand.ObjectKind.PLAIN_VIEW
                                        || entry.table().id() == target().id())
                                .count()
                > 1) {
            throw refusal("not read that table or a plain view");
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
        if (hasAny(earlier, batch)) {
            throw changedTwice();
        }
    }

    /** @param batch it starts with the partition and the position */
    private static boolean hasAny(PositionSet.Builder rows, ColumnBatch batch) {
        return IntStream.range(0, batch.rowCount())
                .anyMatch(row -> rows.contains(
                        batch.column(0).intAt(row), batch.column(1).longAt(row)));
    }

    private TidewaterException changedTwice() {
        return refusal("not change one of those again");
    }

    private Part replace(Rewrites.Replacing replace, RunningQuery query) {
        TableDefinition target = replace.table();
        Deletes.Begun begun = rewrites.begin(replace, query.request().at(), query);
        List<ColumnBatch> rows =
                rewrites.readNewRows(replace, begun, query, (source, _) -> gather(source, batch -> batch));
        NewRows checked = newRows(target, rows, query);
        Rewrites.check(checked, begun.plan().closed(), begun.cut());
        FoundRows old = newFound(target);
        deletes.forEachFound(begun, List.of(), query, old::addAll);
        FoundRows unreplaced = old;
        if (target.primaryKey() != null) {
            unreplaced = newFound(target);
            rewrites.addUnreplaced(begun, checked, unreplaced, query);
        }
        PositionSet.Builder losers = new PositionSet.Builder().addAll(old.requirePositions());
        losers.removeAll(unreplaced.requirePositions());
        return new Part(
                Deletes.rowsOf(begun), checked.count(), marksOf(unreplaced), losers.build(), rows, Set.of(), true);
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
        long bytes = (found.marked == null ? 0 : ResolveTools.sizeOf(found.marked))
                + found.replaced.toBytes().length
                + (isSameCut ? 0 : (long) Long.BYTES * found.basis.partitionCount());
        memory.resize(2 * (heldBytes + bytes) + rowBytes + found.rowBytes());
        heldBytes += bytes;
        parts.add(
                !isSameCut
                        ? found
                        : new Part(
                                parts.getLast().basis,
                                found.count,
                                found.marked,
                                found.replaced,
                                found.rows,
                                found.changed,
                                found.isAlone));
        count(parts.getLast());
    }

    private void count(Part part) {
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
        parts.forEach(this::count);
    }

    @Override
    public Optional<Token> commit(Access access, Deadline deadline, CompletableFuture<?> cancel) {
        QueryRequest request = new QueryRequest(
                "COMMIT", List.of(), List.of(), List.of(), false, Level.DURABLE, deadline.remainingMillis());
        return services.statements.run(request, access, cancel, query -> {
            query.noteChange();
            EditTurn.Queues queues = rowBytes > 0 ? EditTurn.Queues.BOTH : EditTurn.Queues.COMMITS;
            try {
                Deletes.Done done = edits.run(
                        target().name(),
                        Access.Right.DELETE,
                        queues,
                        null,
                        query,
                        (now, turn) -> attempt(now, turn, query));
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

    private Optional<Edits.Found> attempt(TableDefinition now, EditTurn turn, RunningQuery query) {
        if (now.id() != target().id()) {
            throw new Overtaken();
        }
        Cut cut = edits.freshCut(now.id(), query);
        if (cut.edits() != turn.log().count()) {
            return Optional.empty();
        }
        TableDefinition current = services.names.withSchema(now, cut.schemaVersion(), query.deadline());
        PositionSet gone = marked.build();
        if (haveBeenMarked(gone, current, cut, query.deadline()) || haveBeenReplaced(gone, current, cut, query)) {
            throw new Overtaken();
        }
        Token seen = deletes.tokenOf(cut, query);
        return Optional.of(Edits.Found.adding(
                        Deletes.rowsOf(cut, seen), rowBytes == 0 ? List.of() : write(current, cut, turn, query), seen)
                .reporting(parts.stream().mapToLong(Part::count).sum())
                .removing(
                        gone.count(),
                        () -> List.of(tools.union(
                                parts.stream()
                                        .flatMap(part -> Stream.ofNullable(part.marked))
                                        .toList(),
                                turn::storePositions,
                                query.deadline()))));
    }

    private List<TableEdits.AddedFile> write(TableDefinition now, Cut cut, EditTurn turn, RunningQuery query) {
        query.access().require(Access.Right.WRITE, now);
        if (!edits.hasColumnsOf(target())
                || now.erasures().latest() > oldestBasis().schemaVersion()) {
            throw new Overtaken();
        }
        NewRows rows = allNewRows(query);
        PositionSet rivals = replaced.build();
        if (rivals.count() > 0 && !rows.areRivalsLive(rivals, cut)) {
            throw new Overtaken();
        }
        if (parts.getFirst().isAlone) {
            rows.requireWinners(cut);
        }
        Iterator<ColumnBatch> batches =
                parts.stream().flatMap(part -> part.rows.stream()).iterator();
        return edits.streamed(_ -> () -> batches.hasNext() ? batches.next() : null, query)
                .write(now, turn);
    }

    private static final class Overtaken extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    private Cut oldestBasis() {
        return parts.getFirst().basis;
    }

    /** Whether a DELETE that these statements did not see may have taken one of these rows. */
    private boolean haveBeenMarked(PositionSet rows, TableDefinition now, Cut cut, Deadline deadline) {
        PositionSet.Builder left = new PositionSet.Builder().addAll(rows);
        for (Deletion other : rows.count() == 0
                ? List.<Deletion>of()
                : tools.deletedBetween(now, now.deleteCountAt(oldestBasis()), now.deleteCountAt(cut), deadline)) {
            if (!other.marksAll()) {
                return true;
            }
            left.removeAll(tools.positionsOf(other, deadline));
        }
        return left.build().count() < rows.count();
    }

    /** Whether an edit that they did not see has added a row in place of one of these. */
    private boolean haveBeenReplaced(PositionSet rows, TableDefinition now, Cut cut, RunningQuery query) {
        int partition = now.partitionCount();
        if (now.primaryKey() == null
                || rows.count() == 0
                || cut.position(partition) == oldestBasis().position(partition)) {
            return false;
        }
        PositionRanges added = PositionRanges.of(partition, oldestBasis().position(partition), cut.position(partition));
        LiveScans scans = new LiveScans(
                services.readers.unerased(services.engine, List.of(now)),
                tools,
                List.of(new LiveScans.Start(now, now.deleteCountAt(cut))));
        ScanRequest request = new ScanRequest(cut, added, PLACES, List.of(), null);
        try (BatchStream dead = query.hold(scans.newlyDead(request, query.deadline()), BatchStream::close)) {
            for (ColumnBatch batch = dead.next(); batch != null; batch = dead.next()) {
                if (hasAny(marked, batch)) {
                    return true;
                }
            }
        }
        return false;
    }

    @Override
    public void close() {
        memory.close();
    }
}
