package io.tidewater.log;

import io.tidewater.log.protocol.LogTiming;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides how long clients' writes are held so that more share one round of replication, like Kafka's {@code linger.ms}
 * but on the server and by the rate of writes. A sender counts once in a round: one that has many writes in flight
 * waits for them before it sends more, so lingering would only cap its rate. At middling rates it lingers only if a
 * {@link LingerTrial} shows that to slow nobody down. It reads no clock, and the log's thread owns it.
 */
final class Linger {
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(LogTiming.TICK_MILLIS);

    /** Lingering starts at 2,000 writes a second, and reaches its full length at 10,000. */
    private static final int FEW_WRITES_PER_TICK = 40;

    private static final int MANY_WRITES_PER_TICK = 200;

    /**
     * In a larger cluster, each node gets too few writes to start lingering by their rate, and would run a round for
     * nearly every write. So there it lingers whenever it has many senders, and four times as long. That is little beside
     * the time of a read, which waits for the fullest machine. See journal/steady-ring.md.
     */
    private static final int SMALL_CLUSTER_NODES = 24;

    /** The rates above are those of one node among so many. */
    private static final int BASE_NODES = 3;

    private static final int CROWD_SENDERS = 32;
    private static final long CROWD_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final int SENDER_BITS = 14;

    /**
     * Senders that write this seldom hardly notice a round of twice the length, so rounds are doubled when there are
     * many of them. That goes by the cluster's rate, since more nodes would otherwise run more rounds for the same writes.
     */
    private static final long SELDOM_NANOS = TimeUnit.MILLISECONDS.toNanos(120);

    /** With under 200 writes a second, few would share a round. */
    private static final long WORTHWHILE_GAP_NANOS = TimeUnit.MICROSECONDS.toNanos(5_000);

    /** A trial itself can slow the writers below that, so it is given up only after so many judgments in a row. */
    private static final int SPARSE_PERIODS = 4;

    private final long minNanos;
    private final long maxNanos;
    private final BitSet inRound = new BitSet();
    private final BitSet recent = new BitSet();

    /** Null while the writes are too few to gain by lingering. */
    private @Nullable LingerTrial trial;

    private int sparsePeriods;
    private int allWritesThisTick;
    private long allRecentWrites;
    private long tickedNanos;
    private int writesThisTick;
    private long recentWrites;
    private int nodes = BASE_NODES;
    private boolean crowded;
    private long countedNanos;

    Linger(long minMicros, long maxMicros, long nowNanos) {
        minNanos = TimeUnit.MICROSECONDS.toNanos(minMicros);
        maxNanos = Math.min(TICK_NANOS, TimeUnit.MICROSECONDS.toNanos(maxMicros));
        countedNanos = nowNanos;
        tickedNanos = nowNanos;
    }

    void setClusterSize(int nodes) {
        this.nodes = Math.max(BASE_NODES, nodes);
    }

    void noteWrite(int senderHash) {
        allWritesThisTick++;
        inRound.set((senderHash * 0x9E3779B1) >>> (Integer.SIZE - SENDER_BITS));
    }

    void endRound() {
        writesThisTick += inRound.cardinality();
        recent.or(inRound);
        inRound.clear();
    }

    /** Returns the nanoseconds to linger until the next tick. */
    long tick(long nowNanos, long timeOfDayMillis) {
        recentWrites += writesThisTick;
        allRecentWrites += allWritesThisTick;
        if (nowNanos - countedNanos >= CROWD_NANOS) {
            judgeSenders(nowNanos - countedNanos);
            countedNanos = nowNanos;
        }
        int above = Math.clamp(writesThisTick, FEW_WRITES_PER_TICK, MANY_WRITES_PER_TICK) - FEW_WRITES_PER_TICK;
        writesThisTick = 0;
        long crowdNanos = (nodes > SMALL_CLUSTER_NODES ? 4 : 2) * maxNanos;
        long nanos = crowded ? crowdNanos : maxNanos * above / (MANY_WRITES_PER_TICK - FEW_WRITES_PER_TICK);
        if (trial != null && trial.tick(allWritesThisTick, nowNanos - tickedNanos, timeOfDayMillis)) {
            nanos = Math.max(nanos, maxNanos);
        }
        allWritesThisTick = 0;
        tickedNanos = nowNanos;
        return Math.min(TICK_NANOS, Math.max(minNanos, nanos));
    }

    private void judgeSenders(long elapsedNanos) {
        int senders = recent.cardinality();
        long writeGapNanos = elapsedNanos / Math.max(1, recentWrites);
        long senderGapNanos = senders * writeGapNanos;
        crowded = (nodes > SMALL_CLUSTER_NODES && senders >= CROWD_SENDERS)
                || (senderGapNanos >= SELDOM_NANOS
                        && writeGapNanos <= TICK_NANOS / MANY_WRITES_PER_TICK * nodes / BASE_NODES);
        if (elapsedNanos / Math.max(1, allRecentWrites) <= WORTHWHILE_GAP_NANOS) {
            sparsePeriods = 0;
            trial = trial == null ? new LingerTrial() : trial;
        } else if (++sparsePeriods >= SPARSE_PERIODS) {
            trial = null;
        }
        allRecentWrites = 0;
        recent.clear();
        recentWrites = 0;
    }
}
