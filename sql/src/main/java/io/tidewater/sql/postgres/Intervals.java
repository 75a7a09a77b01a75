package io.tidewater.sql.postgres;

import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Item;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/** The functions of intervals that DuckDB lacks or gets wrong. Each {@code over} aggregates the call's rows by another function. */
record Intervals(Terms terms) {
    /** Months, days and microseconds. */
    private static final List<String> FIELDS = List.of(
            "12 * date_part('year', $1) + date_part('month', $1)",
            "date_part('day', $1)",
            "(60 * date_part('hour', $1) + date_part('minute', $1)) * 60000000 + date_part('microseconds', $1)");

    Term sum(Term value, boolean isDistinct, BiFunction<String, Term, Term> over) {
        Stream<Term> sums = FIELDS.stream()
                .map(field -> isDistinct
                        ? terms.fill(
                                "list_sum(list_transform($1, lambda pg_span: %s))"
                                        .formatted(field.replace("$1", "pg_span")),
                                over.apply("list", value))
                        : over.apply("sum", terms.fill(field, value)));
        return terms.fill(
                "to_months(CAST($1 AS INTEGER)) + to_days(CAST($2 AS INTEGER)) + to_microseconds(CAST($3 AS BIGINT))",
                sums.toList());
    }

    /** DuckDB's own adds the division's remainder to the microseconds. */
    Term average(Term value, boolean isDistinct, BiFunction<String, Term, Term> over) {
        return terms.fill("$1 / $2", sum(value, isDistinct, over), over.apply("count", value));
    }

    /**
     * DuckDB's {@code least} and {@code greatest} compare field by field, so that a day would be more than 48 hours.
     * A list's extreme is the last of equal values.
     */
    Term extreme(String name, List<Term> given) {
        List<Term> values = given.reversed().stream()
                .map(value -> Signatures.as(value, TypeKind.INTERVAL, terms))
                .toList();
        return terms.fill(
                        name.equals("least") ? "list_min($1)" : "list_max($1)",
                        terms.over(
                                Expr.Call.of(
                                        "list_value",
                                        values.stream().map(Term::expr).toArray(Expr[]::new)),
                                values))
                .withKind(TypeKind.INTERVAL);
    }

    /** For DuckDB's dialect. Empty if DuckDB computes the expression rightly. The operands are its children. */
    Optional<Term> corrected(Expr expr, List<Term> operands) {
        if (!((expr instanceof Expr.Window window ? window.call() : expr) instanceof Expr.Call call)) {
            return Optional.empty();
        }
        BiFunction<String, Term, Term> over = (name, argument) -> {
            Expr.Call other = new Expr.Call(
                    name, List.of(Item.of(argument.expr())), call.distinct(), call.orderBy(), call.filter());
            return terms.over(
                    expr instanceof Expr.Window window
                            ? new Expr.Window(
                                    other, window.nulls(), window.partitionBy(), window.orderBy(), window.frame())
                            : other,
                    Stream.concat(Stream.of(argument), operands.stream().skip(1))
                            .toList());
        };
        return Optional.ofNullable(
                switch (call.name()) {
                    case "least", "greatest" -> areAmong(operands) ? extreme(call.name(), operands) : null;
                    case "avg", "mean" ->
                        call.arguments().size() == 1 && canAverage(call, operands.getFirst())
                                ? average(operands.getFirst(), call.distinct(), over)
                                : null;
                    default -> null;
                });
    }

    boolean canAverage(Expr.Call call, Term value) {
        return value.kind() == TypeKind.INTERVAL && (!call.distinct() || terms.mayUseLambdas());
    }

    /** A call of {@code unnest}, if {@code generate_series} of these would take the months off an instant last. */
    Optional<Term> series(List<Term> operands) {
        return operands.size() == 3
                        && isCompound(operands.getLast())
                        && operands.getFirst().kind() == TypeKind.TIMESTAMPTZ
                ? Optional.of(terms.fill(
                        "unnest(CAST(generate_series(CAST($1 AS TIMESTAMP), CAST($2 AS TIMESTAMP), $3) AS TIMESTAMPTZ[]))",
                        operands))
                : Optional.empty();
    }

    /** Whether it is an interval that may have several units, whose order then counts. */
    static boolean isCompound(Term value) {
        return value.kind() == TypeKind.INTERVAL
                && !(value.expr() instanceof Expr.Cast cast
                        && cast.value() instanceof Expr.Literal literal
                        && literal.text().matches("(?i)-?\\d+ ?[a-z]+"))
                && !(value.expr() instanceof Expr.Call call && call.name().startsWith("to_"));
    }

    static boolean areAmong(List<Term> values) {
        return values.stream().anyMatch(value -> value.kind() == TypeKind.INTERVAL);
    }
}
