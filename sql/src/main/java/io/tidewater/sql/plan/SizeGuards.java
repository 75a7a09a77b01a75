package io.tidewater.sql.plan;

import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnBuilder;
import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.scan.engine.Checkpoint;
import io.tidewater.scan.engine.ScalarFunction;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Expr.Call;
import io.tidewater.sql.tree.Expr.Cast;
import io.tidewater.sql.tree.Expr.Literal;
import io.tidewater.sql.tree.Exprs;
import io.tidewater.sql.tree.Item;
import io.tidewater.sql.tree.Operator;
import io.tidewater.sql.tree.SqlErrors;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Bounds the functions whose cost is out of all proportion to their arguments. DuckDB neither counts their results
 * against its memory limit nor interrupts them. The check replaces an argument, since a call under a CASE would still be
 * run when constants are folded.
 */
final class SizeGuards {
    /** True, or else it fails. DuckDB's own {@code error} counts as volatile, which would bar it from some clauses. */
    static final ScalarFunction CHECK = new ScalarFunction(
            "check_size", List.of(ColumnType.BOOLEAN, ColumnType.TEXT), ColumnType.BOOLEAN, SizeGuards::refuseExcess);

    /** DuckDB computes 2,048 rows at once, so one call can take that many times this. */
    private static final long MAX_ROW_BYTES = 256 << 10;

    /** A constant is computed once. */
    private static final long MAX_CONSTANT_BYTES = 32 << 20;

    private static final long MAX_COMPARED_PAIRS = 4_000_000;
    private static final long MAX_MATCHED_PAIRS = 1_000_000_000;
    private static final int SHORT_PATTERN_CHARS = 100;
    private static final long ELEMENT_BYTES = 8;

    /** Replacements that can grow a string by less than this go unchecked, since a check repeats the arguments. */
    private static final double HARMLESS_GROWTH = 64;

    private static final String WIDE_PRINTF = "%[^a-zA-Z%]*([0-9]{4}|\\*)";
    private static final String WIDE_FORMAT = "\\{[^{}]*:[^{}]*([0-9]{4}|\\{)";

    /** Functions that encode their argument, by how many times longer that can make it. */
    private static final Map<String, Integer> EXPANDING = Map.ofEntries(
            Map.entry("hex", 2),
            Map.entry("to_hex", 2),
            Map.entry("bin", 8),
            Map.entry("to_binary", 8),
            Map.entry("base64", 2),
            Map.entry("to_base64", 2),
            Map.entry("url_encode", 3),
            Map.entry("regexp_escape", 2),
            Map.entry("json_quote", 2),
            Map.entry("to_json", 2),
            Map.entry("json_array", 2));

    private SizeGuards() {}

    static Expr guard(Call call) {
        int arity = call.arguments().size();
        return switch (call.name()) {
            case "repeat" -> arity < 2 ? call : limit(call, 1, times(size(call.argument(0)), call.argument(1)));
            case "lpad", "rpad", "bitstring" -> arity < 2 ? call : limit(call, 1, number(call.argument(1)));
            case "list_resize", "array_resize" -> arity < 2 ? call : limit(call, 1, resizedBytes(call));
            case "reservoir_quantile" -> arity < 3 ? call : sampleSize(call);
            case "range", "generate_series" -> arity == 0 ? call : series(call);
            case "printf" -> arity == 0 ? call : width(call, WIDE_PRINTF);
            case "format" -> arity == 0 ? call : width(call, WIDE_FORMAT);
            case "replace", "regexp_replace" -> arity < 3 || growth(call) < HARMLESS_GROWTH ? call : replacement(call);
            case "levenshtein", "editdist3", "damerau_levenshtein", "jaro_similarity", "jaro_winkler_similarity" ->
                arity < 2 ? call : comparison(call);
            case "||", "concat", "concat_ws", "list_concat", "list_cat", "array_concat", "array_cat" -> doubling(call);
            case "~~",
                    "!~~",
                    "~~*",
                    "!~~*",
                    "~~~",
                    "like_escape",
                    "ilike_escape",
                    "not_like_escape",
                    "not_ilike_escape" -> arity < 2 ? call : match(call);
            case "reduce", "list_reduce", "array_reduce" -> arity < 2 ? call : reduction(call);
            default -> arity == 0 || !EXPANDING.containsKey(call.name()) ? call : expansion(call);
        };
    }

    static Expr guardLambda(Expr parameters, Expr body) {
        Expr running = Call.of(Checkpoint.NAME, Operator.IS_NULL.of(firstOf(parameters)));
        return Operator.LAMBDA.of(parameters, Operator.CASE.of(running, body, Literal.NULL));
    }

    /** The accumulator can double at each element, which is too fast for a checkpoint. */
    private static Expr reduction(Call call) {
        if (!Exprs.isOperation(call.argument(1), Operator.LAMBDA)) {
            return call;
        }
        Expr parameters = call.argument(1).children().getFirst();
        Expr fits = Call.of(
                CHECK.name(),
                Operator.GREATER.of(size(firstOf(parameters)), Literal.of(MAX_ROW_BYTES)),
                Literal.of("%s would make a value of over %d bytes".formatted(call.name(), MAX_ROW_BYTES)));
        Expr body = call.argument(1).children().getLast();
        return withArgument(call, 1, Operator.LAMBDA.of(parameters, Operator.CASE.of(fits, body, Literal.NULL)));
    }

    private static Expr firstOf(Expr parameters) {
        return parameters instanceof Call row && !row.arguments().isEmpty() ? row.argument(0) : parameters;
    }

    /** A pattern may be tried at every place in its subject. A short one stays as it is, for DuckDB to simplify. */
    private static Expr match(Call call) {
        if (call.argument(1) instanceof Literal pattern && pattern.text().length() <= SHORT_PATTERN_CHARS) {
            return call;
        }
        Expr pairs = times(size(call.argument(0)), size(call.argument(1)));
        return check(
                call,
                1,
                Operator.GREATER.of(pairs, Literal.of(MAX_MATCHED_PAIRS)),
                "can match a string and a pattern whose lengths multiply to at most %d".formatted(MAX_MATCHED_PAIRS));
    }

    /** One encoding is harmless, but each of a nest multiplies what the last made. */
    private static Expr expansion(Call call) {
        return encodedGrowth(call) < HARMLESS_GROWTH
                ? call
                : limit(call, 0, times(size(call.argument(0)), Literal.of(EXPANDING.getOrDefault(call.name(), 1))));
    }

    private static double encodedGrowth(Expr expr) {
        double inner = expr.children().stream()
                .mapToDouble(SizeGuards::encodedGrowth)
                .max()
                .orElse(1);
        return expr instanceof Call call ? inner * EXPANDING.getOrDefault(call.name(), 1) : inner;
    }

    private static Expr resizedBytes(Call call) {
        Expr element = call.arguments().size() > 2 ? size(call.argument(2)) : Literal.NULL;
        return times(Call.of("greatest", element, Literal.of(ELEMENT_BYTES)), call.argument(1));
    }

    /** The size must stay a constant, so it is capped rather than checked. */
    private static Expr sampleSize(Call call) {
        return withArgument(call, 2, Call.of("least", call.argument(2), Literal.of(MAX_ROW_BYTES / ELEMENT_BYTES)));
    }

    /** Too long if the most steps allowed still fall short of the end. That holds for numbers and for times. */
    private static Expr series(Call call) {
        int stopIndex = Math.min(1, call.arguments().size() - 1);
        Expr start = stopIndex == 0 ? Literal.of(0) : call.argument(0);
        Expr stop = call.argument(stopIndex);
        boolean hasStep = call.arguments().size() > 2;
        Expr step = hasStep ? call.argument(2) : Literal.of(1);
        // Millions of intervals could pass the last year that a timestamp can have.
        long maxSteps = !(step instanceof Literal) ? MAX_ROW_BYTES / ELEMENT_BYTES : maxBytes(call) / ELEMENT_BYTES;
        Expr reach = Call.of("+", start, Call.of("*", step, Cast.of(Literal.of(maxSteps), "BIGINT")));
        Expr tooLong = Operator.OR.of(
                Operator.AND.of(Operator.LESS.of(start, reach), Operator.LESS.of(reach, stop)),
                Operator.AND.of(Operator.GREATER.of(start, reach), Operator.GREATER.of(reach, stop)));
        return check(call, stopIndex, tooLong, "would have over %d elements; call it in FROM".formatted(maxSteps));
    }

    private static Expr width(Call call, String tooWide) {
        return check(
                call,
                0,
                Call.of("regexp_matches", call.argument(0), Literal.of(tooWide)),
                "can only have fixed widths of up to 999");
    }

    private static Expr replacement(Call call) {
        Expr worst = times(size(call.argument(0)), size(call.argument(2)));
        return check(
                call,
                2,
                Operator.GREATER.of(worst, Literal.of(MAX_CONSTANT_BYTES)),
                "could make a value of over %d bytes".formatted(MAX_CONSTANT_BYTES));
    }

    /** How many times longer a chain of replacements could make a string, since the last one that was checked. */
    private static double growth(Expr expr) {
        if (!(expr instanceof Call call
                && call.name().endsWith("replace")
                && call.arguments().size() >= 3)) {
            return 1;
        }
        Expr subject = call.argument(0);
        boolean checked = subject instanceof Call inner
                && inner.children().stream().anyMatch(argument -> argument instanceof Expr.Operation);
        return call.argument(2) instanceof Literal replacement
                ? Math.max(1, replacement.text().length()) * (checked ? 1 : growth(subject))
                : HARMLESS_GROWTH;
    }

    private static Expr comparison(Call call) {
        Expr pairs = times(size(call.argument(0)), size(call.argument(1)));
        return check(
                call,
                1,
                Operator.GREATER.of(pairs, Literal.of(MAX_COMPARED_PAIRS)),
                "can compare strings whose lengths multiply to at most %d".formatted(MAX_COMPARED_PAIRS));
    }

    /** A column joined to itself doubles at each round of a recursive query. */
    private static Expr doubling(Call call) {
        List<Expr> operands = call.children();
        for (int index = 0; index < call.arguments().size(); index++) {
            Expr operand = operands.get(index);
            if (operand instanceof Expr.Name && operands.lastIndexOf(operand) > index) {
                return limit(call, index, times(size(operand), Literal.of(operands.size())));
            }
        }
        return call;
    }

    private static Expr limit(Call call, int index, Expr bytes) {
        long maxBytes = maxBytes(call);
        return check(
                call,
                index,
                Operator.GREATER.of(bytes, Literal.of(maxBytes)),
                "would make a value of over %d bytes".formatted(maxBytes));
    }

    private static long maxBytes(Call call) {
        return Conditions.isConstant(call) ? MAX_CONSTANT_BYTES : MAX_ROW_BYTES;
    }

    private static Expr check(Call call, int index, Expr tooMuch, String complaint) {
        Expr passes = Call.of(CHECK.name(), tooMuch, Literal.of(call.name() + " " + complaint));
        return withArgument(call, index, Operator.CASE.of(passes, call.argument(index), Literal.NULL));
    }

    private static void refuseExcess(ColumnBatch arguments, ColumnBuilder results) {
        ColumnVector tooMuch = arguments.column(0);
        for (int row = 0; row < arguments.rowCount(); row++) {
            if (!tooMuch.isNull(row) && tooMuch.booleanAt(row)) {
                throw SqlErrors.invalid("%s", arguments.column(1).textAt(row));
            }
            results.addBoolean(true);
        }
    }

    private static Expr withArgument(Call call, int index, Expr value) {
        List<Item> arguments = new ArrayList<>(call.arguments());
        arguments.set(index, new Item(value, arguments.get(index).name()));
        return call.withArguments(arguments);
    }

    private static Expr size(Expr value) {
        return Call.of("strlen", Cast.of(value, "TEXT"));
    }

    private static Expr times(Expr left, Expr right) {
        return Call.of("*", number(left), number(right));
    }

    private static Expr number(Expr value) {
        return Cast.of(value, "DOUBLE");
    }
}
