package io.tidewater.derived.view;

import io.tidewater.columns.rollup.Rollup;
import io.tidewater.columns.vector.ColumnValues;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.sql.plan.ViewPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * How one view's partial rows are stored.
 *
 * @param stored the view's own plan, or that with one more key, by which its rows expire
 * @param shown the stored columns that are the partial columns of the view's own plan
 * @param timeKey the key that follows the table's time column most closely
 */
record ViewLayout(
        ViewPlan stored, List<Column> shown, @Nullable TimeKey timeKey) {
    private static final int MIN_WINDOW_BITS = 6;

    /**
     * A key that is never after its rows' time.
     *
     * @param widthMicros each row's time is less than this after it. It is 0 if the key is the time itself
     */
    record TimeKey(Column column, long widthMicros) {
        /** The step from one bucket to the next, in the column's unit: microseconds or days. */
        long step() {
            return Math.max(1, widthMicros);
        }

        /** A window holds 2 to this power of buckets: at least 64 of them, and at least an hour. */
        int windowBits() {
            long perHour = isDate() ? 1 : Math.ceilDiv(TimeUnit.HOURS.toMicros(1), step());
            return Math.max(MIN_WINDOW_BITS, Long.SIZE - Long.numberOfLeadingZeros(perHour - 1));
        }

        long window() {
            return step() << windowBits();
        }

        private double windowSeconds() {
            return isDate() ? TimeUnit.DAYS.toSeconds(window()) : window() / 1e6;
        }

        boolean isDate() {
            return column.type().kind() == ColumnType.Kind.DATE;
        }
    }

    /**
     * Rows are ordered by a window of time, then by group, then by time. So the bounds of a piece's blocks leave one or two
     * of them to a read of one group over a short time, and one in each window to a read of it over a long time.
     */
    String ordered(String partialsSql) {
        return ordered(partialsSql, timeKey == null ? 0 : timeKey.windowSeconds());
    }

    /** The same with windows of another length. */
    String ordered(String partialsSql, double windowSeconds) {
        List<String> order = new ArrayList<>();
        List<Column> keys = new ArrayList<>(stored.partialColumns().subList(0, stored.keyCount()));
        if (timeKey != null) {
            order.add("floor(epoch(%s) / %s)".formatted(timeKey.column.name(), windowSeconds));
            keys.remove(timeKey.column);
            keys.add(timeKey.column);
        }
        keys.forEach(key -> order.add(key.name()));
        return order.isEmpty()
                ? partialsSql
                : "SELECT * FROM (%s) ORDER BY %s".formatted(partialsSql, String.join(", ", order));
    }

    /** The same over the stored columns, given one over the partial columns of the view's own plan. */
    Rollup asStored(Rollup totals) {
        UnaryOperator<Column> same = column -> shown.get(column.fieldId() - Column.FIRST_USER_FIELD_ID);
        return new Rollup(
                totals.keys().stream()
                        .map(key -> new Rollup.Key(same.apply(key.column()), 1))
                        .toList(),
                totals.measures().stream()
                        .map(measure -> new Rollup.Measure(measure.function(), same.apply(measure.column())))
                        .toList());
    }

    /** The key whose values rise through a piece, if blocks have bounds for it. */
    @Nullable
    Column leadingKey() {
        if (timeKey != null) {
            return timeKey.column;
        }
        Column first = stored.partialColumns().getFirst();
        return stored.keyCount() > 0 && ColumnValues.isIntegral(first.type()) ? first : null;
    }
}
