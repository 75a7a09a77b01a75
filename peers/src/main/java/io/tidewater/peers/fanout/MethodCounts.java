package io.tidewater.peers.fanout;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/** A counter with a label for each method that has been called. Any thread may call. */
public final class MethodCounts {
    private final String name;
    private final String help;
    private final Map<String, LongAdder> counts = new ConcurrentHashMap<>();
    private final CompletableFuture<TreeFanout.Gauges> published = new CompletableFuture<>();

    public MethodCounts(String name, String help) {
        this.name = name;
        this.help = help;
    }

    public void count(String method) {
        LongAdder known = counts.get(method);
        (known == null ? counts.computeIfAbsent(method, this::newCounter) : known).increment();
    }

    public void publishTo(TreeFanout.Gauges metrics) {
        published.complete(metrics);
    }

    private LongAdder newCounter(String method) {
        LongAdder counter = new LongAdder();
        published.thenAccept(metrics -> metrics.gauge("%s{method=\"%s\"}".formatted(name, method), help, counter::sum));
        return counter;
    }
}
