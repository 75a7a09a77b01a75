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
record Times(long first, long last) {
    static final Times ALL = new Times(Long.MIN_VALUE, Long.MAX_VALUE);
    static final Times NONE = new Times(Long.MAX_VALUE, Long.MIN_VALUE);

    static Times from(long first) {
        return new Times(first, Long.MAX_VALUE);
    }

    static Times before(long end) {
        return end == Long.MIN_VALUE ? NONE : new Times(Long.MIN_VALUE, end - 1);
    }

    /** Those that a row can have if it meets the filters. */
    static Times of(TableDefinition table, List<ColumnFilter> filters) {
        Times times = ALL;
        for (ColumnFilter filter : filters) {
            if (filter.fieldId() == table.timeFieldId()) {
                times = times.intersect(new Times(
                        filter.lower() instanceof Long lower ? lower : Long.MIN_VALUE,
                        filter.upper() instanceof Long upper ? upper : Long.MAX_VALUE));
                times = times.intersect(filter.anyOf().stream()
                        .map(value -> value instanceof Long time ? new Times(time, time) : ALL)
                        .reduce(Times::span)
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
    static Times hiddenBy(List<Deletion> deletions) {
        return deletions.stream()
                .map(deletion -> new Times(Long.MIN_VALUE, deletion.lastTime()))
                .reduce(NONE, Times::span);
    }

    boolean isEmpty() {
        return first > last;
    }

    boolean contains(long time) {
        return first <= time && time <= last;
    }

    boolean overlaps(Times other) {
        return !intersect(other).isEmpty();
    }

    /** The least range that has both. */
    Times span(Times other) {
        return new Times(Math.min(first, other.first), Math.max(last, other.last));
    }

    Times with(long time) {
        return contains(time) ? this : span(new Times(time, time));
    }

    Times intersect(Times other) {
        Times both = new Times(Math.max(first, other.first), Math.min(last, other.last));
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
