package io.tidewater.query.view;

import io.tidewater.core.batch.BatchBuilder;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.schema.Column;
import io.tidewater.query.stage.Bounds;
import io.tidewater.query.stage.Piece;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Divides the partial rows of some pieces by one key. Each group lies in one slice, so slices can be merged one at a time,
 * in memory that does not grow with the pieces.
 */
final class Slices {
    /** The rows whose key is in {@code [low, high]}, and in one slice also those with a null key. */
    record Slice(long low, long high, boolean withNulls) {}

    private final List<Piece> pieces;
    private final List<Column> columns;
    private final Column key;

    Slices(List<Piece> pieces, List<Column> columns, Column key) {
        this.pieces = pieces;
        this.columns = columns;
        this.key = key;
    }

    /** Slices of about this many rows, in order, that hold every key from the lowest on. */
    List<Slice> plan(long lowest, long targetRows) {
        List<Piece.Block> blocks = pieces.stream()
                .flatMap(piece -> piece.blocks().stream())
                .sorted(Comparator.comparingLong(block -> block.bounds().high(key.fieldId())))
                .toList();
        List<Slice> slices = new ArrayList<>();
        long low = lowest;
        long rows = 0;
        for (Piece.Block block : blocks) {
            long high = block.bounds().high(key.fieldId());
            rows += high >= low ? block.rowCount() : 0;
            if (rows >= targetRows && high < Long.MAX_VALUE) {
                slices.add(new Slice(low, high, slices.isEmpty()));
                low = high + 1;
                rows = 0;
            }
        }
        slices.add(new Slice(low, Long.MAX_VALUE, slices.isEmpty()));
        return slices;
    }

    /** Blocks that lie within the slice are not copied, so these are valid only while the pieces are held. */
    List<ColumnBatch> rowsOf(Slice slice) {
        List<ColumnBatch> batches = new ArrayList<>();
        BatchBuilder part = new BatchBuilder(columns);
        for (Piece piece : pieces) {
            for (Piece.Block block : piece.blocks()) {
                Bounds bounds = block.bounds();
                long low = bounds.low(key.fieldId());
                long high = bounds.high(key.fieldId());
                boolean hasNulls = bounds.mayHaveNulls(key.fieldId());
                if (low >= slice.low && high <= slice.high && (slice.withNulls || !hasNulls)) {
                    batches.add(piece.read(block));
                } else if ((high >= slice.low && low <= slice.high) || (slice.withNulls && hasNulls)) {
                    copy(piece.read(block), slice, part);
                    if (part.rowCount() > 0) {
                        batches.add(part.build());
                    }
                }
            }
        }
        return batches;
    }

    private void copy(ColumnBatch block, Slice slice, BatchBuilder out) {
        ColumnVector keys = block.column(block.indexOf(key.fieldId()));
        for (int from = 0; from < block.rowCount(); from++) {
            int to = from;
            while (to < block.rowCount() && holds(slice, keys, to)) {
                to++;
            }
            for (int index = 0; to > from && index < columns.size(); index++) {
                out.column(index).addRows(block.column(index), from, to);
            }
            from = to;
        }
    }

    private static boolean holds(Slice slice, ColumnVector keys, int row) {
        if (keys.isNull(row)) {
            return slice.withNulls;
        }
        long value = Bounds.valueAt(keys, row);
        return value >= slice.low && value <= slice.high;
    }
}
