package io.tidewater.sql.plan;

import io.tidewater.core.batch.ResultColumn;
import io.tidewater.spi.sql.TimeText;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Exprs;
import io.tidewater.sql.tree.Item;
import io.tidewater.sql.tree.Operator;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.Select;
import io.tidewater.sql.tree.SqlErrors;
import java.math.BigDecimal;
import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the value of parameters that came as text. DuckDB reads text as whatever type stands beside it, which drops a
 * time's offset, cuts a time to its date and rounds a fraction. So each use of such a parameter is looked at by itself.
 */
public final class TextParameters {
    private static final Pattern FRACTION =
            Pattern.compile("[-+]?(\\d{0,38}\\.\\d{1,38}|\\d{1,38}(\\.\\d{1,38})?[eE]-\\d{1,2})");
    private static final Pattern EXACT_NUMBER = Pattern.compile("U?(TINY|SMALL|BIG|HUGE)INT|U?INTEGER|DECIMAL.*");

    private static final Pattern PAST_MIDNIGHT =
            Pattern.compile("\\d{4}-\\d\\d-\\d\\d[T ][0:.]*[1-9][\\d:.]*(Z|[-+][\\d:]+)?");
    private static final Set<Operator> COMPARISONS = EnumSet.of(
            Operator.EQUAL,
            Operator.NOT_EQUAL,
            Operator.LESS,
            Operator.AT_MOST,
            Operator.GREATER,
            Operator.AT_LEAST,
            Operator.DISTINCT_FROM,
            Operator.NOT_DISTINCT_FROM,
            Operator.IN,
            Operator.NOT_IN,
            Operator.BETWEEN);

    private TextParameters() {}

    /** Whether any value is such a text, in a statement that {@linkplain #hasDates has dates} or not. */
    public static boolean areIn(List<@Nullable Object> given, boolean hasDates) {
        return given.stream().anyMatch(value -> mayChange(value) || (hasDates && isPastMidnight(value)));
    }

    /** False if no value in the statement can be a DATE, which spares most times a look at their uses. */
    public static boolean hasDates(ParsedSelect statement, Collection<Source> sources) {
        return statement.makesDates()
                || sources.stream()
                        .flatMap(source -> source.columns().stream())
                        .anyMatch(column -> column.sqlType().equals("DATE"));
    }

    static boolean makesDate(Expr node) {
        return (node instanceof Expr.Cast cast && cast.type().equalsIgnoreCase("DATE"))
                || Exprs.isCall(node, "make_date")
                || Exprs.isCall(node, "last_day");
    }

    /**
     * Puts a literal wherever the text would be misread.
     *
     * @param typeOfUse what DuckDB takes a use for, as {@link #leavingOpen} counts them
     * @param shown whether the statement's own columns go to the client as they are
     */
    static Query settle(Query query, List<@Nullable Object> given, IntFunction<String> typeOfUse, boolean shown) {
        Set<Integer> compared = comparedUses(query);
        int[] uses = {0};
        Query settled = rewriteUses(query, parameter -> {
            int use = uses[0]++;
            Object value = given.get(parameter.number() - 1);
            if (isPastMidnight(value)
                    && compared.contains(use)
                    && typeOfUse.apply(use).equals("DATE")) {
                String inUtc = value instanceof TimeText time ? time.inUtc() : String.valueOf(value);
                return Expr.Cast.of(Expr.Literal.of(inUtc), "TIMESTAMP");
            }
            return mayChange(value) ? read(parameter, value, typeOfUse.apply(use)) : parameter;
        });
        Query rest = settled.rewriteExpressions(node -> Exprs.isOperation(node, Operator.IS_NULL)
                        || Exprs.isOperation(node, Operator.IS_NOT_NULL)
                        || (node instanceof Expr.Call call && call.name().equals("||"))
                ? node.mapChildren(tested -> asText(tested, given))
                : node);
        if (shown && rest.body() instanceof Select select) {
            rest = rest.withBody(select.withItems(Item.map(select.items(), item -> asText(item, given))));
        }
        return rewriteUses(rest, parameter -> {
            if (given.get(parameter.number() - 1) instanceof TimeText) {
                throw SqlErrors.invalid(
                        "$%1$d could be a time or text here, and as text it would lose its offset; write $%1$d::TIMESTAMPTZ or $%1$d::TEXT",
                        parameter.number());
            }
            return parameter;
        });
    }

    /** The query with one use of a parameter left open as $1, and a value in the place of every other. */
    static Query leavingOpen(Query query, int openUse, Arguments arguments) {
        int[] uses = {0};
        return rewriteUses(
                query, parameter -> uses[0]++ == openUse ? new Expr.Parameter(1) : arguments.literal(parameter));
    }

    /** Elsewhere, as under a cast or in an INSERT, a date is what the statement asks for. */
    private static Set<Integer> comparedUses(Query query) {
        int[] uses = {0};
        return rewriteUses(query, _ -> new Expr.Parameter(++uses[0]))
                .allNodes()
                .filter(node -> node instanceof Expr.Operation test && COMPARISONS.contains(test.operator()))
                .flatMap(test -> test.children().stream())
                .flatMap(operand ->
                        operand instanceof Expr.Parameter(int number) ? Stream.of(number - 1) : Stream.empty())
                .collect(Collectors.toSet());
    }

    private static boolean isPastMidnight(@Nullable Object value) {
        return (value instanceof TimeText time ? time.given() : value) instanceof String text
                && PAST_MIDNIGHT.matcher(text).matches();
    }

    private static Expr read(Expr.Parameter parameter, @Nullable Object value, String type) {
        if (value instanceof TimeText(String given, String inUtc)) {
            return type.equals(ResultColumn.UNKNOWN_TYPE)
                    ? parameter
                    : Expr.Literal.of(type.startsWith("TIMESTAMP") ? inUtc : given);
        }
        return value instanceof String text && EXACT_NUMBER.matcher(type).matches()
                ? new Expr.Literal(Expr.Literal.Kind.NUMERIC, new BigDecimal(text).toPlainString())
                : parameter;
    }

    private static Expr asText(Expr expr, List<@Nullable Object> given) {
        return expr instanceof Expr.Parameter(int number)
                        && number > 0
                        && given.get(number - 1) instanceof TimeText time
                ? Expr.Literal.of(time.given())
                : expr;
    }

    private static boolean mayChange(@Nullable Object value) {
        return value instanceof TimeText
                || (value instanceof String text && FRACTION.matcher(text).matches());
    }

    private interface Use {
        Expr replace(Expr.Parameter parameter);
    }

    private static Query rewriteUses(Query query, Use use) {
        UnaryOperator<Expr> change =
                node -> node instanceof Expr.Parameter parameter && !parameter.equals(Expr.Parameter.NOW)
                        ? use.replace(parameter)
                        : node;
        return query.rewriteExpressions(change);
    }
}
