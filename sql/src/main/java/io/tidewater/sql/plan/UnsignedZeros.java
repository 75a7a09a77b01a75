package io.tidewater.sql.plan;

import io.tidewater.core.batch.ResultColumn;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Exprs;
import io.tidewater.sql.tree.Item;
import io.tidewater.sql.tree.Operator;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.Relation;
import io.tidewater.sql.tree.Select;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * To SQL, 0.0 and -0.0 are one value, and so are all NaNs. Of such values DuckDB keeps the first that it meets, which depends on
 * where the rows are stored. So each block that groups rows or removes duplicates gives them without a sign, as a
 * {@link Step.Group} does.
 */
final class UnsignedZeros {
    private static final Pattern FLOATING = Pattern.compile("(REAL|FLOAT|DOUBLE)(\\[])*");

    private final Binder binder;

    private UnsignedZeros(Binder binder) {
        this.binder = binder;
    }

    /** A statement that neither reads nor gives floating-point values costs no binding. */
    static Query apply(Query query, List<Read> reads, List<ResultColumn> columns, Binder binder) {
        return Stream.concat(columns.stream(), reads.stream().flatMap(read -> read.columns().stream()))
                        .anyMatch(UnsignedZeros::isFloating)
                ? new UnsignedZeros(binder).inWhole(query, List.of())
                : query;
    }

    private Query inWhole(Query block, List<Query.Cte> outerCtes) {
        Query inner = inSubqueries(block, outerCtes, false);
        Query changed = inItems(inner, outerCtes);
        boolean chooses = chooses(block);
        // A correlated subquery does not bind alone, and stays as it is.
        List<ResultColumn> columns = chooses || !changed.equals(inner) ? columnsOf(block, outerCtes) : List.of();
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

    /** An item can show the sign of an extreme in other ways, as {@code 1 / min(x)} does, or take it over a window. */
    private Query inItems(Query block, List<Query.Cte> outerCtes) {
        if (!(block.body() instanceof Select select) || select.distinctOn() != null) {
            return block;
        }
        List<Expr> extremes = select.items().stream()
                .map(Item::value)
                .flatMap(value -> value instanceof Expr.Call ? value.children().stream() : Stream.of(value))
                .flatMap(Expr::nodes)
                .filter(UnsignedZeros::isExtreme)
                .filter(node -> !node.contains(Expr.Star.class::isInstance))
                .distinct()
                .toList();
        List<Item> probe = Stream.concat(
                        select.items().stream(), extremes.stream().map(Item::of))
                .toList();
        List<ResultColumn> types =
                extremes.isEmpty() ? List.of() : columnsOf(block.withBody(select.withItems(probe)), outerCtes);
        if (types.isEmpty()) {
            return block;
        }
        UnaryOperator<Expr> change = node -> extremes.contains(node)
                ? unsigned(node, types.get(types.size() - extremes.size() + extremes.indexOf(node)))
                : node;
        return block.withBody(select.withItems(Item.map(select.items(), value -> value.rewrite(change))));
    }

    /** The sides of a set operation keep their form if its ORDER BY names their expressions, or if it is recursive. */
    private Query inSubqueries(Query block, List<Query.Cte> outerCtes, boolean isFixed) {
        List<Query.Cte> ctes = block.ctes();
        return block.mapQueries(inner -> {
            int own = ctes.stream().map(Query.Cte::query).toList().indexOf(inner);
            List<Query.Cte> visible = Stream.concat(
                            outerCtes.stream(), ctes.stream().limit(own < 0 ? ctes.size() : own))
                    .toList();
            boolean keepsForm = own < 0
                    ? block.body() instanceof Query.SetOperation && (isFixed || BlockPlanner.ordersByExpression(block))
                    : ctes.get(own).recursive();
            return keepsForm ? inSubqueries(inner, visible, true) : inWhole(inner, visible);
        });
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

    private List<ResultColumn> columnsOf(Query block, List<Query.Cte> ctes) {
        Query whole = ctes.isEmpty()
                ? block
                : Query.of(Select.of(List.of(Item.of(Expr.Star.ALL)), derived(block), null))
                        .withCtes(ctes);
        return binder.columnsAlone(whole).orElse(List.of());
    }

    private static Relation derived(Query block) {
        return new Relation.Derived(block, Relation.Alias.of("signed"));
    }

    private static Expr unsigned(Expr value, ResultColumn column) {
        return isFloating(column) ? unsigned(value, column.sqlType()) : value;
    }

    private static Expr unsigned(Expr value, String type) {
        if (type.endsWith("[]")) {
            Expr element = Expr.Name.of("signed_element");
            return Expr.Call.of(
                    "list_transform",
                    value,
                    Operator.LAMBDA.of(element, unsigned(element, type.substring(0, type.length() - 2))));
        }
        return Operator.CASE.of(
                Expr.Call.of("isnan", value),
                Expr.Cast.of(Expr.Literal.of("NaN"), type),
                Expr.Call.of("+", value, Expr.Literal.of(0)));
    }

    private static boolean isFloating(ResultColumn column) {
        return FLOATING.matcher(column.sqlType()).matches();
    }
}
