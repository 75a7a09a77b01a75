package io.tidewater.sql.run;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Outcome;
import io.tidewater.core.Problem;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.protocol.QueryPage;
import io.tidewater.core.protocol.QueryRequest;
import io.tidewater.core.protocol.WriteAck;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.scan.QueryWait;
import io.tidewater.scan.ReadAdmission;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.engine.Engine;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.node.MemoryShare;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.node.RequestMemory;
import io.tidewater.spi.node.Setting;
import io.tidewater.spi.sql.Access;
import io.tidewater.spi.sql.MetType;
import io.tidewater.spi.sql.RowWriter;
import io.tidewater.spi.sql.SqlResult;
import io.tidewater.spi.sql.SqlService;
import io.tidewater.spi.sql.SystemTable;
import io.tidewater.spi.sql.Untyped;
import io.tidewater.spi.table.Edit;
import io.tidewater.spi.table.Erasures;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.sql.bulk.BulkServices;
import io.tidewater.sql.bulk.Imports;
import io.tidewater.sql.plan.ViewCompiler;
import io.tidewater.sql.statement.CommandParser;
import io.tidewater.sql.statement.ParsedCommand;
import io.tidewater.sql.tree.Parser;
import io.tidewater.sql.tree.SqlErrors;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Runs each kind of statement, with this node as its coordinator. */
public final class Coordinator implements SqlService, AutoCloseable {
    public static final List<Setting<?>> SETTINGS = Stream.concat(
                    QueryAdmission.SETTINGS.stream(),
                    Stream.of(Ddl.UNDROP_TIME, Selects.SMALL_TABLE_ROWS, Imports.STEP_TIME))
            .toList();

    private static final int MAX_SQL_CHARS = 1 << 20;
    private static final long RESUME_RETRY_MILLIS = 20;

    private static final List<ResultColumn> PLAN_COLUMNS = List.of(text("plan"));
    private static final List<ResultColumn> EDIT_COLUMNS =
            List.of(ResultColumn.of("rows", ColumnType.BIGINT), text("token"));
    private static final List<ResultColumn> STATEMENT_COLUMNS = List.of(text("statement"));
    private static final List<ResultColumn> TARGET_COLUMNS =
            List.of(text("name"), ResultColumn.of("table_id", ColumnType.BIGINT));
    private static final List<ResultColumn> TABLE_COLUMNS = List.of(text("name"), text("kind"));
    private static final List<ResultColumn> DESCRIPTION_COLUMNS =
            List.of(text("column_name"), text("column_type"), ResultColumn.of("nullable", ColumnType.BOOLEAN));

    private final Engine engine;
    private final Cluster cluster;
    private final NameResolver names;
    private final QueryLog log;
    private final CatalogTables catalogTables;
    private final SystemTables systemTables;
    private final Selects selects;
    private final Inserts inserts;
    private final SmallInserts smallInserts;
    private final LargeInserts largeInserts;
    private final Ddl ddl;
    private final Rewrites rewrites;
    private final TransactionEdits.Services holding;
    private final CreateTableAs.Services creating;
    private final Copies copies;
    private final ShowCreate showCreate;
    private final PausePlaces pauses;

    public Coordinator(
            NodeContext node,
            Engine engine,
            Cluster cluster,
            QueryReaders readers,
            RowWriter writer,
            List<SystemTable> otherSystemTables,
            BulkServices bulk) {
        this.engine = engine;
        this.cluster = cluster;
        pauses = new PausePlaces(node.memory(), node.bytesFor(MemoryShare.PAUSED_STATEMENTS));
        Parser parser = new Parser(engine);
        ViewCompiler views = new ViewCompiler(engine);
        names = new NameResolver(cluster);
        log = new QueryLog(node, cluster);
        catalogTables = new CatalogTables(names, views, this::selects);
        systemTables = new SystemTables(Stream.concat(
                        otherSystemTables.stream(),
                        Stream.of(
                                log.table(),
                                catalogTables.tables(),
                                catalogTables.droppedTables(),
                                catalogTables.columns()))
                .toList());
        selects = new Selects(node, cluster, engine, readers, names, views, systemTables);
        inserts = new Inserts(names, parser, selects, writer, node.memory());
        showCreate = new ShowCreate(names, parser, views, selects);
        ddl = new Ddl(cluster, readers, names, parser, views, selects, log, engine, node.settings());
        smallInserts = new SmallInserts(cluster, inserts, ddl, engine);
        largeInserts = new LargeInserts(inserts, ddl);
        copies = new Copies(
                bulk, () -> Objects.requireNonNull(readers.splits()).nodes(), readers.cuts(), ddl.edits(), selects);
        rewrites = new Rewrites(parser, names, selects, inserts, ddl, readers, engine, node.memory());
        holding = new TransactionEdits.Services(
                this::asQuery, this::parse, names, inserts, rewrites, ddl.edits(), ddl.deletes(), readers, engine);
        creating = new CreateTableAs.Services(
                node.runId(), cluster, readers.catalog(), ddl, selects, node.memory(), readers.cuts());
    }

    @Override
    public SqlResult execute(QueryRequest request, Access access, CompletableFuture<?> cancel) {
        RunningQuery admitted = Deadline.awaitWithoutLimit(
                selects.admission().enter(request, access, () -> begin(request, access, cancel)));
        return guarded(admitted, query -> run(parse(request.sql()), query));
    }

    @Override
    public <T> CompletableFuture<T> submit(
            QueryRequest request,
            Access access,
            RequestMemory memory,
            CompletableFuture<?> abandoned,
            Executor threads,
            Function<SqlResult, T> reader) {
        return selects.admission()
                .enter(request, access, () -> log.begin(request, access))
                .thenCompose(query -> {
                    query.setRequestMemory(memory);
                    CompletableFuture<T> answer = new CompletableFuture<>();
                    try {
                        threads.execute(new Submitted<>(query, abandoned, threads, reader, answer));
                    } catch (RuntimeException refused) {
                        query.end(TidewaterException.from(refused));
                        throw refused;
                    }
                    return answer;
                });
    }

    /** A statement that is run again after each of its pauses. */
    private final class Submitted<T> implements Runnable {
        private final RunningQuery query;
        private final CompletableFuture<?> abandoned;
        private final Executor threads;
        private final Function<SqlResult, T> reader;
        private final CompletableFuture<T> answer;
        private boolean writes;

        Submitted(
                RunningQuery query,
                CompletableFuture<?> abandoned,
                Executor threads,
                Function<SqlResult, T> reader,
                CompletableFuture<T> answer) {
            this.query = query;
            this.abandoned = abandoned;
            this.threads = threads;
            this.reader = reader;
            this.answer = answer;
        }

        @Override
        public void run() {
            try {
                answer.complete(reader.apply(guarded(query, _ -> {
                    ParsedCommand command = query.once(ParsedCommand.class, this::begin);
                    writes = command instanceof ParsedCommand.Insert;
                    if ((writes && query.request().sequence() == null) || command instanceof ParsedCommand.Select) {
                        query.allowPauses(pauses);
                    }
                    return Coordinator.this.run(command, query);
                })));
            } catch (StatementPaused paused) {
                paused.until.thenRun(this::resume);
            } catch (Throwable e) {
                answer.completeExceptionally(e);
            }
        }

        private ParsedCommand begin() {
            ParsedCommand command = parse(query.sql());
            if (command instanceof ParsedCommand.Select || command instanceof ParsedCommand.Explain) {
                abandoned.thenRun(query::cancel);
            }
            return command;
        }

        /** Many can wake at once. They have been let in, so they wait for a thread. */
        private void resume() {
            try {
                threads.execute(this);
            } catch (RuntimeException refused) {
                TidewaterException ended = query.failure();
                if (ended == null) {
                    CompletableFuture.delayedExecutor(RESUME_RETRY_MILLIS, TimeUnit.MILLISECONDS)
                            .execute(this::resume);
                } else {
                    answer.completeExceptionally(
                            writes
                                    ? ended.problem()
                                            .withOutcome(Outcome.UNKNOWN)
                                            .toException()
                                    : ended);
                }
            }
        }
    }

    @Override
    public HeldEdits holdEdits() {
        return new TransactionEdits(holding);
    }

    @Override
    public Insertion evaluate(QueryRequest request, Access access, CompletableFuture<?> cancel) {
        return asQuery(request, access, cancel, query -> {
            if (!(parse(request.sql()) instanceof ParsedCommand.Insert insert)) {
                throw SqlErrors.invalid("Expected an INSERT");
            }
            SmallInserts.Reading reading = smallInserts.evaluate(insert, query);
            Inserts.Rows rows = reading.rows();
            query.addRows(rows.batch().rowCount());
            query.end(null);
            return new Insertion(rows.table(), rows.batch(), rows.cut(), reading.copied());
        });
    }

    @Override
    public Optional<WriteAck> writeCopies(
            TableDefinition table,
            ColumnBatch rows,
            Copied copied,
            QueryRequest commit,
            Access access,
            CompletableFuture<?> cancel) {
        return asQuery(commit, access, cancel, query -> {
            query.noteChange();
            Optional<WriteAck> ack = smallInserts.commit(table, rows, copied, query);
            query.addRows(ack.isPresent() ? rows.rowCount() : 0);
            query.end(ack.isPresent() ? null : Edits.overtaken());
            return ack;
        });
    }

    private <T> T asQuery(
            QueryRequest request, Access access, CompletableFuture<?> cancel, Function<RunningQuery, T> work) {
        return guarded(begin(request, access, cancel), work);
    }

    private RunningQuery begin(QueryRequest request, Access access, CompletableFuture<?> cancel) {
        RunningQuery query = log.begin(request, access);
        cancel.thenRun(query::cancel);
        return query;
    }

    private static <T> T guarded(RunningQuery query, Function<RunningQuery, T> work) {
        try {
            return work.apply(query);
        } catch (StatementPaused paused) {
            throw paused;
        } catch (RuntimeException | StackOverflowError e) {
            TidewaterException failure = toError(e, query.sql());
            query.end(failure);
            // A write's own error says what became of its rows.
            Outcome outcome = failure.problem().outcome();
            if (outcome == Outcome.NOT_WRITTEN) {
                // Clients may send it again, so a statement that was cancelled must say that.
                throw new TidewaterException(query.reasonOr(failure).problem().withOutcome(outcome), failure);
            }
            throw outcome == null ? query.reasonOr(failure) : query.blameless(failure);
        }
    }

    @Override
    public Description describe(QueryRequest request, Access access) {
        String sql = request.sql();
        Deadline deadline = Deadline.afterMillis(request.timeoutMillis());
        try {
            return switch (parse(sql)) {
                case ParsedCommand.Select(int start) -> describe(request, start, access, deadline);
                case ParsedCommand.Explain explain ->
                    new Description(
                            describe(request, explain.start(), access, deadline).parameters(), PLAN_COLUMNS);
                case ParsedCommand.Insert insert ->
                    new Description(inserts.describeParameters(insert, request, access, deadline), List.of());
                case ParsedCommand.CreateTableAs create ->
                    new Description(
                            describe(request, create.start(), access, deadline).parameters(), List.of());
                case ParsedCommand.Delete delete ->
                    new Description(
                            describe(request, delete.start(), access, deadline).parameters(), List.of());
                case ParsedCommand.Rewrite rewrite ->
                    new Description(rewrites.describeParameters(rewrite, request, access, deadline), List.of());
                case ParsedCommand.ShowCreate _, ParsedCommand.ShowCreateAll _ ->
                    new Description(List.of(), STATEMENT_COLUMNS);
                case ParsedCommand.CopyFrom _ -> new Description(List.of(), List.of());
                case ParsedCommand.CopyTo copy ->
                    new Description(
                            describe(
                                            request.withStatement(copy.select(), request.params()),
                                            copy.start(),
                                            access,
                                            deadline)
                                    .parameters(),
                            List.of());
                case ParsedCommand.ShowTarget _ -> new Description(List.of(), TARGET_COLUMNS);
                case ParsedCommand.ShowTables _ -> new Description(List.of(), TABLE_COLUMNS);
                case ParsedCommand.DescribeTable _, ParsedCommand.DescribeSelect _ ->
                    new Description(List.of(), DESCRIPTION_COLUMNS);
                case ParsedCommand.Definition _, ParsedCommand.CancelQuery _ -> new Description(List.of(), List.of());
            };
        } catch (RuntimeException | StackOverflowError e) {
            throw toError(e, sql);
        }
    }

    @Override
    public Optional<List<MetType>> findTypes(QueryRequest request, List<Untyped> untyped, Access access) {
        String sql = request.sql();
        Deadline deadline = Deadline.afterMillis(request.timeoutMillis());
        try {
            List<Optional<List<MetType>>> found = sourcesOf(sql, access, deadline).stream()
                    .map(source -> selects.binder().findTypes(source, request, untyped, access, deadline))
                    .toList();
            return found.isEmpty() || found.contains(Optional.empty())
                    ? Optional.empty()
                    : Optional.of(found.stream()
                            .flatMap(types -> types.orElseThrow().stream())
                            .toList());
        } catch (RuntimeException | StackOverflowError e) {
            TidewaterException failure = toError(e, sql);
            // A plan is larger than its statement, which may still run.
            if (failure.code() != ErrorCode.TOO_LARGE) {
                throw failure;
            }
            return Optional.empty();
        }
    }

    /** Empty if the statement has no SELECT, or does not parse. */
    private List<Selects.Typed> sourcesOf(String sql, Access access, Deadline deadline) {
        IntFunction<Selects.Typed> shown = start -> new Selects.Typed(selects.parse(sql, start, deadline), List.of());
        try {
            ParsedCommand command = parse(sql);
            if (command instanceof ParsedCommand.Rewrite rewrite) {
                return rewrites.sourcesOf(rewrite, sql, access, deadline);
            }
            return Stream.ofNullable(
                            switch (command) {
                                case ParsedCommand.Select(int start) -> shown.apply(start);
                                case ParsedCommand.DescribeSelect(int start) -> shown.apply(start);
                                case ParsedCommand.Explain explain -> shown.apply(explain.start());
                                case ParsedCommand.Delete delete -> shown.apply(delete.start());
                                case ParsedCommand.CreateTableAs create -> shown.apply(create.start());
                                case ParsedCommand.CopyTo copy ->
                                    new Selects.Typed(selects.parse(copy.select(), copy.start(), deadline), List.of());
                                case ParsedCommand.CreateView view -> shown.apply(view.start());
                                case ParsedCommand.Insert insert -> inserts.sourceOf(insert, sql, access, deadline);
                                default -> null;
                            })
                    .toList();
        } catch (TidewaterException e) {
            if (e.code() != ErrorCode.INVALID_SQL) {
                throw e;
            }
            return List.of();
        }
    }

    /** The IDs of this node's running statements that have seen a definition which passes the test. */
    public List<String> statementsOn(Predicate<TableDefinition> test) {
        return log.runningOn(test);
    }

    /** Drops the recent statements whose text or error could hold a value of this table. */
    public void forgetStatements(long tableId) {
        log.forget(tableId);
    }

    /** The table's present positions, as the fence of an ERASE that is in force on every node. */
    public CompletableFuture<Erasures.Fence> fenceAfter(long tableId, int erasure, Deadline deadline) {
        return ddl.fenceAfter(tableId, erasure, deadline);
    }

    /** {@code system.queries}. */
    public SystemTable queries() {
        return log.table();
    }

    @Override
    public void close() {
        copies.close();
        selects.planCache().close();
        log.close();
    }

    /** All ways of answering reads on this node share it. */
    public ReadAdmission readAdmission() {
        return selects.admission().reads();
    }

    QueryLog log() {
        return log;
    }

    PlanCache planCache() {
        return selects.planCache();
    }

    private Selects selects() {
        return selects;
    }

    private Description describe(QueryRequest request, int start, Access access, Deadline deadline) {
        Engine.Description found =
                selects.binder().describe(selects.parse(request.sql(), start, deadline), request, access, deadline);
        return new Description(found.parameters(), found.columns());
    }

    private SqlResult run(ParsedCommand command, RunningQuery query) {
        if (query.request().sequence() != null
                && !ddl.isEdit(command)
                && !(command instanceof ParsedCommand.CopyFrom)) {
            throw Problem.of(ErrorCode.INVALID_REQUEST, ParsedCommand.Editing.ONLY_THESE)
                    .withOutcome(Outcome.NOT_WRITTEN)
                    .toException();
        }
        if (command instanceof ParsedCommand.Editing
                || command instanceof ParsedCommand.CreateTableAs
                || command instanceof ParsedCommand.CopyTo
                || command instanceof ParsedCommand.Definition) {
            query.noteChange();
        }
        return switch (command) {
            case ParsedCommand.Select(int start) -> {
                query.beginStep(QueryWait.Cause.PLANNING);
                query.allowSealing();
                Selects.Planned select = selects.planShared(start, query);
                BatchStream rows = select.start();
                yield new StatementResult(
                        "SELECT",
                        // A cut counts the rows of its tables.
                        query.isSealed()
                                ? head(select.plan().columns())
                                : head(select.plan().columns(), select.snapshot()),
                        select.snapshot().token(),
                        rows,
                        query,
                        () -> new FileRowSpool(engine));
            }
            case ParsedCommand.Explain explain -> explain(explain, query);
            case ParsedCommand.Insert insert ->
                largeInserts
                        .run(insert, query)
                        .map(edit -> edited("INSERT", edit, query))
                        .orElseGet(() -> done("INSERT", smallInserts.run(insert, query), query));
            case ParsedCommand.Rewrite rewrite ->
                edited(
                        rewrite instanceof ParsedCommand.Update ? "UPDATE" : "INSERT",
                        rewrites.run(rewrite, query),
                        query);
            case ParsedCommand.Delete delete -> {
                Deletes.Done deleted = ddl.delete(delete, query);
                query.addRows(deleted.rows());
                yield edited(delete.tag(), deleted, query);
            }
            case ParsedCommand.CreateTableAs create ->
                new CreateTableAs(creating, create, query)
                        .run()
                        .map(edit -> edited("CREATE TABLE AS", edit, query))
                        .orElseGet(() -> done("CREATE TABLE", head(List.of()), query));
            case ParsedCommand.CopyFrom copy ->
                copy.isIncremental()
                        ? copies.fromIncrementally(copy, query)
                        : edited("COPY", copies.from(copy, query), query);
            case ParsedCommand.CopyTo copy -> copies.to(copy, query);
            case ParsedCommand.Definition definition -> {
                query.beforeSendingChange();
                ddl.run(definition, query);
                yield done(definition.tag(), head(List.of()), query);
            }
            case ParsedCommand.CancelQuery(String queryId) -> {
                log.cancel(queryId, query);
                yield done("CANCEL", head(List.of()), query);
            }
            case ParsedCommand.ShowTables _ ->
                listing(
                        "SHOW",
                        head(TABLE_COLUMNS),
                        names.all(query.access()).stream()
                                .map(entry -> List.of(entry.name(), CatalogTables.kindOf(entry))),
                        query);
            case ParsedCommand.ShowTarget(String name, boolean isNew)
            when isNew -> listing("SHOW", head(TARGET_COLUMNS), Stream.of(List.of(name, 0L)), query);
            case ParsedCommand.ShowTarget(String name, boolean _) -> {
                TableDefinition table = names.requireChangeable(name, query.access(), query.deadline());
                yield listing("SHOW", head(TARGET_COLUMNS), Stream.of(List.of(table.name(), table.id())), query);
            }
            case ParsedCommand.ShowCreate show ->
                listing("SHOW", head(STATEMENT_COLUMNS), Stream.of(List.of(showCreate.statement(show, query))), query);
            case ParsedCommand.ShowCreateAll _ ->
                listing(
                        "SHOW",
                        head(STATEMENT_COLUMNS),
                        showCreate.all(query).stream().map(List::of),
                        query);
            case ParsedCommand.DescribeTable(List<String> path) -> description(describeTable(path, query), query);
            case ParsedCommand.DescribeSelect(int start) ->
                description(
                        CatalogTables.describe(describe(query.request(), start, query.access(), query.deadline())
                                .columns()),
                        query);
        };
    }

    /** Its cut is that of the tables which it has copied from, as a small INSERT's is, or else its token. */
    private static SqlResult edited(String tag, Deletes.Done done, RunningQuery query) {
        query.end(null);
        Edit.Source source = query.source();
        Token cut = source.cut().cuts().isEmpty() ? done.token() : source.cut();
        return new FinishedResult(
                tag,
                new QueryPage.Head(EDIT_COLUMNS, cut, source.behind(), null),
                new ValuesStream(
                        EDIT_COLUMNS,
                        Stream.of(List.of(done.rows(), done.token().toString()))));
    }

    private SqlResult explain(ParsedCommand.Explain explain, RunningQuery query) {
        Selects.Planned select = selects.plan(selects.parse(query.sql(), explain.start(), query.deadline()), query);
        List<String> totals = new ArrayList<>();
        if (explain.analyze()) {
            long plannedMicros = query.elapsedMicros();
            long count = 0;
            BatchStream rows = select.start();
            for (ColumnBatch batch = rows.next(); batch != null; batch = rows.next()) {
                count += batch.rowCount();
            }
            totals.add("Result: %s rows in %s, of which cuts and planning took %s"
                    .formatted(count, Explanation.millis(query.elapsedMicros()), Explanation.millis(plannedMicros)));
        }
        Stream<String> lines = Stream.concat(Explanation.of(select).stream(), totals.stream());
        return listing("EXPLAIN", head(PLAN_COLUMNS, select.snapshot()), lines.map(List::of), query);
    }

    private List<CatalogTables.Described> describeTable(List<String> path, RunningQuery query) {
        if (SystemTables.isNamedBy(path)) {
            return CatalogTables.describe(systemTables.source(path.getLast()).columns());
        }
        String name = CommandParser.tableName(path);
        NameResolver.Entry entry = names.findKnown(name)
                .filter(view -> names.isSealed(view, query.access()))
                .orElseGet(() -> names.require(name, query.access(), Access.Right.READ, query.deadline()));
        return catalogTables.describe(entry, query.access(), query.deadline());
    }

    private static SqlResult description(List<CatalogTables.Described> columns, RunningQuery query) {
        return listing(
                "DESCRIBE",
                head(DESCRIPTION_COLUMNS),
                columns.stream().map(column -> List.of(column.name(), column.type(), column.nullable())),
                query);
    }

    private static SqlResult listing(
            String command, QueryPage.Head head, Stream<? extends List<?>> rows, RunningQuery query) {
        return new StatementResult(
                command, head, head.cut(), new ValuesStream(head.columns(), rows), query, () -> null);
    }

    private static SqlResult done(String command, QueryPage.Head head, RunningQuery query) {
        query.end(null);
        return listing(command, head, Stream.empty(), query);
    }

    private static QueryPage.Head head(List<ResultColumn> columns) {
        return new QueryPage.Head(columns, Token.of(List.of()), List.of(), null);
    }

    private static QueryPage.Head head(List<ResultColumn> columns, StatementSnapshot snapshot) {
        return new QueryPage.Head(columns, snapshot.token(), snapshot.behind(), null);
    }

    private ParsedCommand parse(String sql) {
        if (sql.length() > MAX_SQL_CHARS) {
            throw new TidewaterException(
                    ErrorCode.TOO_LARGE,
                    "A statement can have at most %s characters; send many rows as a write".formatted(MAX_SQL_CHARS));
        }
        return CommandParser.parse(sql, cluster.featureLevel());
    }

    private static TidewaterException toError(Throwable failure, String sql) {
        return failure instanceof StackOverflowError
                ? SqlErrors.tooDeep()
                : ErrorPositions.relocate(TidewaterException.from(failure), sql);
    }

    private static ResultColumn text(String name) {
        return ResultColumn.of(name, ColumnType.TEXT);
    }
}
