package io.tidewater.columns.rollup;

/** Divides many numbers by one step, with a product in place of each division. */
final class Divisor {
    private static final long REACH = 1L << 61;

    private final long step;
    private final long inverse;

    /** So many steps make any ordinary number positive. */
    private final long lift;

    /** @param step from 1 to 2^61 */
    Divisor(long step) {
        this.step = step;
        inverse = Long.divideUnsigned(-1, step);
        lift = Math.ceilDiv(REACH, step);
    }

    /** An infinite time, or one so far off that rounding it down could overflow, is not. */
    static boolean isOrdinary(long value) {
        return value >> 61 == value >> 63;
    }

    /** {@link Math#floorDiv} of an ordinary number. */
    long floorOf(long value) {
        long lifted = value + lift * step;
        // This is the quotient, or one less.
        long guess = Math.unsignedMultiplyHigh(lifted, inverse);
        return guess - lift + ((step - 1 - (lifted - guess * step)) >>> 63);
    }
}
