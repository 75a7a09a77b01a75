package io.tidewater.sql.postgres;

import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.StoredTypes;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Exprs;
import io.tidewater.sql.tree.Operator;
import io.tidewater.sql.tree.SqlErrors;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;

/** PostgreSQL's casts. The port reads a string that is cast, so here it is left alone. */
final class Conversions {
    private static final Pattern NUMBER =
            Pattern.compile("[-+]?(\\d{1,38}(\\.\\d{0,38})?|\\.\\d{1,38})([eE][-+]?\\d\\d?)?");

    private final Terms terms;
    private final Numerics numerics;

    Conversions(Terms terms) {
        this.terms = terms;
        numerics = new Numerics(terms);
    }

    Term cast(Term value, String type) {
        TypeKind target = TypeKind.of(type);
        if (target == TypeKind.JSONB) {
            return new JsonbRules(terms).toJsonb(value);
        }
        if (terms.mayHaveJsonb() && value.kind() == TypeKind.JSONB) {
            return cast(new JsonbRules(terms).beforeCast(value, target), type);
        }
        int size = type.indexOf('(');
        boolean isDay = target == TypeKind.DATE || target == TypeKind.TIMESTAMP || target == TypeKind.TIMESTAMPTZ;
        if (isDay && String.valueOf(value.string()).matches("(?s)\\s*\\d\\d?[-/].*")) {
            throw SqlErrors.notAsInPostgres("A date that does not start with its year", "write it as YYYY-MM-DD");
        }
        if (target == TypeKind.INTERVAL && value.kind() == TypeKind.TIME) {
            return terms.fill("to_microseconds(epoch_us($1))", value);
        }
        return switch (target) {
            case NUMERIC ->
                type.equalsIgnoreCase("decimal") || type.equalsIgnoreCase("numeric")
                        ? toNumeric(value)
                        : terms.cast(size < 0 ? value : digits(value, type), type);
            case INT4, INT8 -> terms.cast(whole(value), type);
            case FLOAT4, FLOAT8 -> terms.cast(new FloatChecks(terms).beforeCast(value.orDigits(), target), type);
            case TEXT -> {
                Term text = terms.cast(toText(value), "TEXT");
                yield size < 0
                        ? text
                        : terms.fill(
                                        "left($1, $2)",
                                        text,
                                        terms.literal(new Expr.Literal(
                                                Expr.Literal.Kind.INTEGER,
                                                type.substring(size + 1, type.length() - 1))))
                                .withKind(TypeKind.TEXT);
            }
            case BYTEA ->
                type.equalsIgnoreCase("bytea") && isText(value)
                        ? terms.fill("pg_bytea($1)", value)
                        : terms.cast(value, type);
            case DATE, TIME, TIMESTAMP, TIMESTAMPTZ, INTERVAL, BOOL ->
                terms.cast(
                        isText(value)
                                ? terms.fill(
                                        "decode(pg_input($1, $2))",
                                        value,
                                        terms.string(target == TypeKind.BOOL ? "BOOLEAN" : target.name()))
                                : value,
                        type);
            case JSON -> terms.cast(new JsonbRules(terms).beforeJson(value), type);
            case ARRAY -> {
                if (type.matches("(?i)(decimal|numeric)\\[]")) {
                    // Its elements keep their scales if they have any.
                    if (value.sqlType().matches("(DOUBLE|FLOAT|REAL|TEXT|VARCHAR).*")) {
                        throw SqlErrors.notAsInPostgres("A cast of floats or text to numeric[]", "give a scale");
                    }
                    yield value.sqlType().startsWith("DECIMAL") ? value : terms.cast(value, "DECIMAL(38,18)[]");
                }
                yield toArray(value, type);
            }
            default -> {
                if (type.equalsIgnoreCase("bit")) {
                    terms.refuse("A string of bits", "use an integer or bytea");
                }
                yield terms.cast(value, type);
            }
        };
    }

    /** Each element is cast as it would be alone. */
    private Term toArray(Term array, String type) {
        String target = type.replaceAll("\\[\\d*]", "");
        String source = array.sqlType().replaceAll("\\[\\d*]", "");
        boolean isToText = TypeKind.of(target) == TypeKind.TEXT;
        boolean isWrittenOut =
                Exprs.isCall(array.expr(), "list_value") || Exprs.isOperation(array.expr(), Operator.ARRAY);
        if (array.kind() != TypeKind.ARRAY || (isWrittenOut && !isToText && TypeKind.of(source) == TypeKind.TEXT)) {
            return terms.cast(array, type);
        }
        Term element = Term.of(Expr.Name.of("cast element"), source);
        Expr converted = cast(element, target).expr();
        boolean isPlain = converted instanceof Expr.Cast cast && cast.value().equals(element.expr());
        if ((isToText && array.hasMixedScales()) || (!isPlain && array.sqlType().endsWith("][]"))) {
            throw SqlErrors.notAsInPostgres("This cast of an array", "cast its elements");
        }
        Expr each = Expr.Call.of("list_transform", array.expr(), Operator.LAMBDA.of(element.expr(), converted));
        return terms.cast(isPlain || !terms.mayUseLambdas() ? array : terms.over(each, List.of(array)), type);
    }

    /** The value from which DuckDB's own cast makes what PostgreSQL stores in a column of this type. */
    Term beforeStoring(Term value, String type) {
        if (terms.mayHaveJsonb() && value.kind() == TypeKind.JSONB) {
            return cast(value, type);
        }
        if (TypeKind.of(type) == TypeKind.TEXT) {
            // Some values, such as grouping(a), have a type only within their statement.
            return value.kind() == TypeKind.INVALID ? value : toText(value);
        }
        boolean isFloating = value.kind() == TypeKind.FLOAT4
                || value.kind() == TypeKind.FLOAT8
                || value.isPadded()
                || value.hasMixedScales();
        return switch (isFloating ? TypeKind.of(type) : TypeKind.OTHER) {
            case INT4, INT8 -> whole(value);
            case FLOAT4, FLOAT8 -> new FloatChecks(terms).beforeCast(value.orDigits(), TypeKind.of(type));
            case NUMERIC -> digits(value, type);
            default -> value;
        };
    }

    static boolean spellsNumber(Term value) {
        String string = value.string();
        return string != null && NUMBER.matcher(string.strip()).matches();
    }

    /** A cast to a {@code numeric} without a scale. */
    Term toNumeric(Term value) {
        String string = value.string();
        if (string != null && spellsNumber(value)) {
            return terms.exact(new BigDecimal(string.strip()));
        }
        TypeKind kind = terms.require(value);
        if (value.expr() instanceof Expr.Parameter) {
            // Its value is a decimal, which brings its own scale.
            return value.withKind(TypeKind.NUMERIC);
        }
        if (kind.isWhole()
                || kind == TypeKind.BOOL
                || (kind == TypeKind.NUMERIC && value.sqlType().endsWith("INT"))) {
            // With fewer digits, DuckDB would compute in 64 bits and overflow.
            return terms.cast(value, value.sqlType().equals("HUGEINT") ? "DECIMAL(38,0)" : "DECIMAL(19,0)");
        }
        return switch (kind) {
            case NUMERIC -> value;
            case FLOAT4, FLOAT8 -> numerics.ofFloat(digits(value));
            default ->
                value.expr().equals(Expr.Literal.NULL)
                        ? terms.cast(value, "DECIMAL(19,0)")
                        : numerics.ofText(terms.cast(value, "TEXT"));
        };
    }

    private Term digits(Term value, String type) {
        return value.digits() == null
                ? digits(value)
                : StoredTypes.named(type)
                        .flatMap(decimal ->
                                numerics.call("round", List.of(value, terms.literal(Expr.Literal.of(decimal.scale())))))
                        .map(Term::orDigits)
                        .orElseGet(() -> digits(value));
    }

    private Term whole(Term value) {
        return numerics.call("round", List.of(value)).orElse(value);
    }

    /** The value, or for one in floating point the digits that PostgreSQL keeps of it. */
    private Term digits(Term value) {
        TypeKind kind = terms.require(value);
        if (value.digits() != null) {
            return numerics.digits(value);
        }
        if (kind == TypeKind.FLOAT4) {
            return terms.fill("printf('%.6g', CAST($1 AS DOUBLE))", value);
        }
        return kind == TypeKind.FLOAT8 ? terms.fill("printf('%.15g', CAST($1 AS DOUBLE))", value) : value;
    }

    /** The value, or its text if DuckDB would spell it otherwise. */
    Term toText(Term value) {
        return switch (terms.require(value)) {
            case FLOAT4 -> terms.fill("pg_text(CAST($1 AS REAL))", value);
            case FLOAT8 -> terms.fill("pg_text(CAST($1 AS DOUBLE))", value);
            case BYTEA -> terms.fill("'\\x' || lower(hex($1))", value);
            case DATE, TIMESTAMP, TIMESTAMPTZ ->
                terms.fill("regexp_replace(CAST($1 AS TEXT), ' \\(BC\\)(.*)', '\\1 BC')", value);
            case INTERVAL -> terms.fill("pg_interval_text(CAST($1 AS TEXT))", value);
            case NUMERIC ->
                value.isPadded() || value.hasMixedScales() || lacksLeadingZero(value) || value.spelling() != null
                        ? numerics.text(value)
                        : value;
            case ARRAY -> throw SqlErrors.notAsInPostgres("An array as text", "use array_to_string");
            case OTHER -> {
                if (value.sqlType().isEmpty() || value.sqlType().matches("(STRUCT|TUPLE).*")) {
                    throw SqlErrors.notAsInPostgres("A row as text", "use concat_ws");
                }
                yield value;
            }
            default -> value;
        };
    }

    /** A REAL meets any other number as a DOUBLE, where DuckDB would round that number to a REAL. */
    List<Term> comparable(List<Term> given) {
        List<Term> operands = besideFloats(besideUntyped(describedAlike(given.stream()
                .map(each -> describedAlike(List.of(given.getFirst(), each)).getLast())
                .toList())));
        boolean hasReal = operands.stream()
                .anyMatch(operand -> (!operand.traits().isConstant() || operand.expr() instanceof Expr.Cast)
                        && operand.kind() == TypeKind.FLOAT4);
        return hasReal && operands.stream().anyMatch(operand -> operand.kind().compareTo(TypeKind.NUMERIC) <= 0)
                ? operands.stream()
                        .map(operand -> operand.kind() == TypeKind.FLOAT4 ? terms.cast(operand, "DOUBLE") : operand)
                        .toList()
                : operands;
    }

    static boolean areRealAndExact(Term one, Term other) {
        return one.kind().with(other.kind()) == TypeKind.FLOAT4
                && one.kind() != other.kind()
                && one.kind().isNumber()
                && other.kind().isNumber();
    }

    /** A parameter takes the type of what it meets, so that must not be an integer that stands for a fraction's type, as of {@code extract}. */
    List<Term> besideUntyped(List<Term> values) {
        if (values.stream()
                .noneMatch(value ->
                        value.string() != null || (!value.traits().isConstant() && value.kind() == TypeKind.UNKNOWN))) {
            return values;
        }
        return values.stream()
                .map(value -> (value.kind() == TypeKind.NUMERIC || value.kind() == TypeKind.FLOAT8)
                                && TypeKind.of(value.sqlType()).isWhole()
                                && !value.hasOpenScale()
                        ? terms.cast(value, value.kind() == TypeKind.NUMERIC ? "DECIMAL(19,0)" : "DOUBLE")
                        : value)
                .toList();
    }

    /** A parameter among values that are compared, or of which one is chosen, is described with the type that is common to them. */
    List<Term> describedAlike(List<Term> values) {
        if (values.stream().noneMatch(value -> value.expr() instanceof Expr.Parameter)) {
            return values;
        }
        return values.stream()
                .filter(value -> value.kind().compareTo(TypeKind.UNKNOWN) < 0
                        && value.kind() != TypeKind.TEXT
                        && value.fields().isEmpty())
                .max(Comparator.comparing(Term::kind))
                .map(widest -> values.stream()
                        .map(value -> terms.describedAs(value, Terms.typeOf(widest)))
                        .toList())
                .orElse(values);
    }

    /** A float that DuckDB has as an integer, as of {@code date_part}, must be one where it meets a fraction. */
    List<Term> besideFractions(List<Term> values) {
        return Terms.common(values) == TypeKind.FLOAT8
                        && !values.stream()
                                .allMatch(value -> TypeKind.of(value.sqlType()).isWhole())
                ? values.stream().map(terms::settled).toList()
                : values;
    }

    /** If one is a float, computed digits become one without passing through a DECIMAL. */
    List<Term> besideFloats(List<Term> values) {
        return values.stream().anyMatch(value -> value.digits() != null)
                        && values.stream()
                                .anyMatch(value -> value.kind() == TypeKind.FLOAT4 || value.kind() == TypeKind.FLOAT8)
                ? values.stream().map(numerics::besideFloat).toList()
                : values;
    }

    /** Where DuckDB takes one of several decimals, and their digits pass 38, it would round those with more places. */
    List<Term> withCommonScale(List<Term> choices) {
        List<Term> given = besideFractions(besideUntyped(choices));
        if (Terms.common(given) != TypeKind.NUMERIC) {
            return given;
        }
        // A constant such as 1e30 would make all of them DOUBLEs, and a parameter's scale is not known.
        boolean hasWide = given.stream().anyMatch(value -> value.sqlType().startsWith("DECIMAL(38,"));
        List<Term> values = given.stream()
                .map(value -> value.string() == null ? value : toNumeric(value))
                .map(value ->
                        (value.isPadded() && value.sqlType().equals("DOUBLE")) || (hasWide && value.hasOpenScale())
                                ? numerics.of(numerics.digits(value))
                                : value)
                .toList();
        int scale = values.stream().mapToInt(Conversions::scaleOf).max().orElse(0);
        return values.stream()
                .map(value -> value.kind() == TypeKind.NUMERIC
                                && value.sqlType().startsWith("DECIMAL")
                                && scaleOf(value) < scale
                                && decimalOf(value).precision() - scaleOf(value) + scale > 38
                        ? terms.cast(value, "DECIMAL(38,%s)".formatted(scale))
                        : value)
                .toList();
    }

    /** The same for a list that may be long. Short constants fit together, and are spared the search for their types. */
    List<Term> inOneColumn(List<Term> values) {
        return values.stream()
                        .allMatch(value -> value.expr() instanceof Expr.Parameter
                                || (value.expr() instanceof Expr.Cast cast
                                        && (cast.orNull() || TypeKind.of(cast.type()) != TypeKind.NUMERIC))
                                || (value.expr() instanceof Expr.Literal literal
                                        && (value.string() != null
                                                || literal.text().length() < 20)))
                ? values
                : withCommonScale(values);
    }

    /** The elements of an array that is written out. */
    List<Term> elements(List<Term> values) {
        return inOneColumn(describedAlike(values).stream()
                .map(value -> value.expr() instanceof Expr.Literal || value.expr() instanceof Expr.Cast
                        ? value
                        : terms.settled(value))
                .toList());
    }

    /** 0 for all but decimals. */
    static int scaleOf(Term value) {
        return value.kind() == TypeKind.NUMERIC && value.sqlType().startsWith("DECIMAL")
                ? decimalOf(value).scale()
                : 0;
    }

    private static ColumnType decimalOf(Term value) {
        return StoredTypes.named(value.sqlType()).orElseThrow();
    }

    /** The most digits that an exact number can have before its point. */
    static int wholeDigitsOf(Term value) {
        return value.sqlType().startsWith("DECIMAL")
                ? decimalOf(value).precision() - scaleOf(value)
                : value.kind() == TypeKind.INT4 ? 10 : value.kind() == TypeKind.INT8 ? 19 : 38;
    }

    /** DuckDB writes {@code .5} for a DECIMAL that has no digits before its point. */
    static boolean lacksLeadingZero(Term value) {
        return value.sqlType().startsWith("DECIMAL(") && wholeDigitsOf(value) == 0;
    }

    private boolean isText(Term value) {
        return terms.require(value) == TypeKind.TEXT;
    }
}
