package io.tidewater.sql.plan;

import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Item;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.Select;
import io.tidewater.sql.tree.SqlErrors;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/**
 * Refuses a short statement that would grow huge as it is bound. Macros and select aliases copy an
 * expression, so nesting them doubles it at each level. The planner expands aliases in the node's own heap.
 */
final class ExpansionLimit {
    private static final long MAX_NODES = 2_000_000;

    /** Macros that use an argument more than once. */
    private static final Set<String> COPYING = Set.of(
            "date_trunc",
            "datetrunc",
            "regexp_matches",
            "nullif",
            "fdiv",
            "fmod",
            "array_pop_back",
            "array_to_string",
            "split_part",
            "days_in_month",
            "map_contains_entry",
            "generate_subscripts",
            "pg_size_pretty");

    private final Map<String, Long> aliasNodes = new HashMap<>();

    private ExpansionLimit() {}

    /** Takes a block as it was written. */
    static void check(Query block) {
        ExpansionLimit expansion = new ExpansionLimit();
        List<Item> items = block.body() instanceof Select select ? select.items() : List.of();
        items.forEach(
                item -> expansion.aliasNodes.put(item.name().toLowerCase(Locale.ROOT), expansion.nodes(item.value())));
        block.expressions().forEach(expansion::nodes);
    }

    private long nodes(Expr expr) {
        if (expr instanceof Expr.Name(List<String> path) && path.size() == 1) {
            return aliasNodes.getOrDefault(path.getFirst().toLowerCase(Locale.ROOT), 1L);
        }
        long nodes = 1;
        for (Expr child : expr.children()) {
            nodes += nodes(child);
        }
        if (expr instanceof Expr.Call call && COPYING.contains(call.name())) {
            nodes *= 3;
        }
        if (nodes > MAX_NODES) {
            throw SqlErrors.tooDeep();
        }
        return nodes;
    }
}
