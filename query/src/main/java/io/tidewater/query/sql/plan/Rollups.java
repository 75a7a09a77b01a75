package io.tidewater.query.sql.plan;

import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.query.rollup.Rollup;
import io.tidewater.query.sql.tree.Expr;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** Recognizes partial rows so plain that a scan can compute them without DuckDB. */
final class Rollups {
    private static final Map<String, Long> STEP_MICROS =
            Map.of("second", 1_000_000L, "minute", 60_000_000L, "hour", 3_600_000_000L, "day", 86_400_000_000L);
    private static final Map<String, Rollup.Function> FUNCTIONS = Map.of(
            "count", Rollup.Function.COUNT,
            "sum", Rollup.Function.SUM,
            "min", Rollup.Function.MIN,
            "max", Rollup.Function.MAX);

    private Rollups() {}

    static Optional<Rollup> of(Partials partials, Function<Expr.Name, Optional<Column>> columns) {
        List<Expr> slots = partials.overRows();
        List<Rollup.Key> keys = slots.stream()
                .limit(partials.keyCount())
                .flatMap(slot -> key(slot, columns).stream())
                .toList();
        List<Rollup.Measure> measures = slots.stream()
                .skip(partials.keyCount())
                .flatMap(slot -> measure(slot, columns).stream())
                .toList();
        return Optional.of(new Rollup(keys, measures))
                .filter(rollup -> keys.size() + measures.size() == slots.size() && rollup.isSupported());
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
                .flatMap(step -> Conditions.truncated(call)
                        .flatMap(columns)
                        .filter(column -> column.type().equals(ColumnType.TIMESTAMP)
                                || column.type().equals(ColumnType.TIMESTAMPTZ))
                        .map(column -> new Rollup.Key(column, step)));
    }

    private static Optional<Rollup.Measure> measure(Expr expr, Function<Expr.Name, Optional<Column>> columns) {
        if (!(expr instanceof Expr.Call call) || call.filter() != null) {
            return Optional.empty();
        }
        if (call.name().equals("count_star")) {
            return Optional.of(new Rollup.Measure(Rollup.Function.COUNT, Column.POSITION));
        }
        Rollup.Function function = FUNCTIONS.get(call.name());
        return function != null && call.argument(0) instanceof Expr.Name name
                ? columns.apply(name).map(column -> new Rollup.Measure(function, column))
                : Optional.empty();
    }
}
