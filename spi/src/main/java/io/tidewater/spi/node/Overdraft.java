package io.tidewater.spi.node;

import io.netty.util.concurrent.FastThreadLocalThread;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * The only way past a share. On a small node one legal request can outgrow its share, so it borrows heap that other shares are
 * not using, once the heap has been seen to have it. All borrowers have one ceiling. A crowd of them gets a third of that, and the
 * rest is for one that dwarfs the others, or for the one large request that is passing through. Small borrowers keep a
 * sixteenth of the ceiling beside large ones. Any thread may call.
 */
final class Overdraft {
    /** Borrowers who keep being refused must not keep the collector busy. */
    private static final long QUIET_MILLIS = 2_000;

    /** The collector needs the rest. */
    private static final double MAX_SURVIVING_FRACTION = 0.8;

    private static final long LOOK_MILLIS = 100;

    private final long ceilingBytes;
    private final Heap heap;
    private final LongSupplier clockMillis;
    private final AtomicLong lentBytes = new AtomicLong();
    private final AtomicLong smallLoanBytes = new AtomicLong();
    private final AtomicLong refusals = new AtomicLong();

    private volatile long seenRoomBytes;
    private volatile long lookAtMillis = Long.MIN_VALUE;
    private volatile boolean isHeapTight;

    // Guarded by this.
    private long quietUntilMillis = Long.MIN_VALUE;

    Overdraft(long ceilingBytes) {
        this(ceilingBytes, Heap.OF_JVM, Deadline::nowMillis);
    }

    Overdraft(long ceilingBytes, Heap heap, LongSupplier clockMillis) {
        this.ceilingBytes = ceilingBytes;
        this.heap = heap;
        this.clockMillis = clockMillis;
    }

    /**
     * Changes what one borrower has. It fails, and changes nothing, with {@link ErrorCode#TOO_LARGE} if that can never fit, or else with
     * {@link ErrorCode#OVERLOADED}.
     */
    void resize(long fromBytes, long toBytes, boolean mayStay) {
        requirePossible(toBytes);
        if (toBytes != fromBytes) {
            change(toBytes - fromBytes, toBytes, mayStay);
            smallLoanBytes.addAndGet((isSmall(toBytes) ? toBytes : 0) - (isSmall(fromBytes) ? fromBytes : 0));
        }
    }

    void requirePossible(long bytes) {
        requirePossible(bytes, ceilingBytes);
    }

    /** @param maxBytes the borrower's own limit, which may be lower */
    void requirePossible(long bytes, long maxBytes) {
        long limitBytes = Math.min(maxBytes, ceilingBytes);
        if (bytes > limitBytes) {
            throw new TidewaterException(
                    ErrorCode.TOO_LARGE,
                    "This takes more than the %s MiB of memory that this node has for one request or connection; send less at once, or shorter values, or raise node.memory"
                            .formatted(limitBytes >> 20));
        }
    }

    /** Whether loans and full shares have left the collector too little room. It takes no lock. */
    boolean isHeapTight() {
        long nowMillis = clockMillis.getAsLong();
        if (nowMillis >= lookAtMillis) {
            lookAtMillis = nowMillis + LOOK_MILLIS;
            isHeapTight = heap.survivingFraction() > MAX_SURVIVING_FRACTION;
        }
        return isHeapTight;
    }

    long refusals() {
        return refusals.get();
    }

    private void change(long moreBytes, long ownBytes, boolean mayStay) {
        if (moreBytes < 0) {
            lentBytes.addAndGet(moreBytes);
            seenRoomBytes = 0;
            return;
        }
        // A crowd must not make a network thread wait for the collector.
        boolean mayCollect = !mayStay || !(Thread.currentThread() instanceof FastThreadLocalThread);
        boolean isAmongFewSmall = isSmall(ownBytes) && smallLoanBytes.get() + moreBytes <= ceilingBytes / 16;
        long allBytes;
        do {
            allBytes = lentBytes.get() + moreBytes;
            long limitBytes =
                    !mayStay || isAmongFewSmall || 4 * ownBytes > 3 * allBytes ? ceilingBytes : ceilingBytes / 3;
            if (allBytes > limitBytes || !(isSeenToHold(allBytes) || (mayCollect && holdsOnceCollected(allBytes)))) {
                refusals.incrementAndGet();
                throw MemoryPool.overloaded();
            }
        } while (!lentBytes.compareAndSet(allBytes - moreBytes, allBytes));
    }

    private boolean isSmall(long loanBytes) {
        return loanBytes <= ceilingBytes / 1024;
    }

    private synchronized boolean holdsOnceCollected(long bytes) {
        if (isSeenToHold(bytes)) {
            return true;
        }
        if (clockMillis.getAsLong() < quietUntilMillis) {
            return false;
        }
        heap.collectGarbage();
        boolean holds = isSeenToHold(bytes);
        quietUntilMillis = holds ? quietUntilMillis : clockMillis.getAsLong() + QUIET_MILLIS;
        return holds;
    }

    /** Borrowers ask for their peak, of which about half is on the heap already. */
    private boolean isSeenToHold(long bytes) {
        if (bytes <= seenRoomBytes) {
            return true;
        }
        long roomBytes = heap.freeBytes() + lentBytes.get() / 2;
        seenRoomBytes = roomBytes;
        return bytes <= roomBytes;
    }
}
