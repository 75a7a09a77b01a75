package io.tidewater.sql.plan;

import io.tidewater.core.schema.Identifiers;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Item;
import io.tidewater.sql.tree.Query;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Changes expressions whose operands have certain types, which only DuckDB's binder knows. To ask it, an expression is wrapped in a
 * struct, from which a field is taken that exists only if the types match. So the whole statement binds or not.
 *
 * @param operands those of an expression whose types count. They must be valid beside it
 * @param pattern matches the names of their types, one after the other
 */
record TypedRewrite(Function<Expr, List<Expr>> operands, String pattern, UnaryOperator<Expr> change) {
    private static final int EVERY_BLOCK = -1;

    /** The query must bind. Each candidate takes a binding, and more if it stands in several blocks or spellings. */
    Query apply(Query query, List<? extends Expr> candidates, Binder binder) {
        Query mended = query;
        // An expression must be changed before one that it contains, or it is no longer found.
        for (Expr candidate : candidates.stream().distinct().toList()) {
            Expr bare = unqualified(candidate);
            List<? extends Expr> spellings = candidates.stream()
                    .distinct()
                    .filter(other -> unqualified(other).equals(bare))
                    .toList();
            List<Query> blocks = mended.blocks().toList();
            int[] places = IntStream.range(0, blocks.size())
                    .filter(at ->
                            blocks.get(at).expressions().stream().anyMatch(expr -> expr.contains(candidate::equals)))
                    .toArray();
            Query before = mended;
            if (places.length > 0) {
                mended = attempt(mended, List.of(candidate), EVERY_BLOCK, binder);
            }
            if (mended.equals(before) && (places.length > 1 || spellings.size() > 1)) {
                // From the last, since a change may copy subqueries and so move the blocks after them.
                for (int at = places.length - 1; at >= 0; at--) {
                    mended = attempt(mended, spellings, places[at], binder);
                }
            }
        }
        return mended;
    }

    /** The same for candidates that are common, and seldom match. One binding shows that none does. */
    Query applyIfAny(Query query, List<? extends Expr> candidates, Binder binder) {
        return candidates.isEmpty()
                        || binder.columnsAlone(replace(query, candidates, EVERY_BLOCK, node -> probe(node, false)))
                                .isPresent()
                ? query
                : apply(query, candidates, binder);
    }

    private Query attempt(Query query, List<? extends Expr> nodes, int block, Binder binder) {
        return binder.columnsAlone(replace(query, nodes, block, node -> probe(node, true)))
                        .isPresent()
                ? replace(query, nodes, block, change)
                : query;
    }

    private Expr probe(Expr node, boolean matches) {
        Expr types = operands.apply(node).stream()
                .<Expr>map(operand -> Expr.Call.of("typeof", operand))
                .reduce((first, second) -> Expr.Call.of("||", first, second))
                .orElseThrow();
        Expr field = Expr.Cast.of(Expr.Call.of("regexp_full_match", types, Expr.Literal.of(pattern)), "TEXT");
        Expr holder = Expr.Call.of("struct_pack").withArguments(List.of(new Item(node, Boolean.toString(matches))));
        return Expr.Call.of("struct_extract", holder, field);
    }

    private static Query replace(Query query, List<? extends Expr> nodes, int only, UnaryOperator<Expr> change) {
        int[] seen = {0};
        return query.rewrite(block -> seen[0]++ == only || only == EVERY_BLOCK
                ? FaultyExpressions.rewriteKeepingNames(block, node -> nodes.contains(node) ? change.apply(node) : node)
                : block);
    }

    /** GROUP BY takes a column with and without its table's name for one. */
    private static Expr unqualified(Expr expr) {
        return expr.rewrite(node ->
                node instanceof Expr.Name(List<String> path) ? Expr.Name.of(Identifiers.fold(path.getLast())) : node);
    }
}
