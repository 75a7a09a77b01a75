package io.tidewater.bench.check;

/** A number of rows, and a sum over them. */
record Total(long rows, long sum) {
    static final Total ZERO = new Total(0, 0);

    Total plus(Total other) {
        return new Total(rows + other.rows, sum + other.sum);
    }

    @Override
    public String toString() {
        return "%s rows with sum %s".formatted(rows, sum);
    }
}
