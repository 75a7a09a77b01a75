package io.tidewater.sql.plan;

import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Expr.Call;
import io.tidewater.sql.tree.Expr.Literal;
import io.tidewater.sql.tree.Operator;
import java.util.function.IntFunction;

/** In text such as {@code 0.0001e4}, DuckDB lets the zeros use up a DECIMAL's digits before the exponent has moved them. */
public final class ScaledText {
    /** What comes before the number, its zeros after the point, its first digit, its other digits, its exponent, and what follows. */
    private static final Expr FORM = Literal.of("^(\\D*)0*\\.(0+)([1-9])(\\d*)[eE]\\+?(\\d{1,9})(\\D*)$");

    private ScaledText() {}

    /** The same value, of any type, but such text begins with its first digit. It is for SQL that is not planned. */
    public static Expr normalizedIfText(Expr value) {
        return Operator.CASE.of(
                Operator.EQUAL.of(Call.of("typeof", value), Literal.of("VARCHAR")),
                Call.of("cast_to_type", normalized(Expr.Cast.of(value, "TEXT")), value),
                value);
    }

    static Expr normalized(Expr text) {
        IntFunction<Expr> group = number -> Call.of("regexp_extract", text, FORM, Literal.of(number));
        Expr exponent = Call.of(
                "-",
                Call.of("-", Expr.Cast.of(group.apply(5), "BIGINT"), Call.of("length", group.apply(2))),
                Literal.of(1));
        Expr moved = Call.of(
                "concat",
                group.apply(1),
                group.apply(3),
                Literal.of("."),
                group.apply(4),
                Literal.of("0e"),
                exponent,
                group.apply(6));
        return Operator.CASE.of(Call.of("regexp_matches", text, FORM), moved, text);
    }
}
