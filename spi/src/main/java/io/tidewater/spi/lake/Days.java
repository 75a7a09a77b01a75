package io.tidewater.spi.lake;

import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A run of days in UTC, counted from 1970, with both ends included. Every row has exactly one day: times that lie thousands of
 * years away share the first or the last, and rows without a time have {@link #NO_TIME}, which follows those.
 */
public record Days(int first, int last) {
    /** Some days into the year 1. Before that year, a view's buckets of time round toward zero and so may cross into another day. */
    private static final int EARLIEST = -719_000;

    private static final int LATEST = 3_000_000;
    private static final long DAY_MICROS = TimeUnit.DAYS.toMicros(1);

    public static final int NO_TIME = LATEST + 1;
    public static final Days ALL = new Days(EARLIEST, NO_TIME);

    /** @param value in the column's own unit: days or microseconds */
    public static int dayOf(Column time, long value) {
        return Math.clamp(Math.floorDiv(value, unitsPerDay(time)), EARLIEST, LATEST);
    }

    /** The days of values within these bounds. If the low one is above the high one, there are only nulls. */
    public static Days of(Column time, long low, long high, boolean hasNulls) {
        return low > high
                ? new Days(NO_TIME, NO_TIME)
                : new Days(dayOf(time, low), hasNulls ? NO_TIME : dayOf(time, high));
    }

    /** The days in which a file's rows may lie. */
    public static Days of(@Nullable Column time, DataFile file) {
        for (ColumnBounds bounds : file.bounds()) {
            if (time != null && bounds.fieldId() == time.fieldId()) {
                return bounds.nullCount() == file.rowCount()
                        ? new Days(NO_TIME, NO_TIME)
                        : of(
                                time,
                                ColumnBounds.number(bounds.lower(), Long.MIN_VALUE),
                                ColumnBounds.number(bounds.upper(), Long.MAX_VALUE),
                                bounds.nullCount() != 0);
            }
        }
        return ALL;
    }

    /** The days in which rows that pass the filters may lie. */
    public static Days wantedBy(@Nullable Column time, List<ColumnFilter> filters) {
        int first = EARLIEST;
        int last = NO_TIME;
        for (ColumnFilter filter : filters) {
            if (time != null && filter.fieldId() == time.fieldId()) {
                first = filter.lower() instanceof Long lower ? Math.max(first, dayOf(time, lower)) : first;
                last = filter.upper() instanceof Long upper ? Math.min(last, dayOf(time, upper)) : last;
            }
        }
        return new Days(first, last);
    }

    private static long unitsPerDay(Column time) {
        return time.type().kind() == ColumnType.Kind.DATE ? 1 : DAY_MICROS;
    }

    public boolean contains(int day) {
        return first <= day && day <= last;
    }

    /** Whether all their times lie before this one. */
    public boolean endsBefore(long micros) {
        return last < Math.min(LATEST, Math.floorDiv(micros, DAY_MICROS));
    }

    public boolean encloses(Days other) {
        return first <= other.first && other.last <= last;
    }

    public boolean overlaps(Days other) {
        return first <= other.last && other.first <= last;
    }

    /** The days that both have. They must overlap. */
    public Days intersect(Days other) {
        return new Days(Math.max(first, other.first), Math.min(last, other.last));
    }

    /** These, the others and all between. */
    public Days span(Days other) {
        return new Days(Math.min(first, other.first), Math.max(last, other.last));
    }

    /** One filter for each of at most two disjoint sets of rows, which together are those of these days. No filter names both times and nulls. */
    public List<ColumnFilter> filtersOn(Column time) {
        List<ColumnFilter> filters = new ArrayList<>();
        if (first <= LATEST) {
            long units = unitsPerDay(time);
            filters.add(new ColumnFilter(
                    time.fieldId(),
                    first == EARLIEST ? null : first * units,
                    last >= LATEST ? null : (last + 1) * units - 1,
                    List.of()));
        }
        if (last == NO_TIME) {
            filters.add(ColumnFilter.ofNulls(time.fieldId()));
        }
        return filters;
    }
}
