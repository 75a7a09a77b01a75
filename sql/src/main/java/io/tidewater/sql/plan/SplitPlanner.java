package io.tidewater.sql.plan;

import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.Identifiers;
import io.tidewater.scan.engine.CarrierTypes;
import io.tidewater.scan.engine.Results;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Exprs;
import io.tidewater.sql.tree.Functions;
import io.tidewater.sql.tree.Item;
import io.tidewater.sql.tree.Operator;
import io.tidewater.sql.tree.Order;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.Relation;
import io.tidewater.sql.tree.Select;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Writes what each part of one block runs, and what the coordinator then does with the rows. It throws {@link NotPushable}. */
final class SplitPlanner {
    /** The block as the coordinator runs it, over a source of this name. */
    record Planned(Split split, String source, Query rest) {}

    private static final String ALIAS = "part";

    private final Query block;
    private final Select select;
    private final BlockNames names;
    private final List<Query.Cte> outerCtes;
    private final List<ColumnOrigin> by;
    private final String source;
    private final BlockPlanner.Context context;
    private final Map<String, Source> sources;
    private final Binder binder;

    SplitPlanner(
            BlockNames names,
            List<Query.Cte> outerCtes,
            List<ColumnOrigin> by,
            String source,
            BlockPlanner.Context context) {
        this.names = names;
        this.outerCtes = outerCtes;
        this.by = by;
        this.source = source;
        this.context = context;
        block = names.block();
        select = names.select();
        sources = new HashMap<>(context.sources());
        binder = context.binder();
    }

    /** The query after those of these CTEs and its own that it reads, each as {@code change} makes it. */
    static Query withCtesInUse(Query query, List<Query.Cte> outer, UnaryOperator<Query.Cte> change) {
        Set<String> used = KeyFlow.tableNames(query.withCtes(List.of())).collect(Collectors.toCollection(HashSet::new));
        List<Query.Cte> kept = new ArrayList<>();
        for (Query.Cte cte :
                Stream.concat(outer.stream(), query.ctes().stream()).toList().reversed()) {
            if (used.contains(cte.name())) {
                kept.addFirst(change.apply(cte));
                KeyFlow.tableNames(kept.getFirst().query()).forEach(used::add);
            }
        }
        return query.withCtes(kept);
    }

    /** Each part gives rows of the result. The coordinator only sorts them, and takes the first. */
    Planned whole() {
        List<ResultColumn> shown = columnsOf(block);
        List<Item> items = new ArrayList<>(select.items());
        List<Order> keys = Order.map(sortKeys(shown.size()), key -> column(placeOf(key, shown, items)));
        Query.Limit limit = block.limit();
        NotPushable.unless(!limit.percent());
        Query.Limit first =
                limit.count() == null ? Query.Limit.NONE : new Query.Limit(BlockPlanner.rowsWanted(limit), null, false);
        boolean sorts = limit.count() != null || select.distinctOn() != null;
        Query part = withTiesSettled(
                new Query(block.ctes(), select.withItems(items), sorts ? block.orderBy() : List.of(), first));
        List<ResultColumn> carried = new ArrayList<>();
        for (ResultColumn column : columnsOf(part)) {
            NotPushable.unless(
                    column.sqlType().equals(column.carrier().toString()) || CarrierTypes.isHugeInteger(column));
            carried.add(new ResultColumn("c" + carried.size(), column.sqlType(), column.carrier(), false));
        }
        // A bare NULL is described as an INTEGER, but takes any type that it meets.
        NotPushable.unless(items.stream().noneMatch(item -> item.value().equals(Expr.Literal.NULL)));
        List<Item> named = IntStream.range(0, shown.size())
                .mapToObj(index -> new Item(column(index), shown.get(index).name()))
                .toList();
        return planned(
                part,
                carried,
                new Query(block.ctes(), Select.of(named, Relation.Table.of(source, ALIAS), null), keys, limit));
    }

    /** Each part gives partial rows, which the coordinator merges. */
    Planned partial() {
        // An Aggregation resolves names of tables alone, so for that each subquery stands as one.
        Map<String, Relation> leaves = new HashMap<>();
        Map<String, Source> standIns = new HashMap<>(sources);
        Relation from = select.from().rewrite(relation -> {
            if (relation instanceof Relation.Join
                    || (relation instanceof Relation.Table table
                            && sources.containsKey(table.name())
                            && table.alias().columns().isEmpty())) {
                return relation;
            }
            String name = source + "_leaf_" + leaves.size();
            List<ResultColumn> columns = columnsOf(Query.of(Select.of(List.of(Item.of(Expr.Star.ALL)), relation, null))
                    .withCtes(block.ctes()));
            Relation leaf = relation instanceof Relation.Derived(Query query, Relation.Alias alias)
                    ? new Relation.Derived(query, alias.orNamed(name))
                    : relation;
            NotPushable.unless(!leaf.aliasName().isEmpty());
            leaves.put(name, leaf);
            standIns.put(name, new Source.Internal(name, columns));
            binder.declare(name, columns);
            return Relation.Table.of(name, leaf.aliasName());
        });
        Scope scope = new Scope(List.of(from), standIns);
        // WHERE can name an item, and the partial rows have other items.
        NotPushable.unless(Query.of(Select.of(List.of(), new Relation.None(), select.where()))
                .allNodes()
                .noneMatch(node -> node instanceof Expr.Name name
                        && !scope.hasColumn(name)
                        && names.isAlias(name.path().getFirst())));
        Select flat = select.withFrom(from).withWhere(null);
        Aggregation aggregation = new Aggregation(
                withCtesInUse(block.withBody(flat), outerCtes, same -> same),
                flat,
                scope,
                binder,
                value -> names.from()
                        .find(value)
                        .filter(field -> by.getFirst().equals(field.origin()))
                        .isPresent());
        Relation rows = from.rewrite(relation ->
                relation instanceof Relation.Table table ? leaves.getOrDefault(table.name(), table) : relation);
        if (aggregation.readsRowOrder()) {
            showRowOrder();
        }
        Query part = aggregation.partials().fromRows(rows, select.where()).withCtes(block.ctes());
        List<ResultColumn> columns = Results.columnsOf(aggregation.partials().columns());
        NotPushable.unless(columnsOf(part).equals(columns) && columnsOf(block).equals(aggregation.columns()));
        return planned(part, columns, aggregation.finish(source).withCtes(block.ctes()));
    }

    private Planned planned(Query part, List<ResultColumn> columns, Query rest) {
        List<Read> reads = new ArrayList<>();
        Query planned = BlockPlanner.plan(
                withCtesInUse(part, outerCtes, same -> same),
                new BlockPlanner.Context(
                        sources, Set.of(), false, binder, reads, context.inferred(), sources.keySet()));
        NotPushable.unless(reads.stream().allMatch(Read.Scan.class::isInstance));
        String sql = binder.print(Planner.forEngine(planned, reads, columns, binder));
        List<Read.Scan> scans = reads.stream().map(Read.Scan.class::cast).toList();
        NotPushable.unless(scans.stream()
                .anyMatch(scan -> scan.input().equals(by.getFirst().input())));
        return new Planned(new Split(BlockPlanner.input(source), sql, columns, scans, by, false), source, rest);
    }

    private List<Order> sortKeys(int columnCount) {
        List<Order> keys = block.orderBy();
        return keys.size() == 1 && keys.getFirst().value().equals(ColumnMentions.ORDER_BY_ALL)
                ? IntStream.rangeClosed(1, columnCount)
                        .mapToObj(place -> new Order(
                                Expr.Literal.of(place),
                                keys.getFirst().descending(),
                                keys.getFirst().nullsFirst()))
                        .toList()
                : keys;
    }

    /** The part's column that has a sort key. If there is none, it is added to the items. */
    private int placeOf(Expr key, List<ResultColumn> shown, List<Item> items) {
        OptionalInt ordinal = Exprs.ordinal(key, shown.size());
        if (ordinal.isPresent()) {
            return ordinal.getAsInt();
        }
        NotPushable.unless(select.items().stream().noneMatch(BlockNames::renames));
        if (key instanceof Expr.Name(List<String> path)
                && path.size() == 1
                && select.items().stream().anyMatch(item -> Identifiers.same(item.columnName(), path.getFirst()))) {
            int[] named = IntStream.range(0, shown.size())
                    .filter(index -> Identifiers.same(shown.get(index).name(), path.getFirst()))
                    .toArray();
            NotPushable.unless(named.length == 1);
            return named[0];
        }
        NotPushable.unless(
                !(key instanceof Expr.Name) || names.key(key).findAny().isPresent());
        NotPushable.unless(key.contains(node -> node instanceof Expr.Name || Functions.isAggregate(node))
                && !key.contains(node -> node instanceof Expr.Subquery
                        || node instanceof Expr.Star
                        || node instanceof Expr.Positional
                        || Functions.is(node, Functions.Kind.EXPANDING)
                        || (node instanceof Expr.Name name
                                && (names.isAlias(name.path().getFirst())
                                        || names.from().find(name).isEmpty()))));
        int same = select.items().stream().map(Item::value).toList().indexOf(key);
        if (same >= 0 && select.items().stream().noneMatch(BlockNames::mayBeSeveralColumns)) {
            return same;
        }
        NotPushable.unless(
                !List.of().equals(select.distinctOn()) && !select.groupBy().all());
        items.add(new Item(key, "sort key " + items.size()));
        return shown.size() + items.size() - select.items().size() - 1;
    }

    /** Has {@code arg_min} and {@code arg_max} choose among ties as they do where {@link ArgExtremes} splits them. */
    private Query withTiesSettled(Query part) {
        if (!(select.from() instanceof Relation.Table table && sources.containsKey(table.name()))
                || part.expressions().stream().noneMatch(expr -> expr.contains(SplitPlanner::isArgExtreme))) {
            return part;
        }
        NotPushable.unless(new Aggregation(block, select, new Scope(List.of(table), sources), binder).readsRowOrder());
        showRowOrder();
        return part.mapExpressions(expr -> expr.rewrite(node -> {
            if (!(node instanceof Expr.Call call && isArgExtreme(call))) {
                return node;
            }
            Stream<Expr> places = ArgExtremes.ROW_ORDER.stream()
                    .map(column -> Expr.Name.of(table.alias().name(), column.name()))
                    .map(place -> call.name().contains("max") ? Expr.Call.of("-", place) : place);
            Expr rank = Expr.Call.of(
                    "row", Stream.concat(Stream.of(call.argument(1)), places).toArray(Expr[]::new));
            List<Expr> conditions = new ArrayList<>(Exprs.conjuncts(call.filter()));
            conditions.add(Operator.IS_NOT_NULL.of(call.argument(1)));
            return Expr.Call.of(call.name(), call.argument(0), rank).withFilter(Exprs.allOf(conditions));
        }));
    }

    private static boolean isArgExtreme(Expr node) {
        return node instanceof Expr.Call call
                && call.name().matches("arg_?(min|max)|(min|max)_by")
                && call.arguments().size() == 2;
    }

    /** A subquery could take the table's whole row, which must not gain columns. */
    private void showRowOrder() {
        if (!(select.from() instanceof Relation.Table table
                && sources.get(table.name()) instanceof Source.Table stored)) {
            throw new NotPushable();
        }
        NotPushable.unless(Exprs.conjuncts(select.where()).stream()
                .allMatch(condition -> Functions.isPerRow(condition)
                        && new Scope(List.of(table), sources)
                                .resolveAll(condition)
                                .isPresent()));
        Source shown = stored.showing(ArgExtremes.ROW_ORDER.stream()
                .filter(column -> !stored.fields().contains(column))
                .toList());
        sources.put(table.name(), shown);
        binder.declare(table.name(), shown.columns());
    }

    private List<ResultColumn> columnsOf(Query query) {
        return binder.columnsAlone(withCtesInUse(query, outerCtes, same -> same))
                .orElseThrow(NotPushable::new);
    }

    private static Expr column(int index) {
        return Expr.Name.of(ALIAS, "c" + index);
    }
}
