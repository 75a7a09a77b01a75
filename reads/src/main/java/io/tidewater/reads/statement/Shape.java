package io.tidewater.reads.statement;

import io.tidewater.columns.filter.RowFilter;
import io.tidewater.core.protocol.QueryPage;
import io.tidewater.core.schema.Column;
import io.tidewater.reads.mirror.Found;
import io.tidewater.reads.mirror.Topic;
import io.tidewater.reads.mirror.Wanted;
import io.tidewater.reads.rows.Subject;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.sql.direct.Frame;
import io.tidewater.sql.direct.Steps;
import io.tidewater.sql.plan.Arguments;
import io.tidewater.sql.plan.Conditions;
import io.tidewater.sql.plan.PlainSelect;
import io.tidewater.sql.plan.Plan;
import io.tidewater.sql.plan.Read;
import io.tidewater.sql.plan.Step;
import io.tidewater.sql.run.Pruning;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A statement that a mirror can answer, before its parameters have values. Any thread may use it. */
public final class Shape {
    private static final int MAX_KEYS = 1_000;

    /** A statement that wants a key's latest rows looks this far back first. */
    private static final long LATEST_MICROS = TimeUnit.MINUTES.toMicros(5);

    private final TableDefinition table;
    private final Plan plan;
    private final List<Step> steps;
    private final int parameterCount;
    private final Topic topic;
    private final Subject subject;

    /** The conditions on the key and on the time. */
    private final List<Conditions.Condition> narrowing;

    private final boolean wantsLatest;

    private Shape(PlainSelect select, List<Step> steps, Subject subject, List<Conditions.Condition> conditions) {
        this.table = select.table();
        this.plan = select.plan();

        this.parameterCount = select.parameterCount();
        this.subject = subject;
        this.topic = Topic.of(subject);
        this.narrowing = conditions.stream()
                .filter(condition -> isOn(condition.column().fieldId(), subject.keyIndex())
                        || isOn(condition.column().fieldId(), subject.timeIndex()))
                .toList();
        this.steps = findsJustTheRows(steps)
                ? steps.stream().filter(step -> !(step instanceof Step.Filter)).toList()
                : steps;
        this.wantsLatest = endsWithLatest(steps, subject);
    }

    /** Empty unless it is a lookup by the table's key, or a read of a view that Java can compute. */
    public static Optional<Shape> of(PlainSelect select) {
        List<Step> steps = select.plan().steps();
        TableDefinition table = select.table();
        if (steps == null) {
            return Optional.empty();
        }
        return switch (select.plan().reads().getFirst()) {
            case Read.Scan scan
            when scan.fragment() == null -> {
                List<Column> columns = new ArrayList<>(scan.fields());
                table.timeColumn().filter(time -> !columns.contains(time)).ifPresent(columns::add);
                int key = indexOf(
                        columns,
                        column -> column.fieldId() == table.keyFieldId() && isListed(column, scan.conditions()));
                int time = indexOf(columns, column -> column.fieldId() == table.timeFieldId());
                yield key < 0
                        ? Optional.empty()
                        : Optional.of(new Shape(
                                select,
                                steps,
                                new Subject(table.id(), table.schema().version(), 0, null, columns, key, time, 0, 1),
                                scan.conditions()));
            }
            case Read.View read ->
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
                    return new Shape(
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
                            read.conditions());
                });
            default -> Optional.empty();
        };
    }

    public TableDefinition table() {
        return table;
    }

    /** Null if a value is in any doubt. It throws if the values do not fit the statement. */
    public @Nullable Bound bind(List<@Nullable Object> params) {
        Instant now = Instant.now();
        Arguments arguments = new Arguments(params, parameterCount, now);
        Pruning pruning = Pruning.inJava(arguments);
        Steps bound = Steps.of(steps, arguments, pruning::exactFilters).orElse(null);
        List<ColumnFilter> filters = pruning.exactFilters(narrowing).orElse(null);
        if (bound == null || filters == null) {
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
        if (keys.length == 0 || keys.length > MAX_KEYS) {
            return null;
        }
        long first = wantsLatest ? Math.max(since, subject.timeOf(now.toEpochMilli() * 1_000 - LATEST_MICROS)) : since;
        return new Bound(new Wanted(topic, keys, first), since, bound);
    }

    /** The statement with its values, for one run. */
    public final class Bound {
        private final Wanted wanted;
        private final long since;
        private final Steps steps;

        private Bound(Wanted wanted, long since, Steps steps) {
            this.wanted = wanted;
            this.since = since;
            this.steps = steps;
        }

        public Wanted wanted() {
            return wanted;
        }

        /** The time from which it could need rows. */
        public long since() {
            return since;
        }

        /** Null if those rows are not enough to be sure of the answer. */
        public @Nullable QueryPage finish(Found found) {
            long floor = subject.timeOf(found.cut().cuts().getFirst().floors().highest());
            Frame rows = topic.layout().read(found.rows(), Math.max(since, found.since()), floor);
            Frame result = rows == null ? null : steps.apply(rows);
            // Earlier rows could not push out the latest, once there are as many of those as are wanted.
            if (result == null || (since < found.since() && steps.wantMore())) {
                return null;
            }
            QueryPage.Head head = new QueryPage.Head(plan.columns(), found.cut(), List.of(), null);
            return new QueryPage(head, result.count() == 0 ? List.of() : List.of(result.toBatch()), 0);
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

    private boolean isOn(int fieldId, int index) {
        return index >= 0 && subject.columns().get(index).fieldId() == fieldId;
    }

    private static long earliest(ColumnFilter filter) {
        if (filter.lower() instanceof Long lower) {
            return lower;
        }
        return filter.anyOf().stream().mapToLong(Long.class::cast).min().orElse(Subject.ALWAYS);
    }

    /** Whether the steps only filter, then sort by time with the latest first, and keep the first rows. */
    private static boolean endsWithLatest(List<Step> steps, Subject subject) {
        int time = subject.timeIndex();
        boolean sorted = false;
        for (Step step : steps) {
            int timeBefore = time;
            switch (step) {
                case Step.Project(List<Column> columns) ->
                    time = indexOf(columns, column -> Step.indexOf(column) == timeBefore);
                case Step.Sort(List<Step.SortKey> keys) ->
                    sorted = Step.indexOf(keys.getFirst().column()) == time
                            && keys.getFirst().descending()
                            && !keys.getFirst().nullsFirst();
                case Step.Filter _ -> {}
                case Step.Group _ -> {
                    return false;
                }
                case Step.Limit _ -> {
                    return sorted;
                }
            }
        }
        return false;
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
