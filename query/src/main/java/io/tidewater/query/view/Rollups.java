package io.tidewater.query.view;

import io.tidewater.core.schema.Column;
import io.tidewater.query.rollup.Rollup;
import io.tidewater.query.rollup.SortedRollup;
import io.tidewater.query.sql.tree.Expr;
import io.tidewater.query.sql.tree.Operator;
import io.tidewater.query.sql.tree.Relation;
import io.tidewater.query.sql.tree.Select;
import io.tidewater.query.stage.piece.Bounds;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Recognizes the statements of a view that a {@link SortedRollup} can run. Anything not known to be the same stays with DuckDB. */
final class Rollups {
    private static final long DAY_MICROS = TimeUnit.DAYS.toMicros(1);

    private final ViewLayout layout;
    private final List<Column> inputs;

    private Rollups(ViewLayout layout, List<Column> inputs) {
        this.layout = layout;
        this.inputs = inputs;
    }

    /** @param select gives the layout's stored columns from the inputs, which are the table's or those same columns */
    static @Nullable SortedRollup recognize(Select select, List<Column> inputs, ViewLayout layout) {
        boolean plain = select.where() == null
                && select.from() instanceof Relation.Table
                && inputs.stream().allMatch(column -> column.fieldId() >= Column.FIRST_USER_FIELD_ID);
        return plain ? new Rollups(layout, inputs).recognize(select) : null;
    }

    private @Nullable SortedRollup recognize(Select select) {
        List<Column> columns = layout.stored().partialColumns();
        List<Rollup.Key> keys = new ArrayList<>();
        List<Rollup.Measure> measures = new ArrayList<>();
        for (int index = 0; index < columns.size(); index++) {
            Expr value = select.items().get(index).value();
            // Each item is cast to its column's type.
            value = value instanceof Expr.Cast cast ? cast.value() : value;
            Column column = columns.get(index);
            if (index < layout.stored().keyCount()) {
                Rollup.Key key = key(value, column);
                if (key == null) {
                    return null;
                }
                keys.add(key);
            } else {
                Rollup.Measure measure = measure(value, column);
                if (measure == null
                        || !SortedRollup.supports(measure)
                        || !measure.resultType().equals(column.type())) {
                    return null;
                }
                measures.add(measure);
            }
        }
        ViewLayout.TimeKey time = layout.timeKey();
        SortedRollup.Window window = time == null || !isRounded(time)
                ? null
                : new SortedRollup.Window(columns.indexOf(time.column()), time.windowBits());
        return new SortedRollup(new Rollup(keys, measures), columns, window);
    }

    /** Buckets that divide a day start at midnight, and so at multiples of their width, whichever function makes them. */
    private static boolean isRounded(ViewLayout.TimeKey key) {
        return key.widthMicros() == 0 || DAY_MICROS % key.widthMicros() == 0;
    }

    private Rollup.@Nullable Key key(Expr value, Column column) {
        ViewLayout.TimeKey time = layout.timeKey();
        ViewLayout.TimeKey bucket = time != null && time.column().equals(column) && isRounded(time) ? time : null;
        Column input = inputOf(bucket != null && value instanceof Expr.Call rounding ? rounding.argument(1) : value);
        return input != null && Bounds.areKeptFor(column.type()) && input.type().equals(column.type())
                ? new Rollup.Key(input, bucket == null ? 1 : bucket.step())
                : null;
    }

    private Rollup.@Nullable Measure measure(Expr value, Column column) {
        if (value instanceof Expr.Operation(Operator operator, List<Expr> operands)
                && operator == Operator.COALESCE
                && operands.getLast().equals(Expr.Literal.of(0))
                && operands.getFirst() instanceof Expr.Call sum
                && sum.equals(Expr.Call.of("sum", Expr.Name.of("partial", column.name())))) {
            return measureOf(Rollup.Function.SUM_OF_COUNTS, sum.argument(0));
        }
        if (value.equals(Expr.Call.of("count_star"))) {
            return new Rollup.Measure(Rollup.Function.COUNT, Column.POSITION);
        }
        if (!(value instanceof Expr.Call call)
                || call.arguments().size() != 1
                || !call.equals(Expr.Call.of(call.name(), call.argument(0)))) {
            return null;
        }
        return switch (call.name()) {
            case "count" -> measureOf(Rollup.Function.COUNT, call.argument(0));
            case "sum" -> measureOf(Rollup.Function.SUM, call.argument(0));
            case "min" -> measureOf(Rollup.Function.MIN, call.argument(0));
            case "max" -> measureOf(Rollup.Function.MAX, call.argument(0));
            default -> null;
        };
    }

    private Rollup.@Nullable Measure measureOf(Rollup.Function function, Expr argument) {
        Column input = inputOf(argument);
        return input == null ? null : new Rollup.Measure(function, input);
    }

    /** The input column that the expression names, or null. */
    private @Nullable Column inputOf(Expr value) {
        return value instanceof Expr.Name name
                ? inputs.stream()
                        .filter(input -> input.name().equals(name.path().getLast()))
                        .findFirst()
                        .orElse(null)
                : null;
    }
}
