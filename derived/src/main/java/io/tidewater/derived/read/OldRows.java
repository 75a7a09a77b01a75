package io.tidewater.derived.read;

import io.tidewater.columns.filter.RowFilter;
import io.tidewater.core.Cut;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.table.TableDefinition;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where a read must look in the table for rows that its pieces cover by position, but not by time. Pieces answer only from the
 * highest retention floor on, and older rows that were written after that floor was set are still there.
 *
 * @param filters the read's own, and one that prunes all but the oldest files
 */
public record OldRows(Column time, PositionRanges ranges, List<ColumnFilter> filters) {
    /**
     * Null if the read can have none.
     *
     * @param bucketMicros how far beyond the floor the pieces may leave rows out
     */
    public static @Nullable OldRows of(
            TableDefinition table, Cut cut, List<ColumnFilter> filters, PositionRanges uncovered, long bucketMicros) {
        if (!mayBeWanted(table, cut, filters, bucketMicros)) {
            return null;
        }
        Column time = table.timeColumn().orElseThrow();
        long endMicros = cut.floors().highest() + bucketMicros;
        long end = RowFilter.floorOf(time.type(), endMicros);
        PositionRanges ranges = cut.floors()
                .keepingBefore(endMicros, PositionRanges.upTo(cut.positions()).minus(uncovered));
        ColumnFilter before = new ColumnFilter(time.fieldId(), null, end - 1, List.of());
        return ranges.isEmpty()
                ? null
                : new OldRows(
                        time,
                        ranges,
                        Stream.concat(filters.stream(), Stream.of(before)).toList());
    }

    /** False if the read can have none at any positions. */
    public static boolean mayBeWanted(TableDefinition table, Cut cut, List<ColumnFilter> filters, long bucketMicros) {
        Column time = table.timeColumn().orElse(null);
        if (time == null || cut.floors().isEmpty()) {
            return false;
        }
        long end = RowFilter.floorOf(time.type(), cut.floors().highest() + bucketMicros);
        return filters.stream()
                .noneMatch(filter ->
                        filter.fieldId() == time.fieldId() && filter.lower() instanceof Long lower && lower >= end);
    }

    /** SQL that is true where a column's time lies before the cut's highest floor. */
    public static String isBeforeFloor(Column column, Cut cut) {
        String make = column.type().equals(ColumnType.TIMESTAMPTZ) ? "make_timestamptz" : "make_timestamp";
        return "%s < %s(CAST('%s' AS BIGINT))"
                .formatted(column.name(), make, cut.floors().highest());
    }
}
