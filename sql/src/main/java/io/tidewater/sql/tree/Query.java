package io.tidewater.sql.tree;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A whole SELECT, a subquery, or one side of a set operation. */
public record Query(List<Cte> ctes, Body body, List<Order> orderBy, Limit limit) {
    public sealed interface Body permits Select, SetOperation {}

    /** {@code operator} is its keywords, such as UNION ALL. */
    public record SetOperation(String operator, List<Query> parts) implements Body {}

    /** {@code materialization} is empty, MATERIALIZED or NOT MATERIALIZED. */
    public record Cte(String name, List<String> columns, Query query, boolean recursive, String materialization) {
        public Cte with(String newName, Query newQuery) {
            return new Cte(newName, columns, newQuery, recursive, materialization);
        }
    }

    public record Limit(@Nullable Expr count, @Nullable Expr offset, boolean percent) {
        public static final Limit NONE = new Limit(null, null, false);

        public Limit map(UnaryOperator<Expr> change) {
            return new Limit(Exprs.mapNullable(count, change), Exprs.mapNullable(offset, change), percent);
        }
    }

    public static Query of(Body body) {
        return new Query(List.of(), body, List.of(), Limit.NONE);
    }

    public Query withBody(Body other) {
        return new Query(ctes, other, orderBy, limit);
    }

    public Query withCtes(List<Cte> others) {
        return new Query(others, body, orderBy, limit);
    }

    /** Replaces each whole expression of this block: in its clauses, its joins, and its table functions. */
    public Query mapExpressions(UnaryOperator<Expr> change) {
        Body changed = body instanceof Select select ? select.mapExpressions(change) : body;
        return new Query(ctes, changed, Order.map(orderBy, change), limit.map(change));
    }

    /** Replaces each query directly inside this one: CTEs, sides of a set operation, and subqueries of every kind. */
    public Query mapQueries(UnaryOperator<Query> change) {
        List<Cte> changedCtes = ctes.stream()
                .map(cte -> cte.with(cte.name(), change.apply(cte.query())))
                .toList();
        Body changedBody = switch (body) {
            case SetOperation(String operator, List<Query> parts) ->
                new SetOperation(operator, parts.stream().map(change).toList());
            case Select select ->
                select.withFrom(select.from()
                        .rewrite(relation -> relation instanceof Relation.Derived derived
                                ? new Relation.Derived(change.apply(derived.query()), derived.alias())
                                : relation));
        };
        return new Query(changedCtes, changedBody, orderBy, limit)
                .mapExpressions(expr -> expr.rewrite(node -> node instanceof Expr.Subquery subquery
                        ? subquery.withQuery(change.apply(subquery.query()))
                        : node));
    }

    /** Replaces this query and every one inside it, the innermost first. */
    public Query rewrite(UnaryOperator<Query> change) {
        return change.apply(mapQueries(inner -> inner.rewrite(change)));
    }

    /** Like {@link #rewrite}, but each is given with the CTEs that it can name besides its own. */
    public Query rewriteWithCtes(List<Cte> outer, BiFunction<Query, List<Cte>, Query> change) {
        List<Cte> visible = new ArrayList<>(outer);
        for (Cte cte : ctes) {
            List<Cte> within = cte.recursive()
                    ? Stream.concat(visible.stream(), Stream.of(cte)).toList()
                    : visible;
            visible.add(cte.with(cte.name(), cte.query().rewriteWithCtes(within, change)));
        }
        Query rest = withCtes(List.of()).mapQueries(inner -> inner.rewriteWithCtes(visible, change));
        return change.apply(rest.withCtes(List.copyOf(visible.subList(outer.size(), visible.size()))), outer);
    }

    /** Replaces every expression node at every depth. */
    public Query rewriteExpressions(UnaryOperator<Expr> change) {
        return rewrite(query -> query.mapExpressions(expr -> expr.rewrite(change)));
    }

    /** The whole expressions of this block. */
    public List<Expr> expressions() {
        List<Expr> found = new ArrayList<>();
        mapExpressions(expr -> {
            found.add(expr);
            return expr;
        });
        return found;
    }

    /** This query and every one inside it. */
    public Stream<Query> blocks() {
        List<Query> found = new ArrayList<>();
        rewrite(query -> {
            found.add(query);
            return query;
        });
        return found.stream();
    }

    /** Every expression node at every depth. */
    public Stream<Expr> allNodes() {
        return blocks().flatMap(block -> block.expressions().stream()).flatMap(Expr::nodes);
    }
}
