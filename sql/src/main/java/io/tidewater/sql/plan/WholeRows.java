package io.tidewater.sql.plan;

import io.tidewater.core.schema.Identifiers;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Exprs;
import io.tidewater.sql.tree.Functions;
import io.tidewater.sql.tree.Item;
import io.tidewater.sql.tree.Operator;
import io.tidewater.sql.tree.Order;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.Relation;
import io.tidewater.sql.tree.Select;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Spells out a table's whole row wherever its bare alias stands for that. To DuckDB a lambda's parameter comes first, then a column of
 * the nearest block, and then the row. An item's name comes first only as a whole key of ORDER BY or DISTINCT ON, and in HAVING.
 */
final class WholeRows {
    private final String alias;
    private final Expr row;
    private final Binder binder;

    WholeRows(String alias, List<String> columns, Binder binder) {
        this.alias = alias;
        this.binder = binder;
        row = Expr.Call.of("struct_pack")
                .withArguments(columns.stream()
                        .map(column -> new Item(Expr.Name.of(alias, column), column))
                        .toList());
    }

    /** The table is in this block's FROM, which can name these CTEs besides its own. */
    Query spellOut(Query block, List<Query.Cte> ctes) {
        return spellOut(block.withCtes(List.of()), concat(ctes, block.ctes()), true)
                .withCtes(block.ctes());
    }

    private Query spellOut(Query block, List<Query.Cte> outerCtes, boolean isOwn) {
        if (block.allNodes().noneMatch(this::isAlias)) {
            return block;
        }
        List<Query.Cte> ctes = concat(outerCtes, block.ctes());
        if (!(block.body() instanceof Select written)) {
            return block.mapQueries(inner -> spellOut(inner, ctes, false));
        }
        List<Relation> visible = Scope.visible(written.from());
        if (!isOwn && visible.stream().anyMatch(relation -> Identifiers.same(relation.aliasName(), alias))) {
            return block;
        }
        Select select = written.withFrom(written.from().rewrite(relation -> {
            if (!(relation instanceof Relation.Derived(Query inner, Relation.Alias name))
                    || inner.allNodes().noneMatch(this::isAlias)) {
                return relation;
            }
            List<Relation> earlier =
                    visible.stream().takeWhile(other -> !other.equals(relation)).toList();
            boolean seesTable =
                    !isOwn || earlier.stream().anyMatch(other -> Identifiers.same(other.aliasName(), alias));
            return seesTable && !hasColumn(earlier, ctes)
                    ? new Relation.Derived(spellOut(inner, ctes, false), name)
                    : relation;
        }));
        Query rest = block.withBody(select)
                .withCtes(block.ctes().stream()
                        .map(cte -> cte.with(cte.name(), spellOut(cte.query(), ctes, false)))
                        .toList());
        boolean isItem = select.items().stream().anyMatch(item -> Identifiers.same(item.name(), alias));
        Query changed = inClauses(rest, select, isItem, ctes);
        if (changed.equals(rest) || hasColumn(visible, ctes)) {
            return rest;
        }
        if (isItem && !isOwn) {
            throw HiddenColumns.refusal("an item that has its table's name");
        }
        return changed;
    }

    private Query inClauses(Query block, Select select, boolean isItem, List<Query.Cte> ctes) {
        UnaryOperator<Expr> change = expr -> replace(expr, ctes, false);
        UnaryOperator<Expr> inKey = key -> isItem && isAlias(key) ? key : change.apply(key);
        boolean isGrouped = select.groupBy().keys().stream().anyMatch(this::isAlias);
        Select changed = select.withItems(select.items().stream()
                        .map(item -> item.namedBefore(change))
                        .toList())
                .mapExpressions(change);
        List<Expr> distinctOn = select.distinctOn();
        return new Query(
                block.ctes(),
                new Select(
                        distinctOn == null
                                ? null
                                : distinctOn.stream().map(inKey).toList(),
                        changed.items(),
                        changed.from(),
                        changed.where(),
                        changed.groupBy(),
                        Exprs.mapNullable(select.having(), having -> replace(having, ctes, isItem && !isGrouped)),
                        changed.qualify(),
                        select.sample()),
                Order.map(block.orderBy(), inKey),
                block.limit());
    }

    private Expr replace(Expr expr, List<Query.Cte> ctes, boolean onlyInAggregates) {
        if (isAlias(expr)) {
            return onlyInAggregates ? expr : row;
        }
        if (Exprs.isOperation(expr, Operator.LAMBDA)
                && expr.children().getFirst().contains(this::isAlias)) {
            return expr;
        }
        Expr changed = expr.mapChildren(
                child -> replace(child, ctes, onlyInAggregates && !Functions.is(expr, Functions.Kind.AGGREGATE)));
        return changed instanceof Expr.Subquery subquery
                ? subquery.withQuery(spellOut(subquery.query(), ctes, false))
                : changed;
    }

    private boolean hasColumn(List<Relation> relations, List<Query.Cte> ctes) {
        Relation all = relations.stream().reduce(Relation.Join::cross).orElse(new Relation.None());
        return !(all instanceof Relation.None)
                && binder
                        .columnsAlone(Query.of(Select.of(List.of(Item.of(Expr.Star.ALL)), all, null))
                                .withCtes(ctes))
                        .orElseThrow(() -> HiddenColumns.refusal("a name that may be a table's or a column's"))
                        .stream()
                        .anyMatch(column -> Identifiers.same(column.name(), alias));
    }

    private boolean isAlias(Expr node) {
        return node instanceof Expr.Name(List<String> path)
                && path.size() == 1
                && Identifiers.same(path.getFirst(), alias);
    }

    private static List<Query.Cte> concat(List<Query.Cte> outer, List<Query.Cte> own) {
        return Stream.concat(outer.stream(), own.stream()).toList();
    }
}
