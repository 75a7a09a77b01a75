package io.tidewater.scan;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.tidewater.core.Deadline;
import io.tidewater.core.TidewaterException;
import io.tidewater.spi.node.HeapBudget;
import io.tidewater.spi.node.MemoryShare;
import io.tidewater.spi.node.NodeContext;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;

/** A node's {@link ReadQueue}s, and the memory that all their reads share. Any thread may call. */
public final class ReadAdmission {
    /** What a waiting read holds, if it has few values. */
    public static final int READ_BYTES = 2 << 10;
    /** More reads would wait for over half a second even at a node's peak. */
    public static final int MAX_READS = 1 << 15;

    private static final long MAX_BYTES = (long) MAX_READS * READ_BYTES;
    /** Memory is claimed in steps, so that most reads take no lock. The last one or two are left for quiet callers. */
    private static final long STEP_BYTES = 64L * READ_BYTES;

    private static final long MEMORY_MILLIS = 5_000;
    private static final long SLOW_MEMORY_MILLIS = 1_000;

    private final LongPredicate resizeClaim;
    private final LongSupplier clockMillis;
    private final Cache<Object, ReadQueue> queues =
            Caffeine.newBuilder().executor(Runnable::run).weakValues().build();
    private final AtomicLong usedBytes = new AtomicLong();
    private volatile long claimedBytes;
    private volatile long shedMillis;
    private volatile long slowMillis;

    public ReadAdmission(NodeContext node) {
        this(claimOn(node), Deadline::nowMillis);
    }

    /** @param resizeClaim says whether the node has so many bytes for waiting reads */
    public ReadAdmission(LongPredicate resizeClaim, LongSupplier clockMillis) {
        this.resizeClaim = resizeClaim;
        this.clockMillis = clockMillis;
        this.shedMillis = clockMillis.getAsLong() - MEMORY_MILLIS;
        this.slowMillis = shedMillis;
    }

    /**
     * The queue for an equal key, which lasts for as long as someone holds it or waits in it.
     *
     * @param what its reads, as an error names them
     */
    public ReadQueue queue(Object key, String what, ReadQueue.Limits limits) {
        return queues.get(key, _ -> new ReadQueue(what, limits, this, clockMillis));
    }

    /** Whether any queue has shed a read in the last few seconds. */
    public boolean isOverloaded() {
        return clockMillis.getAsLong() - shedMillis < MEMORY_MILLIS;
    }

    /** Whether a read has just found others standing in line for a batch. One that could wait for a mirror should then not join them. */
    public boolean areBatchesSlow() {
        return clockMillis.getAsLong() - slowMillis < SLOW_MEMORY_MILLIS;
    }

    public void noteSlowBatches() {
        slowMillis = clockMillis.getAsLong();
    }

    void noteShedding(long nowMillis) {
        shedMillis = nowMillis;
    }

    boolean take(long bytes, boolean isQuiet) {
        long needed = usedBytes.addAndGet(bytes) + (isQuiet ? 0 : STEP_BYTES);
        if (needed <= claimedBytes || claim(needed)) {
            return true;
        }
        usedBytes.addAndGet(-bytes);
        return false;
    }

    void giveBack(long bytes) {
        if (usedBytes.addAndGet(-bytes) < (claimedBytes - 2 * STEP_BYTES) / 2) {
            claim(usedBytes.get() + STEP_BYTES);
        }
    }

    private synchronized boolean claim(long neededBytes) {
        long bytes = Math.ceilDiv(neededBytes, STEP_BYTES) * STEP_BYTES;
        boolean hasRoom = bytes <= MAX_BYTES && resizeClaim.test(bytes);
        claimedBytes = hasRoom ? bytes : claimedBytes;
        return hasRoom;
    }

    private static LongPredicate claimOn(NodeContext node) {
        long ownBytes = node.bytesFor(MemoryShare.WAITING_READS);
        HeapBudget.Claim claim = node.memory()
                .newCrowdBudget(node.bytesFor(MemoryShare.CROWDS_OF_READS))
                .newClaim();
        return bytes -> {
            try {

                claim.resize(Math.max(0, bytes - ownBytes));
                return true;
            } catch (TidewaterException _) {
                return false;
            }
        };
    }
}
