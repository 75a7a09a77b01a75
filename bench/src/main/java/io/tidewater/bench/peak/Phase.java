package io.tidewater.bench.peak;

import io.tidewater.bench.LatencyRecorder;
import java.io.IOException;
import java.sql.SQLException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Readers that each send their next read as soon as they have checked the last. */
final class Phase implements AutoCloseable {
    /** Connects the reader with this number. */
    interface Opener {
        Asker open(int reader) throws IOException, SQLException;
    }

    private static final long FAILURE_PAUSE_NANOS = 100_000_000;

    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final Opener opener;
    private final Supplier<PeakRead> reads;
    private final Consumer<String> log;
    private final AtomicLong wrong = new AtomicLong();
    private final AtomicLong failed = new AtomicLong();
    private volatile LatencyRecorder latency = new LatencyRecorder(0);
    private volatile boolean stopped;

    Phase(Opener opener, Supplier<PeakRead> reads, Consumer<String> log) {
        this.opener = opener;
        this.reads = reads;
        this.log = log;
    }

    void start(int readers) {
        IntStream.range(0, readers).forEach(reader -> threads.execute(() -> read(reader)));
    }

    /** Times the right answers from now on, until it is called again. */
    LatencyRecorder timeAfresh() {
        LatencyRecorder fresh = new LatencyRecorder(0);
        latency = fresh;
        return fresh;
    }

    long wrong() {
        return wrong.get();
    }

    long failed() {
        return failed.get();
    }

    @Override
    public void close() {
        stopped = true;
        threads.close();
    }

    private void read(int reader) {
        while (!stopped) {
            try (Asker asker = opener.open(reader)) {
                while (!stopped) {
                    check(asker, reads.get());
                }
            } catch (IOException | SQLException | RuntimeException e) {
                if (failed.incrementAndGet() == 1) {
                    log.accept("A read failed: " + e.getMessage());
                }
                LockSupport.parkNanos(FAILURE_PAUSE_NANOS);
            }
        }
    }

    private void check(Asker asker, PeakRead read) throws IOException, SQLException {
        long startNanos = System.nanoTime();
        Answer answer = asker.ask(read);
        if (read.isRight().test(answer)) {
            latency.record(System.nanoTime() - startNanos);
        } else if (wrong.incrementAndGet() == 1) {
            log.accept("Wrong answer: %s with %s gave %s".formatted(read.sql(), read.params(), answer));
        }
    }
}
