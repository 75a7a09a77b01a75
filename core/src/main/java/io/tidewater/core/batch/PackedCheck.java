package io.tidewater.core.batch;

import static io.tidewater.core.batch.BatchCheck.require;

import io.tidewater.core.schema.ColumnType;

/**
 * The part of {@link BatchCheck} for a batch that a client has packed. Readers rely on a column's bounds, and budgets on the ratio of
 * its sizes, so neither is taken on trust. It throws {@link IllegalArgumentException}.
 */
final class PackedCheck {

    private PackedCheck() {}

    /** @param end where the last column ends. All are in order, and lie within the batch */
    static void verify(ColumnBatch batch, long end) {
        require(end + Long.BYTES <= batch.sizeBytes(), "a column runs past its end");
        long widenedBytes = batch.widenedBytes();
        require(widenedBytes <= ColumnBatch.MAX_WRITE_BYTES, "it is too large once it is unpacked");
        require(widenedBytes <= (long) BatchPacker.MAX_RATIO * batch.sizeBytes(), "it lacks its padding");

        for (int index = 0; index < batch.columnCount(); index++) {
            ColumnVector column = batch.column(index);
            require(column.packedWidth() <= Packing.MAX_WIDTH, "a column is too wide");
            Packing packing = column.packing();
            if (packing != null) {
                verifyBounds(column.type(), packing);
                verifyDistances(column, packing.span());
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

    private static void verifyDistances(ColumnVector column, long span) {
        int width = column.packedWidth();
        long start =
                column.valuesOffset() + PackedValues.headBytes(column.type().kind());
        require(
                span == (1L << width) - 1
                        || !PackedValues.anyExceeds(column.bytes(), start, width, column.rowCount() + 1L, span),
                "a value lies beyond its column's bounds");
    }
}
