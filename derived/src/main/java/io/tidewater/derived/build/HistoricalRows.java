package io.tidewater.derived.build;

import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.Floors;
import io.tidewater.core.Position;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.Token;
import io.tidewater.core.schema.Column;
import io.tidewater.derived.node.StageDependencies;
import io.tidewater.derived.piece.Piece;
import io.tidewater.derived.piece.PieceKind;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.engine.BatchStream;
import io.tidewater.scan.engine.Input;
import io.tidewater.spi.lake.TableVersion;
import io.tidewater.spi.table.TableDefinition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reads the rows of partitions that this node leads from whichever tier has them. Files hold every node's rows, so the nodes
 * that have them cached pick these out. Calls block, on the store too.
 */
final class HistoricalRows {
    private static final long CATALOG_MILLIS = 5_000;

    private final PieceKind kind;
    private final PieceMaker maker;
    private final StageDependencies parts;

    HistoricalRows(PieceKind kind, PieceMaker maker, StageDependencies parts) {
        this.kind = kind;
        this.maker = maker;
        this.parts = parts;
    }

    /** Asks the catalog where each closed epoch's rows end. Within one epoch, every position is a row. */
    CatchUpRanges measure(PositionRanges ranges) {
        long tableId = maker.table().id();
        PositionRanges rows = PositionRanges.EMPTY;
        for (PositionRanges left = ranges; !left.isEmpty(); ) {
            List<Token.Mark> starts = new ArrayList<>();
            PositionRanges.Builder lastEpochs = new PositionRanges.Builder();
            for (int range = 0; range < left.size(); range++) {
                long start = Position.of(Position.epoch(left.through(range)), 0);
                lastEpochs.add(left.partition(range), Math.max(start, left.after(range)), left.through(range));
                if (start > left.after(range)) {
                    starts.add(new Token.Mark(tableId, left.partition(range), start));
                }
            }
            rows = rows.plus(lastEpochs.build());
            // The rows before a start record that is not yet durable stay uncounted, which only makes a step larger.
            Map<Token.Mark, Long> lastRows = starts.isEmpty()
                    ? Map.of()
                    : parts.catalog().lastRowsBefore(tableId, starts, Deadline.afterMillis(CATALOG_MILLIS));
            PositionRanges.Builder earlier = new PositionRanges.Builder();
            for (int range = 0; range < left.size(); range++) {
                long start = Position.of(Position.epoch(left.through(range)), 0);
                Token.Mark mark = new Token.Mark(tableId, left.partition(range), start);
                if (start > left.after(range)) {
                    earlier.add(left.partition(range), left.after(range), lastRows.getOrDefault(mark, Position.NONE));
                }
            }
            left = earlier.build();
        }
        return new CatchUpRanges(ranges, rows);
    }

    /** By partition, how far this node knows the rows to be durable, or null. */
    long @Nullable [] durable() {
        return parts.catalog().knownBoundary(maker.table().id());
    }

    Piece build(PositionRanges ranges) throws IOException {
        TableDefinition table = maker.table();
        Cut cut = cutThrough(ranges, table, floors(table.id()));
        ScanRequest request = new ScanRequest(cut, ranges, kind.inputColumns(table), List.of(), null);
        try (BatchStream rows = parts.scans().scan(request, PieceMaker.workDeadline())) {
            return maker.build(new Input.Stream(rows), ranges, cut.floors().highest(), table, false);
        }
    }

    /** Reads the ranges once, so that any number of pieces can be made of them. It fails with TOO_LARGE beyond a full piece. */
    Copy copy(PositionRanges ranges) throws IOException {
        TableDefinition table = maker.table();
        Cut cut = cutThrough(ranges, table, floors(table.id()));
        List<Column> columns = SpooledRows.columnsFor(kind.inputColumns(table));
        try (BatchStream rows =
                parts.scans().scan(new ScanRequest(cut, ranges, columns, List.of(), null), PieceMaker.workDeadline())) {
            return new Copy(
                    maker.spool(rows, columns, kind.limits().fullBytes()),
                    table,
                    cut.floors().highest());
        }
    }

    /** Some ranges' rows, on this node's disk. */
    final class Copy implements AutoCloseable {
        private final Piece spooled;
        private final TableDefinition table;
        private final long floorMicros;

        private Copy(Piece spooled, TableDefinition table, long floorMicros) {
            this.spooled = spooled;
            this.table = table;
            this.floorMicros = floorMicros;
        }

        Piece build(PositionRanges some) throws IOException {
            Input rows = new Input.Stream(new SpooledRows(spooled, kind.inputColumns(table), some));
            return maker.build(rows, some, floorMicros, table, false);
        }

        @Override
        public void close() {
            spooled.close();
        }
    }

    /** What the catalog may have removed. A cut that lacks these cannot be read in full. */
    Floors floors(long tableId) {
        Deadline deadline = Deadline.afterMillis(CATALOG_MILLIS);
        try (TableVersion version = deadline.await(parts.catalog().pin(tableId, deadline))) {
            return version.floors();
        }
    }

    static Cut cutThrough(PositionRanges ranges, TableDefinition table, Floors floors) {
        long[] positions = new long[Math.max(table.partitionCount(), ranges.partition(ranges.size() - 1) + 1)];
        for (int range = 0; range < ranges.size(); range++) {
            positions[ranges.partition(range)] = ranges.through(range);
        }
        return new Cut(table.id(), positions, table.schema().version(), floors);
    }
}
