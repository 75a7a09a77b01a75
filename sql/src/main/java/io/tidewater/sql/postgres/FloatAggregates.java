package io.tidewater.sql.postgres;

import io.tidewater.sql.tree.Expr;
import java.util.List;
import java.util.function.BiFunction;
import java.util.regex.Pattern;

/**
 * Makes an aggregate of floats fail where PostgreSQL's overflows. The least and the greatest value tell that from a value which was infinite
 * already. Those of a bare column are still found without DuckDB.
 */
record FloatAggregates(Terms terms) {
    private static final Pattern OF_ONE = Pattern.compile("sum|avg|stddev(_pop|_samp)?|variance|var_(pop|samp)");
    private static final Pattern OF_TWO = Pattern.compile("corr|covar_(pop|samp)|regr_(?!count).*");

    private static final String CHECKED = "CASE WHEN CASE WHEN %s THEN pg_error('%s') END IS NULL THEN $1 END";
    private static final String OVERFLOW = "Out of Range Error: an aggregate of floats overflows";

    /** PostgreSQL's average also adds up squares, which overflow in any order of the rows if two values are this far apart. */
    private static final String MAX_SPREAD = "1.9e154";

    /** @param over makes another aggregate over the same rows */
    Term checked(Expr.Call call, Term value, List<Term> operands, BiFunction<String, List<Term>, Term> over) {
        List<Term> arguments = operands.subList(0, call.arguments().size());
        TypeKind kind = Terms.common(arguments);
        if (!terms.checksValues()
                || (kind != TypeKind.FLOAT4 && kind != TypeKind.FLOAT8)
                || !(arguments.size() == 1 ? OF_ONE : OF_TWO)
                        .matcher(call.name())
                        .matches()
                || arguments.size() > 2
                || !value.sqlType().equals("DOUBLE")) {
            return value;
        }
        if (operands.stream().anyMatch(operand -> operand.traits().isVolatile())) {
            return terms.failingIf(
                    value,
                    "NOT isfinite($1)",
                    "An aggregate of random floats is not finite; compute them in a subquery");
        }
        return (arguments.size() == 1 ? ofOne(call.name(), value, arguments, over) : ofTwo(value, arguments, over))
                .withType(value.sqlType())
                .withKind(value::kind);
    }

    private Term ofOne(String name, Term value, List<Term> arguments, BiFunction<String, List<Term>, Term> over) {
        if (name.equals("sum") && !(arguments.getFirst().expr() instanceof Expr.Name)) {
            // DuckDB computes a formula anew for each aggregate.
            return terms.fill(
                    CHECKED.formatted("NOT isfinite($1) AND isfinite($2)", OVERFLOW),
                    value,
                    over.apply("max", List.of(terms.fill("abs($1)", arguments))));
        }
        String overflows = name.equals("sum")
                ? "NOT isfinite($1)"
                : "(NOT isfinite($1) OR CAST($3 AS DOUBLE) - $2 > %s)".formatted(MAX_SPREAD);
        return terms.fill(
                CHECKED.formatted(overflows + " AND isfinite($2) AND isfinite($3)", OVERFLOW),
                value,
                over.apply("min", arguments),
                over.apply("max", arguments));
    }

    /** PostgreSQL keeps the same sums for all of these. A product with zero is zero only for a finite number. */
    private Term ofTwo(Term value, List<Term> arguments, BiFunction<String, List<Term>, Term> over) {
        List<Term> doubles =
                arguments.stream().map(each -> terms.cast(each, "DOUBLE")).toList();
        return terms.fill(
                CHECKED.formatted("NOT (isfinite($2) AND isfinite($3)) AND $4 = 0", OVERFLOW),
                value,
                over.apply("regr_sxx", doubles),
                over.apply("regr_syy", doubles),
                over.apply("sum", List.of(terms.fill("0 * $1 + 0 * $2", doubles))));
    }
}
