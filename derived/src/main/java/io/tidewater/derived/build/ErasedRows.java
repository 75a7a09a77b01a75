package io.tidewater.derived.build;

import io.tidewater.columns.filter.PositionSet;
import io.tidewater.columns.filter.RowFilter;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Floors;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.schema.Column;
import io.tidewater.derived.node.StageDependencies;
import io.tidewater.derived.piece.PieceKind;
import io.tidewater.scan.RowMask;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.engine.EngineStatement;
import io.tidewater.scan.engine.StoredConditions;
import io.tidewater.scan.task.DayRows;
import io.tidewater.spi.lake.ColumnFilter;
import io.tidewater.spi.lake.Days;
import io.tidewater.spi.lake.ErasureCondition;
import io.tidewater.spi.table.Deletion;
import io.tidewater.spi.table.Erasure;
import io.tidewater.spi.table.Erasures;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.sql.resolve.ConditionScans;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Some of the rows that pending ERASEs take, read while the files still have them.
 *
 * @param columns those that were wanted, and then the rows' partitions and positions
 */
public record ErasedRows(List<Column> columns, List<ColumnBatch> batches, PositionSet positions) {
    private static final String INPUT = "stored_rows";

    /** Which of the table's rows are looked at. */
    public record Among(
            PositionRanges ranges,
            Days days,
            Floors floors,
            @Nullable RowMask mask) {}

    /**
     * It blocks, and fails with TOO_LARGE if they are more than a thread may hold.
     *
     * @param last the schema version of the last ERASE that counts
     */
    public static ErasedRows find(
            StageDependencies parts, TableDefinition table, int last, Among among, List<Column> wanted) {
        List<Erasure> erasures = table.erasures().pending().stream()
                .filter(erasure -> erasure.schemaVersion() <= last)
                .toList();
        return find(parts, table, erasures, among, wanted);
    }

    /** The positions of one ERASE's rows, or at least of those that the newest files still have. It blocks, and can fail likewise. */
    public static PositionSet positionsOf(
            StageDependencies parts, TableDefinition table, Erasure erasure, Deadline deadline) {
        byte[] stored = parts.catalog().conditionOf(erasure, deadline).positions();
        Among all = new Among(erasure.footprint().rows(), Days.ALL, Floors.NONE, null);
        return stored != null ? PositionSet.of(stored) : find(parts, table, List.of(erasure), all, List.of()).positions;
    }

    private static ErasedRows find(
            StageDependencies parts, TableDefinition table, List<Erasure> erasures, Among among, List<Column> wanted) {
        List<Column> columns = SliceMaker.with(SliceMaker.with(wanted, Column.PARTITION), Column.POSITION);
        PositionSet.Builder seen = new PositionSet.Builder();
        BatchBuilder rows = new BatchBuilder(columns);
        for (Erasure erasure : erasures) {
            PositionRanges ranges = erasure.footprint().rows().intersect(among.ranges);
            if (ranges.isEmpty()) {
                continue;
            }
            try (BatchStream found = scan(parts, erasure, ranges, columns, table, among)) {
                for (ColumnBatch batch = found.next(); batch != null; batch = found.next()) {
                    // Two conditions may hold for one row, which the pieces count once.
                    addWhere(batch, columns, seen::add, rows);
                    if (rows.sizeBytes()
                            > PieceKind.unreservedBytes(parts.node().memory())) {
                        throw new TidewaterException(ErrorCode.TOO_LARGE, "The erased rows are too many to hold");
                    }
                }
            }
        }
        return new ErasedRows(columns, rows.rowCount() == 0 ? List.of() : List.of(rows.build()), seen.build());
    }

    /** Whether no rewrite has begun for the ERASEs up to this one, so that all which was found before this call is complete. It blocks. */
    public static boolean areStillStored(StageDependencies parts, long tableId, int last) {
        Deadline deadline = PieceMaker.workDeadline();
        Erasures now = deadline.await(parts.cluster().refresh(deadline))
                .table(tableId)
                .definition()
                .erasures();
        return now.inRewrite().isEmpty() && now.removed() < last;
    }

    /** The wanted columns of those in some ranges, in one batch or none. */
    public List<ColumnBatch> within(PositionRanges ranges, List<Column> wanted) {
        BatchBuilder own = new BatchBuilder(wanted);
        batches.forEach(batch -> addWhere(batch, columns, ranges::contains, own));
        return own.rowCount() == 0 ? List.of() : List.of(own.build());
    }

    private static BatchStream scan(
            StageDependencies parts,
            Erasure erasure,
            PositionRanges ranges,
            List<Column> wanted,
            TableDefinition table,
            Among among) {
        Deadline deadline = PieceMaker.workDeadline();
        List<ErasureCondition> condition = List.of(parts.catalog().conditionOf(erasure, deadline));
        StoredConditions stored = StoredConditions.ofErasures(condition);
        Days days = among.days;
        Column time = days.equals(Days.ALL) ? null : table.timeColumn().orElse(null);
        List<Column> columns = time == null ? wanted : SliceMaker.with(wanted, time);
        List<ColumnFilter> filters = new ArrayList<>(condition.getFirst().filters());
        if (time != null && !days.contains(Days.NO_TIME)) {
            filters.addAll(days.filtersOn(time));
        }
        String sql = "SELECT %s FROM %s WHERE %s"
                .formatted(
                        columns.stream()
                                .map(column -> Deletion.nameOf(column.fieldId()))
                                .collect(Collectors.joining(", ")),
                        INPUT,
                        stored.any());
        ScanRequest request = new ScanRequest(
                HistoricalRows.cutThrough(ranges, table, among.floors),
                ranges,
                ErasureCondition.columnsFor(columns, condition, table),
                filters,
                new ScanRequest.Fragment(INPUT, EngineStatement.of(sql), null, true),
                true);
        BatchStream rows = new ConditionScans(parts.scans().withExpiredRows(), parts.engine(), stored)
                .scan(request.with(among.mask), deadline);
        return time == null ? rows : new DayRows(rows, wanted, time, SliceMaker.indexOf(time, columns), days);
    }

    /** Adds the first columns of the rows whose positions pass the test. */
    static void addWhere(ColumnBatch batch, List<Column> columns, RowFilter.Positions test, BatchBuilder out) {
        ColumnVector partitions = batch.column(SliceMaker.indexOf(Column.PARTITION, columns));
        ColumnVector positions = batch.column(SliceMaker.indexOf(Column.POSITION, columns));
        for (int from = 0, to; from < batch.rowCount(); from = to + 1) {
            to = from;
            while (to < batch.rowCount() && test.contains(partitions.intAt(to), positions.longAt(to))) {
                to++;
            }
            for (int index = 0; to > from && index < out.columnCount(); index++) {
                out.column(index).addRows(batch.column(index), from, to);
            }
        }
    }
}
