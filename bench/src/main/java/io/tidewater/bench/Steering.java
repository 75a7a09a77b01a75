package io.tidewater.bench;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.BufferedReader;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SynchronizedHistogram;

/** Lets a script change a run's rates of reads, and ask for the figures of any stretch of it. Any thread may call. */
public final class Steering {
    private static final int DIGITS = 2;
    private static final long PROMPT_MICROS = 1_000_000;

    /** The operations of one name that were due in one second of Unix time, and failed or did not. */
    private record Cell(String name, long second, boolean failed) {}

    private final Map<Cell, Histogram> micros = new ConcurrentHashMap<>();
    private final Map<String, Double> rates = new ConcurrentHashMap<>();
    private final CompletableFuture<Void> ended = new CompletableFuture<>();

    /** Obeys the lines {@code rate NAME PER_SECOND} and {@code report FROM TO}, until they end or one is neither. */
    public void obey(BufferedReader commands, Consumer<String> out) {
        try {
            commands.lines().map(line -> List.of(line.split(" ", -1))).forEach(words -> {
                switch (words.size() == 3 ? words.getFirst() : "") {
                    case "rate" -> rates.put(words.get(1), Math.max(1, Double.parseDouble(words.get(2))));
                    case "report" ->
                        out.accept("report " + report(Long.parseLong(words.get(1)), Long.parseLong(words.get(2))));
                    default ->
                        throw new IllegalArgumentException("Expected 'rate NAME PER_SECOND' or 'report FROM TO'");
                }
            });
        } catch (IllegalArgumentException e) {
            out.accept("The load ends at a bad command. " + e.getMessage());
        } finally {
            ended.complete(null);
        }
    }

    public CompletableFuture<Void> whenEnded() {
        return ended;
    }

    public double rateOf(String name, double usual) {
        return rates.getOrDefault(name, usual);
    }

    public void record(String name, long dueNanos, long tookNanos, boolean failed) {
        Cell cell = new Cell(name, TimeUnit.MICROSECONDS.toSeconds(Timeline.toEpochMicros(dueNanos)), failed);
        micros.computeIfAbsent(cell, _ -> new SynchronizedHistogram(DIGITS))
                .recordValue(Math.max(0, tookNanos) / 1_000);
    }

    private ObjectNode report(long fromSecond, long toSecond) {
        Map<String, Histogram> sums = new TreeMap<>();
        micros.forEach((cell, times) -> {
            if (cell.second() >= fromSecond && cell.second() < toSecond) {
                sums.computeIfAbsent(cell.name() + (cell.failed() ? "_failed" : ""), _ -> new Histogram(DIGITS))
                        .add(times.copy());
            }
        });
        ObjectNode json = JsonNodeFactory.instance.objectNode();
        sums.forEach((name, times) -> json.putObject(name)
                .put("count", times.getTotalCount())
                .put("within_1s", times.getCountBetweenValues(0, PROMPT_MICROS))
                .put("p50_ms", times.getValueAtPercentile(50) / 1e3)
                .put("p90_ms", times.getValueAtPercentile(90) / 1e3)
                .put("p99_ms", times.getValueAtPercentile(99) / 1e3)
                .put("max_ms", times.getMaxValue() / 1e3));
        return json;
    }
}
