package io.tidewater.sql.plan;

import io.tidewater.core.batch.ResultColumn;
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
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One grouping block, split into partial rows that any subset of the rows can give, and a query that finishes them. */
final class Aggregation {
    private final Partials partials = new Partials();
    private final Map<Expr, Expr> overMerged = new HashMap<>();
    private final List<ResultColumn> columns;
    private final ArgExtremes extremes;
    private final AggregateRules rules;
    private final Select.GroupBy groupBy;

    /** The block over merged rows, with its FROM still to be filled in. */
    private final Query finish;

    /** Whether a block aggregates or removes duplicates. */
    static boolean groups(Query block, Select select) {
        return aggregates(block, select) || select.distinctOn() != null;
    }

    static boolean aggregates(Query block, Select select) {
        return select.groupBy().isPresent()
                || select.having() != null
                || block.expressions().stream().anyMatch(Functions::hasAggregate);
    }

    /** In {@code SELECT (SELECT max(t.x)) FROM t} the outer block aggregates. So it may in any clause but FROM and WHERE. */
    static boolean mayAggregate(Query block, Select select) {
        return aggregates(block, select)
                || block.withCtes(List.of())
                        .withBody(select.withWhere(null).withFrom(new Relation.None()))
                        .allNodes()
                        .anyMatch(Functions::isAggregate);
    }

    /**
     * Splits all of a block but its FROM and WHERE.
     *
     * @throws NotPushable if it is not of a shape that is known to be safe
     */
    Aggregation(Query block, Select select, Scope scope, Binder binder) {
        this(block, select, scope, binder, _ -> false);
    }

    /** @param isDivided whether no value of an expression occurs in two of the subsets */
    Aggregation(Query block, Select select, Scope scope, Binder binder, Predicate<Expr> isDivided) {
        requireSimple(block, select, binder);
        Aliases aliases = new Aliases(scope, select.items());
        List<Expr> items = IntStream.range(0, select.items().size())
                .mapToObj(aliases::item)
                .toList();
        Select.GroupBy written = groupKeys(block, select, aliases, items);
        Expr having = Exprs.mapNullable(select.having(), aliases::having);
        Expr qualify = Exprs.mapNullable(select.qualify(), aliases::afterGrouping);
        List<Order> orderBy = Order.map(block.orderBy(), key -> sortKey(key, aliases));

        List<Expr> later = new ArrayList<>(items);
        Stream.of(having, qualify).filter(Objects::nonNull).forEach(later::add);
        orderBy.forEach(key -> later.add(key.value()));
        List<Expr.Call> calls = aggregateCalls(later);
        Map<Expr, ResultColumn> types = findTypes(written.keys(), calls, select.from(), binder);
        columns = binder.columnsAlone(block).orElseThrow(NotPushable::new);
        NotPushable.unless(columns.size() == items.size());

        for (Expr key : written.keys()) {
            ResultColumn type = Objects.requireNonNull(types.get(key));
            overMerged.put(key, Partials.restore(partials.addKey(key, Partials.carrier(type)), type));
        }
        groupBy = new Select.GroupBy(partials.keyColumns(partials.keyCount()), written.sets(), false);
        Function<Expr, ResultColumn> typeOf = expr -> Objects.requireNonNull(types.get(expr));
        extremes = new ArgExtremes(partials, select.from(), typeOf);
        rules = new AggregateRules(partials, extremes, typeOf);
        // With grouping sets or any other DISTINCT, one subset gives a group several partial rows, and a value may be
        // in each.
        boolean addsUp = groupBy.isPlain()
                && calls.stream()
                        .filter(Expr.Call::distinct)
                        .allMatch(call -> call.name().equals("count")
                                && call.arguments().size() == 1
                                && isDivided.test(call.argument(0)));
        calls.forEach(call -> overMerged.put(call, rules.split(call, addsUp)));
        if (!partials.hasStates() && written.keys().isEmpty()) {
            rules.count(Expr.Call.of("count_star"));
        }
        NotPushable.unless(groupBy.isPlain() || !partials.hasGroupWide());

        List<Item> finalItems = IntStream.range(0, items.size())
                .mapToObj(index -> new Item(
                        lift(items.get(index), written), columns.get(index).name()))
                .toList();
        Select finalSelect = new Select(
                select.distinctOn(),
                finalItems,
                new Relation.None(),
                Exprs.mapNullable(having, expr -> lift(expr, written)),
                Select.GroupBy.NONE,
                null,
                Exprs.mapNullable(qualify, expr -> lift(expr, written)),
                "");
        finish = new Query(block.ctes(), finalSelect, Order.map(orderBy, key -> lift(key, written)), block.limit());
    }

    Partials partials() {
        return partials;
    }

    List<ResultColumn> columns() {
        return columns;
    }

    /** Whether the partial rows are made from {@link ArgExtremes#ROW_ORDER} too. */
    boolean readsRowOrder() {
        return extremes.readsRowOrder();
    }

    boolean hasGroupingSets() {
        return !groupBy.isPlain();
    }

    /** The index of the key that a result column shows unchanged, or -1. */
    int keyOfColumn(int column) {
        return groupBy.keys()
                .indexOf(((Select) finish.body()).items().get(column).value());
    }

    int groupKeyCount() {
        return groupBy.keys().size();
    }

    /** Whether each group gives exactly one row of the result. */
    boolean showsEachGroupOnce() {
        Select select = (Select) finish.body();
        return select.where() == null
                && select.qualify() == null
                && select.distinctOn() == null
                && select.items().stream().allMatch(item -> Functions.isPerRow(item.value()));
    }

    /** False if DISTINCT can make one row of the result from several groups. */
    boolean keepsGroupsApart() {
        Select select = (Select) finish.body();
        return select.distinctOn() == null
                || select.items().stream().map(Item::value).toList().containsAll(groupBy.keys());
    }

    /** How the state that a result column shows unchanged is merged, over {@link Partials#column}s. */
    Optional<Expr> mergeOfColumn(int column) {
        return ((Select) finish.body()).items().get(column).value() instanceof Expr.Cast cast
                        && overMerged.containsValue(cast)
                ? partials.mergeOf(cast.value())
                : Optional.empty();
    }

    /** From partial rows to the block's result. */
    Query finish(String input) {
        Relation merged =
                new Relation.Derived(partials.merge(input, groupBy, rules.extras()), Relation.Alias.of(Partials.ALIAS));
        return finish.withBody(((Select) finish.body()).withFrom(merged));
    }

    private static void requireSimple(Query block, Select select, Binder binder) {
        NotPushable.unless(select.sample().isEmpty(), "it cannot take a sample");
        List<Expr> distinctOn = select.distinctOn();
        NotPushable.unless(distinctOn == null || distinctOn.isEmpty(), "it cannot have DISTINCT ON");
        Query above = block.withBody(select.withWhere(null).withFrom(new Relation.None()));
        for (Expr node : above.expressions().stream().flatMap(Expr::nodes).toList()) {
            NotPushable.unless(
                    !(node instanceof Expr.Star || node instanceof Expr.Positional || node instanceof Expr.Collate),
                    "it must name its columns, and cannot use COLLATE");
            NotPushable.unless(!Functions.is(node, Functions.Kind.VOLATILE), "it cannot call a random function");
            if (node instanceof Expr.Subquery subquery) {
                NotPushable.unless(binder.columnsAlone(subquery.query()).isPresent());
            }
        }
    }

    /** The keys spelled out, each once, with their sets. */
    private static Select.GroupBy groupKeys(Query block, Select select, Aliases aliases, List<Expr> items) {
        Select.GroupBy groupBy = select.groupBy();
        if (groupBy.all() || !aggregates(block, select)) {
            // For SELECT DISTINCT too, the items are the keys.
            List<Expr> keys = items.stream()
                    .filter(item -> !Functions.hasAggregate(item) && hasColumn(item))
                    .distinct()
                    .toList();
            NotPushable.unless(!keys.isEmpty() || items.stream().anyMatch(Functions::hasAggregate));
            NotPushable.unless(groupBy.all() || select.qualify() == null);
            NotPushable.unless(block.expressions().stream()
                    .noneMatch(expr -> expr.contains(Expr.Window.class::isInstance) && !groupBy.all()));
            NotPushable.unless(
                    items.stream().allMatch(item -> Functions.hasAggregate(item) || Functions.isPerRow(item)));
            return Select.GroupBy.of(keys);
        }
        List<Expr> spelled = groupBy.keys().stream().map(aliases::groupKey).toList();
        List<Expr> keys = spelled.stream().distinct().toList();
        NotPushable.unless(keys.stream().allMatch(Functions::isPerRow), "a group key must depend on its row alone");
        if (groupBy.isPlain()) {
            return Select.GroupBy.of(keys);
        }
        NotPushable.unless(keys.size() == spelled.size() && keys.stream().allMatch(Aggregation::hasColumn));
        return new Select.GroupBy(keys, groupBy.sets(), false);
    }

    private static Expr sortKey(Expr key, Aliases aliases) {
        OptionalInt index = aliases.namedItem(key);
        return index.isPresent() ? Expr.Literal.of(index.getAsInt() + 1L) : aliases.afterGrouping(key);
    }

    private static List<Expr.Call> aggregateCalls(List<Expr> expressions) {
        List<Expr.Call> calls = expressions.stream()
                .flatMap(expr -> expr.nodes(Expr.Call.class))
                .filter(call -> Functions.is(call, Functions.Kind.AGGREGATE))
                .distinct()
                .toList();
        NotPushable.unless(
                calls.stream().flatMap(call -> call.children().stream()).allMatch(Functions::isPerRow),
                "an aggregate's arguments must depend on their row alone");
        return calls;
    }

    private static Map<Expr, ResultColumn> findTypes(
            List<Expr> keys, List<Expr.Call> calls, Relation from, Binder binder) {
        Set<Expr> wanted = new LinkedHashSet<>(keys);
        for (Expr.Call call : calls) {
            wanted.add(call);
            for (Item argument : call.arguments()) {
                wanted.add(argument.value());
                wanted.addAll(ArgExtremes.fieldsOf(argument.value()));
            }
        }
        List<Item> items = new ArrayList<>();
        wanted.forEach(expr -> items.add(Item.of(Functions.hasAggregate(expr) ? expr : Expr.Call.of("first", expr))));
        items.add(Item.of(Expr.Call.of("count_star")));
        List<ResultColumn> found =
                binder.columnsAlone(Query.of(Select.of(items, from, null))).orElseThrow(NotPushable::new);
        Map<Expr, ResultColumn> types = new HashMap<>();
        wanted.forEach(expr -> types.put(expr, found.get(types.size())));
        return types;
    }

    /** The same value, computed from merged keys and states. */
    private Expr lift(Expr expr, Select.GroupBy written) {
        Expr known = overMerged.get(expr);
        if (known != null && (hasColumn(expr) || Functions.hasAggregate(expr))) {
            return known;
        }
        if (Exprs.isOperation(expr, Operator.GROUPING)) {
            return rules.addExtra(expr.mapChildren(key -> {
                NotPushable.unless(written.keys().contains(key));
                return groupBy.keys().get(written.keys().indexOf(key));
            }));
        }
        NotPushable.unless(!(expr instanceof Expr.Name), "a column outside an aggregate must be a group key");
        return expr.mapChildren(child -> lift(child, written));
    }

    private static boolean hasColumn(Expr expr) {
        return expr.contains(Expr.Name.class::isInstance);
    }
}
