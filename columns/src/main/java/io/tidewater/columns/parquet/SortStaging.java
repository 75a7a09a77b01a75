package io.tidewater.columns.parquet;

import io.tidewater.columns.vector.ColumnValues;
import java.io.IOException;

/**
 * Lays each column of a slice out so that it can be read in sorted order within a core's cache. Fetching every value from
 * anywhere in a column of megabytes would wait for memory each time.
 *
 * <p>The sorted order is cut into blocks. As values are loaded, each goes to the next free place of its block, which makes a
 * few dozen sequential streams. Only the order within a block is then left to the reader. It keeps its arrays for the next use.
 */
final class SortStaging {
    /** Not a power of two, or the streams would all compete for the same cache sets. */
    private static final int MIN_BLOCK_ROWS = 40_008;

    private static final int STEP_ROWS = 2_048;

    /** Rows that come in runs this long for one block, as those of sorted files do, are left where they are. */
    private static final int MIN_RUN_ROWS = 16;

    private final ColumnValues piece = new ColumnValues(false);
    private byte[] blockOf = new byte[0];

    /** By row, where its values go. */
    private int[] places = new int[0];

    private int rowCount;
    private boolean movesValues;

    /** Takes the sorted order of the rows, and changes it to that of their places. */
    void arrange(int[] order, int rows, int[] spare) {
        places = spare;
        rowCount = rows;
        if (blockOf.length < rows) {
            blockOf = new byte[order.length];
        }
        int blockRows = Math.max(MIN_BLOCK_ROWS, Math.ceilDiv(rows, Byte.MAX_VALUE));
        int[] next = new int[Math.ceilDiv(rows, blockRows)];
        for (int block = 0; block < next.length; block++) {
            next[block] = block * blockRows;
            for (int index = next[block], end = Math.min(rows, index + blockRows); index < end; index++) {
                blockOf[order[index]] = (byte) block;
            }
        }
        movesValues = runCount(rows) > rows / MIN_RUN_ROWS + 1;
        if (!movesValues) {
            return;
        }
        for (int row = 0; row < rows; row++) {
            places[row] = next[blockOf[row]]++;
        }
        for (int index = 0; index < rows; index++) {
            order[index] = places[order[index]];
        }
    }

    private int runCount(int rows) {
        int count = 1;
        for (int row = 1; row < rows; row++) {
            count += -(blockOf[row] ^ blockOf[row - 1]) >>> 31;
        }
        return count;
    }

    /** Fills an empty column with a field's values, each at its row's place. */
    void load(Slice.Loader loader, int fieldId, ColumnValues into) throws IOException {
        if (movesValues) {
            loadAndMove(loader, fieldId, into);
        } else {
            loader.load(fieldId, into, () -> {});
        }
        if (into.size != rowCount) {
            throw new IllegalStateException("A slice of %s rows gave %s".formatted(rowCount, into.size));
        }
    }

    private void loadAndMove(Slice.Loader loader, int fieldId, ColumnValues into) throws IOException {
        // Long values stay where they are loaded, and only their spans move.
        piece.reset(into.type).heap.array = into.heap.array;
        loader.load(fieldId, piece, () -> {
            if (piece.size >= STEP_ROWS) {
                moveTo(into);
            }
        });
        moveTo(into);
        into.heap.array = piece.heap.array;
        piece.heap.array = new byte[0];
    }

    private void moveTo(ColumnValues into) {
        long[] from = piece.words;
        long[] to = into.words;
        int first = into.size;
        for (int row = 0, end = piece.size; row < end; row++) {
            to[places[first + row]] = from[row];
        }
        if (piece.hasNulls) {
            into.hasNulls = true;
            for (int row = piece.nextNull(0); row < piece.size; row = piece.nextNull(row + 1)) {
                into.nulls[places[first + row]] = true;
            }
        }
        into.size += piece.size;
        int heapBytes = piece.heap.at;
        piece.reset(piece.type).heap.at = heapBytes;
    }
}
