package io.tidewater.server.write;

import io.tidewater.core.Level;
import io.tidewater.core.protocol.WriteAck;
import io.tidewater.spi.node.Latency;
import io.tidewater.spi.node.Metrics;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;

/** The histograms of writes, by the level that was asked for. */
public final class WriteTimes {
    private final Latency[] byLevel;

    WriteTimes(Metrics metrics) {
        byLevel = Arrays.stream(Level.values())
                .map(level -> metrics.latency(
                        nameOf(level), "From when this node has a client's batch until it answers, failures included"))
                .toArray(Latency[]::new);
    }

    public static String nameOf(Level level) {
        return "write_seconds{level=\"%s\"}".formatted(level.label());
    }

    /** Returns the same answer. */
    CompletableFuture<WriteAck> record(Level level, long startNanos, CompletableFuture<WriteAck> answer) {
        answer.whenComplete((_, _) -> byLevel[level.ordinal()].recordSince(startNanos));
        return answer;
    }
}
