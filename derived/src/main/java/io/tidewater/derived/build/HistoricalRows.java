package io.tidewater.derived.build;

import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.Floors;
import io.tidewater.core.Position;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.schema.Column;
import io.tidewater.derived.node.StageDependencies;
import io.tidewater.derived.piece.Piece;
import io.tidewater.derived.piece.PieceKind;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.engine.EngineStatement;
import io.tidewater.scan.engine.Input;
import io.tidewater.spi.lake.TableVersion;
import io.tidewater.spi.table.TableDefinition;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Reads the rows of partitions that this node leads from whichever tier has them. Files hold every node's rows, so the nodes
 * that have them cached pick these out. Calls block, on the store too.
 */
final class HistoricalRows {
    private static final long CATALOG_MILLIS = 5_000;
    private static final String RUNS = """
            SELECT _partition, min(_position) AS low, max(_position) AS high
            FROM raw GROUP BY _partition, _position >> 32""";
    private static final String JOINED_RUNS = """
            SELECT _partition, min(low) - 1, max(high) FROM runs GROUP BY _partition, low >> 32 ORDER BY 1, 2""";

    private final PieceKind kind;
    private final PieceMaker maker;
    private final StageDependencies parts;

    HistoricalRows(PieceKind kind, PieceMaker maker, StageDependencies parts) {
        this.kind = kind;
        this.maker = maker;
        this.parts = parts;
    }

    /** @param ranges one for each partition. Within one epoch, every position is a row */
    CatchUpRanges survey(PositionRanges ranges) {
        Set<Integer> spanning = IntStream.range(0, ranges.size())
                .filter(range -> Position.epoch(ranges.after(range)) != Position.epoch(ranges.through(range)))
                .mapToObj(ranges::partition)
                .collect(Collectors.toSet());
        PositionRanges unknown = ranges.onlyPartitions(spanning::contains);
        return new CatchUpRanges(
                ranges, unknown.isEmpty() ? ranges : ranges.minus(unknown).plus(findRows(unknown)));
    }

    /** From the first to the last row of each epoch. */
    private PositionRanges findRows(PositionRanges ranges) {
        TableDefinition table = maker.table();
        ScanRequest request = new ScanRequest(
                cutThrough(ranges, table),
                ranges,
                List.of(Column.PARTITION, Column.POSITION),
                List.of(),
                new ScanRequest.Fragment("raw", EngineStatement.of(RUNS)));
        Deadline deadline = PieceMaker.workDeadline();
        PositionRanges.Builder rows = new PositionRanges.Builder();
        try (BatchStream runs = parts.scans().scan(request, deadline)) {
            EngineStatement joined =
                    new EngineStatement(JOINED_RUNS, List.of(), Map.of("runs", new Input.Stream(runs)));
            for (ColumnBatch batch : parts.engine().run(joined, deadline).drain()) {
                for (int row = 0; row < batch.rowCount(); row++) {
                    rows.add(
                            batch.column(0).intAt(row),
                            batch.column(1).longAt(row),
                            batch.column(2).longAt(row));
                }
            }
        }
        return rows.build();
    }

    Piece build(PositionRanges ranges) throws IOException {
        TableDefinition table = maker.table();
        Cut cut = cutThrough(ranges, table);
        ScanRequest request = new ScanRequest(cut, ranges, kind.inputColumns(table), List.of(), null);
        try (BatchStream rows = parts.scans().scan(request, PieceMaker.workDeadline())) {
            return maker.build(new Input.Stream(rows), ranges, cut.floors().highest(), table);
        }
    }

    /** What the catalog may have removed. A cut that lacks these cannot be read in full. */
    Floors floors(long tableId) {
        Deadline deadline = Deadline.afterMillis(CATALOG_MILLIS);
        try (TableVersion version = deadline.await(parts.catalog().pin(tableId, deadline))) {
            return version.floors();
        }
    }

    private Cut cutThrough(PositionRanges ranges, TableDefinition table) {
        long[] positions = new long[table.partitionCount()];
        for (int range = 0; range < ranges.size(); range++) {
            positions[ranges.partition(range)] = ranges.through(range);
        }
        return new Cut(table.id(), positions, table.schema().version(), floors(table.id()));
    }
}
