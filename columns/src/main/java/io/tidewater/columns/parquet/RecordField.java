package io.tidewater.columns.parquet;

import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.batch.Packing;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;

/**
 * One column of a tile, as a <i>code</i> in each row's record. If all the tile's batches have packed it, the code is a distance
 * under one packing that covers theirs. Otherwise it is the value's own bits.
 */
final class RecordField {
    /** Some bits of one of a record's words. */
    record Bits(int word, int shift, int width) {
        static final Bits NONE = new Bits(0, 0, 0);

        long mask() {
            return width == Long.SIZE ? -1 : (1L << width) - 1;
        }
    }

    final Column column;
    Bits code = Bits.NONE;

    /** It has no width if no row is null. A null's code is 0. */
    Bits nullFlag = Bits.NONE;

    private final ColumnType.Kind kind;
    private int batchCount;
    private boolean hasNulls;
    private boolean isRaw;

    // Of whole numbers under the exponent. The step is 0 while all are the same.
    private long least = Long.MAX_VALUE;
    private long greatest = Long.MIN_VALUE;
    private long step;
    private int exponent;

    RecordField(Column column) {
        this.column = column;
        this.kind = column.type().kind();
    }

    /** Makes room for a batch's values. Returns false if records cannot hold them. */
    boolean cover(ColumnVector vector) {
        batchCount++;
        hasNulls |= vector.hasNulls();
        Packing packing = vector.packing();
        isRaw = isRaw || packing == null || !cover(packing);
        int width = vector.type().widthBytes();
        return vector.type().equals(column.type()) && width > 0 && width <= Long.BYTES;
    }

    private boolean cover(Packing packing) {
        boolean isFirst = least > greatest;
        long lower = packing.least();
        long upper = packing.greatest();
        if (Packing.isFloat(kind)) {
            int wanted = Math.max(exponent, packing.exponent());
            long factor = factor(packing.exponent(), wanted);
            long ownFactor = isFirst ? 1 : factor(exponent, wanted);
            if (!scales(lower, upper, factor) || (!isFirst && !scales(least, greatest, ownFactor))) {
                return false;
            }
            lower *= factor;
            upper *= factor;
            least *= ownFactor;
            greatest *= ownFactor;
            exponent = wanted;
        }
        long span = Math.max(greatest, upper) - Math.min(least, lower);
        if (span >>> Packing.MAX_WIDTH != 0) {
            return false;
        }
        if (step != 1) {
            step = Packing.commonStep(packing.span() == 0 ? 0 : packing.step(), step);
            step = Packing.isFloat(kind) ? 1 : Packing.commonStep(isFirst ? 0 : Math.abs(lower - least), step);
        }
        least = Math.min(least, lower);
        greatest = Math.max(greatest, upper);
        return true;
    }

    private static long factor(int from, int to) {
        return (long) Packing.powerOfTen(to - from);
    }

    private static boolean scales(long lower, long upper, long factor) {
        return factor == 1 || Math.max(Math.abs(lower), Math.abs(upper)) < Packing.DECIMAL_LIMIT / factor;
    }

    /** Call it once, after all of a tile's batches have been covered. One that leaves the column out has nulls. */
    void finish(int tileBatches) {
        hasNulls |= batchCount < tileBatches;
        step = Math.max(1, step);
        if (least > greatest) {
            least = 0;
            greatest = 0;
        }
    }

    boolean isAbsent() {
        return batchCount == 0;
    }

    boolean hasNulls() {
        return hasNulls;
    }

    int width() {
        if (isRaw) {
            return kind == ColumnType.Kind.BOOLEAN
                    ? 1
                    : Byte.SIZE * column.type().widthBytes();
        }
        return BitPacking.bitsOf((greatest - least) / step);
    }

    /** Whether it holds times on a coarse grid, whose differences would take far more bits than their codes do. */
    boolean isOnGrid() {
        return !isRaw && step > 1 && width() > 0 && 1L << width() <= Dictionary.MAX_ENTRIES;
    }

    /** The least and the greatest whole number, or none if they are not known for every row. */
    long[] bounds() {
        return isRaw || hasNulls ? new long[0] : new long[] {least, greatest};
    }

    /** Gives some rows' codes, with 0 for a null. */
    void encode(ColumnVector vector, int fromRow, int count, long[] codes, int[] spare) {
        Packing packing = isRaw ? null : vector.packing();
        if (packing != null) {
            long factor = factor(packing.exponent(), exponent);
            long offset = packing.least() * factor - least;
            if (step == 1) {
                vector.copyDistances(fromRow, count, offset, factor * packing.step(), codes, 0);
            } else {
                vector.copyDistances(fromRow, count, offset / step, packing.step() / step, codes, 0);
            }
        } else if (kind == ColumnType.Kind.BOOLEAN) {
            for (int row = 0; row < count; row++) {
                codes[row] = vector.booleanAt(fromRow + row) ? 1 : 0;
            }
        } else {
            vector.copyWords(fromRow, count, codes, 0, spare);
            long mask = code.mask();
            for (int row = 0; row < count; row++) {
                codes[row] &= mask;
            }
        }
        vector.fillNulls(fromRow, count, 0, codes, 0);
    }

    /** Turns codes into the words of {@link io.tidewater.columns.vector.ColumnValues}. */
    void widen(long[] words, int count) {
        if (!isRaw) {
            long base = least;
            long factor = step;
            for (int row = 0; row < count; row++) {
                words[row] = base + factor * words[row];
            }
            Packing.toBits(kind, exponent, words, 0, count);
        } else if (column.type().widthBytes() == Integer.BYTES) {
            for (int row = 0; row < count; row++) {
                words[row] = (int) words[row];
            }
        }
    }
}
