package io.tidewater.sql.postgres;

import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Exprs;
import io.tidewater.sql.tree.Operator;
import java.util.List;
import java.util.function.BiFunction;
import java.util.regex.Pattern;

/**
 * Makes an aggregate of floats fail where PostgreSQL's overflows. The least and the greatest value tell that from a value which was infinite
 * already. They would keep a bare column's sum from being rolled up without DuckDB, so only its second plan asks for them.
 */
record FloatAggregates(Terms terms) {
    private static final Pattern OF_ONE = Pattern.compile("sum|avg|stddev(_pop|_samp)?|variance|var_(pop|samp)");
    private static final Pattern OF_TWO = Pattern.compile("corr|covar_(pop|samp)|regr_(?!count).*");

    private static final String CHECKED = "CASE WHEN CASE WHEN %s THEN pg_error('%s') END IS NULL THEN $1 END";
    private static final String OVERFLOW = "Out of Range Error: an aggregate of floats overflows";
    private static final String NOT_FINITE =
            "Out of Range Error: a sum of floats overflows, or is not finite in a result that has begun";

    /** @param over makes another aggregate over the same rows */
    Term checked(Expr.Call call, Term value, List<Term> operands, BiFunction<String, List<Term>, Term> over) {
        List<Term> arguments = operands.subList(0, call.arguments().size());
        TypeKind kind = Terms.common(arguments);
        if (!terms.checksValues()
                || terms.isInPivot()
                || (kind != TypeKind.FLOAT4 && kind != TypeKind.FLOAT8)
                || !(arguments.size() == 1 ? OF_ONE : OF_TWO)
                        .matcher(call.name())
                        .matches()
                || arguments.size() > 2
                || !value.sqlType().equals("DOUBLE")) {
            return value;
        }
        if (terms.hasSecondPlan() && value.expr() instanceof Expr.Call own && isRolledUp(own)) {
            return terms.fill(CHECKED.formatted("NOT isfinite($1)", NOT_FINITE), value)
                    .withType(value.sqlType())
                    .withKind(value::kind);
        }
        if (operands.stream().anyMatch(operand -> operand.traits().isVolatile())) {
            return terms.failingIf(
                    value,
                    "NOT isfinite($1)",
                    "An aggregate of random floats is not finite; compute them in a subquery");
        }
        return (arguments.size() == 1 ? ofOne(value, arguments, over) : ofTwo(value, arguments, over))
                .withType(value.sqlType())
                .withKind(value::kind);
    }

    private static boolean isRolledUp(Expr.Call call) {
        return call.name().matches("sum|avg")
                && call.argument(0) instanceof Expr.Name name
                && call.equals(Expr.Call.of(call.name(), name));
    }

    /** The node, or for a test that fails on every result that is not finite, one that fails only on an overflow. */
    static Expr exact(Expr node) {
        if (!Exprs.isOperation(node, Operator.CASE)
                || !node.children().get(1).children().contains(Expr.Literal.of(NOT_FINITE))) {
            return node;
        }
        Expr isNotFinite = node.children().getFirst();
        return isNotFinite
                .nodes(Expr.Call.class)
                .filter(FloatAggregates::isRolledUp)
                .findFirst()
                .<Expr>map(total -> Operator.CASE.of(
                        Operator.AND.of(
                                isNotFinite,
                                Expr.Call.of("isfinite", Expr.Call.of("min", total.argument(0))),
                                Expr.Call.of("isfinite", Expr.Call.of("max", total.argument(0)))),
                        node.children().get(1),
                        Expr.Literal.NULL))
                .orElse(node);
    }

    private Term ofOne(Term value, List<Term> arguments, BiFunction<String, List<Term>, Term> over) {
        if (!(arguments.getFirst().expr() instanceof Expr.Name)) {
            // DuckDB computes a formula anew for each aggregate.
            return failingIf(
                    "NOT isfinite($1) AND isfinite($2)",
                    value,
                    over.apply("max", List.of(terms.fill("abs($1)", arguments))));
        }
        return failingIf(
                "NOT isfinite($1) AND isfinite($2) AND isfinite($3)",
                value,
                over.apply("min", arguments),
                over.apply("max", arguments));
    }

    private Term failingIf(String test, Term... aggregates) {
        return new NamedOnce(terms).fill(CHECKED.formatted(test, OVERFLOW), List.of(aggregates));
    }

    /** PostgreSQL keeps the same sums for all of these. A product with zero is zero only for a finite number. */
    private Term ofTwo(Term value, List<Term> arguments, BiFunction<String, List<Term>, Term> over) {
        List<Term> doubles =
                arguments.stream().map(each -> terms.cast(each, "DOUBLE")).toList();
        return failingIf(
                "NOT (isfinite($2) AND isfinite($3)) AND $4 = 0",
                value,
                over.apply("regr_sxx", doubles),
                over.apply("regr_syy", doubles),
                over.apply("sum", List.of(terms.fill("0 * $1 + 0 * $2", doubles))));
    }
}
