package io.tidewater.sql.run;

import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Floors;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.scan.QueryWait;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.engine.Engine;
import io.tidewater.scan.engine.EngineStatement;
import io.tidewater.scan.engine.Input;
import io.tidewater.scan.engine.QueryErrors;
import io.tidewater.scan.split.Splits;
import io.tidewater.scan.split.SpreadRows;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.node.HeapBudget;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.node.Setting;
import io.tidewater.spi.sql.Access;
import io.tidewater.spi.sql.SqlDialect;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.task.Threads;
import io.tidewater.sql.direct.BoundSteps;
import io.tidewater.sql.direct.DirectStream;
import io.tidewater.sql.plan.Arguments;
import io.tidewater.sql.plan.Barriers;
import io.tidewater.sql.plan.DeletePlan;
import io.tidewater.sql.plan.Literals;
import io.tidewater.sql.plan.ParsedSelect;
import io.tidewater.sql.plan.PlainSelect;
import io.tidewater.sql.plan.PlainViewChanges;
import io.tidewater.sql.plan.Plan;
import io.tidewater.sql.plan.Planner;
import io.tidewater.sql.plan.Read;
import io.tidewater.sql.plan.SecondPlan;
import io.tidewater.sql.plan.Source;
import io.tidewater.sql.plan.TextParameters;
import io.tidewater.sql.plan.ViewCompiler;
import io.tidewater.sql.resolve.DeadLists;
import io.tidewater.sql.resolve.ExpiredRows;
import io.tidewater.sql.resolve.LiveScans;
import io.tidewater.sql.resolve.LiveSearches;
import io.tidewater.sql.resolve.LiveViews;
import io.tidewater.sql.resolve.ResolveTools;
import io.tidewater.sql.resolve.UnerasedReaders;
import io.tidewater.sql.run.NameResolver.Entry;
import io.tidewater.sql.statement.CommandParser;
import io.tidewater.sql.statement.ParsedCommand;
import io.tidewater.sql.statement.ParsedCommand.ObjectKind;
import io.tidewater.sql.statement.TableDefinitions;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Item;
import io.tidewater.sql.tree.Parser;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.Relation;
import io.tidewater.sql.tree.Select;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Takes a parsed SELECT through names, cuts, planning and admission, to a stream of rows. Any thread may call. */
final class Selects {
    static final Setting<Integer> SMALL_TABLE_ROWS = Setting.count(
            "query.small_table_rows",
            100_000,
            "A table of up to this many rows may be broadcast in a join, and a scan of it counts as a short query");

    /** Where a SELECT's rows are inserted, and the types that its columns are converted to, if it does not cast them itself. */
    record Target(TableDefinition table, List<String> types) {}

    /** A SELECT, and the types that its columns are converted to, if they are. */
    record Typed(ParsedSelect statement, List<String> types) {}

    private final Engine engine;
    private final QueryReaders readers;
    private final NameResolver names;
    private final SystemTables systemTables;
    private final Planner planner;
    private final SelectBinder binder;
    private final PlanCache planCache;
    private final QueryAdmission admission;
    private final long smallRows;

    Selects(
            NodeContext node,
            Cluster cluster,
            Engine engine,
            QueryReaders readers,
            NameResolver names,
            ViewCompiler views,
            SystemTables systemTables) {
        this.engine = engine;
        this.readers = readers;
        this.names = names;
        this.systemTables = systemTables;
        this.planner = new Planner(engine, cluster::featureLevel);
        this.binder = new SelectBinder(readers, names, views, systemTables, planner);
        this.planCache = new PlanCache(cluster, this::planForCache, Threads.platform("short-plan", 1));
        this.admission = new QueryAdmission(node, cluster);
        this.smallRows = node.settings().get(SMALL_TABLE_ROWS);
    }

    /** A SELECT with its cuts and its plan, which has read nothing yet. */
    final class Planned {
        private final ParsedSelect statement;
        private final RunningQuery query;
        private final Arguments arguments;
        private final StatementSnapshot snapshot;
        private final Map<String, Source> sources;
        private final UnerasedReaders unerased;
        private final LiveScans scans;

        private Inputs inputs;
        private Plan plan;

        private Planned(
                ParsedSelect written, List<@Nullable Object> params, RunningQuery query, @Nullable Target target) {
            this(written, params, query, target, Set.of());
        }

        private Planned(
                ParsedSelect written,
                List<@Nullable Object> params,
                RunningQuery query,
                @Nullable Target target,
                Set<Long> withDeleted) {
            this.query = query;
            Deadline deadline = query.deadline();
            ParsedSelect parsed = binder.expandViews(written, query.request(), query.access(), deadline);
            if (!parsed.sealedReferences().isEmpty()) {
                query.seal();
            }
            arguments = new Arguments(params, parsed.parameterCount(), query.now());
            Map<String, Entry> entries = binder.lookUp(parsed, query.access(), deadline);
            List<TableDefinition> tables =
                    entries.values().stream().map(Entry::table).toList();
            if (entries.size() < parsed.references().size()) {
                query.noteSystemTable();
            }
            // They are noted together, since whoever may read all that are noted may see the statement.
            query.addTables(Stream.concat(Stream.ofNullable(target).map(Target::table), tables.stream())
                    .toList());
            SinceCuts.requireChangesAskedFor(query.request(), tables);
            SinceCuts.requireIncremental(
                    query.request(),
                    parsed,
                    () -> binder.signed(
                            binder.sources(
                                    parsed, entries, table -> table.schema().version(), deadline),
                            query.request()));
            query.beginStep(QueryWait.Cause.CUT);
            snapshot = new StatementSnapshot(
                    tables.stream().map(TableDefinition::id).toList(), readers, smallRows, query);
            query.beginStep(QueryWait.Cause.PLANNING);
            sources = binder.signed(
                    binder.sources(
                            parsed, entries, table -> snapshot.cut(table.id()).schemaVersion(), deadline),
                    query.request());
            ParsedSelect settled = planner.settleTexts(
                    parsed, sources, params, arguments, target == null ? List.of() : target.types(), deadline);
            statement = query.isSealed() ? withFiltersBehindBarriers(settled, deadline) : settled;
            // Each must have the cut's DELETEs and ERASEs, and types that are at least as wide as the cut's.
            List<TableDefinition> atCuts = tables.stream()
                    .map(table ->
                            names.withSchema(table, snapshot.cut(table.id()).schemaVersion(), deadline))
                    .toList();
            unerased = readers.unerased(
                    engine, Stream.concat(tables.stream(), atCuts.stream()).toList());
            scans = query.hold(liveScans(atCuts, withDeleted), used -> {
                TidewaterException failure = query.failure();
                if (failure != null && failure.code() == ErrorCode.UNAVAILABLE) {
                    used.doubtLists();
                }
            });
            DeadLists lists = readers.deadLists();
            if (lists != null) {
                query.hold(lists.keep(scans::doubtLists), Runnable::run);
                query.hold(scans.countLists(), HeapBudget.Claim::close);
            }
            if (!query.request().since().isEmpty() || query.request().follow() != null) {
                PlainViewChanges.check(parsed, sources, table -> scans.mayLoseRows(snapshot.cut(table.id()), deadline));
            }
            ReadExpiry expiry = new ReadExpiry(
                    query,
                    snapshot,
                    readers.cuts(),
                    unerased,
                    new ExpiredRows(readers.scans(), readers.cuts(), new ResolveTools(engine, readers.catalog())));
            inputs = new Inputs(engine, ofLiveRows(), unerased, expiry, systemTables, query, snapshot, arguments);
            plan = planner.plan(
                    statement, sources, statement.hasJoins() ? snapshot.smallTables() : Set.of(), arguments, deadline);
        }

        private ParsedSelect withFiltersBehindBarriers(ParsedSelect sealed, Deadline deadline) {
            Pruning pruning = new Pruning(engine, arguments, deadline);
            return Barriers.withFilters(
                    sealed, sources, arguments, found -> pruning.filters(found).filters(), engine, deadline);
        }

        private LiveScans liveScans(List<TableDefinition> tables, Set<Long> withDeleted) {
            return new LiveScans(
                    unerased,
                    new ResolveTools(engine, readers.catalog()),
                    tables.stream()
                            .map(table -> withDeleted.contains(table.id())
                                    ? new LiveScans.Start(table, 0, true)
                                    : SinceCuts.startOf(
                                            query,
                                            table,
                                            snapshot.cut(table.id()),
                                            new ResolveTools(engine, readers.catalog())))
                            .toList(),
                    withDeleted.isEmpty() ? readers.deadLists() : null);
        }

        private QueryReaders ofLiveRows() {
            return new QueryReaders(
                    readers.cuts(),
                    readers.catalog(),
                    scans,
                    new LiveViews(unerased, scans),
                    new LiveSearches(unerased, scans),
                    readers.splits(),
                    readers.deadLists());
        }

        DeletePlan asDelete(DeletePlan.Subqueries subqueries) {
            return new DeletePlan(statement, sources, arguments, subqueries, engine, query.deadline());
        }

        /** Those of the table that it reads first. */
        List<ColumnFilter> filters() {
            return inputs.filters(plan.reads().getFirst()).filters();
        }

        /** Waits for the query's turn. */
        ConditionMatches matches(Cut cut, boolean ofAllStoredRows) {
            awaitTurn(isLong());
            return new ConditionMatches(
                    ofAllStoredRows ? unerased.withExpiredRows() : scans,
                    engine,
                    ofAllStoredRows ? cut.withFloors(Floors.NONE) : cut,
                    query.isLong(),
                    rows -> query.hold(rows, BatchStream::close),
                    query.deadline());
        }

        List<ResultColumn> storedColumns() {
            return statement.asStored(plan.columns(), sources);
        }

        Plan plan() {
            return plan;
        }

        StatementSnapshot snapshot() {
            return snapshot;
        }

        Inputs inputs() {
            return inputs;
        }

        boolean isLong() {
            return (!(mayReadLittle() && admission.wasQuick(query.request()))
                            && inputs.makeLong(plan, admission.costs()))
                    || plan.reads().stream().anyMatch(this::resolvesManyRows);
        }

        /** Only the nodes know whether they have indexes and sorted copies by its columns, so its last run tells more than sizes do. */
        private boolean mayReadLittle() {
            return plan.splits().isEmpty()
                    && plan.reads().stream()
                            .allMatch(read ->
                                    read instanceof Read.Scan scan && scan.namesRecentValues() && !scan.wantsFewRows());
        }

        /** Neither pieces nor a limit make such a read short. */
        private boolean resolvesManyRows(Read read) {
            return inputs.live(read)
                    .filter(LiveRead::resolvesAllItsRows)
                    .filter(live -> new TableSizes(readers.catalog())
                            .exceeds(smallRows, snapshot.cut(live.table().id()), live.filters(), query.deadline()))
                    .isPresent();
        }

        /** The plan's steps, if they can stand for its SQL with these parameters. */
        Optional<BoundSteps> steps() {
            return Optional.ofNullable(plan.steps())
                    .flatMap(steps -> BoundSteps.of(steps, arguments, inputs::exactFilters));
        }

        /** Waits for the query's turn and starts it. */
        BatchStream start() {
            query.noteRowsRead();
            Plan chosen = plan;
            query.noteLookup(() -> BatchedReads.isLookup(chosen));
            Supplier<BatchStream> first = () -> {
                prepare(false);
                return open();
            };
            return unerased.guard(new SecondTry(first, failure -> openAfter(failure, this::run)));
        }

        private Optional<BatchStream> openAfter(
                TidewaterException failure, BiFunction<String, Map<String, Input>, BatchStream> run) {
            return planner.planAfter(failure, statement, sources, arguments, query.deadline())
                    .map(second -> {
                        plan = second.plan();
                        inputs = inputs.anew();
                        Map<String, Input> named = inputs.of(plan, plan.reads().size() > 1);
                        for (SecondPlan.Sort sort : second.sorts()) {
                            EngineStatement keyed =
                                    new EngineStatement(sort.sql(), arguments.values(), Map.copyOf(named));
                            named.put(
                                    sort.input(),
                                    new Input.Reopened(
                                            sort.columns(),
                                            () -> engine.sort(engine.run(keyed, query.deadline()), sort.wanted())));
                        }
                        return run.apply(plan.sql(), named);
                    });
        }

        private BatchStream open() {
            BoundSteps steps = steps().orElse(null);
            if (steps == null) {
                return run(plan.sql(), inputs.of(plan, statement.hasJoins()));
            }
            Read read = plan.reads().getFirst();
            return new DirectStream(
                    plan.columns(), steps, inputs.opener(read), rows -> run(plan.sql(), Map.of(read.input(), rows)));
        }

        /** Like {@link #start}, but for a write. {@code enclose} may put the coordinator's SQL inside more. */
        BatchStream startWithin(UnaryOperator<String> enclose) {
            return startWithin(enclose, null);
        }

        /** @param spread if given, parts may write rows themselves, which the stream then lacks */
        BatchStream startWithin(UnaryOperator<String> enclose, @Nullable SpreadRows spread) {
            Splits splits = readers.splits();
            SpreadRows parts = splits != null && splits.canWrite() ? spread : null;
            BiFunction<String, Map<String, Input>, BatchStream> run = (sql, named) -> query.hold(
                    engine.runForWrite(
                            new EngineStatement(enclose.apply(sql), arguments.values(), named), query.deadline()),
                    BatchStream::close);
            Supplier<BatchStream> first = () -> {
                prepare(parts != null);
                return Optional.ofNullable(parts)
                        .flatMap(written -> inputs.spread(plan, enclose, written))
                        .map(sent -> query.hold(sent, BatchStream::close))
                        .orElseGet(() -> run.apply(plan.sql(), inputs.of(plan, statement.hasJoins())));
            };
            return unerased.guard(new SecondTry(
                    first,
                    failure -> parts == null || parts.mayStartOver() ? openAfter(failure, run) : Optional.empty()));
        }

        private void prepare(boolean isStored) {
            boolean isLong = isLong();
            awaitTurn(isLong);
            if (mayReadLittle()) {
                admission.time(query);
            }
            query.beginStep(QueryWait.Cause.CUT);
            query.access().requireValid();
            snapshot.renewIfOld();
            query.beginStep(QueryWait.Cause.OTHER);
            boolean adapts = isLong && canReadInPlace();
            plan = adapts ? inputs.adapt(plan, smallRows, true, isStored) : plan;
            if (!inputs.collectBroadcast(plan)) {
                plan = planner.plan(statement, sources, Set.of(), arguments, query.deadline());
                plan = adapts ? inputs.adapt(plan, smallRows, false, isStored) : plan;
            }
        }

        private void awaitTurn(boolean isLong) {
            query.beginStep(QueryWait.Cause.TURN);
            inputs.whenFetching(admission.admit(query, isLong));
        }

        private boolean canReadInPlace() {
            return plan.reads().stream()
                    .flatMap(read -> Stream.concat(Stream.of(read), Inputs.broadcastOf(read)))
                    .allMatch(read -> !(read instanceof Read.Scan scan) || canReadInPlace(scan));
        }

        private boolean canReadInPlace(Read.Scan scan) {
            Cut cut = snapshot.cut(scan.table().id());
            List<ColumnFilter> filters = inputs.filters(scan).filters();
            return snapshot.only(scan.table().id()) == null
                    && unerased.canReadInPlace(cut, filters, query.deadline())
                    && scans.canReadInPlace(cut, filters, query.deadline());
        }

        /** For EXPLAIN: takes the plan that a run would, as far as that can be told without reading rows. */
        void adaptUnread() {
            plan = !query.isLong() && isLong() && canReadInPlace() ? inputs.adapt(plan, smallRows, false, false) : plan;
        }

        private BatchStream run(String sql, Map<String, Input> named) {
            EngineStatement last = new EngineStatement(sql, arguments.values(), named, query.isLong());
            return query.hold(engine.runForClient(last, query.deadline()), BatchStream::close);
        }
    }

    ParsedSelect parse(String sql, int start, Deadline deadline) {
        return planner.parse(sql, start, deadline);
    }

    Planned plan(ParsedSelect statement, RunningQuery query) {
        return new Planned(statement, query.request().params(), query, null);
    }

    /** For a SELECT whose own types are stored, in a new table or in files. */
    Planned planStored(String text, int start, RunningQuery query) {
        String sql = SqlDialect.trimmed(text);
        Query select = new Parser(engine).parse(sql, start, query.deadline());
        Planned planned = plan(new ParsedSelect(select, SqlDialect.of(sql)), query);
        List<ResultColumn> shown = planned.plan().columns();
        if (shown.stream().noneMatch(column -> column.sqlType().equals(ResultColumn.NUMERIC_TEXT))) {
            return planned;
        }
        // Such a numeric has no fixed scale. It leaves a subquery as a DECIMAL of the same value, or fails.
        TableDefinitions.requireColumnNames(
                shown.stream().map(ResultColumn::name).toList());
        Relation inner = new Relation.Derived(select, Relation.Alias.of("stored"));
        return plan(
                new ParsedSelect(Query.of(Select.of(List.of(Item.of(Expr.Star.ALL)), inner, null)), SqlDialect.of(sql)),
                query);
    }

    /** For a SELECT that sees the rows which DELETEs have hidden in the tables with these IDs. */
    Planned planWithDeleted(ParsedSelect statement, Set<Long> tableIds, RunningQuery query) {
        return new Planned(statement, query.request().params(), query, null, tableIds);
    }

    /** Plans the query's SELECT, which starts at this index. It may share a plan with others that differ in their literals. */
    Planned planShared(int start, RunningQuery query) {
        query.noteLookup(() -> planCache.isLookup(query.request()));
        Literals shape = query.request().changes()
                ? null
                : PlanCache.shapeOf(query.sql(), query.request().params());
        CachedPlan cached = shape == null ? null : planCache.find(shape.sql());
        try {
            if (shape != null && cached != null && cached.standsFor(shape.params())) {
                Planned planned = new Planned(parse(shape.sql(), start, query.deadline()), shape.params(), query, null);
                // Its cut may have another schema than the one that was judged.
                if (planned.sources.equals(cached.sources)) {
                    return planned;
                }
            }
        } catch (TidewaterException e) {
            // The statement as written has the same fault, and its error will point into the user's own text.
            if (!QueryErrors.isDueToSql(e)) {
                throw e;
            }
        }
        return plan(parse(query.sql(), start, query.deadline()), query);
    }

    SelectBinder binder() {
        return binder;
    }

    QueryAdmission admission() {
        return admission;
    }

    PlanCache planCache() {
        return planCache;
    }

    /** For a SELECT whose columns are converted before anyone sees them. */
    Planned planSource(ParsedSelect statement, Target target, RunningQuery query) {
        return new Planned(statement, query.request().params(), query, target);
    }

    /** Empty unless it is a SELECT of one table or materialized view. */
    private Optional<CachedPlan> planForCache(Literals text, Deadline deadline) {
        if (!(CommandParser.parse(text.sql()) instanceof ParsedCommand.Select(int start))) {
            return Optional.empty();
        }
        ParsedSelect statement = parse(text.sql(), start, deadline);
        Map<String, Entry> entries = binder.lookUp(statement, Access.ALL, deadline);
        Entry only = entries.size() == 1 ? entries.values().iterator().next() : null;
        if (only == null
                || only.kind() == ObjectKind.PLAIN_VIEW
                || statement.references().size() != 1) {
            return Optional.empty();
        }
        TableDefinition table = only.table();
        int parameterCount = statement.parameterCount();
        Arguments arguments = new Arguments(text.params(), parameterCount, Instant.now());
        Map<String, Source> sources =
                binder.sources(statement, entries, _ -> table.schema().version(), deadline);
        boolean hasDates = TextParameters.hasDates(statement, sources.values());
        return Optional.of(new CachedPlan(
                table,
                sources,
                parameterCount,
                planner.planPlainly(statement, sources, arguments, deadline)
                        .map(plan -> new PlainSelect(
                                table,
                                plan,
                                parameterCount,
                                hasDates,
                                statement.parametersBesideText(sources.values())))
                        .orElse(null),
                planner.planForAnyValues(statement, sources, arguments, deadline)
                        .orElse(null)));
    }
}
