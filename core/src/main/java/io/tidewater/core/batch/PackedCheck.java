package io.tidewater.core.batch;

import static io.tidewater.core.batch.BatchCheck.require;

import io.tidewater.core.schema.ColumnType;

/**
 * The part of {@link BatchCheck} for a batch that a client has packed. Readers rely on a column's bounds, and budgets on the ratio of
 * its sizes, so neither is taken on trust. It throws {@link IllegalArgumentException}.
 */
final class PackedCheck {
    private static final int BLOCK_ROWS = 512;

    private PackedCheck() {}

    /** @param end where the last column ends. All are in order, and lie within the batch */
    static void verify(ColumnBatch batch, long end) {
        require(end + Long.BYTES <= batch.sizeBytes(), "a column runs past its end");
        long widenedBytes = batch.widenedBytes();
        require(widenedBytes <= ColumnBatch.MAX_WRITE_BYTES, "it is too large once it is unpacked");
        require(widenedBytes <= (long) BatchPacker.MAX_RATIO * batch.sizeBytes(), "it lacks its padding");
        long[] block = new long[Math.min(BLOCK_ROWS, batch.rowCount())];
        for (int index = 0; index < batch.columnCount(); index++) {
            ColumnVector column = batch.column(index);
            require(column.packedWidth() <= Packing.MAX_WIDTH, "a column is too wide");
            Packing packing = column.packing();
            if (packing != null) {
                verifyBounds(column.type(), packing);
                verifyDistances(column, packing.span(), block);
            }
        }
    }

    private static void verifyBounds(ColumnType type, Packing packing) {
        require(ColumnSurvey.suits(type), "a column of its type cannot be packed");
        require(packing.exponent() >= 0 && packing.exponent() <= Packing.MAX_EXPONENT, "an exponent is out of range");
        long reach = packing.step() * packing.span();
        require(
                packing.step() > 0
                        && Math.multiplyHigh(packing.step(), packing.span()) == 0
                        && reach >>> Packing.MAX_WIDTH == 0,
                "a step is out of range");
        boolean fits = packing.greatest() >= packing.least();
        if (Packing.isFloat(type.kind())) {
            fits &= packing.least() > -Packing.DECIMAL_LIMIT && packing.greatest() < Packing.DECIMAL_LIMIT;
        } else if (type.widthBytes() == Integer.BYTES) {
            fits &= packing.least() >= Integer.MIN_VALUE && packing.greatest() <= Integer.MAX_VALUE;
        }
        require(fits, "a column's bounds do not fit its type");
    }

    private static void verifyDistances(ColumnVector column, long span, long[] block) {
        boolean canExceed = span != (1L << column.packedWidth()) - 1;
        long room = 0;
        for (int from = 0; canExceed && from < column.rowCount(); from += BLOCK_ROWS) {
            int count = Math.min(BLOCK_ROWS, column.rowCount() - from);
            column.copyDistances(from, count, span, -1, block, 0);
            for (int row = 0; row < count; row++) {
                room |= block[row];
            }
        }
        require(room >= 0, "a value lies beyond its column's bounds");
    }
}
