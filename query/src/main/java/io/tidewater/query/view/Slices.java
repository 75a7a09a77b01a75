package io.tidewater.query.view;

import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.schema.Column;
import io.tidewater.query.stage.Bounds;
import io.tidewater.query.stage.Piece;
import io.tidewater.spi.log.HotBatch;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Divides the partial rows of some pieces by one key. Each group lies in one slice, so slices can be merged one at a time,
 * in memory that does not grow with the pieces.
 */
final class Slices {
    /** The rows whose key is in {@code [low, high]}, and in one slice also those with a null key. */
    record Slice(long low, long high, boolean withNulls) {}

    private final List<Piece> pieces;
    private final Column key;
    private final long window;

    /** @param window slices end at its multiples, where the rows of a piece divide cleanly */
    Slices(List<Piece> pieces, Column key, long window) {
        this.pieces = pieces;
        this.key = key;
        this.window = window;
    }

    static Stream<HotBatch> wholeBlocks(Piece piece) {
        return piece.blocks().stream().map(block -> new HotBatch(0, 0, piece.read(block), 0, block.rowCount()));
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
            if (rows >= targetRows && high < Long.MAX_VALUE - window) {
                long next = high + (window - Math.floorMod(high, window));
                slices.add(new Slice(low, next - 1, slices.isEmpty()));
                low = next;
                rows = 0;
            }
        }
        slices.add(new Slice(low, Long.MAX_VALUE, slices.isEmpty()));
        return slices;
    }

    /** Nothing is copied, so these are valid only while the pieces are held. */
    List<HotBatch> rowsOf(Slice slice) {
        List<HotBatch> runs = new ArrayList<>();
        for (Piece piece : pieces) {
            for (Piece.Block block : piece.blocks()) {
                Bounds bounds = block.bounds();
                long low = bounds.low(key.fieldId());
                long high = bounds.high(key.fieldId());
                boolean hasNulls = bounds.mayHaveNulls(key.fieldId());
                if (low >= slice.low && high <= slice.high && (slice.withNulls || !hasNulls)) {
                    runs.add(new HotBatch(0, 0, piece.read(block), 0, block.rowCount()));
                } else if ((high >= slice.low && low <= slice.high) || (slice.withNulls && hasNulls)) {
                    addRuns(piece.read(block), slice, runs);
                }
            }
        }
        return runs;
    }

    private void addRuns(ColumnBatch block, Slice slice, List<HotBatch> runs) {
        ColumnVector keys = block.column(block.indexOf(key.fieldId()));
        for (int from = 0; from < block.rowCount(); from++) {
            int to = from;
            while (to < block.rowCount() && holds(slice, keys, to)) {
                to++;
            }
            if (to > from) {
                runs.add(new HotBatch(0, 0, block, from, to));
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
