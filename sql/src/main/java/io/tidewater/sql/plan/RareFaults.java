package io.tidewater.sql.plan;

import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Expr.Call;
import io.tidewater.sql.tree.Expr.Literal;
import io.tidewater.sql.tree.Exprs;
import io.tidewater.sql.tree.Functions;
import io.tidewater.sql.tree.Operator;
import io.tidewater.sql.tree.Query;
import io.tidewater.sql.tree.SqlErrors;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * Mends or refuses what DuckDB gets wrong only for rare functions, types or values. A statement without them is left as it is.
 * See journal/duckdb-wrong-answers.md.
 */
final class RareFaults {
    private static final Literal ONE = Literal.of(1);

    /** More rows than a window can hold. */
    private static final Expr.Bound FAR_BACK = new Expr.Bound(Literal.of(1L << 40), "PRECEDING");

    private record Rule(Predicate<Expr> mayBeFaulty, TypedRewrite rewrite) {}

    private static final List<Rule> BY_TYPE = List.of(
            // Values of over 53 bits are interpolated as floats.
            new Rule(
                    node -> calls(node, "median|quantile_cont"),
                    new TypedRewrite(List::of, "DECIMAL\\(1[678],.*", RareFaults::withFewDigits)),
            // The first n intervals are ranked by their fields, where arg_min and arg_max rank them by their lengths.
            new Rule(
                    node -> calls(node, "min|max") && callOf(node).arguments().size() == 2,
                    new TypedRewrite(List::of, "INTERVAL\\[\\]", RareFaults::rankedByLength)),
            // Over a window, equal intervals of different fields count apart.
            new Rule(
                    node -> node instanceof Expr.Window && calls(node, "entropy"),
                    new TypedRewrite(
                            node -> List.of(callOf(node).argument(0)),
                            "INTERVAL",
                            node -> withFirst(node, value -> Call.of("normalized_interval", value)))),
            // An extrapolation overflows on its way.
            filling("U?(TINYINT|SMALLINT|INTEGER)", "BIGINT"),
            filling("U?BIGINT", "HUGEINT"),
            // A JSON key that looks like a number is taken for an index.
            new Rule(
                    node -> Exprs.isOperation(node, Operator.ELEMENT)
                            && mayBeNumericKey(node.children().get(1)),
                    new TypedRewrite(
                            node -> node.children().subList(0, 1),
                            "JSON",
                            node -> Call.of("json_extract", node.children().toArray(Expr[]::new)))));

    private static final TypedRewrite SCALED_TEXT =
            new TypedRewrite(RareFaults::sourceOfCast, "VARCHAR|JSON", cast -> cast.mapChildren(ScaledText::plain));

    private RareFaults() {}

    /** The query must bind. */
    static Query apply(Query query, Binder binder) {
        Query mended = rewrite(query, RareFaults::withCheckedParts);
        for (Rule rule : BY_TYPE) {
            mended = rule.rewrite.apply(
                    mended, mended.allNodes().filter(rule.mayBeFaulty).toList(), binder);
        }
        mended = SCALED_TEXT.applyIfAny(
                mended,
                mended.allNodes().filter(RareFaults::mayCastTextToDecimal).toList(),
                binder);
        boolean hasTwins = mended.allNodes()
                        .filter(RareFaults::holdsConstantIntervals)
                        .distinct()
                        .count()
                > 1;
        // Lists of intervals that are equal, as 30 days and a month are, would be computed once. A volatile one never
        // is.
        return rewrite(
                mended,
                node -> hasTwins && holdsConstantIntervals(node)
                        ? Operator.CASE.of(Operator.LESS.of(Call.of("random"), Literal.of(2)), node, Literal.NULL)
                        : mend(node));
    }

    /** The patch of a NULL is the whole result, with its null members. */
    static Query withPatchesOfNull(Query query) {
        return rewrite(query, node -> {
            if (!Exprs.isCall(node, "json_merge_patch") || node.contains(Functions::isVolatile)) {
                return node;
            }
            List<Expr> arguments = node.children();
            Expr merged = arguments.getFirst();
            for (int place = 1; place < arguments.size(); place++) {
                Expr patch = arguments.get(place);
                merged = Operator.CASE.of(
                        Operator.IS_NULL.of(arguments.get(place - 1)),
                        Call.of("json", patch),
                        Call.of("json_merge_patch", merged, patch));
            }
            return merged;
        });
    }

    private static Query rewrite(Query query, UnaryOperator<Expr> change) {
        return query.rewrite(block -> FaultyExpressions.rewriteKeepingNames(block, change));
    }

    private static Expr mend(Expr node) {
        return switch (node) {
            case Call call
            when call.arguments().stream().allMatch(item -> item.name().isEmpty()) -> mend(call);
            // A frame from the first row is computed as the rows stream by, which repeats the first fixed-size array.
            case Expr.Window(Call call, var nulls, var partitionBy, var orderBy, Expr.Frame frame)
            when calls(node, "list|array_agg")
                    && partitionBy.isEmpty()
                    && orderBy.isEmpty()
                    && frame.unit().equals("ROWS")
                    && frame.start().equals(Expr.Frame.DEFAULT.start()) ->
                new Expr.Window(
                        call,
                        nulls,
                        partitionBy,
                        orderBy,
                        new Expr.Frame("ROWS", FAR_BACK, frame.end(), frame.exclusion()));
            // A date that no TIMESTAMP can hold is compared as a date.
            case Expr.Operation(Operator operator, List<Expr> _)
            when operator.isComparison()
                    || operator == Operator.DISTINCT_FROM
                    || operator == Operator.NOT_DISTINCT_FROM ->
                node.mapChildren(side -> side instanceof Expr.Cast(Expr value, String type, boolean orNull)
                                && orNull
                                && type.matches("(?i)timestamp[^\\[]*|datetime")
                                && value.contains(Expr.Name.class::isInstance)
                        ? FaultyExpressions.opaque(side)
                        : side);
            default -> node;
        };
    }

    private static Expr mend(Call call) {
        List<Expr> arguments = call.children();
        return switch (call.name()) {
            // A patch keeps its null members if it replaces a value that is no object. A second one removes them.
            case "json_merge_patch" ->
                arguments.stream()
                        .reduce((value, patch) -> Call.of(call.name(), value, patch, patch))
                        .orElseThrow();
            case "date_diff", "datediff" -> inQuarters(call);
            case "regexp_extract" -> {
                if (arguments.size() == 4
                        && !(arguments.get(2) instanceof Literal)
                        && arguments.get(3) instanceof Literal options
                        && options.text().contains("k")) {
                    throw SqlErrors.invalid("With the option k, regexp_extract takes only the number of a group");
                }
                yield call;
            }
            default -> call;
        };
    }

    /** Quarters before the year 1 begin in the wrong month. */
    private static Expr inQuarters(Call call) {
        Expr part = call.argument(0);
        if (part instanceof Literal literal && !literal.text().matches("(?i)quarters?")) {
            return call;
        }
        Expr quarters = Call.of("-", quarterOf(call.argument(2)), quarterOf(call.argument(1)));
        return Operator.CASE.of(
                Call.of("regexp_full_match", part, Literal.of("(?i)quarters?")),
                Operator.COALESCE.of(quarters, call),
                call);
    }

    private static Expr quarterOf(Expr time) {
        Expr day = new Expr.Cast(time, "DATE", true);
        return Call.of("+", Call.of("*", Call.of("year", day), Literal.of(4)), Call.of("quarter", day));
    }

    private static Expr withFewDigits(Expr node) {
        Expr digits = Call.of("replace", Expr.Cast.of(node, "TEXT"), Literal.of("."), Literal.of(""));
        return failingIf(
                Call.of("regexp_matches", digits, Literal.of("9\\d{15}|[1-9]\\d{16}")),
                "A median or quantile of this many digits might not be exact. Cast its values to DECIMAL(38, s) first",
                node);
    }

    private static Expr rankedByLength(Expr node) {
        Call call = callOf(node);
        Call ranked = Call.of("arg_" + call.name(), call.argument(0), call.argument(0), call.argument(1));
        return withCall(
                node, new Call(ranked.name(), ranked.arguments(), call.distinct(), call.orderBy(), call.filter()));
    }

    private static Rule filling(String types, String wider) {
        return new Rule(
                node -> node instanceof Expr.Window && calls(node, "fill"),
                new TypedRewrite(List::of, types, node -> filledWidely(node, wider)));
    }

    private static Expr filledWidely(Expr node, String wider) {
        Expr wide = withFirst(node, value -> Expr.Cast.of(value, wider));
        Expr pair = Call.of("row", wide, node);
        return Operator.COALESCE.of(
                node,
                once(
                        pair,
                        both -> Operator.TRY.of(Call.of(
                                "cast_to_type",
                                Operator.ELEMENT.of(both, ONE),
                                Operator.ELEMENT.of(both, Literal.of(2))))));
    }

    private static boolean mayCastTextToDecimal(Expr node) {
        return node instanceof Expr.Cast(Expr value, String type, boolean _)
                && isDecimal(type)
                // PostgreSQL's exact numbers are plain text, without an exponent.
                && !value.contains(part -> Functions.isVolatile(part) || Exprs.isCall(part, "pg_numeric"))
                && switch (sourceOfCast(node).getFirst()) {
                    case Literal literal -> ScaledText.is(literal);
                    case Expr.Parameter _, Expr.Cast _ -> false;
                    case Call call -> !givesNumber(call);
                    default -> true;
                };
    }

    static boolean givesNumber(Call call) {
        return call.name().matches("[-+*/%]+|sum|avg|count|count_star|round|abs");
    }

    private static boolean isDecimal(String type) {
        return type.matches("(?i)(decimal|numeric)[^\\[]*");
    }

    /** What a cast's operand was before it became text. A number's own text loses nothing. */
    private static List<Expr> sourceOfCast(Expr cast) {
        Expr value = cast.children().getFirst();
        return value instanceof Expr.Cast inner && inner.type().matches("(?i)\"?(text|varchar|json)\"?")
                ? sourceOfCast(inner)
                : List.of(value);
    }

    /** Text that becomes a DECIMAL within a list, a struct or a function cannot be spelled anew. */
    private static Expr withCheckedParts(Expr node) {
        if (node instanceof Expr.Cast(Expr value, String type, boolean _)) {
            return isDecimal(type) || value.equals(Literal.NULL) || ScaledText.widthIn(type) == 0
                    ? node
                    : node.mapChildren(_ -> ScaledText.checked(value, Literal.of(true), type));
        }
        if (!(node instanceof Call call) || call.arguments().size() != 2) {
            return node;
        }
        Expr model = call.argument(1);
        Expr types = switch (call.name()) {
            // A rewrite uses it to give a value its own type back.
            case "cast_to_type" -> call.argument(0).contains(model::equals) ? null : Call.of("typeof", model);
            case "from_json", "from_json_strict", "json_transform", "json_transform_strict" ->
                Expr.Cast.of(model, "TEXT");
            default -> null;
        };
        return types == null
                ? node
                : Call.of(
                        call.name(),
                        ScaledText.checked(
                                call.argument(0),
                                Call.of("regexp_matches", types, Literal.of("(?i)decimal|numeric")),
                                model instanceof Literal structure ? structure.text() : ""),
                        model);
    }

    private static boolean mayBeNumericKey(Expr key) {
        return key instanceof Expr.Parameter
                || (key instanceof Literal(Literal.Kind kind, String text)
                        && kind == Literal.Kind.STRING
                        && text.matches(" *[-+.\\d].*"));
    }

    private static boolean holdsConstantIntervals(Expr node) {
        boolean isList = Exprs.isOperation(node, Operator.ARRAY) || calls(node, "list_value|list_pack|array_value|map");
        return (isList
                        ? node.contains(MixedIntervals::isInterval)
                        : node instanceof Expr.Cast cast && cast.type().matches("(?i)interval\\[.*"))
                && !node.contains(part -> part instanceof Expr.Name || !Functions.isPerRowItself(part));
    }

    /** It fails by a conversion, since error() counts as volatile, which a window's order may not be. */
    static Expr failingIf(Expr condition, String message, Expr value) {
        Expr failure = Operator.CASE.of(condition, Expr.Cast.of(Literal.of(message), "BOOLEAN"), Literal.of(false));
        return Operator.CASE.of(failure, Literal.NULL, value);
    }

    /** The value is computed once, however often the body names it. */
    static Call once(Expr value, UnaryOperator<Expr> body) {
        Expr.Name element = Expr.Name.of("~element");
        Expr results = Call.of(
                "list_transform", Call.of("list_value", value), Operator.LAMBDA.of(element, body.apply(element)));
        return Call.of("list_extract", results, ONE);
    }

    private static boolean calls(Expr node, String names) {
        return (node instanceof Call || node instanceof Expr.Window)
                && callOf(node).name().matches(names);
    }

    private static Call callOf(Expr node) {
        return node instanceof Expr.Window window ? window.call() : (Call) node;
    }

    private static Expr withCall(Expr node, Call call) {
        return node instanceof Expr.Window window
                ? new Expr.Window(call, window.nulls(), window.partitionBy(), window.orderBy(), window.frame())
                : call;
    }

    private static Expr withFirst(Expr node, UnaryOperator<Expr> change) {
        Call call = callOf(node);
        return withCall(
                node,
                call.withArguments(Call.of("", change.apply(call.argument(0))).arguments()));
    }
}
