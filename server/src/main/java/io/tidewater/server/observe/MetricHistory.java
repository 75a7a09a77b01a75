package io.tidewater.server.observe;

import io.tidewater.core.Deadline;
import io.tidewater.core.Level;
import io.tidewater.core.wire.Codec;
import io.tidewater.core.wire.Empty;
import io.tidewater.core.wire.Method;
import io.tidewater.cuts.LagGauges;
import io.tidewater.server.write.WriteTimes;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.node.Codecs;
import io.tidewater.spi.node.Fanout;
import io.tidewater.spi.node.GroupMethod;
import io.tidewater.spi.node.Latency;
import io.tidewater.spi.node.Metrics;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.sql.SqlService;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The last hour of lag and latency, for those who have no Prometheus. Each node keeps its own in memory. Any thread may call. */
public final class MetricHistory {
    public static final long STEP_MILLIS = 10_000;

    /** A step in which nothing was measured. */
    public static final int NONE = -1;

    private static final int STEPS = 360;
    private static final double SHARE = 0.99;

    /** The histograms, by the names of their series. */
    private static final Map<String, String> LATENCIES = Map.of(
            "write",
            WriteTimes.nameOf(Level.REPLICATED),
            "durable write",
            WriteTimes.nameOf(Level.DURABLE),
            "short read",
            SqlService.SHORT_READ_SECONDS,
            "query",
            SqlService.QUERY_SECONDS);

    /** Each series has microseconds for each step, the newest first, so that nodes need no common clock. */
    public record Hour(Map<String, long[]> latency, Map<String, long[]> lag) {
        static final Hour EMPTY = new Hour(Map.of(), Map.of());

        Hour worstWith(Hour other) {
            return new Hour(worstOf(latency, other.latency), worstOf(lag, other.lag));
        }

        private static Map<String, long[]> worstOf(Map<String, long[]> some, Map<String, long[]> others) {
            Map<String, long[]> worst = new LinkedHashMap<>(some);
            others.forEach((name, steps) -> worst.merge(name, steps, (one, other) -> {
                long[] both = new long[Math.max(one.length, other.length)];
                Arrays.setAll(both, step -> Math.max(at(one, step), at(other, step)));
                return both;
            }));
            return worst;
        }

        private static long at(long[] steps, int step) {
            return step < steps.length ? steps[step] : NONE;
        }
    }

    private static final GroupMethod<Empty, Empty, Hour> HOUR = new GroupMethod<>(
            721, "trends", Method.Lane.BULK, Codecs.NOTHING, Codecs.NOTHING, Codec.of(Hour.class), true);

    private final Metrics metrics;
    private final Fanout fanout;
    private final Cluster cluster;
    private volatile Hour own = Hour.EMPTY;

    /** By histogram, at the last step. Owned by the task. */
    private final Map<String, Latency.Totals> earlier = new HashMap<>();

    public MetricHistory(NodeContext node, Cluster cluster, Executor timer) {
        this.metrics = node.metrics();
        this.fanout = node.peers().fanout();
        this.cluster = cluster;
        fanout.serve(HOUR, (_, _, _) -> CompletableFuture.completedFuture(own));
        node.background().repeat("Sampling lag and latency", timer, STEP_MILLIS, this::step);
    }

    /** For each step, the worst figure of any node that answers in time. */
    public Hour worst(Deadline deadline) {
        Map<String, Empty> running = cluster.state().members().values().stream()
                .filter(member -> member.state().isRunning())
                .collect(Collectors.toMap(Member::id, _ -> Empty.VALUE));
        return fanout.ask(HOUR, Empty.VALUE, running, deadline).values().stream()
                .map(call -> call.exceptionally(_ -> Hour.EMPTY).join())
                .reduce(Hour.EMPTY, Hour::worstWith);
    }

    private void step() {
        Map<String, long[]> latency = new HashMap<>();
        LATENCIES.forEach((series, name) -> {
            Latency.Totals now =
                    Objects.requireNonNull(metrics.latencies().get(name)).totals();
            Latency.Totals before = earlier.put(name, now);
            latency.put(
                    series,
                    prepend(before == null ? Double.NaN : now.quantileSince(before, SHARE), own.latency.get(series)));
        });
        Map<String, long[]> lag = new HashMap<>();
        for (String kind : LagGauges.KINDS) {
            double seconds = Objects.requireNonNull(metrics.all().get(LagGauges.nameOf(kind)))
                    .value()
                    .getAsDouble();
            lag.put(kind, prepend(seconds, own.lag.get(kind)));
        }
        own = new Hour(latency, lag);
    }

    private static long[] prepend(double seconds, long @Nullable [] older) {
        return LongStream.concat(
                        LongStream.of(Double.isNaN(seconds) ? NONE : Math.round(seconds * 1e6)),
                        older == null ? LongStream.empty() : LongStream.of(older))
                .limit(STEPS)
                .toArray();
    }
}
