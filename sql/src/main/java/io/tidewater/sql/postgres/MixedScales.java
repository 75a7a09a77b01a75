package io.tidewater.sql.postgres;

import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Operator;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * A choice among exact numbers, such as {@code coalesce(price, 0)}, has the chosen one's scale in PostgreSQL and the largest in DuckDB.
 * The DECIMAL still has the right value, so it stays. Beside it goes an integer expression for each row's scale, which is
 * computed only where that shows: in text, in a result and in a quotient.
 */
final class MixedScales {
    private final Terms terms;

    MixedScales(Terms terms) {
        this.terms = terms;
    }

    static boolean differ(List<Term> choices) {
        List<Term> values = choices.stream()
                .filter(choice -> !choice.expr().equals(Expr.Literal.NULL))
                .toList();
        return Terms.common(values) == TypeKind.NUMERIC
                && (!values.stream().allMatch(MixedScales::isFixed)
                        || values.stream().map(Conversions::scaleOf).distinct().count() > 1);
    }

    /** An array does not keep a quotient's scale either. */
    static boolean differInArray(List<Term> elements) {
        return differ(elements) || elements.stream().anyMatch(Term::isPadded);
    }

    private static boolean isFixed(Term value) {
        return !value.hasMixedScales() && !value.hasOpenScale() && value.string() == null;
    }

    /** The first of the choices that passes its test, or else the last. */
    Term firstOf(Term chosen, List<Term> choices, Function<Integer, Term> test) {
        return derived(chosen.mixedIf(() -> differ(choices)), choices, scales -> {
            List<Term> branches = new ArrayList<>();
            for (int index = 0; index < scales.size() - 1; index++) {
                branches.addAll(List.of(test.apply(index), scales.get(index)));
            }
            branches.add(scales.getLast());
            return branches.size() == 1 ? scales.getLast() : terms.operation(Operator.CASE, branches);
        });
    }

    Term like(Term result, Term operand) {
        return derived(result.mixedIf(operand::hasMixedScales), List.of(operand), List::getFirst);
    }

    Term arithmetic(Term result, String operator, Term left, Term right) {
        return derived(
                result,
                List.of(left, right),
                scales -> terms.fill(operator.equals("*") ? "$1 + $2" : "greatest($1, $2)", scales));
    }

    /** {@code over} aggregates the same rows as the sum. */
    Term sum(Term result, Term value, BiFunction<String, Term, Term> over) {
        UnaryOperator<Term> largest =
                scale -> over.apply("max", terms.fill("CASE WHEN $1 IS NOT NULL THEN $2 END", value, scale));
        return derived(
                result.mixedIf(value::hasMixedScales), List.of(value), scales -> largest.apply(scales.getFirst()));
    }

    /** A random value has no known scale, since that would draw it again. */
    private Term derived(Term result, List<Term> operands, Function<List<Term>, Term> rule) {
        return result.scaledBy(() -> {
            List<Term> scales = operands.stream()
                    .flatMap(operand -> scaleOf(operand).stream())
                    .toList();
            return scales.size() < operands.size() || result.traits().isVolatile()
                    ? Optional.empty()
                    : Optional.of(rule.apply(scales).withType("INTEGER"));
        });
    }

    private Optional<Term> scaleOf(Term value) {
        if (value.hasMixedScales()) {
            return value.scale();
        }
        return Optional.of(
                isFixed(value)
                        ? terms.literal(Expr.Literal.of(Conversions.scaleOf(value)))
                        : new Numerics(terms).scale(value));
    }
}
