package io.tidewater.sql.plan;

import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.Identifiers;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Exprs;
import io.tidewater.sql.tree.Item;
import io.tidewater.sql.tree.Operator;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.Relation;
import io.tidewater.sql.tree.Select;
import java.util.List;
import java.util.stream.Stream;

/**
 * Names the columns that COLUMNS and {@code #n} stand for in a materialized view's WHERE, since a view reads no others.
 *
 * @param columns those of the table when the view was made
 * @param binder knows the table without its hidden columns
 */
record ViewStars(Relation.Table table, List<Column> columns, Binder binder) {
    Expr expand(Expr where) {
        if (!where.contains(node -> node instanceof Expr.Star || node instanceof Expr.Positional)) {
            return where;
        }
        List<Expr> conditions = Exprs.conjuncts(where.rewrite(this::unpack)).stream()
                .flatMap(this::forEachColumn)
                .toList();
        return conditions.size() == 1 ? conditions.getFirst() : new Expr.Operation(Operator.AND, conditions);
    }

    private Expr unpack(Expr node) {
        return switch (node) {
            case Expr.Positional(int index)
            when index <= columns.size() -> named(columns.get(index - 1).name());
            case Expr.Operation(Operator operator, List<Expr> operands) ->
                new Expr.Operation(
                        operator, operands.stream().flatMap(this::spread).toList());
            case Expr.Call call ->
                call.withArguments(call.arguments().stream()
                        .flatMap(item -> spread(item.value()).map(value -> new Item(value, item.name())))
                        .toList());
            default -> node;
        };
    }

    private Stream<Expr> spread(Expr operand) {
        return Exprs.isOperation(operand, Operator.UNPACK)
                ? forEachColumn(operand.children().getFirst())
                : Stream.of(operand);
    }

    /** DuckDB allows only one star in an expression, though perhaps several times. */
    private Stream<Expr> forEachColumn(Expr expr) {
        Expr.Star star = expr.nodes(Expr.Star.class).findFirst().orElse(null);
        return star == null
                ? Stream.of(expr)
                : valuesOf(star).map(value -> expr.rewrite(node -> node.equals(star) ? value : node));
    }

    private Stream<Expr> valuesOf(Expr.Star star) {
        Expr plain = new Expr.Star(star.relation(), star.exclude(), List.of(), List.of(), true, star.pattern());
        return binder.describe(Query.of(Select.of(List.of(Item.of(plain)), table, null))).columns().stream()
                .map(ResultColumn::name)
                .map(name -> star.replace().stream()
                        .filter(item -> Identifiers.same(item.name(), name))
                        .map(Item::value)
                        .findFirst()
                        .orElse(named(name)));
    }

    private Expr named(String column) {
        return Expr.Name.of(table.aliasName(), column);
    }
}
