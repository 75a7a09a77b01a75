package io.tidewater.sql.postgres;

import io.tidewater.sql.tree.Expr;

/** Makes a cast of text to an integer, or of texts to an array of integers, fail where DuckDB would round. */
record WholeCasts(Terms terms) {
    private static final int FEATURE_LEVEL = 6;

    /** A parameter stays as it is, since a scan can skip files by its cast. The port checks its value. */
    Term beforeCast(Term value, String type) {
        if (terms.findsTypes()) {
            // A check would hide the cast from the port.
            return value;
        }
        if (type.endsWith("]") && TypeKind.of(type.replaceAll("\\[\\d*]", "")).isWhole()) {
            return terms.checksValues() && value.sqlType().matches("(TEXT|VARCHAR)(\\[\\d*])+")
                    ? terms.failingIf(
                            value,
                            "regexp_matches(CAST($1 AS TEXT), '[.]|\\b[\\d_]+[eE]')",
                            "text with a point or an exponent is no integer; cast it to numeric first")
                    : value;
        }
        if (!TypeKind.of(type).isWhole()) {
            return value;
        }
        String string = value.string();
        boolean mayHaveFraction = string == null
                ? value.kind() == TypeKind.TEXT && !(value.expr() instanceof Expr.Parameter)
                : string.matches("(?s).*[.eE].*");
        return mayHaveFraction ? checked(value) : value;
    }

    private Term checked(Term value) {
        if (!terms.checksValues() && (!terms.mayRefuse() || terms.featureLevel() < FEATURE_LEVEL)) {
            return value;
        }
        Term typed = value.sqlType().equals("TEXT") ? value : terms.cast(value, "TEXT");
        return terms.fill("pg_whole($1)", typed).withType("TEXT");
    }
}
