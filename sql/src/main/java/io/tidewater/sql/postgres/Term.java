package io.tidewater.sql.postgres;

import io.tidewater.sql.tree.Expr;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A translated expression with what is known of it. Its types are found only when a rule asks for them. */
final class Term {
    static final String NO_TYPE = "\"NULL\"";

    /**
     * @param nodes counts each copy of a part
     * @param isConstant whether it names no column or parameter, and so binds by itself
     */
    record Traits(long nodes, boolean isConstant, boolean isVolatile, boolean isNeverNull) {
        static final Traits VALUE = new Traits(1, false, false, false);
        static final Traits NEVER_NULL = new Traits(1, false, false, true);
        static final Traits CONSTANT = new Traits(1, true, false, false);
    }

    private final Expr expr;
    private final Traits traits;
    private final Supplier<String> findSqlType;
    private final @Nullable Supplier<Kind> findKind;
    private List<Term> fields = List.of();
    private @Nullable String sqlType;
    private @Nullable Kind kind;

    /** Without {@code findKind}, the kind is that of DuckDB's type. */
    Term(Expr expr, Traits traits, Supplier<String> findSqlType, @Nullable Supplier<Kind> findKind) {
        this.expr = expr;
        this.traits = traits;
        this.findSqlType = findSqlType;
        this.findKind = findKind;
    }

    static Term of(Expr expr, String sqlType) {
        return new Term(expr, Traits.VALUE, () -> sqlType, null);
    }

    Expr expr() {
        return expr;
    }

    Traits traits() {
        return traits;
    }

    /** In DuckDB. Empty if the expression does not bind. */
    String sqlType() {
        if (sqlType == null) {
            sqlType = findSqlType.get();
        }
        return sqlType;
    }

    Kind kind() {
        if (kind == null) {
            kind = findKind == null ? Kind.of(sqlType()) : findKind.get();
        }
        return kind;
    }

    Term withKind(Supplier<Kind> other) {
        return new Term(expr, traits, this::sqlType, other);
    }

    Term withKind(Kind other) {
        return withKind(() -> other);
    }

    /** Empty unless it is written as a row. */
    List<Term> fields() {
        return fields;
    }

    Term asRowOf(List<Term> others) {
        Term row = withKind(Kind.OTHER);
        row.fields = others;
        return row;
    }

    Term neverNull() {
        return new Term(
                expr,
                new Traits(traits.nodes(), traits.isConstant(), traits.isVolatile(), true),
                this::sqlType,
                this::kind);
    }

    /** The same value under a name, or as a subquery. There a string is text. */
    Term referredToAs(Expr reference, boolean mayAddNulls) {
        return new Term(
                reference,
                traits.isNeverNull() && !mayAddNulls ? Traits.NEVER_NULL : Traits.VALUE,
                this::sqlType,
                () -> string() == null ? kind() : Kind.TEXT);
    }

    /** Null unless it is a string literal. */
    @Nullable
    String string() {
        return expr instanceof Expr.Literal(Expr.Literal.Kind literal, String text)
                        && literal == Expr.Literal.Kind.STRING
                ? text
                : null;
    }
}
