package io.tidewater.derived.view;

import io.tidewater.columns.filter.RowFilter;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.schema.Column;
import io.tidewater.derived.piece.PieceSelection;
import io.tidewater.derived.read.OldRows;
import io.tidewater.derived.read.RawRows;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.engine.EngineStatement;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.sql.extension.Views;
import io.tidewater.sql.run.Pruning;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** How one read divides a view's buckets of time. Pieces give those that start at the highest retention floor or later, and rows the others. */
public final class Buckets {
    private final Views.Read read;
    private final ViewLayout layout;

    Buckets(Views.Read read, ViewLayout layout) {
        this.read = read;
        this.layout = layout;
    }

    /** What the read wants of pieces. */
    public PieceSelection selection() {
        return ViewReads.selectionOf(read, layout);
    }

    /** Where the rows of the buckets before the floor are, if the read can have any. */
    public @Nullable OldRows beforeFloor() {
        ViewLayout.TimeKey key = layout.timeKey();
        return key == null
                ? null
                : OldRows.of(read.table(), read.cut(), read.rowFilters(), PositionRanges.EMPTY, key.widthMicros());
    }

    /** Computes partial rows from the table, for the buckets on one side of the floor. */
    public ScanRequest scan(boolean isBeforeFloor, @Nullable PositionRanges only, List<ColumnFilter> filters) {
        return new ScanRequest(
                read.cut(),
                only,
                layout.stored().tableColumns(),
                filters,
                new ScanRequest.Fragment(RawRows.INPUT, partials(isBeforeFloor)));
    }

    /** What filters on the view's keys say about its table's rows, with the end of the last bucket. */
    public List<ColumnFilter> rowFilters(List<ColumnFilter> keyFilters) {
        List<ColumnFilter> filters = new ArrayList<>(Pruning.rowFilters(read.plan(), keyFilters));
        ViewLayout.TimeKey key = layout.timeKey();
        Column time = read.table().timeColumn().orElse(null);
        for (ColumnFilter filter : keyFilters) {
            if (key != null
                    && time != null
                    && time.type().equals(key.column().type())
                    && layout.shown()
                            .get(filter.fieldId() - Column.FIRST_USER_FIELD_ID)
                            .equals(key.column())
                    && filter.upper() instanceof Long last
                    && last >= 0
                    && last < Long.MAX_VALUE / 2) {
                filters.add(new ColumnFilter(
                        time.fieldId(), null, last + RowFilter.floorOf(time.type(), key.widthMicros()), List.of()));
            }
        }
        return filters;
    }

    EngineStatement partials(boolean isBeforeFloor) {
        ViewLayout.TimeKey key = layout.timeKey();
        String isBefore = key == null || read.cut().floors().isEmpty()
                ? "false"
                : OldRows.isBeforeFloor(key.column(), read.cut());
        return EngineStatement.of("SELECT %s FROM (%s) WHERE %s"
                .formatted(
                        layout.shown().stream().map(Column::name).collect(Collectors.joining(", ")),
                        layout.stored().partialSql(RawRows.INPUT),
                        isBeforeFloor ? isBefore : "(%s) IS NOT TRUE".formatted(isBefore)));
    }
}
