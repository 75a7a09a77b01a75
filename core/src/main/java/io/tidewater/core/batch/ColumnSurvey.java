package io.tidewater.core.batch;

import io.tidewater.core.schema.ColumnType;
import org.jspecify.annotations.Nullable;

/**
 * Finds the {@link Packing} of raw columns, and their distances under it. An exponent or a step is guessed from the first rows,
 * tried on all, and corrected by the first row that refutes it.
 */
final class ColumnSurvey {
    static final int BLOCK_ROWS = 512;

    private static final int GUESSED_ROWS = 4;
    private static final int NONE = -1;

    /** Adding it to a smaller number leaves the nearest whole number in the low bits. */
    private static final double ROUNDER = 0x1.8p52;

    private final long[] words;
    private final int[] ints;

    ColumnSurvey(int rows) {
        words = new long[Math.min(rows, BLOCK_ROWS)];
        ints = new int[words.length];
    }

    static boolean suits(ColumnType type) {
        return type.widthBytes() == Integer.BYTES || type.widthBytes() == Long.BYTES;
    }

    /** Null if the column cannot be packed exactly. */
    @Nullable
    Packing packingOf(ColumnVector column) {
        if (!suits(column.type())) {
            return null;
        }
        int present = 0;
        while (present < column.rowCount() && column.isNull(present)) {
            present++;
        }
        if (present == column.rowCount()) {
            return new Packing(0, 1, 0, 0);
        }
        long filler = column.type().widthBytes() == Long.BYTES ? column.longAt(present) : column.intAt(present);
        ColumnType.Kind kind = column.type().kind();
        Packing packing = Packing.isFloat(kind) ? ofFloats(column, filler) : ofWholes(column, filler);
        if (packing == null || packing.width() > Packing.MAX_WIDTH) {
            return null;
        }
        return Packing.hasStep(kind) && packing.span() > 0 ? withStep(column, packing) : packing;
    }

    /** The result is valid until the next call. A null has the distance 0. */
    long[] distances(ColumnVector column, Packing packing, int from, int count) {
        long[] block = load(column, from, count);
        long least = packing.least();
        double power = Packing.powerOfTen(packing.exponent());
        if (column.type().kind() == ColumnType.Kind.REAL) {
            for (int row = 0; row < count; row++) {
                block[row] = nearest(Float.intBitsToFloat((int) block[row]) * power) - least;
            }
        } else if (column.type().kind() == ColumnType.Kind.DOUBLE) {
            for (int row = 0; row < count; row++) {
                block[row] = nearest(Double.longBitsToDouble(block[row]) * power) - least;
            }
        } else if (packing.step() == 1) {
            for (int row = 0; row < count; row++) {
                block[row] -= least;
            }
        } else {
            divide(block, count, least, packing.step());
        }
        column.fillNulls(from, count, 0, block, 0);
        return block;
    }

    private Packing ofWholes(ColumnVector column, long filler) {
        long least = filler;
        long greatest = filler;
        for (int from = 0; from < column.rowCount(); from += BLOCK_ROWS) {
            int count = Math.min(BLOCK_ROWS, column.rowCount() - from);
            long[] block = load(column, from, count);
            column.fillNulls(from, count, filler, block, 0);
            for (int row = 0; row < count; row++) {
                least = Math.min(least, block[row]);
                greatest = Math.max(greatest, block[row]);
            }
        }
        return new Packing(least, 1, greatest - least, 0);
    }

    private @Nullable Packing ofFloats(ColumnVector column, long filler) {
        boolean isReal = column.type().kind() == ColumnType.Kind.REAL;
        int exponent = 0;
        long least = Long.MAX_VALUE;
        long greatest = Long.MIN_VALUE;
        for (int from = 0; from < column.rowCount(); ) {
            int count = Math.min(BLOCK_ROWS, column.rowCount() - from);
            long[] block = load(column, from, count);
            column.fillNulls(from, count, filler, block, 0);
            exponent = from == 0 ? exponentFor(block, Math.min(count, GUESSED_ROWS), isReal, exponent) : exponent;
            if (exponent == NONE) {
                return null;
            }
            double power = Packing.powerOfTen(exponent);
            long differs = 0;
            for (int row = 0; row < count; row++) {
                long whole = wholeOf(block[row], isReal, power);
                differs |= bitsOf(whole, isReal, power) ^ block[row];
                least = Math.min(least, whole);
                greatest = Math.max(greatest, whole);
            }
            from += BLOCK_ROWS;
            if (differs != 0) {
                // The earlier blocks are tried again too, since their numbers are rounded anew.
                exponent = exponentFor(block, count, isReal, exponent);
                if (exponent == NONE) {
                    return null;
                }
                least = Long.MAX_VALUE;
                greatest = Long.MIN_VALUE;
                from = 0;
            }
        }
        return least > -Packing.DECIMAL_LIMIT && greatest < Packing.DECIMAL_LIMIT
                ? new Packing(least, 1, greatest - least, exponent)
                : null;
    }

    /** Raises the exponent until each value in turn is a decimal under it. */
    private static int exponentFor(long[] block, int count, boolean isReal, int leastExponent) {
        int exponent = leastExponent;
        for (int row = 0; row < count; ) {
            double power = Packing.powerOfTen(exponent);
            if (bitsOf(wholeOf(block[row], isReal, power), isReal, power) == block[row]) {
                row++;
            } else if (++exponent > Packing.MAX_EXPONENT) {
                return NONE;
            }
        }
        return exponent;
    }

    private static long wholeOf(long bits, boolean isReal, double power) {
        return nearest((isReal ? Float.intBitsToFloat((int) bits) : Double.longBitsToDouble(bits)) * power);
    }

    private static long bitsOf(long whole, boolean isReal, double power) {
        return isReal ? Packing.realBits(whole, power) : Packing.doubleBits(whole, power);
    }

    /** For a value that is too large, or no number, it gives a result that does not lead back to the value. */
    private static long nearest(double value) {
        return Double.doubleToRawLongBits(value + ROUNDER) - Double.doubleToRawLongBits(ROUNDER);
    }

    /** A divisor of a step divides the earlier blocks too, so one pass is enough. */
    private Packing withStep(ColumnVector column, Packing plain) {
        long least = plain.least();
        long step = plain.span();
        for (int from = 0; step > 1 && from < column.rowCount(); from += BLOCK_ROWS) {
            int count = Math.min(BLOCK_ROWS, column.rowCount() - from);
            long[] block = load(column, from, count);
            column.fillNulls(from, count, least, block, 0);
            for (int row = 0; step > 1 && (row = nextUneven(block, row, count, plain, step)) < count; ) {
                step = Packing.commonStep(block[row] - least, step);
            }
        }
        return new Packing(least, step, plain.span() / step, 0);
    }

    private static int nextUneven(long[] block, int fromRow, int count, Packing plain, long step) {
        long inverse = inverseOfOddPart(step);
        int twos = Long.numberOfTrailingZeros(step);
        long most = plain.span() / step;
        long least = plain.least();
        int row = fromRow;
        while (row < count && Long.compareUnsigned(Long.rotateRight((block[row] - least) * inverse, twos), most) <= 0) {
            row++;
        }
        return row;
    }

    /** Granlund and Montgomery's exact division. What the step does not divide comes out larger than any quotient. */
    private static void divide(long[] block, int count, long least, long step) {
        long inverse = inverseOfOddPart(step);
        int twos = Long.numberOfTrailingZeros(step);
        for (int row = 0; row < count; row++) {
            block[row] = Long.rotateRight((block[row] - least) * inverse, twos);
        }
    }

    /** Modulo 2^64. Each of Newton's steps doubles the bits that are right, from three. */
    private static long inverseOfOddPart(long number) {
        long odd = number >>> Long.numberOfTrailingZeros(number);
        long inverse = odd;
        for (int round = 0; round < 5; round++) {
            inverse *= 2 - odd * inverse;
        }
        return inverse;
    }

    private long[] load(ColumnVector column, int from, int count) {
        column.copyWords(from, count, words, 0, ints);
        return words;
    }
}
