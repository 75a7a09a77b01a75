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
import io.tidewater.spi.node.HeapBudget;
import io.tidewater.spi.sql.Access;
import io.tidewater.spi.sql.SqlService;
import io.tidewater.spi.table.DeletedPositions;
import io.tidewater.spi.table.Deletion;
import io.tidewater.spi.table.EditLog;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.sql.resolve.ResolveTools;
import io.tidewater.sql.statement.ParsedCommand;
import io.tidewater.sql.tree.SqlErrors;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The DELETEs of one transaction, which find their rows one by one and commit as one edit. One thread uses it, and its calls block. */
final class TransactionDeletes implements SqlService.HeldDeletes {
    /** Runs some work as a statement of its own. */
    interface Statements {
        <T> T run(QueryRequest request, Access access, CompletableFuture<?> cancel, Function<RunningQuery, T> work);
    }

    /** One statement's rows. No earlier one has any of them. */
    private record Part(PositionSet rows, long count, long firstTime, long lastTime, Cut basis) {}

    private final Statements statements;
    private final Function<String, ParsedCommand> parser;
    private final Edits edits;
    private final Deletes deletes;
    private final ResolveTools tools;
    private final HeapBudget.Claim memory;
    private final List<Part> parts = new ArrayList<>();
    private PositionSet.Builder all = new PositionSet.Builder();
    private long heldBytes;
    private @Nullable TableDefinition table;

    TransactionDeletes(
            Statements statements,
            Function<String, ParsedCommand> parser,
            Edits edits,
            Deletes deletes,
            ResolveTools tools) {
        this.statements = statements;
        this.parser = parser;
        this.edits = edits;
        this.deletes = deletes;
        this.tools = tools;
        this.memory = deletes.newClaim();
    }

    @Override
    public long add(QueryRequest request, Access access, CompletableFuture<?> cancel) {
        return statements.run(request, access, cancel, query -> {
            if (!(parser.apply(request.sql()) instanceof ParsedCommand.Delete delete) || delete.erases()) {
                throw SqlErrors.invalid("Expected a DELETE");
            }
            TableDefinition target = edits.tableNamed(delete.table(), Access.Right.DELETE, query);
            Deletes.Begun begun = deletes.beginHeld(delete, target, query);
            if (table != null && (table.id() != target.id() || begun.plan().readsOwnTable())) {
                throw SqlErrors.invalid(
                        "This transaction has deleted rows of %s, so it can neither delete from another table nor read that one; commit first",
                        table.name());
            }
            FoundRows found = new FoundRows(
                            target,
                            Floors.NONE,
                            FoundRows.MAX_BYTES - heldBytes,
                            bytes -> memory.resize(2 * heldBytes + bytes))
                    .skipping(all);
            deletes.forEachFound(begun, query, rows -> {
                for (ColumnBatch batch = rows.next(); batch != null && found.hasPositions(); batch = rows.next()) {
                    found.add(batch);
                }
            });
            if (found.count() > 0) {
                keep(found, Deletes.rowsOf(begun));
                table = target;
            }
            query.addRows(found.count());
            query.end(null);
            return found.count();
        });
    }

    private void keep(FoundRows found, Cut basis) {
        PositionSet rows = found.requirePositions();
        long bytes = rows.toBytes().length + (long) Long.BYTES * basis.partitionCount();
        memory.resize(2 * (heldBytes + bytes));
        Deletion times = found.asEdited(new DeletedPositions(rows.toBytes(), null));
        // All statements of a block read at one cut.
        boolean isSameCut = !parts.isEmpty() && parts.getLast().basis.equals(basis);
        parts.add(new Part(
                rows, found.count(), times.leastTime(), times.lastTime(), isSameCut ? parts.getLast().basis : basis));
        heldBytes += isSameCut ? rows.toBytes().length : bytes;
        all.addAll(rows);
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
        all = new PositionSet.Builder();
        parts.forEach(part -> all.addAll(part.rows));
    }

    @Override
    public Optional<Token> commit(Access access, Deadline deadline, CompletableFuture<?> cancel) {
        TableDefinition target = Objects.requireNonNull(table);
        QueryRequest request = new QueryRequest(
                "COMMIT", List.of(), List.of(), List.of(), false, Level.DURABLE, deadline.remainingMillis());
        return statements.run(request, access, cancel, query -> {
            query.noteChange();
            Cut basis = parts.stream().map(Part::basis).reduce(Cut::join).orElseThrow();
            PositionSet rows = all.build();
            try {
                Deletes.Done done = edits.run(
                        target.name(), Access.Right.DELETE, EditTurn.Queues.COMMITS, null, query, (now, turn) -> {
                            if (now.id() != target.id() || isOvertaken(now, turn.log(), rows, deadline)) {
                                throw new Overtaken();
                            }
                            return Optional.of(new Edits.Found(
                                    basis,
                                    parts.stream().mapToLong(Part::count).sum(),
                                    () -> List.of(Deletion.ofEdits(
                                            turn.storePositions(rows.toBytes()),
                                            parts.stream()
                                                    .mapToLong(Part::firstTime)
                                                    .min()
                                                    .orElseThrow(),
                                            parts.stream()
                                                    .mapToLong(Part::lastTime)
                                                    .max()
                                                    .orElseThrow())),
                                    List.of(),
                                    () -> {
                                        throw new IllegalStateException("Only statements that found rows are held");
                                    }));
                        });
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

    private static final class Overtaken extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    /** Whether a DELETE that these statements did not see may have taken one of their rows. */
    private boolean isOvertaken(TableDefinition now, EditLog log, PositionSet rows, Deadline deadline) {
        int seen = parts.stream()
                .mapToInt(part -> now.deleteCountAt(part.basis))
                .min()
                .orElseThrow();
        PositionSet.Builder left = new PositionSet.Builder().addAll(rows);
        for (Deletion other : tools.deletedBetween(now, seen, now.deletions().size() + log.count(), deadline)) {
            if (!other.marksAll()) {
                return true;
            }
            left.removeAll(tools.positionsOf(other, deadline));
        }
        return left.build().count() < rows.count();
    }

    @Override
    public void close() {
        memory.close();
    }
}
