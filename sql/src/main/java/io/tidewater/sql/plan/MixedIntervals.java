package io.tidewater.sql.plan;

import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Exprs;
import io.tidewater.sql.tree.Functions;
import io.tidewater.sql.tree.Query;
import java.util.regex.Pattern;

/**
 * An interval's months are added to a time before its hours. DuckDB does it the other way round for a TIMESTAMPTZ, if any part is
 * negative, and so can miss by days at the end of a month. An interval that is written beside the time, and may have both, is
 * therefore added in two steps.
 */
final class MixedIntervals {
    private static final int NO_INTERVAL = 0;
    private static final int MONTHS = 1;
    private static final int SHORTER = 2;
    private static final int BOTH = MONTHS | SHORTER;

    private static final Pattern LONG_UNIT = Pattern.compile("(?i)mon|(?<!da)y|q|dec|cen|millen|p");
    private static final Pattern ONE_UNIT = Pattern.compile("\\s*-?\\d+\\s*[A-Za-z]+\\s*");

    private MixedIntervals() {}

    static Query apply(Query query) {
        return query.rewrite(block -> FaultyExpressions.rewriteKeepingNames(
                block, node -> node instanceof Expr.Call call ? split(call) : node));
    }

    private static Expr.Call split(Expr.Call call) {
        boolean adds = call.name().equals("+") || call.name().equals("date_add");
        if ((!adds && !call.name().equals("-"))
                || call.arguments().size() != 2
                || call.arguments().stream()
                        .anyMatch(argument -> !argument.name().isEmpty())) {
            return call;
        }
        boolean isTurned = adds && partsOf(call.argument(0)) != NO_INTERVAL;
        Expr time = call.argument(isTurned ? 1 : 0);
        Expr interval = call.argument(isTurned ? 0 : 1);
        // Copies of an interval that has been split itself would multiply.
        if (partsOf(interval) != BOTH
                || partsOf(time) != NO_INTERVAL
                || !Functions.isPerRow(interval)
                || interval.contains(node -> Exprs.isCall(node, "date_trunc"))) {
            return call;
        }
        String operator = adds ? "+" : "-";
        Expr months = Expr.Call.of("date_trunc", Expr.Literal.of("month"), interval);
        return Expr.Call.of(operator, Expr.Call.of(operator, time, months), Expr.Call.of("-", interval, months));
    }

    /** What it may have, if its form alone shows it to be an interval. */
    private static int partsOf(Expr expr) {
        return switch (expr) {
            case Expr.Cast cast
            when cast.type().equalsIgnoreCase("INTERVAL") ->
                cast.value() instanceof Expr.Literal literal ? partsOf(literal.text()) : BOTH;
            case Expr.Call call -> partsOf(call);
            default -> NO_INTERVAL;
        };
    }

    private static int partsOf(String text) {
        if (!LONG_UNIT.matcher(text).find()) {
            return SHORTER;
        }
        return ONE_UNIT.matcher(text).matches() ? MONTHS : BOTH;
    }

    private static int partsOf(Expr.Call call) {
        return switch (call.name()) {
            case "to_months", "to_quarters", "to_years", "to_decades", "to_centuries", "to_millennia" -> MONTHS;
            case "to_weeks", "to_days", "to_hours", "to_minutes", "to_seconds", "to_milliseconds", "to_microseconds" ->
                SHORTER;
            case "age", "normalized_interval" -> BOTH;
            case "+", "-" -> {
                int all = NO_INTERVAL;
                for (Expr operand : call.children()) {
                    int parts = partsOf(operand);
                    if (parts == NO_INTERVAL) {
                        yield NO_INTERVAL;
                    }
                    all |= parts;
                }
                yield all;
            }
            // A fraction of a month has hours.
            case "*", "/" -> {
                int parts = call.children().stream()
                        .mapToInt(MixedIntervals::partsOf)
                        .reduce(0, (a, b) -> a | b);
                yield (parts & MONTHS) != 0 ? BOTH : parts;
            }
            default -> NO_INTERVAL;
        };
    }
}
