package io.tidewater.sql.plan;

import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.Identifiers;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Exprs;
import io.tidewater.sql.tree.Functions;
import io.tidewater.sql.tree.Item;
import io.tidewater.sql.tree.Operator;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.Relation;
import io.tidewater.sql.tree.Select;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * To SQL, 0.0 and -0.0 are one value, and so are all NaNs. Of such values DuckDB keeps the first that it meets, which depends on
 * where the rows are stored. So each block that groups rows or removes duplicates gives them without a sign, as a
 * {@link Step.Group} does.
 */
final class UnsignedZeros {
    /**
     * What a block can name outside itself.
     *
     * @param froms of the enclosing blocks, the innermost last
     */
    private record Outside(List<Query.Cte> ctes, List<Relation> froms) {}

    private static final String ALIAS = "signed";

    private final Binder binder;

    private UnsignedZeros(Binder binder) {
        this.binder = binder;
    }

    /** A statement that neither reads nor gives floating-point values costs no binding. */
    static Query apply(Query query, List<Read> reads, List<ResultColumn> columns, Binder binder) {
        return Stream.concat(columns.stream(), reads.stream().flatMap(read -> read.columns().stream()))
                        .anyMatch(UnsignedZeros::isFloating)
                ? new UnsignedZeros(binder).inWhole(query, new Outside(List.of(), List.of()))
                : query;
    }

    private Query inWhole(Query block, Outside outside) {
        Query inner = inHaving(inSubqueries(block, outside, false), outside);
        Query changed = inItems(inner, outside);
        boolean chooses = chooses(block);
        List<ResultColumn> columns = chooses || !changed.equals(inner) ? columnsOf(block, outside) : List.of();
        if (columns.isEmpty() || (changed.equals(inner) && columns.stream().noneMatch(UnsignedZeros::isFloating))) {
            return inner;
        }
        List<Item> items = IntStream.range(0, columns.size())
                .mapToObj(index -> {
                    Expr value = new Expr.Positional(index + 1);
                    return new Item(
                            chooses ? unsigned(value, columns.get(index)) : value,
                            columns.get(index).name());
                })
                .toList();
        return Query.of(Select.of(items, derived(changed), null));
    }

    /** An item can show the sign of an extreme or a key in other ways, as {@code 1 / min(x)} does, or take it over a window. */
    private Query inItems(Query block, Outside outside) {
        if (!(block.body() instanceof Select select) || select.distinctOn() != null) {
            return block;
        }
        List<Expr> keys = keyColumns(select);
        List<Expr> chosen = new ArrayList<>();
        inParts(select, keys, node -> {
            chosen.add(node);
            return node;
        });
        List<Item> probe = Stream.concat(
                        select.items().stream(), chosen.stream().map(Item::of))
                .toList();
        List<ResultColumn> types =
                chosen.isEmpty() ? List.of() : columnsOf(block.withBody(select.withItems(probe)), outside);
        return types.isEmpty()
                ? block
                : block.withBody(inParts(
                        select,
                        keys,
                        node -> unsigned(node, types.get(types.size() - chosen.size() + chosen.indexOf(node)))));
    }

    /** HAVING sees the extremes and the keys as the items show them, also through their aliases. */
    private Query inHaving(Query block, Outside outside) {
        if (!(block.body() instanceof Select select) || select.having() == null) {
            return block;
        }
        Map<Expr, Expr> meanings = new HashMap<>();
        for (Item item : select.items()) {
            boolean namesKey = select.groupBy().keys().stream()
                    .flatMap(key -> key.nodes(Expr.Name.class))
                    .anyMatch(name -> Identifiers.same(name.path().getLast(), item.name()));
            if (!item.name().isEmpty() && !namesKey && isExtreme(item.value())) {
                meanings.put(Expr.Name.of(item.name()), item.value());
            }
        }
        List<Expr> keys = Stream.concat(keyColumns(select).stream(), meanings.keySet().stream())
                .toList();
        List<Expr> chosen = new ArrayList<>();
        inParts(select.having(), keys, node -> {
            chosen.add(node);
            return node;
        });
        List<Item> probe = Stream.concat(
                        select.items().stream(),
                        chosen.stream().map(node -> Item.of(meanings.getOrDefault(node, node))))
                .toList();
        List<ResultColumn> types =
                chosen.isEmpty() ? List.of() : columnsOf(block.withBody(select.withItems(probe)), outside);
        return types.isEmpty()
                ? block
                : block.withBody(select.withHaving(inParts(
                        select.having(),
                        keys,
                        node -> unsigned(node, types.get(types.size() - chosen.size() + chosen.indexOf(node))))));
    }

    /** Replaces the extremes and the keys that are parts of items. */
    private static Select inParts(Select select, List<Expr> keys, UnaryOperator<Expr> change) {
        return select.withItems(Item.map(
                select.items(),
                value -> keys.contains(value) || (value instanceof Expr.Call && isExtreme(value))
                        ? value
                        : inParts(value, keys, change)));
    }

    private static Expr inParts(Expr node, List<Expr> keys, UnaryOperator<Expr> change) {
        if (keys.contains(node) || (isExtreme(node) && !node.contains(Expr.Star.class::isInstance))) {
            return change.apply(node);
        }
        boolean hidesKeys = Functions.is(node, Functions.Kind.AGGREGATE)
                || node instanceof Expr.Star
                || Exprs.isOperation(node, Operator.GROUPING)
                || Exprs.isOperation(node, Operator.LAMBDA);
        return node.mapChildren(child -> inParts(child, hidesKeys ? List.of() : keys, change));
    }

    /** None unless all keys are columns, since an item that is itself a key must stay as it is. */
    private static List<Expr> keyColumns(Select select) {
        List<Item> items = select.items();
        List<Expr> keys = new ArrayList<>();
        for (Expr key : select.groupBy().keys()) {
            OptionalInt place = Exprs.ordinal(key, items.size());
            keys.add(place.isPresent() ? items.get(place.getAsInt()).value() : key);
        }
        boolean areColumns = items.stream().noneMatch(item -> item.value().contains(Expr.Star.class::isInstance))
                && keys.stream()
                        .allMatch(key -> key instanceof Expr.Name(List<String> path)
                                && items.stream()
                                        .allMatch(item -> item.value() instanceof Expr.Name
                                                || !Identifiers.same(item.name(), path.getFirst())));
        return areColumns ? keys : List.of();
    }

    /** The sides of a set operation keep their form if its ORDER BY names their expressions, or if it is recursive. */
    private Query inSubqueries(Query block, Outside outside, boolean isFixed) {
        List<Query.Cte> ctes = block.ctes();
        return block.mapQueries(inner -> {
            int own = ctes.stream().map(Query.Cte::query).toList().indexOf(inner);
            Outside visible = new Outside(
                    Stream.concat(outside.ctes().stream(), ctes.stream().limit(own < 0 ? ctes.size() : own))
                            .toList(),
                    Stream.concat(outside.froms().stream(), own < 0 ? seenBy(inner, block) : Stream.empty())
                            .toList());
            boolean keepsForm = own < 0
                    ? block.body() instanceof Query.SetOperation && (isFixed || BlockPlanner.ordersByExpression(block))
                    : ctes.get(own).recursive();
            return keepsForm ? inSubqueries(inner, visible, true) : inWhole(inner, visible);
        });
    }

    /** A subquery in FROM sees the relations before it, and any other sees them all. */
    private static Stream<Relation> seenBy(Query inner, Query block) {
        if (!(block.body() instanceof Select select) || select.from() instanceof Relation.None) {
            return Stream.empty();
        }
        List<Relation> all = Scope.visible(select.from());
        List<Relation> before = all.stream()
                .takeWhile(relation -> !(relation instanceof Relation.Derived derived
                        && derived.query().equals(inner)))
                .toList();
        return before.size() == all.size()
                ? Stream.of(select.from())
                : before.stream().reduce(Relation.Join::cross).stream();
    }

    private static boolean isExtreme(Expr node) {
        Expr call = node instanceof Expr.Window window ? window.call() : node;
        return Exprs.isCall(call, "min") || Exprs.isCall(call, "max");
    }

    private static boolean chooses(Query block) {
        return switch (block.body()) {
            case Query.SetOperation(String operator, List<Query> parts) ->
                !operator.startsWith("UNION ALL") || parts.stream().anyMatch(UnsignedZeros::chooses);
            case Select select ->
                Aggregation.groups(block, select)
                        || select.from()
                                .nodes(Relation.Pivot.class)
                                .anyMatch(pivot -> !pivot.aggregates().isEmpty());
        };
    }

    /** Empty if the block names a group or an item of an enclosing one. */
    private List<ResultColumn> columnsOf(Query block, Outside outside) {
        return bound(block, outside.ctes())
                .or(() -> {
                    Query joined = block;
                    for (Relation from : outside.froms().reversed()) {
                        Item own = Item.of(new Expr.Star(ALIAS, List.of(), List.of(), List.of(), false, null));
                        joined = Query.of(Select.of(List.of(own), Relation.Join.cross(from, derived(joined)), null));
                    }
                    return outside.froms().isEmpty() ? Optional.empty() : bound(joined, outside.ctes());
                })
                .orElse(List.of());
    }

    private Optional<List<ResultColumn>> bound(Query block, List<Query.Cte> ctes) {
        return binder.columnsAlone(
                ctes.isEmpty()
                        ? block
                        : Query.of(Select.of(List.of(Item.of(Expr.Star.ALL)), derived(block), null))
                                .withCtes(ctes));
    }

    private static Relation derived(Query block) {
        return new Relation.Derived(block, Relation.Alias.of(ALIAS));
    }

    private static Expr unsigned(Expr value, ResultColumn column) {
        return Signs.removed(value, column.sqlType());
    }

    private static boolean isFloating(ResultColumn column) {
        return Signs.areIn(column.sqlType());
    }
}
