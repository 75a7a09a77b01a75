package io.tidewater.server.postgres.functions;

import java.math.BigDecimal;
import java.math.RoundingMode;

/** Computes {@code width_bucket}. Bucket 0 lies before the first bound, and the one after the last starts at the second. */
final class Buckets {
    private Buckets() {}

    static int of(double value, double from, double to, int count) {
        require(count, from != to);
        if (Double.isNaN(value) || !Double.isFinite(from) || !Double.isFinite(to)) {
            throw new IllegalArgumentException("width_bucket needs a number, and finite bounds");
        }
        if (from < to ? value < from : value > from) {
            return 0;
        }
        if (from < to ? value >= to : value <= to) {
            return count + 1;
        }
        double share = Double.isFinite(to - from)
                ? (value - from) / (to - from)
                : (value / 2 - from / 2) / (to / 2 - from / 2);
        return Math.min((int) (count * share), count - 1) + 1;
    }

    static int of(BigDecimal value, BigDecimal from, BigDecimal to, int count) {
        require(count, from.compareTo(to) != 0);
        BigDecimal whole = BigDecimal.valueOf(count);
        BigDecimal before = value.subtract(from).multiply(whole).divide(to.subtract(from), 0, RoundingMode.FLOOR);
        return before.signum() < 0 ? 0 : before.min(whole).intValueExact() + 1;
    }

    private static void require(int count, boolean boundsDiffer) {
        if (count <= 0 || count == Integer.MAX_VALUE || !boundsDiffer) {
            throw new IllegalArgumentException("width_bucket needs two different bounds and a positive count");
        }
    }
}
