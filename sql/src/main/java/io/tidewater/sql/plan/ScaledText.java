package io.tidewater.sql.plan;

import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Expr.Call;
import io.tidewater.sql.tree.Expr.Literal;
import io.tidewater.sql.tree.Operator;

/** In text such as {@code 0.0001e4}, DuckDB lets the zeros use up a DECIMAL's digits before the exponent has moved them. */
public final class ScaledText {
    static final String TYPES = "VARCHAR|JSON";

    private static final String FORM = "^\\D*0*\\.0\\d*[1-9]\\d*[eE]\\+?0*[1-9]";

    private ScaledText() {}

    /** The same value, of any type, but such text fails. */
    public static Expr refusedIn(Expr value) {
        return RareFaults.failingIf(
                Operator.AND.of(
                        Call.of("regexp_full_match", Call.of("typeof", value), Literal.of(TYPES)),
                        Call.of("regexp_matches", Expr.Cast.of(value, "TEXT"), Literal.of(FORM))),
                "Text such as 0.01e3 could lose digits as a DECIMAL. Cast it to DOUBLE first, or write it as 1e1",
                value);
    }
}
