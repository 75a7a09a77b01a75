package io.tidewater.derived.view;

import io.tidewater.columns.vector.ColumnValues;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.schema.Column;
import io.tidewater.derived.piece.Piece;
import io.tidewater.derived.piece.RowBounds;
import io.tidewater.spi.log.HotBatch;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Divides the partial rows of some pieces by one key. Each group lies in one slice, so slices can be merged one at a time,
 * in memory that does not grow with the pieces.
 */
final class KeySlices {
    /** The rows whose key is in {@code [low, high]}, and in one slice also those with a null key. */
    record Slice(long low, long high, boolean withNulls) {}

    private record Block(Piece piece, int number, int rowCount, long low, long high, boolean hasNulls) {
        ColumnBatch read() {
            return piece.read(number);
        }
    }

    /** By their greatest key. */
    private final List<Block> blocks = new ArrayList<>();

    private final Column key;
    private final long window;
    private final ColumnValues keys = new ColumnValues(false);

    /** @param window slices end at its multiples, where the rows of a piece divide cleanly */
    KeySlices(List<Piece> pieces, Column key, long window) {
        int fieldId = key.fieldId();
        for (Piece piece : pieces) {
            for (int number = 0; number < piece.blocks().size(); number++) {
                Piece.Block block = piece.blocks().get(number);
                RowBounds bounds = block.bounds();
                blocks.add(new Block(
                        piece,
                        number,
                        block.rowCount(),
                        bounds.low(fieldId),
                        bounds.high(fieldId),
                        bounds.mayHaveNulls(fieldId)));
            }
        }
        blocks.sort(Comparator.comparingLong(Block::high));
        this.key = key;
        this.window = window;
    }

    static Stream<HotBatch> wholeBlocks(Piece piece) {
        return IntStream.range(0, piece.blocks().size())
                .mapToObj(piece::read)
                .map(block -> new HotBatch(0, 0, block, 0, block.rowCount()));
    }

    /** Slices of about this many rows, in order, that hold every key from the lowest on. */
    List<Slice> plan(long lowest, long targetRows) {
        List<Slice> slices = new ArrayList<>();
        long low = lowest;
        long rows = 0;
        for (Block block : blocks) {
            long high = block.high;
            rows += high >= low ? block.rowCount : 0;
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
        for (Block block : blocks) {
            if (block.low >= slice.low && block.high <= slice.high && (slice.withNulls || !block.hasNulls)) {
                runs.add(new HotBatch(0, 0, block.read(), 0, block.rowCount));
            } else if ((block.high >= slice.low && block.low <= slice.high) || (slice.withNulls && block.hasNulls)) {
                addRuns(block.read(), slice, runs);
            }
        }
        return runs;
    }

    private void addRuns(ColumnBatch block, Slice slice, List<HotBatch> runs) {
        ColumnVector column = block.column(block.indexOf(key.fieldId()));
        keys.reset(column.type()).add(column, 0, block.rowCount());
        for (int from = 0; from < keys.size; from++) {
            int to = from;
            while (to < keys.size && holds(slice, to)) {
                to++;
            }
            if (to > from) {
                runs.add(new HotBatch(0, 0, block, from, to));
            }
            from = to;
        }
    }

    private boolean holds(Slice slice, int row) {
        return keys.nulls[row] ? slice.withNulls : keys.words[row] >= slice.low && keys.words[row] <= slice.high;
    }
}
