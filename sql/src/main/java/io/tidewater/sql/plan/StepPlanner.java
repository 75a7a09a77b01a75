package io.tidewater.sql.plan;

import io.tidewater.columns.rollup.Rollup;
import io.tidewater.columns.rollup.SortedRollup;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.Identifiers;
import io.tidewater.core.schema.StoredTypes;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Exprs;
import io.tidewater.sql.tree.Item;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.Relation;
import io.tidewater.sql.tree.Select;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns the coordinator's statement into {@link Step}s, if it only filters, groups, orders and picks the columns of one read.
 * DuckDB has bound it already, and whatever is in any doubt here is left to DuckDB.
 */
final class StepPlanner {

    /** What a block's FROM gives. {@code arePartial} says that they are partial rows, just as they were read. */
    private record Rows(String alias, List<Column> columns, boolean arePartial) {
        Optional<Column> find(Expr.Name name) {
            List<String> path = name.path();
            List<Column> found = columns.stream()
                    .filter(column -> isSameName(column.name(), path.getLast()))
                    .toList();
            return found.size() == 1 && (path.size() == 1 || (path.size() == 2 && isSameName(path.getFirst(), alias)))
                    ? Optional.of(found.getFirst())
                    : Optional.empty();
        }

        Column require(Expr expr) {
            NotPushable.unless(expr instanceof Expr.Name);
            return find((Expr.Name) expr).orElseThrow(NotPushable::new);
        }

        Rollup.Measure measureOf(Expr expr) {
            return (arePartial ? Rollups.merge(expr, this::find) : Rollups.measure(expr, this::find))
                    .orElseThrow(NotPushable::new);
        }
    }

    private final Read read;
    private final List<Step> steps = new ArrayList<>();
    /** Those of the blocks so far. Each has a generated name, which no other has. */
    private final Map<String, Query.Cte> ctes = new HashMap<>();

    private StepPlanner(Read read) {
        this.read = read;
    }

    /** Null if the statement is not that plain. */
    static @Nullable List<Step> plan(Query query, List<Read> reads, List<ResultColumn> result) {
        try {
            NotPushable.unless(reads.size() == 1);
            return new StepPlanner(reads.getFirst()).plan(query, result);
        } catch (NotPushable _) {
            return null;
        }
    }

    private List<Step> plan(Query query, List<ResultColumn> result) {
        List<Column> columns = addBlock(query);
        NotPushable.unless(columns.size() == result.size());
        for (int index = 0; index < columns.size(); index++) {
            NotPushable.unless(
                    holds(result.get(index).sqlType(), columns.get(index).type()));
        }
        Query.Limit limit = query.limit();
        if (!limit.equals(Query.Limit.NONE)) {
            NotPushable.unless(!limit.percent());
            steps.add(new Step.Limit(
                    Optional.ofNullable(limit.count()).orElseThrow(NotPushable::new),
                    Objects.requireNonNullElse(limit.offset(), Expr.Literal.of(0))));
        }
        return List.copyOf(steps);
    }

    /** Adds all of a block but its LIMIT, and returns its columns. */
    private List<Column> addBlock(Query block) {
        if (!(block.body() instanceof Select select)) {
            throw new NotPushable();
        }
        block.ctes()
                .forEach(cte -> NotPushable.unless(
                        !cte.recursive() && cte.columns().isEmpty() && ctes.put(cte.name(), cte) == null));
        NotPushable.unless(select.distinctOn() == null
                && select.having() == null
                && select.qualify() == null
                && select.sample().isEmpty());
        Rows rows = addFrom(select.from());
        addFilter(Exprs.conjuncts(select.where()), rows);
        List<Item> items = select.items().stream()
                .flatMap(item -> item.equals(Item.of(Expr.Star.ALL))
                        ? rows.columns().stream().map(column -> Item.of(Expr.Name.of(column.name())))
                        : Stream.of(item))
                .toList();
        boolean groups = Aggregation.groups(block, select);
        List<Column> values = groups
                ? addGroup(select.groupBy(), items, rows)
                : items.stream()
                        .map(item -> valueOf(item.value(), rows::require))
                        .toList();
        if (!block.orderBy().isEmpty()) {
            steps.add(new Step.Sort(block.orderBy().stream()
                    .map(key -> new Step.SortKey(
                            sortColumn(key.value(), items, values, rows, groups), key.descending(), key.nullsFirst()))
                    .toList()));
        }
        // Repeats of long text could make a batch too large for a message.
        NotPushable.unless(values.stream()
                .allMatch(value ->
                        !value.type().hasVariableLength() || values.indexOf(value) == values.lastIndexOf(value)));
        steps.add(new Step.Project(values));
        return IntStream.range(0, items.size())
                .mapToObj(index -> Step.columnAt(
                        index, items.get(index).columnName(), values.get(index).type()))
                .toList();
    }

    private Rows addFrom(Relation from) {
        if (from instanceof Relation.Table(List<String> path, Relation.Alias alias) && path.size() == 1) {
            Query.Cte cte = ctes.remove(path.getFirst());
            if (cte != null) {
                return addFrom(new Relation.Derived(cte.query(), alias));
            }
        }
        if (from instanceof Relation.Derived(Query query, Relation.Alias alias)) {
            NotPushable.unless(query.limit().equals(Query.Limit.NONE));
            List<Column> given = addBlock(query);
            NotPushable.unless(
                    Scope.keepTheirNames(given.stream().map(Column::name).toList()));
            return new Rows(nameOf(alias), given, false);
        }
        if (!(from instanceof Relation.Table table) || !table.path().equals(List.of(read.input()))) {
            throw new NotPushable();
        }
        List<Column> columns = new ArrayList<>();
        for (ResultColumn column : read.columns()) {
            NotPushable.unless(column.sqlType().equals(column.carrier().toString()));
            columns.add(Step.columnAt(columns.size(), column.name(), column.carrier()));
        }
        // A user's own aggregate reads a subquery, or rows that have no fragment.
        boolean arePartial = switch (read) {
            case Read.View _ -> true;
            case Read.Scan scan -> isPartialAggregate(scan.fragment());
            case Read.Search search -> isPartialAggregate(search.fragment());
            case Read.Internal _ -> false;
        };
        return new Rows(nameOf(table.alias()), columns, arePartial);
    }

    private static boolean isPartialAggregate(Read.@Nullable Fragment fragment) {
        return fragment != null && fragment.work() == Read.Work.PARTIAL_AGGREGATE;
    }

    private void addFilter(List<Expr> conjuncts, Rows rows) {
        List<Conditions.Condition> conditions = Conditions.find(conjuncts, rows::find);
        NotPushable.unless(conditions.size() == conjuncts.size());
        if (!conditions.isEmpty()) {
            steps.add(new Step.Filter(conditions));
        }
    }

    /** Returns the grouped column for each item. */
    private List<Column> addGroup(Select.GroupBy groupBy, List<Item> items, Rows rows) {
        NotPushable.unless(!groupBy.all() && groupBy.isPlain());
        List<Column> keys = new ArrayList<>();
        Map<Expr, Integer> buckets = new HashMap<>();
        for (Expr written : groupBy.keys()) {
            Expr key = keyOf(written, items, rows);
            if (key instanceof Expr.Name) {
                keys.add(rows.require(key));
            } else {
                Rollup.Key time = Rollups.keyOrBucket(key, rows::find).orElseThrow(NotPushable::new);
                int place = rows.columns().size() + buckets.size();
                NotPushable.unless(buckets.put(key, keys.size()) == null);
                steps.add(new Step.Bucket(time, place));
                keys.add(Step.columnAt(place, "", time.column().type()));
            }
            NotPushable.unless(Step.Group.takesKey(keys.getLast().type()));
        }
        List<Rollup.Measure> measures = new ArrayList<>();
        Function<Expr, Column> grouped = expr -> {
            if (expr instanceof Expr.Name || buckets.containsKey(expr)) {
                int key = buckets.containsKey(expr) ? buckets.get(expr) : keys.indexOf(rows.require(expr));
                NotPushable.unless(key >= 0);
                return Step.columnAt(key, "", keys.get(key).type());
            }
            measures.add(rows.measureOf(expr));
            NotPushable.unless(SortedRollup.supports(measures.getLast()));
            return Step.columnAt(
                    keys.size() + measures.size() - 1, "", measures.getLast().resultType());
        };
        List<Column> values =
                items.stream().map(item -> valueOf(item.value(), grouped)).toList();
        steps.add(new Step.Group(List.copyOf(keys), List.copyOf(measures)));
        return values;
    }

    /** In GROUP BY, a column comes before an alias of the same name. */
    private static Expr keyOf(Expr written, List<Item> items, Rows rows) {
        OptionalInt ordinal = Exprs.ordinal(written, items.size());
        if (ordinal.isPresent()) {
            return items.get(ordinal.getAsInt()).value();
        }
        if (written instanceof Expr.Name(List<String> path)
                && path.size() == 1
                && !isSameName(rows.alias(), path.getFirst())
                && rows.columns().stream().noneMatch(column -> isSameName(column.name(), path.getFirst()))) {
            List<Item> named = items.stream()
                    .filter(item -> isSameName(item.name(), path.getFirst()))
                    .toList();
            // DuckDB names a column that has no name after its text, which has a parenthesis.
            NotPushable.unless(named.size() == 1 && !path.getFirst().contains("("));
            return named.getFirst().value();
        }
        return written;
    }

    /** Looks through casts that change no value. */
    private static Column valueOf(Expr expr, Function<Expr, Column> columns) {
        if (!(expr instanceof Expr.Cast cast)) {
            return columns.apply(expr);
        }
        Column column = valueOf(cast.value(), columns);
        NotPushable.unless(holds(cast.type(), column.type()));
        return column;
    }

    /** In ORDER BY, an alias comes before a column of the same name. */
    private static Column sortColumn(Expr key, List<Item> items, List<Column> values, Rows rows, boolean groups) {
        OptionalInt ordinal = Exprs.ordinal(key, items.size());
        if (ordinal.isPresent()) {
            return values.get(ordinal.getAsInt());
        }
        if (key instanceof Expr.Name(List<String> path) && path.size() == 1) {
            int[] named = IntStream.range(0, items.size())
                    .filter(index -> isSameName(items.get(index).columnName(), path.getFirst()))
                    .toArray();
            // DuckDB names any other item after its text, which has a parenthesis.
            NotPushable.unless(named.length <= 1 && !path.getFirst().contains("("));
            if (named.length == 1) {
                return values.get(named[0]);
            }
        }
        NotPushable.unless(!groups);
        return rows.require(key);
    }

    /** Whether values of a SQL type are laid out just as those of a stored one. */
    private static boolean holds(String sqlType, ColumnType type) {
        return StoredTypes.named(sqlType).equals(Optional.of(type))
                || (sqlType.equals("HUGEINT") && type.equals(Partials.WIDE_INTEGER));
    }

    private static String nameOf(Relation.Alias alias) {
        NotPushable.unless(alias.columns().isEmpty() && alias.sample().isEmpty());
        return alias.name();
    }

    /** An empty name is one that DuckDB makes up. */
    private static boolean isSameName(String left, String right) {
        return !left.isEmpty() && Identifiers.same(left, right);
    }
}
