package io.tidewater.reads.statement;

import io.tidewater.columns.filter.RowFilter;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.protocol.QueryPage;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.reads.mirror.EncodedSubject;
import io.tidewater.reads.mirror.LookupKeys;
import io.tidewater.reads.mirror.LookupResult;
import io.tidewater.reads.rows.Subject;
import io.tidewater.spi.lake.Catalog;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.table.EditLog;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.sql.direct.BoundSteps;
import io.tidewater.sql.direct.Frame;
import io.tidewater.sql.plan.Arguments;
import io.tidewater.sql.plan.Conditions;
import io.tidewater.sql.plan.PlainSelect;
import io.tidewater.sql.plan.Plan;
import io.tidewater.sql.plan.Read;
import io.tidewater.sql.plan.Step;
import io.tidewater.sql.run.Finishers;
import io.tidewater.sql.run.Pruning;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A statement that a mirror can answer, before its parameters have values. Any thread may use it. */
public final class MirrorStatement {
    private static final int MAX_KEYS = 1_000;

    /** A statement that wants a key's latest rows looks this far back first. */
    private static final long LATEST_MICROS = TimeUnit.MINUTES.toMicros(5);

    private static final long MICROS_PER_DAY = TimeUnit.DAYS.toMicros(1);

    private final Plan plan;

    /** Null if DuckDB must finish the statement. */
    private final @Nullable List<Step> steps;

    private final PlainSelect select;
    private final EncodedSubject encodedSubject;
    private final Subject subject;

    /** The conditions on the key and on the time. */
    private final List<Conditions.Condition> narrowing;

    private final boolean wantsLatest;
    private final LiveRows live;
    private final TableDefinition table;

    private MirrorStatement(
            PlainSelect select,
            @Nullable List<Step> steps,
            Subject subject,
            List<Conditions.Condition> conditions,
            LiveRows live) {
        this.live = live;
        this.plan = select.plan();
        this.table = select.table();

        this.select = select;
        Step.SortKey latest = steps == null ? null : latestFirst(steps, subject);
        boolean nullsWin = latest != null && latest.nullsFirst() && mayLackTime(subject, conditions);
        this.wantsLatest = latest != null && (!nullsWin || (subject.viewId() == 0 && !table.mayHaveDeletedRows()));
        this.subject = subject.keepingTimeless(wantsLatest && nullsWin);
        this.encodedSubject = EncodedSubject.of(this.subject);
        this.narrowing = conditions.stream()
                .filter(condition -> isOn(condition.column().fieldId(), subject.keyIndex())
                        || isOn(condition.column().fieldId(), subject.timeIndex()))
                .toList();
        this.steps = steps != null && findsJustTheRows(steps)
                ? steps.stream().filter(step -> !(step instanceof Step.Filter)).toList()
                : steps;
    }

    /** Empty unless it is a lookup by the table's key, or a read of a view whose partial rows Java can make. */
    public static Optional<MirrorStatement> of(PlainSelect select) {
        List<Step> steps = select.plan().steps();
        TableDefinition table = select.table();
        if (select.plan().reads().size() != 1) {
            return Optional.empty();
        }
        return switch (select.plan().reads().getFirst()) {
            case Read.Scan scan
            when scan.fragment() == null -> {
                List<Column> columns = new ArrayList<>(scan.fields());
                table.timeColumn().filter(time -> !columns.contains(time)).ifPresent(columns::add);
                LiveRows live = LiveRows.of(table, columns);
                int key = indexOf(
                        columns,
                        column -> column.fieldId() == table.keyFieldId() && isListed(column, scan.conditions()));
                int time = indexOf(columns, column -> column.fieldId() == table.timeFieldId());
                yield key < 0 || !live.areKnown()
                        ? Optional.empty()
                        : Optional.of(new MirrorStatement(
                                select,
                                steps,
                                new Subject(table.id(), table.schema().version(), 0, null, columns, key, time, 0, 1),
                                scan.conditions(),
                                live));
            }
            case Read.View read
            when table.primaryKey() == null && table.deletions().isEmpty() && !table.isErasing() ->
                read.view().plan().rollup().map(rollup -> {
                    List<Column> columns = read.view().plan().partialColumns();
                    int time = indexOf(rollup.keys(), key -> key.column().fieldId() == table.timeFieldId());
                    int key = indexOf(
                            columns,
                            column -> columns.indexOf(column) != time
                                    && isListed(column, read.conditions())
                                    && rollup.keys()
                                                    .get(columns.indexOf(column))
                                                    .step()
                                            == 1);
                    return new MirrorStatement(
                            select,
                            steps,
                            new Subject(
                                    table.id(),
                                    table.schema().version(),
                                    read.view().definition().id(),
                                    rollup,
                                    columns,
                                    key,
                                    time,
                                    0,
                                    1),
                            read.conditions(),
                            LiveRows.of(table, List.of()));
                });
            default -> Optional.empty();
        };
    }

    /** Equal for the statements that one mirror answers. */
    public Subject subject() {
        return subject;
    }

    /** Null if a value is in any doubt. It throws if the values do not fit the statement. */
    public @Nullable Bound bind(List<@Nullable Object> params, Arguments arguments, Catalog catalog) {
        EditLog edits = table.isEdited() ? catalog.edits().known(table.id()).log() : EditLog.EMPTY;
        LiveRows live = this.live.with(edits, this::asInSubject);
        if (!live.areKnown() || (edits.count() > 0 && subject.timeIndex() < 0)) {
            return null;
        }
        Pruning pruning = Pruning.inJava(arguments);
        BoundSteps bound = steps == null
                ? null
                : BoundSteps.of(steps, arguments, pruning::exactFilters).orElse(null);
        List<ColumnFilter> filters = pruning.exactFilters(narrowing).orElse(null);
        if (filters == null || (bound == null && (steps != null || select.mayMisread(params)))) {
            return null;
        }
        long[] keys = {0};
        long since = Subject.ALWAYS;
        for (ColumnFilter filter : filters) {
            if (isOn(filter.fieldId(), subject.keyIndex()) && !filter.anyOf().isEmpty()) {
                keys = filter.anyOf().size() == 1 && filter.anyOf().getFirst() instanceof Long key
                        ? new long[] {key}
                        : RowFilter.wordsOf(subject.columns().get(subject.keyIndex()), filter);
            } else if (isOn(filter.fieldId(), subject.timeIndex())) {
                since = Math.max(since, earliest(filter));
            }
        }
        if (keys.length == 0 || keys.length > MAX_KEYS || (since < live.undeletedFrom() && !wantsLatest)) {
            return null;
        }
        long first = wantsLatest
                ? Math.max(since, subject.timeOf(System.currentTimeMillis() * 1_000 - LATEST_MICROS))
                : since;
        return new Bound(
                new LookupKeys(encodedSubject, keys, Math.max(first, live.undeletedFrom())),
                since,
                bound,
                arguments,
                live,
                edits.count());
    }

    /** A view's groups of this time or later have no row from before the table's given one. */
    private long asInSubject(long time) {
        if (subject.viewId() == 0) {
            return time;
        }
        boolean isDate = table.timeColumn()
                .filter(column -> column.type().equals(ColumnType.DATE))
                .isPresent();
        // Years before 1 round toward zero.
        long limit = isDate ? Long.MAX_VALUE / MICROS_PER_DAY : Long.MAX_VALUE;
        return time >= limit ? Long.MAX_VALUE : subject.timeOf(Math.max(0, time) * (isDate ? MICROS_PER_DAY : 1));
    }

    /** The statement with its values, for one run. */
    public final class Bound {
        private final LookupKeys wanted;
        private final long since;
        private final @Nullable BoundSteps steps;
        private final Arguments arguments;

        private final LiveRows live;

        /** The answer holds for so many. Whoever passes it on checks that the table has no more. */
        private final int edits;

        private Bound(
                LookupKeys wanted,
                long since,
                @Nullable BoundSteps steps,
                Arguments arguments,
                LiveRows live,
                int edits) {
            this.live = live;
            this.edits = edits;
            this.arguments = arguments;
            this.wanted = wanted;
            this.since = since;
            this.steps = steps;
        }

        public LookupKeys wanted() {
            return wanted;
        }

        /** The time from which it could need rows. */
        public long since() {
            return Math.max(since, live.undeletedFrom());
        }

        /** Whether {@link #finish} blocks. */
        public boolean needsEngine() {
            return steps == null;
        }

        /** Null if those rows are not enough to be sure of the answer. */
        public @Nullable QueryPage finish(LookupResult found, Finishers finishers, int timeoutMillis) {
            long floor = subject.timeOf(found.cut().cuts().getFirst().floors().highest());
            long first = Math.max(since(), found.since());
            Frame written = encodedSubject.layout().read(found.rows(), first, floor);
            if (written == null) {
                return null;
            }
            Frame rows = live.among(written);
            QueryPage.Head head = new QueryPage.Head(plan.columns(), found.cut().withEdits(edits), List.of(), null);
            if (steps == null) {
                return new QueryPage(head, inEngine(rows, finishers, timeoutMillis), 0);
            }
            Frame result = steps.apply(rows);
            // Earlier rows could not push out the latest, once there are as many of those as are wanted.
            return result == null || (since < first && steps.wantMore())
                    ? null
                    : new QueryPage(head, batchesOf(result), 0);
        }

        private List<ColumnBatch> inEngine(Frame rows, Finishers finishers, int timeoutMillis) {
            Read read = plan.reads().getFirst();
            Frame asRead = new Frame(rows.columns().subList(0, read.columns().size()), rows.rows(), rows.count());
            return finishers.inEngine(plan, arguments, batchesOf(asRead), timeoutMillis);
        }
    }

    /** Whether the key and the start time, which a mirror goes by, are all that the steps filter on. */
    private boolean findsJustTheRows(List<Step> all) {
        int filtered = all.stream()
                .mapToInt(step ->
                        step instanceof Step.Filter filter ? filter.conditions().size() : 0)
                .sum();
        long starts = narrowing.stream()
                .filter(condition -> isOn(condition.column().fieldId(), subject.timeIndex())
                        && (condition.kind() == Conditions.Kind.AT_LEAST || condition.kind() == Conditions.Kind.ABOVE))
                .count();
        return filtered == narrowing.size()
                && filtered == starts + (subject.hasWholeKey() ? 1 : 0)
                && subject.keyIndex() != subject.timeIndex();
    }

    private static List<ColumnBatch> batchesOf(Frame rows) {
        return rows.count() == 0 ? List.of() : List.of(rows.toBatch());
    }

    private boolean isOn(int fieldId, int index) {
        return index >= 0 && subject.columns().get(index).fieldId() == fieldId;
    }

    private static long earliest(ColumnFilter filter) {
        if (filter.lower() instanceof Long lower) {
            return lower;
        }
        return filter.anyOf().stream().mapToLong(Long.class::cast).min().orElse(Subject.ALWAYS);
    }

    /** No condition holds for a null. */
    private static boolean mayLackTime(Subject subject, List<Conditions.Condition> conditions) {
        Column time = subject.columns().get(subject.timeIndex());
        return time.nullable()
                && conditions.stream().noneMatch(condition -> condition.column().fieldId() == time.fieldId());
    }

    /** The sort key, if the steps only filter, then sort by time with the latest first, and keep the first rows. */
    private static Step.@Nullable SortKey latestFirst(List<Step> steps, Subject subject) {
        int time = subject.timeIndex();
        Step.SortKey sorted = null;
        for (Step step : steps) {
            int timeBefore = time;
            switch (step) {
                case Step.Project(List<Column> columns) ->
                    time = indexOf(columns, column -> Step.indexOf(column) == timeBefore);
                case Step.Sort(List<Step.SortKey> keys) ->
                    sorted = time >= 0
                                    && Step.indexOf(keys.getFirst().column()) == time
                                    && keys.getFirst().descending()
                            ? keys.getFirst()
                            : null;
                case Step.Filter _ -> {}
                case Step.Bucket _, Step.Group _ -> {
                    return null;
                }
                case Step.Limit _ -> {
                    return sorted;
                }
            }
        }
        return null;
    }

    private static boolean isListed(Column column, List<Conditions.Condition> conditions) {
        return conditions.stream()
                .anyMatch(condition ->
                        condition.column().fieldId() == column.fieldId() && condition.kind() == Conditions.Kind.ONE_OF);
    }

    private static <T> int indexOf(List<T> items, Predicate<T> wanted) {
        return IntStream.range(0, items.size())
                .filter(index -> wanted.test(items.get(index)))
                .findFirst()
                .orElse(-1);
    }
}
