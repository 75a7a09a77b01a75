package io.tidewater.bench;

import io.tidewater.bench.rows.Repeater;
import io.tidewater.bench.rows.RowStream;
import io.tidewater.bench.rows.Rows;
import io.tidewater.bench.workload.StreamSpec;
import io.tidewater.bench.workload.TableSpec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;

/** One producer of a workload, with its schedule. One writing thread at a time owns it. */
final class BatchSource {
    final TableLoad load;
    final StreamSpec stream;
    final AtomicLong lastAckNanos = new AtomicLong();

    private final RowStream rowStream;
    private final int number;
    /** Several only where it must write to several partitions, since a producer ID has one. */
    private final List<Outlet> outlets;

    private final Map<Integer, Repeater> repeatersByTurn = new HashMap<>();
    private final double rowsPerBatch;
    private final long periodNanos;
    private long dueNanos;
    private double rowsOwed;
    private int turn;

    BatchSource(TableLoad load, StreamSpec stream, RowStream rowStream, int number, double rate, List<Outlet> outlets) {
        this.load = load;
        this.stream = stream;
        this.rowStream = rowStream;
        this.number = number;
        this.outlets = outlets;
        rowsPerBatch = stream.rowsPerBatch(rate);
        periodNanos = Math.max(1, (long) (rowsPerBatch / rate * Timeline.SECOND_NANOS));
    }

    /** A stream's producers start evenly spread over their period. */
    void start(long startNanos, RandomGenerator random) {
        dueNanos = startNanos + (long) ((double) periodNanos * number / stream.producers());
        rowsOwed = random.nextDouble();
    }

    long dueNanos() {
        return dueNanos;
    }

    /** Moves on to the next batch, and returns the size of the one that was due. A slow producer's is often 0. */
    int advance() {
        dueNanos += periodNanos;
        rowsOwed += rowsPerBatch;
        int rows = (int) rowsOwed;
        rowsOwed -= rows;
        return rows;
    }

    /** For the outlet that {@link #nextOutlet} gave last. */
    void fill(Rows rows, int count, long nanos, RandomGenerator random) {
        rowStream.fill(rows, number, count, Timeline.toEpochMicros(nanos), random);
        TableSpec.Repeats repeats = load.spec().repeats();
        if (repeats != null) {
            repeatersByTurn.computeIfAbsent(turn, _ -> new Repeater(repeats)).apply(rows, random);
        }
    }

    /** Any thread may call. */
    void noteHints() {
        outlets.forEach(Outlet::noteHint);
    }

    /** Whether a batch is unanswered. Any thread may call. */
    boolean isWaiting() {
        return outlets.stream().anyMatch(Outlet::isWaiting);
    }

    Outlet nextOutlet() {
        turn = (turn + 1) % outlets.size();
        return outlets.get(turn);
    }
}
