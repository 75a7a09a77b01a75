package io.tidewater.sql.plan;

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

/** Gives other forms to the clauses of a block that DuckDB gets wrong. See journal/duckdb-wrong-answers.md. */
final class FaultyBlocks {
    static final Query.Limit BARRIER = new Query.Limit(Expr.Literal.of(BlockPlanner.ALL_ROWS), null, false);

    private FaultyBlocks() {}

    static Query apply(Query statement) {
        boolean recurses =
                statement.blocks().flatMap(block -> block.ctes().stream()).anyMatch(Query.Cte::recursive);
        boolean filtersByChance = statement
                .blocks()
                .anyMatch(block -> block.body() instanceof Select select
                        && select.where() != null
                        && select.where().contains(Functions::isVolatile));
        return statement.rewrite(block -> switch (block.body()) {
            case Query.SetOperation _ -> recurses ? withOrderedLimit(block) : block;
            case Select select -> {
                Query drawn = block.withBody(withDistinctDraws(select));
                if (select.items().stream().noneMatch(FaultyBlocks::unnests)) {
                    yield drawn;
                }
                Query whole = withWholeDistinct(withOrdinals(withEmptyGroup(drawn)));
                // A random filter would move below the unnest, and keep or drop whole lists.
                yield filtersByChance && whole.limit().equals(Query.Limit.NONE)
                        ? new Query(whole.ctes(), whole.body(), whole.orderBy(), BARRIER)
                        : whole;
            }
        });
    }

    /** In a recursion, a union's LIMIT counts the rows of each side apart, unless they are sorted. */
    private static Query withOrderedLimit(Query union) {
        return union.orderBy().isEmpty() && !union.limit().equals(Query.Limit.NONE)
                ? new Query(
                        union.ctes(), union.body(), List.of(new Order(Expr.Literal.of(1), false, false)), union.limit())
                : union;
    }

    /** In a correlated subquery that finds no rows, the unnest of an aggregate gives NULL, unless a HAVING needs the count. */
    private static Query withEmptyGroup(Query block) {
        return block.body() instanceof Select select
                        && !select.groupBy().isPresent()
                        && select.having() == null
                        && select.items().stream()
                                .anyMatch(item -> unnests(item) && Functions.hasAggregate(item.value()))
                ? block.withBody(
                        select.withHaving(Operator.AT_LEAST.of(Expr.Call.of("count_star"), Expr.Literal.of(0))))
                : block;
    }

    private static boolean unnests(Item item) {
        return item.value().contains(node -> Exprs.isCall(node, "unnest"));
    }

    /** In ORDER BY, {@code #2} counts the items, though an unnested struct gives several columns. A plain 2 counts those. */
    private static Query withOrdinals(Query block) {
        List<Order> keys = Order.map(
                block.orderBy(), key -> key instanceof Expr.Positional(int index) ? Expr.Literal.of(index) : key);
        return new Query(block.ctes(), block.body(), keys, block.limit());
    }

    /** DISTINCT compares one column for each item, though an unnested struct gives several. So it moves to a block of its own. */
    private static Query withWholeDistinct(Query block) {
        if (!(block.body() instanceof Select select)
                || !List.of().equals(select.distinctOn())
                || !block.orderBy().stream()
                        .allMatch(key -> key.value() instanceof Expr.Literal || key.value() instanceof Expr.Star)) {
            return block;
        }
        Select all = new Select(
                null,
                select.items(),
                select.from(),
                select.where(),
                select.groupBy(),
                select.having(),
                select.qualify(),
                select.sample());
        Relation rows = new Relation.Derived(Query.of(all), Relation.Alias.of("~unnested"));
        return block.withBody(new Select(
                List.of(), List.of(Item.of(Expr.Star.ALL)), rows, null, Select.GroupBy.NONE, null, null, ""));
    }

    /** DuckDB takes the calls of random() in one WHERE for one value. */
    private static Select withDistinctDraws(Select select) {
        Expr where = select.where();
        if (where == null
                || where.nodes().filter(node -> Exprs.isCall(node, "random")).count() < 2) {
            return select;
        }
        int[] draws = {0};
        return select.withWhere(where.rewrite(
                node -> Exprs.isCall(node, "random") ? Operator.COALESCE.of(node, Expr.Literal.of(++draws[0])) : node));
    }
}
