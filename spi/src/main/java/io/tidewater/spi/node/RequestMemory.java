package io.tidewater.spi.node;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Outcome;
import io.tidewater.core.TidewaterException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The heap that one request takes as it is decoded, which is known only as it grows. Small requests have some room beside the
 * {@link MemoryPool}, so they go on while large ones and queries fill that. Any thread may close it.
 */
public final class RequestMemory implements AutoCloseable {
    private static final long SMALL_BYTES = 1 << 20;
    private static final long MAX_WAIT_MILLIS = 10_000;

    private final MemoryPool pool;
    private final AtomicLong allSmallBytes;
    private final @Nullable RequestMemory whole;

    private MemoryPool.@Nullable Reservation reservation;
    private long heldBytes;

    /** The pool is charged only up to a point. A request that needs more borrows all of it from the {@link Overdraft} too. */
    private volatile long neededBytes;

    private long borrowedBytes;
    private boolean closed;
    private volatile long refusedBytes;

    RequestMemory(MemoryPool pool, AtomicLong allSmallBytes, @Nullable RequestMemory whole) {
        this.whole = whole;
        this.pool = pool;
        this.allSmallBytes = allSmallBytes;
    }

    /** For what the same request takes next, while this stays as it is. The two count as one, so neither waits for the other. */
    public RequestMemory newPart() {
        return new RequestMemory(pool, allSmallBytes, this);
    }

    /** Fails with {@link ErrorCode#TOO_LARGE} if no request may ever have so much. */
    public void requirePossible(long bytes) {
        pool.overdraft().requirePossible(bytes);
    }

    public long bytes() {
        return neededBytes;
    }

    /** Never waits. It fails with {@link ErrorCode#OVERLOADED}, or with {@link ErrorCode#TOO_LARGE} if no retry could help. */
    public synchronized void growTo(long bytes) {
        if (closed || bytes <= neededBytes) {
            return;
        }
        try {
            charge(charged(bytes));
            borrowFor(bytes);
        } catch (TidewaterException e) {
            throw e.problem().withOutcome(Outcome.NOT_WRITTEN).toException();
        }
        neededBytes = bytes;
    }

    private void charge(long wanted) {
        if (wanted <= heldBytes) {
            return;
        }
        if (reservation != null || !takeSmall(heldBytes, wanted)) {
            MemoryPool.Reservation large = reservation == null ? pool.forRequest(0) : reservation;
            if (!large.tryResize(wanted)) {
                refusedBytes = wanted;
                throw MemoryPool.overloaded();
            }
            allSmallBytes.addAndGet(reservation == null ? -heldBytes : 0);
            reservation = large;
        }
        heldBytes = wanted;
    }

    public synchronized void shrinkTo(long bytes) {
        if (bytes < neededBytes) {
            borrowFor(bytes);
            neededBytes = bytes;
        }
        if (bytes >= heldBytes) {
            return;
        }
        if (reservation == null) {
            allSmallBytes.addAndGet(bytes - heldBytes);
        } else if (takeSmall(0, bytes)) {
            // The pool's largest reservations wait until it is empty, and this request may stay for long.
            reservation.close();
            reservation = null;
        } else {
            reservation.resize(bytes);
        }
        heldBytes = bytes;
    }

    /**
     * Runs work that grows this and has no other effect. When it finds no room it gives up all that it has, waits its turn for
     * more, and starts over. So large requests pass one after another, and none waits while it holds what another needs.
     */
    public <T> T fit(Deadline deadline, Supplier<T> work) {
        Deadline patience = deadline.atMostMillis(MAX_WAIT_MILLIS);
        while (true) {
            refusedBytes = 0;
            try {
                return work.get();
            } catch (RuntimeException e) {
                if (refusedBytes == 0) {
                    throw e;
                }
            }
            shrinkTo(0);
            long wanted = charged(2 * refusedBytes);
            try {
                take(pool.forRequest(wanted, patience), wanted);
            } catch (TidewaterException e) {
                throw e.problem().withOutcome(Outcome.NOT_WRITTEN).toException();
            }
        }
    }

    @Override
    public synchronized void close() {
        shrinkTo(0);
        closed = true;
    }

    private synchronized void take(MemoryPool.Reservation granted, long bytes) {
        reservation = granted;
        heldBytes = bytes;
        if (closed) {
            shrinkTo(0);
        }
    }

    private void borrowFor(long bytes) {
        if (whole != null) {
            whole.borrowForPart(bytes);
            return;
        }
        long wanted = bytes > maxChargedBytes() ? bytes : 0;
        pool.overdraft().resize(borrowedBytes, wanted, false);
        borrowedBytes = wanted;
    }

    private synchronized void borrowForPart(long partBytes) {
        if (!closed) {
            borrowFor(neededBytes + partBytes);
        }
    }

    private boolean takeSmall(long had, long wanted) {
        if (wanted > SMALL_BYTES) {
            return false;
        }
        if (allSmallBytes.addAndGet(wanted - had) <= pool.stepBytes() / 4) {
            return true;
        }
        allSmallBytes.addAndGet(had - wanted);
        return false;
    }

    private long charged(long bytes) {
        return Math.clamp(maxChargedBytes() - (whole == null ? 0 : whole.neededBytes), 0, bytes);
    }

    /** Two of the largest never fit together, but one need not wait until no other request holds a byte. */
    private long maxChargedBytes() {
        return pool.stepBytes() + pool.stepBytes() / 4;
    }
}
