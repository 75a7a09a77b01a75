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
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the value of parameters that came as text. DuckDB reads text as whatever type stands beside it, which drops a
 * time's offset and rounds a fraction. So each use of such a parameter is looked at by itself.
 */
public final class TextParameters {
    private static final Pattern FRACTION =
            Pattern.compile("[-+]?(\\d{0,38}\\.\\d{1,38}|\\d{1,38}(\\.\\d{1,38})?[eE]-\\d{1,2})");
    private static final Pattern EXACT_NUMBER = Pattern.compile("U?(TINY|SMALL|BIG|HUGE)INT|U?INTEGER|DECIMAL.*");

    private TextParameters() {}

    /** Whether any value is such a text. */
    public static boolean areIn(List<@Nullable Object> given) {
        return given.stream().anyMatch(TextParameters::mayChange);
    }

    /**
     * Puts a literal wherever the text would be misread.
     *
     * @param typeOfUse what DuckDB takes a use for, as {@link #leavingOpen} counts them
     * @param shown whether the statement's own columns go to the client as they are
     */
    static Query settle(Query query, List<@Nullable Object> given, IntFunction<String> typeOfUse, boolean shown) {
        int[] uses = {0};
        Query settled = rewriteUses(query, parameter -> {
            int use = uses[0]++;
            Object value = given.get(parameter.number() - 1);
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
