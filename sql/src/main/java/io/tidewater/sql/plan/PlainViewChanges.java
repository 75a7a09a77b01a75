package io.tidewater.sql.plan;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.Relation;
import io.tidewater.sql.tree.Select;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Refuses the changes of a plain view that cannot give them. It runs on its table's changes and has no {@code _sign}. So it is right
 * only if no row can have gone, and each new row gives its own rows of the view.
 */
public final class PlainViewChanges {
    /** The tables, materialized views and CTEs whose rows depend on the changes. */
    private final Set<String> changing = new HashSet<>();

    /** Those of them whose rows are just what the later cut adds to the earlier one. */
    private final Set<String> growing = new HashSet<>();

    private PlainViewChanges() {}

    /**
     * Fails with INVALID_REQUEST.
     *
     * @param mayLoseRows whether a table's changes can have rows that went
     */
    public static void check(
            ParsedSelect statement, Map<String, Source> sources, Predicate<TableDefinition> mayLoseRows) {
        PlainViewChanges check = new PlainViewChanges();
        sources.forEach((name, source) -> {
            if (source.isSigned()) {
                check.changing.add(name);
                if (source instanceof Source.Table table && !mayLoseRows.test(table.definition())) {
                    check.growing.add(name);
                }
            }
        });
        check.judgeCtes(statement.query());
        statement.plainViews().forEach((name, view) -> {
            if (check.changes(view) && !check.grows(view)) {
                throw new TidewaterException(
                        ErrorCode.INVALID_REQUEST,
                        ("The plain view %s cannot give its changes, since it has no _sign for the rows that it loses."
                                        + " Read the changes of its table, or of a materialized view")
                                .formatted(name));
            }
        });
    }

    /** Each comes before its readers. */
    private Query judgeCtes(Query block) {
        for (Query.Cte cte : block.ctes()) {
            if (changes(judgeCtes(cte.query()))) {
                changing.add(cte.name());
                if (!cte.recursive() && grows(cte.query())) {
                    growing.add(cte.name());
                }
            }
        }
        block.withCtes(List.of()).mapQueries(this::judgeCtes);
        return block;
    }

    private boolean changes(Query block) {
        return KeyFlow.tableNames(block).anyMatch(changing::contains);
    }

    private boolean changes(Relation from) {
        return changes(Query.of(Select.of(List.of(), from, null)));
    }

    private boolean grows(Query block) {
        boolean comparesRows = block.expressions().stream()
                .flatMap(Expr::nodes)
                .anyMatch(node -> node instanceof Expr.Window
                        || (node instanceof Expr.Subquery subquery && changes(subquery.query())));
        if (comparesRows || !block.limit().equals(Query.Limit.NONE)) {
            return false;
        }
        return switch (block.body()) {
            case Query.SetOperation(String operator, List<Query> parts) ->
                operator.startsWith("UNION ALL") && parts.stream().allMatch(this::grows);
            case Select select ->
                !Aggregation.mayAggregate(block, select)
                        && select.distinctOn() == null
                        && select.sample().isEmpty()
                        && grows(select.from());
        };
    }

    private boolean grows(Relation from) {
        return switch (from) {
            case Relation.Table table -> table.alias().sample().isEmpty() && growing.contains(table.name());
            case Relation.Derived(Query rows, Relation.Alias alias) ->
                alias.sample().isEmpty() && grows(rows);
            case Relation.Join join -> {
                List<Relation> changed = join.nodes()
                        .filter(side -> !(side instanceof Relation.Join) && changes(side))
                        .toList();
                yield changed.size() == 1
                        && Filters.independent(join).containsAll(changed)
                        && grows(changed.getFirst());
            }
            default -> false;
        };
    }
}
