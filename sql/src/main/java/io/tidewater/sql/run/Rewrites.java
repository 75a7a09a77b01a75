package io.tidewater.sql.run;

import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Floors;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.protocol.QueryRequest;
import io.tidewater.core.schema.Column;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.engine.Engine;
import io.tidewater.spi.lake.EditStore;
import io.tidewater.spi.lake.TableEdits;
import io.tidewater.spi.node.MemoryPool;
import io.tidewater.spi.node.RequestMemory;
import io.tidewater.spi.sql.Access;
import io.tidewater.spi.sql.AuditLog;
import io.tidewater.spi.sql.SqlDialect;
import io.tidewater.spi.stage.HeldKeys;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.sql.bulk.ConvertedRows;
import io.tidewater.sql.plan.ClosedCondition;
import io.tidewater.sql.plan.ParsedSelect;
import io.tidewater.sql.statement.ParsedCommand;
import io.tidewater.sql.statement.SqlTokenizer;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Parser;
import io.tidewater.sql.tree.Query;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Carries out UPDATE and REPLACE WHERE: the edits that read a table at one cut, and add rows in place of some of its own. A row that a new
 * one of its key replaces simply loses. With a version column it must not be marked, since a mark hides its equals. Calls block.
 */
final class Rewrites {
    /** A REPLACE WHERE as two queries, which share its parameters. */
    record Replacing(
            ParsedCommand.Replace command, TableDefinition table, List<Column> columns, Query oldRows, Query newRows) {
        int parameterCount() {
            return Math.max(ParsedSelect.parameterCountOf(oldRows), ParsedSelect.parameterCountOf(newRows));
        }
    }

    /**
     * A REPLACE WHERE that knows all its tables, and has read nothing yet.
     *
     * @param at the cuts of its new rows' query
     * @param requireSameNames fails if a name no longer means what it did to the condition
     */
    record Bound(Replacing replace, Deletes.Begun begun, List<Token> at, Runnable requireSameNames) {}

    private final Parser parser;
    private final NameResolver names;
    private final Selects selects;
    private final Inserts inserts;
    private final Deletes deletes;
    private final Edits edits;
    private final QueryReaders readers;
    private final Engine engine;
    private final MemoryPool pool;

    Rewrites(
            Parser parser,
            NameResolver names,
            Selects selects,
            Inserts inserts,
            Ddl ddl,
            QueryReaders readers,
            Engine engine,
            MemoryPool pool) {
        this.parser = parser;
        this.names = names;
        this.selects = selects;
        this.inserts = inserts;
        this.deletes = ddl.deletes();
        this.edits = ddl.edits();
        this.readers = readers;
        this.engine = engine;
        this.pool = pool;
    }

    Deletes.Done run(ParsedCommand.Rewrite command, RunningQuery query) {
        Proposals.withoutEffect(
                () -> {
                    Deletes.requireLatest(command.words(), query.request());
                    // A retry's table may have another name by now.
                    return query.request().sequence() == null
                            ? target(command, query.access(), query.deadline())
                            : command;
                },
                query);
        List<Deletes.Done> done = new ArrayList<>();
        AuditLog.run(
                query.access(),
                command.words() + " in " + command.table(),
                () -> done.add(edits.run(
                        command.table(), Access.Right.DELETE, EditTurn.Queues.BOTH, null, query, (table, turn) -> {
                            query.access().require(Access.Right.WRITE, table);
                            return switch (command) {
                                case ParsedCommand.Update update ->
                                    update(sourceOf(update, table, query.sql(), query.deadline()), turn, query);
                                case ParsedCommand.Replace replace ->
                                    replace(partsOf(replace, table, query.sql(), query.deadline()), turn, query);
                            };
                        })));
        return done.getFirst();
    }

    /** The caller needs the rights to write and to delete. */
    TableDefinition target(ParsedCommand.Rewrite command, Access access, Deadline deadline) {
        if (!edits.areOn()) {
            throw new TidewaterException(ErrorCode.INVALID_REQUEST, command.words() + " needs feature level 7");
        }
        TableDefinition table = names.require(command.table(), access, Access.Right.WRITE, deadline)
                .require(ParsedCommand.ObjectKind.TABLE)
                .table();
        access.require(Access.Right.DELETE, table);
        if (command instanceof ParsedCommand.Update) {
            UpdateSource.requireKey(table);
        }
        return table;
    }

    UpdateSource sourceOf(ParsedCommand.Update update, TableDefinition table, String sql, Deadline deadline) {
        return UpdateSource.of(
                update, parser.parseRespelled(sql, update.select(), deadline), SqlDialect.of(sql), table);
    }

    Query oldRowsOf(ParsedCommand.Delete delete, String sql, Deadline deadline) {
        return parser.parse(sql, delete.start(), deadline);
    }

    Replacing partsOf(ParsedCommand.Replace replace, TableDefinition table, String sql, Deadline deadline) {
        Query oldRows = parser.parseRespelled(sql, replace.oldRows(), deadline);
        Query newRows = parser.parse(sql, replace.insert().start(), deadline);
        // Each query counts its own from 1.
        int earlier = SqlDialect.of(sql) == SqlDialect.DUCKDB
                        && SqlTokenizer.countQuestionMarks(
                                        sql.substring(replace.insert().start()))
                                > 0
                ? ParsedSelect.parameterCountOf(oldRows)
                : 0;
        return new Replacing(
                replace,
                table,
                Inserts.columns(replace.insert(), table),
                oldRows,
                earlier == 0
                        ? newRows
                        : newRows.rewriteExpressions(node -> node instanceof Expr.Parameter(int number) && number > 0
                                ? new Expr.Parameter(number + earlier)
                                : node));
    }

    private Optional<EditDraft> update(UpdateSource update, EditTurn turn, RunningQuery query) {
        TableDefinition table = update.table();
        List<Column> columns = table.schema().columns();
        return deletes.asPartOf(query, List.of(), part -> {
            Inserts.Source source = inserts.plan(update.selecting(columns), 0, table, columns, part);
            StatementSnapshot snapshot = source.planned().snapshot();
            if (!isCurrent(snapshot.cut(table.id()), table, turn, query)) {
                return Optional.empty();
            }
            List<TableEdits.AddedFile> files = write(source, table, turn, part, query);
            // A long wait for its place has moved the cut on.
            Cut cut = snapshot.cut(table.id());
            if (!isCurrent(cut, table, turn, query)) {
                return Optional.empty();
            }
            check(update, NewRows.inFiles(table, files, readers, engine, part), cut);
            Token read = snapshot.token();
            return draftOf(
                    Edits.Found.adding(Deletes.rowsOf(cut, read), files, deletes.tokenOf(cut, query)), table, query);
        });
    }

    private static Optional<EditDraft> draftOf(Edits.Found found, TableDefinition table, RunningQuery query) {
        return Optional.of(EditDraft.of(EditReading.ofAll(table, query.tables(), found.basis()), found.basis(), found));
    }

    static void check(UpdateSource update, NewRows rows, Cut cut) {
        if (update.isJoined()) {
            rows.requireOneOfEachKey();
        }
        if (update.setsVersion()) {
            rows.requireWinners(cut);
        }
    }

    private Optional<EditDraft> replace(Replacing replace, EditTurn turn, RunningQuery query) {
        TableDefinition table = replace.table;
        Bound bound = bind(replace, List.of(), query);
        Deletes.Begun begun = bound.begun;
        if (!isCurrent(begun.cut(), table, turn, query)) {
            return Optional.empty();
        }
        ClosedCondition condition = begun.plan().closed();
        List<TableEdits.AddedFile> files = readNewRows(bound, query, (source, part) -> {
            List<TableEdits.AddedFile> written = write(source, table, turn, part, query);
            check(NewRows.inFiles(table, written, readers, engine, part), condition, begun.cut());
            return written;
        });
        Cut basis = Deletes.rowsOf(begun);
        Edits.Found adding = Edits.Found.adding(
                basis, files, deletes.doneWithoutRows(begun, query).token());
        if (files.isEmpty() || !HeldKeys.canLoseToEarlierRows(table)) {
            Deletes.Examined old = deletes.examine(begun, query);
            return draftOf(adding.removing(old.rows(), () -> List.of(Edits.removalOf(old, basis, turn))), table, query);
        }
        FoundRows unreplaced =
                new FoundRows(table, Floors.NONE, FoundRows.MAX_BYTES, deletes.claimForPositions(query)::resize);
        addUnreplaced(begun, NewRows.inFiles(table, files, readers, engine, query), unreplaced, query);
        return draftOf(adding.removing(unreplaced.count(), () -> List.of(turn.store(unreplaced))), table, query);
    }

    static void check(NewRows rows, ClosedCondition condition, Cut cut) {
        rows.requireWithin(condition);
        rows.requireOneOfEachKey();
        rows.requireWinners(cut);
    }

    /** Adds the old rows whose key no new one has. */
    void addUnreplaced(Deletes.Begun begun, NewRows rows, FoundRows found, RunningQuery query) {
        deletes.forEachFound(begun, rows.keyColumns(), query, old -> {
            try (BatchStream others = rows.withOtherKeys(old)) {
                found.addAll(others);
            }
        });
    }

    /**
     * The new rows are read at the old rows' cuts. Otherwise a row that is written between the two could be copied and stay, or go uncopied.
     *
     * @param at the cut to read at, or none for a fresh one
     */
    Bound bind(Replacing replace, List<Token> at, RunningQuery query) {
        Runnable requireSameNames = edits.judge().watchNames();
        return query.listing().gather(() -> {
            Deletes.Begun begun = begin(replace.table, replace.oldRows, replace.parameterCount(), at, query);
            Set<Long> shared = begun.at().cuts().stream().map(Cut::tableId).collect(Collectors.toSet());
            Token all = deletes.asPartOf(
                    query,
                    at,
                    part -> planNewRows(replace, part).planned().snapshot().token());
            List<Cut> others = all.cuts().stream()
                    .filter(cut -> !shared.contains(cut.tableId()))
                    .toList();
            return new Bound(
                    replace,
                    begun,
                    others.isEmpty() ? List.of(begun.at()) : List.of(begun.at(), Token.of(others)),
                    requireSameNames);
        });
    }

    /** For the query of some rows, as a DELETE has it, that is a part of a statement with so many parameters. */
    Deletes.Begun begin(TableDefinition table, Query oldRows, int parameterCount, List<Token> at, RunningQuery query) {
        return deletes.begin(
                new ParsedCommand.Delete(table.name(), 0, false),
                table,
                ParsedSelect.ofPart(oldRows, SqlDialect.of(query.sql()), parameterCount),
                at,
                query);
    }

    <T> T readNewRows(Bound bound, RunningQuery query, BiFunction<Inserts.Source, RunningQuery, T> reader) {
        return deletes.asPartOf(query, bound.at, part -> {
            Inserts.Source source = planNewRows(bound.replace, part);
            bound.requireSameNames.run();
            return reader.apply(source, part);
        });
    }

    private Inserts.Source planNewRows(Replacing replace, RunningQuery part) {
        return inserts.plan(replace.newRows, replace.parameterCount(), replace.table, replace.columns, part);
    }

    /** Whether the cut has the edits that the turn follows, and the table's columns. If not, the rest of the attempt would be wasted. */
    private boolean isCurrent(Cut cut, TableDefinition table, EditTurn turn, RunningQuery query) {
        return cut.edits() == turn.log().count() && edits.judge().hasColumns(table, cut, query.deadline());
    }

    private List<TableEdits.AddedFile> write(
            Inserts.Source source, TableDefinition table, EditTurn turn, RunningQuery part, RunningQuery whole) {
        whole.addTables(part.tables());
        SpreadWrite spread = new SpreadWrite(SpreadWrite.ONE_FILE_BYTES);
        ConvertedRows rows = source.start(spread);
        RequestMemory memory = part.holdMemory(pool);
        long[] bytes = {0};
        Supplier<@Nullable ColumnBatch> counted = () -> {
            ColumnBatch batch = rows.next();
            bytes[0] += batch == null ? 0 : batch.sizeBytes();
            memory.growTo(Math.min(bytes[0], EditStore.RowFiles.BUFFER_BYTES));
            return batch;
        };
        return edits.streamed(_ -> counted, spread, whole).write(table, turn);
    }

    List<ResultColumn> describeParameters(
            ParsedCommand.Rewrite command, QueryRequest request, Access access, Deadline deadline) {
        TableDefinition table = target(command, access, deadline);
        if (command instanceof ParsedCommand.Update update) {
            List<Column> columns = table.schema().columns();
            return inserts.describeParameters(
                    sourceOf(update, table, request.sql(), deadline).selecting(columns),
                    columns,
                    request,
                    access,
                    deadline);
        }
        Replacing replace = partsOf((ParsedCommand.Replace) command, table, request.sql(), deadline);
        List<ResultColumn> ofOld = selects.binder()
                .describeSource(
                        new ParsedSelect(replace.oldRows, SqlDialect.of(request.sql())), request, access, deadline)
                .parameters();
        List<ResultColumn> ofNew =
                inserts.describeParameters(replace.newRows, replace.columns, request, access, deadline);
        return IntStream.range(0, Math.max(ofOld.size(), ofNew.size()))
                .mapToObj(index -> index >= ofNew.size()
                                || (index < ofOld.size()
                                        && !ofOld.get(index).sqlType().equals(ResultColumn.UNKNOWN_TYPE))
                        ? ofOld.get(index)
                        : ofNew.get(index))
                .toList();
    }

    /** The statement's queries, each with the types that its columns are stored as. */
    List<Selects.Typed> sourcesOf(ParsedCommand.Rewrite command, String sql, Access access, Deadline deadline) {
        TableDefinition table = target(command, access, deadline);
        SqlDialect dialect = SqlDialect.of(sql);
        if (command instanceof ParsedCommand.Update update) {
            List<Column> columns = table.schema().columns();
            return List.of(Inserts.sourceOf(
                    sourceOf(update, table, sql, deadline).selecting(columns), dialect, columns, List.of(), 0));
        }
        Replacing replace = partsOf((ParsedCommand.Replace) command, table, sql, deadline);
        return List.of(
                new Selects.Typed(ParsedSelect.ofPart(replace.oldRows, dialect, replace.parameterCount()), List.of()),
                Inserts.sourceOf(replace.newRows, dialect, replace.columns, List.of(), replace.parameterCount()));
    }
}
