package io.tidewater.bench;

import java.util.concurrent.atomic.AtomicLong;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** The times of one kind of operation, and their limit. Any thread may record. */
public final class LatencyRecorder {
    private static final int DIGITS = 3;

    private final double limitMillis;
    private final Recorder recorder = new Recorder(DIGITS);
    private final Histogram total = new Histogram(DIGITS);
    private final Histogram lately = new Histogram(DIGITS);
    private final AtomicLong failures = new AtomicLong();

    /** A limit of 0 is none. */
    public LatencyRecorder(double limitMillis) {
        this.limitMillis = limitMillis;
    }

    public void record(long nanos) {
        recorder.recordValue(Math.max(0, nanos / 1_000));
    }

    /** Returns how many have failed, this one included. */
    public long fail() {
        return failures.incrementAndGet();
    }

    public long failures() {
        return failures.get();
    }

    double limitMillis() {
        return limitMillis;
    }

    public synchronized long count() {
        collect();
        return total.getTotalCount();
    }

    public synchronized double millisAt(double percentile) {
        collect();
        return total.getValueAtPercentile(percentile) / 1e3;
    }

    /** The 99th percentile since this was last called. */
    synchronized double takeRecentP99Millis() {
        collect();
        double millis = lately.getValueAtPercentile(99) / 1e3;
        lately.reset();
        return millis;
    }

    boolean held() {
        return failures() == 0 && (limitMillis == 0 || millisAt(99) <= limitMillis);
    }

    private void collect() {
        Histogram fresh = recorder.getIntervalHistogram();
        total.add(fresh);
        lately.add(fresh);
    }
}
