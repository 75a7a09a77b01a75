package io.tidewater.sql.postgres;

import io.tidewater.sql.tree.Expr;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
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
    private final @Nullable Supplier<TypeKind> findKind;
    private List<Term> fields = List.of();
    private @Nullable Term digits;
    private Supplier<Optional<Term>> findSpelling = Optional::empty;
    private DigitColumns.@Nullable Origin origin;
    private WholeQuotients.@Nullable Operands quotientOf;
    private JsonNumbers.@Nullable Part jsonPart;
    private FloatChecks.@Nullable Forms floatForms;
    private BooleanSupplier findPadded = () -> false;
    private @Nullable Boolean isPadded;
    private BooleanSupplier findMixedScales = () -> false;
    private @Nullable Boolean hasMixedScales;
    private Supplier<Optional<Term>> findScale = Optional::empty;
    private BooleanSupplier findOpenScale = () -> false;
    private @Nullable Boolean hasOpenScale;
    private IntSupplier findDurations = () -> 0;
    private @Nullable Integer durations;
    private @Nullable String sqlType;
    private @Nullable TypeKind kind;

    /** Without {@code findKind}, the kind is that of DuckDB's type. */
    Term(Expr expr, Traits traits, Supplier<String> findSqlType, @Nullable Supplier<TypeKind> findKind) {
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

    TypeKind kind() {
        if (kind == null) {
            kind = findKind == null ? TypeKind.of(sqlType()) : findKind.get();
        }
        return kind;
    }

    Term withKind(Supplier<TypeKind> other) {
        Term term = new Term(expr, traits, this::sqlType, other);
        term.digits = digits;
        term.floatForms = floatForms;
        term.findSpelling = findSpelling;
        term.findPadded = this::isPadded;
        term.findMixedScales = this::hasMixedScales;
        term.findScale = findScale;
        term.findOpenScale = this::hasOpenScale;
        term.findDurations = this::durations;
        return term;
    }

    /** For a type that is known without asking DuckDB. */
    Term withType(String type) {
        return new Term(expr, traits, () -> type, null);
    }

    /** The exact text of a {@code numeric} that {@link Numerics} computes, or null. */
    @Nullable
    Term digits() {
        return digits;
    }

    /** Its digits, or those that go beside its DECIMAL, as from a subquery. Only a rule that needs the scale asks for the latter. */
    @Nullable
    Term spelling() {
        return digits == null ? findSpelling.get().orElse(null) : digits;
    }

    /** Changes this term, which must be new. */
    Term spelledBy(Supplier<Optional<Term>> text) {
        findSpelling = text;
        return this;
    }

    /** Null unless it is a subquery's column. */
    DigitColumns.@Nullable Origin origin() {
        return origin;
    }

    void setOrigin(DigitColumns.@Nullable Origin item) {
        origin = item;
    }

    /** Null unless it is the digits of a quotient. */
    WholeQuotients.@Nullable Operands quotientOf() {
        return quotientOf;
    }

    /** Changes this term, which must be new. */
    Term asQuotientOf(Term dividend, Term divisor) {
        quotientOf = new WholeQuotients.Operands(dividend, divisor);
        return this;
    }

    /** Null unless it is JSON that was taken out of other JSON. */
    JsonNumbers.@Nullable Part jsonPart() {
        return jsonPart;
    }

    /** Changes this term, which must be new. */
    Term asJsonPart(JsonNumbers.Part part) {
        jsonPart = part;
        return this;
    }

    /** Null unless it is a formula of floats with its check. */
    FloatChecks.@Nullable Forms floatForms() {
        return floatForms;
    }

    /** Changes this term, which must be new. */
    Term checking(FloatChecks.@Nullable Forms formula) {
        floatForms = formula;
        return this;
    }

    /** Its digits if it has any, for a use that needs no DECIMAL. */
    Term orDigits() {
        return digits == null ? this : digits;
    }

    Term withDigits(Term text) {
        Term term = withKind(TypeKind.NUMERIC).paddedIf(() -> true);
        term.digits = text;
        return term;
    }

    Term withoutDigits() {
        Term term = withKind(this::kind);
        term.digits = null;
        return term;
    }

    /** Whether its DECIMAL stands for values with scales of their own, and so may end in zeros that they lack. */
    boolean isPadded() {
        if (isPadded == null) {
            isPadded = findPadded.getAsBoolean();
        }
        return isPadded;
    }

    /** Whether it is a plain DECIMAL, or a list of them, whose values may have fewer places than its type. See {@link MixedScales}. */
    boolean hasMixedScales() {
        if (hasMixedScales == null) {
            hasMixedScales = findMixedScales.getAsBoolean() && sqlType().startsWith("DECIMAL") && !isPadded();
        }
        return hasMixedScales;
    }

    /** Changes this term, which must be new. */
    Term mixedIf(BooleanSupplier condition) {
        findMixedScales = condition;
        return this;
    }

    /** Each value's own scale, if they are mixed and it is known. */
    Optional<Term> scale() {
        return hasMixedScales() ? findScale.get() : Optional.empty();
    }

    /** Changes this term, which must be new. */
    Term scaledBy(Supplier<Optional<Term>> scale) {
        findScale = scale;
        return this;
    }

    /** Changes this term. */
    Term losingScaleIf(BooleanSupplier condition) {
        Supplier<Optional<Term>> known = findScale;
        return scaledBy(() -> condition.getAsBoolean() ? Optional.empty() : known.get());
    }

    /** Whether a parameter's value may give it more places than its type tells. */
    boolean hasOpenScale() {
        if (hasOpenScale == null) {
            hasOpenScale = expr instanceof Expr.Parameter ? sqlType().equals(NO_TYPE) : findOpenScale.getAsBoolean();
        }
        return hasOpenScale;
    }

    /** Changes this term, which must be new. */
    Term openIf(BooleanSupplier condition) {
        findOpenScale = condition;
        return this;
    }

    /** Changes this term, which must be new. */
    Term paddedIf(BooleanSupplier condition) {
        findPadded = condition;
        return this;
    }

    /** How many of its factors are the seconds of an interval. */
    int durations() {
        if (durations == null) {
            durations = findDurations.getAsInt();
        }
        return durations;
    }

    /** Changes this term, which must be new. */
    Term ofDurations(IntSupplier count) {
        findDurations = count;
        return this;
    }

    Term withKind(TypeKind other) {
        return withKind(() -> other);
    }

    /** Empty unless it is written as a row. */
    List<Term> fields() {
        return fields;
    }

    Term asRowOf(List<Term> others) {
        Term row = withKind(TypeKind.OTHER);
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
        Term term = new Term(
                        reference,
                        traits.isNeverNull() && !mayAddNulls ? Traits.NEVER_NULL : Traits.VALUE,
                        this::sqlType,
                        () -> string() == null ? kind() : TypeKind.TEXT)
                .paddedIf(this::isPadded)
                .mixedIf(this::hasMixedScales)
                .openIf(this::hasOpenScale)
                .ofDurations(this::durations);
        term.origin = origin;
        return term;
    }

    boolean namesColumn() {
        return expr.contains(Expr.Name.class::isInstance);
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
