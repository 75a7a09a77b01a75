package io.tidewater.sql.plan;

import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.Relation;
import io.tidewater.sql.tree.Select;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Which columns of each subquery in FROM, and of each CTE, the rest of a statement may read. A star there need give no others. */
final class ReadColumns {
    private final IdentityHashMap<Query, Predicate<String>> byBlock = new IdentityHashMap<>();
    private final Map<String, Predicate<String>> byName = new HashMap<>();

    ReadColumns(Query statement) {
        visit(statement);
    }

    /** For this very object. */
    Predicate<String> of(Query block) {
        return byBlock.getOrDefault(block, _ -> true);
    }

    private Query visit(Query block) {
        if (block.body() instanceof Select select) {
            ColumnMentions mentions = new ColumnMentions(block, select, of(block));
            // With several readers, a chain of CTEs would make each question take exponential time.
            select.from()
                    .nodes(Relation.Derived.class)
                    .forEach(inner ->
                            byBlock.merge(inner.query(), mentions.readsOf(inner.alias()), (_, _) -> _ -> true));
            select.from()
                    .nodes(Relation.Table.class)
                    .forEach(table -> byName.merge(table.name(), mentions.readsOf(table.alias()), (_, _) -> _ -> true));
        }
        block.withCtes(List.of()).mapQueries(this::visit);
        // A CTE's readers come after it.
        for (Query.Cte cte : block.ctes().reversed()) {
            if (!cte.recursive() && cte.columns().isEmpty() && byName.containsKey(cte.name())) {
                byBlock.put(cte.query(), byName.get(cte.name()));
            }
            visit(cte.query());
        }
        return block;
    }
}
