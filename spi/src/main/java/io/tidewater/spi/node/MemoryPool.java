package io.tidewater.spi.node;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Problem;
import io.tidewater.core.TidewaterException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The heap that all work in flight on a node shares. Background work and requests may each take two thirds of it, so each has
 * a third that the other cannot take. Either may always have one reservation, however large, which then runs alone. While the heap is
 * tight, the last third is left to the collector.
 *
 * <p>Reserve once for a step, and never wait for a reservation while holding one. What is held for as long as a client pleases is
 * {@link SpareMemory} instead.
 */
public final class MemoryPool {
    private static final long RETRY_MILLIS = 250;
    private static final long CHECK_MILLIS = 100;

    /** A quarter of the node's memory, which on the smallest node holds the largest write while it is built. */
    private static final int OVERDRAFT_STEPS = 8;

    private static final int CROWD_STEPS = 2;

    private final long capacityBytes;
    private final Overdraft overdraft;
    private final Side background = new Side();
    private final Side requests = new Side();
    private final AtomicLong smallRequestBytes = new AtomicLong();

    // These change without the lock, so those who wait look again now and then.
    private final AtomicLong lentBytes = new AtomicLong();
    private final AtomicLong claimedBytes = new AtomicLong();

    private volatile long reservedBytes;

    /** Guarded by the pool. */
    private static final class Side {
        private final Deque<Reservation> urgent = new ArrayDeque<>();
        private final Deque<Reservation> waiting = new ArrayDeque<>();
        private long heldBytes;
    }

    /** Any thread may close it, more than once. */
    public final class Reservation implements AutoCloseable {
        private final Side side;
        private long bytes;

        private Reservation(Side side) {
            this.side = side;
        }

        /** Takes or gives back the difference without waiting. If there is no room, it keeps what it had. */
        public boolean tryResize(long newBytes) {
            synchronized (MemoryPool.this) {
                long more = newBytes - bytes;
                if (more > 0 && side.heldBytes > bytes && !hasRoom(side, more)) {
                    return false;
                }
                side.heldBytes += more;
                reservedBytes = background.heldBytes + requests.heldBytes;
                bytes = newBytes;
                if (more < 0) {
                    MemoryPool.this.notifyAll();
                }
                return true;
            }
        }

        /** Like {@link #tryResize}, but fails with {@link ErrorCode#OVERLOADED}. */
        public void resize(long newBytes) {
            if (!tryResize(newBytes)) {
                throw overloaded();
            }
        }

        @Override
        public void close() {
            tryResize(0);
        }
    }

    public MemoryPool(long capacityBytes) {
        this(capacityBytes, new Overdraft(capacityBytes / 3 * OVERDRAFT_STEPS));
    }

    MemoryPool(long capacityBytes, Overdraft overdraft) {
        this.capacityBytes = capacityBytes;
        this.overdraft = overdraft;
    }

    public static MemoryPool ofNode(long nodeBytes) {
        return new MemoryPool(MemoryShare.POOL_FOR_BACKGROUND.of(nodeBytes)
                + MemoryShare.POOL_FOR_REQUESTS.of(nodeBytes)
                + MemoryShare.POOL_FOR_EITHER.of(nodeBytes));
    }

    /** The most that one step should take, which is what each side is sure of. */
    public long stepBytes() {
        return capacityBytes / 3;
    }

    public long reservedBytes() {
        return reservedBytes;
    }

    /** What all its {@link SpareMemory} holds. */
    public long lentBytes() {
        return lentBytes.get();
    }

    public synchronized boolean hasWaitingRequests() {
        return !requests.waiting.isEmpty();
    }

    /** It may hold half a step. */
    public SpareMemory newSpare() {
        return newSpare(stepBytes() / 2);
    }

    public SpareMemory newSpare(long maxBytes) {
        return newSpare(0, maxBytes);
    }

    /** @param shareBytes what it has even while nothing is idle */
    public SpareMemory newSpare(long shareBytes, long maxBytes) {
        return new SpareMemory(this, shareBytes, maxBytes);
    }

    /** For many small holders that stay for long, and so must leave others some of what can be borrowed. */
    public HeapBudget newCrowdBudget(long shareBytes) {
        return newBudget(shareBytes, CROWD_STEPS * stepBytes());
    }

    /** Fails with {@link ErrorCode#OVERLOADED} unless so much could be borrowed now. */
    public void requireFreeHeap(long bytes) {
        overdraft.resize(0, bytes, false);
        overdraft.resize(bytes, 0, false);
    }

    public HeapBudget newBudget(long shareBytes) {
        return newBudget(shareBytes, Long.MAX_VALUE);
    }

    /** @param maxBytes for all its holders, with what they borrow */
    public HeapBudget newBudget(long shareBytes, long maxBytes) {
        return new HeapBudget(this, shareBytes, maxBytes);
    }

    /** Waits for room, ahead of all other background work. */
    public Reservation forSeal(long bytes) {
        return await(background, background.urgent, bytes, null, null);
    }

    /** Waits for room, in turn. An interrupt ends the wait with {@link ErrorCode#UNAVAILABLE}. */
    public Reservation forBackground(long bytes) {
        return await(background, background.waiting, bytes, null, null);
    }

    /** For background work that can do without: null if there is no room now, or if others wait for it. */
    public synchronized @Nullable Reservation ifFree(long bytes) {
        Reservation reservation = new Reservation(background);
        return background.urgent.isEmpty() && background.waiting.isEmpty() && reservation.tryResize(bytes)
                ? reservation
                : null;
    }

    /** Never waits: it passes those that do, or fails with {@link ErrorCode#OVERLOADED}. */
    public Reservation forRequest(long bytes) {
        Reservation reservation = new Reservation(requests);
        reservation.resize(bytes);
        return reservation;
    }

    /** Waits for room, in turn, and fails with {@link ErrorCode#OVERLOADED} at the deadline. */
    public Reservation forRequest(long bytes, Deadline deadline) {
        return await(requests, requests.waiting, bytes, deadline, null);
    }

    /** @param check is run now and then, and throws to give up. It must take no lock */
    public Reservation forRequest(long bytes, Deadline deadline, Runnable check) {
        return await(requests, requests.waiting, bytes, deadline, check);
    }

    /** Starts empty. */
    public RequestMemory forGrowingRequest() {
        return new RequestMemory(this, smallRequestBytes, null);
    }

    /** What small requests hold beside the reservations. */
    long smallRequestBytes() {
        return smallRequestBytes.get();
    }

    long idleBytes() {
        return usableBytes() - reservedBytes() - lentBytes.get() - claimedBytes.get();
    }

    private long usableBytes() {
        return overdraft.isHeapTight() ? capacityBytes - stepBytes() : capacityBytes;
    }

    Overdraft overdraft() {
        return overdraft;
    }

    void claim(long bytes) {
        claimedBytes.addAndGet(bytes);
    }

    void lend(long bytes) {
        lentBytes.addAndGet(bytes);
    }

    private synchronized Reservation await(
            Side side, Deque<Reservation> line, long bytes, @Nullable Deadline deadline, @Nullable Runnable check) {
        Reservation reservation = new Reservation(side);
        line.add(reservation);
        try {
            while (!reservation.equals((side.urgent.isEmpty() ? side.waiting : side.urgent).peek())
                    || !reservation.tryResize(bytes)) {
                if (deadline != null && deadline.hasPassed()) {
                    throw overloaded();
                }
                long millis = deadline == null ? CHECK_MILLIS : Math.clamp(deadline.remainingMillis(), 1, CHECK_MILLIS);
                if (check != null) {
                    check.run();
                }
                wait(millis);
            }
            return reservation;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new TidewaterException(ErrorCode.UNAVAILABLE, "The work was cancelled", e);
        } finally {
            line.remove(reservation);
            notifyAll();
        }
    }

    /** What the other side holds beyond its limit is one large step, and takes nothing from this side's third. Nor does what is lent. */
    private boolean hasRoom(Side side, long more) {
        long other = reservedBytes() - side.heldBytes + lentBytes.get() + claimedBytes.get();
        return side.heldBytes + more <= Math.clamp(usableBytes() - other, stepBytes(), 2 * stepBytes());
    }

    static TidewaterException overloaded() {
        return Problem.of(ErrorCode.OVERLOADED, "This node's memory for requests is in use; retry later")
                .withRetryAfterMillis(RETRY_MILLIS)
                .toException();
    }
}
