package io.tidewater.check.history;

import java.math.BigDecimal;
import java.util.List;

/**
 * A row of a table whose columns are widened. It has a value in one of them, and both follow from its number. The
 * value of a positive number fits only the wide type.
 */
public record Gauge(long number) {
    /** @param beyond a value that the narrow type cannot hold */
    public record Widening(String narrow, String wide, String beyond) {}

    public static final List<Widening> COLUMNS = List.of(
            new Widening("REAL", "DOUBLE", "123456789.125"),
            new Widening("DECIMAL(18,2)", "DECIMAL(30,2)", "184467440737095523.16"),
            new Widening("INTEGER", "BIGINT", "4294967303"),
            new Widening("DECIMAL(9,2)", "DECIMAL(18,2)", "429496730300.25"),
            new Widening("DECIMAL(4,1)", "DECIMAL(8,1)", "655360.5"));

    /** @param serial positive, and used once */
    public static Gauge of(long serial, int column, boolean wide) {
        return new Gauge((wide ? serial : -serial) * COLUMNS.size() + column);
    }

    public static String nameOf(int column) {
        return "c" + column;
    }

    public int column() {
        return Math.floorMod(number, COLUMNS.size());
    }

    public BigDecimal value() {
        return number < 0
                ? BigDecimal.valueOf(number % 1_000)
                : new BigDecimal(COLUMNS.get(column()).beyond()).add(BigDecimal.valueOf(number));
    }
}
