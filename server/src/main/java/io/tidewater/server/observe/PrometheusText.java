package io.tidewater.server.observe;

import io.tidewater.spi.node.Metrics;
import java.util.Map;
import java.util.TreeMap;

/** Metrics in Prometheus's text format. */
public final class PrometheusText {
    public static final String CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8";

    private PrometheusText() {}

    public static String of(Metrics metrics) {
        Map<String, StringBuilder> families = new TreeMap<>();
        metrics.all().forEach((name, metric) -> {
            String family = "tidewater_" + name.split("\\{", 2)[0];
            double value = metric.value().getAsDouble();
            families.computeIfAbsent(
                            family,
                            _ -> new StringBuilder("# HELP %s %s\n# TYPE %s %s\n"
                                    .formatted(
                                            family,
                                            metric.help(),
                                            family,
                                            family.endsWith("_total") ? "counter" : "gauge")))
                    .append("tidewater_")
                    .append(name)
                    .append(' ')
                    .append(format(value))
                    .append('\n');
        });
        return String.join("", families.values());
    }

    private static String format(double value) {
        if (Double.isInfinite(value)) {
            return value > 0 ? "+Inf" : "-Inf";
        }
        return value == (long) value ? Long.toString((long) value) : Double.toString(value);
    }
}
