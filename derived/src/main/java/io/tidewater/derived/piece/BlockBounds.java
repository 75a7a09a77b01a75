package io.tidewater.derived.piece;

import java.util.List;

/** The bounds of a piece's blocks, laid out by column, so that a read passes over the blocks without a cache miss for each. */
final class BlockBounds {
    private final int blockCount;
    private final int[] fieldIds;

    /** By column, and in it by block: the least value, the greatest, and 1 if there are nulls. */
    private final long[][] columns;

    BlockBounds(List<Piece.Block> blocks) {
        blockCount = blocks.size();
        fieldIds = blocks.isEmpty() ? new int[0] : blocks.getFirst().bounds().fieldIds();
        columns = new long[fieldIds.length][3 * blockCount];
        for (int column = 0; column < fieldIds.length; column++) {
            for (int block = 0; block < blockCount; block++) {
                RowBounds bounds = blocks.get(block).bounds();
                columns[column][3 * block] = bounds.low(fieldIds[column]);
                columns[column][3 * block + 1] = bounds.high(fieldIds[column]);
                columns[column][3 * block + 2] = bounds.mayHaveNulls(fieldIds[column]) ? 1 : 0;
            }
        }
    }

    /** The first block from this one on that may have a wanted row, or the number of blocks. */
    int next(int firstBlock, RangeFilter rangeFilter) {
        int block = firstBlock;
        int agreeing = 0;
        // Backward, since a range of time usually rules out most blocks.
        for (int span = rangeFilter.spans.size() - 1; agreeing < rangeFilter.spans.size() && block < blockCount; ) {
            int found = next(block, rangeFilter.spans.get(span));
            agreeing = found == block ? agreeing + 1 : 1;
            block = found;
            span = (span == 0 ? rangeFilter.spans.size() : span) - 1;
        }
        return block;
    }

    private int next(int firstBlock, RangeFilter.Span span) {
        int block = firstBlock;
        for (int column = 0; column < fieldIds.length; column++) {
            long[] bounds = columns[column];
            while (fieldIds[column] == span.fieldId()
                    && block < blockCount
                    && !span.overlaps(bounds[3 * block], bounds[3 * block + 1])
                    && !(span.keepsNulls() && bounds[3 * block + 2] != 0)) {
                block++;
            }
        }
        return block;
    }
}
