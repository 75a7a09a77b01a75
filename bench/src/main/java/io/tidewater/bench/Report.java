package io.tidewater.bench;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidewater.bench.check.AuditVerdict;
import java.io.PrintWriter;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * A run's results, for people and for programs.
 *
 * @param laterCpuSeconds of the merges that followed the load, if they were waited for
 */
record Report(Figures figures, @Nullable Double laterCpuSeconds, AuditVerdict verdict) {
    private static final String ROW = "%-18s %11s %7s %9s %9s %9s %9s %9s  %s%n";

    /** Whether all that was asked was answered, judged and right. */
    boolean isSound() {
        return verdict.wrongAnswers() == 0 && verdict.uncheckedAnswers() == 0;
    }

    void printTable(PrintWriter out) {
        out.println();
        out.printf(ROW, "", "count", "failed", "p50 ms", "p99 ms", "p99.9 ms", "max ms", "p99 limit", "");
        figures.board()
                .latencies()
                .forEach((name, latency) -> out.printf(
                        ROW,
                        name,
                        format("%,d", latency.count()),
                        latency.failures(),
                        format("%,.1f", latency.millisAt(50)),
                        format("%,.1f", latency.millisAt(99)),
                        format("%,.1f", latency.millisAt(99.9)),
                        format("%,.1f", latency.millisAt(100)),
                        latency.limitMillis() == 0 ? "" : format("%,.1f", latency.limitMillis()),
                        latency.held() ? latency.limitMillis() == 0 ? "" : "held" : "MISSED"));
        ServerUsage usage = figures.usage();
        out.println();
        out.println(format(
                "%,d rows in %.1f s: %,.0f rows/s, with %,d left unsent and %,d given up. The longest stall of a producer was %,.0f ms.",
                figures.rows(),
                figures.seconds(),
                figures.rowsPerSecond(),
                figures.board().unsentRows.sum(),
                figures.board().givenUpRows.sum(),
                stallMillis()));
        out.println(format(
                "The nodes used %,.1f CPU-seconds%s: %,.0f rows for each. The largest had %,d MiB resident.",
                usage.cpuSeconds(),
                usage.isCurrent() ? "" : " or more, as some did not answer",
                figures.rowsPerCpuSecond(0),
                usage.peakResidentBytes() >> 20));
        if (laterCpuSeconds != null) {
            out.println(format(
                    "Later merges took %,.1f more, which leaves %,.0f rows for each.",
                    laterCpuSeconds, figures.rowsPerCpuSecond(laterCpuSeconds)));
        }
        out.println(format(
                "Answers, audits included: %,d right, %,d wrong, %,d not checked.",
                verdict.rightAnswers(), verdict.wrongAnswers(), verdict.uncheckedAnswers()));
        List<String> missed = figures.missedLimits();
        if (!isSound()) {
            out.println("The run is void.");
        } else {
            out.println(missed.isEmpty() ? "Every limit held." : "Limits missed: " + String.join(", ", missed) + ".");
        }
    }

    ObjectNode toJson() {
        ObjectNode json = JsonNodeFactory.instance.objectNode();
        json.put("rows", figures.rows())
                .put("rows_per_second", Math.round(figures.rowsPerSecond()))
                .put("rows_per_cpu_second", Math.round(figures.rowsPerCpuSecond(0)))
                .putNull("ack_p99_ms")
                .putNull("write_to_answer_p99_ms")
                .put("wrong_answers", verdict.wrongAnswers())
                .put("limits_held", isSound() && figures.missedLimits().isEmpty())
                .put("right_answers", verdict.rightAnswers())
                .put("unchecked_answers", verdict.uncheckedAnswers())
                .put("unsent_rows", figures.board().unsentRows.sum())
                .put("given_up_rows", figures.board().givenUpRows.sum())
                .put("seconds", rounded(figures.seconds()))
                .put("server_cpu_seconds", rounded(figures.usage().cpuSeconds()))
                .put("server_cpu_complete", figures.usage().isCurrent())
                .put("peak_resident_bytes", figures.usage().peakResidentBytes())
                .put("longest_ack_stall_ms", rounded(stallMillis()));
        if (laterCpuSeconds != null) {
            json.put("later_cpu_seconds", rounded(laterCpuSeconds))
                    .put("settled_rows_per_cpu_second", Math.round(figures.rowsPerCpuSecond(laterCpuSeconds)));
        }
        figures.missedLimits().forEach(json.putArray("limits_missed")::add);
        figures.board().latencies().forEach((name, latency) -> {
            json.put(name + "_count", latency.count()).put(name + "_failed", latency.failures());
            if (latency.count() > 0) {
                json.put(name + "_p50_ms", rounded(latency.millisAt(50)))
                        .put(name + "_p99_ms", rounded(latency.millisAt(99)))
                        .put(name + "_p999_ms", rounded(latency.millisAt(99.9)))
                        .put(name + "_max_ms", rounded(latency.millisAt(100)));
            }
        });
        return json;
    }

    private double stallMillis() {
        return figures.board().longestStallNanos.get() / 1e6;
    }

    private static double rounded(double value) {
        return BigDecimal.valueOf(value).setScale(2, RoundingMode.HALF_UP).doubleValue();
    }

    @SuppressWarnings("AnnotateFormatMethod")
    private static String format(String pattern, Object... values) {
        return String.format(Locale.ROOT, pattern, values);
    }
}
