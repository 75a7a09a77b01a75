package io.tidewater.sql.plan;

import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Expr.Call;
import io.tidewater.sql.tree.Operator;
import io.tidewater.sql.tree.Order;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.SqlErrors;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Gives other forms to what DuckDB gets wrong only under a collation. See journal/duckdb-wrong-answers.md. */
final class FaultyCollations {
    /** Collations that change the text, and so are in force when DuckDB picks a subquery's least or greatest value. */
    private static final Pattern PLAIN = Pattern.compile("(?i)((nocase|noaccent|nfc|c|posix|binary|default)\\.?)+");

    private FaultyCollations() {}

    /** No table has a collation, so a statement that has one spells it out. */
    static Query apply(Query statement) {
        List<String> collations = statement
                .allNodes()
                .flatMap(node -> node instanceof Expr.Collate text ? Stream.of(text.collation()) : Stream.empty())
                .toList();
        if (collations.isEmpty()) {
            return statement;
        }
        // A column brings its collation along unseen, so any in the statement counts.
        if (!collations.stream().allMatch(PLAIN.asMatchPredicate())
                && statement.allNodes().anyMatch(FaultyCollations::ordersAgainstSubquery)) {
            throw SqlErrors.invalid(
                    "ANY and ALL cannot compare in order beside a language's collation. Write the comparison inside EXISTS");
        }
        boolean folds = collations.stream().anyMatch(name -> name.matches("(?i).*no(case|accent).*"));
        return statement.rewrite(
                block -> FaultyExpressions.rewriteKeepingNames(withBarrier(block), node -> mend(node, folds)));
    }

    private static boolean ordersAgainstSubquery(Expr node) {
        return node instanceof Expr.Subquery test
                && test.comparison() != null
                && test.comparison() != Operator.EQUAL
                && test.comparison() != Operator.NOT_EQUAL
                && Stream.concat(test.nodes(), test.query().allNodes()).anyMatch(FaultyCollations::mayBeInLanguage);
    }

    private static boolean mayBeInLanguage(Expr node) {
        return node instanceof Expr.Name
                || node instanceof Expr.Star
                || (node instanceof Expr.Collate text
                        && !PLAIN.matcher(text.collation()).matches());
    }

    /** A filter would move below the operation, though it can tell apart texts that are equal there. */
    private static Query withBarrier(Query block) {
        return block.body() instanceof Query.SetOperation operation
                        && !operation.operator().startsWith("UNION")
                        && block.limit().equals(Query.Limit.NONE)
                ? new Query(block.ctes(), block.body(), block.orderBy(), FaultyBlocks.BARRIER)
                : block;
    }

    /** @param folds whether texts may be compared without their case or accents */
    private static Expr mend(Expr node, boolean folds) {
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
                folds
                        ? Call.of(
                                "starts_with",
                                Call.of("reverse", call.argument(0)),
                                Call.of("reverse", call.argument(1)))
                        : call;
            default -> call;
        };
    }
}
