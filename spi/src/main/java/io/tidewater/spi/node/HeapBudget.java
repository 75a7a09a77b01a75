package io.tidewater.spi.node;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * A {@link MemoryShare} for holders that can neither wait nor spill. What they hold comes out of the {@link MemoryPool}'s third that
 * neither of its sides is sure of. One that the share has no room for moves to the {@link Overdraft}. Any thread may call.
 */
public final class HeapBudget {
    private final MemoryPool pool;
    private final long shareBytes;
    private final long maxBytes;

    // The log's thread and the mirrors' give memory back, and must not queue for a lock behind statements.
    private final AtomicLong inShareBytes = new AtomicLong();
    private final AtomicLong usedBytes = new AtomicLong();
    private final AtomicLong refusals = new AtomicLong();

    HeapBudget(MemoryPool pool, long shareBytes, long maxBytes) {
        this.pool = pool;
        this.shareBytes = shareBytes;
        this.maxBytes = maxBytes;
    }

    /** What one holder has. Any thread may close it, more than once, and then it takes no more. */
    public final class Claim implements AutoCloseable {
        // Guarded by this. At most one of the two amounts is above 0.
        private long ofShareBytes;
        private long borrowedBytes;
        private boolean isClosed;

        /** It fails with {@link ErrorCode#OVERLOADED} or {@link ErrorCode#TOO_LARGE}, and then keeps what it had. */
        public synchronized void resize(long bytes) {
            long more = bytes - ofShareBytes - borrowedBytes;
            if (isClosed || more == 0) {
                return;
            }
            if (!addWithin(usedBytes, more, maxBytes)) {
                refusals.incrementAndGet();
                throw MemoryPool.overloaded();
            }
            boolean fits = addWithin(inShareBytes, bytes - ofShareBytes, shareBytes);
            long ofShare = fits ? bytes : 0;
            try {
                pool.overdraft().resize(borrowedBytes, bytes - ofShare, true);
            } catch (TidewaterException e) {
                usedBytes.addAndGet(-more);
                throw e;
            }
            inShareBytes.addAndGet(fits ? 0 : -ofShareBytes);
            pool.claim(ofShare - ofShareBytes);
            ofShareBytes = ofShare;
            borrowedBytes = bytes - ofShare;
        }

        /** Fails with {@link ErrorCode#TOO_LARGE} if no holder could ever have so much. */
        public void requirePossible(long bytes) {
            pool.overdraft().requirePossible(bytes, maxBytes);
        }

        @Override
        public synchronized void close() {
            resize(0);
            isClosed = true;
        }
    }

    /** It starts empty. */
    public Claim newClaim() {
        return new Claim();
    }

    /** Holds so much until the work is done. Without room it fails like {@link Claim#resize}, and the work does not start. */
    public <T> CompletableFuture<T> during(long bytes, Supplier<CompletableFuture<T>> work) {
        Claim claim = newClaim();
        try {
            claim.resize(bytes);
            CompletableFuture<T> done = work.get();
            var _ = done.whenComplete((_, _) -> claim.close());
            return done;
        } catch (RuntimeException e) {
            claim.close();
            return CompletableFuture.failedFuture(e);
        }
    }

    public long maxBytes() {
        return maxBytes;
    }

    public long shareBytes() {
        return shareBytes;
    }

    public long usedBytes() {
        return usedBytes.get();
    }

    /** How often one of its holders, or any borrower on the node, has found no room. */
    public long refusals() {
        return refusals.get() + pool.overdraft().refusals();
    }

    private static boolean addWithin(AtomicLong total, long more, long limit) {
        return total.getAndUpdate(old -> old + more <= limit ? old + more : old) + more <= limit;
    }
}
