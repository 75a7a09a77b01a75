package io.tidewater.sql.plan;

import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Expr.Call;
import io.tidewater.sql.tree.Exprs;
import io.tidewater.sql.tree.Functions;
import io.tidewater.sql.tree.Operator;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.Relation;
import io.tidewater.sql.tree.Select;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Gives other forms, of the same types, to the expressions that DuckDB gets wrong. See journal/duckdb-wrong-answers.md. */
final class FaultyExpressions {
    /**
     * For the first rows of each group of a join, DuckDB fetches the other columns afterwards. It then gives the join's key for a column
     * that a window or an unnest has added.
     */
    private final boolean hidesRowNumbers;

    private FaultyExpressions(Query statement) {
        hidesRowNumbers = statement
                        .blocks()
                        .anyMatch(block ->
                                block.body() instanceof Select select && select.from() instanceof Relation.Join)
                && statement
                                .allNodes()
                                .filter(node -> node instanceof Expr.Window || Exprs.isCall(node, "unnest"))
                                .count()
                        > 1;
    }

    static Query apply(Query statement) {
        FaultyExpressions faults = new FaultyExpressions(statement);
        return statement.rewrite(block -> rewriteKeepingNames(block, faults::mend));
    }

    /** Replaces the nodes of one block's expressions, whose columns keep their names. */
    static Query rewriteKeepingNames(Query block, UnaryOperator<Expr> change) {
        Query named = block.body() instanceof Select select
                ? block.withBody(select.withItems(select.items().stream()
                        .map(item -> item.namedBefore(value -> value.rewrite(change)))
                        .toList()))
                : block;
        return named.mapExpressions(expr -> expr.rewrite(change));
    }

    private Expr mend(Expr node) {
        return switch (node) {
            case Call call -> mend(call, Function.identity());
            case Expr.Window window when hidesRowNumbers && Exprs.isCall(window.call(), "row_number") -> opaque(window);
            // With the window's own order, a rank that has an ORDER BY takes a short cut, which misjudges a row outside
            // its frame.
            case Expr.Window window
            when window.call().name().matches("(percent_)?rank") ->
                new Expr.Window(
                        window.call().mapChildren(FaultyExpressions::opaque),
                        window.nulls(),
                        window.partitionBy(),
                        window.orderBy(),
                        window.frame());
            case Expr.Window(Call call, var nulls, var partitionBy, var orderBy, var frame) ->
                mend(call, other -> new Expr.Window((Call) other, nulls, partitionBy, orderBy, frame));
            // The times of day of a column's least and greatest time are taken for bounds.
            case Expr.Cast(Expr value, String type, boolean orNull)
            when type.matches("(?i)timetz|time with time zone") && value.contains(Expr.Name.class::isInstance) ->
                new Expr.Cast(opaque(value), type, orNull);
            // The test of a time's day becomes an AND of one term, which an OR around it can lose.
            case Expr.Operation(Operator operator, List<Expr> operands)
            when operator == Operator.EQUAL && operands.stream().anyMatch(FaultyExpressions::isInfinity) ->
                node.mapChildren(side ->
                        side instanceof Expr.Cast cast && cast.type().equalsIgnoreCase("DATE") && !isInfinity(side)
                                ? opaque(side)
                                : side);
            // The list is taken to be NULL wherever the subquery is, so rows for which that finds nothing are dropped.
            case Expr.Operation(Operator operator, List<Expr> operands)
            when (operator == Operator.IN || operator == Operator.NOT_IN)
                    && operands.stream()
                            .skip(1)
                            .anyMatch(element -> element.contains(Expr.Subquery.class::isInstance)) ->
                Operator.COALESCE.of(node, Expr.Literal.NULL);
            default -> node;
        };
    }

    /** @param placed puts an aggregate over the same rows as the call, be they a group or a window */
    private static Expr mend(Call call, Function<Expr, Expr> placed) {
        if (call.arguments().size() != 2
                || call.arguments().stream().anyMatch(item -> !item.name().isEmpty())) {
            return placed.apply(call);
        }
        Expr first = call.argument(0);
        Expr second = call.argument(1);
        return switch (call.name()) {
            case "approx_quantile" -> atMost(placed.apply(call), placed.apply(like(call, "max", first)), second);
            // When partial results are merged, a NULL rank wins.
            case "arg_min_nulls_last" ->
                placed.apply(like(call, "arg_min_null", first, Call.of("row", Operator.IS_NULL.of(second), second)));
            case "arg_max_nulls_last" ->
                placed.apply(
                        like(call, "arg_max_null", first, Call.of("row", Operator.IS_NOT_NULL.of(second), second)));
            // Under this name it ignores the direction of its ORDER BY.
            case "quantile" ->
                placed.apply(call.orderBy().isEmpty() ? call : like(call, "quantile_disc", first, second));
            case "strptime", "try_strptime" -> placed.apply(formatByFormat(call, first, second));
            default -> placed.apply(call);
        };
    }

    private static boolean isInfinity(Expr expr) {
        Expr value = expr instanceof Expr.Cast cast ? cast.value() : expr;
        return value instanceof Expr.Literal literal && literal.text().matches("(?i) *-?inf(inity)? *");
    }

    /** A format without an offset takes that of the row before, if another format has read one. The call itself is left to fail. */
    private static Expr formatByFormat(Call call, Expr text, Expr formats) {
        boolean isList = Exprs.isCall(formats, "list_value") || Exprs.isOperation(formats, Operator.ARRAY);
        List<Expr> all = formats.children();
        long withOffset = all.stream()
                .filter(format ->
                        format instanceof Expr.Literal literal && literal.text().contains("%z"))
                .count();
        if (!isList || withOffset == 0 || withOffset == all.size() || text.contains(Functions::isVolatile)) {
            return call;
        }
        Stream<Expr> tries =
                all.stream().map(format -> Expr.Cast.of(Call.of("try_strptime", text, format), "TIMESTAMPTZ"));
        return new Expr.Operation(
                Operator.COALESCE, Stream.concat(tries, Stream.of(call)).toList());
    }

    /** The estimate starts with a greatest value of zero, which is what a high quantile of negative values then is. */
    private static Expr atMost(Expr estimate, Expr greatest, Expr fractions) {
        if (Exprs.isCall(fractions, "list_value")
                || Exprs.isOperation(fractions, Operator.ARRAY)
                || (fractions instanceof Expr.Cast cast && cast.type().endsWith("]"))) {
            Expr.Name each = Expr.Name.of("~estimate");
            return Call.of("list_transform", estimate, Operator.LAMBDA.of(each, lesser(each, greatest)));
        }
        Expr number = fractions instanceof Expr.Cast cast ? cast.value() : fractions;
        return number instanceof Expr.Literal ? lesser(estimate, greatest) : estimate;
    }

    private static Expr lesser(Expr value, Expr limit) {
        return Operator.CASE.of(Operator.GREATER.of(value, limit), Call.of("cast_to_type", limit, value), value);
    }

    private static Call like(Call call, String name, Expr... arguments) {
        return new Call(name, Call.of(name, arguments).arguments(), call.distinct(), call.orderBy(), call.filter());
    }

    /** The same value, of which the optimizer knows nothing. */
    static Expr opaque(Expr value) {
        return Call.of("list_last", Call.of("list_value", value));
    }
}
