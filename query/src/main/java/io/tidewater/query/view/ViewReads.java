package io.tidewater.query.view;

import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.Column;
import io.tidewater.query.engine.BatchStream;
import io.tidewater.query.engine.Results;
import io.tidewater.query.engine.Statement;
import io.tidewater.query.rollup.SortedRollup;
import io.tidewater.query.sql.extension.Views;
import io.tidewater.query.sql.plan.ViewPlan;
import io.tidewater.query.stage.Concatenation;
import io.tidewater.query.stage.Expiry;
import io.tidewater.query.stage.PieceReader;
import io.tidewater.query.stage.RawRows;
import io.tidewater.query.stage.Selection;
import io.tidewater.spi.lake.ColumnFilter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Gives a view's partial rows at a cut: from its pieces, and from the table's rows for whatever those do not cover. */
public final class ViewReads implements Views {
    private final PieceReader pieces;
    private final RawRows raw;

    public ViewReads(PieceReader pieces, RawRows raw) {
        this.pieces = pieces;
        this.raw = raw;
    }

    @Override
    public BatchStream partials(Read read, Deadline deadline) {
        Cut cut = read.cut();
        long storageId = ViewKind.storageId(read.table(), read.view());
        List<ResultColumn> columns = Results.columnsOf(read.plan().partialColumns());
        ViewKind kind = pieces.kindOf(cut.tableId(), storageId) instanceof ViewKind running ? running : null;
        if (kind == null) {
            return withRawRows(read, pieces.withoutPieces(cut, columns, deadline), RawRows.Shortcut.NONE, deadline);
        }
        ViewLayout layout = kind.layout();
        ViewLayout.TimeKey key = layout.timeKey();
        boolean hasFloor = cut.retentionFloorMicros() != Cut.NO_FLOOR
                && read.table().timeColumn().isPresent();
        if (hasFloor && key == null) {
            return withRawRows(read, pieces.withoutPieces(cut, columns, deadline), shortcut(kind), deadline);
        }
        Expiry expiry = Expiry.of(key == null ? null : key.column(), cut.retentionFloorMicros());
        Selection selection = new Selection(layout.shown(), read.keyFilters(), expiry, null);
        PieceReader.Read kept = pieces.read(storageId, cut, selection, columns, deadline);
        Concatenation rows = withRawRows(read, kept, shortcut(kind), deadline);
        if (hasFloor && key != null && key.widthMicros() > 0) {
            rows.add(() -> bucketAcrossFloor(read, layout, key, kept.uncovered(), deadline));
        }
        return rows;
    }

    private static RawRows.Shortcut shortcut(ViewKind kind) {
        SortedRollup rollup = kind.buildRollup();
        ViewLayout layout = kind.layout();
        if (rollup == null || !layout.shown().equals(layout.stored().partialColumns())) {
            return RawRows.Shortcut.NONE;
        }
        return (rows, result) -> rollup.run(layout.stored().tableColumns(), rows, result);
    }

    private Concatenation withRawRows(Read read, PieceReader.Read kept, RawRows.Shortcut shortcut, Deadline deadline) {
        ViewPlan plan = read.plan();
        RawRows.Work work = new RawRows.Work(
                Statement.of(plan.partialSql(RawRows.INPUT)),
                shortcut,
                plan.tableColumns(),
                kept.rows().columns());
        return new Concatenation(kept.rows())
                .add(() -> raw.compute(work, read.cut(), kept.uncovered(), read.rowFilters(), deadline));
    }

    /** Pieces give only the buckets that start at the floor or later. These are the kept rows of the one before. */
    private @Nullable BatchStream bucketAcrossFloor(
            Read read, ViewLayout layout, ViewLayout.TimeKey key, PositionRanges uncovered, Deadline deadline) {
        Cut cut = read.cut();
        int timeFieldId = read.table().timeFieldId();
        long endMicros = cut.retentionFloorMicros() + key.widthMicros();
        List<ColumnFilter> filters = new ArrayList<>(read.rowFilters());
        if (filters.stream()
                .anyMatch(filter -> filter.fieldId() == timeFieldId
                        && filter.lower() instanceof Long lower
                        && lower >= endMicros)) {
            return null;
        }
        filters.add(new ColumnFilter(timeFieldId, cut.retentionFloorMicros(), endMicros, List.of()));
        String sql = "SELECT %s FROM (%s) WHERE %s < CAST(make_timestamp(CAST($1 AS BIGINT)) AS %s)"
                .formatted(
                        layout.shown().stream().map(Column::name).collect(Collectors.joining(", ")),
                        layout.stored().partialSql(RawRows.INPUT),
                        key.column().name(),
                        key.column().type());
        PositionRanges covered = PositionRanges.between(new long[cut.partitionCount()], cut.positions())
                .minus(uncovered);
        Statement statement = new Statement(sql, List.of(cut.retentionFloorMicros()), Map.of());
        RawRows.Work work = new RawRows.Work(
                statement, RawRows.Shortcut.NONE, layout.stored().tableColumns(), Results.columnsOf(layout.shown()));
        return raw.compute(work, cut, covered, filters, deadline);
    }
}
