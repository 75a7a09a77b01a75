package io.tidewater.bench.history;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;

/** The times of one kind of query, each of whose answers must be the expected one. */
final class Timings {
    private final String name;
    private final List<Double> millis = new ArrayList<>();

    Timings(String name) {
        this.name = name;
    }

    <T> void time(Supplier<T> query, T expected) {
        long startNanos = System.nanoTime();
        T answer = query.get();
        millis.add(Math.round((System.nanoTime() - startNanos) / 1e5) / 10.0);
        if (!answer.equals(expected)) {
            throw new WrongAnswer("%s gave %.300s instead of %.300s".formatted(name, answer, expected));
        }
    }

    double medianMillis() {
        return percentile(50);
    }

    private double percentile(int percent) {
        List<Double> sorted = millis.stream().sorted().toList();
        return sorted.get(Math.min(sorted.size() - 1, sorted.size() * percent / 100));
    }

    /** Returns the same as a line of text. */
    String addTo(ObjectNode result) {
        result.put(name + "_p50_ms", percentile(50)).put(name + "_max_ms", percentile(100));
        return String.format(
                Locale.ROOT,
                "%-28s %4d times, ms: least %,8.1f  median %,8.1f  p99 %,8.1f  most %,8.1f",
                name,
                millis.size(),
                percentile(0),
                percentile(50),
                percentile(99),
                percentile(100));
    }

    static final class WrongAnswer extends RuntimeException {
        private static final long serialVersionUID = 1;

        WrongAnswer(String message) {
            super(message);
        }
    }
}
