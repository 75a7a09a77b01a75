package io.tidewater.sql.plan;

import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Expr.Call;
import io.tidewater.sql.tree.Expr.Cast;
import io.tidewater.sql.tree.Expr.Literal;
import io.tidewater.sql.tree.Item;
import io.tidewater.sql.tree.Operator;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** For each aggregate that can be split: its states, how they merge, and how they give its value. */
final class AggregateRules {
    /** Aggregates that ignore nulls and the order of rows, so that they can run over the distinct values. */
    private static final Set<String> OVER_DISTINCT = Set.of("count", "sum", "avg", "mean", "min", "max");

    private static final Literal ZERO = Literal.of(0);

    private record Moments(Expr count, Expr squares) {}

    private final Partials partials;
    private final ArgExtremes extremes;
    private final int groupKeyCount;
    private final Function<Expr, ResultColumn> typeOf;
    private final List<Item> extras = new ArrayList<>();
    private final Map<Call, Moments> moments = new HashMap<>();

    /** {@code typeOf} knows the aggregates and their arguments. */
    AggregateRules(Partials partials, ArgExtremes extremes, Function<Expr, ResultColumn> typeOf) {
        this.extremes = extremes;
        this.partials = partials;
        this.groupKeyCount = partials.keyCount();
        this.typeOf = typeOf;
    }

    /** What only the last merge computes, since it is no state. */
    List<Item> extras() {
        return extras;
    }

    Expr addExtra(Expr overPartials) {
        extras.add(new Item(overPartials, "x" + (extras.size() + 1)));
        return Partials.column(extras.getLast().name());
    }

    /**
     * Adds the aggregate's states, and returns its value over the merged ones, in DuckDB's own type for it.
     *
     * @param addsUp if it has DISTINCT, whether it is a count in which no two partial rows of a group have the same value
     */
    Expr split(Call call, boolean addsUp) {
        NotPushable.unless(
                call.orderBy().isEmpty()
                        && call.arguments().stream()
                                .allMatch(argument -> argument.name().isEmpty()),
                "an aggregate cannot have ORDER BY or named arguments");
        ResultColumn type = typeOf.apply(call);
        Expr value = call.distinct() && !addsUp ? distinct(call) : plain(call, type);
        return Cast.of(value, type.sqlType());
    }

    Expr count(Call call) {
        return partials.addState(call, ColumnType.BIGINT, state -> Operator.COALESCE.of(Call.of("sum", state), ZERO));
    }

    private Expr plain(Call call, ResultColumn type) {
        return switch (call.name() + "/" + call.arguments().size()) {
            case "count_star/0", "count/1" -> count(call);
            case "sum/1", "count_if/1", "countif/1" -> sum(call, type);
            case "avg/1", "mean/1" -> average(call, type);
            case "min/1", "max/1", "bool_and/1", "bool_or/1", "bit_and/1", "bit_or/1", "bit_xor/1", "any_value/1" ->
                selfMerging(call, type);
            case "arg_min/2", "argmin/2", "min_by/2" -> extremes.split("min", call);
            case "arg_max/2", "argmax/2", "max_by/2" -> extremes.split("max", call);
            case "var_samp/1", "variance/1" -> variance(call, 1);
            case "var_pop/1" -> variance(call, 0);
            case "stddev_samp/1", "stddev/1" -> Call.of("sqrt", variance(call, 1));
            case "stddev_pop/1" -> Call.of("sqrt", variance(call, 0));
            default -> throw cannotMerge(call);
        };
    }

    /** The argument becomes one more key, so the last merge sees each of its values at least once. */
    private Expr distinct(Call call) {
        if (!OVER_DISTINCT.contains(call.name()) || call.arguments().size() != 1) {
            throw cannotMerge(call);
        }
        Expr argument = call.argument(0);
        ResultColumn type = typeOf.apply(argument);
        Expr kept = call.filter() == null ? argument : Operator.CASE.of(call.filter(), argument, Literal.NULL);
        Expr key = partials.addDistinctKey(kept, Partials.carrier(type), groupKeyCount);
        return addExtra(call.withFilter(null).withArguments(List.of(Item.of(Partials.restore(key, type)))));
    }

    private Expr selfMerging(Call call, ResultColumn type) {
        return partials.addState(
                call, Partials.carrier(type), state -> Call.of(call.name(), Partials.restore(state, type)));
    }

    /** A sum of BIGINTs passes 38 digits only after 10^19 rows, so it is exact as a DECIMAL. */
    private Expr sum(Call call, ResultColumn type) {
        ColumnType carrier = Partials.carrier(typeOf.apply(call.argument(0)));
        ColumnType total = switch (carrier.kind()) {
            case BOOLEAN, INTEGER, BIGINT -> Partials.WIDE_INTEGER;
            case DECIMAL -> ColumnType.decimal(38, carrier.scale());
            case REAL, DOUBLE -> ColumnType.DOUBLE;
            case DATE, TIMESTAMP, TIMESTAMPTZ, TEXT, BLOB, UUID ->
                throw new NotPushable("a %s cannot be summed".formatted(type.sqlType()));
        };
        return partials.addState(call, total, state -> Call.of("sum", state));
    }

    private Expr average(Call call, ResultColumn type) {
        NotPushable.unless(type.sqlType().equals("DOUBLE"), "only numbers can be averaged");
        Expr total = sum(over("sum", call.argument(0), call), type);
        return Call.of("/", Cast.of(total, "DOUBLE"), count(over("count", call.argument(0), call)));
    }

    private Expr variance(Call call, int lostDegrees) {
        Moments parts =
                moments.computeIfAbsent(over("var_pop", Cast.of(call.argument(0), "DOUBLE"), call), this::moments);
        Expr degrees = Call.of("-", parts.count(), Literal.of(lostDegrees));
        // One value has no spread, even if it is a NaN or an infinity, whose distance from itself is NaN.
        Expr squares = Operator.CASE.of(Operator.EQUAL.of(parts.count(), Literal.of(1)), ZERO, parts.squares());
        return Operator.CASE.of(Operator.GREATER.of(degrees, ZERO), Call.of("/", squares, degrees), Literal.NULL);
    }

    /**
     * A count, a mean, and the sum of squared distances from that mean. The merge measures each partial's mean from the
     * largest partial's, so it never subtracts two large sums of squares.
     */
    private Moments moments(Call variance) {
        Expr value = variance.argument(0);
        Call rows = over("count", value, variance);
        Expr count = count(rows);
        Expr centre = partials.addGroupWide(Call.of("arg_max", partials.nextState(0), count));
        Expr distance = Call.of("-", partials.nextState(0), centre);
        Expr weighted = Call.of("*", count, distance);
        Expr pull = Call.of("sum", weighted);
        Expr shift = Call.of("/", pull, Call.of("sum", count));

        // Equal values must have exactly their own mean, or their variance would come out above zero.
        Expr mean = Operator.CASE.of(
                Operator.EQUAL.of(variance, ZERO), over("min", value, variance), over("favg", value, variance));
        partials.addState(mean, ColumnType.DOUBLE, _ -> Call.of("+", Call.of("any_value", centre), shift));

        Expr between = Call.of("-", Call.of("sum", Call.of("*", weighted, distance)), Call.of("*", pull, shift));
        Expr squares = partials.addState(
                Call.of("*", variance, rows),
                ColumnType.DOUBLE,
                state -> Call.of("+", Call.of("sum", state), Call.of("greatest", between, ZERO)));
        return new Moments(count, squares);
    }

    /** Another aggregate over the same rows. */
    private static Call over(String name, Expr argument, Call model) {
        return Call.of(name, argument).withFilter(model.filter());
    }

    private static NotPushable cannotMerge(Call call) {
        return new NotPushable(
                "%s(%s) cannot be merged from parts".formatted(call.name(), call.distinct() ? "DISTINCT ..." : "..."));
    }
}
