package io.tidewater.sql.plan;

import io.tidewater.columns.rollup.Rollup;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Exprs;
import io.tidewater.sql.tree.Operator;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** Recognizes aggregates so plain that they can be computed without DuckDB. */
public final class Rollups {
    private static final Map<String, Long> STEP_MICROS =
            Map.of("second", 1_000_000L, "minute", 60_000_000L, "hour", 3_600_000_000L, "day", 86_400_000_000L);
    private static final Map<String, Rollup.Function> FUNCTIONS = Map.of(
            "count", Rollup.Function.COUNT,
            "sum", Rollup.Function.SUM,
            "min", Rollup.Function.MIN,
            "max", Rollup.Function.MAX);

    private Rollups() {}

    static Optional<Rollup> of(Partials partials, Function<Expr.Name, Optional<Column>> columns) {
        return of(partials, slot -> keyOrBucket(slot, columns), columns).filter(Rollup::isSupported);
    }

    /** For a view, whose stored pieces depend on whether it has a rollup. So this must go on taking just the same keys. */
    static Optional<Rollup> ofAnyTypes(Partials partials, Function<Expr.Name, Optional<Column>> columns) {
        return of(partials, slot -> key(slot, columns), columns);
    }

    private static Optional<Rollup> of(
            Partials partials,
            Function<Expr, Optional<Rollup.Key>> keyOf,
            Function<Expr.Name, Optional<Column>> columns) {
        List<Expr> slots = partials.overRows();
        List<Rollup.Key> keys = slots.stream()
                .limit(partials.keyCount())
                .flatMap(slot -> keyOf.apply(slot).stream())
                .toList();
        List<Rollup.Measure> measures = slots.stream()
                .skip(partials.keyCount())
                .flatMap(slot -> measure(slot, columns).stream())
                .toList();
        return Optional.of(new Rollup(keys, measures)).filter(_ -> keys.size() + measures.size() == slots.size());
    }

    /** A bare column, or a time that {@code date_trunc} or {@code time_bucket} rounds down to a part of a day. */
    static Optional<Rollup.Key> keyOrBucket(Expr expr, Function<Expr.Name, Optional<Column>> columns) {
        if (!(expr instanceof Expr.Call call
                && call.name().equals("time_bucket")
                && call.arguments().size() == 2)) {
            return key(expr, columns);
        }
        // Its buckets are counted from a midnight.
        return Constants.interval(call.argument(0))
                .filter(width -> width.isPositive() && Duration.ofDays(1).toMillis() % width.toMillis() == 0)
                .flatMap(width -> steps(call, TimeUnit.MICROSECONDS.convert(width), columns));
    }

    private static Optional<Rollup.Key> key(Expr expr, Function<Expr.Name, Optional<Column>> columns) {
        if (expr instanceof Expr.Name name) {
            return columns.apply(name).map(column -> new Rollup.Key(column, 1));
        }
        if (!(expr instanceof Expr.Call call
                && call.name().equals("date_trunc")
                && call.argument(0) instanceof Expr.Literal unit)) {
            return Optional.empty();
        }
        return Optional.ofNullable(STEP_MICROS.get(unit.text().toLowerCase(Locale.ROOT)))
                .flatMap(step -> steps(call, step, columns));
    }

    private static Optional<Rollup.Key> steps(
            Expr.Call call, long stepMicros, Function<Expr.Name, Optional<Column>> columns) {
        return Conditions.truncated(call)
                .flatMap(columns)
                .filter(column -> column.type().equals(ColumnType.TIMESTAMP)
                        || column.type().equals(ColumnType.TIMESTAMPTZ))
                .map(column -> new Rollup.Key(column, stepMicros));
    }

    /** {@code count(*)}, or {@code count}, {@code sum}, {@code min} or {@code max} of a bare column and with nothing else. */
    public static Optional<Rollup.Measure> measure(Expr expr, Function<Expr.Name, Optional<Column>> columns) {
        if (expr.equals(Expr.Call.of("count_star"))) {
            return Optional.of(new Rollup.Measure(Rollup.Function.COUNT, Column.POSITION));
        }
        if (expr instanceof Expr.Call call
                && call.arguments().size() == 1
                && call.argument(0) instanceof Expr.Name name
                && call.equals(Expr.Call.of(call.name(), name))) {
            return Optional.ofNullable(FUNCTIONS.get(call.name()))
                    .flatMap(function -> columns.apply(name).map(column -> new Rollup.Measure(function, column)));
        }
        return Optional.empty();
    }

    /** The same over partial rows, where {@code coalesce(sum(state), 0)} merges counts. */
    public static Optional<Rollup.Measure> merge(Expr expr, Function<Expr.Name, Optional<Column>> columns) {
        if (!Exprs.isOperation(expr, Operator.COALESCE)) {
            return measure(expr, columns);
        }
        Expr sum = expr.children().getFirst();
        return measure(sum, columns)
                .filter(found -> found.function() == Rollup.Function.SUM
                        && expr.equals(Operator.COALESCE.of(sum, Expr.Literal.of(0))))
                .map(found -> new Rollup.Measure(Rollup.Function.SUM_OF_COUNTS, found.column()));
    }
}
