package io.tidewater.derived.resolved;

import io.tidewater.columns.filter.PositionSet;
import io.tidewater.columns.filter.RowFilter;
import io.tidewater.scan.RowList;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.table.Deletion;
import io.tidewater.spi.table.TableDefinition;
import java.util.List;
import java.util.stream.Stream;

/** A range of values of a table's time column, with both ends. In a table without one, every row has the time 0. */
record TimeRange(long first, long last) {
    static final TimeRange ALL = new TimeRange(Long.MIN_VALUE, Long.MAX_VALUE);
    static final TimeRange NONE = new TimeRange(Long.MAX_VALUE, Long.MIN_VALUE);

    static TimeRange from(long first) {
        return new TimeRange(first, Long.MAX_VALUE);
    }

    static TimeRange before(long end) {
        return end == Long.MIN_VALUE ? NONE : new TimeRange(Long.MIN_VALUE, end - 1);
    }

    /** Those that a row can have if it meets the filters. */
    static TimeRange of(TableDefinition table, List<ColumnFilter> filters) {
        TimeRange times = ALL;
        for (ColumnFilter filter : filters) {
            if (filter.fieldId() == table.timeFieldId()) {
                times = times.intersect(new TimeRange(
                        filter.lower() instanceof Long lower ? lower : Long.MIN_VALUE,
                        filter.upper() instanceof Long upper ? upper : Long.MAX_VALUE));
                times = times.intersect(filter.anyOf().stream()
                        .map(value -> value instanceof Long time ? new TimeRange(time, time) : ALL)
                        .reduce(TimeRange::span)
                        .orElse(ALL));
            }
        }
        return times;
    }

    /** The least time that is not before this moment. */
    static long at(TableDefinition table, long micros) {
        return table.timeColumn()
                .map(time -> RowFilter.floorOf(time.type(), micros))
                .orElse(Long.MIN_VALUE);
    }

    /** The times of all rows that these can hide. */
    static TimeRange hiddenBy(List<Deletion> deletions) {
        return deletions.stream()
                .map(deletion -> new TimeRange(deletion.leastTime(), deletion.lastTime()))
                .reduce(NONE, TimeRange::span);
    }

    boolean isEmpty() {
        return first > last;
    }

    boolean contains(long time) {
        return first <= time && time <= last;
    }

    boolean overlaps(TimeRange other) {
        return !intersect(other).isEmpty();
    }

    /** The least range that has both. */
    TimeRange span(TimeRange other) {
        return new TimeRange(Math.min(first, other.first), Math.max(last, other.last));
    }

    TimeRange with(long time) {
        return contains(time) ? this : span(new TimeRange(time, time));
    }

    TimeRange intersect(TimeRange other) {
        TimeRange both = new TimeRange(Math.max(first, other.first), Math.min(last, other.last));
        return both.isEmpty() ? NONE : both;
    }

    /** Rows that all have such times. */
    RowList list(PositionSet rows) {
        return RowList.of(rows, first, last);
    }

    /** The same, or no list if there are no rows. */
    List<RowList> lists(PositionSet rows) {
        return rows.isEmpty() ? List.of() : List.of(list(rows));
    }

    /** The other filters, and one for this range if that says anything. */
    List<ColumnFilter> filters(TableDefinition table, List<ColumnFilter> others) {
        if (equals(ALL) || table.timeColumn().isEmpty()) {
            return others;
        }
        ColumnFilter own = new ColumnFilter(
                table.timeFieldId(),
                first == Long.MIN_VALUE ? null : Long.valueOf(first),
                last == Long.MAX_VALUE ? null : Long.valueOf(last),
                List.of());
        return Stream.concat(others.stream(), Stream.of(own)).toList();
    }
}
