package io.tidewater.bench;

import static java.util.Objects.requireNonNull;

import io.tidewater.bench.workload.ReadSpec;
import io.tidewater.bench.workload.StreamSpec;
import io.tidewater.bench.workload.TableSpec;
import io.tidewater.bench.workload.Workload;
import io.tidewater.core.Level;
import io.tidewater.core.TidewaterException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What is measured during one stretch of load. Any thread may call. */
final class Scoreboard {
    static final String ACK = "ack";

    /** From when a batch was due until it had its outcome, or its producer was seen to give a retry hint. */
    static final String ACK_OR_HINT = "ack_or_hint";

    private static final int FAILURES_TOLD = 3;
    /** Durable lag rises and falls with each seal, so a trend shows only over several of them. */
    private static final long SHORTEST_TREND_NANOS = 90 * Timeline.SECOND_NANOS;

    private static final long TREND_TOLERANCE_NANOS = 5 * Timeline.SECOND_NANOS;

    final long startNanos;
    /** Only a {@link Steering} changes it. */
    volatile long endNanos;

    final LongAdder rows = new LongAdder();
    /** Rows that were due, but that the generator had no room to send in time. */
    final LongAdder unsentRows = new LongAdder();

    /** Rows that were sent, and then reported as not written. */
    final LongAdder givenUpRows = new LongAdder();

    final LongAccumulator lastAckNanos = new LongAccumulator(Math::max, 0);
    /** The longest that a producer with a batch outstanding heard nothing. */
    final LongAccumulator longestStallNanos = new LongAccumulator(Math::max, 0);

    private final AtomicLong recentStallNanos = new AtomicLong();
    private final Consumer<String> log;
    private volatile @Nullable Steering steering;
    private final Map<String, LatencyRecorder> latencies = new LinkedHashMap<>();
    /** By the second of the run, since a steered run's thirds are known only at its end. */
    private final Map<Long, Long> worstDurableLagNanos = new ConcurrentHashMap<>();

    Scoreboard(Workload workload, long startNanos, int seconds, Consumer<String> log) {
        this.startNanos = startNanos;
        this.endNanos = startNanos + seconds * Timeline.SECOND_NANOS;
        this.log = log;
        for (TableSpec table : workload.tables()) {
            for (StreamSpec stream : table.streams()) {
                latencies.putIfAbsent(nameOfAcks(stream.level()), new LatencyRecorder(stream.p99Ms()));
            }
        }
        for (TableSpec table : workload.tables()) {
            for (ReadSpec read : table.reads()) {
                latencies.putIfAbsent(read.name(), new LatencyRecorder(read.p99Ms()));
            }
        }
        for (TableSpec table : workload.tables()) {
            for (String stage : table.laterStages()) {
                double limitMillis = workload.lagP99Ms().getOrDefault(kindOf(stage), 0.0);
                latencies.putIfAbsent(kindOf(stage) + "_lag", new LatencyRecorder(limitMillis));
            }
        }
        latencies.put(ACK_OR_HINT, new LatencyRecorder(0));
    }

    static String nameOfAcks(Level level) {
        return level == Level.DURABLE ? "durable_ack" : ACK;
    }

    void steerBy(Steering given) {
        steering = given;
        given.whenEnded().thenRun(() -> endNanos = Math.max(startNanos + 1, Timeline.now()));
    }

    boolean isSteered() {
        return steering != null;
    }

    double rateOf(ReadSpec read) {
        Steering given = steering;
        return given == null ? read.perSecond() : given.rateOf(read.name(), read.perSecond());
    }

    /** In the order of the report. */
    Map<String, LatencyRecorder> latencies() {
        return latencies;
    }

    /** Times an operation that has just ended from when it was due. */
    void succeed(String name, long dueNanos) {
        latency(name).record(Timeline.now() - dueNanos);
        note(name, dueNanos, Timeline.now() - dueNanos, false);
    }

    void fail(String name, long dueNanos, Throwable failure) {
        note(name, dueNanos, Timeline.now() - dueNanos, true);
        if (latency(name).fail() <= FAILURES_TOLD) {
            TidewaterException known = TidewaterException.from(failure);
            log.accept("Failed: %s: %s: %s".formatted(name, known.code(), known.getMessage()));
        }
    }

    void recordTold(long nanos) {
        latency(ACK_OR_HINT).record(nanos);
    }

    void recordStall(long nanos) {
        longestStallNanos.accumulate(nanos);
        if (nanos > recentStallNanos.get()) {
            recentStallNanos.accumulateAndGet(nanos, Math::max);
        }
    }

    /** The longest stall that has ended since this was last called. */
    long takeRecentStallNanos() {
        return recentStallNanos.getAndSet(0);
    }

    void recordLag(String stage, long atNanos, long lagNanos) {
        latency(kindOf(stage) + "_lag").record(lagNanos);
        note(kindOf(stage) + "_lag", atNanos, lagNanos, false);
        if (stage.equals(Level.DURABLE.label())) {
            worstDurableLagNanos.merge((atNanos - startNanos) / Timeline.SECOND_NANOS, lagNanos, Math::max);
        }
    }

    boolean durableLagGrew() {
        long[] worstByThird = new long[3];
        worstDurableLagNanos.forEach((second, lagNanos) -> {
            int third = Math.clamp(3 * second * Timeline.SECOND_NANOS / (endNanos - startNanos), 0, 2);
            worstByThird[third] = Math.max(worstByThird[third], lagNanos);
        });
        return endNanos - startNanos >= SHORTEST_TREND_NANOS
                && worstByThird[2] > worstByThird[1] + TREND_TOLERANCE_NANOS;
    }

    private void note(String name, long dueNanos, long tookNanos, boolean failed) {
        Steering given = steering;
        if (given != null) {
            given.record(name, dueNanos, tookNanos, failed);
        }
    }

    private LatencyRecorder latency(String name) {
        return requireNonNull(latencies.get(name));
    }

    private static String kindOf(String stage) {
        return stage.split(":", 2)[0];
    }
}
