package io.tidewater.derived.view;

import io.tidewater.columns.rollup.Rollup;
import io.tidewater.columns.rollup.SortedRollup;
import io.tidewater.columns.vector.ColumnValues;
import io.tidewater.core.schema.Column;
import io.tidewater.sql.plan.Rollups;
import io.tidewater.sql.tree.Expr;
import io.tidewater.sql.tree.Relation;
import io.tidewater.sql.tree.Select;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Recognizes the statements of a view that a {@link SortedRollup} can run. Anything not known to be the same stays with DuckDB. */
final class ViewRollups {
    private static final long DAY_MICROS = TimeUnit.DAYS.toMicros(1);

    private final ViewLayout layout;
    private final List<Column> inputs;

    private ViewRollups(ViewLayout layout, List<Column> inputs) {
        this.layout = layout;
        this.inputs = inputs;
    }

    /** @param select gives the layout's stored columns from the inputs, which are the table's or those same columns */
    static @Nullable SortedRollup recognize(Select select, List<Column> inputs, ViewLayout layout) {
        boolean plain = select.where() == null
                && select.from() instanceof Relation.Table
                && inputs.stream().allMatch(column -> column.fieldId() >= Column.FIRST_USER_FIELD_ID);
        return plain ? new ViewRollups(layout, inputs).recognize(select) : null;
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
                Rollup.Measure measure = Rollups.merge(value, this::inputOf).orElse(null);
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
        Expr rounded = bucket != null && value instanceof Expr.Call rounding ? rounding.argument(1) : value;
        Column input = rounded instanceof Expr.Name name ? inputOf(name).orElse(null) : null;
        return input != null
                        && ColumnValues.isIntegral(column.type())
                        && input.type().equals(column.type())
                ? new Rollup.Key(input, bucket == null ? 1 : bucket.step())
                : null;
    }

    private Optional<Column> inputOf(Expr.Name name) {
        return inputs.stream()
                .filter(input -> input.name().equals(name.path().getLast()))
                .findFirst();
    }
}
