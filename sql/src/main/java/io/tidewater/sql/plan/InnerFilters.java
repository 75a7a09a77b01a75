package io.tidewater.sql.plan;

import io.tidewater.core.schema.Identifiers;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Exprs;
import io.tidewater.sql.tree.Functions;
import io.tidewater.sql.tree.Item;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.Relation;
import io.tidewater.sql.tree.Select;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Copies simple conditions into a subquery or CTE that passes a table's columns through, so that
 * {@code SELECT * FROM (SELECT * FROM t) WHERE key = 7} is a lookup too. Reporting tools wrap queries in this way.
 */
final class InnerFilters {
    private InnerFilters() {}

    static Query apply(Query statement, Map<String, Source> sources) {
        Query query = intoSubqueries(statement, sources);
        // A CTE can read only earlier ones, so it has its own conditions before it passes them on.
        for (int index = query.ctes().size() - 1; index >= 0; index--) {
            List<Query.Cte> ctes = new ArrayList<>(query.ctes());
            ctes.set(index, intoCte(ctes.get(index), query, sources));
            query = query.withCtes(ctes);
        }
        return query;
    }

    private static Query intoSubqueries(Query written, Map<String, Source> sources) {
        Query block = inlineCte(written);
        if (block.body() instanceof Select outer
                && outer.from() instanceof Relation.Derived(Query query, Relation.Alias alias)) {
            block = block.withBody(outer.withFrom(new Relation.Derived(filtered(query, alias, outer, sources), alias)));
        }
        return block.mapQueries(inner -> intoSubqueries(inner, sources));
    }

    /** A CTE with one reader takes that reader's conditions where it stands, and so still sees none of the columns around that. */
    private static Query.Cte intoCte(Query.Cte cte, Query statement, Map<String, Source> sources) {
        if (!isJustASubquery(cte, statement)) {
            return cte;
        }
        for (Query block : statement.blocks().toList()) {
            if (block.body() instanceof Select reader
                    && reader.from() instanceof Relation.Table table
                    && table.name().equals(cte.name())) {
                Query filtered = filtered(cte.query(), table.alias(), reader, sources);
                return filtered.equals(cte.query()) ? cte : cte.with(cte.name(), intoSubqueries(filtered, sources));
            }
        }
        return cte;
    }

    /** The query, which is the whole FROM of {@code outer}, with those of its conditions that can move. */
    private static Query filtered(Query query, Relation.Alias alias, Select outer, Map<String, Source> sources) {
        if (outer.sample().isEmpty()
                && alias.columns().isEmpty()
                && alias.sample().isEmpty()
                && query.body() instanceof Select inner
                && treatsRowsAlone(query, inner)) {
            Scope scope = new Scope(List.of(inner.from()), sources);
            List<Expr> conditions = new ArrayList<>(Exprs.conjuncts(inner.where()));
            boolean isGuarded = dropsRowsLater(inner, scope);
            for (Expr written : Exprs.conjuncts(outer.where())) {
                Optional<Expr> copy = Optional.of(written)
                        .filter(Comparisons::isSimple)
                        .flatMap(condition -> Scope.substitute(condition, name -> origin(name, alias, inner, scope)))
                        .filter(condition -> !Conditions.isConstant(condition));
                if (copy.isPresent() && (!isGuarded || Comparisons.cannotFail(copy.get(), scope))) {
                    conditions.add(copy.get());
                } else {
                    isGuarded = true;
                }
            }
            return query.withBody(inner.withWhere(Exprs.allOf(conditions)));
        }
        return query;
    }

    /** Whether a condition that is added to its WHERE could meet rows that it does not give. */
    private static boolean dropsRowsLater(Select select, Scope scope) {
        return !(select.from() instanceof Relation.Table)
                || select.having() != null
                || select.qualify() != null
                || !Exprs.conjuncts(select.where()).stream()
                        .allMatch(condition -> Functions.isPerRow(condition)
                                && scope.resolveAll(condition).isPresent());
    }

    private static boolean isJustASubquery(Query.Cte cte, Query block) {
        return cte.columns().isEmpty()
                && !cte.materialization().equals("MATERIALIZED")
                && references(block, cte.name()) == 1;
    }

    /** A block's CTE that is its whole FROM, and is used nowhere else, is just a subquery. */
    private static Query inlineCte(Query block) {
        if (!(block.body() instanceof Select select && select.from() instanceof Relation.Table table)) {
            return block;
        }
        for (Query.Cte cte : block.ctes()) {
            if (cte.name().equals(table.name()) && isJustASubquery(cte, block)) {
                return block.withCtes(block.ctes().stream()
                                .filter(other -> !other.name().equals(cte.name()))
                                .toList())
                        .withBody(select.withFrom(new Relation.Derived(cte.query(), table.alias())));
            }
        }
        return block;
    }

    private static long references(Query query, String name) {
        return query.blocks()
                .map(Query::body)
                .filter(Select.class::isInstance)
                .flatMap(body -> ((Select) body).from().nodes(Relation.Table.class))
                .filter(table -> table.name().equals(name))
                .count();
    }

    /** Whether leaving out some rows, or some whole groups, changes nothing about the others. */
    private static boolean treatsRowsAlone(Query query, Select select) {
        List<Expr> distinctOn = select.distinctOn();
        return query.limit().equals(Query.Limit.NONE)
                && select.groupBy().isPlain()
                && (distinctOn == null || distinctOn.isEmpty())
                && query.expressions().stream()
                        .flatMap(Expr::nodes)
                        .noneMatch(node -> node instanceof Expr.Window
                                || node instanceof Expr.Collate
                                || Functions.is(node, Functions.Kind.EXPANDING));
    }

    /** The table's column that a column of the subquery shows unchanged. */
    private static Optional<Expr> origin(Expr.Name name, Relation.Alias alias, Select inner, Scope scope) {
        List<String> path = name.path();
        String wanted = path.getLast();
        if (path.size() > 2 || (path.size() == 2 && !Identifiers.same(path.getFirst(), alias.name()))) {
            return Optional.empty();
        }
        if (inner.items().equals(List.of(Item.of(Expr.Star.ALL))) && inner.from() instanceof Relation.Table) {
            return scope.resolveAll(Expr.Name.of(wanted));
        }
        if (!Scope.keepTheirNames(inner.items().stream().map(Item::columnName).toList())
                || inner.items().stream().anyMatch(BlockNames::hasUnknownNames)) {
            return Optional.empty();
        }
        return inner.items().stream()
                .filter(item -> Identifiers.same(item.columnName(), wanted))
                .findFirst()
                .map(Item::value)
                .filter(value -> value instanceof Expr.Name column && !isAlsoAlias(column, inner))
                .flatMap(scope::resolveAll);
    }

    private static boolean isAlsoAlias(Expr.Name column, Select select) {
        return select.items().stream()
                .anyMatch(item -> Identifiers.same(item.name(), column.path().getLast())
                        && !item.value().equals(column));
    }
}
