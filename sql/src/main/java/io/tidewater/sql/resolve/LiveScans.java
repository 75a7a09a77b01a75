package io.tidewater.sql.resolve;

import io.tidewater.columns.filter.PositionSet;
import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.scan.RowList;
import io.tidewater.scan.RowMask;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.Scans;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.engine.ConditionTester;
import io.tidewater.scan.engine.EngineStatement;
import io.tidewater.scan.engine.Input;
import io.tidewater.scan.engine.Results;
import io.tidewater.scan.engine.ResumedStream;
import io.tidewater.scan.engine.SteppedRows;
import io.tidewater.scan.engine.StoredConditions;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.node.HeapBudget;
import io.tidewater.spi.table.Deletion;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.sql.extension.Views;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One statement's scans, which give no dead row. A request with {@code only} gives the changes since the cut that lacked those rows, and any
 * may ask for {@link Column#SIGN}.
 */
public final class LiveScans implements Scans {
    /**
     * A table that the statement reads.
     *
     * @param deletions how many {@linkplain TableDefinition#deleteCountAt DELETEs} count at the cut from which it reads changes, if it does
     * @param showsDeleted whether deleted rows, and all versions of deleted keys, count as live. Lists cannot tell those
     */
    public record Start(TableDefinition table, int deletions, boolean showsDeleted) {
        public Start(TableDefinition table, int deletions) {
            this(table, deletions, false);
        }
    }

    /** A mask of positions that are not in the store travels with each task. */
    static final long MAX_MASK_BYTES = 4 << 20;

    /** Up to this many bytes of edits' positions make a mask by themselves, and the resolver is not asked. */
    private static final long OWN_MASK_BYTES = 256 << 10;

    private final Scans stored;
    private final ResolveTools tools;
    private final List<Start> starts;
    private final @Nullable DeadLists lists;
    private final Map<Long, Boolean> served = new ConcurrentHashMap<>();

    /** The masks that it has used and that need the store, each with its table's ID. */
    private final Map<RowMask, Long> storedMasks = new ConcurrentHashMap<>();

    private HeapBudget.@Nullable Claim listMemory;
    private long listBytes;

    /** Scans that find the dead rows by themselves. */
    public LiveScans(Scans stored, ResolveTools tools, List<Start> starts) {
        this(stored, tools, starts, null);
    }

    public LiveScans(Scans stored, ResolveTools tools, List<Start> starts, @Nullable DeadLists lists) {
        this.lists = lists;
        this.stored = stored;
        this.tools = tools;
        this.starts = starts;
    }

    /** Whether lists are served is asked once, since a plan goes by it. */
    public Liveness livenessOf(Cut cut, @Nullable PositionRanges only) {
        Start start = startOf(cut);
        if (start.table.isAppendOnly()) {
            return new Liveness.AppendOnly();
        }
        return only == null && served.computeIfAbsent(cut.tableId(), _ -> lists != null && lists.isServing(start.table))
                ? new Liveness.Listed(start, cut, tools)
                : new Liveness.Unlisted(start, cut, only, tools);
    }

    /** @param deadline null if it is only to tell whether there can be any, which never blocks */
    DeadRows deadRows(Cut cut, List<ColumnFilter> filters, @Nullable Deadline deadline) {
        return new DeadRows(startOf(cut), cut, null, filters, editsAt(cut, deadline));
    }

    private ResolveTools.Edited editsAt(Cut cut, @Nullable Deadline deadline) {
        return cut.edits() == 0 && !DeadRows.needsRanks(startOf(cut).table, cut)
                ? ResolveTools.Edited.NONE
                : deadline == null ? tools.roughEditsOf(cut.tableId()) : tools.editsOf(cut.tableId(), deadline);
    }

    /** Without a primary key, the dead rows are just those that edits have marked. Null if they are many, or other DELETEs count too. */
    private @Nullable RowMask ownMask(Cut cut, List<ColumnFilter> filters, Deadline deadline) {
        TableDefinition table = startOf(cut).table;
        if (cut.edits() == 0 || table.primaryKey() != null) {
            return null;
        }
        List<Deletion> removed = deadRows(cut, filters, deadline).deletions();
        if (removed.stream().mapToLong(ResolveTools::sizeOf).sum() > OWN_MASK_BYTES) {
            return null;
        }
        return new RowMask(
                table.timeFieldId(),
                removed.stream()
                        .map(part ->
                                RowList.ofContent(tools.positionsOf(part, deadline), part.leastTime(), part.lastTime()))
                        .toList(),
                List.of(),
                false);
    }

    /** Null if neither the edits nor the lists can help. */
    private @Nullable RowMask liveRows(
            DeadLists from, Cut cut, List<ColumnFilter> filters, boolean isNarrow, Scans scans, Deadline deadline) {
        RowMask own = ownMask(cut, filters, deadline);
        return noted(
                cut, own != null ? own : from.liveRows(startOf(cut).table, cut, filters, isNarrow, scans, deadline));
    }

    /** Whether the filters name values of the column that the table's history is ordered by. */
    public static boolean isLookup(TableDefinition table, List<ColumnFilter> filters) {
        return filters.stream()
                .anyMatch(filter -> filter.fieldId() == table.keyFieldId()
                        && !filter.anyOf().isEmpty());
    }

    @Override
    public Result scan(ScanRequest request, Deadline deadline) {
        if (livenessOf(request.cut(), request.only()).isAsStored(request.columns(), request.filters())) {
            return stored.scan(request, deadline);
        }
        TableDefinition table = startOf(request.cut()).table;
        // A few keys' rows are resolved sooner than the stage can be asked.
        if (lists == null
                || request.only() != null
                || request.columns().contains(Column.SIGN)
                || (table.primaryKey() != null && isLookup(table, request.filters()))) {
            return resolve(request, null, deadline);
        }
        return lazily(
                request,
                owner -> Objects.requireNonNullElseGet(
                        byLists(lists, request, owner, deadline),
                        () -> inTurn(table, () -> owner.own(resolve(request, null, deadline)), deadline)));
    }

    /** Whether other nodes can tell the live rows by themselves, as {@link TableReads} needs. */
    public boolean canReadInPlace(Cut cut, List<ColumnFilter> filters, Deadline deadline) {
        return conditionsOf(deadRows(cut, filters, deadline), deadline).areInline()
                || liveRows(cut, filters, deadline) != null;
    }

    StoredConditions conditionsOf(DeadRows dead, Deadline deadline) {
        return tools.conditionsOf(dead.deletions(), deadline);
    }

    /** The rows that are dead at the request's cut, and were not at the cut that lacked its {@code only}. */
    public BatchStream newlyDead(ScanRequest request, Deadline deadline) {
        return resolve(request, DeadRows.Wanted.NEWLY_DEAD, null, deadline);
    }

    /** All rows of the request's keys. Their {@link Column#SIGN} is -1 if a DELETE hides them, and otherwise 1. */
    public BatchStream withDeleted(ScanRequest request, Deadline deadline) {
        return resolve(request, DeadRows.Wanted.ALL, null, deadline);
    }

    /** Null if the lists cannot help. */
    @Nullable
    RowMask liveRows(Cut cut, List<ColumnFilter> filters, Deadline deadline) {
        return lists == null ? null : liveRows(lists, cut, filters, false, stored, deadline);
    }

    /** For a statement that has failed. A lost or damaged list can show on any node, and after the first rows. */
    public void doubtLists() {
        storedMasks.forEach((mask, tableId) -> Objects.requireNonNull(lists).doubt(tableId, mask));
    }

    /** Has the lists that it gets from now on counted, until the result is closed. */
    public synchronized HeapBudget.Claim countLists() {
        listMemory = tools.engine().deadRowsBudget().newClaim();
        return listMemory;
    }

    private synchronized void count(RowMask mask) {
        if (listMemory != null && mask.countedBytes() > 0) {
            listMemory.resize(listBytes + mask.countedBytes());
            listBytes += mask.countedBytes();
        }
    }

    private @Nullable RowMask noted(Cut cut, @Nullable RowMask mask) {
        if (mask != null) {
            count(mask);
        }
        if (mask != null && mask.needsStore()) {
            storedMasks.put(mask, cut.tableId());
        }
        return mask;
    }

    /** Null if the lists cannot help. */
    private @Nullable BatchStream byLists(DeadLists from, ScanRequest request, LazyScan owner, Deadline deadline) {
        TableDefinition table = startOf(request.cut()).table;
        boolean isNarrow =
                request.filters().stream().anyMatch(filter -> !filter.anyOf().isEmpty());

        RowMask live = liveRows(from, request.cut(), request.filters(), isNarrow, owner.owning(stored), deadline);
        if (live == null) {
            return null;
        }
        BatchStream rows = owner.own(stored.scan(request.with(live), deadline));
        try {
            return begun(rows);
        } catch (TidewaterException e) {
            if (e.code() != ErrorCode.UNAVAILABLE || !live.needsStore() || owner.isClosed()) {
                throw e;
            }
            rows.close();
            from.doubt(table.id(), live);
            return null;
        }
    }

    /** For a read that has waited for the stage in vain. Nearly all the work of resolving is done by the first row. */
    BatchStream inTurn(TableDefinition table, Supplier<BatchStream> resolve, Deadline deadline) {
        if (lists == null || table.primaryKey() == null) {
            return resolve.get();
        }
        Runnable endTurn = lists.takeTurn(deadline);
        try {
            return begun(resolve.get());
        } finally {
            endTurn.run();
        }
    }

    private static BatchStream begun(BatchStream rows) {
        ColumnBatch first = rows.next();
        return new ResumedStream(Stream.ofNullable(first).toList(), rows, first == null);
    }

    /** A view's live partial rows, or null if the lists cannot help. */
    @Nullable
    BatchStream subtract(
            Views.Read read,
            Supplier<BatchStream> written,
            Function<List<ColumnFilter>, BatchStream> live,
            LazyScan owner,
            Deadline deadline) {
        Views.Read current = new Views.Read(
                startOf(read.cut()).table,
                read.view(),
                read.plan(),
                read.cut(),
                null,
                read.keyFilters(),
                read.rowFilters());
        // A fresh cut waits for the stage's next step. Only a read of a few groups takes so little heap that any number
        // can.
        if (current.table().primaryKey() != null
                && livenessOf(read.cut(), null) instanceof Liveness.Listed
                && read.keyFilters().stream().anyMatch(filter -> !filter.anyOf().isEmpty())) {
            owner.willWait();
        }
        return lists == null ? null : lists.subtract(current, written, live, owner.owning(stored), deadline);
    }

    /**
     * The request's fragment, on this node, of the live ones among some rows. Null if the lists cannot help.
     *
     * @param rows they may have more columns than are asked for
     */
    @Nullable
    BatchStream overListed(ResolvingScan.Candidates rows, ScanRequest request, LazyScan owner, Deadline deadline) {
        DeadLists from = lists;

        RowMask live = from == null || request.columns().contains(Column.SIGN)
                ? null
                : liveRows(from, request.cut(), request.filters(), true, owner.owning(stored), deadline);
        if (from == null || live == null) {
            return null;
        }
        List<Column> columns = new ArrayList<>(request.columns());
        Stream.of(Column.PARTITION, Column.POSITION)
                .filter(place -> request.columns().stream().noneMatch(column -> column.fieldId() == place.fieldId()))
                .forEach(columns::add);
        List<Column> named = columns.stream().map(DeadRows::plainlyNamed).toList();
        Input given = new Input.Reopened(
                Results.columnsOf(named),
                () -> new SteppedRows(
                        Results.columnsOf(named),
                        rows.open(columns),
                        tools.engine().deadRowsBudget(),
                        (some, _) -> from.pick(live, columns, some, deadline)));
        return owner.own(
                tools.engine().run(Fragments.over(given, Objects.requireNonNull(request.fragment())), deadline));
    }

    /**
     * Finds the dead rows without any list.
     *
     * @param candidates null to go by the request alone
     */
    Result resolve(ScanRequest request, ResolvingScan.@Nullable Candidates candidates, Deadline deadline) {
        return resolve(request, DeadRows.Wanted.LIVE, candidates, deadline);
    }

    private Result resolve(
            ScanRequest request,
            DeadRows.Wanted wanted,
            ResolvingScan.@Nullable Candidates candidates,
            Deadline deadline) {
        Start start = startOf(request.cut());
        DeadRows dead = new DeadRows(
                start, request.cut(), request.only(), request.filters(), editsAt(request.cut(), deadline), wanted);
        if (start.table.primaryKey() == null) {
            StoredConditions conditions = conditionsOf(dead, deadline);
            return new ConditionScans(stored, tools.engine(), conditions)
                    .scan(
                            rowByRow(request, dead, conditions)
                                    .with(
                                            wanted == DeadRows.Wanted.NEWLY_DEAD
                                                    ? maskOf(
                                                            start.table,
                                                            tools.conditionsOf(dead.newDeletions(), deadline))
                                                    : null),
                            deadline);
        }
        return lazily(
                request,
                owner -> new ResolvingScan(owner, stored, tools, dead, request, deadline)
                        .start(
                                candidates == null
                                        ? candidatesOf(request, start.table, dead, deadline)
                                        : List.of(candidates)));
    }

    /** For a scan that wants only rows which meet one of the conditions. Null unless their positions are known and few. */
    private static @Nullable RowMask maskOf(TableDefinition table, StoredConditions conditions) {
        return conditions.union(MAX_MASK_BYTES).map(rows -> maskOf(table, rows)).orElse(null);
    }

    static RowMask maskOf(TableDefinition table, PositionSet rows) {
        return RowMask.only(table.timeFieldId(), List.of(RowList.of(rows, Long.MIN_VALUE, Long.MAX_VALUE)));
    }

    private static Result lazily(ScanRequest request, Function<LazyScan, BatchStream> start) {
        return new LazyScan(request.fragment() == null ? Results.columnsOf(request.columns()) : null, start);
    }

    /** For a table without a primary key: the request's fragment, on this node, of the live ones among these rows. */
    BatchStream over(ResolvingScan.Candidates rows, ScanRequest request, Deadline deadline) {
        DeadRows dead = deadRows(request.cut(), request.filters(), deadline);
        StoredConditions conditions = conditionsOf(dead, deadline).onThisNode();
        ScanRequest live = rowByRow(request, dead, conditions);
        Input given = new ConditionTester(conditions, live.columns(), tools.engine(), request.isLong(), deadline)
                .tested(() -> rows.open(live.columns()));
        return tools.engine().run(Fragments.over(given, Objects.requireNonNull(live.fragment())), deadline);
    }

    /** Whether the changes up to this cut can have rows that went. */
    public boolean mayLoseRows(Cut cut, Deadline deadline) {
        Start start = startOf(cut);
        return start.table.primaryKey() != null
                || (start.table.deleteCountAt(cut) > start.deletions
                        && !tools.deletedBetween(start.table, start.deletions, start.table.deleteCountAt(cut), deadline)
                                .isEmpty());
    }

    public Start startOf(Cut cut) {
        for (Start start : starts) {
            if (start.table.id() == cut.tableId()) {
                return start;
            }
        }
        throw new IllegalArgumentException("The statement does not read the table of " + cut);
    }

    /** None if a first pass would tell no more than the filters on the key do. */
    private List<ResolvingScan.Candidates> candidatesOf(
            ScanRequest request, TableDefinition table, DeadRows dead, Deadline deadline) {
        List<ColumnFilter> onKey = dead.onKey(request.filters());
        PositionRanges only = request.only();
        // A new row that fails a filter can still replace one that meets it.
        List<ColumnFilter> filters = only == null ? onStored(request.filters()) : onKey;
        if (only == null && (isLookup(table, onKey) || filters.size() == onKey.size())) {
            return List.of();
        }
        ResolvingScan.Candidates wanted = key ->
                stored.scan(new ScanRequest(request.cut(), only, key, filters, null, request.isLong()), deadline);
        if (only == null || !dead.hasNewDeletions()) {
            return List.of(wanted);
        }
        // A DELETE can take any row, however old.
        StoredConditions marking = tools.conditionsOf(dead.newDeletions(), deadline);
        ScanRequest.Fragment marked = new ScanRequest.Fragment(DeadRows.STORED, dead.selectKeys(marking), null, true);
        return List.of(
                wanted,
                key -> new ConditionScans(stored, tools.engine(), marking)
                        .screen(
                                new ScanRequest(
                                                request.cut(),
                                                null,
                                                dead.storedColumns(key),
                                                onKey,
                                                marked,
                                                request.isLong())
                                        .with(maskOf(table, marking)),
                                deadline));
    }

    /** Without a primary key no row depends on another, so the work stays where the rows are. */
    private ScanRequest rowByRow(ScanRequest request, DeadRows dead, StoredConditions conditions) {
        EngineStatement rows = dead.select(request.columns(), conditions);
        ScanRequest.Fragment last = request.fragment();
        ScanRequest.Fragment both = last == null
                ? new ScanRequest.Fragment(DeadRows.STORED, rows, null, true)
                : new ScanRequest.Fragment(
                        DeadRows.STORED,
                        Fragments.after(rows, request.columns(), last),
                        null,
                        last.streams(),
                        null,
                        false,
                        last.enoughRows());
        return new ScanRequest(
                request.cut(),
                rangesOf(request, dead),
                dead.storedColumns(request.columns()),
                onStored(request.filters()),
                both,
                request.isLong());
    }

    /** Given ranges, a worker picks the rows that have named values before DuckDB sees any, which spares them the deletions' tests. */
    private @Nullable PositionRanges rangesOf(ScanRequest request, DeadRows dead) {
        if (request.only() != null && !dead.hasNewDeletions()) {
            return request.only();
        }
        boolean namesValues =
                request.filters().stream().anyMatch(filter -> !filter.anyOf().isEmpty());
        // It does so for a lookup anyway.
        return namesValues && !isLookup(startOf(request.cut()).table, request.filters())
                ? PositionRanges.upTo(request.cut().positions())
                : null;
    }

    static List<ColumnFilter> onStored(List<ColumnFilter> filters) {
        return filters.stream()
                .filter(filter -> filter.fieldId() != Column.SIGN.fieldId())
                .toList();
    }
}
