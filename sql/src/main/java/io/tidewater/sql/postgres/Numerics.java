package io.tidewater.sql.postgres;

import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.SqlErrors;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * The {@code numeric} values whose scale no DECIMAL can tell beforehand, such as quotients. They are computed as text, by
 * {@code pg_numeric}, and {@link Term#digits} hands that text from rule to rule. Whatever has no rule gets a DECIMAL of the same
 * value, or an error.
 */
final class Numerics {
    /** Holds every quotient from 1e-8 to 1e14. */
    static final int SCALE = 24;

    /** Holds every quotient from 1e-4 to 1e18. */
    private static final int SCALE_OF_LARGE = 20;

    /** A sum is made of two: of its values up to this place, and of their next {@link #LOW_PLACES}. */
    private static final int HIGH_PLACES = 14;

    private static final int LOW_PLACES = 26;

    private final Terms terms;

    Numerics(Terms terms) {
        this.terms = terms;
    }

    /** Whether they meet as {@code numeric}, and one has a scale of its own. */
    static boolean vary(List<Term> values) {
        return values.stream().anyMatch(value -> value.digits() != null) && Terms.common(values) == TypeKind.NUMERIC;
    }

    /** The same for values of which one is chosen. There DuckDB would round a parameter to a wide decimal's scale. */
    static boolean varyAsChoices(List<Term> values) {
        return (values.stream().anyMatch(value -> value.spelling() != null) && Terms.common(values) == TypeKind.NUMERIC)
                || (values.stream().anyMatch(Term::hasOpenScale)
                        && Terms.common(values) == TypeKind.NUMERIC
                        && values.stream().anyMatch(value -> value.sqlType().startsWith("DECIMAL(38,")));
    }

    /** A number's text, with PostgreSQL's scale. */
    Term digits(Term value) {
        Term digits = value.spelling();
        if (digits != null) {
            return digits;
        }
        if (value.string() != null) {
            return compute("+", terms.fill("upper($1)", value), 0);
        }
        // A parameter without a type is read from its text, since DuckDB would take it for a DOUBLE.
        Term text = value.expr() instanceof Expr.Parameter
                ? compute(
                        "+",
                        terms.fill(
                                "upper(CAST($1 AS TEXT))",
                                terms.describedAs(value.withKind(TypeKind.UNKNOWN), decimal(SCALE))),
                        0)
                : terms.cast(value, "TEXT");
        if (value.hasMixedScales()) {
            return value.scale()
                    .map(scale -> isCutFromDecimal(value)
                            ? terms.fill(
                                            "rtrim(left($1 || ' ', least($2 - $3, 0) - 1), '.')",
                                            text,
                                            scale,
                                            terms.literal(Expr.Literal.of(Conversions.scaleOf(value))))
                                    .withType("TEXT")
                            : compute("rescale", text, digits(scale)))
                    .orElseGet(() -> compute("at most", text, 0));
        }
        return value.isPadded() ? compute("unpad", text, 0) : text;
    }

    /** Whether its text is its DECIMAL's without some last zeros, which DuckDB cuts off far faster than {@code pg_numeric}. */
    private static boolean isCutFromDecimal(Term value) {
        return value.scale().isPresent() && !value.hasOpenScale() && !Conversions.lacksLeadingZero(value);
    }

    Term scale(Term value) {
        return terms.cast(compute("scale", digits(value), 0), "INTEGER");
    }

    /** The {@code numeric} that has these digits. */
    Term of(Term digits) {
        return of(digits, SCALE);
    }

    private Term of(Term digits, int scale) {
        return fitted(digits, scale).withDigits(digits);
    }

    Term ofText(Term text) {
        // In lower case, an exponent could read as pg_numeric's mark of a lost scale.
        return of(compute("+", terms.fill("upper($1)", text), 0));
    }

    /** For a result, which fails unless its value is PostgreSQL's. */
    Term shown(Term value) {
        return isCutFromDecimal(value) ? digits(value) : compute("shown", digits(value), 0);
    }

    /** For a cast to text, which fails unless its scale is PostgreSQL's too. A stored view may differ in its last zeros. */
    Term text(Term value) {
        return isCutFromDecimal(value)
                ? digits(value)
                : compute(terms.mayRefuse() ? "text" : "shown", digits(value), 0);
    }

    Term ofFloat(Term printed) {
        return of(compute("trim_scale", printed, 0));
    }

    /** A constant that DuckDB reads as a DOUBLE. That stands for it beside floats, and where it has the same digits. */
    Term ofLiteral(Term literal, BigDecimal number) {
        Term digits = compute("+", terms.string(number.toString()), 0);
        double nearest = number.doubleValue();
        return Double.isFinite(nearest) && BigDecimal.valueOf(nearest).compareTo(number) == 0
                ? literal.withDigits(digits)
                : of(digits);
    }

    /** Ready to meet a float, which has room for any size. */
    Term besideFloat(Term value) {
        return value.digits() == null ? value : terms.cast(digits(value), "DOUBLE");
    }

    Term arithmetic(String operation, Term left, Term right) {
        Term result = compute(operation, digits(left), digits(right));
        if (outgrowsDecimal(operation, left, right)) {
            return terms.cast(result, "DOUBLE").withDigits(result).ofDurations(() -> 3);
        }
        return of(operation.equals("/") ? result.asQuotientOf(left, right) : result);
    }

    /**
     * Whether it takes three durations' seconds as factors, for which no DECIMAL has room. Views were stored when such seconds were
     * DOUBLEs, so a view has one wherever it cannot keep the digits.
     */
    boolean outgrowsDecimal(String operation, Term left, Term right) {
        return !terms.mayRefuse() && Terms.durationsIn(operation.equals("*"), List.of(left, right)) >= 3;
    }

    /** -1, 0 or 1. */
    Term compare(Term left, Term right) {
        return terms.cast(compute("compare", digits(left), digits(right)), "INTEGER");
    }

    /** Text that compares as the number does. */
    Term sortKey(Term value) {
        return compute("sort key", digits(value), 0);
    }

    /** Values that compare as these do. A DECIMAL stays as it is beside constants, so that a scan can skip files by it. */
    List<Term> comparable(List<Term> values) {
        Term first = values.getFirst();
        int scale = Conversions.scaleOf(first);
        if (first.digits() != null
                || !(first.expr() instanceof Expr.Name)
                || first.hasOpenScale()
                || Conversions.wholeDigitsOf(first) + scale >= 38
                || !values.stream().skip(1).allMatch(value -> value.traits().isConstant())) {
            return values.stream().map(this::sortKey).toList();
        }
        return values.stream()
                .map(value -> value.equals(first)
                        ? first
                        : terms.cast(compute("midway", digits(value), scale), decimal(scale + 1)))
                .toList();
    }

    /** The least or the greatest, which {@code choose} picks among texts. Of equal values it is the first, with its scale. */
    Term extreme(boolean isGreatest, List<Term> values, Function<List<Term>, Term> choose) {
        Term chosen = choose.apply(IntStream.range(0, values.size())
                .mapToObj(index -> terms.fill(
                        "$1 || $2 || $3",
                        sortKey(values.get(index)),
                        terms.string(
                                values.size() == 1
                                        ? " "
                                        : String.format(
                                                Locale.ROOT, " %09d ", isGreatest ? values.size() - index : index)),
                        digits(values.get(index))))
                .toList());
        return of(terms.fill("string_split($1, ' ')[-1]", chosen));
    }

    /** Empty if DuckDB's own decimals give the function's value, or it is not one of {@code numeric}. */
    Optional<Term> call(String name, List<Term> operands) {
        if (operands.isEmpty()) {
            return Optional.empty();
        }
        Term first = operands.getFirst();
        Term last = operands.getLast();
        boolean varies = first.digits() != null;
        return Optional.ofNullable(
                switch (name + "/" + operands.size()) {
                    case "+/1" -> varies ? first : null;
                    case "-/1" -> varies ? of(compute("*", digits(first), -1)) : null;
                    case "abs/1", "@/1" -> varies ? of(compute(name, digits(first), 0)) : null;
                    case "round/1", "trunc/1", "floor/1", "ceil/1", "ceiling/1", "sign/1" ->
                        varies ? rounded(name, first, 0) : null;
                    case "round/2", "trunc/2" -> varies ? rounded(name, first, last) : null;
                    case "gcd/2", "lcm/2" -> areNumeric(operands) ? arithmetic(name, first, last) : null;
                    case "sqrt/1" -> areNumeric(operands) ? of(compute(name, digits(first), 0)) : null;
                    case "^/2", "pow/2", "power/2" -> areNumeric(operands) ? arithmetic(name, first, last) : null;
                    case "exp/1", "ln/1", "log/1", "log10/1", "log/2" -> {
                        if (areNumeric(operands)
                                || (operands.size() == 2
                                        && Terms.common(operands).isWhole())) {
                            throw SqlErrors.notAsInPostgres(name + " of a numeric", "cast it to float8");
                        }
                        yield null;
                    }
                    default -> null;
                });
    }

    private boolean areNumeric(List<Term> operands) {
        operands.forEach(terms::require);
        return Terms.common(operands) == TypeKind.NUMERIC;
    }

    private Term rounded(String name, Term value, Term places) {
        return places.expr() instanceof Expr.Literal(Expr.Literal.Kind _, String text) && text.matches("[12]?\\d")
                ? rounded(name, value, Integer.parseInt(text))
                : of(compute(name, digits(value), terms.cast(terms.cast(places, "INTEGER"), "TEXT")));
    }

    private Term rounded(String name, Term value, int places) {
        Term general = terms.cast(compute(name, digits(value), places), decimal(places));
        return WholeQuotients.rounded(terms, name, value, places, general);
    }

    /** A value that DuckDB has rounded to these places, with the zeros that it never adds. */
    Term withPlaces(Term rounded, Term places) {
        if (!(places.expr() instanceof Expr.Literal(Expr.Literal.Kind _, String text))
                || !text.matches("-\\d\\d?|1?\\d")) {
            return rounded.spelledBy(() -> Optional.of(
                    compute("round", terms.cast(rounded, "TEXT"), terms.cast(terms.cast(places, "INTEGER"), "TEXT"))));
        }
        int scale = Integer.parseInt(text);
        if (Conversions.scaleOf(rounded) >= scale) {
            return rounded;
        }
        int precision = rounded.hasOpenScale() ? 38 : Math.clamp(Conversions.wholeDigitsOf(rounded) + scale, 19, 38);
        return terms.cast(rounded, "DECIMAL(%s,%s)".formatted(precision, scale));
    }

    /** An aggregate, from others that can be pushed down. {@code over} aggregates the same rows. */
    Term aggregate(String name, boolean isDistinct, Term value, BiFunction<String, Term, Term> over) {
        if (name.equals("min") || name.equals("max")) {
            return extreme(name.equals("max"), List.of(value), texts -> over.apply(name, texts.getFirst()));
        }
        Term sum = isDistinct ? digits(over.apply("sum", value)) : sum(value, over);
        if (name.equals("sum")) {
            return of(sum);
        }
        Term count = digits(over.apply("count", isDistinct ? value : value.orDigits()));
        if (name.equals("avg")) {
            boolean isLarge =
                    !value.isPadded() && (value.hasOpenScale() || Conversions.wholeDigitsOf(value) > 38 - SCALE);
            return of(compute("/", sum, count), isLarge ? SCALE_OF_LARGE : SCALE);
        }
        if (isDistinct) {
            throw SqlErrors.notAsInPostgres(name + " of DISTINCT exact numbers", "cast them to float8");
        }
        Term square = value.isPadded() || 2 * Conversions.scaleOf(value) > HIGH_PLACES
                ? arithmetic("*", value, value)
                : new MixedScales(terms)
                        .arithmetic(terms.fill("$1 * CAST(1 AS DECIMAL(19,0)) * $1", value), "*", value, value);
        Term spread = compute("-", compute("*", count, sum(square, over)), compute("*", sum, sum));
        Term pairs = compute("*", count, name.endsWith("_pop") ? count : compute("-", count, 1));
        Term variance = compute("variance", spread, terms.fill("nullif($1, '0')", pairs));
        return of(name.startsWith("stddev") ? compute("stddev", variance, 0) : variance);
    }

    private Term sum(Term value, BiFunction<String, Term, Term> over) {
        Term digits = value.spelling();
        if (digits == null || value.traits().isVolatile()) {
            return digits(new MixedScales(terms).sum(over.apply("sum", value), value, over));
        }
        Term high = over.apply("sum", terms.cast(compute("trunc", digits, HIGH_PLACES), decimal(HIGH_PLACES)));
        Term low = over.apply("sum", fitted(compute("beyond", digits, HIGH_PLACES), LOW_PLACES));
        Term scale = over.apply("max", scale(value));
        Term total = compute("+", digits(high), compute("*", digits(low), terms.string("1e-" + HIGH_PLACES)));
        return compute("rescale", total, digits(scale));
    }

    private Term fitted(Term digits, int scale) {
        return terms.cast(compute("fit", digits, scale), decimal(scale));
    }

    private Term compute(String operation, Term left, int right) {
        return compute(operation, left, terms.string(Integer.toString(right)));
    }

    private Term compute(String operation, Term left, Term right) {
        return terms.fill("pg_numeric($1, $2, $3)", terms.string(operation), left, right)
                .withType("TEXT");
    }

    static String decimal(int scale) {
        return "DECIMAL(38,%s)".formatted(scale);
    }
}
