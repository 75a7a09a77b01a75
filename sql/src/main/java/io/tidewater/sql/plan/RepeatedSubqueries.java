package io.tidewater.sql.plan;

import io.tidewater.core.schema.Identifiers;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.Relation;
import io.tidewater.sql.tree.Select;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * DuckDB finds a key of GROUP BY in the later clauses by its spelling, and computes whatever it does not find from the group's other keys.
 * So a subquery that is repeated there must keep one spelling, with one name for each of its tables.
 */
final class RepeatedSubqueries {
    private RepeatedSubqueries() {}

    /** Changes the subqueries in one block's expressions, and those that may repeat a key only once. */
    static Query map(Query block, UnaryOperator<Query> change) {
        if (!(block.body() instanceof Select select) || !select.groupBy().isPresent()) {
            return block.mapExpressions(expr -> expr.rewrite(node -> node instanceof Expr.Subquery subquery
                    ? subquery.withQuery(change.apply(subquery.query()))
                    : node));
        }
        // A condition on the rows may narrow the scans of its subquery, so it shares them with no other.
        Set<Expr> onRows = Collections.newSetFromMap(new IdentityHashMap<>());
        onRows.addAll(
                Query.of(Select.of(List.of(), select.from(), select.where())).expressions());
        Predicate<String> isRelation = name -> block.blocks()
                .flatMap(each -> each.body() instanceof Select own ? own.from().nodes() : Stream.empty())
                .anyMatch(from -> Identifiers.same(from.aliasName(), name)
                        || (from instanceof Relation.Table table && Identifiers.same(table.name(), name)));
        Map<Expr, Query> changed = new HashMap<>();
        return block.mapExpressions(expr -> expr.rewrite(node -> {
            if (!(node instanceof Expr.Subquery subquery)) {
                return node;
            }
            return subquery.withQuery(
                    onRows.contains(expr)
                            ? change.apply(subquery.query())
                            : changed.computeIfAbsent(
                                    new Expr.Subquery(
                                            subquery.form(),
                                            folded(subquery.query(), isRelation),
                                            null,
                                            subquery.comparison()),
                                    _ -> change.apply(subquery.query())));
        }));
    }

    private static Query folded(Query query, Predicate<String> isRelation) {
        return query.rewriteExpressions(node -> RepeatedKeys.folded(node, isRelation))
                .rewrite(block -> block.body() instanceof Select select
                        ? block.withBody(select.withFrom(select.from().rewrite(RepeatedSubqueries::folded)))
                        : block);
    }

    private static Relation folded(Relation from) {
        return from instanceof Relation.Table(List<String> path, Relation.Alias alias)
                ? new Relation.Table(
                        path.stream().map(Identifiers::fold).toList(),
                        new Relation.Alias(Identifiers.fold(alias.name()), alias.columns(), alias.sample()))
                : from;
    }
}
