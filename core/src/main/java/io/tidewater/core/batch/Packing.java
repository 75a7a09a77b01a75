package io.tidewater.core.batch;

import io.tidewater.core.schema.ColumnType;

/**
 * How the values of a packed column follow from their <i>distances</i>. A row's whole number is {@code least + step * distance}.
 * For REAL and DOUBLE, the value is that number divided by ten to the power of {@code exponent}.
 *
 * @param span the greatest distance
 */
public record Packing(long least, long step, long span, int exponent) {
    /** A distance is read with one load of 64 bits, from any bit of a byte. */
    public static final int MAX_WIDTH = 56;

    /** Whole numbers of floats stay below this, so a double holds them exactly. */
    public static final long DECIMAL_LIMIT = 1L << 51;

    static final int MAX_EXPONENT = 12;

    private static final double[] TENS = {1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12};

    public long greatest() {
        return least + step * span;
    }

    /** The bits of a distance. */
    public int width() {
        return Long.SIZE - Long.numberOfLeadingZeros(span);
    }

    public static double powerOfTen(int exponent) {
        return TENS[exponent];
    }

    /**
     * The bits of the REAL that a whole number stands for. A division is rounded only once, so ten times the number gives the same
     * bits under the next exponent. A product with a tenth would not.
     */
    public static int realBits(long whole, double powerOfTen) {
        return Float.floatToRawIntBits((float) (whole / powerOfTen));
    }

    public static long doubleBits(long whole, double powerOfTen) {
        return Double.doubleToRawLongBits(whole / powerOfTen);
    }

    /** Turns whole numbers into the values' bits, of which a REAL's are sign-extended. */
    public static void toBits(ColumnType.Kind kind, int exponent, long[] words, int from, int to) {
        double power = TENS[exponent];
        if (kind == ColumnType.Kind.REAL) {
            for (int at = from; at < to; at++) {
                words[at] = realBits(words[at], power);
            }
        } else if (kind == ColumnType.Kind.DOUBLE) {
            for (int at = from; at < to; at++) {
                words[at] = doubleBits(words[at], power);
            }
        }
    }

    public static boolean isFloat(ColumnType.Kind kind) {
        return kind == ColumnType.Kind.REAL || kind == ColumnType.Kind.DOUBLE;
    }

    /** Whether such a column stores a step. That of any other is 1. */
    static boolean hasStep(ColumnType.Kind kind) {
        return kind == ColumnType.Kind.TIMESTAMP || kind == ColumnType.Kind.TIMESTAMPTZ;
    }

    /** The greatest common divisor of numbers that are not negative. */
    public static long commonStep(long one, long other) {
        long larger = one;
        long smaller = other;
        while (smaller != 0) {
            long rest = larger % smaller;
            larger = smaller;
            smaller = rest;
        }
        return larger;
    }
}
