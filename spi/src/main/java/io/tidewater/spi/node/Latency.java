package io.tidewater.spi.node;

import io.prometheus.metrics.core.datapoints.DistributionDataPoint;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import java.util.Arrays;
import java.util.stream.DoubleStream;

/** A histogram of how long something takes, in seconds. Any thread may call. */
public final class Latency {
    /** From 0.1 ms to 100 s, with a bound at each of the usual limits. */
    private static final double[] BOUNDS_SECONDS = DoubleStream.concat(
                    DoubleStream.of(100, 1e3, 1e4, 1e5, 1e6, 1e7)
                            .flatMap(micros -> DoubleStream.of(micros, 2 * micros, 3 * micros, 5 * micros))
                            .map(micros -> micros / 1e6),
                    DoubleStream.of(100))
            .toArray();

    private final String help;
    private final Histogram histogram = Histogram.builder()
            .name("latency")
            .classicOnly()
            .classicUpperBounds(BOUNDS_SECONDS)
            .withoutExemplars()
            .build();
    private final DistributionDataPoint values = histogram.labelValues();

    /** What has been recorded so far. */
    public record Totals(ClassicHistogramBuckets buckets, double sumSeconds) {
        /**
         * The time that this share of the values since {@code earlier} stayed under, or NaN if there are none. It is interpolated
         * within a bucket, as by Prometheus's {@code histogram_quantile}.
         */
        public double quantileSince(Totals earlier, double share) {
            long[] counts = new long[buckets.size()];
            Arrays.setAll(counts, index -> buckets.getCount(index) - earlier.buckets.getCount(index));
            double rank = share * Arrays.stream(counts).sum();
            for (int index = 0; index < counts.length; rank -= counts[index++]) {
                if (counts[index] > 0 && rank <= counts[index]) {
                    double lower = index == 0 ? 0 : buckets.getUpperBound(index - 1);
                    double upper = buckets.getUpperBound(index);
                    return Double.isInfinite(upper) ? lower : lower + (upper - lower) * rank / counts[index];
                }
            }
            return Double.NaN;
        }
    }

    Latency(String help) {
        this.help = help;
    }

    public String help() {
        return help;
    }

    /** Records the time since {@link System#nanoTime} gave this. */
    public void recordSince(long startNanos) {
        recordNanos(System.nanoTime() - startNanos);
    }

    public void recordNanos(long nanos) {
        values.observe(nanos / 1e9);
    }

    public Totals totals() {
        var point = histogram.collect().getDataPoints().getFirst();
        return new Totals(point.getClassicBuckets(), point.getSum());
    }
}
