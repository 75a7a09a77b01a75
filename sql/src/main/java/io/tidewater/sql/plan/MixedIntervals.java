package io.tidewater.sql.plan;

import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Exprs;
import io.tidewater.sql.tree.Functions;
import io.tidewater.sql.tree.Item;
import io.tidewater.sql.tree.Operator;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.Relation;
import io.tidewater.sql.tree.Select;
import java.util.Collection;
import java.util.List;
import java.util.regex.Pattern;

/**
 * An interval's months are added to a time before its hours. DuckDB does it the other way round for a TIMESTAMPTZ, if any part is
 * negative, and so can miss by days at the end of a month. An interval that may have both is therefore added in two
 * steps. One that is written beside the time is known by its form, and any other by its type.
 */
final class MixedIntervals {
    private static final int NO_INTERVAL = 0;
    private static final int MONTHS = 1;
    private static final int SHORTER = 2;
    private static final int BOTH = MONTHS | SHORTER;

    private static final String TIME = "TIMESTAMP WITH TIME ZONE";
    private static final String INTERVAL = "INTERVAL";
    private static final Expr MONTH = Expr.Literal.of("month");

    private static final Pattern LONG_UNIT = Pattern.compile("(?i)mon|(?<!da)y|q|dec|cen|millen|p");
    private static final Pattern ONE_UNIT = Pattern.compile("\\s*-?\\d+\\s*[A-Za-z]+\\s*");

    private MixedIntervals() {}

    static Query apply(Query query) {
        return query.rewrite(block -> FaultyExpressions.rewriteKeepingNames(
                block, node -> node instanceof Expr.Call call ? split(call) : node));
    }

    /** The query must bind. DuckDB is asked about its sums only if months can reach them. */
    static Query applyByType(Query query, Collection<Source> sources, Binder binder) {
        boolean namesMayHaveMonths = query.blocks().anyMatch(MixedIntervals::mayNameMonths)
                || sources.stream()
                        .flatMap(source -> source.columns().stream())
                        .anyMatch(column -> column.sqlType().contains("INTERVAL"));
        List<Expr.Call> sums = query.allNodes()
                .filter(Expr.Call.class::isInstance)
                .map(Expr.Call.class::cast)
                .filter(MixedIntervals::mayHideInterval)
                .filter(sum -> namesMayHaveMonths || sum.contains(MixedIntervals::hasMonths))
                .distinct()
                .toList();
        Query mended = byType(TIME + INTERVAL, true).apply(query, sums, binder);
        return guardSeries(byType(INTERVAL + TIME, false)
                .apply(
                        mended,
                        sums.stream().filter(sum -> !sum.name().equals("-")).toList(),
                        binder));
    }

    private static TypedRewrite byType(String types, boolean timeIsFirst) {
        return new TypedRewrite(Expr::children, types, sum -> inTwoSteps((Expr.Call) sum, !timeIsFirst));
    }

    /** A series takes its steps inside DuckDB, so one with such a step fails. */
    private static Query guardSeries(Query query) {
        return query.rewrite(block -> FaultyExpressions.rewriteKeepingNames(
                block.body() instanceof Select select
                        ? block.withBody(select.withFrom(select.from()
                                .rewrite(relation -> relation instanceof Relation.TableFunction table
                                        ? new Relation.TableFunction(
                                                guardSeries(table.call()), table.withOrdinality(), table.alias())
                                        : relation)))
                        : block,
                node -> node instanceof Expr.Call call ? guardSeries(call) : node));
    }

    private static Expr.Call guardSeries(Expr.Call call) {
        if (!call.name().matches("range|generate_series") || call.arguments().size() != 3) {
            return call;
        }
        Expr start = call.argument(0);
        Expr step = call.argument(2);
        int parts = step instanceof Expr.Literal literal ? partsOf(literal.text()) : partsOf(step);
        if (start instanceof Expr.Literal || start instanceof Expr.Parameter || parts == MONTHS || parts == SHORTER) {
            return call;
        }
        Expr facts = Expr.Call.of(
                "concat",
                Expr.Call.of("typeof", start),
                Expr.Call.of("typeof", call.argument(1)),
                Expr.Cast.of(new Expr.Cast(step, INTERVAL, true), "TEXT"));
        return Expr.Call.of(
                call.name(),
                RareFaults.failingIf(
                        Expr.Call.of("regexp_matches", facts, Expr.Literal.of("ZONE.*(year|month).*-\\d+:")),
                        "A series of TIMESTAMPTZ cannot step back by both months and hours. Use TIMESTAMP",
                        start),
                call.argument(1),
                step);
    }

    /** Only a lambda's parameter can stand for an interval that a WHERE makes. */
    private static boolean mayNameMonths(Query block) {
        Query naming = block.body() instanceof Select select
                        && select.where() != null
                        && !select.where()
                                .contains(node -> Exprs.isOperation(node, Operator.LAMBDA)
                                        || Exprs.isOperation(node, Operator.ARROW))
                ? block.withBody(select.withWhere(null))
                : block;
        return naming.expressions().stream().anyMatch(expr -> expr.contains(MixedIntervals::hasMonths));
    }

    static boolean isInterval(Expr node) {
        return partsOf(node) != NO_INTERVAL;
    }

    private static boolean hasMonths(Expr node) {
        return (partsOf(node) & MONTHS) != 0;
    }

    private static boolean mayHideInterval(Expr.Call call) {
        return isSum(call)
                && call.children().stream().noneMatch(Expr.Literal.class::isInstance)
                && call.children().stream().allMatch(side -> partsOf(side) == NO_INTERVAL || !Functions.isPerRow(side))
                && !call.argument(1).contains(MixedIntervals::isMonthsOfInterval);
    }

    private static boolean isSum(Expr.Call call) {
        return List.of("+", "-", "date_add").contains(call.name())
                && call.arguments().size() == 2
                && call.arguments().stream()
                        .allMatch(argument -> argument.name().isEmpty());
    }

    private static boolean isMonthsOfInterval(Expr node) {
        return Exprs.isCall(node, "date_trunc") && node.children().contains(MONTH);
    }

    private static Expr.Call split(Expr.Call call) {
        if (!isSum(call)) {
            return call;
        }
        boolean isTurned = !call.name().equals("-") && partsOf(call.argument(0)) != NO_INTERVAL;
        Expr time = call.argument(isTurned ? 1 : 0);
        Expr interval = call.argument(isTurned ? 0 : 1);
        // Copies of an interval that has been split itself would multiply.
        if (partsOf(interval) != BOTH
                || partsOf(time) != NO_INTERVAL
                || !Functions.isPerRow(interval)
                || interval.contains(node -> Exprs.isCall(node, "date_trunc"))) {
            return call;
        }
        return inTwoSteps(call, isTurned);
    }

    /** @param isTurned whether the interval comes first */
    private static Expr.Call inTwoSteps(Expr.Call sum, boolean isTurned) {
        Expr time = sum.argument(isTurned ? 1 : 0);
        Expr interval = sum.argument(isTurned ? 0 : 1);
        String operator = sum.name().equals("-") ? "-" : "+";
        if (!interval.contains(Functions::isVolatile)) {
            return inTwoSteps(operator, time, interval);
        }
        Expr pair =
                Expr.Call.of("struct_pack").withArguments(List.of(new Item(time, "time"), new Item(interval, "span")));
        return RareFaults.once(
                pair,
                both -> inTwoSteps(
                        operator,
                        Expr.Call.of("struct_extract", both, Expr.Literal.of("time")),
                        Expr.Call.of("struct_extract", both, Expr.Literal.of("span"))));
    }

    private static Expr.Call inTwoSteps(String operator, Expr time, Expr interval) {
        Expr months = Expr.Call.of("date_trunc", MONTH, interval);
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
