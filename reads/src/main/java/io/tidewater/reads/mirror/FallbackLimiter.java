package io.tidewater.reads.mirror;

import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;

/**
 * Limits the rate of the reads that fall back to the general path while their mirror is being built. That path costs
 * every node work, so if all reads took it they would starve the build that is to relieve it. It reads no clock, and
 * one thread owns it.
 */
final class FallbackLimiter {
    /** For the whole cluster, since the general path carries no more reads on more nodes. */
    private static final int READS_PER_SECOND = 30;

    /** A read costs a smaller cluster less than one of this size, and it passes more in proportion. */
    private static final int LARGE_CLUSTER_NODES = 24;

    /** Two batches, which carry a dashboard's reads through the seconds that a mirror of few rows takes. */
    private static final int BURST_READS = 128;

    private final IntSupplier readerCount;
    private final IntSupplier nodeCount;
    private long dueNanos;

    FallbackLimiter(IntSupplier readerCount, IntSupplier nodeCount, long nowNanos) {
        this.readerCount = readerCount;
        this.nodeCount = nodeCount;
        this.dueNanos = nowNanos;
    }

    boolean tryPass(long nowNanos) {
        return tryPass(nowNanos, BURST_READS);
    }

    /** For a read whose mirror is late. All nodes have those at once, so they share the burst of a small cluster. */
    boolean tryPassLate(long nowNanos) {
        return tryPass(nowNanos, Math.clamp(3L * BURST_READS / Math.max(1, nodeCount.getAsInt()), 1, BURST_READS));
    }

    private boolean tryPass(long nowNanos, int burstReads) {
        long aheadNanos = Math.max(0, dueNanos - nowNanos);
        int nodes = nodeCount.getAsInt();
        long gapNanos = TimeUnit.SECONDS.toNanos(readerCount.getAsInt())
                / READS_PER_SECOND
                * Math.min(nodes, LARGE_CLUSTER_NODES)
                / LARGE_CLUSTER_NODES;
        if (aheadNanos >= burstReads * gapNanos) {
            return false;
        }
        dueNanos = nowNanos + aheadNanos + gapNanos;
        return true;
    }
}
