package io.tidewater.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/** What is usual for one thread's reads, and what follows from that. It reads no clock. */
final class ReadPace {
    /** A living node may be off its core for a few milliseconds. */
    private static final long MIN_PATIENCE_NANOS = MILLISECONDS.toNanos(4);

    private static final long MAX_PATIENCE_NANOS = MILLISECONDS.toNanos(250);
    private static final long WINDOW_NANOS = SECONDS.toNanos(1);
    private static final int MIN_NODES = 4;

    /** Reads a second that are worth another connection. */
    private static final int READS_FOR_A_NODE = 20;

    private long patienceNanos = MAX_PATIENCE_NANOS;
    private long windowNanos;
    private int reads;
    private long readsPerSecond;

    ReadPace(long nowNanos) {
        windowNanos = nowNanos;
    }

    /** Counts a read, and says over how many nodes to spread it and the others that are open. */
    int nodesFor(int openReads, long nowNanos) {
        if (nowNanos - windowNanos >= WINDOW_NANOS) {
            readsPerSecond = reads * WINDOW_NANOS / (nowNanos - windowNanos);
            windowNanos = nowNanos;
            reads = 0;
        }
        long busy = Math.max(++reads, readsPerSecond) / READS_FOR_A_NODE;
        return Math.clamp(Math.max(busy, openReads), MIN_NODES, Integer.MAX_VALUE);
    }

    /** Equal steps up and down lead to the median, which a stall's late answers hardly move. */
    void answered(long tookNanos) {
        long stepNanos = Long.signum(tookNanos - patienceNanos) * (patienceNanos / 16);
        patienceNanos = Math.clamp(patienceNanos + stepNanos, MIN_PATIENCE_NANOS, MAX_PATIENCE_NANOS);
    }

    /** How long a node may be quiet before it is asked for a sign of life. */
    long patienceNanos() {
        return patienceNanos;
    }

    /** Whether to ask another node too. The more work a read has behind it, the longer its node is waited for. */
    boolean isStalled(long ageNanos, long unresponsiveNanos) {
        return unresponsiveNanos >= Math.max(2 * patienceNanos, ageNanos / 4);
    }
}
