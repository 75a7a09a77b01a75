package io.tidewater.sql.plan;

import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Exprs;
import io.tidewater.sql.tree.Item;
import io.tidewater.sql.tree.Operator;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.Relation;
import io.tidewater.sql.tree.Select;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Keeps from a statement's expressions the rows of a table that have no partner in a join, by a subquery that drops them first.
 * One DuckDB's scans skip such rows by the join's keys, which our inputs cannot. The partners' tables are read once more for that.
 */
final class JoinedRowsFirst {
    private static final int MAX_ADDED_READS = 64;

    /** DuckDB moves no condition below a limit. */
    private static final Query.Limit BARRIER = new Query.Limit(Expr.Literal.of(BlockPlanner.ALL_ROWS), null, false);

    private record Filtered(String alias, List<Expr> conditions) {}

    private final Map<String, Source> sources;
    private final KeyFlowFacts facts;
    private final Map<String, Filtered> tables = new HashMap<>();
    private int addedReads;

    private JoinedRowsFirst(Query statement, Map<String, Source> sources, Arguments arguments) {
        this.sources = sources;
        facts = new KeyFlow(statement, sources).facts();
        statement.blocks().forEach(block -> {
            if (block.body() instanceof Select select) {
                Filters filters = new Filters(select, sources, Map.of());
                select.from()
                        .nodes(Relation.Table.class)
                        .forEach(table -> tables.put(
                                table.name(),
                                new Filtered(
                                        table.alias().name(),
                                        filters.of(table).stream()
                                                .map(condition -> harmless(condition, table, arguments))
                                                .toList())));
            }
        });
    }

    /** Adds the further mentions of tables to {@code sources}. */
    static Query apply(Query statement, Map<String, Source> sources, Arguments arguments) {
        JoinedRowsFirst rewrite = new JoinedRowsFirst(statement, sources, arguments);
        return statement.rewrite(block -> block.body() instanceof Select select
                ? block.withBody(select.withFrom(select.from().rewrite(rewrite::narrow)))
                : block);
    }

    private Relation narrow(Relation relation) {
        if (!(relation instanceof Relation.Table table)
                || facts.linksTo(table.name()).isEmpty()) {
            return relation;
        }
        Select rows = joinedRows(table.name(), table.name(), Expr.Star.ALL, List.of());
        return new Relation.Derived(new Query(List.of(), rows, List.of(), BARRIER), table.alias());
    }

    /** @param followers the tables for which this one is read, and which therefore do not narrow it */
    private Select joinedRows(String source, String readAs, Expr item, List<String> followers) {
        Filtered table = Objects.requireNonNull(tables.get(source));
        List<String> chain =
                Stream.concat(followers.stream(), Stream.of(source)).toList();
        List<Expr> conditions = new ArrayList<>(table.conditions());
        for (KeyFlowFacts.Link link : facts.linksTo(source)) {
            String leader = link.from().source();
            if (!chain.contains(leader) && addedReads < MAX_ADDED_READS) {
                String again = "source_keys_" + ++addedReads;
                sources.put(again, sources.get(leader));
                Select keys = joinedRows(leader, again, nameOf(link.from()), chain);
                conditions.add(
                        new Expr.Subquery(Expr.Subquery.Form.ANY, Query.of(keys), nameOf(link.to()), Operator.EQUAL));
            }
        }
        return Select.of(List.of(Item.of(item)), Relation.Table.of(readAs, table.alias()), Exprs.allOf(conditions));
    }

    private Expr nameOf(ColumnOrigin origin) {
        return Expr.Name.of(
                Objects.requireNonNull(tables.get(origin.source())).alias(),
                origin.column().name());
    }

    /** A condition that cannot fail stays as it is, so that a lookup stays one. */
    private Expr harmless(Expr condition, Relation.Table table, Arguments arguments) {
        Expr filled = condition.rewrite(
                node -> node instanceof Expr.Parameter parameter ? arguments.literal(parameter) : node);
        return Comparisons.cannotFail(filled, new Scope(List.of(table), sources))
                ? condition
                : LateConversions.passingFailures(condition);
    }
}
