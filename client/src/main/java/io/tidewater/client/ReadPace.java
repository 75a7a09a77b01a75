package io.tidewater.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tidewater.core.TokenBucket;

/** What is usual for one thread's reads, and what follows from that. It reads no clock. */
final class ReadPace {
    /** A living node may be off its core for a few milliseconds. */
    private static final long MIN_PATIENCE_NANOS = MILLISECONDS.toNanos(4);

    private static final long MAX_PATIENCE_NANOS = MILLISECONDS.toNanos(250);
    private static final long WINDOW_NANOS = SECONDS.toNanos(1);
    private static final int MIN_NODES = 4;

    /** When all nodes are overloaded they all seem to stall, so after this many copies only a share of reads get one. */
    private static final int SPARE_COPIES = 256;

    private static final int ANSWERS_FOR_A_COPY = 8;

    /**
     * A mirror's answer costs a node little more than a refusal, so only the client can shed a flood of those. It does once its open
     * reads and the last second's refusals have come to this many for longer than a burst, or the backlog of its own pause, does.
     */
    static final int MAX_LOAD = 1 << 15;

    private static final long FLOOD_NANOS = SECONDS.toNanos(2);

    private static final int MAX_DOUBLINGS = 3;

    /** Reads a second that are worth another connection. */
    private static final int READS_FOR_A_NODE = 20;

    /** Reads are gathered only by a thread that has at least so many a second, and so many open. */
    private static final int GATHERING_READS_PER_SECOND = 1_000;

    private static final int GATHERING_OPEN_READS = 32;

    /** Gathering takes this share of a read's time, and so of the open reads. */
    private static final int GATHERED_SHARE = 16;

    private static final int MAX_RUN = 32;
    private static final long MIN_MEDIAN_NANOS = 100_000;
    private static final long MAX_GATHERING_NANOS = MILLISECONDS.toNanos(4);

    private final TokenBucket copies;
    private final RetryBudget retries;
    private long medianNanos = MAX_PATIENCE_NANOS;
    private long windowNanos;
    private int reads;
    private long readsPerSecond;
    private double recentRefusals;
    private long fadedNanos;
    private long firstFullNanos;
    private long lastFullNanos;

    ReadPace(long nowNanos) {
        copies = new TokenBucket(SPARE_COPIES, 0, nowNanos);
        retries = new RetryBudget(nowNanos);
        windowNanos = nowNanos;
        fadedNanos = nowNanos;
        lastFullNanos = nowNanos - WINDOW_NANOS;
    }

    /** Counts a new read, and says whether it may be sent beside so many. */
    boolean admits(int openReads, long nowNanos) {
        retries.noteRead(nowNanos);
        recentRefusals *= Math.max(0, 1 - (double) (nowNanos - fadedNanos) / WINDOW_NANOS);
        fadedNanos = nowNanos;
        if (openReads + recentRefusals < MAX_LOAD) {
            return true;
        }
        firstFullNanos = nowNanos - lastFullNanos >= WINDOW_NANOS / 2 ? nowNanos : firstFullNanos;
        lastFullNanos = nowNanos;
        return nowNanos - firstFullNanos < FLOOD_NANOS;
    }

    /** Counts some reads, and says over how many nodes to spread them and the others that are open. */
    int nodesFor(int newReads, int openReads, long nowNanos) {
        if (nowNanos - windowNanos >= WINDOW_NANOS) {
            readsPerSecond = reads * WINDOW_NANOS / (nowNanos - windowNanos);
            windowNanos = nowNanos;
            reads = 0;
        }
        reads += newReads;
        long busy = Math.max(reads, readsPerSecond) / READS_FOR_A_NODE;
        return Math.clamp(Math.max(busy, openReads), MIN_NODES, Integer.MAX_VALUE);
    }

    /** Equal steps up and down lead to the median, which a stall's late answers hardly move. */
    void answered(long tookNanos) {
        copies.add(1.0 / ANSWERS_FOR_A_COPY);
        retries.noteAnswer();
        long stepNanos = Long.signum(tookNanos - medianNanos) * (medianNanos / 16);
        medianNanos = Math.clamp(medianNanos + stepNanos, MIN_MEDIAN_NANOS, MAX_PATIENCE_NANOS);
    }

    /** How many new reads go to one node together. They then share a packet, and so do their answers. */
    int runLength(int openReads) {
        return readsPerSecond < GATHERING_READS_PER_SECOND || openReads < GATHERING_OPEN_READS
                ? 1
                : Math.min(MAX_RUN, openReads / GATHERED_SHARE);
    }

    /** How long the first of a run may wait for the others. */
    long gatheringNanos() {
        return Math.min(MAX_GATHERING_NANOS, medianNanos / GATHERED_SHARE);
    }

    /** Whether it may send a read to a further node. */
    boolean mayCopy(long nowNanos) {
        return copies.tryTake(nowNanos);
    }

    /** Counts a refusal for overload, and says whether it may send the read again. */
    boolean mayRetry(long nowNanos) {
        recentRefusals++;
        return retries.mayRetry(nowNanos);
    }

    /** A read that is refused again and again stays away ever longer, but for at most half of the time that it has left. */
    static long afterRefusalNanos(long askedNanos, int earlierFailures, long leftNanos) {
        return Math.max(askedNanos, Math.min(askedNanos << Math.min(earlierFailures, MAX_DOUBLINGS), leftNanos / 2));
    }

    /** How long a node may be quiet before it is asked for a sign of life. */
    long patienceNanos() {
        return Math.max(MIN_PATIENCE_NANOS, medianNanos);
    }

    /** Whether to ask another node too. The more work a read has behind it, the longer its node is waited for. */
    boolean isStalled(long ageNanos, long unresponsiveNanos) {
        return unresponsiveNanos >= Math.max(2 * patienceNanos(), ageNanos / 4);
    }
}
