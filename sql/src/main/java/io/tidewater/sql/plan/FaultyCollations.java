package io.tidewater.sql.plan;

import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Expr.Call;
import io.tidewater.sql.tree.Order;
import io.tidewater.sql.tree.Query;
import java.util.List;

/** Gives other forms to what DuckDB gets wrong only under a collation. See journal/duckdb-wrong-answers.md. */
final class FaultyCollations {
    private FaultyCollations() {}

    /** No table has a collation, so a statement that has one spells it out. */
    static Query apply(Query statement) {
        return statement.allNodes().noneMatch(Expr.Collate.class::isInstance)
                ? statement
                : statement.rewrite(
                        block -> FaultyExpressions.rewriteKeepingNames(withBarrier(block), FaultyCollations::mend));
    }

    /** A filter would move below the operation, though it can tell apart texts that are equal there. */
    private static Query withBarrier(Query block) {
        return block.body() instanceof Query.SetOperation operation
                        && !operation.operator().startsWith("UNION")
                        && block.limit().equals(Query.Limit.NONE)
                ? new Query(block.ctes(), block.body(), block.orderBy(), FaultyBlocks.BARRIER)
                : block;
    }

    private static Expr mend(Expr node) {
        if (!(node instanceof Call call)) {
            return node;
        }
        return switch (call.name()) {
            // A list that is ordered by its own elements is sorted afterwards, under their collation and not the key's.
            case "list", "array_agg" -> {
                if (call.orderBy().size() != 1 || call.distinct()) {
                    yield call;
                }
                Order key = call.orderBy().getFirst();
                Order again = new Order(FaultyExpressions.opaque(key.value()), key.descending(), key.nullsFirst());
                yield new Call(call.name(), call.arguments(), false, List.of(key, again), call.filter());
            }
            // Of these functions, only starts_with heeds a collation.
            case "prefix" -> Call.of("starts_with", call.argument(0), call.argument(1));
            case "suffix", "ends_with" ->
                call.contains(FaultyCollations::ignoresCaseOrAccents)
                        ? Call.of(
                                "starts_with",
                                Call.of("reverse", call.argument(0)),
                                Call.of("reverse", call.argument(1)))
                        : call;
            default -> call;
        };
    }

    private static boolean ignoresCaseOrAccents(Expr node) {
        return node instanceof Expr.Collate text && text.collation().matches("(?i).*no(case|accent).*");
    }
}
