package io.tidewater.server.observe;

import io.tidewater.spi.node.Metrics;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;

/** The metric of each table's rows, with a bounded number of labels. Any thread may call. */
final class TableCounters {
    static final int MAX_LABELS = 100;

    /** No table can have this name. */
    static final String OTHERS = "(others)";

    private final Metrics metrics;
    private final Set<String> labels = new HashSet<>();

    TableCounters(Metrics metrics) {
        this.metrics = metrics;
    }

    synchronized LongAdder of(String table) {
        if (labels.size() < MAX_LABELS) {
            labels.add(table);
        }
        return metrics.counter(
                nameOf(labels.contains(table) ? table : OTHERS), "Rows that this node has taken as a leader, by table");
    }

    /** Frees the labels of the tables that were dropped or renamed. */
    synchronized void keepOnly(Predicate<String> exists) {
        labels.stream().filter(exists.negate()).toList().forEach(table -> {
            labels.remove(table);
            metrics.remove(nameOf(table));
        });
    }

    private static String nameOf(String table) {
        return "table_rows_total{table=\"%s\"}".formatted(table);
    }
}
