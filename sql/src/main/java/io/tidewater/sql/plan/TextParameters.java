package io.tidewater.sql.plan;

import io.tidewater.spi.sql.TimeText;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Exprs;
import io.tidewater.sql.tree.Operator;
import java.math.BigDecimal;
import java.util.Collection;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Says which parameters that came as text DuckDB could misread. It reads text as whatever type stands beside it, which drops a time's
 * offset, cuts a time to its date and rounds a fraction. {@link TextUses} keeps their values.
 */
public final class TextParameters {
    /** What a text spells. */
    enum Kind {
        FRACTION,
        /** A time after midnight, in UTC or in no zone. */
        TIME,
        TIME_WITH_OFFSET,
        /** Beside a date, this is how drivers spell that date. */
        MIDNIGHT_WITH_OFFSET;

        boolean hasOffset() {
            return this == TIME_WITH_OFFSET || this == MIDNIGHT_WITH_OFFSET;
        }
    }

    private static final int MAX_NUMBER_CHARS = 1_000;
    private static final Pattern FRACTION =
            Pattern.compile("\\s*+[-+]?(?=\\.?\\d)[\\d_]*+(\\.[\\d_]*+([eE][-+]?\\d{1,3})?|[eE][-+]?\\d{1,3})\\s*+");
    private static final Pattern PAST_MIDNIGHT = Pattern.compile(
            "\\s*+\\d{4,6}[-/ ]\\d\\d?[-/ ]\\d\\d?(T|\\s++)(?=\\d\\d?:)[0:.]*+[1-9][\\d:.]*+ ?(Z|UTC|[-+][\\d:]++)?\\s*+");

    private TextParameters() {}

    /** Whether any value is such a text, in a statement that {@linkplain #hasDates has dates} or not. */
    public static boolean areIn(List<@Nullable Object> given, boolean hasDates) {
        return given.stream().anyMatch(value -> kindOf(value, hasDates) != null);
    }

    /** False if no value in the statement can be a DATE, which spares most times a look at their uses. */
    public static boolean hasDates(ParsedSelect statement, Collection<Source> sources) {
        return statement.makesDates()
                || sources.stream()
                        .flatMap(source -> source.columns().stream())
                        .anyMatch(column -> column.sqlType().equals("DATE"));
    }

    /** Whether the expression's value can be that of a parameter that is a time with an offset, as in {@code coalesce($1, $2)}. */
    public static boolean passesOnOffset(Expr expr, List<@Nullable Object> given) {
        if (expr instanceof Expr.Parameter(int number)) {
            return number >= 1 && number <= given.size() && given.get(number - 1) instanceof TimeText;
        }
        List<Expr> operands = expr.children();
        return IntStream.range(0, operands.size())
                .anyMatch(index -> passesOn(expr, index) && passesOnOffset(operands.get(index), given));
    }

    /** Whether the expression gives this operand as its value, or as an element of that, without looking into it. */
    static boolean passesOn(Expr expr, int operand) {
        return switch (expr) {
            case Expr.Operation(Operator operator, List<Expr> operands) ->
                operator == Operator.COALESCE
                        || operator == Operator.ARRAY
                        || (operator == Operator.CASE && (operand % 2 == 1 || operand == operands.size() - 1));
            case Expr.Call call ->
                switch (call.name()) {
                    case "list_value", "nullif", "greatest", "least" -> true;
                    case "unnest", "trim", "ltrim", "rtrim", "upper" ->
                        call.arguments().size() == 1;
                    default -> false;
                };
            default -> false;
        };
    }

    static boolean makesDate(Expr node) {
        return (node instanceof Expr.Cast cast && cast.type().matches("(?is).*\\bdate\\b.*"))
                || Exprs.isCall(node, "make_date")
                || Exprs.isCall(node, "last_day");
    }

    /** Null for a value that DuckDB cannot misread. */
    static @Nullable Kind kindOf(@Nullable Object value, boolean hasDates) {
        return switch (value) {
            case TimeText time ->
                PAST_MIDNIGHT.matcher(time.given()).matches() ? Kind.TIME_WITH_OFFSET : Kind.MIDNIGHT_WITH_OFFSET;
            case String text
            when text.length() <= MAX_NUMBER_CHARS && FRACTION.matcher(text).matches() -> Kind.FRACTION;
            case String text when hasDates && PAST_MIDNIGHT.matcher(text).matches() -> Kind.TIME;
            case null, default -> null;
        };
    }

    /** The text as a value of the type that keeps all of it. */
    static Expr typed(Object value, Kind kind) {
        if (value instanceof TimeText time) {
            return Expr.Cast.of(Expr.Literal.of(time.inUtc()), "TIMESTAMPTZ");
        }
        String text = value.toString();
        return kind == Kind.FRACTION
                ? new Expr.Literal(
                        Expr.Literal.Kind.NUMERIC, new BigDecimal(text.strip().replace("_", "")).toPlainString())
                : Expr.Cast.of(Expr.Literal.of(text), "TIMESTAMP");
    }
}
