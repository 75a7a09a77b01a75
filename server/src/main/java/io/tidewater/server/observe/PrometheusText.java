package io.tidewater.server.observe;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.tidewater.spi.node.Latency;
import io.tidewater.spi.node.Metrics;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A node's metrics in Prometheus's text format. */
public final class PrometheusText {
    public static final String CONTENT_TYPE = PrometheusTextFormatWriter.CONTENT_TYPE;

    private static final String COUNTER_SUFFIX = "_total";
    private static final Pattern LABEL = Pattern.compile("(\\w+)=\"([^\"]*)\"");

    private PrometheusText() {}

    /** A metric of one table is left out unless its name passes the test. */
    public static byte[] of(Metrics metrics, Predicate<String> isShown) throws IOException {
        Map<String, CounterSnapshot.Builder> counters = new TreeMap<>();
        Map<String, GaugeSnapshot.Builder> gauges = new TreeMap<>();
        Map<String, HistogramSnapshot.Builder> histograms = new TreeMap<>();
        metrics.all().forEach((name, metric) -> {
            String table = labelsOf(name).get("table");
            if (table != null && !isShown.test(table)) {
                return;
            }
            String family = familyOf(name);
            double value = metric.value().getAsDouble();
            if (family.endsWith(COUNTER_SUFFIX)) {
                String base = family.substring(0, family.length() - COUNTER_SUFFIX.length());
                counters.computeIfAbsent(
                                family,
                                _ -> CounterSnapshot.builder().name(base).help(metric.help()))
                        .dataPoint(CounterDataPointSnapshot.builder()
                                .labels(labelsOf(name))
                                .value(value)
                                .build());
            } else {
                gauges.computeIfAbsent(
                                family,
                                _ -> GaugeSnapshot.builder().name(family).help(metric.help()))
                        .dataPoint(GaugeDataPointSnapshot.builder()
                                .labels(labelsOf(name))
                                .value(value)
                                .build());
            }
        });
        metrics.latencies().forEach((name, latency) -> {
            Latency.Totals totals = latency.totals();
            histograms
                    .computeIfAbsent(
                            familyOf(name),
                            family -> HistogramSnapshot.builder().name(family).help(latency.help()))
                    .dataPoint(HistogramDataPointSnapshot.builder()
                            .labels(labelsOf(name))
                            .classicHistogramBuckets(totals.buckets())
                            .sum(totals.sumSeconds())
                            .build());
        });
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        PrometheusTextFormatWriter.create()
                .write(
                        text,
                        new MetricSnapshots(Stream.of(counters, gauges, histograms)
                                .flatMap(families -> families.values().stream())
                                .<MetricSnapshot>map(MetricSnapshot.Builder::build)
                                .toList()));
        return text.toByteArray();
    }

    private static String familyOf(String name) {
        return "tidewater_" + name.split("\\{", 2)[0];
    }

    private static Labels labelsOf(String name) {
        return Labels.of(LABEL.matcher(name)
                .results()
                .flatMap(label -> Stream.of(label.group(1), label.group(2)))
                .toArray(String[]::new));
    }
}
