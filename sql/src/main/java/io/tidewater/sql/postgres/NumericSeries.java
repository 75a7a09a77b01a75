package io.tidewater.sql.postgres;

import io.tidewater.sql.tree.Expr;
import java.util.List;

/** {@code generate_series} of numerics, which DuckDB has only for whole numbers. */
record NumericSeries(Terms terms) {
    static boolean isAskedBy(List<Term> operands) {
        return (operands.size() == 2 || operands.size() == 3)
                && Terms.common(operands) == TypeKind.NUMERIC
                && operands.stream()
                        .anyMatch(operand -> operand.kind() == TypeKind.NUMERIC
                                && !TypeKind.of(operand.sqlType()).isWhole());
    }

    /** A call of {@code unnest}. */
    Term values(List<Term> given) {
        Numerics numerics = new Numerics(terms);
        Conversions conversions = new Conversions(terms);
        Term start = conversions.toNumeric(given.getFirst());
        Term step = conversions.toNumeric(given.size() == 3 ? given.getLast() : terms.literal(Expr.Literal.of(1)));
        Term steps = numerics.arithmetic("steps", numerics.arithmetic("-", given.get(1), start), step);
        return terms.fill(
                        "unnest(list_transform(repeat([{'start': $1, 'step': $2}], greatest(CAST($3 AS BIGINT) + 1, 0)),"
                                + " lambda pg_series, pg_place: pg_series['start'] + (pg_place - 1) * pg_series['step']))",
                        start,
                        step,
                        steps.orDigits())
                .withKind(TypeKind.NUMERIC)
                .mixedIf(() -> Conversions.scaleOf(start) < Conversions.scaleOf(step));
    }
}
