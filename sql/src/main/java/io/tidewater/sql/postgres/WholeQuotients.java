package io.tidewater.sql.postgres;

import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Exprs;
import java.math.BigDecimal;

/**
 * Rounds a quotient of plain decimals without {@code pg_numeric}, as in {@code floor(extract(epoch FROM ts) / 300)}.
 *
 * <p>Shifted by their scales, the operands are whole numbers A and B. Unless A / B is a whole number or a half, it is at least 1 / 2A of
 * its size away from one. For A under {@link #LIMIT}, that is more than the error of PostgreSQL's 16 digits or of a DOUBLE's
 * division, so both round as the true quotient does.
 */
final class WholeQuotients {
    /** Just under 2^52. */
    private static final double LIMIT = 4.5e15;

    /** Up to here, the few roundings between a DECIMAL and its shifted DOUBLE add up to far less than a half. */
    private static final double LIMIT_OF_DECIMAL = 1e14;

    private static final int MAX_SHIFT = 12;

    /** What a quotient was made of. */
    record Operands(Term dividend, Term divisor) {}

    /** An operand times a power of ten, as a DOUBLE that is exact up to the limit. DuckDB's wide decimals are many times slower. */
    private record Shifted(Term whole, double limit) {
        static Shifted of(Terms terms, Term operand, int shift) {
            int scale = Conversions.scaleOf(operand);
            // A whole number times its unit, as extract(epoch ...) is.
            if (Exprs.isCall(operand.expr(), "*")
                    && operand.expr().children().getFirst() instanceof Expr.Cast cast
                    && Exprs.isCall(cast.value(), "epoch_us")
                    && operand.expr().children().getLast() instanceof Expr.Literal unit
                    && unit.text().equals(BigDecimal.ONE.movePointLeft(scale).toPlainString())) {
                Term micros = new Term(cast.value(), operand.traits(), () -> "BIGINT", null);
                return of(terms, micros, shift - scale);
            }
            Term shifted = terms.fill("CAST($1 AS DOUBLE) * 1e" + shift, operand);
            return scale == 0
                    ? new Shifted(shifted, LIMIT)
                    : new Shifted(terms.fill("round($1)", shifted), LIMIT_OF_DECIMAL);
        }
    }

    private WholeQuotients() {}

    /** @param general the same value as a DECIMAL with these places, for operands of any size */
    static Term rounded(Terms terms, String function, Term quotient, int places, Term general) {
        Operands operands = quotient.orDigits().quotientOf();
        if (operands == null || !isPlain(operands.dividend()) || !isPlain(operands.divisor())) {
            return general;
        }
        int shift =
                Math.max(Conversions.scaleOf(operands.dividend()), Conversions.scaleOf(operands.divisor()) + places);
        if (shift > MAX_SHIFT) {
            return general;
        }
        Shifted dividend = Shifted.of(terms, operands.dividend(), shift);
        Shifted divisor = Shifted.of(terms, operands.divisor(), shift - places);
        String template =
                "CASE WHEN abs($1) > %s OR abs($2) NOT BETWEEN 1 AND %s THEN $3 ELSE CAST(CAST(%s($1 / $2) AS BIGINT)%s AS %s) END"
                        .formatted(
                                dividend.limit(),
                                divisor.limit(),
                                function,
                                places == 0
                                        ? ""
                                        : " * "
                                                + BigDecimal.ONE
                                                        .movePointLeft(places)
                                                        .toPlainString(),
                                general.sqlType());
        return terms.fill(template, dividend.whole(), divisor.whole(), general).withType(general.sqlType());
    }

    /** Whether its type tells its scale, and it may be computed more than once. */
    private static boolean isPlain(Term operand) {
        return operand.sqlType().matches("DECIMAL.*|INTEGER|BIGINT|HUGEINT")
                && !operand.isPadded()
                && !operand.hasOpenScale()
                && !operand.traits().isVolatile()
                && !operand.expr().contains(node -> node instanceof Expr.Subquery);
    }
}
