package io.tidewater.spi.log;

import io.tidewater.core.batch.ColumnBatch;

/**
 * Rows {@code [fromRow, toRow)} of one batch in the hot tier. The batch has the columns and types that it was written
 * with, so find them by field ID.
 *
 * @param firstPosition the position of row 0
 */
public record HotBatch(int partition, long firstPosition, ColumnBatch batch, int fromRow, int toRow) {
    public int rowCount() {
        return toRow - fromRow;
    }

    public HotBatch withRows(int from, int to) {
        return from == fromRow && to == toRow ? this : new HotBatch(partition, firstPosition, batch, from, to);
    }
}
