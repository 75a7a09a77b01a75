package io.tidewater.bench.rows;

import java.util.random.RandomGenerator;

/** Draws ranks from 0 up, by inverting the continuous Zipf distribution. An exponent of 0 is uniform. */
public final class Zipf {
    private final int count;
    private final double power;
    private final double span;

    /** The exponent must be below 1. */
    public Zipf(int count, double exponent) {
        this.count = count;
        this.power = 1 / (1 - exponent);
        this.span = Math.pow(count + 1.0, 1 - exponent) - 1;
    }

    public int next(RandomGenerator random) {
        return Math.min(count, (int) Math.pow(1 + random.nextDouble() * span, power)) - 1;
    }
}
