package io.tidewater.sql.run;

import io.tidewater.core.Deadline;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.scan.QueryWait;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.ScanStatistics;
import io.tidewater.scan.Scans;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.engine.Engine;
import io.tidewater.scan.engine.EngineStatement;
import io.tidewater.scan.engine.Input;
import io.tidewater.scan.engine.QueryErrors;
import io.tidewater.scan.split.Splits;
import io.tidewater.scan.split.SpreadRows;
import io.tidewater.scan.task.Part;
import io.tidewater.scan.task.TableRead;
import io.tidewater.scan.worker.LocalInputs;
import io.tidewater.scan.worker.LocalTables;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.sql.extension.Views;
import io.tidewater.sql.plan.AlternativePlans;
import io.tidewater.sql.plan.Arguments;
import io.tidewater.sql.plan.ColumnOrigin;
import io.tidewater.sql.plan.Conditions;
import io.tidewater.sql.plan.Plan;
import io.tidewater.sql.plan.Read;
import io.tidewater.sql.plan.Split;
import io.tidewater.sql.resolve.LiveScans;
import io.tidewater.sql.resolve.Liveness;
import io.tidewater.sql.resolve.TableReads;
import io.tidewater.sql.resolve.UnerasedReaders;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns one plan's reads into the engine's inputs, at the statement's cuts. */
final class Inputs {
    /** Every node that takes part gets a copy. */
    private static final long MAX_BROADCAST_BYTES = 8 << 20;

    /** Scans that are begun before their turn to be collected. */
    private static final int READ_AHEAD = 4;

    /** A store that takes longer to tell the sizes would be slow to give other nodes the files, too. */
    private static final long SIZING_MILLIS = 10_000;

    /** DuckDB multiplies estimates, which must not overflow. */
    private static final long MAX_ESTIMATED_ROWS = 1L << 32;

    /** The keys to which a scan has been narrowed, and where they came from. */
    record Narrowing(ColumnFilter keys, String from) {}

    /** A split, and the parts that it has in this run. */
    record Parts(Split split, List<Part> parts) {}

    private final Engine engine;
    private final Arguments arguments;
    private final QueryReaders readers;
    private final UnerasedReaders unerased;
    private final ReadExpiry expiry;
    private final SystemTables systemTables;
    private final RunningQuery query;
    private final StatementSnapshot snapshot;
    private final ReadRequests requests;
    private final Pruning pruning;
    private final Map<String, Input> broadcast = new HashMap<>();
    private final Map<String, MeteredStream> opened = new ConcurrentHashMap<>();
    private final Map<Read, Pruning.Result> knownFilters = new ConcurrentHashMap<>();
    private final Map<String, Narrowing> narrowed = new ConcurrentHashMap<>();
    private final Map<String, Parts> splits = new ConcurrentHashMap<>();
    private volatile Runnable onFetching = () -> {};

    Inputs(
            Engine engine,
            QueryReaders readers,
            UnerasedReaders unerased,
            ReadExpiry expiry,
            SystemTables systemTables,
            RunningQuery query,
            StatementSnapshot snapshot,
            Arguments arguments) {
        this.engine = engine;
        this.arguments = arguments;
        this.readers = readers;
        this.unerased = unerased;
        this.expiry = expiry;
        this.systemTables = systemTables;
        this.query = query;
        this.snapshot = snapshot;
        this.requests = new ReadRequests(arguments);
        this.pruning = new Pruning(engine, arguments, query.deadline());
    }

    /** Ends the reads so far, and gives the inputs for another plan of the statement. */
    Inputs anew() {
        opened.values().forEach(BatchStream::close);
        Inputs fresh = new Inputs(engine, readers, unerased, expiry, systemTables, query, snapshot, arguments);
        fresh.whenFetching(onFetching);
        return fresh;
    }

    /** For the scans that are opened from now on. */
    void whenFetching(Runnable action) {
        onFetching = action;
    }

    /**
     * The plan that suits the sizes of a long query's tables at these cuts.
     *
     * @param mayRead whether the small sides of joins are read for that
     * @param isStored whether parts could write the rows
     */
    Plan adapt(Plan plan, long smallRows, boolean mayRead, boolean isStored) {
        AlternativePlans alternatives = plan.alternatives();
        Splits runner = readers.splits();
        if (alternatives == null
                || runner == null
                || !query.request().since().isEmpty()
                || query.request().follow() != null
                || query.request().changes()) {
            return plan;
        }
        Map<String, Read.Scan> scans = new HashMap<>();
        plan.reads().stream()
                .flatMap(read -> Stream.concat(Stream.of(read), broadcastOf(read)))
                .forEach(read -> {
                    if (read instanceof Read.Scan scan) {
                        scans.put(scan.input(), scan);
                    }
                });
        Supplier<SplitCosts> measure = () -> new SplitCosts(
                runner,
                scans,
                scan -> tableRead(scan, null, null),
                table -> livenessOf(table) instanceof Liveness.Listed,
                smallRows,
                isStored,
                query.deadline().atMostMillis(SIZING_MILLIS));
        try {
            if (mayRead) {
                new DynamicFilters(this, scans, measure.get()::rowsOf, smallRows).apply(alternatives);
            }
            if (readers.catalog().isStoreDown()) {
                return plan;
            }
            SplitCosts costs = measure.get();
            Plan adapted = alternatives
                    .plan(plan.columns(), costs, arguments, query.deadline())
                    .orElse(plan);
            adapted.splits().forEach(split -> splits.put(split.input(), new Parts(split, costs.partsOf(split))));
            return adapted;
        } catch (TidewaterException | CompletionException e) {
            TidewaterException failure = TidewaterException.from(e);
            // The ordinary plan can do without sizes, and may never reach the rows on which a filter failed here.
            if (query.failure() != null
                    || query.deadline().hasPassed()
                    || !(failure.code().isTransient() || QueryErrors.isDueToSql(failure))) {
                throw failure;
            }
            return plan;
        }
    }

    void narrow(Read.Scan scan, ColumnFilter keys, String from) {
        narrowed.put(scan.input(), new Narrowing(keys, from));
    }

    Optional<Narrowing> narrowing(Read read) {
        return Optional.ofNullable(narrowed.get(read.input()));
    }

    Optional<Parts> partsOf(Read read) {
        return Optional.ofNullable(splits.get(read.input()));
    }

    /** A scan's rows, ahead of the statement and apart from its figures. */
    BatchStream probe(Read.Scan scan) {
        return query.hold(scan(scan, filters(scan)), BatchStream::close);
    }

    /** Collects the tables that the plan broadcasts. False if they turn out to be too large. */
    boolean collectBroadcast(Plan plan) {
        long bytes = 0;
        for (Read.Scan small :
                plan.reads().stream().flatMap(Inputs::broadcastOf).toList()) {
            List<ColumnBatch> batches = new ArrayList<>();
            try (BatchStream rows = opener(small).get()) {
                for (ColumnBatch batch = rows.next(); batch != null; batch = rows.next()) {
                    batches.add(batch);
                    bytes += batch.sizeBytes();
                    if (bytes > MAX_BROADCAST_BYTES) {
                        broadcast.clear();
                        return false;
                    }
                }
            }
            broadcast.put(small.input(), new Input.Batches(small.columns(), batches));
        }
        return true;
    }

    /**
     * The inputs of the plan's own statement. They are streamed, except in a join: DuckDB must know their sizes to
     * choose its order, so all but the largest are collected first.
     */
    Map<String, Input> of(Plan plan, boolean joins) {
        List<Read> scanned = plan.reads().stream()
                .filter(read -> !plan.inPlace().contains(read.input()))
                .toList();
        Read.Scan streamed = joins ? largest(scanned) : null;
        Map<String, Input> inputs = new HashMap<>();
        Deque<Map.Entry<String, BatchStream>> begun = new ArrayDeque<>();
        for (Read read : scanned) {
            if (streamed != null && read.equals(streamed)) {
                long rows = Math.min(snapshot.estimatedRows(streamed.table().id()), MAX_ESTIMATED_ROWS);
                inputs.put(read.input(), new Input.Reopened(read.columns(), opener(read), rows));
            } else if (!joins || plan.reads().size() == 1) {
                inputs.put(read.input(), new Input.Reopened(read.columns(), opener(read)));
            } else {
                begun.add(Map.entry(read.input(), opener(read).get()));
            }
            if (begun.size() > READ_AHEAD) {
                collect(begun.remove(), inputs);
            }
        }
        if (!plan.inPlace().isEmpty()) {
            inputs.putAll(inPlace(plan));
        }
        begun.forEach(stream -> collect(stream, inputs));
        return inputs;
    }

    private Map<String, Input> inPlace(Plan plan) {
        LocalTables tables = Objects.requireNonNull(readers.splits()).tables();
        LocalInputs local = query.hold(tables.newInputs(query.deadline(), () -> {}), LocalInputs::close);
        for (Read read : plan.reads()) {
            if (read instanceof Read.Scan scan && plan.inPlace().contains(scan.input())) {
                requireUnexpired(scan, filters(scan));
                local.add(scan.input(), tableRead(scan, null, query.deadline()), Part.ALL);
            }
        }
        return local.byName();
    }

    private TableRead tableRead(Read.Scan scan, @Nullable Column splitBy, @Nullable Deadline forLists) {
        TableRead read = TableReads.of(
                (LiveScans) readers.scans(),
                snapshot.cut(scan.table().id()),
                scan.fields(),
                filters(scan).filters(),
                splitBy,
                forLists);
        return unerased.of(read, query.deadline());
    }

    /**
     * Has the parts write the plan's rows, if they give the result. The stream has those that they send here instead.
     *
     * @param enclose puts their SQL inside more
     */
    Optional<BatchStream> spread(Plan plan, UnaryOperator<String> enclose, SpreadRows spread) {
        return plan.splits().stream().filter(Split::isResult).findFirst().map(split -> {
            split.reads().forEach(scan -> requireUnexpired(scan, filters(scan)));
            EngineStatement overRows = new EngineStatement(
                    enclose.apply("FROM result"),
                    List.of(),
                    Map.of("result", new Input.Batches(split.columns(), List.of())));
            return Objects.requireNonNull(readers.splits())
                    .write(
                            new EngineStatement(enclose.apply(split.sql()), arguments.values(), Map.of()),
                            readsOf(split),
                            engine.describe(overRows, query.deadline()).columns(),
                            Objects.requireNonNull(splits.get(split.input())).parts(),
                            spread,
                            query.deadline());
        });
    }

    private Map<String, TableRead> readsOf(Split split) {
        Map<String, Column> keys =
                split.by().stream().collect(Collectors.toMap(ColumnOrigin::input, ColumnOrigin::column));
        return split.reads().stream()
                .collect(Collectors.toMap(
                        Read::input, scan -> tableRead(scan, keys.get(scan.input()), query.deadline())));
    }

    private BatchStream run(Parts planned) {
        Split split = planned.split();
        return Objects.requireNonNull(readers.splits())
                .run(
                        new EngineStatement(split.sql(), arguments.values(), Map.of()),
                        readsOf(split),
                        split.columns(),
                        planned.parts(),
                        query.deadline());
    }

    /** The latest stream of a read, if it has been opened. */
    @Nullable
    MeteredStream opened(Read read) {
        return opened.get(read.input());
    }

    static Stream<Read.Scan> broadcastOf(Read read) {
        return read instanceof Read.Scan scan && scan.fragment() != null
                ? scan.fragment().broadcast().stream()
                : Stream.empty();
    }

    Pruning.Result filters(Read read) {
        Pruning.Result known = knownFilters.get(read);
        if (known == null) {
            known = pruning.filters(read.conditions());
            knownFilters.put(read, known);
        }
        Narrowing narrowing = narrowed.get(read.input());
        return narrowing == null
                ? known
                : new Pruning.Result(
                        Stream.concat(known.filters().stream(), Stream.of(narrowing.keys()))
                                .toList(),
                        known.exact());
    }

    /** Empty if it reads no table. */
    Optional<LiveRead> live(Read read) {
        return LiveRead.of(read, filters(read).filters(), this::livenessOf);
    }

    private Liveness livenessOf(TableDefinition table) {
        return ((LiveScans) readers.scans()).livenessOf(snapshot.cut(table.id()), snapshot.only(table.id()));
    }

    /** Whether the plan scans all of a large table, or a span of time that has many bytes. */
    boolean makeLong(Plan plan, ScanCosts costs) {
        return !plan.splits().isEmpty()
                || plan.reads().stream().anyMatch(read -> read instanceof Read.Scan scan && isLong(scan, costs));
    }

    private boolean isLong(Read.Scan scan, ScanCosts costs) {
        long tableId = scan.table().id();
        if (!scan.isNarrow()) {
            return !snapshot.isSmall(tableId);
        }
        return !scan.wantsFewRows()
                && snapshot.only(tableId) == null
                && new TableSizes(readers.catalog())
                        .exceeds(
                                costs.shortRows(scan),
                                snapshot.cut(tableId),
                                filters(scan).filters(),
                                query.deadline());
    }

    /** Filters that pass just the rows that meet the conditions, if there are such. */
    Optional<List<ColumnFilter>> exactFilters(List<Conditions.Condition> conditions) {
        return pruning.exactFilters(conditions);
    }

    private Read.@Nullable Scan largest(List<Read> reads) {
        return reads.stream()
                .flatMap(read -> read instanceof Read.Scan scan ? Stream.of(scan) : Stream.empty())
                .filter(scan -> scan.givesRows()
                        && !LiveScans.isLookup(scan.table(), filters(scan).filters())
                        && !snapshot.isSmall(scan.table().id()))
                .max(Comparator.comparingLong(
                        scan -> snapshot.estimatedRows(scan.table().id())))
                .orElse(null);
    }

    private void collect(Map.Entry<String, BatchStream> stream, Map<String, Input> inputs) {
        inputs.put(
                stream.getKey(),
                query.hold(engine.materialize(stream.getValue()), Engine.Spool::close)
                        .input());
    }

    /** The filters are worked out now, since DuckDB opens a stream from inside a statement of its own. */
    Supplier<BatchStream> opener(Read read) {
        Pruning.Result pruned = filters(read);
        requireUnexpired(read, pruned);
        partsOf(read).ifPresent(parts -> parts.split().reads().forEach(scan -> requireUnexpired(scan, filters(scan))));
        return () -> {
            long startNanos = System.nanoTime();
            MeteredStream stream = new MeteredStream(read.columns(), open(read, pruned), startNanos);
            if (opened.put(read.input(), stream) == null) {
                query.hold(read.input(), input -> close(read, Objects.requireNonNull(opened.get(input))));
            }
            return stream;
        };
    }

    private void requireUnexpired(Read read, Pruning.Result pruned) {
        if (!expiry.isPossible()) {
            return;
        }
        switch (read) {
            case Read.Scan scan -> expiry.check(scan.table(), pruned.filters());
            case Read.Search search -> expiry.check(search.table(), pruned.filters());
            case Read.View view ->
                expiry.check(
                        view.view(),
                        requests.view(
                                        view,
                                        pruned,
                                        snapshot.cut(view.view().table().id()),
                                        null)
                                .rowFilters());
            case Read.Internal _ -> {}
        }
    }

    private void close(Read read, MeteredStream stream) {
        query.noteWait(
                switch (read) {
                    case Read.Scan _ ->
                        stream.statistics().orElse(ScanStatistics.NONE).longest();
                    case Read.View _ -> new QueryWait(QueryWait.Cause.VIEW, "", stream.micros());
                    case Read.Search _ -> new QueryWait(QueryWait.Cause.SEARCH, "", stream.micros());
                    case Read.Internal _ -> QueryWait.NONE;
                });
        stream.close();
    }

    private BatchStream open(Read read, Pruning.Result pruned) {
        return switch (read) {
            case Read.Scan scan -> scan(scan, pruned);
            case Read.Search search -> search(search, pruned);
            case Read.View view -> view(view, pruned);
            case Read.Internal internal ->
                partsOf(read)
                        .map(this::run)
                        .orElseGet(() -> systemTables.rows(internal.table(), query.access(), query.deadline()));
        };
    }

    private Scans.Result scan(Read.Scan scan, Pruning.Result pruned) {
        Map<String, Input> joined = new HashMap<>();
        broadcastOf(scan).forEach(small -> joined.put(small.input(), broadcast.get(small.input())));
        long tableId = scan.table().id();
        ScanRequest request = requests.scan(scan, pruned, joined, snapshot.cut(tableId), snapshot.only(tableId));
        return mayWait(readers.scans().scan(request.asLong(query.isLong()), query.deadline()));
    }

    private <T extends BatchStream> T mayWait(T rows) {
        if (rows instanceof Scans.Result scan) {
            scan.whenFetching(onFetching);
        }
        return rows;
    }

    private BatchStream view(Read.View planned, Pruning.Result pruned) {
        long tableId = planned.view().table().id();
        Views.Read read = requests.view(planned, pruned, snapshot.cut(tableId), snapshot.only(tableId));
        if (planned.view().comparesCuts()) {
            return new ChangedGroups(
                    some -> mayWait(readers.views().partials(some, query.deadline())),
                    read,
                    ((LiveScans) readers.scans()).startOf(read.cut()),
                    expiry.guardOfChangedGroups(planned.view(), read.rowFilters()));
        }
        int groups = requests.groupsWanted(planned, pruned);
        return groups > 0
                ? FirstGroups.open(readers.views(), read, groups, query.deadline())
                : mayWait(readers.views().partials(read, query.deadline()));
    }

    private BatchStream search(Read.Search search, Pruning.Result pruned) {
        long tableId = search.table().id();
        return requests.search(search, pruned, snapshot.cut(tableId), snapshot.only(tableId))
                .map(read -> mayWait(readers.searches().matches(read, query.deadline())))
                .orElseGet(() -> new ValuesStream(search.columns(), Stream.empty()));
    }
}
